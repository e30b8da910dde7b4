#include "acquisition/pilot_sweep.h"

namespace canopy::device {
namespace {

// An epoch scans so many blocks of each satellite, which takes about 0.15 s.
constexpr int kBlocksInEpoch = 32;
// The shorter the primary code, the wider the power spreads and the more blocks a guess needs. It gets this
// number over the period in milliseconds, which finds about 38 dB-Hz.
constexpr int kBlocksByPeriodMs = 20;
// A step is this share of the width over which a wrong secondary code spreads the power.
constexpr double kStepShare = 0.7;
// A very strong signal also shows this many steps from its frequency, so a find must beat those guesses.
constexpr int kSidelobeSteps = 4;
// Noise reaches about 7 over all places and times.
constexpr double kSigmas = 7.8;

}  // namespace

PilotSweep::PilotSweep(gnss::System system, double clock_rate, double limit_hz, const FarLimits& limits)
    : system_(system),
      clock_rate_(clock_rate),
      step_hz_(static_cast<int>(kStepShare * 1e3 / gnss::signal_of(system).code_period_ms())),
      blocks_(kBlocksByPeriodMs / gnss::signal_of(system).code_period_ms()),
      limits_(limits) {
  for (auto steps = static_cast<int>(std::ceil(limit_hz / step_hz_)); steps > 0; --steps)
    deck_hz_.insert(deck_hz_.end(), {steps * step_hz_, -steps * step_hz_});
  deck_hz_.push_back(0);
}

void PilotSweep::begin(const Reference& centre, Sky sky, double from_s, double to_s) {
  centre_ = centre;
  centre_.clock_rate = clock_rate_;
  sky_ = highest_satellites(std::move(sky));
  trials_.clear();
  if (sky_.empty()) deck_hz_.clear();
  const int guesses = kBlocksInEpoch / blocks_;
  // Staggered, so that the work is spread over the second.
  const double stagger_s = (to_s - from_s - (blocks_ + 1) * gnss::kBitS) / guesses;
  for (int guess = 0; guess < guesses && !deck_hz_.empty(); ++guess, deck_hz_.pop_back()) {
    Trial trial{deck_hz_.back(), {sky_.size(), gnss::signal_of(system_).code_period_ms()}};
    const Reference reference = corrected(centre_, {trial.oscillator_hz, 0}, {});
    for (std::size_t s = 0; s < sky_.size(); ++s)
      trial.scan.request(s, sky_[s], reference, from_s + guess * stagger_s, blocks_);
    trials_.push_back(std::move(trial));
  }
}

void PilotSweep::advance(hal::Correlator& correlator) {
  while (!trials_.empty() && trials_.front().scan.advance(correlator)) {
    judge(trials_.front());
    trials_.erase(trials_.begin());
  }
}

void PilotSweep::judge(const Trial& trial) {
  const std::vector<hal::LagProfile> profiles = trial.scan.highest();
  const CollectiveDetector detector(sky_, profiles, kPilotLooksInBlock * blocks_);
  const std::optional<Detection> detection = detector.faraway(limits_, kSigmas);
  if (!detection) return;
  const double power = detector.power(*detection);
  if (best_ && power <= best_->power) return;
  const Detection centred = detector.centred(*detection, CollectiveDetector::Time::kFree);
  best_ = {trial.oscillator_hz, corrected(centre_, {trial.oscillator_hz, 0}, centred), power};
}

bool PilotSweep::has_ended() const {
  return std::ranges::none_of(deck_hz_, [&](int hz) {
    return !best_ || std::abs(hz - best_->oscillator_hz) <= kSidelobeSteps * step_hz_;
  });
}

}  // namespace canopy::device
