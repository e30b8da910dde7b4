#include "acquisition/pilot_cold_search.h"

#include <utility>

#include "correlation/time_vote.h"

namespace canopy::device {
namespace {

// An epoch scans so many blocks of each of the highest satellites, which takes about 0.1 s.
constexpr int kBlocksInEpoch = 5;
// Each pass over the frequencies is so much deeper than the last. The deepest finds 16 dB-Hz, and is as long
// as the code stays in its lag at the worst guess.
constexpr int kDepthFactor = 3;
constexpr int kMostDepth = 81;
constexpr int kMostShifts = 63;
// Noise passes this once in 1,000 trials of 2e6 cells.
constexpr double kSigmas = 6.2;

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
  const Sky highest = highest_satellites(sky);
  trials_.push_back({deck_.back(), epoch, 0, depth_, {}, highest, {highest.size(), shifts}});
  deck_.pop_back();
}

void PilotColdSearch::begin(const Reference& centre, Sky sky, double limit_hz, double limit_s, double from_s,
                            double to_s) {
  int blocks_left = sky.empty() ? 0 : kBlocksInEpoch;
  for (std::size_t t = 0; blocks_left > 0; ++t) {
    if (t == trials_.size()) start_trial(centre.epoch, sky, limit_hz, limit_s);
    Trial& trial = trials_[t];
    trial.reference = corrected(centre, trial.guess, {});
    trial.reference.advance_clock(static_cast<double>(trial.since - centre.epoch) *
                                  trial.guess.oscillator_hz / gnss::kCarrierHz);
    const int blocks = std::min(blocks_left, trial.depth - trial.blocks);
    const double start_s =
        from_s + (to_s - from_s) * (kBlocksInEpoch - blocks_left + 1) / (kBlocksInEpoch + 2);
    for (std::size_t s = 0; s < trial.sky.size(); ++s) {
      const auto now = std::ranges::find(sky, trial.sky[s].id, &Satellite::id);
      if (now == sky.end()) continue;
      trial.sky[s] = *now;
      trial.scan.request(s, *now, trial.reference, start_s, blocks);
    }
    trial.blocks += blocks;
    blocks_left -= blocks;
  }
}

void PilotColdSearch::advance(hal::Correlator& correlator) {
  for (Trial& trial : trials_) trial.scan.advance(correlator);
}

std::optional<PilotColdSearch::Find> PilotColdSearch::judge(const Trial& trial) {
  constexpr double kMsM = kLightSpeed * 1e-3;
  std::optional<Find> found;
  for (int ms = 0; ms < trial.scan.shifts(); ++ms) {
    const std::vector<hal::LagProfile> profiles = trial.scan.at(ms);
    const CollectiveDetector detector(trial.sky, profiles, kPilotLooksInBlock * trial.blocks);
    Detection detection = detector.nearby();
    if (detection.sigmas < kSigmas || (found && detector.power(detection) <= found->power)) continue;
    const double power = detector.power(detection);
    detection.clock_m += (ms + (detection.clock_m < 0 ? 1 : 0)) * kMsM;
    found = {corrected(trial.reference, {}, detection), power};
  }
  return found;
}

std::optional<PilotColdSearch::Find> PilotColdSearch::finish() {
  std::optional<Find> best;
  for (const Trial& trial : trials_) {
    const std::optional<Find> found = trial.blocks == trial.depth ? judge(trial) : std::nullopt;
    if (found && (!best || found->power > best->power)) best = found;
  }
  std::erase_if(trials_, [&](const Trial& trial) { return best || trial.blocks == trial.depth; });
  return best;
}

}  // namespace canopy::device
