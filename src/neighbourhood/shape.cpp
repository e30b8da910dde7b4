#include "neighbourhood/shape.h"

#include <utility>

#include "neighbourhood/placement.h"
#include "neighbourhood/planar.h"
#include "neighbourhood/solver.h"
#include "neighbourhood/trust.h"

namespace canopy::neighbourhood {
namespace {

// Older ranges are used only by devices that have fewer newer ones than this.
constexpr int kMostRank = 32;
constexpr double kMostCoastS = 5;
// The error of a dead-reckoned step on each axis, as a share of its length.
constexpr double kStepError = 0.14;
// Two barometers' biases and noise.
constexpr double kHeightErrorM2 = 2.5;

constexpr double kNewS = -0.4;  // ranges after this, from the instant, are the newest
constexpr int kColdSteps = 12;
constexpr int kWarmSteps = 3;
// A layout this large takes newcomers only when they are well tied to it.
constexpr std::size_t kLeastToBuildOn = 8;
constexpr int kLeastTies = 5;
// A layout is believed after two epochs in a row with nothing against it, or six if few pairs are measured.
constexpr int kTrustedCredit = 6;
constexpr int kDenseCredit = 3;
// Of devices that the sky puts elsewhere: enough to look for a better layout, and more than liars explain.
constexpr double kDoubtShare = 0.1;
constexpr double kFaultShare = 0.25;
// A challenge among n devices is held when n^2 / kChallengeCost epochs have passed: each 9 s among 60.
constexpr double kChallengeCost = 400;

}  // namespace

void Shape::solve(const Survey& survey, const SlotSet& renewed, const RangingNoise& noise,
                  const Mat2& to_frame, const Hints& sky, LocalNs instant) {
  sky_ = sky;
  if (std::exchange(upset_, false)) forget_the_calm();
  predict(survey, renewed, to_frame, instant);
  graph_ = make_graph(survey, noise, to_frame);
  const std::vector<Change> changes = find_changed();
  for (const Change& change : changes) {
    steady_since_[change.slot] = std::max(steady_since_[change.slot], change.first_failed_at - kNsPerMs);
  }
  if (!changes.empty()) graph_ = make_graph(survey, noise, to_frame);
  for (const Change& change : changes) explain_change(change.slot, graph_, layout_);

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
    credit_ = 0;
  } else {
    if (afresh) start_afresh(survey, noise);
    place_newcomers(known >= kLeastToBuildOn && is_trusted());
    if (!changes.empty() || is_adrift()) anneal(graph_, layout_);
    adjustment_ = settle(graph_, layout_, afresh ? kColdSteps : kWarmSteps);
    hints_ = bring_into_frame(sky_, layout_).hints;
    const bool in_doubt =
        !is_trusted() || is_strained(graph_, layout_) || is_contradicted(hints_, layout_, kDoubtShare);
    if (in_doubt && hold_challenge()) {
      adjustment_ = settle(graph_, layout_, kWarmSteps);
      hints_ = bring_into_frame(sky_, layout_).hints;
    }
    review();
    upset_ = is_upset(graph_, layout_, kNewS);
    if (!upset_) learn_spread();
    const bool faulty =
        upset_ ||
        (in_doubt && (is_strained(graph_, layout_) || is_contradicted(hints_, layout_, kFaultShare)));
    credit_ =
        faulty ? 0 : std::min(kTrustedCredit, credit_ + (is_sparse(graph_, layout_) ? 1 : kDenseCredit));
  }
  assess();
  check_continuity();
  // A bias can also explain a wrong place away, unless it began while the place was known.
  unproven_ = !standings_[kSelf].continuous || (unproven_ && layout_.places[kSelf].bias_m > kSamePlaceM);
  limit_biases();
}

// Nobody could be blamed for the last epoch's misfit, so anyone may have been picked up.
void Shape::forget_the_calm() {
  for (int slot = 0; slot < kSlots; ++slot) {
    steady_since_[slot] = std::max(steady_since_[slot], instant_ + static_cast<LocalNs>(kNewS * 1e9));
    layout_.places[slot].drifting = layout_.places[slot].placed;
  }
}

