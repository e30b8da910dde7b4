#include "acquisition/cold_search.h"

#include <algorithm>
#include <utility>

namespace canopy::device {
namespace {

// For each satellite: in a whole quick round, and in one of its guesses.
constexpr double kQuickBlocks = 170;
constexpr double kMostQuickBlocks = 20;

// A round tries about 1e5 cells nearby and 1e10 to 1e11 far away. Noise passes the first once in 1,000
// rounds, and the second far less often, since a false time holds up a whole cluster.
constexpr double kNearbySigmas = 5.7;
constexpr double kFarawaySigmas = 7.8;
constexpr double kEagerSigmas = 4.8;  // once in three rounds
// Two or three strong satellites can make a false detection nearby, which the true one far away must beat.
constexpr double kFarawayLead = 1.2;
// Slower than this, one guess of the frequency shows most satellites.
constexpr double kLeastMotionMS = 8;
// Each satellite's best frequency holds more power than a common one even at rest, above all where blocks
// straddle the edges of the bits.
constexpr double kMotionLead = 1.5;

}  // namespace

Reference corrected(const Reference& centre, const Guess& guess, const Detection& detection) {
  Reference result = centre.moved({detection.position_m.x(), detection.position_m.y(), 0});
  result.clock_rate += guess.oscillator_hz / gnss::kCarrierHz;
  // Only whole bits of the time are taken, so that the bit edges stay where the signal was seen.
  const double bits_s = std::round(detection.time_s / gnss::kBitS) * gnss::kBitS;
  result.advance_clock(guess.edge_ms * 1e-3 + bits_s + detection.clock_m / kLightSpeed);
  return result;
}

SearchRound::SearchRound(const Reference& centre, Sky sky, const SearchPlan& plan, const SearchLimits& limits,
                         double from_s, double to_s)
    : sky_(std::move(sky)), limits_(limits), quick_(plan.quick), result_{std::nullopt, 0, {centre, {}}} {
  const auto count = static_cast<double>(plan.guesses.size());
  const double blocks = std::clamp(std::floor(kQuickBlocks / count), 1.0, kMostQuickBlocks);
  const double span_s = std::min(quick_ ? (blocks + 1) * gnss::kBitS : to_s - from_s, to_s - from_s);
  for (const Guess& guess : plan.guesses) {
    // Staggered, so that the work is spread over the second.
    const double start_s = from_s + (to_s - from_s - span_s) * static_cast<double>(trials_.size()) / count;
    trials_.push_back({guess, {corrected(centre, guess, {}), sky_, start_s, start_s + span_s}, {}});
  }
}

void SearchRound::advance(hal::Correlator& correlator) {
  for (Trial& trial : trials_) {
    trial.scan.advance(correlator, trial.profiles);
    if (trial.scan.is_done()) judge(trial);
  }
}

std::optional<Detection> SearchRound::detect(const CollectiveDetector& detector) const {
  const Detection near = detector.nearby();
  auto far = detector.faraway(limits_.position_m, limits_.time_s);
  if (far && far->sigmas > std::max(kFarawaySigmas, near.sigmas + kFarawayLead)) return far;
  return near.sigmas > (limits_.eager ? kEagerSigmas : kNearbySigmas) ? std::optional(near) : std::nullopt;
}

void SearchRound::judge(Trial& trial) {
  const std::vector<hal::LagProfile> profiles = std::exchange(trial.profiles, {});
  if (profiles.empty()) return;
  blocks_ = std::max(1.0, trial.scan.blocks());
  const CollectiveDetector detector(sky_, profiles, blocks_);
  if (quick_) {
    peaks_.add(profiles, trial.guess.oscillator_hz);
  } else {
    result_.shortlist.lists.push_back({trial.guess, detector.candidates(Shortlist::kCandidates)});
  }
  const std::optional<Detection> detection = detect(detector);
  if (!detection || detector.power(*detection) <= best_power_) return;
  best_power_ = detector.power(*detection);
  result_.found = corrected(result_.shortlist.centre, trial.guess, *detection);
  result_.sigmas = detection->sigmas;
}

void SearchRound::judge_motion() {
  const CollectiveDetector detector(sky_, peaks_.profiles(), blocks_);
  const std::optional<Detection> detection = detect(detector);
  const auto motion = detection ? peaks_.fit(sky_, detector, *detection, blocks_) : std::nullopt;
  if (!motion || motion->power <= kMotionLead * best_power_ || motion->velocity_m_s.norm() < kLeastMotionMS)
    return;
  const Guess guess{static_cast<int>(std::lround(motion->oscillator_hz)), trials_.front().guess.edge_ms};
  result_.found = corrected(result_.shortlist.centre, guess, *detection);
  result_.found->velocity_m_s += motion->velocity_m_s;
  result_.sigmas = detection->sigmas;
}

SearchResult SearchRound::finish() {
  for (Trial& trial : trials_) judge(trial);
  if (!peaks_.profiles().empty()) judge_motion();
  return result_;
}

}  // namespace canopy::device
