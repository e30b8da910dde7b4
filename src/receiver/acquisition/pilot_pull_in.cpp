#include "acquisition/pilot_pull_in.h"

#include <Eigen/Cholesky>

#include "correlation/main_peaks.h"

namespace canopy::device {
namespace {

// They span a whole period of Galileo's secondary code, so only its true phase keeps all of the power.
constexpr int kBlocks = 5;
// The satellites' motion gives the time within this.
constexpr int kMostReachMs = 150;
constexpr double kSigmas = 5.7;

}  // namespace

PilotPullIn::PilotPullIn(const Reference& rough, Sky sky, int doubt_hz, double from_s)
    : rough_(rough),
      sky_(highest_satellites(std::move(sky))),
      doubt_hz_(doubt_hz),
      from_s_(from_s),
      scan_(sky_.size(), sky_.empty() ? 1 : gnss::signal_of(sky_.front().id).code_period_ms()),
      is_done_(sky_.empty()) {
  for (std::size_t s = 0; s < sky_.size(); ++s) scan_.request(s, sky_[s], rough_, from_s_, kBlocks);
}

void PilotPullIn::advance(hal::Correlator& correlator) {
  if (is_done_ || !scan_.advance(correlator)) return;
  is_done_ = true;
  const std::vector<hal::LagProfile> profiles = scan_.highest();
  const CollectiveDetector detector(sky_, profiles, kPilotLooksInBlock * kBlocks);
  Detection detection = detector.nearby();
  if (detection.sigmas < kSigmas) return;
  detection = detector.centred(detection, CollectiveDetector::Time::kFree);
  detection.time_s = std::round(detection.time_s * 1e3) * 1e-3;

  Tuning best;
  const int steps = (doubt_hz_ + kGuessStepHz / 2) / kGuessStepHz;
  for (int step = -steps; step <= steps; ++step) {
    const Tuning tuning = tune(correlator, detection, step * kGuessStepHz);
    if (tuning.power > best.power) best = tuning;
  }
  detection.time_s += best.ms * 1e-3;
  detection =
      on_main_peaks(correlator, detector.centred(detection, CollectiveDetector::Time::kFixed), best.hz);
  for (std::size_t s = 0; s < sky_.size(); ++s)
    advance_m_ += detector.advance_m(s, detection) / static_cast<double>(sky_.size());
  result_ = moved_to(detection, best.hz);
}

LocalNs PilotPullIn::measured_at() const { return rough_.local_at(from_s_ + kBlocks * gnss::kBitS / 2); }

std::optional<Reference> PilotPullIn::result_with_tuner(LocalNs since) const {
  if (!result_) return std::nullopt;
  const double elapsed_s = static_cast<double>(measured_at() - since) * 1e-9;
  const double rate =
      rough_.clock_rate - split_time(advance_m_ / kLightSpeed).rest_m / kLightSpeed / elapsed_s;
  Reference result = *result_;
  const double change = rate - result.clock_rate;
  result.advance_clock(change * result.since_middle_s(measured_at()));
  result.clock_rate = rate;
  result.carrier_offset_hz += change * gnss::kCarrierHz;
  return result;
}

// The code phases were measured in the middle of the blocks, so the clock's rate changes about that instant.
Reference PilotPullIn::moved_to(const Detection& detection, double hz) const {
  Reference result = rough_.moved({detection.position_m.x(), detection.position_m.y(), detection.up_m});
  const double rate = hz / gnss::kCarrierHz;
  const double measured_s = from_s_ + kBlocks * gnss::kBitS / 2 - kMiddleS;
  result.advance_clock(detection.time_s + detection.clock_m / kLightSpeed +
                       rate * (measured_s + detection.time_s));
  result.clock_rate += rate;
  return result;
}

// The blocks that were scanned, as they are at a detection.
std::vector<hal::Replica> PilotPullIn::blocks_of(Satellite satellite, const Detection& detection, double hz,
                                                 std::int64_t end_sample) const {
  const Reference reference = moved_to(detection, hz);
  const double from_s = reference.since_middle_s(rough_.local_at(from_s_)) + kMiddleS;
  satellite.pseudorange_m -=
      satellite.direction.head<2>().dot(detection.position_m) + satellite.direction.z() * detection.up_m;
  std::vector<hal::Replica> replicas;
  for (const BitBlock& block :
       bit_blocks(satellite, reference, from_s, from_s + (kBlocks + 0.5) * gnss::kBitS)) {
    if (block.replica.first_sample + hal::kSamplesPerBlock <= end_sample) replicas.push_back(block.replica);
  }
  return replicas;
}

// A scan's lags are as far apart as a pilot's peaks, so their centroids can all be 80 m off. The scan also
// leaves the height as it was.
Detection PilotPullIn::on_main_peaks(hal::Correlator& correlator, Detection detection, double hz) const {
  constexpr double kPeakM = 20;
  constexpr double kDetectionM = 200;
  constexpr int kPasses = 4;
  std::vector<double> advances_m;
  for (const Satellite& satellite : sky_)
    advances_m.push_back(
        peak_advance_m(wide_power(correlator, blocks_of(satellite, detection, hz, correlator.end_sample()))));
  Eigen::Vector4d state = Eigen::Vector4d::Zero();
  for (int pass = 0; pass < kPasses; ++pass) {
    Eigen::Matrix4d normal = square(kPeakM / kDetectionM) * Eigen::Matrix4d::Identity();
    Eigen::Vector4d right = Eigen::Vector4d::Zero();
    for (std::size_t s = 0; s < sky_.size(); ++s) {
      const Eigen::Vector4d gradient = (Eigen::Vector4d() << sky_[s].direction, 1).finished();
      // A hidden satellite's peak is noise, so large residuals lose weight.
      const double weight = pass == 0 ? 1 : 1 / (1 + square((advances_m[s] - gradient.dot(state)) / kPeakM));
      normal += weight * gradient * gradient.transpose();
      right += weight * gradient * advances_m[s];
    }
    state = normal.llt().solve(right);
  }
  detection.position_m += state.head<2>();
  detection.up_m += state[2];
  detection.clock_m += state[3];
  return detection;
}

PilotPullIn::Tuning PilotPullIn::tune(hal::Correlator& correlator, const Detection& detection, int hz) const {
  const int period_ms = gnss::signal_of(sky_.front().id).tiered_period_ms();
  const int reach_ms = std::min(period_ms / 2, kMostReachMs);
  const int shifts = 2 * reach_ms + 1;
  Eigen::ArrayXf powers = Eigen::ArrayXf::Zero(shifts);
  Eigen::ArrayXcf turns = Eigen::ArrayXcf::Zero(shifts);
  for (const Satellite& satellite : sky_) {
    std::vector<hal::Replica> replicas = blocks_of(satellite, detection, hz, correlator.end_sample());
    for (hal::Replica& replica : replicas) replica = hal::shifted(replica, period_ms - reach_ms);
    Eigen::ArrayXXcf prompts(shifts, std::ssize(replicas));
    std::vector<float> fills(replicas.size());
    correlator.correlate_shifts(replicas, shifts, {prompts.data(), static_cast<std::size_t>(prompts.size())},
                                fills);
    powers += prompts.abs2().rowwise().sum();
    for (Eigen::Index b = 1; b < prompts.cols(); ++b)
      turns += prompts.col(b) * prompts.col(b - 1).conjugate();
  }
  int shift = 0;
  const double power = powers.maxCoeff(&shift);
  const double offset_hz = std::arg(turns[shift]) / (2 * kPi * gnss::kBitS);
  return {shift - reach_ms, hz - offset_hz, power};
}

}  // namespace canopy::device
