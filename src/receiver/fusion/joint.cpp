#include "fusion/joint.h"

#include "base/statistics.h"
#include "fusion/scatter.h"

namespace canopy::device {
namespace {

// No device counts for more than this many typical ones.
constexpr double kMostInformationRatio = 4;
// Echoes turn at up to 7 Hz for a walker, and dead reckoning is off by about 1 Hz.
constexpr double kDopplerScatterHz2 = 3 * 3;

double information_of(const Contribution& contribution, std::size_t s) {
  const ShiftedSlice& slice = contribution.slices[s];
  return information(*slice.shape, slice.level, slice.looks,
                     kTypicalScatterM2 + square(contribution.alignment.sigma_m), slice.gain);
}

// An empty image, with the weights of its slices in `joint`.
JointImage weigh(Contributions contributions, std::size_t s, Joint& joint) {
  JointImage image;
  std::vector<double> informations;
  informations.reserve(contributions.size());
  for (std::size_t i = 0; i < contributions.size(); ++i) {
    if (!contributions[i]->slices[s].usable) continue;
    informations.push_back(information_of(*contributions[i], s));
    joint.weights[i][s] = static_cast<float>(informations.back());
  }
  if (informations.empty()) return image;
  image.most_information = kMostInformationRatio * ranked(informations, informations.size() / 2);
  for (std::size_t i = 0; i < contributions.size(); ++i) {
    float& weight = joint.weights[i][s];
    if (weight == 0) continue;
    weight = static_cast<float>(std::min<double>(weight, image.most_information) /
                                contributions[i]->slices[s].level);
    image.total_weight += weight;
  }
  for (auto& weights : joint.weights) weights[s] = static_cast<float>(weights[s] / image.total_weight);
  return image;
}

JointImage sum_image(Contributions contributions, std::size_t s, Joint& joint) {
  JointImage image = weigh(contributions, s, joint);
  std::complex<float> turn;
  double noise = 0;
  double turn_noise = 0;
  double squared_shares = 0;
  for (std::size_t i = 0; i < contributions.size(); ++i) {
    const float weight = joint.weights[i][s];
    if (weight == 0) continue;
    const ShiftedSlice& slice = contributions[i]->slices[s];
    if (noise == 0 || slice.shape->sharpness() > image.shape->sharpness()) image.shape = slice.shape;
    image.taps += weight * slice.taps;
    image.expected_power += weight * slice.level;
    turn += weight * slice.turn;
    noise += square(weight) / slice.looks;
    image.rounding_variance += square(weight * slice.step) / 12;
    turn_noise += square(weight) * slice.turn_variance;
    squared_shares += square(weight * slice.level);
  }
  if (noise == 0) return image;
  image.noise_sigma = std::sqrt(noise);
  image.advance_m = image.shape->find_peak_m(image.taps, image.shape->search_reach_m());
  // Whatever all devices have in common at every tap, such as a weak jammer line, is no signal.
  const double floor = std::max(0.0, image.taps.minCoeff() - image.noise_sigma);
  image.power = image.shape->value_weights(image.advance_m).dot(image.taps) - floor;
  image.deflection = image.power / (image.noise_sigma * (1 + floor));
  image.readable = image.deflection >= integrity::kLeastDeflection &&
                   std::abs(image.advance_m) <= image.shape->readable_reach_m();
  const double rad_per_hz = 2 * kPi * kHalfBlockS;
  image.doppler_hz = std::arg(turn) / rad_per_hz;
  image.doppler_hz2 = turn_noise / square(rad_per_hz * std::max(image.power / 2, 1e-6)) +
                      kDopplerScatterHz2 * squared_shares / square(image.expected_power);
  return image;
}

// A faint peak may be the noise of a satellite that is not there, and the bound covers only one such. Faint
// peaks count only if together they are more than noise, and if they are not dwarfed by three others.
void drop_faint(std::vector<JointImage>& images) {
  constexpr double kFaintShare = 0.2;
  constexpr double kLeastSigmas = 4;
  constexpr std::size_t kClearPeaks = 3;
  std::vector<double> clear;
  std::vector<double> faint;
  for (const JointImage& image : images) {
    if (image.noise_sigma > 0)
      (image.deflection < kSureDeflection ? faint : clear).push_back(image.deflection);
  }
  double least = sigmas_over_noise(faint) < kLeastSigmas ? kSureDeflection : 0;
  if (clear.size() >= kClearPeaks)
    least = std::max(least, kFaintShare * ranked(clear, clear.size() - kClearPeaks));
  for (JointImage& image : images)
    image.readable = image.readable && image.deflection >= std::min(least, kSureDeflection);
}

// The variance of a joint image's slope at its peak, in its parts.
struct SlopeVariance {
  double noise = 0;
  double scatter_gain = 0;
  double alignment = 0;
};

// A peak that is wider than one signal's, because the slices disagree, moves further for the same slope.
double curvature(const JointImage& image) {
  const auto at = [&](double offset_m) {
    return image.shape->value_weights(image.advance_m + offset_m).dot(image.taps);
  };
  const double tap_m = image.shape->tap_m();
  const double ideal_drop = 1 - image.shape->peak()[hal::kPromptTap + 1];
  const double power_from_drop = (at(0) - (at(tap_m) + at(-tap_m)) / 2) / ideal_drop;
  return 2 * image.shape->sharpness() *
         std::clamp(power_from_drop + image.noise_sigma, 0.2 * image.power, image.power);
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
      (std::max(power_beside(image, 2), power_beside(image, -2)) - 2 * image.noise_sigma) /
      power_beside(image, 0);
  return square(kSigmaOfTwinsM * std::max(shoulder - kMostShoulder, 0.0) / (1 - kMostShoulder));
}

// Images that are too noisy to show that one by one show it together: they are wider, and have lost power.
double common_second_peak_m2(std::span<const JointImage> images) {
  constexpr double kMostShoulders = 0.68;  // both sides together; 0.62 without echoes
  constexpr double kLeastPower = 0.8;
  // No echoes make them this wide. The power then needs no loss, which earlier steps or fading can hide.
  constexpr double kSureShoulders = 0.78;
  constexpr double kSureSigmas = 2;
  constexpr double kRamp = 0.2;
  double shoulders = 0;
  double power = 0;
  double expected = 0;
  double variance = 0;
  for (const JointImage& image : images) {
    if (!image.readable || image.shape->has_side_peaks()) continue;
    const double weight = image.expected_power / square(image.noise_sigma);
    shoulders += weight * (power_beside(image, 2) + power_beside(image, -2));
    power += weight * power_beside(image, 0);
    expected += weight * image.expected_power;
    variance += 2 * square(weight * image.noise_sigma);
  }
  if (!(power > 0)) return 0;
  const auto ramp = [](double excess) { return std::clamp(excess / kRamp, 0.0, 1.0); };
  const double with_loss = ramp(shoulders / power - kMostShoulders) * ramp(kLeastPower - power / expected);
  const double alone = ramp((shoulders - kSureSigmas * std::sqrt(variance)) / power - kSureShoulders);
  return square(kSigmaOfTwinsM * std::max(with_loss, alone));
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
      kNoiseMisfit * (square(image.noise_sigma) * (1 + image.power) + image.rounding_variance);
  const double misfit2 = std::max((centred - fitted).squaredNorm() - noise, 0.0) / fitted.squaredNorm();
  return std::min(square(kMisfitM) * misfit2, square(kMostShareOfReach * image.shape->readable_reach_m()));
}

void set_variances(JointImage& image, const SlopeVariance& slope, const Variance& scatter_m2,
                   double twins_m2) {
  const double bend2 = square(curvature(image));
  const double weakness = integrity::weak_peak_factor(image.deflection);
  // Interpolation is less exact towards the ends of the image.
  const double shape_m2 = square(0.02 * image.advance_m * image.advance_m / image.shape->tap_m()) +
                          std::max({second_peak_m2(image), twins_m2, side_peak_m2(image)});
  image.noise_m2 = slope.noise * (1 + 3 / square(image.deflection)) / bend2;
  const double worst_scatter_m2 = scatter_m2.overbound + scatter_by_shape_m2(image);
  image.advance_m2 = {
      image.noise_m2 + slope.scatter_gain * scatter_m2.expected / bend2 + shape_m2,
      (slope.noise * square(weakness) + slope.scatter_gain * worst_scatter_m2 + slope.alignment) / bend2 +
          shape_m2};
}

// A slice pulls the peak by the power that it holds, so one that has lost its signal has no share in the fix,
// whatever its level. The level counts only as far as noise hides that power.
double likely_power(const Probe& probe, const ShiftedSlice& slice) {
  const double trust = 1 / (1 + (1 + 2 * slice.level) / (slice.looks * square(slice.level)));
  return std::max(0.0, slice.level + trust * (probe.power - slice.level));
}

// Without signal, the squared deflection of an image's highest point has about this mean and spread.
constexpr double kNoiseMean = 1.8;
constexpr double kNoiseSigma = 1.9;

// The cap keeps one or two strong satellites from vouching for the rest.
double capped_squares(std::span<const double> deflections) {
  constexpr double kMostDeflection = 4.5;
  double sum = 0;
  for (const double deflection : deflections) sum += square(std::clamp(deflection, 0.0, kMostDeflection));
  return sum;
}

}  // namespace

double sigmas_over_noise(std::span<const double> deflections) {
  const auto count = static_cast<double>(deflections.size());
  return count == 0 ? 0
                    : (capped_squares(deflections) - count * kNoiseMean) / (kNoiseSigma * std::sqrt(count));
}

// A squared deflection is nearly exponential, so this is Chernoff's bound on the tail of a gamma
// distribution.
double log_odds_over_noise(std::span<const double> deflections) {
  const auto count = static_cast<double>(deflections.size());
  const double ratio = capped_squares(deflections) / (count * kNoiseMean);
  return ratio > 1 ? count * (ratio - 1 - std::log(ratio)) : 0;
}

double information(const Shape& shape, double level, double looks, double scatter_m2, double gain) {
  return 1 / ((1 + gain * level) / (2 * looks * square(level) * shape.sharpness()) + scatter_m2);
}

PeakProbe::PeakProbe(const JointImage& image)
    : value_(image.shape->value_weights(image.advance_m)),
      slope_(image.shape->slope_weights(image.advance_m)),
      rounding_gain_(image.shape->slice_slope_weights(image.advance_m).squaredNorm()) {}

Probe PeakProbe::operator()(const Contribution& contribution, std::size_t satellite) const {
  const ShiftedSlice& slice = contribution.slices[satellite];
  Probe probe;
  probe.power = value_.dot(slice.taps);
  probe.slope = slope_.dot(slice.taps);
  probe.noise_variance =
      2 * slice.shape->sharpness() * std::max(1 + slice.gain * probe.power, 0.5) / slice.looks +
      square(slice.step) / 12 * rounding_gain_;
  // Where echoes cancel the direct path, the power falls but their pull on the peak does not.
  const double power = std::max<double>(probe.power, 0);
  const double unfaded = std::max(power, std::min(contribution.peak_power, 4 * power));
  probe.scatter_gain = square(2 * slice.shape->sharpness()) * power * unfaded;
  return probe;
}

double weight_in(const JointImage& image, const Contribution& contribution, std::size_t satellite) {
  const ShiftedSlice& slice = contribution.slices[satellite];
  if (!slice.usable) return 0;
  return std::min(information_of(contribution, satellite), image.most_information) / slice.level /
         image.total_weight;
}

const integrity::VenueLimits& venue_limits(const Sky& sky) {
  gnss::SystemSet systems;
  for (const Satellite& satellite : sky) systems.insert(satellite.id.system);
  return integrity::venue_limits(systems);
}

Joint join(Contributions contributions, std::size_t satellites, const integrity::VenueLimits& limits) {
  Joint joint;
  joint.weights.resize(contributions.size());
  joint.shares.resize(contributions.size());
  std::vector<SlopeVariance> slopes(satellites);
  std::vector<ScatterMeter> meters(satellites);
  double total_share = 0;
  joint.images.reserve(satellites);
  for (std::size_t s = 0; s < satellites; ++s) joint.images.push_back(sum_image(contributions, s, joint));
  drop_faint(joint.images);
  for (std::size_t s = 0; s < satellites; ++s) {
    const JointImage& image = joint.images[s];
    if (!image.readable) continue;
    const PeakProbe prober(image);
    for (std::size_t i = 0; i < contributions.size(); ++i) {
      const double weight = joint.weights[i][s];
      if (weight == 0) continue;
      const Contribution& contribution = *contributions[i];
      const double level = contribution.slices[s].level;
      const Probe probe = prober(contribution, s);
      slopes[s].noise += square(weight) * probe.noise_variance;
      slopes[s].scatter_gain += square(weight) * probe.scatter_gain;
      slopes[s].alignment += square(weight * contribution.alignment.sigma_m) * probe.scatter_gain;
      meters[s].add(probe, contribution.slices[s], weight * level / image.expected_power);
      const double share = weight * likely_power(probe, contribution.slices[s]) / image.power;
      joint.shares[i] += share;
      total_share += share;
    }
  }
  ScatterMeter venue;
  for (const ScatterMeter& meter : meters) venue.add(meter);
  const std::vector<double> splits_m2 = split_variances_m2(meters);
  const Variance scatter_m2 = venue.result(square(limits.echo_scatter_m));
  joint.scatter_m2 = scatter_m2;
  const double twins_m2 = common_second_peak_m2(joint.images);
  for (std::size_t s = 0; s < satellites; ++s) {
    JointImage& image = joint.images[s];
    image.split_m2 = splits_m2[s];
    if (image.readable) set_variances(image, slopes[s], scatter_m2, twins_m2);
  }
  for (double& share : joint.shares) share = total_share > 0 ? share / total_share : 0;
  return joint;
}

}  // namespace canopy::device
