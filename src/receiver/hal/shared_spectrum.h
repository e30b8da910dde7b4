// When two scans of a GPS block can share its spectrum.
#pragma once

#include <cmath>
#include <optional>

#include "hal/correlator.h"

namespace canopy::hal {

// A block is folded into one millisecond, so carriers that are whole kilohertz apart give one spectrum,
// shifted by whole bins. A scan costs about a third as much if the scan() just before it, with no
// end_sample() between them, has made that spectrum.
inline constexpr int kBinHz = 1000;
inline constexpr int kMostSharedBins = 32;

// By how many bins the spectrum of `made` must be shifted to serve `wanted`, if it can.
inline std::optional<int> bins_apart(const Replica& made, const Replica& wanted) {
  // Either error loses under 0.01 dB.
  constexpr std::int64_t kNearSamples = 16;
  constexpr double kNearHz = 0.5;
  if (std::abs(wanted.first_sample - made.first_sample) > kNearSamples) return std::nullopt;
  const double apart_hz = wanted.doppler_hz - made.doppler_hz;
  const double bins = std::rint(apart_hz / kBinHz);
  if (std::abs(bins) > kMostSharedBins || std::abs(apart_hz - bins * kBinHz) > kNearHz) return std::nullopt;
  return static_cast<int>(bins);
}

}  // namespace canopy::hal
