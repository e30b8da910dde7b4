#include "fusion/joint.h"

#include "base/statistics.h"
#include "fusion/dark.h"
#include "fusion/peak_variance.h"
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

// Wrong peers are a minority, so they can neither forge this nor deny it.
bool is_main_peak(Contributions contributions, std::size_t s, double advance_m) {
  constexpr double kSamePeakM = 0.25 * gnss::kChipM;  // under half of the way to a side peak
  int lead = 0;
  for (const Contribution* contribution : contributions) {
    const ShiftedSlice& slice = contribution->slices[s];
    if (slice.usable)
      lead += slice.main_peak_m && std::abs(*slice.main_peak_m - advance_m) < kSamePeakM ? 1 : -1;
  }
  return lead > 0;
}

JointImage sum_image(Contributions contributions, std::size_t s, Joint& joint) {
  JointImage image = weigh(contributions, s, joint);
  std::complex<float> turn;
  double noise = 0;
  double beside = 0;
  double skew = 0;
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
    const double sigma2 = 1 / double{slice.looks};
    const double added = square(weight) * sigma2;
    noise += added;
    beside += added * (slice.gain - 1) * slice.level;
    skew += added * (slice.gain - 1) * weight * sigma2;
    image.rounding_variance += square(weight * slice.step);
    turn_noise += square(weight) * slice.turn_variance;
    squared_shares += square(weight * slice.level);
  }
  if (noise == 0) return image;
  image.rounding_variance /= 12;
  image.noise_sigma = std::sqrt(noise);
  image.gain = 1 + beside / (noise * image.expected_power);
  image.advance_m = image.shape->find_peak_m(image.taps, image.shape->search_reach_m());
  // Whatever all devices have in common at every tap, such as a weak jammer line, is no signal.
  const double floor = std::max(0.0, image.taps.minCoeff() - image.noise_sigma);
  image.power = image.shape->value_weights(image.advance_m).dot(image.taps) - floor;
  image.deflection =
      image.power / (image.noise_sigma * tail_factor(skew / (noise * image.noise_sigma)) * (1 + floor));
  image.readable = image.deflection >= integrity::kLeastDeflection &&
                   std::abs(image.advance_m) <= image.shape->readable_reach_m();
  image.is_sure = image.deflection >= kSureDeflection;
  image.is_main_peak = image.readable && is_main_peak(contributions, s, image.advance_m);
  const double rad_per_hz = 2 * kPi * kHalfBlockS;
  image.doppler_hz = std::arg(turn) / rad_per_hz;
  image.doppler_hz2 = turn_noise / square(rad_per_hz * std::max(image.power / 2, 1e-6)) +
                      kDopplerScatterHz2 * squared_shares / square(image.expected_power);
  return image;
}

// A faint peak may be the noise of a satellite that is not there, and the bound covers only one such. Faint
// peaks count only if together they are more than noise, and if they are not dwarfed by three others. Real
// ones would vouch for the noise of a hidden satellite, so a dark one needs a sure peak.
void drop_faint(std::vector<JointImage>& images, Contributions contributions) {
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
  // Before a lock, the levels are mostly noise.
  const auto locked = std::ranges::count(contributions, true, &Contribution::has_lock);
  const Darkness dark = 2 * locked > std::ssize(contributions) ? dark_in(images) : Darkness{};
  for (std::size_t s = 0; s < images.size(); ++s)
    images[s].readable &=
        images[s].deflection >= (dark[s] ? kSureDeflection : std::min(least, kSureDeflection));
}

// A slice pulls the peak by the power that it holds, so one that has lost its signal has no share in the fix,
// whatever its level. The level counts only as far as noise hides that power.
double likely_power(const Probe& probe, const ShiftedSlice& slice) {
  const double certainty = slice.looks * square(slice.level);
  const double trust = certainty / (certainty + (1 + 2 * slice.level));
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
  const double bend = 2 * looks * square(level) * shape.sharpness();
  return bend / (1 + gain * level + bend * scatter_m2);
}

PeakProbe::PeakProbe(const JointImage& image)
    : value_(image.shape->value_weights(image.advance_m)),
      slope_(image.shape->slope_weights(image.advance_m)),
      rounding_gain_(image.shape->slice_slope_weights(image.advance_m).squaredNorm() / 12.0) {}

Probe PeakProbe::operator()(const Contribution& contribution, std::size_t satellite) const {
  const ShiftedSlice& slice = contribution.slices[satellite];
  Probe probe;
  probe.power = value_.dot(slice.taps);
  probe.slope = slope_.dot(slice.taps);
  probe.noise_variance =
      2 * slice.shape->sharpness() * std::max(1 + slice.gain * probe.power, 0.5) / slice.looks +
      square(slice.step) * rounding_gain_;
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
  gnss::SystemSet systems = sky.sought;
  for (const Satellite& satellite : sky) systems.insert(satellite.id.system);
  return integrity::venue_limits(systems);
}

Joint join(Contributions contributions, std::size_t satellites, const integrity::VenueLimits& limits) {
  Joint joint;
  joint.weights.resize(contributions.size());
  joint.shares.resize(contributions.size());
  joint.probes.resize(satellites * contributions.size());
  std::vector<SlopeVariance> slopes(satellites);
  std::vector<ScatterMeter> meters(satellites);
  double total_share = 0;
  joint.images.reserve(satellites);
  for (std::size_t s = 0; s < satellites; ++s) joint.images.push_back(sum_image(contributions, s, joint));
  drop_faint(joint.images, contributions);
  for (std::size_t s = 0; s < satellites; ++s) {
    const JointImage& image = joint.images[s];
    if (!image.readable) continue;
    const PeakProbe prober(image);
    const double by_power = 1 / image.power;
    for (std::size_t i = 0; i < contributions.size(); ++i) {
      const Contribution& contribution = *contributions[i];
      if (!contribution.slices[s].usable) continue;
      const Probe& probe = joint.probes[s * contributions.size() + i] = prober(contribution, s);
      const double weight = joint.weights[i][s];
      if (weight == 0) continue;
      const double level = contribution.slices[s].level;
      slopes[s].noise += square(weight) * probe.noise_variance;
      slopes[s].scatter_gain += square(weight) * probe.scatter_gain;
      slopes[s].alignment += square(weight * contribution.alignment.sigma_m) * probe.scatter_gain;
      // The division gives a lone slice a leverage of exactly 1, by which the meter knows that it compared
      // nothing.
      meters[s].add(probe, contribution.slices[s], weight * level / image.expected_power);
      const double share = weight * likely_power(probe, contribution.slices[s]) * by_power;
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
