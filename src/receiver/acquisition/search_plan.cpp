#include "acquisition/search_plan.h"

#include <algorithm>
#include <map>
#include <utility>

#include "gnss/signal.h"
#include "hal/shared_spectrum.h"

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
// The steps in a kilohertz. The last is a short one.
constexpr int kCombs = (hal::kBinHz + kGuessStepHz - 1) / kGuessStepHz;
// A comb that reaches further than this is dealt in two parts, so that the likelier teeth can come first.
constexpr int kWholeCombHz = 3 * hal::kBinHz;

int steps_within(double limit_hz) {
  return static_cast<int>(std::clamp(std::ceil(2 * limit_hz / kGuessStepHz - 0.1), 1.0, double{kMostSteps}));
}

Guess guess_at(int step, int steps, int edge_ms) {
  return {(2 * step - steps + 1) * kGuessStepHz / 2, edge_ms};
}

// Those of the guesses whole kilohertz from `guess` that lie between two frequencies.
std::vector<Guess> comb_of(Guess guess, int least_hz, int most_hz) {
  std::vector<Guess> teeth;
  for (guess.oscillator_hz -= (guess.oscillator_hz - least_hz) / hal::kBinHz * hal::kBinHz;
       guess.oscillator_hz <= most_hz; guess.oscillator_hz += hal::kBinHz)
    teeth.push_back(guess);
  return teeth;
}

}  // namespace

bool is_same_comb(const Guess& a, const Guess& b) {
  return a.edge_ms == b.edge_ms && a.is_tuners == b.is_tuners && a.oscillator_hz != b.oscillator_hz &&
         (a.oscillator_hz - b.oscillator_hz) % hal::kBinHz == 0;
}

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
  const int most_hz = guess_at(first + count - 1, steps, 0).oscillator_hz + kGuessStepHz / 2;
  for (int step = first; step < first + std::min(count, kCombs); ++step) {
    const Guess lowest = guess_at(step, steps, edge_ms);
    std::ranges::copy(comb_of(lowest, lowest.oscillator_hz, most_hz), std::back_inserter(plan.guesses));
  }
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
  const int most_hz = (guesses_within(limit_hz) / 2 + 1) * kGuessStepHz / 2 - kGuessStepHz / 4;
  const auto is_inner = [&](const Guess& tooth) {
    return most_hz < kWholeCombHz || 2 * std::abs(tooth.oscillator_hz) < most_hz;
  };
  std::multimap<double, std::vector<Guess>, std::greater<>> order;
  const auto add = [&](std::span<const Guess> teeth) {
    double density = 0;
    for (const Guess& tooth : teeth)
      density += 1 - std::abs(tooth.oscillator_hz) / (limit_hz + 2 * kGuessStepHz);
    if (teeth.empty()) return;
    const double rate = std::sqrt(density / static_cast<double>(teeth.size()));
    order.emplace(std::exponential_distribution<>(rate)(random_), std::vector(teeth.begin(), teeth.end()));
  };
  const auto edge_ms = static_cast<int>(random_() % (kBitMs / 2));
  for (const Guess& guess : every_guess(std::min(limit_hz, hal::kBinHz / 2.0), edge_ms)) {
    std::vector<Guess> teeth = comb_of(guess, -most_hz, most_hz);
    const auto outer = std::stable_partition(teeth.begin(), teeth.end(), is_inner);
    add({teeth.begin(), outer});
    add({outer, teeth.end()});
  }
  std::vector<Guess> guesses;
  for (const auto& [draw, teeth] : order) guesses.insert(guesses.end(), teeth.begin(), teeth.end());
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
