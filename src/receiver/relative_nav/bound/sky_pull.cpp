#include "relative_nav/bound/sky_pull.h"

#include "relative_nav/layout/ambiguity.h"

namespace canopy::relative_nav {
namespace {

// East, north and clock take up so many of each grid's residuals.
constexpr double kFittedStates = 3;
// A satellite with half of the mean gain counts in full. One with less is faint, and its sample mostly noise.
constexpr float kLeastFullGain2 = 0.5F * 0.5F;

// The devices on one side may be a venue of their own, whose excess paths are as long as the envelope allows.
double by_envelope(std::span<const WeightedArm> arms, const RotationEvidence& evidence) {
  Mat2 sides = Mat2::Zero();  // the pulls of an error shared by the east half, and by the north half
  for (const auto& [slot, arm_m] : arms) {
    for (const int axis : {0, 1}) {
      if (arm_m[axis] > 0) sides.col(axis) += evidence.venue_m[slot] * arm_m;
    }
  }
  return sides.colwise().squaredNorm().maxCoeff();
}

struct Measured {
  double variance = 0;
  double freedom = 0;
  // Of an excess path that no residual shows, because only the devices on one side weigh its satellite.
  double unseen = 0;
};

// The satellites' errors are independent of each other, however the devices share them. Each satellite's
// residuals, summed like the errors, are therefore one sample of the pull.
Measured by_residuals(std::span<const WeightedArm> arms, const RotationEvidence& evidence) {
  using Bins = SatelliteErrors::Bins;
  std::array<SatelliteErrors, 2> pulls;
  Bins usual_m = Bins::Zero();
  for (const auto& [slot, arm_m] : arms) {
    const SatelliteErrors& errors = evidence.satellites[slot];
    for (const int axis : {0, 1}) {
      pulls[axis].shown_m += static_cast<float>(arm_m[axis]) * errors.shown_m;
      pulls[axis].excess_m += static_cast<float>(arm_m[axis]) * errors.excess_m;
    }
    usual_m += static_cast<float>(arm_m.norm()) * errors.excess_m;
  }
  const Bins samples = pulls[0].shown_m.square() + pulls[1].shown_m.square();
  Measured measured{samples.sum(), 0, (pulls[0].excess_m.square() + pulls[1].excess_m.square()).sum()};
  const auto satellites = static_cast<float>((usual_m > 0).count());
  if (satellites == 0) return measured;
  // A few low satellites carry most of the pull, and would measure it poorly. So all are also counted alike,
  // but for the faint ones.
  const Bins usual_m2 = (usual_m * (satellites / usual_m.sum())).square();
  const Bins counts = usual_m2.min(kLeastFullGain2);
  const double evened = usual_m2.sum() * (samples * counts / usual_m2.max(1e-12F)).sum() / counts.sum();
  measured.variance = std::max(measured.variance, evened);
  measured.freedom = square(counts.sum()) / counts.square().sum() - kFittedStates;
  return measured;
}

}  // namespace

double pull_variance(std::span<const WeightedArm> arms, double independent,
                     const RotationEvidence& evidence) {
  const Measured measured = by_residuals(arms, evidence);
  double variance = independent + by_envelope(arms, evidence);
  if (measured.freedom >= 1)
    variance = std::min(variance, student_factor(measured.freedom) * measured.variance + measured.unseen);
  // The residuals also show what the envelope's excess does not cover, such as one venue's reflection.
  return std::max({variance, independent, measured.variance});
}

}  // namespace canopy::relative_nav
