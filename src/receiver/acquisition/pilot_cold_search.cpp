#include "acquisition/pilot_cold_search.h"

#include <utility>

#include "correlation/time_vote.h"

namespace canopy::device {
namespace {

// An epoch scans so many blocks of each of the highest satellites, which takes about 0.1 s.
constexpr std::size_t kSatellites = 8;
constexpr int kBlocksInEpoch = 5;
// Each pass over the frequencies is so much deeper than the last. The deepest finds 16 dB-Hz, and is as long
// as the code stays in its lag at the worst guess.
constexpr int kDepthFactor = 3;
constexpr int kMostDepth = 81;
constexpr int kMostShifts = 63;
// Noise passes this once in 1,000 trials of 2e6 cells.
constexpr double kSigmas = 6.2;
// A lag is the mean of two powers.
constexpr double kLooksInBlock = 2;

}  // namespace

PilotColdSearch::PilotColdSearch(std::uint64_t entropy, bool in_cluster)
    : random_(entropy), planner_(random_()), depth_(1) {
  while (in_cluster && depth_ < kMostDepth && random_() % 4 != 0) depth_ *= kDepthFactor;
}

void PilotColdSearch::start_trial(Epoch epoch, const Sky& sky, double limit_hz, double limit_s) {
  const int reach_ms = static_cast<int>(std::min(limit_s * 1e3, double{kTimeReachMs})) + 1;
  const int shifts = std::min(2 * reach_ms + 1, kMostShifts);
  if (deck_.empty()) {
    if (std::exchange(extend_, true)) depth_ = depth_ < kMostDepth ? depth_ * kDepthFactor : 1;
    for (const Guess& guess : planner_.quick(limit_hz).guesses) {
      for (int first_ms = -reach_ms; first_ms <= reach_ms; first_ms += shifts)
        deck_.push_back({guess.oscillator_hz, first_ms});
    }
    std::ranges::shuffle(deck_, random_);
  }
  Trial& trial = trials_.emplace_back();
  trial.guess = deck_.back();
  deck_.pop_back();
  trial.since = epoch;
  trial.depth = depth_;
  trial.sky = sky;
  std::ranges::sort(trial.sky, std::greater{},
                    [](const Satellite& satellite) { return satellite.direction.z(); });
  trial.sky.resize(std::min(sky.size(), kSatellites));
  trial.profiles.assign(trial.sky.size(), std::vector<hal::LagProfile>(shifts));
}

void PilotColdSearch::begin(const Reference& centre, Sky sky, double limit_hz, double limit_s, double from_s,
                            double to_s) {
  int blocks_left = sky.empty() ? 0 : kBlocksInEpoch;
  for (std::size_t t = 0; blocks_left > 0; ++t) {
    if (t == trials_.size() && best_ && deck_.empty()) break;
    if (t == trials_.size()) start_trial(centre.epoch, sky, limit_hz, limit_s);
    Trial& trial = trials_[t];
    trial.reference = corrected(centre, trial.guess, {});
    trial.reference.advance_clock(static_cast<double>(trial.since - centre.epoch) *
                                  trial.guess.oscillator_hz / gnss::kCarrierHz);
    const int blocks = std::min(blocks_left, trial.depth - trial.blocks);
    const double start_s =
        from_s + (to_s - from_s) * (kBlocksInEpoch - blocks_left + 1) / (kBlocksInEpoch + 2);
    trial.waiting.assign(trial.sky.size(), {});
    for (std::size_t s = 0; s < trial.sky.size(); ++s) {
      const auto now = std::ranges::find(sky, trial.sky[s].id, &Satellite::id);
      if (now == sky.end()) continue;
      trial.sky[s] = *now;
      for (const BitBlock& block :
           bit_blocks(*now, trial.reference, start_s, start_s + (blocks + 0.5) * gnss::kBitS))
        trial.waiting[s].push_back(block.replica);
    }
    trial.blocks += blocks;
    blocks_left -= blocks;
  }
}

void PilotColdSearch::advance(hal::Correlator& correlator) {
  const std::int64_t last_start = correlator.end_sample() - hal::kSamplesPerBlock;
  for (Trial& trial : trials_) {
    for (std::size_t s = 0; s < trial.waiting.size(); ++s) {
      if (trial.waiting[s].empty() || trial.waiting[s].back().first_sample > last_start) continue;
      correlator.scan_shifts(trial.waiting[s], trial.profiles[s]);
      trial.waiting[s].clear();
    }
  }
}

std::optional<PilotColdSearch::Find> PilotColdSearch::judge(const Trial& trial) const {
  constexpr double kMsM = kLightSpeed * 1e-3;
  std::optional<Find> found;
  std::vector<hal::LagProfile> profiles(trial.sky.size());
  for (std::size_t ms = 0; ms < trial.profiles.front().size(); ++ms) {
    for (std::size_t s = 0; s < profiles.size(); ++s) profiles[s] = trial.profiles[s][ms];
    const CollectiveDetector detector(trial.sky, profiles, kLooksInBlock * trial.blocks);
    Detection detection = detector.nearby();
    if (detection.sigmas < kSigmas || (found && detector.power(detection) <= found->power)) continue;
    const double power = detector.power(detection);
    detection.clock_m += (static_cast<double>(ms) + (detection.clock_m < 0 ? 1 : 0)) * kMsM;
    found = {corrected(trial.reference, {}, detection), power};
  }
  return found;
}

// Off its frequency, a strong pilot shows best at a wrong time, whose secondary code makes up for the offset.
void PilotColdSearch::try_neighbours(const Trial& trial) {
  constexpr int kSteps = 4;
  deck_.clear();
  for (int step = -kSteps; step <= kSteps; ++step) {
    if (step != 0) deck_.push_back({trial.guess.oscillator_hz + step * kGuessStepHz, trial.guess.edge_ms});
  }
  depth_ = std::min(trial.depth, kDepthFactor);
  extend_ = false;
}

std::optional<Reference> PilotColdSearch::finish() {
  // A weaker pilot has no such sidelobes above the noise.
  constexpr double kStrongPower = 0.5;
  const bool had_find = best_.has_value();
  for (const Trial& trial : trials_) {
    const std::optional<Find> found = trial.blocks == trial.depth ? judge(trial) : std::nullopt;
    if (!found || (best_ && found->power <= best_->power)) continue;
    if (!best_ && found->power > kStrongPower) try_neighbours(trial);
    best_ = found;
  }
  std::erase_if(trials_,
                [&](const Trial& trial) { return trial.blocks == trial.depth || (best_ && !had_find); });
  if (!best_ || (best_->power > kStrongPower && !(deck_.empty() && trials_.empty()))) return std::nullopt;
  const Reference found = best_->reference;
  best_.reset();
  return found;
}

}  // namespace canopy::device
