#include "device/search.h"

#include <algorithm>
#include <utility>

namespace canopy::device {
namespace {

// A 20 ms sum loses 0.6 dB on average between guesses this far apart.
constexpr int kStepHz = 35;
// Covers 10 ppm either way.
constexpr int kMostSteps = 900;
constexpr int kHalfBitMs = 10;
// For each satellite: in a whole quick round, and in one of its guesses.
constexpr double kQuickBlocks = 100;
constexpr double kMostQuickBlocks = 20;

// A round tries about 1e5 cells nearby and 1e10 far away. Each raises a false alarm once in 1,000 rounds.
constexpr double kNearbySigmas = 5.7;
constexpr double kFarawaySigmas = 7.3;
// Two or three strong satellites can make a false detection nearby, which the true one far away must beat.
constexpr double kFarawayLead = 1.2;
// Assistance may be this far off while it claims to be near.
constexpr double kLeastFarawayM = 10'500;
constexpr double kLeastFarawayS = 2.5;

}  // namespace

Reference corrected(const Reference& centre, const Guess& guess, const Detection& detection) {
  Reference result = centre.moved({detection.position_m.x(), detection.position_m.y(), 0});
  result.clock_rate += guess.oscillator_hz / gnss::kCarrierHz;
  // Only whole bits of the time are taken, so that the bit edges stay where the signal was seen.
  const double bits_s = std::round(detection.time_s / gnss::kBitS) * gnss::kBitS;
  result.advance_clock(guess.edge_ms * 1e-3 + bits_s + detection.clock_m / kLightSpeed);
  return result;
}

SearchPlan SearchPlanner::next(double frequency_limit_ppm, bool quick) {
  const double limit_hz = frequency_limit_ppm * 1e-6 * gnss::kCarrierHz;
  const int steps = std::clamp(static_cast<int>(std::ceil(2 * limit_hz / kStepHz - 0.1)), 1, kMostSteps);
  SearchPlan plan{{}, quick};
  const auto guess = [&](int step, int edge_ms) {
    return Guess{(2 * step - steps + 1) * kStepHz / 2, edge_ms};
  };
  if (quick) {
    const auto edge_ms = static_cast<int>(random_() % 20) - kHalfBitMs;
    for (int step = 0; step < steps; ++step) plan.guesses.push_back(guess(step, edge_ms));
    return plan;
  }
  while (plan.guesses.size() < Ballot::kMostLists) {
    if (deck_.empty()) {
      const auto edge_ms = static_cast<int>(random_() % kHalfBitMs);
      for (int step = 0; step < steps; ++step) {
        deck_.push_back(guess(step, edge_ms));
        deck_.push_back(guess(step, edge_ms - kHalfBitMs));
      }
      std::ranges::shuffle(deck_, random_);
    }
    plan.guesses.push_back(deck_.back());
    deck_.pop_back();
  }
  return plan;
}

SearchRound::SearchRound(const Reference& centre, Sky sky, const SearchPlan& plan, const SearchLimits& limits,
                         double from_s, double to_s)
    : sky_(std::move(sky)), limits_(limits), quick_(plan.quick), result_{std::nullopt, {centre, {}}} {
  const auto count = static_cast<double>(plan.guesses.size());
  const double blocks = std::clamp(std::floor(kQuickBlocks / count), 1.0, kMostQuickBlocks);
  const double span_s = std::min(quick_ ? (blocks + 1) * gnss::kBitS : to_s - from_s, to_s - from_s);
  for (const Guess& guess : plan.guesses) {
    // Staggered, so that the work is spread over the second.
    const double start_s = from_s + (to_s - from_s - span_s) * static_cast<double>(trials_.size()) / count;
    const Reference reference = corrected(centre, guess, {});
    trials_.push_back({guess, {}, {}});
    for (const Satellite& satellite : sky_) {
      Lane& lane = trials_.back().lanes.emplace_back();
      for (const BitBlock& block : bit_blocks(satellite, reference, start_s, start_s + span_s))
        lane.replicas.push_back(block.replica);
    }
  }
}

void SearchRound::advance(hal::Correlator& correlator) {
  const std::int64_t last_start = correlator.end_sample() - hal::kSamplesPerBlock;
  for (Trial& trial : trials_) {
    for (std::size_t s = 0; s < trial.lanes.size(); ++s) {
      Lane& lane = trial.lanes[s];
      const std::size_t from = lane.done;
      while (lane.done < lane.replicas.size() && lane.replicas[lane.done].first_sample <= last_start)
        ++lane.done;
      if (lane.done == from) continue;
      trial.profiles.resize(sky_.size());
      correlator.scan(std::span(lane.replicas).subspan(from, lane.done - from), trial.profiles[s]);
    }
    if (std::ranges::all_of(trial.lanes, [](const Lane& lane) { return lane.done == lane.replicas.size(); }))
      judge(trial);
  }
}

void SearchRound::judge(Trial& trial) {
  const std::vector<hal::LagProfile> profiles = std::exchange(trial.profiles, {});
  if (profiles.empty()) return;
  const Collective collective(sky_, profiles, std::max(1.0, static_cast<double>(trial.lanes.front().done)));
  if (!quick_) result_.ballot.lists.push_back({trial.guess, collective.candidates(Ballot::kCandidates)});

  Detection detection = collective.nearby();
  const auto far = collective.faraway(std::max(1.05 * limits_.position_m, kLeastFarawayM),
                                      std::max(limits_.time_s, kLeastFarawayS));
  if (far && far->sigmas > std::max(kFarawaySigmas, detection.sigmas + kFarawayLead)) detection = *far;
  if (const double power = collective.power(detection);
      detection.sigmas > kNearbySigmas && power > best_power_) {
    best_power_ = power;
    result_.found = corrected(result_.ballot.centre, trial.guess, detection);
  }
}

SearchResult SearchRound::finish() {
  for (Trial& trial : trials_) judge(trial);
  return result_;
}

}  // namespace canopy::device
