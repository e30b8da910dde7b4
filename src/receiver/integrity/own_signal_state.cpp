// The part of OwnSignal that outlasts a restart, as the log keeps it.
#include "integrity/own_signal.h"

namespace canopy::integrity {
namespace {

constexpr std::uint8_t kStateFormat = 1;
// Of the latch. Clause (a) starts again with each process.
constexpr std::uint8_t kStoredClear = 0;
constexpr std::uint8_t kStoredMoved = 1;
constexpr std::uint8_t kStoredUnwatched = 2;

}  // namespace

Bytes OwnSignal::state() const {
  if (!has_started_) return restored_;
  Bytes state;
  ByteWriter out(state);
  out.put(kStateFormat);
  const std::uint8_t unless_moved = may_have_jumped() ? kStoredUnwatched : kStoredClear;
  out.put(latch_ == Latch::kMoved ? kStoredMoved : unless_moved);
  out.put(static_cast<float>(running_s_));
  out.put(input_.now_s);
  out.put(input_.gps_s);
  for (const double axis_m : assisted_.latest().ecef) out.put(axis_m);
  track_.write(out);
  return state;
}

void OwnSignal::read_state() {
  ByteReader in(restored_);
  if (in.get<std::uint8_t>() != kStateFormat) return;
  if (const auto latch = in.get<std::uint8_t>(); latch != kStoredClear)
    raise(latch == kStoredUnwatched ? Latch::kUnwatched : Latch::kMoved);
  const double ran_s = in.get<float>();
  // The oscillator starts again when the machine does, and the assistance's time may be wrong.
  const double by_oscillator_s = input_.now_s - in.get<double>();
  const double by_assistance_s = std::abs(input_.gps_s - in.get<double>());
  Stride down{.elapsed_s = std::max(by_oscillator_s, by_assistance_s)};
  Vec3 step_m = assisted_.latest().ecef;
  for (double& axis_m : step_m) axis_m -= in.get<double>();
  if (input_.assistance_follows) down.assisted_m = step_m;
  track_.read(in, down);
  if (!in.ok()) track_ = {};
  if (track_.empty()) running_s_ = ran_s;
}

}  // namespace canopy::integrity
