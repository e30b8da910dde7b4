// The part of OwnSignal that outlasts a restart, as the log keeps it.
#include "integrity/own_signal.h"

namespace canopy::integrity {
namespace {

constexpr std::uint8_t kStateFormat = 1;

}  // namespace

Bytes OwnSignal::state() const {
  if (!has_started_) return restored_;
  Bytes state;
  ByteWriter out(state);
  out.put(kStateFormat);
  out.put<std::uint8_t>(latch_ == Latch::kMoved ? 1 : 0);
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
  if (in.get<std::uint8_t>() != 0) raise(Latch::kMoved);
  const double ran_s = in.get<float>();
  // The oscillator starts again when the machine does, and the assistance's time may be wrong.
  const double by_oscillator_s = input_.now_s - in.get<double>();
  const double by_assistance_s = std::abs(input_.gps_s - in.get<double>());
  const double down_s = by_oscillator_s > 0 ? by_oscillator_s : by_assistance_s;
  Vec3 step_m = assisted_.latest().ecef;
  for (double& axis_m : step_m) axis_m -= in.get<double>();
  track_.read(in, down_s, assisted_.could_ride(step_m, down_s) ? step_m : Vec3::Zero());
  if (!in.ok()) track_ = {};
  if (track_.empty() && kEnvelope.ride_m_s * down_s <= kFurthestSignalM) running_s_ = ran_s;
}

}  // namespace canopy::integrity
