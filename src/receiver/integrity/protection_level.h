// Protection levels: how far from a fix the truth can be under a hypothesis.
#pragma once

#include <limits>

#include "base/types.h"
#include "integrity/threats.h"

namespace canopy::integrity {

inline constexpr double kUnbounded = std::numeric_limits<double>::infinity();

struct ProtectionLevel {
  double metres = 0;
  Threat set_by = Threat::kSatellites;

  // Not-a-number counts as no bound at all.
  void cover(const ProtectionLevel& other) {
    if (!(other.metres <= metres)) *this = {other.metres >= 0 ? other.metres : kUnbounded, other.set_by};
  }
  void narrow(const ProtectionLevel& other) {
    if (other.metres < metres) *this = other;
  }
};

struct ProtectionLevels {
  ProtectionLevel horizontal;
  ProtectionLevel vertical;

  static constexpr ProtectionLevels unbounded(Threat threat) {
    return {{kUnbounded, threat}, {kUnbounded, threat}};
  }
  bool is_bounded() const { return horizontal.metres < kUnbounded && vertical.metres < kUnbounded; }

  // Either hypothesis may be the true one.
  void cover(const ProtectionLevels& other) {
    horizontal.cover(other.horizontal);
    vertical.cover(other.vertical);
  }
  // Both hold under the same hypothesis.
  void narrow(const ProtectionLevels& other) {
    horizontal.narrow(other.horizontal);
    vertical.narrow(other.vertical);
  }
  ProtectionLevels named(Threat threat) const {
    return {{horizontal.metres, threat}, {vertical.metres, threat}};
  }
};

// Errors that come on top of the ranges': a Gaussian that covers their tails, and a bias of either sign.
struct Allowance {
  Mat2 plane_m2 = Mat2::Zero();
  double plane_m = 0;
  double up_m2 = 0;
  double up_m = 0;
  Vec3 ionosphere_sigmas = Vec3::Zero();  // a bias in each of Pseudorange::ionosphere_errors_m

  Allowance times(double gain) const {
    return {square(gain) * plane_m2, gain * plane_m, square(gain) * up_m2, gain * up_m, ionosphere_sigmas};
  }
};

inline double major_variance(const Mat2& m2) {
  return m2.trace() / 2 + std::sqrt(square((m2(0, 0) - m2(1, 1)) / 2) + square(m2(0, 1)));
}

// What an allowance amounts to by itself.
inline double horizontal_level_m(const Allowance& allowance) {
  return allowance.plane_m + std::sqrt(-2 * std::log(kLastingRisk) * major_variance(allowance.plane_m2));
}
inline double vertical_level_m(const Allowance& allowance) {
  return allowance.up_m + std::sqrt(-2 * std::log(kLastingRisk) * allowance.up_m2);
}

}  // namespace canopy::integrity
