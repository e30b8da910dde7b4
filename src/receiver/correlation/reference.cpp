#include "correlation/reference.h"

#include "gnss/geodesy.h"

namespace canopy::device {
namespace {

constexpr double kPositionStepM = 0.01;
constexpr double kRateStep = 1e-13;
constexpr double kVelocityStepMS = 0.01;
constexpr double kLeastRadiusM = 6.3e6;
constexpr double kMostRadiusM = 6.45e6;
// Keeps differences between oscillator readings far from overflow.
constexpr LocalNs kLatestLocal = LocalNs{1} << 61;

// Most calls in an epoch are for the same place.
const Mat3& local_frame(const Vec3& ecef) {
  thread_local std::pair<Vec3, Mat3> last{Vec3::Zero(), Mat3::Zero()};
  if (last.first != ecef) last = {ecef, gnss::enu_from_ecef(gnss::to_geodetic(ecef))};
  return last.second;
}

}  // namespace

Reference Reference::for_epoch(Epoch other) const {
  Reference result = *this;
  result.epoch = other;
  result.middle = local_at(static_cast<double>(other - epoch) + kMiddleS);
  return result;
}

Reference Reference::predicted(Epoch other) const {
  const double change =
      clock_ramp * std::clamp(static_cast<double>(other - epoch), -kMostRampedS, kMostRampedS);
  Reference result = *this;
  result.clock_rate += change / 2;
  result = result.for_epoch(other);
  result.clock_rate += change / 2;
  return result;
}

Reference Reference::moved(const Vec3& enu_m) const {
  Reference result = *this;
  result.ecef += local_frame(ecef).transpose() * enu_m;
  return result;
}

Vec3 Reference::offset_to(const Reference& other) const { return local_frame(ecef) * (other.ecef - ecef); }

SplitTime split_time(double seconds) {
  const std::int64_t whole_ms = std::llround(seconds * 1e3);
  return {whole_ms, (seconds - static_cast<double>(whole_ms) * 1e-3) * kLightSpeed};
}

void write_reference(ByteWriter& out, const Reference& reference) {
  out.put(reference.middle);
  out.put(saturate<std::int32_t>(reference.clock_rate / kRateStep));
  for (const double axis : reference.ecef) out.put(saturate<std::int32_t>(axis / kPositionStepM));
  for (const double axis : reference.velocity_m_s) out.put(saturate<std::int16_t>(axis / kVelocityStepMS));
}

Reference read_reference(ByteReader& in, Epoch epoch) {
  Reference reference;
  reference.epoch = epoch;
  reference.middle = in.get<LocalNs>();
  reference.clock_rate = in.get<std::int32_t>() * kRateStep;
  for (double& axis : reference.ecef) axis = in.get<std::int32_t>() * kPositionStepM;
  for (double& axis : reference.velocity_m_s) axis = in.get<std::int16_t>() * kVelocityStepMS;
  const double radius_m = reference.ecef.norm();
  if (radius_m < kLeastRadiusM || radius_m > kMostRadiusM || reference.middle < -kLatestLocal ||
      reference.middle > kLatestLocal) {
    reference.ecef.setZero();
  }
  return reference;
}

Reference rounded(const Reference& reference) {
  Bytes bytes;
  ByteWriter out(bytes);
  write_reference(out, reference);
  ByteReader in(bytes);
  Reference result = read_reference(in, reference.epoch);
  result.clock_ramp = reference.clock_ramp;
  result.carrier_offset_hz = reference.carrier_offset_hz;
  return result;
}

}  // namespace canopy::device
