#include "fusion/peak_variance.h"

namespace canopy::device {
namespace {

// How far noise bends a peak. Coherent integration lowers the noise beside a peak far less than that without
// one. The part that only scales the peak bends nothing, so a quarter of the product counts.
double shape_sigma(const JointImage& image) {
  return image.noise_sigma * std::sqrt(1 + (image.gain - 1) * image.power / 2);
}

// A peak that is wider than one signal's, because the slices disagree, moves further for the same slope.
double curvature(const JointImage& image) {
  const auto at = [&](double offset_m) {
    return image.shape->value_weights(image.advance_m + offset_m).dot(image.taps);
  };
  const double tap_m = image.shape->tap_m();
  const double ideal_drop = 1 - image.shape->peak()[hal::kPromptTap + 1];
  const double power_from_drop = (at(0) - (at(tap_m) + at(-tap_m)) / 2) / ideal_drop;
  return 2 * image.shape->sharpness() *
         std::clamp(power_from_drop + shape_sigma(image), 0.2 * image.power, image.power);
}

// A step of the oscillators within the window leaves two peaks in one image, and each satellite may be read
// at either.
constexpr double kSigmaOfTwinsM = 100;

double power_beside(const JointImage& image, int taps) {
  return image.shape->value_weights(image.advance_m + taps * image.shape->tap_m()).dot(image.taps);
}

// Two taps from a single peak the power is under a half, even with the worst echoes.
double second_peak_m2(const JointImage& image) {
  constexpr double kMostShoulder = 0.6;
  const double shoulder =
      (std::max(power_beside(image, 2), power_beside(image, -2)) - 2 * shape_sigma(image)) /
      power_beside(image, 0);
  return square(kSigmaOfTwinsM * std::max(shoulder - kMostShoulder, 0.0) / (1 - kMostShoulder));
}

// A pilot's side peaks lie half a chip from its main one. Near the middle of the taps the main peak would
// outshine them from the edge. Further out it is beyond the taps, so any number of such peaks may be side
// peaks.
double side_peak_m2(const JointImage& image) {
  constexpr double kSurelyMainM = 0.12 * gnss::kChipM;
  constexpr double kOpenM = 0.2 * gnss::kChipM;
  constexpr double kSigmaM = 0.25 * gnss::kChipM;
  if (!image.shape->has_side_peaks()) return 0;
  return square(kSigmaM *
                std::clamp((std::abs(image.advance_m) - kSurelyMainM) / (kOpenM - kSurelyMainM), 0.0, 1.0));
}

// An echo that is late and strong enough to move a wide peak far also bends it out of shape. Returns the
// scatter that the misfit of the shape speaks for, which is far more than the venue's usual one in the tail
// of the echoes. Noise bends the peak too, and its part is taken off.
double scatter_by_shape_m2(const JointImage& image) {
  // Under the envelope's worst echoes, the deviation that covers the errors, for a misfit as large as the
  // peak.
  constexpr double kMisfitM = 400;
  // The squared misfit that noise passes in one image of 50, in variances of a tap.
  constexpr double kNoiseMisfit = 9;
  // No peak is read beyond the image's reach, so one device's error never needs more added to its deviation
  // than this.
  constexpr double kMostShareOfReach = 0.2;
  if (image.shape->has_side_peaks()) return 0;
  const Taps& ideal = image.shape->peak();
  const Taps centred = image.shape->shifted(image.taps, image.advance_m);
  const Taps fitted = ideal * (ideal.dot(centred) / ideal.squaredNorm());
  const double noise =
      kNoiseMisfit * (square(image.noise_sigma) * (1 + image.gain * image.power) + image.rounding_variance);
  const double misfit2 = std::max((centred - fitted).squaredNorm() - noise, 0.0) / fitted.squaredNorm();
  return std::min(square(kMisfitM) * misfit2, square(kMostShareOfReach * image.shape->readable_reach_m()));
}

}  // namespace

// Images that are too noisy to show that one by one show it together: they are wider, and have lost power.
double common_second_peak_m2(std::span<const JointImage> images) {
  constexpr double kMostShoulders = 0.68;  // both sides together; 0.62 without echoes
  constexpr double kLeastPower = 0.8;
  // No echoes make them this wide. The power then needs no loss, which earlier steps or fading can hide.
  constexpr double kSureShoulders = 0.78;
  constexpr double kSureSigmas = 2;
  constexpr double kRamp = 0.2;
  // An echo that cancels part of one satellite's signal also widens its peak and lowers its power. A strong
  // image is therefore no surer than this share of its power, and cannot outvote the rest.
  constexpr double kEchoShare = 0.05;
  double shoulders = 0;
  double power = 0;
  double expected = 0;
  double variance = 0;
  for (const JointImage& image : images) {
    if (!image.readable || image.shape->has_side_peaks()) continue;
    const double weight =
        image.expected_power / (square(shape_sigma(image)) + square(kEchoShare * image.expected_power));
    shoulders += weight * (power_beside(image, 2) + power_beside(image, -2));
    power += weight * power_beside(image, 0);
    expected += weight * image.expected_power;
    variance += 2 * square(weight * shape_sigma(image));
  }
  if (!(power > 0)) return 0;
  const auto ramp = [](double excess) { return std::clamp(excess / kRamp, 0.0, 1.0); };
  const double with_loss = ramp(shoulders / power - kMostShoulders) * ramp(kLeastPower - power / expected);
  const double alone = ramp((shoulders - kSureSigmas * std::sqrt(variance)) / power - kSureShoulders);
  return square(kSigmaOfTwinsM * std::max(with_loss, alone));
}

void set_variances(JointImage& image, const SlopeVariance& slope, const Variance& scatter_m2,
                   double twins_m2) {
  const double bend2 = square(curvature(image));
  const double weakness = integrity::weak_peak_factor(image.deflection);
  // Interpolation is less exact towards the ends of the image.
  const double interpolation_m2 = square(0.02 * image.advance_m * image.advance_m / image.shape->tap_m());
  const double two_peaks_m2 = std::max(second_peak_m2(image), twins_m2);
  image.far_out_m2 = std::max(side_peak_m2(image) - two_peaks_m2, 0.0);
  const double shape_m2 = interpolation_m2 + two_peaks_m2 + image.far_out_m2;
  image.noise_m2 = slope.noise * (1 + 3 / square(image.deflection)) / bend2;
  image.echo_margin_m2 = slope.scatter_gain * (scatter_m2.overbound - scatter_m2.expected) / bend2;
  const double worst_scatter_m2 = scatter_m2.overbound + scatter_by_shape_m2(image);
  image.advance_m2 = {
      image.noise_m2 + slope.scatter_gain * scatter_m2.expected / bend2 + shape_m2,
      (slope.noise * square(weakness) + slope.scatter_gain * worst_scatter_m2 + slope.alignment) / bend2 +
          shape_m2};
}

}  // namespace canopy::device
