#include "integrity/observed.h"

#include <span>

#include "integrity/threats.h"

namespace canopy::integrity {
namespace {

bool search(std::span<const Observed* const> devices, std::size_t count, Relation relation, int& steps) {
  if (count <= 1) return devices.size() >= count;
  if (devices.size() < count) return false;
  Group related;
  related.reserve(devices.size());
  for (; devices.size() >= count; devices = devices.subspan(1)) {
    if (--steps < 0) return true;
    related.clear();
    std::ranges::copy_if(devices.subspan(1), std::back_inserter(related),
                         [&](const Observed* device) { return relation(*devices.front(), *device); });
    if (search(related, count - 1, relation, steps)) return true;
  }
  return false;
}

}  // namespace

double tolerance_m(double sigma_m) {
  // Wide enough that sound devices who are picked for agreeing still spread more than their noise.
  constexpr double kSigmas = 3;
  // A standing device's echoes move its place without showing in its residuals.
  constexpr double kLeastM = 2 * kOneSystem.echo_scatter_m;
  return std::max(kLeastM, kSigmas * sigma_m);
}

bool agree(const SignalPlace& a, const SignalPlace& b) {
  return (a.position_m - b.position_m).norm() < tolerance_m(Vec2(a.sigma_m, b.sigma_m).norm());
}

// The place by all satellites includes GPS, so the variance of the difference is the difference of the
// variances.
bool may_be_on_side_peaks(const SignalPlace& by_all, const SignalPlace& by_gps) {
  const double sigma_m = std::sqrt(std::max(square(by_gps.sigma_m) - square(by_all.sigma_m), 0.0));
  return !((by_all.position_m - by_gps.position_m).norm() < tolerance_m(sigma_m));
}

// Half of the envelope's power, for shadowing and fading.
bool is_strong(double cn0_hz) {
  static const double least_hz = std::pow(10, kEnvelope.repeater_cn0_dbhz / 10) / 2;
  return cn0_hz >= least_hz;
}

Group without(const Group& devices, const Group& others) {
  return those_of(devices,
                  [&](const Observed& device) { return std::ranges::find(others, &device) == others.end(); });
}

Group joined(Group devices, const Group& others) {
  devices.insert(devices.end(), others.begin(), others.end());
  return devices;
}

Group agreeing_with(const Group& placed, const SignalPlace& place) {
  return those_of(placed, [&](const Observed& device) { return agree(*device.signal, place); });
}

bool has_clique(const Group& devices, std::size_t count, Relation relation) {
  constexpr int kMostSteps = 10'000;  // about a millisecond
  int steps = kMostSteps;
  return search(devices, count, relation, steps);
}

}  // namespace canopy::integrity
