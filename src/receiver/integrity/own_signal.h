// Decides whether this device's own signal may have been moved by a liar or a repeater, and says where the
// device is in that case. docs/integrity.md has the envelope's clauses (a) and (b), and the reasoning.
//
// A *sighting* is the position that the own grid gives in one epoch, and the *track* is where earlier
// sightings predict it. A *step* is a difference between the two. It is a *jump* if clause (b) may cover it,
// and a *leap* if no vehicle could have made it. A *quorum* is more witnesses than could all be wrong.
#pragma once

#include "integrity/assisted_track.h"
#include "integrity/census.h"
#include "integrity/shared_jump.h"
#include "integrity/signal_track.h"
#include "integrity/unassisted_ride.h"
#include "integrity/witnessed_place.h"

namespace canopy::integrity {

class OwnSignal {
 public:
  // Which clause of the envelope may cover the device, whoever is near it now. It never falls.
  enum class Latch : std::uint8_t {
    kClear,
    kWitnessed,  // (a): this process has had witnesses
    kMoved,      // (b): the signal may have jumped by 400 m. It outlasts a restart.
  };

  // What one epoch shows before its fusion.
  struct Input {
    double now_s = 0;  // the signal's instant, on the oscillator
    double gps_s = 0;  // the same by the assistance
    Place assisted;    // with the limit that it claims
    double assisted_at_s = 0;
    Vec2 sensed_m_s = Vec2::Zero();
    Vec2 carried_m_s = Vec2::Zero();  // the ride that the last solutions have shown
    Witnesses witnesses;
    std::optional<OwnSighting> sighting{};
    bool list_is_late = false;  // several devices that are not in the list of neighbours have just been heard
    bool is_finding_out = false;       // the process is so young that its bound may be wider than alone
    bool assistance_follows = false;   // the assisted position moves with the device
    std::optional<double> signal_s{};  // the GPS time of `now_s`, if the signal has told it
    std::optional<Vec2> window_m_s{};  // a velocity at which the own window shows most satellites
    bool list_may_lag = false;         // the list of neighbours may lack a crowd that has just come
  };
  void update(const Input& input);
  // Takes the epoch's sighting, if it comes too late for the update.
  void observe(const OwnSighting& sighting);
  // Likewise for a window that gives no place, and shows most satellites at this velocity.
  void glimpse(const Vec2& window_m_s);
  // After the fusion: where the pool's signal lies. That is all that a device without sightings sees of a
  // jump.
  void follow_pool(const Vec3& pool_ecef);
  // After that: a place that holds the device whichever peers are wrong.
  void compare(const Place& by_peers);
  // More peers than a fifth may have been wrong when they placed the device.
  void forget_peers() { witnessed_.clear(); }

  // The hypothesis that the own signal has been moved.
  struct Hypothesis {
    bool is_open = false;
    bool is_displaced = false;  // there is evidence that it has
    bool is_refused = false;    // that evidence is fresh, so a fix needs a region near the signal
    std::size_t wrong_peers = 0;
    std::optional<Place> device{};  // where witnesses have put the device
    Vec2 device_m_s = Vec2::Zero();
    std::optional<Place>
        before_jump{};  // where it is if only a jump that is too vague to see has moved the signal
    // Each place that the signal may have jumped from. One may lie beside the signal, so none replaces
    // another.
    std::vector<Place> left{};
  };
  // `own` is the place that the own grid gives the fix, if it gives one.
  Hypothesis hypothesis(const std::optional<Place>& own) const;
  // As far from the signal as the device can be, if that has jumped together with its peers'. `pool_ecef` is
  // where this epoch's pool puts it.
  std::optional<Place> before_shared_jump(const std::optional<Place>& own,
                                          const std::optional<Vec3>& pool_ecef = {}) const;
  // Whether clause (b) would cover that place as a moved signal's, if ten neighbours were in reach.
  bool may_follow_jump(const Place& own) const { return may_have_jumped() || may_jump_to(own); }
  Latch latch() const { return latch_; }

  // What must outlast a restart. restore() comes before the first update, and ignores what it cannot read.
  Bytes state() const;
  void restore(ByteView state) { restored_.assign(state.begin(), state.end()); }

