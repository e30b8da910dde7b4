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
  for (std::size_t s = 0; s < sky_.size(); ++s)
    advance_m_ += detector.advance_m(s, detection) / static_cast<double>(sky_.size());
  detection.time_s = std::round(detection.time_s * 1e3) * 1e-3;

  Tuning best;
  const int steps = (doubt_hz_ + kGuessStepHz / 2) / kGuessStepHz;
  for (int step = -steps; step <= steps; ++step) {
    const Tuning tuning = tune(correlator, detection, step * kGuessStepHz);
    if (tuning.power > best.power) best = tuning;
  }
  detection.time_s += best.ms * 1e-3;
  result_ = moved_to(detector.centred(detection, CollectiveDetector::Time::kFixed), best.hz);
}

LocalNs PilotPullIn::measured_at() const { return rough_.local_at(from_s_ + kBlocks * gnss::kBitS / 2); }

std::optional<Reference> PilotPullIn::result_with_tuner(LocalNs since) const {
  if (!result_) return std::nullopt;
  const double elapsed_s = static_cast<double>(measured_at() - since) * 1e-9;
  const double rate = rough_.clock_rate - split_time(advance_m_ / kLightSpeed).rest_m / kLightSpeed / elapsed_s;
  Reference result = *result_;
  const double change = rate - result.clock_rate;
  result.advance_clock(change * result.since_middle_s(measured_at()));
  result.clock_rate = rate;
  result.carrier_offset_hz += change * gnss::kCarrierHz;
  return result;
}

// The code phases were measured in the middle of the blocks, so the clock's rate changes about that instant.
Reference PilotPullIn::moved_to(const Detection& detection, double hz) const {
  Reference result = rough_.moved({detection.position_m.x(), detection.position_m.y(), 0});
  const double rate = hz / gnss::kCarrierHz;
  const double measured_s = from_s_ + kBlocks * gnss::kBitS / 2 - kMiddleS;
  result.advance_clock(detection.time_s + detection.clock_m / kLightSpeed +
                       rate * (measured_s + detection.time_s));
  result.clock_rate += rate;
  return result;
}

PilotPullIn::Tuning PilotPullIn::tune(hal::Correlator& correlator, const Detection& detection, int hz) const {
  const int period_ms = gnss::signal_of(sky_.front().id).tiered_period_ms();
  const int reach_ms = std::min(period_ms / 2, kMostReachMs);
  const int shifts = 2 * reach_ms + 1;
  const Reference reference = moved_to(detection, hz);
  // These are the blocks that were scanned, on the reference's clock.
  const double from_s = reference.since_middle_s(rough_.local_at(from_s_)) + kMiddleS;
  Eigen::ArrayXf powers = Eigen::ArrayXf::Zero(shifts);
  Eigen::ArrayXcf turns = Eigen::ArrayXcf::Zero(shifts);
  for (Satellite satellite : sky_) {
    satellite.pseudorange_m -= satellite.direction.head<2>().dot(detection.position_m);
    std::vector<hal::Replica> replicas;
    for (const BitBlock& block :
         bit_blocks(satellite, reference, from_s, from_s + (kBlocks + 0.5) * gnss::kBitS)) {
      if (block.replica.first_sample + hal::kSamplesPerBlock <= correlator.end_sample())
        replicas.push_back(hal::shifted(block.replica, period_ms - reach_ms));
    }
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
