// The part of OwnSignal that outlasts a restart, as the log keeps it.
#include <utility>

#include "base/state_parts.h"
#include "integrity/own_signal.h"

namespace canopy::integrity {
namespace {

// Format 1 lacks the signal's time, and holds the assistance's place and its way beside the track's.
constexpr std::uint8_t kStateFormat = 3;
constexpr std::uint8_t kFirstFormat = 1;
// The only flag that counts.
constexpr std::uint8_t kJumped = 1;
// In place of the signal's time.
constexpr double kUntold = 0;
// The signal's time comes in whole epochs, so less than half of one is no epoch that the clocks have missed.
constexpr double kHiddenS = 0.5;
// Ends the pool's place, which is stored if it is later than the own signal's last sighting.
constexpr std::uint32_t kPoolTag = 0xFFC0'0021;
constexpr std::size_t kPoolBytes = 4 * sizeof(double);

}  // namespace

Bytes OwnSignal::state() const {
  if (!has_started_) return restored_;
  Bytes state;
  ByteWriter out(state);
  out.put(kStateFormat);
  out.put<std::uint8_t>(may_have_jumped() ? kJumped : 0);
  out.put(static_cast<float>(running_s_));
  out.put(input_.now_s);
  out.put(input_.gps_s);
  out.put(signal_ahead_s_ ? running_s_ + *signal_ahead_s_ : kUntold);
  track_.write(out);
  const std::optional<SharedJump::Last> pool = shared_jump_.last();
  if (pool && (track_.empty() || fastest_ride_m(pool->age_s) < track_.ridden_m())) {
    for (const double axis_m : pool->ecef) out.put(axis_m);
    out.put(pool->age_s);
    out.put(kPoolTag);
  }
  shared_jump_.append_to(state);
  return state;
}

void OwnSignal::read_state() {
  ByteView state = shared_jump_.restore(restored_);
  std::optional<ByteReader> pool = take_last(state, kPoolBytes, kPoolTag);
  ByteReader in(state);
  const auto format = in.get<std::uint8_t>();
  if (format != kFirstFormat && format != kStateFormat) return;
  if ((in.get<std::uint8_t>() & kJumped) != 0) raise(Latch::kMoved);
  const double ran_s = in.get<float>();
  // The oscillator starts again when the machine or a live stream does, and the assistance's time may be
  // wrong.
  const double by_oscillator_s = input_.now_s - in.get<double>();
  const double by_assistance_s = std::abs(input_.gps_s - in.get<double>());
  const double signal_s = format == kStateFormat ? in.get<double>() : kUntold;
  const double by_signal_s = signal_s != kUntold && input_.signal_s ? *input_.signal_s - signal_s : 0;
  const double down_s = std::max({by_oscillator_s, by_assistance_s, by_signal_s});
  if (format == kFirstFormat) in.get_bytes(3 * sizeof(double));
  track_.read(in, down_s, format == kFirstFormat);
  if (!in.ok()) track_ = {};
  if (pool || !track_.empty()) {
    restart_ = {.down_s = down_s, .started_s = input_.now_s};
    if (signal_s != kUntold) restart_->signal_s = signal_s;
    if (pool) {
      for (double& axis_m : restart_->home.ecef) axis_m = pool->get<double>();
      restart_->unseen_m = fastest_ride_m(pool->get<double>());
    } else {
      restart_->home = track_.expected();
      restart_->unseen_m = track_.ridden_m() - fastest_ride_m(down_s);
    }
    shared_jump_.resume(restart_->home, kUnbounded, 0);
  }
  if (track_.empty()) {
    running_s_ = ran_s;
  } else if (signal_s != kUntold) {
    signal_ahead_s_ = input_.signal_s.value_or(signal_s + down_s) - running_s_;
    is_down_by_clocks_ = !input_.signal_s;
  } else if (format == kStateFormat && by_oscillator_s < 0 && is_old_enough_to_jump(ran_s)) {
    // Only the assistance can ever date this track, and it excludes no ride.
    raise(Latch::kMoved);
  }
}

// The signal has told the time, which is `hidden_s` later than the clocks had it. Sightings since the restart
// have then been held against too short a ride.
void OwnSignal::check_time_down(double hidden_s) {
  if (std::exchange(is_down_by_clocks_, false) && hidden_s > kHiddenS) note_break();
}

// Clause (b) covers a move that is a whole jump longer than any ride until 3 s after a restart, however long
// the search then takes.
void OwnSignal::resume_after_restart(const Place& place, double speed_m_s) {
  // What is left of those 3 s after the first epoch, less the stored epoch's own second.
  constexpr double kLeftS = 1;
  const Restart restart = *std::exchange(restart_, std::nullopt);
  if (has_flown(restart.home, place)) return;
  const double searched_s = std::max(input_.now_s - restart.started_s, 0.0);
  const double down_s = restart.signal_s ? *input_.signal_s - *restart.signal_s - searched_s : restart.down_s;
  const double down_m = fastest_ride_m(down_s + kLeftS);
  // A faint signal often goes unseen for some seconds before the end. Clause (b) excuses no ride in those, so
  // they count as they would have in a running process.
  const double unseen_s = std::max(restart.unseen_m, 0.0) / kEnvelope.ride_m_s;
  const double unseen_m = std::min(restart.unseen_m, train_ride_m(speed_m_s, unseen_s));
  shared_jump_.resume(restart.home, unseen_m + down_m + speed_m_s * searched_s,
                      restart.unseen_m + down_m + fastest_ride_m(searched_s));
}

}  // namespace canopy::integrity
