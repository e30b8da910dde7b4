#include "relative_nav/layout/tracker.h"

#include <utility>

#include "relative_nav/heights.h"
#include "relative_nav/layout/consistency.h"
#include "relative_nav/layout/paths.h"
#include "relative_nav/layout/rest_frame.h"
#include "relative_nav/layout/sky_disputes.h"

namespace canopy::relative_nav {
namespace {

// A device has changed if this many of its new ranges, and more than blocked pairs explain, miss the
// prediction.
constexpr int kLeastFailures = 4;
constexpr double kLeastShare = 0.35;
// A device ranges with most of its near partners within this time.
constexpr LocalNs kChangeNs = 3 * kNsPerSecond;
// A drift under this chi-square is mostly noise.
constexpr double kNoiseChi2 = 8;
// With fewer partners than this, a step in one or two pairs' excess passes for a drift. Such a drift is
// believed once it has lasted so many epochs.
constexpr int kLeastDriftPartners = 8;
constexpr int kLeastDriftEpochs = 3;

// Older ranges are used only by devices that have fewer newer ones than their share of this many, which sets
// the cost of a solve. The share is at least two seconds' worth, and the survey keeps four.
constexpr int kUsualRanges = 1400;
constexpr int kLeastRank = 32;
// A device that lies this many times further from the middle than the median peer sees its peers all one way,
// and only precise ranges tell its distance from a bias of its own. It uses eight seconds' worth.
constexpr double kRemoteRadii = 2;
constexpr int kRemoteRank = 128;
// A drift and a bias are constant in the layout, which those of a real fault are only for some seconds.
constexpr LocalNs kSuspectWindowNs = 6 * kNsPerSecond;
// The lever's claim holds from 10 s after a ride, so an older range counts only on evidence that neither of
// its devices has ridden since. New ranges are no such evidence: a loose layout bends until they fit too.
constexpr LocalNs kUnconfirmedWindowNs = 8 * kNsPerSecond;
// The evidence is a mean sky position that lies within this distance of the device's place, its noise
// included. A ride that it can hide is within the lever's own level.
constexpr double kConfirmingM = 30;
constexpr double kConfirmingSigmas = 2;
// It outlasts a few lost messages. The mean takes the rest of the window to follow a ride.
constexpr LocalNs kConfirmedForNs = 4 * kNsPerSecond;
// A radio with few sessions may have been deserted unless it has ranged beyond its own antenna in the last
// second, since a whole ride fits into the second before. From kLongS on that counts as lasting, which leaves
// kConfirmedForNs for old ranges to go in time.
constexpr double kLatelyS = -kNewS;
constexpr double kLongS = 5;
// Noise makes no range this short, but real radios now and then give one that is wrong by tens of metres.
constexpr double kImpossibleM = -10;
// After a longer pause, the last layout is no guide to the next.
constexpr double kMostCoastS = 5;
// The biases and noise of two barometers in one venue.
constexpr double kHeightErrorM2 = 2.5;
// Until the spread of the excess has been learned from this many epochs, a misfit is put down to it.
constexpr double kFirstLessons = 4;
// A layout this large takes newcomers only when they are well tied to it.
constexpr std::ptrdiff_t kLeastToBuildOn = 8;
// The layout is rebuilt in every epoch until this many in a row, one from each kind of start, find no better.
// Among n devices it is then rebuilt every 2 + n^2 / kRebuildCost epochs, which keeps the cost even.
constexpr int kAgreeingRebuilds = 3;
constexpr double kRebuildCost = 150;
// A layout is loose if the sky places more than this share of its devices better than their ranges do.
constexpr double kLooseShare = 0.05;
// A stronger guide would only copy its own noise into the layout.
constexpr double kMostGuideFactor = 8;
// The variance of a step on each axis of the frame, over its squared length.
double step_error2(const Mat2& to_frame) { return square(kStepError) + (1 - to_frame.squaredNorm() / 2) / 2; }

bool confirms(const std::optional<SkyPlace>& seen, const Place& place) {
  return seen &&
         (seen->position_m - place.position_m).norm() + kConfirmingSigmas * std::sqrt(seen->variance_m2) <
             kConfirmingM;
}

// Such a device cannot ride unseen either, since every pair that a ride parts is measured before and after
// it.
bool ranges_with_all(int slot, const RangeGraph& graph) {
  SlotSet partners = SlotSet().set(slot);
  for (const int i : graph.at(slot)) {
    const Range& range = graph.ranges()[i];
    if (range.dt_s > -seconds(kChangeNs)) partners.set(range.other(slot));
  }
  return partners == graph.connected();
}

// How many of each device's newest ranges a solve uses.
int wanted_rank(const Layout& layout) {
  const CentralCircle half = core_of(layout, 0.5);
  const Place& own = layout.places[kSelf];
  if (own.placed && (own.position_m - half.middle_m).norm() > kRemoteRadii * half.radius_m)
    return kRemoteRank;
  return std::clamp(2 * kUsualRanges / std::max(static_cast<int>(layout.count()), 1), kLeastRank, kUsualRank);
}

}  // namespace

void LayoutTracker::solve(Survey& survey, const Inputs& inputs, LocalNs instant) {
  to_frame_ = inputs.to_frame;
  sky_ = inputs.sky;
  noise_ = inputs.clocks.noise();
  framed_sky_ = guides_ = {};
  alternatives_[kWithoutOwnAntenna].reset();
  if (std::exchange(new_misfit_, false)) free_every_drift();
  predict(survey, inputs.renewed, instant);
  rest_own_group(layout_);
  sky_drifts_.guide(sky_, survey, to_frame_, instant, layout_);
  drop_stale_ranges();
  most_rank_ = wanted_rank(layout_);
  survey.keep_at_least(most_rank_);
  graph_ = make_graph(survey, inputs);
  const std::vector<Check> checks = check_new_ranges();
  note_disputes(inputs, checks);
  const std::vector<Change> changes = find_changes(checks, kLeastFailures, kLeastShare);
  for (const Change& change : changes) {
    steady_since_[change.slot] = std::max(steady_since_[change.slot], change.first_failed_at - kNsPerMs);
  }
  if (!changes.empty()) graph_ = make_graph(survey, inputs);
  for (const Change& change : changes) explain_change(change.slot, graph_, layout_);
  for (int slot = 0; slot < kSlots; ++slot) {
    if (!graph_.connected()[slot]) layout_.places[slot] = {};
  }

  adjustment_.reset();
  if (const auto count = static_cast<std::ptrdiff_t>(graph_.connected().count()); count > 1) {
    const std::ptrdiff_t known = layout_.count();
    const bool afresh = known < kLeastToBuildOn && 2 * known <= count;
    if (afresh) start_afresh(survey, inputs);
    doubt_heights(graph_, layout_);
    const bool has_extent = sky_has_extent(sky_, graph_);
    is_guided_ = !afresh && (is_loose() || layout_.doubts_scale) && has_extent;
    if (is_guided_) {
      frame_sky();
      layout_.guides = &guides_;
    }
    place_newcomers(graph_, layout_,
                    !is_guided_ && known >= kLeastToBuildOn && fits_ && agreeing_rebuilds_ > 0);
    if (!changes.empty() || most_drift(graph_, layout_)) anneal(graph_, layout_);
    adjustment_ = settle(graph_, layout_, afresh ? kColdSteps : kWarmSteps);
    test_and_mend();
    if (has_extent) doubt_scale(framed_sky_, layout_);
    // The variances must be those of the ranges alone, since the sky is later held against the layout.
    if (std::exchange(layout_.guides, nullptr) != nullptr) adjustment_ = linearise(graph_, layout_);
  }
  if (!adjustment_) {
    layout_.places = {};
    findings_ = {};
    fits_ = false;
  }
  if (adjustment_ && inputs.has_few_sessions && !ranges_with_all(kSelf, graph_) &&
      sky_has_extent(sky_, graph_)) {
    hidden_rides_.update(
        {graph_, layout_, framed_sky_, as_guides(framed_sky_), seconds(kUnconfirmedWindowNs)});
  } else {
    hidden_rides_.forget();
  }
  solid_.update(graph_, layout_, inputs.heights_m, agreeing_rebuilds_ < kAgreeingRebuilds);
  assess();
}

void LayoutTracker::note_disputes(const Inputs& inputs, std::span<const Check> checks) {
  Desertion desertion = inputs.desertion;
  if (inputs.has_few_sessions && !reaches_beyond_antenna(sky_, graph_, kLatelyS)) {
    desertion = reaches_beyond_antenna(sky_, graph_, kLongS) ? std::max(desertion, Desertion::kPossible)
                                                             : Desertion::kLasting;
  }
  desertion_ = desertion;
  const SlotSet disputed = disputed_sky(
      sky_, graph_,
      desertion == Desertion::kLasting || (inputs.has_few_sessions && has_left_antenna(sky_, checks)));
  for (int slot = 0; slot < kSlots; ++slot) {
    if (disputed[slot]) disputed_at_[slot] = instant_;
  }
  // The layout has this device among partners that it has left, so it may be in a wrong minimum.
  if (desertion == Desertion::kLasting) agreeing_rebuilds_ = 0;
}

// A dispute lasts until the ranges from before it have gone.
bool LayoutTracker::is_disputed(int slot) const {
  return disputed_at_[slot] > instant_ - kUnconfirmedWindowNs;
}

SkyPlaces LayoutTracker::undisputed(SkyPlaces sky) const {
  for (int slot = 0; slot < kSlots; ++slot) {
    if (is_disputed(slot)) sky[slot].reset();
  }
  return sky;
}

// With few partners a pair is ranged many times, and the fit takes its lasting excess for noise that
// averages. Where the pairs' residuals show more of that than the bound's margin, the guides gain as much
// weight.
double LayoutTracker::guide_factor() const {
  return std::clamp(residuals_.variance_factor / kRangeOverbound, 1.0, kMostGuideFactor);
}

SkyPlaces LayoutTracker::as_guides(SkyPlaces sky) const {
  for (std::optional<SkyPlace>& guide : sky) {
    if (guide) guide->variance_m2 /= guide_factor();
  }
  return sky;
}

void LayoutTracker::frame_sky() {
  framed_sky_ = bring_into_frame(sky_, layout_).sky;
  guides_ = as_guides(undisputed(framed_sky_));
}

// Whether the sky places a good share of the devices better than their ranges do, which may be not at all.
bool LayoutTracker::is_loose() const {
  std::ptrdiff_t loose = 0;
  for (int slot = 0; slot < kSlots; ++slot) {
    const std::optional<SkyPlace>& seen = sky_[slot];
    if (!seen || !graph_.connected()[slot]) continue;
    if (!layout_.places[slot].placed || guide_factor() * qualities_[slot].variance_m2 > seen->variance_m2)
      ++loose;
  }
  return static_cast<double>(loose) > kLooseShare * static_cast<double>(layout_.count());
}

void LayoutTracker::test_and_mend() {
  frame_sky();
  if (!fits_ || has_short_ranges(graph_, layout_) || is_contradicted(graph_, framed_sky_, layout_))
    agreeing_rebuilds_ = 0;
  const auto settle_rebuilt = [&] {
    adjustment_ = settle(graph_, layout_, kWarmSteps);
    frame_sky();
  };
  if (agreeing_rebuilds_ < kAgreeingRebuilds && try_rebuild()) settle_rebuilt();
  if (try_without_own_antenna()) settle_rebuilt();
  SlotSet untried;
  for (int slot = 0; slot < kSlots; ++slot) untried[slot] = steady_since_[slot] >= instant_ - kNsPerSecond;
  findings_ = review(graph_, framed_sky_, untried, layout_, adjustment_);

  const SlotSet excused = excused_of(findings_.tests, layout_);
  new_misfit_ = has_new_misfit(graph_, layout_, excused);
  if (!new_misfit_ || layout_.spread_lessons < kFirstLessons) learn_spread(graph_, excused, layout_);
  fits_ = !new_misfit_ && !has_short_ranges(graph_, layout_, excused);
}

void LayoutTracker::read_residuals() {
  joined_ = lately_joined(graph_, layout_, seconds(kUnconfirmedWindowNs));
  residuals_ = residuals_of(graph_, layout_);
}

void LayoutTracker::assess() {
  bottlenecks_m_ = relative_nav::bottlenecks_m(graph_);
  read_residuals();
  const BySlot<double> reach_m = reaches_m(graph_, layout_);
  const Adjustment::Variances variances = adjustment_ ? adjustment_->variances() : Adjustment::Variances{};
  const BySlot<Place> before = std::exchange(expected_, layout_.places);
  int balance = 0;
  for (int slot = 0; slot < kSlots; ++slot) {
    const Place& place = layout_.places[slot];
    const bool kept = place.placed && before[slot].placed;
    const bool continuous = kept && (place.position_m - before[slot].position_m).norm() < kJumpM;
    qualities_[slot] = {variances.position_m2[slot], variances.drift_m2_s2[slot], reach_m[slot], continuous,
                        steady_since_[slot] > instant_ - kChangeNs};
    if (kept && !continuous) qualities_[slot].jump_m = place.position_m - before[slot].position_m;
    // A repeater's antenna that stands near this device's old place would confirm that place after any ride.
    const bool is_seen_there =
        !(slot == kSelf && is_deserted()) && !is_disputed(slot) && confirms(framed_sky_[slot], place);
    if (place.placed && (is_seen_there || ranges_with_all(slot, graph_))) confirmed_at_[slot] = instant_;
    // A position that the layout has not come back to by itself would only drag it away again.
    if (const std::optional<SkyPlace>& seen = framed_sky_[slot];
        is_disputed(slot) && place.placed && seen && seen->is_elsewhere(place.position_m))
      disputed_at_[slot] = instant_;
    drifting_epochs_[slot] = place.drifting ? drifting_epochs_[slot] + 1 : 0;
    balance += (continuous ? 2 : 0) - (kept ? 1 : 0);
  }
  // If most have moved, those that seem not to have are no guide to the frame.
  for (PlaceQuality& quality : qualities_) quality.continuous &= balance >= 0;
}

// Old ranges hold only while nothing has moved their devices unseen. A group that no recent range joins to
// this device may have ridden out of reach, a device that its sky position does not confirm may have made a
// short ride, and a rider or a suspect has changed since.
void LayoutTracker::drop_stale_ranges() {
  for (int slot = 0; slot < kSlots; ++slot) {
    LocalNs& since = steady_since_[slot];
    since = std::max(since, sky_drifts_.steady_since(slot));
    if (!joined_[slot] || confirmed_at_[slot] < instant_ - kConfirmedForNs)
      since = std::max(since, instant_ - kUnconfirmedWindowNs);
    if (layout_.places[slot].suspect()) since = std::max(since, instant_ - kSuspectWindowNs);
  }
}

// Nobody could be blamed for the last epoch's misfit, so anyone may have been picked up.
void LayoutTracker::free_every_drift() {
  for (int slot = 0; slot < kSlots; ++slot) {
    steady_since_[slot] = std::max(steady_since_[slot], instant_ + static_cast<LocalNs>(kNewS * 1e9));
    layout_.places[slot].drifting = layout_.places[slot].placed;
  }
}

// The new frame has no known rotation, so steps cannot be brought into it.
void LayoutTracker::start_afresh(const Survey& survey, const Inputs& inputs) {
  to_frame_.setZero();
  graph_ = make_graph(survey, inputs);
  layout_.sky_drifts_m_s = {};
  embed(graph_, layout_);
  anneal(graph_, layout_);
  expected_ = {};
  alternatives_ = {};
  fits_ = false;
}

void LayoutTracker::predict(const Survey& survey, const SlotSet& renewed, LocalNs instant) {
  const double dt_s = seconds(instant - std::exchange(instant_, instant));
  for (int slot = 0; slot < kSlots; ++slot) {
    if (renewed[slot] || std::abs(dt_s) > kMostCoastS) {
      layout_.places[slot] = expected_[slot] = {};
      steady_since_[slot] = confirmed_at_[slot] = disputed_at_[slot] = kLongAgo;
      if (std::optional<Alternative>& other = alternatives_[kAnyStart]) other->moves_m[slot].setZero();
    }
    // The last epoch's position on the track may have been extrapolated. This makes good what that got wrong.
    const Vec2 walked_m = survey.node(slot).walked_m(instant);
    const Vec2 step_m = to_frame_ * (walked_m - std::exchange(walked_m_[slot], walked_m));
    for (Place* place : {&layout_.places[slot], &expected_[slot]}) {
      if (place->placed) place->position_m += step_m + place->drift_m_s * dt_s;
    }
  }
}

RangeGraph LayoutTracker::make_graph(const Survey& survey, const Inputs& inputs) const {
  std::vector<Range> ranges;
  ranges.reserve(survey.edges().size());
  const BySlot<int> groups = height_groups(inputs.heights_m);
  for (const Edge& edge : survey.edges()) {
    if (edge.rank >= most_rank_ || edge.at < std::max(steady_since_[edge.from], steady_since_[edge.to]))
      continue;
    if (inputs.clocks.of(edge.from).misreports || edge.range_m < kImpossibleM) continue;
    const std::optional<double>& from_m = inputs.heights_m[edge.from];
    const std::optional<double>& to_m = inputs.heights_m[edge.to];
    const double rise_m = from_m && to_m ? *to_m - *from_m : 0;
    const double height_m2 = square(rise_m);
    const double steepness2 = std::min(1.0, height_m2 / (square(edge.range_m) + 1));
    const double height_error_m2 =
        groups[edge.from] == groups[edge.to] ? kHeightErrorM2 : 2 * square(kVenueSigmaM);
    const Vec2 step_m = edge.walked_m - walked_m_[edge.to] + walked_m_[edge.from];
    // The range is levelled by the present heights, though its devices may have climbed since.
    const double climb_m = survey.rise_m(edge.from, edge.to) - edge.rise_m;
    const double slant_m = (square(rise_m - climb_m) - height_m2) / (2 * std::max<double>(edge.range_m, 1));
    const double noise_m2 = square(slant_m) + square(inputs.clocks.noise().sigma_m(edge.range_m)) +
                            steepness2 * height_error_m2 + step_error2(to_frame_) * step_m.squaredNorm();
    ranges.push_back({edge.from, edge.to, 1, edge.fresh, 0, seconds(edge.at - instant_), edge.range_m,
                      height_m2, noise_m2, to_frame_ * step_m, rise_m,
                      to_frame_ * (edge.from_walked_m - walked_m_[edge.from]),
                      inputs.clocks.turnaround_error_m(edge), survey.node(edge.to).anchor.has_value()});
  }
  return RangeGraph(std::move(ranges));
}

// A device whose new ranges disagree with the prediction has begun or ceased to be carried, or to range
// badly. No one model fits it before and after, so its older ranges go.
std::vector<Check> LayoutTracker::check_new_ranges() const {
  std::vector<Check> checks;
  for (const Range& range : graph_.ranges()) {
    if (!range.fresh || !layout_.holds(range)) continue;
    RangeResidual misfit = layout_.misfit(range);
    for (const int slot : {range.from, range.to}) {
      misfit.variance_m2 += qualities_[slot].variance_m2 + 2 * qualities_[slot].drift_m2_s2;
    }
    checks.push_back(
        {range.from, range.to, is_outlier(misfit), instant_ + static_cast<LocalNs>(range.dt_s * 1e9)});
  }
  return checks;
}

SlotSet LayoutTracker::misplaced() const {
  SlotSet slots;
  for (int slot = 0; slot < kSlots; ++slot)
    slots[slot] = layout_.places[slot].bias_m > kSamePlaceM || findings_.tests[slot].lost();
  return slots;
}

Vec2 LayoutTracker::plain_drift_m_s(int slot) const {
  if (graph_.degree(slot) < kLeastDriftPartners && drifting_epochs_[slot] < kLeastDriftEpochs &&
      !layout_.sky_drifts_m_s[slot])
    return Vec2::Zero();
  const Vec2& drift_m_s = layout_.places[slot].drift_m_s;
  const double noise_m2_s2 = kNoiseChi2 * qualities_[slot].drift_m2_s2 / 2;
  return drift_m_s / (1 + square(noise_m2_s2 / (drift_m_s.squaredNorm() + 1e-9)));
}

void LayoutTracker::rebuild_if_due() {
  if (--epochs_to_rebuild_ <= 0 && adjustment_ && try_rebuild()) read_residuals();
}

bool LayoutTracker::try_rebuild() {
  const auto count = static_cast<double>(graph_.connected().count());
  epochs_to_rebuild_ = 2 + static_cast<int>(square(count) / kRebuildCost);
  alternatives_[kAnyStart].reset();
  // A triangle's only other layout is its mirror image.
  if (count < 4) return false;

  // Starts from the sky and from the ranges take turns, since either can be led astray.
  Layout model = layout_;
  model.guides = is_guided_ ? &guides_ : nullptr;
  const Layout other = rebuild(graph_, model, ++rebuilds_ % kAgreeingRebuilds == 0 ? SkyPlaces{} : guides_);
  const bool better = take_if_better(other, undisputed(sky_), kAnyStart);
  agreeing_rebuilds_ = better ? 0 : std::min(agreeing_rebuilds_ + 1, kAgreeingRebuilds);
  return better;
}

// Riders who have left their antenna fold their new partners back towards it, and a dispute takes the guides
// of both. Ranges alone seldom undo such a fold, so this start believes the partners and not the riders.
bool LayoutTracker::try_without_own_antenna() {
  if (!is_disputed(kSelf) || ranges_with_all(kSelf, graph_)) return false;
  const SlotSet riders = fellow_riders(sky_, graph_);
  if (riders.none()) return false;
  const std::optional<Layout> other = rebuild_on(as_guides(without(riders, framed_sky_)), graph_, layout_);
  const bool better = other && take_if_better(*other, without(riders, undisputed(sky_)), kWithoutOwnAntenna);
  if (better) agreeing_rebuilds_ = 0;
  return better;
}

// Whichever layout loses becomes the alternative.
bool LayoutTracker::take_if_better(const Layout& other, const SkyPlaces& sky, Start start) {
  Alternative alternative = Alternative::of(other, layout_, graph_.ranges(), sky);
  const bool better = alternative.loss() < -kClearLoss;
  if (better) {
    const SkyPlaces* const guides = layout_.guides;
    layout_ = other;
    layout_.guides = guides;
    alternative.reverse();
    alternatives_ = {};
  }
  alternatives_[start] = alternative;
  return better;
}

}  // namespace canopy::relative_nav
