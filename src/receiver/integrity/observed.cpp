#include "integrity/observed.h"

#include <span>

#include "integrity/threats.h"

namespace canopy::integrity {
namespace {

struct CliqueSearch {
  using Devices = std::span<const Observed* const>;
  static constexpr int kMostSteps = 10'000;  // about a millisecond

  Relation within;
  Relation across = nullptr;
  int steps = kMostSteps;

  static Group related_to(const Observed& device, Devices others, Relation relation) {
    Group related;
    related.reserve(others.size());
    std::ranges::copy_if(others, std::back_inserter(related),
                         [&](const Observed* other) { return other != &device && relation(device, *other); });
    return related;
  }

  // For `count` of the devices, and then for `more` of the others.
  bool finds(Devices devices, std::size_t count, Devices others = {}, std::size_t more = 0) {
    if (more == 0 && count <= 1) return devices.size() >= count;
    if (count == 0) return finds(others, more);
    for (; devices.size() >= count && others.size() >= more; devices = devices.subspan(1)) {
      const Observed& first = *devices.front();
      if (--steps < 0 || finds(related_to(first, devices.subspan(1), within), count - 1,
                               related_to(first, others, across), more))
        return true;
    }
    return false;
  }
};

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
  return CliqueSearch{relation}.finds(devices, count);
}

bool has_divided_clique(const Group& devices, std::size_t count, Relation within, Relation across) {
  if (has_clique(devices, count, within)) return true;
  for (std::size_t part = 1; 2 * part <= count; ++part) {
    if (CliqueSearch{within, across}.finds(devices, count - part, devices, part)) return true;
  }
  return false;
}

}  // namespace canopy::integrity
