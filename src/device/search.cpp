#include "device/search.h"

#include <algorithm>

namespace canopy::device {
namespace {

// A 20 ms sum loses 0.6 dB on average between guesses this far apart.
constexpr int kStepHz = 35;
constexpr int kMostSteps = 900;
constexpr int kHalfBitMs = 10;
constexpr std::size_t kQuickGuesses = 10;
constexpr double kQuickSpanS = 0.22;

// A round tries about 1e5 cells nearby and 1e10 far away. Each raises a false alarm once in 1,000 rounds.
constexpr double kNearbySigmas = 5.7;
constexpr double kFarawaySigmas = 7.3;
// Two or three strong satellites can make a false detection nearby, which the true one far away must beat.
constexpr double kFarawayLead = 1.2;
// Assistance may be this far off while it claims to be near.
constexpr double kLeastFarawayM = 10'500;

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
  const int steps = std::clamp(static_cast<int>(std::ceil(2 * limit_hz / kStepHz - 0.1)), 1, 2 * kMostSteps);
  SearchPlan plan{{}, quick};
  const auto guess = [&](int step, int edge_ms) {
    return Guess{(2 * step - steps + 1) * kStepHz / 2, edge_ms};
  };
  if (quick && static_cast<std::size_t>(steps) <= kQuickGuesses) {
    const auto edge_ms = static_cast<int>(random_() % 20) - kHalfBitMs;
    for (int step = 0; step < steps; ++step) plan.guesses.push_back(guess(step, edge_ms));
    return plan;
  }
  while (plan.guesses.size() < (quick ? kQuickGuesses : Ballot::kMostLists)) {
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

SearchRound::SearchRound(const Reference& centre, Sky sky, SearchPlan plan, double to_s)
    : centre_(centre), sky_(std::move(sky)), plan_(std::move(plan)) {
  const auto count = static_cast<double>(plan_.guesses.size());
  const double span_s = plan_.quick ? kQuickSpanS : to_s;
  for (std::size_t g = 0; g < plan_.guesses.size(); ++g) {
    // Staggered, so that the work is spread over the second.
    const double from_s = (to_s - span_s) * static_cast<double>(g) / count;
    const Reference reference = corrected(centre, plan_.guesses[g], {});
    for (const Satellite& satellite : sky_) {
      Lane& lane = lanes_.emplace_back();
      for (const BitBlock& block : bit_blocks(satellite, reference, from_s, from_s + span_s)) {
        lane.replicas.push_back(block.replica);
      }
    }
  }
  profiles_.resize(lanes_.size());
}

void SearchRound::advance(hal::Correlator& correlator) {
  const std::int64_t last_start = correlator.end_sample() - hal::kSamplesPerBlock;
  for (std::size_t i = 0; i < lanes_.size(); ++i) {
    Lane& lane = lanes_[i];
    const std::size_t from = lane.done;
    while (lane.done < lane.replicas.size() && lane.replicas[lane.done].first_sample <= last_start)
      ++lane.done;
    if (lane.done > from)
      correlator.scan(std::span(lane.replicas).subspan(from, lane.done - from), profiles_[i]);
  }
}

SearchResult SearchRound::finish(const SearchLimits& limits) const {
  SearchResult result{std::nullopt, {centre_, {}}};
  double best_power = 0;
  for (std::size_t g = 0; g < plan_.guesses.size() && !sky_.empty(); ++g) {
    const std::size_t blocks = lanes_[g * sky_.size()].done;
    if (blocks == 0) continue;
    const Collective collective(sky_, std::span(profiles_).subspan(g * sky_.size(), sky_.size()),
                                static_cast<double>(blocks));
    if (!plan_.quick)
      result.ballot.lists.push_back({plan_.guesses[g], collective.candidates(Ballot::kCandidates)});

    Detection detection = collective.nearby();
    const auto far = collective.faraway(std::max(1.05 * limits.position_m, kLeastFarawayM), limits.time_s);
    if (far && far->sigmas > std::max(kFarawaySigmas, detection.sigmas + kFarawayLead)) detection = *far;
    if (const double power = collective.power(detection);
        detection.sigmas > kNearbySigmas && power > best_power) {
      best_power = power;
      result.found = corrected(centre_, plan_.guesses[g], detection);
    }
  }
  return result;
}

}  // namespace canopy::device
