// What carries over between epochs: where to look, and how well the time is known.
#pragma once

#include "steering/clock_model.h"
#include "steering/lent_time.h"
#include "steering/own_lock.h"
#include "steering/peer_aiding.h"
#include "steering/ride_model.h"
#include "timing/stamp_offset.h"
#include "timing/timestamp_check.h"

namespace canopy::device {

class Tracker {
 public:
  // The doubt in a time that has been found from the satellites' motion alone.
  static constexpr double kCoarseTimeS = 0.28;
  // Grids are summed only if their windows are this near.
  static constexpr double kSameWindowS = 0.045;
  static constexpr double kMostFixDoubtS = TimeBelief::kMostFixDoubtS;

  void assist(const hal::Assistance& assistance);
  // The ranging results and the breaks in the count of the samples.
  void add_readings(const hal::Readings& readings, LocalNs now);
  const hal::Assistance& assistance() const { return assisted_.assistance(); }
  // The device does not run while its assistance leaves that unknown.
  double sample_delay_s() const { return assistance().sample_delay_s.value_or(hal::kMostSampleDelayS); }
  // The assistance's place, time and frequency, on a clock that runs on without its wander. It is named for
  // the epoch that the assistance takes `epoch` of the device's own clock to be.
  Reference assisted(Epoch epoch) const;
  // The velocity of the assistance's place, if that has lately moved steadily and faster than a walk.
  Vec2 assisted_ride_m_s() const { return steady_ride_m_s(assisted_); }

  const std::optional<Reference>& reference() const { return reference_; }
  LockState lock_state() const { return is_hunch_ ? LockState::kFollowing : lock_state_; }
  // Whether the reference came from peers, and has yet to show a signal.
  bool is_following() const { return !sources_.empty(); }
  // Whether it came from try_hunch(), and no solution has steered it.
  bool is_hunch() const { return is_hunch_; }
  // Whether it began as theirs.
  bool has_peers_clock() const { return reference_ && has_peers_clock_; }
  // Whether a fix has ever been made from this reference.
  bool proven() const { return proven_; }
  // Whether any solution has steered it.
  bool is_steered() const { return clock_model_.has_update(); }
  // Epochs since the signal was last solved there.
  int quiet_epochs() const { return quiet_epochs_; }
  const Vec2& carried_m_s() const { return ride_.velocity_m_s(); }
  const Vec2& acceleration_m_s2() const { return ride_.acceleration_m_s2(); }
  // The whole pool has been found to ride at another velocity than the solutions have shown.
  void carry(const Vec2& velocity_m_s) { ride_.restart(velocity_m_s); }
  const std::set<DeviceId>& distrusted() const { return distrusted_; }

  // The best guess of the time: the reference, or the last that had the time, or else the assistance.
  Reference clock(Epoch epoch) const { return present_clock().for_epoch(epoch); }
  // The host has been suspended for so long since the time was last known, and the reference has not counted
  // that.
  double slept_s() const { return slept_s_; }
  // The epoch that the clock is in at a local time.
  Epoch epoch_at(LocalNs local) const;
  const OwnLock& own_lock() const { return own_lock_; }
  const TimeSolver& time() const { return time_; }
  bool knows_time() const { return time_.is_known(); }
  // Where GPS time lies from the clock.
  TimeRange time_range() const;
  // How far a solution must allow the time to be off.
  double time_limit_s() const;
  // Whether so many samples may just have been lost that the window's edges cannot be placed.
  bool may_have_lost_samples() const { return unseen_loss_s() > 0 && time_limit_s() > kMostFixDoubtS; }
  // Whether the oscillator may have stepped by a second while the signal was gone, for all that a solution
  // shows.
  bool may_have_stepped(const Solution& solution) const;
  // Where the assistance puts GPS time, from the clock.
  TimeRange assisted_range() const;
  // Where GPS time lies from the clock as the samples count it, which a time from peers does not say by
  // itself. Nothing if no epoch can be named.
  std::optional<TimeRange> sample_range() const;
  // No evidence on which those ranges rest is older than this reading of the oscillator.
  LocalNs time_shown_at() const;
  // Whether the ranging's timestamps are to be used only as distances.
  bool refutes_timestamps() const { return timestamps_.is_refuted() || stamp_offset_.is_refuted(); }
  // As in StampOffset.
  TimeRange stamps(bool gives_clocks) const {
    return stamp_offset_.vote(time_, assisted_for_stamps(), gives_clocks);
  }
  // As in StampOffset.
  bool is_clock_unchecked() const { return stamp_offset_.is_unchecked(time_); }
  // Whether the clock came from peers, at a rate that the oscillator cannot have.
  bool is_clock_suspect() const;
  const TimestampCheck& timestamps() const { return timestamps_; }

