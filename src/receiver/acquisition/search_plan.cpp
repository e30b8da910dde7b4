#include "acquisition/search_plan.h"

#include <algorithm>
#include <map>
#include <utility>

#include "gnss/signal.h"

namespace canopy::device {
namespace {

constexpr int kBitMs = gnss::signal_of(gnss::System::kGps).symbol_ms;
// 100 ppm either way.
constexpr int kMostSteps = 9000;
// One round covers 3.3 ppm either way. Neighbouring rounds overlap by the spread of a ride's Doppler shifts.
constexpr int kMostQuickSteps = 300;
constexpr int kOverlapSteps = 30;
constexpr std::size_t kMostDecks = 4;
// For each satellite: in a whole quick round, and in one of its guesses.
constexpr int kQuickBlocks = 300;
constexpr int kMostQuickBlocks = 20;

int steps_within(double limit_hz) {
  return static_cast<int>(std::clamp(std::ceil(2 * limit_hz / kGuessStepHz - 0.1), 1.0, double{kMostSteps}));
}

Guess guess_at(int step, int steps, int edge_ms) {
  return {(2 * step - steps + 1) * kGuessStepHz / 2, edge_ms};
}

}  // namespace

bool SearchPlanner::is_too_wide_for_deep(double limit_hz) { return steps_within(limit_hz) > kMostQuickSteps; }

SearchPlan SearchPlanner::quick(double limit_hz) {
  const int steps = steps_within(limit_hz);
  const int count = std::min(steps, kMostQuickSteps);
  constexpr int kStride = kMostQuickSteps - kOverlapSteps;
  const int sides = ((steps - count) / 2 + kStride - 1) / kStride;
  const int part = sweeps_++ % (2 * sides + 1);
  const int strides = part % 2 == 0 ? -part / 2 : (part + 1) / 2;
  const int first = std::clamp((steps - count) / 2 + strides * kStride, 0, steps - count);
  const auto edge_ms = static_cast<int>(random_() % kBitMs) - kBitMs / 2;
  SearchPlan plan{{}, std::clamp(kQuickBlocks / count, 1, kMostQuickBlocks), true};
  for (int step = first; step < first + count; ++step) plan.guesses.push_back(guess_at(step, steps, edge_ms));
  return plan;
}

std::vector<Guess> SearchPlanner::every_guess(double limit_hz, int edge_ms) {
  const int steps = std::min(steps_within(limit_hz), kMostQuickSteps);
  std::vector<Guess> guesses;
  for (int step = 0; step < steps; ++step) {
    const int hz = guess_at(step, steps, 0).oscillator_hz;
    guesses.push_back({hz - kGuessStepHz / 4, edge_ms});
    guesses.push_back({hz + kGuessStepHz / 4, edge_ms - kBitMs / 2});
  }
  return guesses;
}

int SearchPlanner::guesses_within(double limit_hz) {
  return 2 * std::min(steps_within(limit_hz), kMostQuickSteps);
}

SearchPlan SearchPlanner::bank(double limit_hz) {
  const int steps = steps_within(limit_hz);
  SearchPlan plan;
  for (int step = 0; step < steps; ++step)
    plan.guesses.push_back({guess_at(0, steps, 0).oscillator_hz + step * kGuessStepHz});
  return plan;
}

// The error is the sum of several, so its density falls about linearly towards the limit. Searchers that do
// not coordinate find it soonest if each draws by the root of that density.
std::vector<Guess> SearchPlanner::shuffled(double limit_hz) {
  std::multimap<double, Guess, std::greater<>> order;
  for (const Guess& guess : every_guess(limit_hz, static_cast<int>(random_() % (kBitMs / 2)))) {
    const double density = 1 - std::abs(guess.oscillator_hz) / (limit_hz + 2 * kGuessStepHz);
    order.emplace(std::exponential_distribution<>(std::sqrt(density))(random_), guess);
  }
  std::vector<Guess> guesses(order.size());
  std::ranges::transform(order, guesses.begin(), [](const auto& each) { return each.second; });
  return guesses;
}

SearchPlan SearchPlanner::deep(double limit_hz, std::size_t guesses, int blocks) {
  const int steps = guesses_within(limit_hz) / 2;
  const auto is_wanted = [&](const Deck& deck) { return deck.steps == steps && deck.blocks == blocks; };
  if (std::ranges::none_of(decks_, is_wanted)) {
    if (decks_.size() == kMostDecks) decks_.erase(decks_.begin());
    decks_.push_back({steps, blocks, {}});
  }
  // The deck that was used last is dropped last.
  const auto wanted = std::ranges::find_if(decks_, is_wanted);
  std::rotate(wanted, wanted + 1, decks_.end());
  std::vector<Guess>& deck = decks_.back().guesses;
  // A round that has room for every guess takes each once.
  if (std::cmp_greater_equal(guesses, 2 * steps)) return {shuffled(limit_hz), blocks};
  SearchPlan plan{{}, blocks};
  while (plan.guesses.size() < guesses) {
    if (deck.empty()) deck = shuffled(limit_hz);
    plan.guesses.push_back(deck.back());
    deck.pop_back();
  }
  return plan;
}

}  // namespace canopy::device