// The new frame has no known turn, so steps cannot be brought into it.
void Shape::start_afresh(const Survey& survey, const RangingNoise& noise) {
  graph_ = make_graph(survey, noise, Mat2::Zero());
  embed(graph_, layout_);
  anneal(graph_, layout_);
  predicted_ = {};
  challenger_m_ = {};
  credit_ = 0;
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
    if (edge.rank >= kMostRank || edge.at < std::max(steady_since_[edge.from], steady_since_[edge.to]))
      continue;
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
std::vector<Change> Shape::find_changed() const {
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
  return find_changes(checks, kLeastFailures, kLeastShare);
}

// The best tied go first, and those that hang on them follow.
void Shape::place_newcomers(bool choosy) {
  const auto ties = [&](int slot) {
    SlotSet others;
    for (const int i : graph_.at(slot)) {
      const int other = graph_.ranges()[i].other(slot);
      others[other] = layout_.places[other].placed;
    }
    return static_cast<int>(others.count());
  };
  SlotSet refused;
  for (int round = 0; round < kSlots; ++round) {
    int best = kSelf;
    int most_ties = 0;
    for (int slot = 0; slot < kSlots; ++slot) {
      if (!graph_.connected()[slot] || layout_.places[slot].placed || refused[slot]) continue;
      if (const int count = ties(slot); count > most_ties) std::tie(best, most_ties) = std::pair(slot, count);
    }
    if (most_ties < (choosy ? kLeastTies : 1)) return;
    const double rival_m = locate(best, graph_, layout_);
    // One that has two places to choose from would lead others astray, and waits for more ranges.
    refused[best] = choosy && rival_m > 0 && most_ties < 2 * kLeastTies;
    if (refused[best]) layout_.places[best] = {};
  }
}

void Shape::review() {
  constexpr int kMostRounds = 3;
  for (int round = 0;; ++round) {
    const BySlot<Suspicion> suspicions = examine(graph_, layout_);
    for (int slot = 0; slot < kSlots; ++slot) standings_[slot].suspicion = suspicions[slot];
    if (round == kMostRounds) return;
    if (round == 0 && is_adrift()) {
      rest_the_majority(layout_);
      continue;
    }
    const bool moved = seek_better_places();
    const Verdicts verdicts = moved && round == 0 ? Verdicts{} : judge_places();
    if (!moved && !verdicts.accused && !verdicts.cleared) return;
    if (verdicts.accused) anneal(graph_, layout_);
    adjustment_ = settle(graph_, layout_, kWarmSteps);
  }
}

// Looks for devices in the wrong minimum, and notes the rival of each. True if any moved.
bool Shape::seek_better_places() {
  constexpr double kMovedM = 3;
  constexpr double kElsewhereChi2 = 16;
  // A triangle's only rival is its mirror image, which is the frame's affair.
  const bool has_rivals = graph_.connected().count() > 3;
  bool moved = false;
  for (int slot = 0; slot < kSlots; ++slot) {
    const Place& place = layout_.places[slot];
    Standing& standing = standings_[slot];
    standing.rival_m = 0;
    if (!place.placed || !has_rivals) continue;
    const Vec2 before_m = place.position_m;
    const std::optional<Hint>& hint = hints_[slot];
    const bool search_widely =
        slot == kSelf || standing.suspicion.lost() || (hint && hint->chi2(before_m) > kElsewhereChi2);
    standing.rival_m =
        search_widely ? locate(slot, graph_, layout_, hint) : try_flip(slot, graph_, layout_, hint);
    moved |= (place.position_m - before_m).norm() > kMovedM;
  }
  return moved;
}

// Gives each device the freedoms that its ranges call for, and takes away those that they do not.
Shape::Verdicts Shape::judge_places() {
  constexpr double kAccuseChi2 = 20;
  constexpr double kClearChi2 = 9;
  // Until then, a suspect has too few ranges to be cleared by.
  const LocalNs tried_since = instant_ - kNsPerSecond;
  Verdicts verdicts;
  for (int slot = 0; slot < kSlots; ++slot) {
    Place& place = layout_.places[slot];
    if (!place.placed) continue;
    const Suspicion& suspicion = standings_[slot].suspicion;
    const Place before = place;
    const bool clearable = !suspicion.lost() && steady_since_[slot] < tried_since;
    if (suspicion.lost() && !(place.drifting && place.biased)) suspect_of_all(slot, graph_, layout_);
    if (suspicion.drift_chi2 > kAccuseChi2) place.drifting = true;
    if (suspicion.bias_chi2 > kAccuseChi2) place.biased = true;
    if (clearable && suspicion.drift_chi2 < kClearChi2) place.drifting = false;
    if (clearable && suspicion.bias_chi2 < kClearChi2) place.biased = false;
    if (!place.drifting) place.drift_m_s.setZero();
    if (!place.biased) place.bias_m = 0;
    verdicts.accused |= place.drifting > before.drifting || place.biased > before.biased;
    verdicts.cleared |= place.drifting < before.drifting || place.biased < before.biased;
  }
  return verdicts;
}

bool Shape::is_adrift() const {
  const auto drifting = static_cast<std::size_t>(std::ranges::count_if(layout_.places, &Place::drifting));
  return 3 * drifting > 2 * graph_.connected().count();
}

// Moves the spread towards the value at which the weighted residuals are as large as Gaussian ones would be.
void Shape::learn_spread() {
  constexpr double kGaussianMean = 0.75;
  constexpr double kLeastM2 = 0.3;
  constexpr double kMostM2 = 100;
  constexpr double kPriorPairs = 10;
  constexpr double kMostRise = 0.1;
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
  // Blocked paths do not worsen suddenly, so a fault must not pass for that.
  const double most_rise_m2 = layout_.spread_m2 * (kMostRise + 2.0 / square(++spread_lessons_));
  const double change_m2 = std::min(trust * excess * variance_m2 / count * pairs / count, most_rise_m2);
  layout_.spread_m2 =
      std::clamp(layout_.spread_m2 + change_m2, kLeastM2 + (1 - trust) * Layout().spread_m2, kMostM2);
}

// The farthest of the other places where some evidence would put a device.
double Shape::rival_m(int slot) const {
  constexpr double kElsewhereChi2 = 25;
  // This device's own rival costs it the fix, and ranges that pin it down well can outvote one sky position.
  constexpr double kSurelyElsewhereChi2 = 100;
  constexpr double kPinnedM2 = 9;
  constexpr double kUneasyShare = 0.15;
  const Standing& standing = standings_[slot];
  double rival_m = std::max(standing.rival_m, challenger_m_[slot]);
  if (standing.suspicion.lost()) rival_m = std::max(rival_m, 2 * standing.suspicion.outlier_m);
  // A suspect's freedoms can half explain the wrong fault.
  if (layout_.places[slot].suspect() && standing.suspicion.outlier_share > kUneasyShare) {
    rival_m = std::max(rival_m, standing.suspicion.outlier_m);
  }
  if (graph_.degree(slot) < kLeastTies && graph_.connected().count() > 2 * kLeastToBuildOn) {
    rival_m = std::max(rival_m, std::sqrt(extent_m2(layout_, true).trace()) * 2);
  }
  if (const std::optional<Hint>& hint = hints_[slot]) {
    const Vec2& position_m = layout_.places[slot].position_m;
    const bool pinned = slot == kSelf && graph_.degree(slot) >= 2 * kLeastTies &&
                        standing.suspicion.bias_variance_m2 < kPinnedM2;
    if (hint->chi2(position_m) > (pinned ? kSurelyElsewhereChi2 : kElsewhereChi2)) {
      rival_m = std::max(rival_m, (hint->position_m - position_m).norm() + 2 * std::sqrt(hint->variance_m2));
    }
  }
  return rival_m;
}

Vec2 Shape::plain_drift_m_s(int slot) const {
  constexpr double kNoiseChi2 = 8;
  const Vec2& drift_m_s = layout_.places[slot].drift_m_s;
  const double noise_m2_s2 = kNoiseChi2 * standings_[slot].drift_m2_s2 / 2;
  return drift_m_s / (1 + square(noise_m2_s2 / (drift_m_s.squaredNorm() + 1e-9)));
}

bool Shape::is_trusted() const { return credit_ == kTrustedCredit; }

void Shape::assess() {
  constexpr double kWalkMS = 4;  // two that walk apart
  const BySlot<double> reach_m = reaches_m(graph_, layout_, upset_ ? kCarryMS : kWalkMS);
  const Adjustment::Variances variances = adjustment_ ? adjustment_->variances() : Adjustment::Variances{};
  for (int slot = 0; slot < kSlots; ++slot) {
    Standing& standing = standings_[slot];
    if (!layout_.places[slot].placed || !adjustment_) standing = {};
    standing.reach_m = reach_m[slot];
    if (layout_.places[slot].placed) standing.rival_m = rival_m(slot);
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
  const BySlot<Place> before = std::exchange(predicted_, layout_.places);
  const SlotSet anchors = anchors_of(graph_, layout_);
  int kept = 0;
  int continuous = 0;
  for (int slot = 0; slot < kSlots; ++slot) {
    const Place& place = layout_.places[slot];

    standings_[slot].continuous =
        place.placed && before[slot].placed && (place.position_m - before[slot].position_m).norm() < kJumpM;
    kept += place.placed && before[slot].placed ? 1 : 0;
    if (!standings_[slot].continuous) continue;
    ++continuous;
    if (!anchors[slot]) continue;
    arms.add({place.position_m, place.position_m, 0}, 1);
    slips.add({place.position_m, place.position_m, 0},
              kCreepM2 + prediction_m2_[slot] + standings_[slot].drift_m2_s2);
  }
  // If most have moved, those that seem not to have are no guide to the frame.
  if (2 * continuous < kept) {
    for (Standing& standing : standings_) standing.continuous = false;
  }
  slip_rad_ = std::sqrt(slips.leverage() + kCreepM2) / (arms.leverage() + 1);
  // With nobody known to be at rest, nothing stops the frame from spinning.
  if (is_adrift()) slip_rad_ += kSuspectDriftMS / 2 / std::sqrt(arms.leverage() + 1);
}

// A bias begins with a step, so one that was once ruled out stays so until the ranges step or the place does.
void Shape::limit_biases() {
  constexpr double kSmallestStepM2 = 2;
  constexpr double kGrowth = 1.02;
  constexpr double kSettledM2 = 16;
  constexpr double kRivalSigmas = 5;
  const double step_m2 = kSmallestStepM2 + layout_.spread_m2;
  for (int slot = 0; slot < kSlots; ++slot) {
    Standing& standing = standings_[slot];
    double& variance_m2 = standing.suspicion.bias_variance_m2;
    const bool steady = standing.continuous && is_trusted() && !layout_.places[slot].suspect();
    const double limit_m2 = std::max(kGrowth * bias_limits_m2_[slot], step_m2);
    if (slot == kSelf && adjustment_ && !(steady && limit_m2 < kSettledM2)) {
      variance_m2 = std::max(variance_m2, square(inside_rival_m(kSelf, graph_, layout_) / kRivalSigmas));
    }
    if (steady) variance_m2 = std::min(variance_m2, limit_m2);
    bias_limits_m2_[slot] = variance_m2;
  }
}

void Shape::challenge() {
  if (--epochs_to_challenge_ <= 0 && adjustment_) hold_challenge();
}

bool Shape::hold_challenge() {
  constexpr double kClearLoss = 4;
  const auto count = static_cast<double>(graph_.connected().count());
  epochs_to_challenge_ = 2 + static_cast<int>(square(count) / kChallengeCost);
  challenger_m_ = {};
  if (count < 4) return false;

  // Starts from the sky and from the ranges take turns, since either can be led astray.
  const Layout challenger = rebuild(graph_, layout_, ++challenges_ % 3 == 0 ? Hints{} : hints_);
  BySlot<double> apart_m{};
  for (int slot = 0; slot < kSlots; ++slot) {
    const double distance_m = (challenger.places[slot].position_m - layout_.places[slot].position_m).norm();
    if (layout_.places[slot].placed && distance_m > kSamePlaceM) apart_m[slot] = distance_m;
  }
  const auto loss = [&](const Layout& layout) {
    return layout.loss(graph_.ranges()) + bring_into_frame(sky_, layout).loss;
  };
  const double gain = loss(layout_) - loss(challenger);
  if (std::abs(gain) < kDecisiveLoss) challenger_m_ = apart_m;
  if (!(gain > kClearLoss)) return false;
  layout_ = challenger;
  return true;
}

}  // namespace canopy::neighbourhood