  // The tuner's offset before a restart. A reference from peers starts with it.
  void expect_tuner(double offset_hz) { tuner_hz_ = offset_hz; }
  // Starts a trial of what this device's own search found, or of what peers suggest.
  void try_found(const Reference& reference);
  // The same for a hit that may be noise. Peers are not told that it is a find, and theirs replace it.
  void try_hunch(const Reference& reference);
  void follow(const PeerAid& aid);
  // A trial that starts after roll(), in the epoch of its find.
  void try_at_once(const Reference& found, const Vec2& walking_m_s);
  // The own signal has been found at another clock than the timestamps give. If it `had_shown` at theirs, the
  // time is only in doubt, as a lone device's would be.
  void leave_peers_clock(const Reference& found, bool had_shown);
  // Until a solution says which satellites hold it, a reference is taken to have been fitted to all of these.
  void assume_fitted_to(const Sky& sky);
  // Takes in this device's own evidence of the whole milliseconds, and gives its vote.
  // `count` is the count_window() that began in the epoch before, or null.
  TimeVote observe_time(std::span<const BlockSeries> tracks, const Grid& grid, const PilotEvidence& search,
                        const Window* count);
  // Whether no fix may go out until the signal has shown the time, or shown it again.
  bool awaits_time() const { return !knows_time() || has_been_blind_; }
  bool doubts_time_after_loss() const { return has_been_blind_ && time_.range() && !knows_time(); }
  void observe_data(const DataEvidence& data, const Grid& grid) { time_.observe_data(data, grid); }
  // Changes whenever the assistance's time steps against the oscillator.
  LocalNs stepped_at() const { return assisted_.stepped_at(); }
  // An older exchange may be from before a step of this oscillator, or of a peer that has the time again.
  LocalNs fresh_ranging_from(LocalNs instant) const {
    return std::max(stepped_at(), instant - 3 * kNsPerSecond / 2);
  }
  // Pools that evidence.
  void settle_time(PeerVotes peers);

  // As in OwnLock.
  bool holds_own_clock(const Solution& solution) { return own_lock_.holds_clock(solution); }
  // Whether the rate may still hold part of some finder's tuner's offset, so that peers may differ on it.
  bool seeks_common_rate() const {
    return reference_ && assistance().tuner_limit_hz > 0 && clock_model_.is_young();
  }
  // The end of this epoch moves the rate to this one, as find_common_rate() gives it.
  void expect_common_rate(double clock_rate);
  // Each epoch ends with one of these two. `sky` is that of the solution.
  void steer(const Solution& solution, const Sky& sky, bool confirmed, bool proves_lock);
  void coast();
  // After either. A reference that has lost most of its satellites rides on as the assistance does.
  void compare_with_assistance(bool holds_signal);
  // After steer(). `own` is the device's own grid, or null unless that was centred on the reference.
  void check_timestamps(const Grid* own, const Sky& sky);
  void retune(double clock_rate);
  void set_carrier_offset(double hz);

  // A guest tracks no signal. It is lent its time, if it has any, and takes its place from its peers in each
  // epoch.
  void borrow_time(const std::optional<LentTime>& time, LocalNs now);
  void borrow_place(const Vec3& ecef);
  void borrow_velocity(const Solution& solution, bool confirmed);
  bool is_borrowing() const { return lag_s_.has_value(); }
  // As in LentTime. It is zero for a receiver.
  double lag_s() const { return lag_s_.value_or(0); }

  // Between epochs. Orbits and bulletins are chosen by the clock, so one that has stood still for hours would
  // never find the signal again. It counts a long suspend, or else gives way to the assistance if that may be
  // right and the clock's own epoch `lacks_orbits`.
  void catch_up(bool lacks_orbits);
  // Moves on to an epoch, in which the device walks at this velocity.
  void roll(Epoch epoch, const Vec2& velocity_m_s);

 private:
  const Reference& present_clock() const {
    return reference_ ? *reference_ : held_ ? *held_ : assisted_.reference();
  }
  StampOffset::Assisted assisted_for_stamps() const {
    return {assisted_range(), sample_delay_s(), assistance().time_covers_present};
  }
  // The own pilots would show a loss.
  double unseen_loss_s() const { return time_.own().is_pinned() ? 0 : overdue_s_; }
  bool keeps_carrier() const;
  void join_common_rate();
  double followed_offset_hz(const Reference& peers) const;
  void follow_oscillator(const Renewal& renewal);
  void add_up_hidden_steps(const hal::Readings& readings, LocalNs now);
  void brief_time_solver();
  void set_reference(const std::optional<Reference>& reference);
  void replace(Reference reference);
  void retime(std::int64_t ms);
  void date_time_evidence(Epoch shown_before);
  void hold_clock();
  void abandon();
  void start_again();

  AssistedClock assisted_;
  std::optional<Reference> reference_;
  std::optional<Reference> held_;  // the last reference that knew the time
  Epoch held_at_ = 0;
  LockState lock_state_ = LockState::kFollowing;
  bool is_hunch_ = false;
  bool proven_ = false;
  int quiet_epochs_ = 0;
  OwnLock own_lock_;
  double tuner_hz_ = 0;                 // in the last fix
  std::optional<double> to_common_hz_;  // of this epoch
  RideModel ride_;
  ClockModel clock_model_;
  TimeSolver time_;
  LocalNs time_shown_at_ = 0;
  bool has_been_blind_ = false;  // since then
  double slept_s_ = 0;
  double held_slept_s_ = 0;  // which `held_` has not counted
  double overdue_s_ = 0;     // as in hal::Readings
  // By which the count has fallen behind the host's clock, unseen by the assistance.
  double hidden_loss_s_ = 0;
  // The same, seen or not: since the assistance's last renewal, and in the span before it.
  std::array<double, 2> fell_behind_s_{};
  TimestampCheck timestamps_;
  StampOffset stamp_offset_;
  bool has_peers_clock_ = false;  // the reference began as theirs
  // The change of east, north and clock that best makes up for each second of time, in metres.
  Vec3 time_coupling_m_s_ = Vec3::Zero();
  std::vector<DeviceId> sources_;
  std::set<DeviceId> distrusted_;  // their reference came to nothing
  Epoch forgive_at_ = 0;
  std::optional<Epoch> rolled_to_;
  std::optional<double> lag_s_;  // only a guest has one
};

}  // namespace canopy::device
