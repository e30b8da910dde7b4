#include "integrity/own_signal.h"

#include <utility>

#include "base/safeguard.h"

namespace canopy::integrity {
namespace {

// One sighting that is off the track may be noise, and opens the hypothesis for its own epoch only. This many
// in a row are a jump. As many comparisons clear one, since one may fall in a moment outside the envelope.
constexpr int kInARow = 3;
// Lost messages change the count of the witnesses that are heard by less than this factor.
constexpr double kMostHeardGrowth = 1.5;
// The Doppler shifts show a vehicle from this speed on. A slower signal may be a repeater's, beside a walker.
constexpr double kRidingMS = 3;
// If the assistance's time gains this much on the oscillator, that may have lost time.
constexpr double kLostS = 2.5;

// Whether each place lies outside the other's region.
bool contradict(const Place& a, const Place& b) {
  return horizontal_m(a.ecef, b.ecef) > std::max(a.level_m, b.level_m);
}

// Whether the signals behind two places can lie as far apart as the shortest jump that the envelope covers.
bool are_too_vague(const Place& a, const Place& b) {
  return std::hypot(horizontal_m(a.ecef, b.ecef) + a.level_m + b.level_m,
                    vertical_m(a.ecef, b.ecef) + a.vertical_m + b.vertical_m) > kEnvelope.jump_m;
}

// A quorum's level is mostly for its wrong fifth, and its noise is small.
Place by_quorum(const Vec3& ecef) { return {ecef, kHalfJumpM}; }

}  // namespace

// The oscillator stands still while a machine sleeps, and a step of it can make any interval. The signal's
// time is right, but comes late. The assistance's may be wrong, so it only excuses a leap.
double OwnSignal::count_time(const Input& input) {
  double elapsed_s = std::max(input.now_s - input_.now_s, 1.0);
  if (const double lost_s = input.gps_s - input_.gps_s - elapsed_s; lost_s > kLostS) track_.allow_for(lost_s);
  if (input.signal_s) {
    const double lost_s = signal_ahead_s_ ? *input.signal_s - *signal_ahead_s_ - running_s_ - elapsed_s : 0;
    check_time_down(lost_s);
    elapsed_s += std::max(lost_s, 0.0);
    signal_ahead_s_ = *input.signal_s - running_s_ - elapsed_s;
  }
  return elapsed_s;
}

Stride OwnSignal::stride_to(const Input& input) {
  const Vec3 assisted_before = assisted_.at(input_.now_s);
  const Vec2 velocity_m_s = input.sensed_m_s + input.carried_m_s;
  assisted_.add(input.assisted.ecef, input.assisted.level_m, input.assisted_at_s, velocity_m_s);
  if (!has_started_) return {.wander_m = assisted_.wander_m()};
  Stride stride{.elapsed_s = count_time(input), .wander_m = assisted_.wander_m()};
  stride.walked_m = from_east_north(input.assisted.ecef, input.sensed_m_s * stride.elapsed_s);
  stride.reckoned_m = velocity_m_s.norm() > kRidingMS
                          ? from_east_north(input.assisted.ecef, velocity_m_s * stride.elapsed_s)
                          : stride.walked_m;
  if (!input.sighting && input.window_m_s)
    stride.glimpsed_m = from_east_north(input.assisted.ecef, *input.window_m_s);
  if (input.assistance_follows && input_.assistance_follows)
    stride.assisted_m = assisted_.at(input.now_s) - assisted_before;
  return stride;
}

void OwnSignal::update(const Input& input) {
  const Stride stride = stride_to(input);
  // Witnesses may lose their last datagrams, so they may stay into the epoch whose silence excludes them.
  const bool may_have_had_witnesses = input_.witnesses.can_object() || input.witnesses.can_object();
  input_ = input;
  track_.advance(stride);
  if (ride_) {
    ride_->from.advance(stride);
    const bool is_followed = input.sighting && input.sighting->shows_most;
    ride_->reach_m += fastest_ride_m(stride.elapsed_s - 1) +
                      (is_followed ? input.sighting->velocity_m_s.norm() : kEnvelope.ride_m_s);
  }
  witnessed_.advance(stride);
  unassisted_.advance(stride);
  before_shared_move_.advance(stride);
  shared_jump_.advance(stride, speed_m_s());
  running_s_ += stride.elapsed_s;
  if (!std::exchange(has_started_, true)) read_state();
  if (hears_crowd()) in_crowd_s_ = running_s_;

  most_neighbours_ = std::max(most_neighbours_, input.witnesses.neighbours);
  if (has_crowd_grown()) witnessed_.clear();
  if (may_have_had_witnesses) witnessed_.allow_for_witnesses();
  if (input.witnesses.may_have_had_ten) raise(Latch::kWitnessed);
  if (has_quorum()) shared_jump_.count_fellows(input.witnesses.present);
  if (input.sighting && CANOPY_SAFEGUARD(watch_own_jumps, true)) observe(*input.sighting);
}

// Over a fifth of those who placed the device may have been wrong, and yet be under a fifth of a larger
// crowd.
bool OwnSignal::has_crowd_grown() const {
  const Witnesses& now = input_.witnesses;
  // A small group that hears strangers may have met a crowd of any size. Six that beacons list are a crowd
  // without that.
  const bool is_list_late = now.is_crowd && now.neighbours < kEnvelope.sound_neighbours &&
                            (!now.is_discovered || input_.list_is_late);
  return is_list_late || now.neighbours > placed_among_.neighbours + fifth_of(placed_among_.neighbours) ||
         now.known > kMostHeardGrowth * placed_among_.known;
}

// Clause (b) covers a jump after ten seconds of running, whether or not the signal had been found.
bool OwnSignal::is_old_enough_to_jump(double ran_s) { return ran_s >= kEnvelope.before_jump_s - 1; }

// The track does not exclude a jump before this sighting. Clause (b) covers none in a new device's first
// seconds, when a find that is still being pulled in can give a place that is far off.
void OwnSignal::note_break() {
  if (may_be_covered_by_jump()) raise(Latch::kMoved);
  witnessed_.forget_signal();
  since_step_ = {};
}

// A vague place that is just on the track may be noise, as one that is just off it may. If only its step
// leaves room for a jump, it counts as a loss of the signal, and the next place decides.
bool OwnSignal::awaits_next_sighting(const OwnSighting& sighting) {
  const Place& place = sighting.place;
  has_put_off_ = !has_put_off_ && place.level_m > kHalfJumpM && track_.may_hide_jump(place) &&
                 !track_.may_hide_jump({track_.expected().ecef, place.level_m, place.vertical_m});
  if (has_put_off_ && sighting.shows_most) track_.glimpse(sighting.velocity_m_s);
  return has_put_off_;
}

void OwnSignal::observe(const OwnSighting& sighting) {
  input_.sighting = sighting;
  track_.blur(sighting.blur_m);
  // A signal that turns strong may have made a step that its weak places could not show.
  if (sighting.is_strong && !std::exchange(was_strong_, true) && latch_ != Latch::kClear) has_stepped_ = true;
  // Outside a crowd nothing else would end a doubt. A signal that was lost for long may be another one now.
  const double lost_s = running_s_ - std::exchange(sighted_s_, running_s_);
  if (!hears_crowd() && fastest_ride_m(lost_s - 1) > kEnvelope.jump_m) {
    strikes_ = 0;
    is_contradicted_ = false;
  }
  if (ride_ && input_.signal_s) check_ride(sighting);
  if (input_.signal_s && !is_overruled()) look_for_shared_jump(sighting.place, sighting.velocity_m_s.norm());
  if (track_.empty()) {
    if (is_old_enough_to_jump()) raise(Latch::kMoved);
    witnessed_.forget_signal();
    track_.restart(sighting);
  } else if (const auto step = track_.compare(sighting.place); step != SignalTrack::Step::kStayed) {
    note_step(sighting, step);
  } else {
    if (awaits_next_sighting(sighting)) return;
    if (track_.may_hide_jump(sighting.place)) note_break();
    // The vague places of a find that is being pulled in would outvote the first sharp ones.
    const bool is_pulled_in = !may_be_covered_by_jump() && sighting.place.level_m <= kHalfJumpM &&
                              track_.expected().level_m > kHalfJumpM;
    if (is_pulled_in) {
      track_.restart(sighting);
    } else {
      track_.follow(sighting);
    }
    strikes_ = 0;
    has_leapt_ = false;
  }
  if (strikes_ > 0) return;
  since_step_.observe(sighting.place);
  unassisted_.follow(sighting.place);
  witnessed_.follow_signal(sighting, input_.witnesses.can_object());
}

void OwnSignal::look_for_shared_jump(const Place& place, double speed_m_s) {
  if (restart_) resume_after_restart(place, speed_m_s);
  shared_jump_.follow(place, speed_m_s, may_share_jump());
}

void OwnSignal::follow_pool(const Vec3& pool_ecef) {
  if (!input_.sighting && input_.signal_s && has_quorum())
    look_for_shared_jump(by_quorum(pool_ecef), speed_m_s());
}

void OwnSignal::glimpse(const Vec2& window_m_s) {
  if (!track_.empty()) track_.glimpse(window_m_s);
}

// It is further from its track than its assistance can be wrong.
bool OwnSignal::has_flown(const Place& home, const Place& place) const {
  const Place& assisted = assisted_.latest();
  return horizontal_m(assisted.ecef, home.ecef) > assisted.level_m + kEnvelope.assistance_m &&
         !lies_outside_assistance(place);
}

// A first find may be far off, and the clocks may have hidden some of the loss. Once the signal has told the
// time, and stays where it was found, the way there must be one that a vehicle can make.
void OwnSignal::check_ride(const OwnSighting& sighting) {
  const Ride ride = *std::exchange(ride_, std::nullopt);
  const Place home = ride.from.expected();
  if (track_.compare(sighting.place) != SignalTrack::Step::kStayed || has_flown(home, sighting.place) ||
      horizontal_m(home.ecef, sighting.place.ecef) <= ride.reach_m + kShortestJumpM)
    return;
  track_ = ride.from;
  strikes_ = 1;
  has_leapt_ = was_ride_ = true;
}

void OwnSignal::note_step(const OwnSighting& sighting, SignalTrack::Step step) {
  const bool is_large = step == SignalTrack::Step::kLarge;
  const Place home = track_.expected();
  if (strikes_++ == 0) {
    has_leapt_ = !track_.could_ride(sighting) && !has_flown(home, sighting.place);
    was_ride_ = false;
    if (has_leapt_) leapt_s_ = running_s_;
  }
  if (strikes_ < kInARow &&
      horizontal_m(home.ecef, sighting.place.ecef) <= home.level_m + sighting.place.level_m) {
    // Whether or not the step is noise, this second has hidden no ride.
    if (sighting.shows_most) track_.glimpse(sighting.velocity_m_s);
    return;
  }
  if (is_large || track_.may_hide_jump(sighting.place)) note_break();
  witnessed_.forget_signal();
  since_step_ = {};
  has_stepped_ = true;
  // A vehicle may have made the step while the signal was lost, so the old place is no better than the new.
  if (!has_leapt_) {
    if (track_.ridden_m() >= kEnvelope.jump_m) ride_ = {track_, track_.ridden_m()};
    track_.restart(sighting);
    strikes_ = 0;
  }
}

bool OwnSignal::lies_outside_assistance(const Place& place) const {
  const Place& assisted = assisted_.latest();
  return horizontal_m(assisted.ecef, place.ecef) > assisted.level_m + std::min(place.level_m / 2, kHalfJumpM);
}

// Anyone may open the hypothesis, but only more witnesses than could ever have been wrong may narrow it.
bool OwnSignal::has_quorum() const {
  const Witnesses& witnesses = input_.witnesses;
  return witnesses.are_heard() &&
         witnesses.known - witnesses.withholding >= static_cast<double>(fifth_of(most_neighbours_) + 1);
}

// If a strong own signal leaves the place that witnesses have just given, and the peers go with it, over a
// fifth of them are wrong before or after. Their new place starts a new mean, but the bound also reaches the
// old one, since a crowd that brings the device back into the envelope may come at any moment.
void OwnSignal::note_shared_move(const OwnSighting& own) {
  const auto has_left = [&](const WitnessedPlace& witnessed) {
    const std::optional<Place> place = witnessed.likely();
    return own.is_strong && place && disagree(own.place, *place);
  };
  if (has_left(before_shared_move_)) return;
  const bool is_shared =
      !is_contradicted_ && running_s_ - placed_s_ < kEnvelope.witness_s && has_left(witnessed_);
  before_shared_move_ = is_shared ? witnessed_ : WitnessedPlace{};
}

void OwnSignal::compare(const Place& by_peers) {
  const std::optional<OwnSighting>& own = input_.sighting;
  if (own) {
    is_contradicted_ = contradict(own->place, by_peers);
    if (is_contradicted_) {
      raise(Latch::kWitnessed);
      contradicted_s_ = running_s_;
    }
  }
  if (has_quorum()) {
    if (is_contradicted_) {
      overruled_s_ = running_s_;
      restart_.reset();
      shared_jump_.overrule(by_quorum(by_peers.ecef));
    } else if (input_.signal_s) {
      look_for_shared_jump(by_quorum(by_peers.ecef), speed_m_s());
    }
  }
  if (own && strikes_ > 0) {
    // The peers may have jumped with the signal, so they cannot prevail if the assistance is against them.
    const Place home = track_.expected();
    const bool is_outvoted = lies_outside_assistance(own->place) && !lies_outside_assistance(home);
    if (is_outvoted && has_quorum() && !is_contradicted_) shared_jump_.note_shared();
    const bool may_judge = has_quorum() || most_neighbours_ < kEnvelope.sound_neighbours;
    const bool is_acquitted = may_judge && !is_contradicted_ && !is_outvoted &&
                              horizontal_m(by_peers.ecef, home.ecef) > by_peers.level_m;
    acquittals_ = is_acquitted ? acquittals_ + 1 : 0;
    if (acquittals_ < kInARow) return;
    track_.restart(*own);
    strikes_ = 0;
    has_leapt_ = false;
  }
  acquittals_ = 0;

  if (!has_quorum()) return;
  unassisted_.follow(by_peers);
  if (!is_contradicted_) shared_jump_.note_shared();
  if (own) note_shared_move(*own);
  placed_among_ = input_.witnesses;
  placed_s_ = running_s_;
  if (own && !is_contradicted_ && !is_in_pocket()) has_stepped_ = false;
  witnessed_.add(by_peers, own ? std::optional(own->place) : std::nullopt);
}

// A signal outside the assistance's limit shows a fault of either. If the assistance is right, a crowd that
// finds no signal may be witnesses that were led too far from it. A small group may be the edge of a crowd,
// and owes no bound of its own while the device is finding out.
bool OwnSignal::is_astray() const {
  const Witnesses& witnesses = input_.witnesses;
  const bool may_have_witnesses = witnesses.is_crowd ? witnesses.deaf >= witnesses.needed
                                                     : witnesses.neighbours > 0 && input_.is_finding_out;
  return may_have_witnesses && !track_.empty() && lies_outside_assistance(track_.expected());
}

// A small group may all be under one liar, and be the wrong fifth of a crowd that no list shows yet. Clause
// (b) covers it there after a jump, and clause (a) after witnesses that beacons missed. While it is still
// finding out, it owes no bound of its own.
bool OwnSignal::may_be_edge_of_crowd(bool may_show_jump) const {
  const Witnesses& witnesses = input_.witnesses;
  // Six that beacons list may be a crowd, but only ten are one.
  return input_.list_may_lag && witnesses.neighbours < kEnvelope.sound_neighbours &&
         (witnesses.is_discovered || !witnesses.is_crowd) &&
         (input_.is_finding_out || may_have_jumped() || may_show_jump || witnesses.may_hide_crowd);
}

// A device that has left a crowd may be back in it before its list shows that. If clause (a) has left it
// no place, the device relies on its first greeting, unless beacons cannot show that it has left at all.
bool OwnSignal::may_be_in_crowd(bool has_witnessed_place) const {
  return input_.witnesses.is_crowd ||
         (most_neighbours_ >= kEnvelope.sound_neighbours &&
          (may_have_jumped() || has_stepped_ || has_witnessed_place || input_.witnesses.is_discovered));
}

// The cases that docs/integrity.md lists. Each can only open the hypothesis.
bool OwnSignal::may_be_moved(const Hypothesis& hypothesis, bool may_jump_now, bool is_at_edge) const {
  const Witnesses& witnesses = input_.witnesses;
  const std::array rows{
      witnesses.can_object(),  // clause (a), in this epoch
      latch_ != Latch::kClear &&
          may_be_in_crowd(hypothesis.device.has_value()),  // either clause, from before
      may_have_ten_in_reach() && may_jump_now,             // clause (b), in this epoch
      witnesses.is_crowd && input_.is_finding_out,         // no bound is owed yet
      is_at_edge,                                          // a crowd that is not listed
      is_astray(),                                         // the assistance is against it
      shared_jump_.is_shared(),                            // it has jumped with its peers
      hypothesis.is_displaced,                             // its track or the peers are
  };
  return std::ranges::any_of(rows, std::identity{});
}

std::optional<Place> OwnSignal::before_shared_move() const { return before_shared_move_.likely(); }

// Strangers may be the first of a crowd of any size, of which all who moved with this signal are a fifth.
bool OwnSignal::may_all_be_wrong() const {
  return shared_jump_.is_shared() || (input_.list_is_late && before_shared_move());
}

std::size_t OwnSignal::wrong_peers(bool is_displaced, bool is_at_edge) const {
  if (may_all_be_wrong() || is_at_edge) return most_neighbours_;
  // A pocket of the largest crowd may hold all its wrong devices, and they may share this one's signal.
  return (is_displaced || has_stepped_) && is_in_pocket() ? fifth_of(most_neighbours_) : 0;
}

// The fix may rest on a sharper place than the sighting, and must then show its jumps.
std::optional<Place> OwnSignal::before_shared_jump(const std::optional<Place>& own,
                                                   const std::optional<Vec3>& pool_ecef) const {
  SharedJump jump = shared_jump_;
  if (own && own->level_m <= kHalfJumpM) {
    if (!is_overruled()) jump.follow(*own, speed_m_s(), may_share_jump());
  } else if (pool_ecef && has_quorum()) {
    jump.follow(by_quorum(*pool_ecef), speed_m_s(), may_share_jump());
  }
  return jump.left();
}

bool OwnSignal::may_jump_to(const Place& own) const {
  if (track_.empty()) return is_old_enough_to_jump();
  return track_.compare(own) == SignalTrack::Step::kLarge || track_.may_hide_jump(own);
}

OwnSignal::Hypothesis OwnSignal::hypothesis(const std::optional<Place>& own) const {
  using Step = SignalTrack::Step;
  // A place that proves no lock is no sighting, but a fix may rest on it.
  const bool has_both = own && !track_.empty();
  const Step step = has_both ? track_.compare(*own) : Step::kStayed;
  const bool is_unwatched = has_both && track_.may_hide_jump(*own);
  const bool may_jump_now = !own || may_jump_to(*own);

  Hypothesis hypothesis;
  if (const std::optional<Place> place = before_shared_move()) hypothesis.left.push_back(*place);
  // After a tunnel the device is no likelier at its old place than at any other that a ride reaches.
  const bool may_have_ridden = has_both && track_.is_cold() && track_.could_ride({*own});
  if (has_leapt_ || (step != Step::kStayed && !may_have_ridden)) hypothesis.left.push_back(track_.expected());
  UnassistedRide unassisted = unassisted_;
  if (own) unassisted.follow(*own);
  if (const std::optional<Place> place = unassisted.left()) hypothesis.left.push_back(*place);
  WitnessedPlace witnessed = witnessed_;
  if (is_unwatched || step != Step::kStayed) witnessed.forget_signal();
  using Carrier = WitnessedPlace::Carrier;
  const std::optional<WitnessedPlace::Carried> carried = witnessed.where(own, may_be_repeated());
  const Carrier carrier = carried ? carried->by : Carrier::kNone;
  if (carried) hypothesis.device = carried->place;
  hypothesis.device_m_s = input_.sensed_m_s;
  if (carrier == Carrier::kSignal) hypothesis.device_m_s += input_.carried_m_s;
  if (carrier == Carrier::kAssistance) hypothesis.device_m_s = assisted_.velocity_m_s();
  hypothesis.is_displaced =
      has_leapt_ || is_contradicted_ || (own && hypothesis.device && contradict(*own, *hypothesis.device));
  // A wide bound is still true. Peers that have contradicted the signal may have been the wrong ones, and
  // outside a crowd no peer may ever come to clear a leap.
  hypothesis.is_refused =
      (has_leapt_ && !was_ride_ && !shared_jump_.is_shared() && is_lately(std::max(in_crowd_s_, leapt_s_))) ||
      (is_contradicted_ && running_s_ - contradicted_s_ < kEnvelope.later_inquiry_s);
  const bool is_at_edge = may_be_edge_of_crowd(own && may_jump_now);
  hypothesis.is_open = may_be_moved(hypothesis, may_jump_now, is_at_edge);
  hypothesis.wrong_peers = wrong_peers(hypothesis.is_displaced, is_at_edge);
  if (may_all_be_wrong()) hypothesis.device.reset();

  // Two vague places cannot exclude a jump even where they agree. If nothing else opens the hypothesis, that
  // jump is its only case, and the device is where its signal was before.
  if (!hypothesis.is_open && may_have_ten_in_reach() && has_both && are_too_vague(track_.sharpest(), *own)) {
    hypothesis.is_open = true;
    hypothesis.before_jump = track_.sharpest();
  }
  // A jump is also the only case if nothing but this epoch's lack of a sure place opens it.
  if (hypothesis.is_open && !(own && input_.sighting) && !track_.empty() && latch_ == Latch::kClear &&
      strikes_ == 0 && !may_be_moved(hypothesis, false, is_at_edge))
    hypothesis.before_jump = track_.reach();
  return hypothesis;
}

}  // namespace canopy::integrity