 private:
  void read_state();
  void check_time_down(double hidden_s);
  void resume_after_restart(const Place& place, double speed_m_s);
  void look_for_shared_jump(const Place& place, double speed_m_s);
  double count_time(const Input& input);
  Stride stride_to(const Input& input);
  void note_step(const OwnSighting& sighting, SignalTrack::Step step);
  void note_break();
  void check_ride(const OwnSighting& sighting);
  bool has_flown(const Place& home, const Place& place) const;
  bool may_jump_to(const Place& own) const;
  bool awaits_next_sighting(const OwnSighting& sighting);
  bool may_have_jumped() const { return latch_ == Latch::kMoved; }
  // Clause (b) may cover the device under a repeater, whose signal would stand still.
  bool may_be_repeated() const { return may_have_jumped() && !since_step_.has_travelled(); }
  // A list alone may name a crowd that is switched off.
  bool hears_crowd() const { return input_.witnesses.is_crowd && input_.witnesses.heard() > 0; }
  // Clause (b) needs only ten neighbours in reach, heard or not. A driver's list is up to 2 s old, and a list
  // from beacons lacks the neighbours whose beacons were lost.
  bool may_have_ten_in_reach() const { return input_.witnesses.is_crowd || input_.list_may_lag; }
  double speed_m_s() const { return (input_.sensed_m_s + input_.carried_m_s).norm(); }
  bool is_lately(double at_s) const { return running_s_ - at_s < kEnvelope.first_inquiry_s; }
  void raise(Latch latch) { latch_ = std::max(latch_, latch); }
  static bool is_old_enough_to_jump(double ran_s);
  bool is_old_enough_to_jump() const { return is_old_enough_to_jump(running_s_); }
  bool may_be_covered_by_jump() const { return is_old_enough_to_jump() || !restored_.empty(); }
  bool may_share_jump() const { return input_.list_may_lag && may_be_covered_by_jump(); }
  bool is_overruled() const { return running_s_ - overruled_s_ <= kEnvelope.witness_s; }
  bool has_crowd_grown() const;
  // At most half of the largest crowd is left, so those who stayed may include all its wrong devices.
  bool is_in_pocket() const { return 2 * input_.witnesses.neighbours <= most_neighbours_; }
  bool has_quorum() const;
  bool is_astray() const;
  bool may_be_edge_of_crowd(bool may_show_jump) const;
  bool may_be_in_crowd(bool has_witnessed_place) const;
  bool may_be_moved(const Hypothesis& hypothesis, bool may_jump_now, bool is_at_edge) const;
  std::optional<Place> before_shared_move() const;
  bool may_all_be_wrong() const;
  std::size_t wrong_peers(bool is_displaced, bool is_at_edge) const;
  void note_shared_move(const OwnSighting& own);
  bool lies_outside_assistance(const Place& place) const;

  Latch latch_ = Latch::kClear;
  AssistedTrack assisted_;
  SignalTrack track_;
  // The track before a loss, if the step after it has passed for a ride only by a first, vague sighting.
  struct Ride {
    SignalTrack from;
    double reach_m = 0;  // of any vehicle, until now
  };
  std::optional<Ride> ride_;
  // The stored track, until the first place at a known time is held against it.
  struct Restart {
    Place home{};
    double unseen_m = 0;               // of any vehicle, from the last sighting until the track was stored
    double down_s = 0;                 // from then until this process's first epoch, by the clocks
    std::optional<double> signal_s{};  // when it was stored
    double started_s = 0;              // that epoch, on the oscillator
  };
  std::optional<Restart> restart_;
  SharedJump shared_jump_;
  Stillness since_step_;  // of the signal since its last step, or a loss that may hide one
  WitnessedPlace witnessed_;
  // The witnessed place that the own signal and the peers' left together. It is kept while they stay away.
  WitnessedPlace before_shared_move_;
  UnassistedRide unassisted_;
  Input input_;  // of the open epoch
  Bytes restored_;
  bool has_started_ = false;
  bool is_down_by_clocks_ = false;  // the signal has yet to bear out how old the restored track is
  double running_s_ = 0;
  std::optional<double> signal_ahead_s_;  // of `running_s_`, when the signal last told the time
  // When each last happened, by `running_s_`.
  double placed_s_ = -kUnbounded;        // a quorum placed the device
  double in_crowd_s_ = -kUnbounded;      // the device heard a crowd
  double sighted_s_ = -kUnbounded;       // there was a sighting, on the track or off it
  double leapt_s_ = -kUnbounded;         // the signal leapt
  double contradicted_s_ = -kUnbounded;  // peers contradicted the signal
  double overruled_s_ = -kUnbounded;     // a quorum did
  std::size_t most_neighbours_ = 0;
  Witnesses placed_among_;    // the census when a quorum last placed the device
  int strikes_ = 0;           // sightings in a row that were off the track
  int acquittals_ = 0;        // comparisons in a row in which peers sided with such a signal
  bool has_leapt_ = false;    // the signal has gone further than any vehicle could
  bool was_ride_ = false;     // that leap first passed for a ride, and only widens the bound
  bool has_stepped_ = false;  // the signal has stepped or turned strong since a whole crowd confirmed it
  bool has_put_off_ = false;  // the last sighting was too vague to judge, so the next one decides
  bool was_strong_ = false;
  bool is_contradicted_ = false;
};

}  // namespace canopy::integrity
