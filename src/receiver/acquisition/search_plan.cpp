#include "acquisition/search_plan.h"

#include <algorithm>

#include "gnss/signal.h"

namespace canopy::device {
namespace {

constexpr int kBitMs = gnss::signal_of(gnss::System::kGps).symbol_ms;
// 100 ppm either way.
constexpr int kMostSteps = 9000;
// One round covers 3.3 ppm either way. Neighbouring rounds overlap by the spread of a ride's Doppler shifts.
constexpr int kMostQuickSteps = 300;
constexpr int kOverlapSteps = 30;
constexpr std::size_t kMostDecks = 3;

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
  SearchPlan plan{{}, true};
  for (int step = first; step < first + count; ++step) plan.guesses.push_back(guess_at(step, steps, edge_ms));
  return plan;
}

std::vector<Guess> SearchPlanner::every_guess(double limit_hz, int edge_ms) {
  const int steps = std::min(steps_within(limit_hz), kMostQuickSteps);
  std::vector<Guess> guesses;
  for (int step = 0; step < steps; ++step) {
    guesses.push_back(guess_at(step, steps, edge_ms));
    guesses.push_back(guess_at(step, steps, edge_ms - kBitMs / 2));
  }
  return guesses;
}

SearchPlan SearchPlanner::deep(double limit_hz, std::size_t guesses) {
  const int steps = std::min(steps_within(limit_hz), kMostQuickSteps);
  if (std::ranges::find(decks_, steps, &Deck::steps) == decks_.end()) {
    if (decks_.size() == kMostDecks) decks_.erase(decks_.begin());
    decks_.push_back({steps, {}});
  }
  std::vector<Guess>& deck = std::ranges::find(decks_, steps, &Deck::steps)->guesses;
  guesses = std::max(guesses, std::min(guesses * effort_, 2 * static_cast<std::size_t>(steps)));
  SearchPlan plan;
  while (plan.guesses.size() < guesses) {
    if (deck.empty()) {
      deck = every_guess(limit_hz, static_cast<int>(random_() % (kBitMs / 2)));
      std::ranges::shuffle(deck, random_);
    }
    plan.guesses.push_back(deck.back());
    deck.pop_back();
  }
  return plan;
}

}  // namespace canopy::device
