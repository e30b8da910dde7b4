#include "steering/signal_finder.h"

#include <utility>

#include "base/statistics.h"
#include "steering/tuner.h"

namespace canopy::device {
namespace {

// At ordinary signal levels a few searchers are enough for a whole cluster. Their number doubles each second.
constexpr double kFirstSearchers = 6;
// The first rounds find a signal of ordinary strength, and cost less than the long search.
constexpr int kEpochsBeforeLongSearch = 2;
// Ranging has given the peers' clocks by then, if it ever will.
constexpr int kEpochsForClocks = 4;
// A loss that outlasts this is most likely a tunnel, which leaves the clock and the carrier as they were. The
// rounds that allow for a fault of those then run in one epoch of as many.
constexpr int kFaultEpochs = 8;
// Rounds around two places that are further apart than this cover different ground.
constexpr double kApartM = 600;
// The correlator still holds all but the first few of these blocks when the round has ended.
constexpr int kEarlyBlocks = 17;
// A false find costs only a window that the device would not have had.
constexpr double kLeastEarlyMargin = 0.3;

// Where most finders are, at the velocity that they should have in the next epoch.
std::optional<Reference> find_call(const Inbox& inbox, const SearchTurns& turns) {
  std::vector<Reference> calls;
  std::vector<double> east_m_s;
  std::vector<double> north_m_s;
  for (const auto& [sender, shortlist] : inbox.shortlists()) {
    if (!shortlist.lists.empty() || !turns.heeds(sender)) continue;
    calls.push_back(shortlist.centre);
    east_m_s.push_back(shortlist.centre.velocity_m_s.x());
    north_m_s.push_back(shortlist.centre.velocity_m_s.y());
  }
  if (calls.empty()) return std::nullopt;
  Reference call = most_central(calls);
  call.velocity_m_s = {median(east_m_s), median(north_m_s)};
  call.velocity_m_s += likely_braking_m_s2(call.velocity_m_s);
  return call;
}

// Whether a round may go to where peers are that no range has reached. If that is not where the assistance
// is, either the assistance is wrong or the link reaches further than the ranging. The first ranges take
// seconds, so until then any place within the assistance's limit will do.
bool is_turn_of(double apart_m, bool is_within_limit, int rounds) {
  constexpr double kMostAssistanceErrorM = integrity::kEnvelope.assistance_m + kApartM;
  constexpr int kRoundsInTurn = 4;  // one of each kind
  constexpr int kTurns = 8;
  if (rounds < kRoundsInTurn && is_within_limit) return true;
  return apart_m <= kApartM || (apart_m <= kMostAssistanceErrorM && rounds / kRoundsInTurn % kTurns == 2);
}

// A pull-in costs a quarter of such a round, so only a hit that noise seldom gives is worth one.
// The round takes the last blocks before `to_s`: the signal may only just have come back, and the front end
// can sleep until then.
void shorten(RoundPlan& plan, int blocks, double to_s) {
  constexpr double kLeastMargin = 0.5;
  plan.guesses.blocks = blocks;
  plan.from_s = std::max(to_s - (blocks + 1) * gnss::kBitS, 0.0);
  if (blocks < kWholeWindow / 2) plan.least_margin = kLeastMargin;
}

}  // namespace

// A search costs twice what a fix does, so a device that has long had no signal searches in one epoch of so
// many. A rider first gets the time that a train takes to its next stop.
unsigned SignalFinder::rest_period(int lost_epochs) const {
  const int eager_epochs = planner_.was_riding() ? 180 : 60;
  return lost_epochs < eager_epochs ? 1 : lost_epochs < 300 ? 2 : 4;
}

void SignalFinder::begin(const Situation& now) {
  const auto& [context, tracker, navigation, need, lost_epochs, has_solution, turns] = now;
  has_neighbours_ = context.neighbours > 0;
  hints_.had_deep_find = code_.may_be_sidelobe();
  hints_.doubts_time = need == Need::kOtherPlace && tracker.time().is_overdue();
  hints_.has_find = std::exchange(has_hunch_, false) || code_.has_new_find();
  // Neighbours that have the signal are not searching, and their beacons say so before their grids come.
  hints_.joins_crowd = !tracker.time().range() && !has_timestamps_ && (is_newcomer_ || context.hears_signal);
  hints_.helpers = hints_.is_unaided || hints_.joins_crowd ? 0 : context.neighbours;
  hints_.awaits_beacons = context.awaits_beacons;
  if (const auto last_fix = likely_carrier_.last_fix()) planner_.recall(*last_fix);
  code_.open();
  is_waiting_ = turns.is_waiting();
  const std::optional<Reference> call = std::exchange(call_, std::nullopt);
  runs_long_ = runs_pilots_ = false;
  if (!context.may_search || context.to_s == 0 || context.systems == gnss::SystemSet{}) return;

  const bool has_gps = context.systems.contains(gnss::System::kGps);
  if (has_gps) code_.begin_pull_ins(tracker, navigation, context.epoch, context.to_s);
  if (!context.may_begin_rounds) return;
  if (has_gps) {
    const bool may_be_faint = turns.is_faint() || !(turns.is_waiting() || turns.is_in_tunnel());
    if (hints_.is_unaided && has_neighbours_ && may_be_faint && lost_epochs >= kEpochsBeforeLongSearch)
      begin_long_search(now);
    if (const auto found = code_.partial_find(); found && !tracker.proven())
      code_.begin_round(planner_.other_places(*found, context.epoch, tracker, hints_), tracker, navigation,
                        context.epoch, context.to_s);
    if (need == Need::kOtherClock)
      code_.begin_round(planner_.other_clocks(context.epoch, tracker), tracker, navigation, context.epoch,
                        context.to_s);
    if (hints_.doubts_time)
      code_.begin_round(planner_.other_places(tracker.clock(context.epoch), context.epoch, tracker, hints_),
                        tracker, navigation, context.epoch, context.to_s);
  }
  if (has_gps && call && need >= Need::kAwaitsPeers && answer_call(*call, now)) return;
  if (need == Need::kNone || need == Need::kOtherClock || need == Need::kAwaitsPeers) return;
  // Peers that have just found the signal end the rest.
  const bool is_news = hints_.has_place() && planner_.is_place_new();
  if (turns.is_waiting() ? turns.turn(context.epoch) == SearchTurns::Turn::kRest
                         : !is_news && random_() % rest_period(lost_epochs) != 0)
    return;
  if (has_gps) {
    begin_rounds(now);
  } else {
    begin_without_gps(now);
  }
}

void SignalFinder::begin_rounds(const Situation& now) {
  const Tracker& tracker = now.tracker;
  const Epoch epoch = now.context.epoch;
  const auto run = [&](RoundPlan plan) {
    plan.from_s = std::max(plan.from_s, now.context.from_s);
    code_.begin_round(plan, tracker, now.navigation, epoch, now.context.to_s);
  };
  const auto is_among = [&](double searchers) {
    return std::uniform_real_distribution<>(0, static_cast<double>(hints_.helpers))(random_) <= searchers;
  };
  std::optional<RoundPlan> resume = now.has_solution ? std::nullopt : planner_.resume(epoch, tracker, hints_);
  if (resume && now.turns.is_waiting()) {
    const SearchTurns::Turn turn = now.turns.turn(epoch);
    if (turn == SearchTurns::Turn::kBrief) shorten(*resume, now.turns.brief_blocks(), now.context.to_s);
    run(*resume);
    if (turn == SearchTurns::Turn::kAll)
      std::ranges::for_each(planner_.next(epoch, tracker, hints_, runs_long_), run);
    return;
  }
  // More finders than may be wrong give their followers a fix at once.
  if (resume && is_among(kFirstSearchers + static_cast<double>(hints_.helpers) / 4)) run(*resume);

  const bool is_tunnel = resume && tracker.knows_time() &&
                         (now.turns.is_in_tunnel() || (now.lost_epochs > kFaultEpochs && !hints_.place));
  if (now.need == Need::kBusy || (is_tunnel && !hints_.had_deep_find && now.lost_epochs % kFaultEpochs != 0))
    return;
  const bool is_vague = tracker.assistance().position_limit_m > kNearbyM;
  if (is_vague || is_among(std::ldexp(kFirstSearchers, std::min(now.lost_epochs, 10))))
    std::ranges::for_each(planner_.next(epoch, tracker, hints_, runs_long_), run);
}

// A false call costs the epoch that the device would have rested in, since only one that waits heeds a call.
bool SignalFinder::answer_call(const Reference& call, const Situation& now) {
  const SearchContext& context = now.context;
  std::optional<RoundPlan> plan = planner_.at_call(call, context.epoch, now.tracker);
  if (!plan || hints_.has_find) return false;
  std::vector<Vec2>& velocities_m_s = plan->limits.velocities_m_s;
  velocities_m_s.insert(velocities_m_s.begin(), call.velocity_m_s - plan->centre.velocity_m_s);
  code_.begin_round(*plan, now.tracker, now.navigation, context.epoch, context.to_s);
  // After a restart the clock may be anywhere, and a window would not be of this epoch.
  if (now.tracker.reference() || !now.tracker.time().range()) return true;
  plan->guesses.blocks = kEarlyBlocks;
  plan->least_margin = kLeastEarlyMargin;
  // So few blocks find the signal only among few cells.
  plan->limits.radius_m = kCompanionsM;
  velocities_m_s.resize(1);
  code_.begin_early_round(*plan, now.tracker, now.navigation, context.epoch);
  return true;
}

// Peers may be under a repeater, so their place stands in only for an assistance that is too vague.
void SignalFinder::begin_long_search(const Situation& now) {
  const SearchContext& context = now.context;
  const Tracker& tracker = now.tracker;
  Reference centre = tracker.assisted(context.epoch);
  centre.velocity_m_s += tracker.assisted_ride_m_s();
  const double assisted_hz = assisted_limit_hz(tracker.assistance());
  const bool needs_place = tracker.assistance().position_limit_m > LongSearch::kReachM;
  const bool needs_carrier = assisted_hz > LongSearch::kReachHz;
  // A band that has grown wider than this is left to the rounds.
  const bool has_carrier = hints_.carrier && hints_.carrier->limit_hz <= 2 * LongSearch::kReachHz;
  runs_long_ = (!needs_place || hints_.place) && (!needs_carrier || has_carrier);
  if (!runs_long_) return;
  if (needs_place && hints_.place) move_to(*hints_.place, centre);
  double limit_hz = assisted_hz;
  if (needs_carrier && hints_.carrier) {
    hints_.carrier->tune(centre);
    limit_hz = std::min(hints_.carrier->limit_hz, LongSearch::kReachHz);
  }
  std::optional<unsigned> turns;
  if (needs_place || needs_carrier) turns = rest_period(now.lost_epochs);
  runs_long_ = long_search_.begin({now.navigation, centre, limit_hz, turns, tracker.stepped_at(),
                                   tracker.clock(context.epoch).middle, context.to_s});
}

void SignalFinder::begin_without_gps(const Situation& now) {
  const SearchContext& context = now.context;
  const Tracker& tracker = now.tracker;
  runs_pilots_ = true;
  if (!without_gps_) without_gps_.emplace(random_(), context.neighbours > 0);
  const hal::Assistance& assistance = tracker.assistance();
  const Reference centre = tracker.assisted(context.epoch);
  const double from_s = centre.since_middle_s(tracker.clock(context.epoch).middle);
  without_gps_->begin({now.navigation, context.systems, assistance, planner_.next_limits(assistance), centre,
                       from_s, from_s + context.to_s});
}

void SignalFinder::advance(const Tracker& tracker, hal::Correlator& correlator) {
  code_.advance(tracker, correlator);
  if (runs_long_) long_search_.advance(correlator);
  if (without_gps_ && runs_pilots_) without_gps_->advance(correlator);
}

Bytes SignalFinder::finish() {
  pilot_find_ = without_gps_ && runs_pilots_ ? without_gps_->finish() : std::nullopt;
  long_find_ = runs_long_ ? long_search_.finish() : std::nullopt;
  code_.finish();
  const std::optional<Shortlist>& shortlist = code_.shortlist();
  return shortlist ? encode_shortlist(*shortlist) : Bytes{};
}

void SignalFinder::hear_peers(const Tracker& tracker, Epoch epoch, int lost_epochs, const FusionInput& input,
                              const Inbox& inbox) {
  using relative_nav::RangingState;
  const RangingState ranging = input.neighbourhood.ranging_state();
  const bool has_ranged = lost_epochs > kEpochsForClocks || likely_carrier_.has_bare_distances();
  hints_.is_unaided = ranging == RangingState::kNone || (has_ranged && ranging == RangingState::kDistances);
  hints_.place = find_place(input, inbox.all_grids(), epoch, false);
  hints_.heard_place.reset();
  if (const auto heard = find_place(input, inbox.all_grids(), epoch, true)) {
    const double apart_m = (heard->ecef - tracker.assisted(epoch).ecef).norm();
    const bool is_within_limit = apart_m <= tracker.assistance().position_limit_m + kApartM;
    if (!hints_.place && is_within_limit) hints_.heard_place = heard;
    if (is_turn_of(apart_m, is_within_limit, planner_.rounds())) hints_.place = heard;
  }
  lacks_clocks_ = ranging == RangingState::kDistances || ranging == RangingState::kNone;
  has_timestamps_ = ranging == RangingState::kTimestamps;
  is_newcomer_ = lacks_clocks_ && !tracker.time().range() &&
                 std::ranges::any_of(inbox.all_grids(), [](const NamedGrid* named) {
                   return named->grid.lock_state == LockState::kConfirmed;
                 });
  hints_.carrier =
      likely_carrier_.band(tracker.assisted(epoch).epoch, tracker.assistance(), inbox.all_grids());
  cooperative_.begin(tracker.assisted(epoch));
  if (const auto& own = code_.shortlist()) cooperative_.add(*own, {}, input.instant);
  for (const auto& [sender, shortlist] : inbox.shortlists()) {
    if (const auto relative = relative_to(input, sender); relative && relative->clock_known)
      cooperative_.add(shortlist, *relative, input.instant);
  }
}

void SignalFinder::hear_calls(const Inbox& inbox, const SearchTurns& turns) {
  if (is_waiting_) call_ = find_call(inbox, turns);
}

std::optional<Reference> SignalFinder::suggestion(const Tracker& tracker) {
  const std::optional<Reference>& tried = tracker.reference();
  if (long_find_) return tried && distance_m(*long_find_, *tried) < kNearbyM ? std::nullopt : long_find_;
  if (pilot_find_) return pilot_find_;
  // A trial under way is not broken off for a weaker hint. Peers that have shown nothing twice may be too far
  // away to place this device, and it would follow them for as long as they have a signal.
  const bool is_on_trial = tried && !tracker.proven() && !tracker.is_hunch() &&
                           !(tracker.is_following() && tracker.quiet_epochs() > 1);
  const std::optional<Reference> winner = is_on_trial ? std::nullopt : cooperative_.winner();
  return winner ? std::optional(split_by_limit(*winner, tracker.assistance())) : std::nullopt;
}

// With timestamps, peers give the time sooner than a window of the device's own does.
std::optional<Reference> SignalFinder::take_hunch(const Tracker& tracker) {
  // Most first rounds of a narrow search hit the signal, so a fainter hit is likely there. A wrong hunch
  // costs one round.
  constexpr double kFirstMargin = 0.3;
  constexpr double kLaterMargin = 0.8;
  const bool is_free = !tracker.reference() || tracker.is_hunch();
  if (!lacks_clocks_ || !is_free || tracker.time().range()) return std::nullopt;
  const std::optional<Reference>& place = hints_.place ? hints_.place : hints_.heard_place;
  const std::optional<Hunch> hunch =
      code_.likely_hit(place, planner_.rounds() <= 1 ? kFirstMargin : kLaterMargin);
  if (hunch && !hunch->may_run) {
    has_hunch_ = true;
    return hunch->reference;
  }
  has_hunch_ = code_.likely_hit(place, kLaterMargin).has_value();
  return std::nullopt;
}

void SignalFinder::rest(const Tracker& tracker, const Reference& steered) {
  planner_.restart();
  without_gps_.reset();
  cooperative_.clear();
  code_.yield(tracker.proven());
  if (!tracker.proven()) return;
  long_search_ = {};
  // Only the right clock rate gives the time.
  if (!tracker.knows_time()) return;
  planner_.note_proven(steered, tracker);
  likely_carrier_.note_proven(steered);
}

}  // namespace canopy::device
