#include "integrity/own_signal.h"

#include <utility>

namespace canopy::integrity {
namespace {

// One sighting that is off the track may be noise, and opens the hypothesis for its own epoch only. This many
// in a row are a jump. As many comparisons clear one, since one may fall in a moment outside the envelope.
constexpr int kInARow = 3;
// A sound device owes its solo bound unless it has three witnesses. This many are surely more than three.
constexpr double kFirstWitnesses = 3.5;
// Lost messages change the count of the witnesses that are heard by less than this factor.
constexpr double kMostHeardGrowth = 1.5;

// Whether each place lies outside the other's region.
bool contradict(const Place& a, const Place& b) {
  return horizontal_m(a.ecef, b.ecef) > std::max(a.level_m, b.level_m);
}

// Whether the signals behind two places can lie as far apart as the shortest jump that the envelope covers.
bool may_hide_jump(const Place& a, const Place& b) {
  return horizontal_m(a.ecef, b.ecef) + a.level_m + b.level_m > kEnvelope.jump_m;
}

}  // namespace

void OwnSignal::update(const Input& input) {
  // A step of the oscillator can make any interval.
  const double elapsed_s = has_started_ ? std::max(input.now_s - input_.now_s, 1.0) : 0;
  input_ = input;
  assisted_.add(input.assisted.ecef, input.assisted.level_m, input.assisted_at_s,
                input.sensed_m_s + input.carried_m_s);
  if (!std::exchange(has_started_, true)) read_state();
  running_s_ += elapsed_s;
  track_.advance(elapsed_s, input.sensed_m_s * elapsed_s, assisted_.ridden_m(input.now_s),
                 assisted_.wander_m());

  most_neighbours_ = std::max(most_neighbours_, input.witnesses.neighbours);
  if (has_crowd_grown()) witnessed_.clear();
  if (may_have_had_witnesses()) raise(Latch::kWitnessed);
  has_just_jumped_ = false;
  if (input.sighting) observe(*input.sighting);
}

// Over a fifth of those who placed the device may have been wrong, and yet be under a fifth of a larger
// crowd.
bool OwnSignal::has_crowd_grown() const {
  const Witnesses& now = input_.witnesses;
  // A small group that hears strangers may have met a crowd of any size.
  const bool is_list_late = now.is_crowd && now.neighbours < kEnvelope.sound_neighbours;
  return is_list_late || now.neighbours > placed_among_.neighbours + fifth_of(placed_among_.neighbours) ||
         now.known > kMostHeardGrowth * placed_among_.known;
}

// Witnesses count from the fourth second, and weak ones can take longer to show their signal, above all
// without a clock. So neighbours that go before the census has decided on them may have been witnesses, if
// the first of them had shown a signal or too many could not be told where to look.
bool OwnSignal::may_have_had_witnesses() {
  const Witnesses& witnesses = input_.witnesses;
  const double heard = witnesses.heard();
  const bool were_cut_short = (most_known_ >= kFirstWitnesses && heard - witnesses.deaf < most_known_ / 2) ||
                              (were_untestable_ && heard < witnesses.needed / 2);
  const bool is_undecided = witnesses.can_object() && witnesses.is_link_wide;
  most_known_ = is_undecided ? std::max(most_known_, witnesses.known) : 0;
  if (heard >= witnesses.needed)
    were_untestable_ = is_undecided && running_s_ >= kEnvelope.witness_s - 1 &&
                       witnesses.known + input_.without_clock - witnesses.late >= witnesses.needed;
  return witnesses.are_heard() || were_cut_short;
}

// Clause (b) needs ten seconds of running, in which a weak signal is not always found. A strong one would
// have been, so it has changed since. A weak one can only be compared with the assistance.
bool OwnSignal::may_have_moved_unseen(const OwnSighting& first) const {
  return running_s_ >= kEnvelope.before_jump_s - 1 &&
         (first.is_strong || horizontal_m(assisted_.latest().ecef, first.place.ecef) > kHalfJumpM);
}

void OwnSignal::observe(const OwnSighting& sighting) {
  input_.sighting = sighting;
  track_.blur(sighting.blur_m);
  // A signal that turns strong may have made a step that its weak places could not show.
  if (sighting.is_strong && !std::exchange(was_strong_, true) && latch_ != Latch::kClear) has_stepped_ = true;
  if (track_.empty()) {
    if (may_have_moved_unseen(sighting)) raise(Latch::kMoved);
    track_.restart(sighting);
    return;
  }
  const SignalTrack::Step step = track_.compare(sighting.place);
  if (step == SignalTrack::Step::kHidden) raise(Latch::kMoved);
  if (step == SignalTrack::Step::kStayed || step == SignalTrack::Step::kHidden) {
    track_.follow(sighting);
    strikes_ = 0;
    has_leapt_ = false;
    return;
  }
  const Place home = track_.expected();
  const double step_m = horizontal_m(home.ecef, sighting.place.ecef);
  const double levels_m = home.level_m + sighting.place.level_m;
  if (strikes_++ == 0) {
    // A window that shows no vehicle in its Doppler was free of a ride. In a vehicle the track may lag.
    const double ride_s = track_.unseen_s() + (track_.is_riding(sighting) ? 1 : -1);
    has_leapt_ = step_m > levels_m / 2 + kEnvelope.ride_m_s * ride_s;
    has_just_jumped_ = step == SignalTrack::Step::kLarge;
  }
  if (strikes_ < kInARow && step_m <= levels_m) return;
  // Clause (b) covers no jump in a new device's first seconds, when a find that is still being pulled in can
  // give a place that is far off.
  const bool has_run = running_s_ >= kEnvelope.before_jump_s - 1 || !restored_.empty();
  if (step == SignalTrack::Step::kLarge && has_run) raise(Latch::kMoved);
  witnessed_.forget_signal();
  has_stepped_ = true;
  // A vehicle may have made the step while the signal was lost, so the old place is no better than the new.
  if (!has_leapt_) {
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
    const std::optional<Place> place = witnessed.by_assistance(assisted_, input_.now_s);
    return own.is_strong && place && disagree(own.place, *place);
  };
  if (has_left(before_shared_move_)) return;
  const bool is_shared =
      !is_contradicted_ && input_.now_s - placed_s_ < kEnvelope.witness_s && has_left(witnessed_);
  before_shared_move_ = is_shared ? witnessed_ : WitnessedPlace{};
}

void OwnSignal::compare(const Place& by_peers) {
  const std::optional<OwnSighting>& own = input_.sighting;
  if (own) {
    is_contradicted_ = contradict(own->place, by_peers);
    if (is_contradicted_) raise(Latch::kWitnessed);
  }
  if (own && strikes_ > 0) {
    // The peers may have jumped with the signal, so they cannot prevail if the assistance is against them.
    const Place home = track_.expected();
    const bool is_overruled = lies_outside_assistance(own->place) && !lies_outside_assistance(home);
    const bool may_judge = has_quorum() || most_neighbours_ < kEnvelope.sound_neighbours;
    const bool is_acquitted = may_judge && !is_contradicted_ && !is_overruled &&
                              horizontal_m(by_peers.ecef, home.ecef) > by_peers.level_m;
    acquittals_ = is_acquitted ? acquittals_ + 1 : 0;
    if (acquittals_ < kInARow) return;
    track_.restart(*own);
    strikes_ = 0;
    has_leapt_ = false;
  }
  acquittals_ = 0;

  if (!has_quorum()) return;
  if (own) note_shared_move(*own);
  placed_among_ = input_.witnesses;
  placed_s_ = input_.now_s;
  if (own && !is_contradicted_ && !is_in_pocket()) has_stepped_ = false;
  Place place = by_peers;
  // The own grid's level holds the errors that a venue shares, and echoes that stand still. Its noise does
  // not last.
  place.lasting_m = own ? std::hypot(by_peers.lasting_m, track_.sharpest().level_m) : by_peers.level_m;
  witnessed_.add(place, own ? std::optional(own->place) : std::nullopt, assisted_, input_.now_s);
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

// The list of neighbours is up to 2 s old, so a device that has left a crowd may already be back in it. If
// only witnesses have set the latch, and left no place, it relies on the crowd's first greeting instead.
bool OwnSignal::may_be_in_crowd(bool has_witnessed_place) const {
  return input_.witnesses.is_crowd || (most_neighbours_ >= kEnvelope.sound_neighbours &&
                                       (latch_ == Latch::kMoved || has_stepped_ || has_witnessed_place));
}

// The rows of the table in docs/integrity.md. Each can only open the hypothesis.
bool OwnSignal::may_be_moved(const Hypothesis& hypothesis, bool may_have_jumped) const {
  const Witnesses& witnesses = input_.witnesses;
  const std::array rows{
      witnesses.can_object(),  // clause (a), in this epoch
      latch_ != Latch::kClear &&
          may_be_in_crowd(hypothesis.device.has_value()),  // either clause, from before
      witnesses.is_crowd && may_have_jumped,               // clause (b), in this epoch
      witnesses.is_crowd && input_.is_finding_out,         // no bound is owed yet
      is_astray(),                                         // the assistance is against it
      hypothesis.is_displaced,                             // its track or the peers are
  };
  return std::ranges::any_of(rows, std::identity{});
}

std::optional<Place> OwnSignal::before_shared_move() const {
  return before_shared_move_.by_assistance(assisted_, input_.now_s);
}

// Strangers may be the first of a crowd of any size, of which all who moved with this signal are a fifth.
bool OwnSignal::may_all_be_wrong() const { return input_.list_is_late && before_shared_move(); }

std::size_t OwnSignal::wrong_peers(bool is_displaced) const {
  if (may_all_be_wrong()) return most_neighbours_;
  // A pocket of the largest crowd may hold all its wrong devices, and they may share this one's signal.
  return (is_displaced || has_stepped_) && is_in_pocket() ? fifth_of(most_neighbours_) : 0;
}

OwnSignal::Hypothesis OwnSignal::hypothesis(const std::optional<Place>& own) const {
  using Step = SignalTrack::Step;
  const Witnesses& witnesses = input_.witnesses;
  // A place that proves no lock is no sighting, but a fix may rest on it.
  const bool has_both = own && !track_.empty();
  const Step step = has_both ? track_.compare(*own) : Step::kStayed;
  const bool may_have_jumped = !own || step == Step::kLarge || step == Step::kHidden ||
                               (track_.empty() && may_have_moved_unseen({*own}));

  Hypothesis hypothesis;
  hypothesis.left = before_shared_move();
  if (!hypothesis.left && (has_leapt_ || step != Step::kStayed)) hypothesis.left = track_.expected();
  // Without present witnesses or a jump, the envelope covers only an event that the last witnesses saw.
  if (has_both && step == Step::kStayed && !witnesses.can_object() && latch_ != Latch::kMoved)
    hypothesis.device = witnessed_.by_signal(*own);
  hypothesis.device_m_s =
      hypothesis.device ? Vec2(input_.sensed_m_s + input_.carried_m_s) : assisted_.velocity_m_s();
  if (!hypothesis.device) hypothesis.device = witnessed_.by_assistance(assisted_, input_.now_s);
  hypothesis.is_displaced =
      has_leapt_ || is_contradicted_ || (own && hypothesis.device && contradict(*own, *hypothesis.device));
  hypothesis.is_open = may_be_moved(hypothesis, may_have_jumped);
  hypothesis.wrong_peers = wrong_peers(hypothesis.is_displaced);
  if (may_all_be_wrong()) hypothesis.device.reset();

  // Two vague places cannot exclude a jump even where they agree. If nothing else opens the hypothesis, that
  // jump is its only case, and the device is where its signal was before.
  if (!hypothesis.is_open && witnesses.is_crowd && has_both && may_hide_jump(track_.sharpest(), *own)) {
    hypothesis.is_open = true;
    hypothesis.before_jump = track_.sharpest();
  }
  return hypothesis;
}

}  // namespace canopy::integrity
