#include "neighbourhood/shape.h"

#include <utility>

#include "neighbourhood/placement.h"
#include "neighbourhood/trust.h"

namespace canopy::neighbourhood {
namespace {

// Older ranges are used only by devices that have fewer newer ones than this.
constexpr int kMostRank = 32;
constexpr double kMostCoastS = 5;

// Two barometers' biases and noise.
constexpr double kHeightErrorM2 = 2.5;

constexpr double kFirstLessons = 4;

// A layout this large takes newcomers only when they are well tied to it.
constexpr std::ptrdiff_t kLeastToBuildOn = 8;

// A layout is believed after two epochs in a row with nothing against it, or six if few pairs are measured.
constexpr int kTrustedCredit = 6;
constexpr int kDenseCredit = 3;
// Of devices that the sky puts elsewhere: enough to look for a better layout, and more than liars explain.
constexpr double kDoubtShare = 0.1;
constexpr double kFaultShare = 0.25;
// Sky positions come back later than ranges do, and only they may show that a small group lies folded. So a
// layout is still challenged in every epoch for this long after it is first believed.
constexpr int kYoungEpochs = 4;
// Among n devices a challenge is held every 2 + n^2 / kChallengeCost epochs.
constexpr double kChallengeCost = 400;

// The variance of a step on each axis of the frame, over its squared length.
double step_error2(const Mat2& to_frame) { return square(kStepError) + (1 - to_frame.squaredNorm() / 2) / 2; }

}  // namespace

void Shape::solve(const Survey& survey, const SlotSet& renewed, const RangingNoise& noise,
                  const Mat2& to_frame, const Hints& sky, LocalNs instant) {
  to_frame_ = to_frame;
  sky_ = sky;
  hints_ = {};
  if (std::exchange(upset_, false)) forget_the_calm();
  predict(survey, renewed, instant);
  graph_ = make_graph(survey, noise);
  const std::vector<Change> changes = find_changed();
  for (const Change& change : changes) {
    steady_since_[change.slot] = std::max(steady_since_[change.slot], change.first_failed_at - kNsPerMs);
  }
  if (!changes.empty()) graph_ = make_graph(survey, noise);
  for (const Change& change : changes) explain_change(change.slot, graph_, layout_);
  for (int slot = 0; slot < kSlots; ++slot) {
    if (!graph_.connected()[slot]) layout_.places[slot] = {};
  }

  Findings findings;
  adjustment_.reset();
  freed_.reset();
  if (const auto count = static_cast<std::ptrdiff_t>(graph_.connected().count()); count > 1) {
    const std::ptrdiff_t known = layout_.count();
    const bool afresh = known < kLeastToBuildOn && 2 * known <= count;
    if (afresh) start_afresh(survey, noise);
    doubt_heights(graph_, layout_);
    place_newcomers(graph_, layout_, known >= kLeastToBuildOn && is_trusted());
    if (!changes.empty() || is_adrift(graph_, layout_)) anneal(graph_, layout_);
    adjustment_ = settle(graph_, layout_, afresh ? kColdSteps : kWarmSteps);
    findings = put_on_trial();
  }
  if (!adjustment_) {
    layout_.places = {};
    findings = {};
    freed_.reset();
    credit_ = 0;
  }
  standings_.assess({graph_, layout_, adjustment(), hints_, findings, is_trusted(), upset_});
  const Standing& own = standings_[kSelf];
  const bool steady = own.continuous && is_trusted() && !layout_.places[kSelf].suspect();
  if (!freed_ && !steady) freed_ = free_outsiders(graph_, layout_);
  own_bias_.assess(freed_, graph_, layout_, own.variance_m2, steady);
}

// Tests the settled layout as a whole and device by device, mends what it can, and renews its credit.
Findings Shape::put_on_trial() {
  hints_ = bring_into_frame(sky_, layout_).hints;
  const bool was_trusted = is_trusted();
  young_epochs_ = was_trusted ? std::max(young_epochs_ - 1, 0) : kYoungEpochs;
  const bool in_doubt =
      !was_trusted || is_strained(graph_, layout_) || is_contradicted(hints_, layout_, kDoubtShare);
  if ((in_doubt || young_epochs_ > 0) && hold_challenge()) {
    adjustment_ = settle(graph_, layout_, kWarmSteps);
    hints_ = bring_into_frame(sky_, layout_).hints;
  }
  if (own_bias_.is_open()) freed_ = free_outsiders(graph_, layout_);
  if (freed_ && adopt_if_better(*freed_, graph_, hints_, layout_)) {
    adjustment_ = settle(graph_, layout_, kWarmSteps);
    hints_ = bring_into_frame(sky_, layout_).hints;
  }
  SlotSet untried;
  for (int slot = 0; slot < kSlots; ++slot) untried[slot] = steady_since_[slot] >= instant_ - kNsPerSecond;
  Findings findings = review(graph_, hints_, untried, layout_, adjustment_);
  for (int slot = 0; slot < kSlots; ++slot) {
    findings.rivals_m[slot] = std::max(
        {findings.rivals_m[slot], challenger_m_[slot], sound_rival_m(slot, graph_, layout_, hints_[slot])});
  }

  upset_ = is_upset(graph_, layout_);
  if (!upset_ || layout_.spread_lessons < kFirstLessons) learn_spread(graph_, layout_);
  credit_ = std::min(kTrustedCredit, credit_ + (is_sparse(graph_, layout_) ? 1 : kDenseCredit));
  // A sudden change in the signal can spoil one epoch's sky positions, so a trusted layout outlasts one.
  const bool on_notice =
      std::exchange(contradicted_, is_contradicted(hints_, layout_, kFaultShare)) || !was_trusted;
  if (upset_ || (contradicted_ && on_notice) || (in_doubt && is_strained(graph_, layout_))) credit_ = 0;
  return findings;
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
  to_frame_.setZero();
  graph_ = make_graph(survey, noise);
  embed(graph_, layout_);
  anneal(graph_, layout_);
  for (int slot = 0; slot < kSlots; ++slot) standings_.expect_nothing(slot);
  challenger_m_ = {};
  credit_ = 0;
}

void Shape::predict(const Survey& survey, const SlotSet& renewed, LocalNs instant) {
  const double dt_s = seconds(instant - instant_);

  for (int slot = 0; slot < kSlots; ++slot) {
    Place& place = layout_.places[slot];
    if (renewed[slot] || std::abs(dt_s) > kMostCoastS) {
      place = {};
      standings_.expect_nothing(slot);
      steady_since_[slot] = kLongAgo;
      challenger_m_[slot] = 0;
    }
    // The last epoch's position on the track may have been extrapolated. What that got wrong is made good
    // now.
    const Vec2 walked_m = survey.node(slot).walked_m(instant);
    const Vec2 step_m = walked_m - std::exchange(walked_m_[slot], walked_m);
    if (!place.placed) continue;
    place.position_m += to_frame_ * step_m + place.drift_m_s * dt_s;
    standings_.expect_step(slot, to_frame_ * step_m, step_m.squaredNorm() * step_error2(to_frame_), dt_s);
  }
  instant_ = instant;
}

RangeGraph Shape::make_graph(const Survey& survey, const RangingNoise& noise) const {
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
                            step_error2(to_frame_) * step_m.squaredNorm();
    ranges.push_back(
        {edge.from, edge.to, 1, edge.fresh, dt_s, edge.range_m, height_m2, noise_m2, to_frame_ * step_m});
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

Vec2 Shape::plain_drift_m_s(int slot) const {
  constexpr double kNoiseChi2 = 8;
  const Vec2& drift_m_s = layout_.places[slot].drift_m_s;
  const double noise_m2_s2 = kNoiseChi2 * standings_[slot].drift_m2_s2 / 2;
  return drift_m_s / (1 + square(noise_m2_s2 / (drift_m_s.squaredNorm() + 1e-9)));
}

bool Shape::is_trusted() const { return credit_ == kTrustedCredit; }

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
