#include "correlation/reference.h"

#include "gnss/geodesy.h"

namespace canopy::device {
namespace {

// A rounded reference only moves the peak within its slices, so the steps need only be small beside
// those: 1.2 m beside taps 59 m apart, and 0.06 Hz and 0.4 Hz beside a pilot's 3 Hz.
constexpr unsigned kLongitudeBits = 25;
constexpr unsigned kLatitudeBits = kLongitudeBits - 1;
constexpr double kAngleStepDeg = 360.0 / (1U << kLongitudeBits);
constexpr SteppedField kHeightM{.step = 1, .order = 7, .most = 1e6};
constexpr SteppedField kClockRate{.step = 4e-11, .order = 16, .most = 1e-3};
constexpr SteppedField kVelocityMS{.step = 0.08, .order = 3, .most = 1000};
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

// An angle is sent as the cell that it lies in, counted from `least_deg`.
void put_angle(BitWriter& out, double deg, double least_deg, unsigned bits) {
  out.put(std::min(saturate<std::uint32_t>((deg - least_deg) / kAngleStepDeg - 0.5), (1U << bits) - 1), bits);
}
double get_angle(BitReader& in, double least_deg, unsigned bits) {
  return least_deg + (static_cast<double>(in.get(bits)) + 0.5) * kAngleStepDeg;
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

void write_reference(BitWriter& out, const Reference& reference) {
  const gnss::Geodetic place = gnss::to_geodetic(reference.ecef);
  out.put_sized(zigzag(std::clamp(reference.middle, -kLatestLocal - 1, kLatestLocal + 1)));
  kClockRate.put(out, reference.clock_rate);
  put_angle(out, place.lat_deg, -90, kLatitudeBits);
  put_angle(out, place.lon_deg, -180, kLongitudeBits);
  kHeightM.put(out, place.height_m);
  for (const double axis : reference.velocity_m_s) kVelocityMS.put(out, axis);
}

Reference read_reference(BitReader& in, Epoch epoch) {
  Reference reference;
  reference.epoch = epoch;
  reference.middle = unzigzag(in.get_sized());
  reference.clock_rate = kClockRate.get(in);
  gnss::Geodetic place;
  place.lat_deg = get_angle(in, -90, kLatitudeBits);
  place.lon_deg = get_angle(in, -180, kLongitudeBits);
  place.height_m = kHeightM.get(in);
  reference.ecef = gnss::to_ecef(place);
  for (double& axis : reference.velocity_m_s) axis = kVelocityMS.get(in);
  const double radius_m = reference.ecef.norm();
  if (radius_m < kLeastRadiusM || radius_m > kMostRadiusM || reference.middle < -kLatestLocal ||
      reference.middle > kLatestLocal) {
    reference.ecef.setZero();
  }
  return reference;
}

Reference rounded(const Reference& reference) {
  Reference exact = reference;
  exact.ecef += reference.remainder_m;
  Bytes bytes;
  BitWriter out(bytes);
  write_reference(out, exact);
  BitReader in(bytes);
  Reference result = read_reference(in, reference.epoch);
  if (is_valid(result)) result.remainder_m = exact.ecef - result.ecef;
  result.clock_ramp = reference.clock_ramp;
  result.carrier_offset_hz = reference.carrier_offset_hz;
  return result;
}

}  // namespace canopy::device
