// The part of OwnSignal that outlasts a restart, as the log keeps it.
#include <utility>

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
  return state;
}

void OwnSignal::read_state() {
  ByteReader in(restored_);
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

}  // namespace canopy::integrity
