// What carries over between epochs: where to look, and how well the time is known.
#pragma once

#include "device/consensus.h"

namespace canopy::device {

class Aim {
 public:
  // The doubt in a time that was found from the satellites' motion alone.
  static constexpr double kCoarseTimeS = 0.28;
  // With more doubt in the time than this, a device cannot name its epoch's edges.
  static constexpr double kMostFixDoubtS = 0.05;

  void assist(const hal::Assistance& assistance);
  const hal::Assistance& assistance() const { return assistance_; }
  // The assistance's place and frequency, on a clock that runs on without a step.
  Reference assisted(Epoch epoch) const { return assisted_.for_epoch(epoch); }

  const std::optional<Reference>& reference() const { return reference_; }
  Standing standing() const { return standing_; }
  // Whether a fix has ever been made from this reference.
  bool proven() const { return proven_; }
  const Vec2& carried_m_s() const { return carried_m_s_; }
  const std::set<DeviceId>& distrusted() const { return distrusted_; }

  // The best guess of the time: the reference, or else the assistance.
  Reference clock(Epoch epoch) const { return reference_.value_or(assisted_).for_epoch(epoch); }
  // Where GPS time lies from the clock, even if a recent change of the assistance was a step and not wander.
  TimeRange time_range() const;
  // The same by the assistance and a confirmed subframe alone, which deadlines can rest on.
  TimeRange sure_range() const;
  // Whether the time is known well enough to name an epoch by.
  bool knows_time() const { return known_range().limit_s() <= kMostFixDoubtS; }
  TimeVote time_vote() const { return timing_.vote(open_range(), reference_.value_or(assisted_).epoch); }

  // Starts a trial of what this device's own search found, or of a lead from peers.
  void try_found(const Reference& reference);
  void follow(const Lead& lead);
  // Pools the evidence of the whole milliseconds.
  void settle_time(std::span<const PeerTime> peers);
  // Adds this device's own evidence of them, from a window that held signal.
  void observe_time(std::span<const Track> tracks, const Grid& grid);

  // Each epoch ends with one of these two.
  void steer(const Solution& solution, bool confirmed);
  void coast();
  void retune(double clock_rate);

  // Moves on to an epoch, in which the device walks at this velocity.
  void roll(Epoch epoch, const Vec2& velocity_m_s);

 private:
  void follow_oscillator(const hal::Assistance& assistance);
  void forget_time();
  void replace(Reference reference);
  void abandon();
  TimeRange assisted_range() const;
  TimeRange open_range() const;
  TimeRange known_range() const;
  double possible_step_s() const;
  bool is_vague() const { return assistance_.time_limit_s > kMostFixDoubtS; }

  hal::Assistance assistance_;
  Reference assisted_;
  std::optional<Reference> reference_;
  Standing standing_ = Standing::kFollowing;
  bool proven_ = false;
  int quiet_epochs_ = 0;
  Vec2 carried_m_s_ = Vec2::Zero();
  Timing timing_;
  bool timed_ = false;          // whether the timing has seen a confirmed signal
  double coarse_centre_s_ = 0;  // where the satellites' motion put GPS time, from the reference
  std::array<double, Timing::kConfirmedForS + 4> changes_s_{};  // of the assistance's time, the newest first
  std::vector<DeviceId> sources_;
  std::set<DeviceId> distrusted_;  // their lead came to nothing
  Epoch forgive_at_ = 0;
};

}  // namespace canopy::device
