#include "neighbourhood/shape.h"

#include <utility>

#include "neighbourhood/placement.h"
#include "neighbourhood/turn_fit.h"

namespace canopy::neighbourhood {
namespace {

constexpr double kWindowS = 2.7;  // before the instant
constexpr double kMostCoastS = 5;
// The error of a dead-reckoned step on each axis, as a share of its length.
constexpr double kStepError = 0.14;
// Two barometers' biases and noise.
constexpr double kHeightErrorM2 = 2.5;
constexpr double kSettledM = 0.6;
constexpr int kColdSteps = 12;
constexpr int kWarmSteps = 3;
// A challenge among n devices is held when n^2 / kChallengeCost epochs have passed: each 9 s among 60.
constexpr double kChallengeCost = 400;

// The devices that fix the frame: the sound and well connected ones, if there are enough.
SlotSet anchors_of(const RangeGraph& graph, const Layout& layout) {
  constexpr int kLeastDegree = 4;
  SlotSet placed;
  SlotSet sound;
  for (int slot = 0; slot < kSlots; ++slot) {
    placed[slot] = layout.places[slot].placed;
    sound[slot] = placed[slot] && !layout.places[slot].suspect && graph.degree(slot) >= kLeastDegree;
  }
  return 3 * sound.count() >= placed.count() && sound.count() >= 3 ? sound : placed;
}

// From a rough start the loss is widened and then narrowed, so that no device is left behind as an outlier.
void anneal(const RangeGraph& graph, Layout& layout) {
  const double spread_m2 = layout.spread_m2;
  for (const double slack_m : {15.0, 5.0}) {
    layout.spread_m2 = spread_m2 + square(slack_m);
    Adjustment(graph, layout, anchors_of(graph, layout)).improve(graph, layout);
  }
  layout.spread_m2 = spread_m2;
}

std::optional<Adjustment> settle(const RangeGraph& graph, Layout& layout, int most_steps) {
  for (int step = 1;; ++step) {
    Adjustment adjustment(graph, layout, anchors_of(graph, layout));
    if (!adjustment.ok()) return std::nullopt;
    if (adjustment.improve(graph, layout) < kSettledM || step == most_steps) return adjustment;
  }
}

// Turns, mirrors and shifts `layout` onto as much of `model` as it can.
void superpose(const Layout& model, Layout& layout) {
  constexpr double kVarianceM2 = 25;
  std::array<MatchGroup, 1> groups;
  for (int slot = 0; slot < kSlots; ++slot) {
    if (!model.places[slot].placed || !layout.places[slot].placed) continue;
    groups[0].push_back({layout.places[slot].position_m, model.places[slot].position_m, kVarianceM2});
  }
  const TurnFit direct = fit_turn(groups, false, Mat2::Identity());
  const TurnFit mirrored = fit_turn(groups, true, Mat2::Identity());
  const TurnFit& fit = mirrored.loss < direct.loss ? mirrored : direct;
  for (Place& place : layout.places) place.position_m = fit.matrix * place.position_m + fit.shifts_m[0];
}

}  // namespace

void Shape::solve(const Survey& survey, const SlotSet& renewed, const RangingNoise& noise,
                  const Mat2& to_frame, LocalNs instant) {
  constexpr std::size_t kLeastToBuildOn = 8;
  predict(survey, renewed, to_frame, instant);
  graph_ = make_graph(survey, noise, to_frame);
  if (suspect_changed()) graph_ = make_graph(survey, noise, to_frame);

  std::size_t known = 0;
  for (int slot = 0; slot < kSlots; ++slot) {
    if (!graph_.connected()[slot]) layout_.places[slot] = {};
    known += layout_.places[slot].placed ? 1 : 0;
  }
  const std::size_t count = graph_.connected().count();
  const bool afresh = known < kLeastToBuildOn && 2 * known <= count;
  adjustment_.reset();
  if (count == 1) {
    layout_ = {};
  } else {
    if (afresh) start_afresh(survey, noise);
    place_newcomers();
    adjustment_ = settle(graph_, layout_, afresh ? kColdSteps : kWarmSteps);
    if (review_places()) adjustment_ = settle(graph_, layout_, kWarmSteps);
    learn_spread();
  }
  assess();
  check_continuity();
}

// The new frame has no known turn, so steps cannot be brought into it.
void Shape::start_afresh(const Survey& survey, const RangingNoise& noise) {
  graph_ = make_graph(survey, noise, Mat2::Zero());
  embed(graph_, layout_);
  anneal(graph_, layout_);
  predicted_ = {};
  challenger_m_ = {};
  epochs_to_challenge_ = 0;
}

void Shape::predict(const Survey& survey, const SlotSet& renewed, const Mat2& to_frame, LocalNs instant) {
  const double dt_s = seconds(instant - instant_);
  const double unturned = 1 - to_frame.squaredNorm() / 2;
  for (int slot = 0; slot < kSlots; ++slot) {
    Place& place = layout_.places[slot];
    if (renewed[slot] || std::abs(dt_s) > kMostCoastS) {
      place = predicted_[slot] = {};
      steady_since_[slot] = kLongAgo;
      challenger_m_[slot] = 0;
    }
    // The last epoch's position on the track may have been extrapolated. What that got wrong is made good
    // now.
    const Vec2 walked_m = survey.node(slot).walked_m(instant);
    const Vec2 step_m = walked_m - std::exchange(walked_m_[slot], walked_m);
    if (!place.placed) continue;
    place.position_m += to_frame * step_m + place.drift_m_s * dt_s;
    predicted_[slot].position_m += to_frame * step_m + predicted_[slot].drift_m_s * dt_s;
    prediction_m2_[slot] = step_m.squaredNorm() * (square(kStepError) + unturned / 2);
  }
  instant_ = instant;
}

RangeGraph Shape::make_graph(const Survey& survey, const RangingNoise& noise, const Mat2& to_frame) const {
  const double step_error2 = square(kStepError) + (1 - to_frame.squaredNorm() / 2) / 2;
  std::vector<Range> ranges;
  ranges.reserve(survey.edges().size());
  for (const Edge& edge : survey.edges()) {
    const double dt_s = seconds(edge.at - instant_);
    if (dt_s < -kWindowS || edge.at < std::max(steady_since_[edge.from], steady_since_[edge.to])) continue;
    const std::optional<double>& from_m = survey.node(edge.from).height_m;
    const std::optional<double>& to_m = survey.node(edge.to).height_m;
    const double height_m2 = from_m && to_m ? square(*to_m - *from_m) : 0;
    const double steepness2 = std::min(1.0, height_m2 / (square(edge.range_m) + 1));
    const Vec2 step_m = edge.walked_m - walked_m_[edge.to] + walked_m_[edge.from];
    const double noise_m2 = square(noise.sigma_m(edge.range_m)) + steepness2 * kHeightErrorM2 +
                            step_error2 * step_m.squaredNorm();
    ranges.push_back(
        {edge.from, edge.to, 1, edge.fresh, dt_s, edge.range_m, height_m2, noise_m2, to_frame * step_m});
  }
  return RangeGraph(std::move(ranges));
}

// A device whose new ranges disagree with the prediction has begun or ceased to be carried, or to range
// badly. No one model fits it before and after, so its older ranges go.
bool Shape::suspect_changed() {
  constexpr int kLeastFailures = 4;
  constexpr double kLeastShare = 0.35;
  std::vector<Check> checks;
  for (const Range& range : graph_.ranges()) {
    if (!range.fresh || !layout_.holds(range)) continue;
    Misfit misfit = layout_.misfit(range);
    for (const int slot : {range.from, range.to}) {
      misfit.variance_m2 += standings_[slot].variance_m2 + 2 * standings_[slot].drift_m2_s2;
    }
    checks.push_back(
        {range.from, range.to, is_outlier(misfit), instant_ + static_cast<LocalNs>(range.dt_s * 1e9)});
  }
  const std::vector<Change> changes = find_changes(checks, kLeastFailures, kLeastShare);
  for (const Change& change : changes) {
    layout_.places[change.slot].suspect = true;
    steady_since_[change.slot] = std::max(steady_since_[change.slot], change.first_failed_at - kNsPerMs);
  }
  return !changes.empty();
}

// The best connected go first, and those that hang on them follow.
void Shape::place_newcomers() {
  std::vector<int> waiting;
  for (int slot = 0; slot < kSlots; ++slot) {
    if (graph_.connected()[slot] && !layout_.places[slot].placed) waiting.push_back(slot);
  }
  std::ranges::stable_sort(waiting, std::greater(), [&](int slot) { return graph_.degree(slot); });
  for (std::size_t passes = waiting.size(); passes > 0 && !waiting.empty(); --passes) {
    for (const int slot : waiting) locate(slot, graph_, layout_);
    std::erase_if(waiting, [&](int slot) { return layout_.places[slot].placed; });
  }
}

// Looks at each device alone: is it in the wrong minimum, and does it need a suspect's freedom? True if the
// layout must settle again.
bool Shape::review_places() {
  constexpr double kAccuseChi2 = 20;
  constexpr double kAcquitChi2 = 9;
  constexpr double kLostShare = 0.3;
  constexpr double kMovedM = 3;
  // Until then, a suspect has too few ranges to be cleared by.
  const LocalNs tried_since = instant_ - 2 * kNsPerSecond;
  const BySlot<Suspicion> suspicions = examine(graph_, layout_);
  bool changed = false;
  for (int slot = 0; slot < kSlots; ++slot) {
    Place& place = layout_.places[slot];
    if (!place.placed) continue;
    const Suspicion& suspicion = standings_[slot].suspicion = suspicions[slot];
    const Vec2 before_m = place.position_m;
    const bool lost = suspicion.outlier_share > kLostShare;
    standings_[slot].rival_m = lost ? locate(slot, graph_, layout_) : try_flip(slot, graph_, layout_);
    const double chi2 = std::max(suspicion.bias_chi2, suspicion.drift_chi2);
    if ((place.position_m - before_m).norm() > kMovedM) {
      changed = true;
    } else if (!place.suspect && (chi2 > kAccuseChi2 || lost)) {
      place.suspect = changed = true;
    } else if (place.suspect && chi2 < kAcquitChi2 && !lost && steady_since_[slot] < tried_since) {
      place = {.placed = true, .position_m = place.position_m};
      changed = true;
    }
  }
  if (changed) {
    const BySlot<Suspicion> after = examine(graph_, layout_);
    for (int slot = 0; slot < kSlots; ++slot) standings_[slot].suspicion = after[slot];
  }
  return changed;
}

// Moves the spread towards the value at which the weighted residuals are as large as Gaussian ones would be.
void Shape::learn_spread() {
  constexpr double kGaussianMean = 0.75;
  constexpr double kLeastM2 = 0.3;
  constexpr double kMostM2 = 100;
  constexpr double kPriorPairs = 10;
  double sum = 0;
  double count = 0;
  double variance_m2 = 0;
  double pairs = 0;
  for (const Range& range : graph_.ranges()) {
    if (!layout_.holds(range)) continue;
    const Misfit misfit = layout_.misfit(range);
    sum += misfit.weight() * square(misfit.residual_m);
    variance_m2 += misfit.variance_m2;
    pairs += 1.0 / range.repeats;
    ++count;
  }
  const double unknowns = 2 * static_cast<double>(graph_.connected().count()) - 3;
  redundancy_ = std::max(0.0, pairs - unknowns);
  if (count <= unknowns + 1) return;
  const double excess = sum / (count - unknowns) / kGaussianMean - 1;
  const double trust = redundancy_ / (redundancy_ + kPriorPairs);
  layout_.spread_m2 = std::clamp(layout_.spread_m2 + trust * excess * variance_m2 / count * pairs / count,
                                 kLeastM2 + (1 - trust) * Layout().spread_m2, kMostM2);
}

void Shape::assess() {
  const BySlot<double> reach_m = reaches_m(graph_, layout_);
  const Adjustment::Variances variances = adjustment_ ? adjustment_->variances() : Adjustment::Variances{};
  for (int slot = 0; slot < kSlots; ++slot) {
    Standing& standing = standings_[slot];
    if (!layout_.places[slot].placed || !adjustment_) standing = {};
    standing.reach_m = reach_m[slot];
    standing.rival_m = std::max(standing.rival_m, challenger_m_[slot]);
    standing.variance_m2 = variances.position_m2[slot];
    standing.drift_m2_s2 = variances.drift_m2_s2[slot];
  }
}

// The anchors keep the frame from turning, so it slips only by the errors of their predicted steps.
void Shape::check_continuity() {
  constexpr double kJumpM = 8;
  constexpr double kCreepM2 = 0.1 * 0.1;
  MatchMoments arms;
  MatchMoments slips;
  for (int slot = 0; slot < kSlots; ++slot) {
    const Place& place = layout_.places[slot];
    const Place before = std::exchange(predicted_[slot], place);
    standings_[slot].continuous =
        place.placed && before.placed && (place.position_m - before.position_m).norm() < kJumpM;
    if (!standings_[slot].continuous) continue;
    arms.add({place.position_m, place.position_m, 0}, 1);
    slips.add({place.position_m, place.position_m, 0},
              kCreepM2 + prediction_m2_[slot] + standings_[slot].drift_m2_s2);
  }
  slip_rad_ = std::sqrt(slips.leverage() + kCreepM2) / (arms.leverage() + 1);
}

void Shape::challenge() {
  constexpr double kClearLoss = 4;
  constexpr double kDecisiveLoss = 18;
  constexpr int kSteps = 5;
  constexpr double kSameM = 3;
  const auto count = static_cast<double>(graph_.connected().count());
  if (count < 4 || --epochs_to_challenge_ > 0) return;
  epochs_to_challenge_ = static_cast<int>(square(count) / kChallengeCost);

  Layout challenger = layout_;
  embed(graph_, challenger);
  superpose(layout_, challenger);
  for (int slot = 0; slot < kSlots; ++slot) {
    if (layout_.places[slot].suspect) challenger.places[slot] = layout_.places[slot];
  }
  anneal(graph_, challenger);
  settle(graph_, challenger, kSteps);
  superpose(layout_, challenger);
  const double gain = layout_.loss(graph_.ranges()) - challenger.loss(graph_.ranges());
  for (int slot = 0; slot < kSlots; ++slot) {
    const double apart_m = (challenger.places[slot].position_m - layout_.places[slot].position_m).norm();
    challenger_m_[slot] =
        layout_.places[slot].placed && std::abs(gain) < kDecisiveLoss && apart_m > kSameM ? apart_m : 0;
  }
  if (gain > kClearLoss) layout_ = challenger;
  if (gain > kClearLoss) epochs_to_challenge_ = 0;
}

}  // namespace canopy::neighbourhood
