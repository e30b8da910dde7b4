// Which frequencies and bit edges a cold start tries in each second.
#pragma once

#include <random>
#include <vector>

namespace canopy::device {

// What is wrong with the centre of a search, if this guess is right.
struct Guess {
  int oscillator_hz = 0;  // the clock rate, times the carrier
  int edge_ms = 0;
};

// A 20 ms sum loses 0.6 dB on average between guesses this far apart.
inline constexpr int kGuessStepHz = 35;

// A quick round shares the window between all frequencies, so that a strong signal is found on its main lobe.
// A deep one gives a few guesses all of it. Both cost about the same.
struct SearchPlan {
  std::vector<Guess> guesses;
  bool quick = false;
};

// Deals out guesses so that each comes up once before any comes up again. Devices shuffle differently, which
// divides a cluster's search without a word between them.
class SearchPlanner {
 public:
  // A deep round gets `effort` times the guesses that are asked for.
  explicit SearchPlanner(std::uint64_t entropy, unsigned effort = 1) : random_(entropy), effort_(effort) {}

  // `limit_hz` is the doubt in the centre's frequency. A range that is too wide for one quick round is swept
  // from its middle outwards.
  SearchPlan quick(double limit_hz);
  SearchPlan deep(double limit_hz, std::size_t guesses);
  // Each frequency at two bit edges, half a bit apart.
  static std::vector<Guess> every_guess(double limit_hz, int edge_ms);
  // Whether deep rounds would take minutes to try every guess.
  static bool is_too_wide_for_deep(double limit_hz);

 private:
  struct Deck {
    int steps = 0;
    std::vector<Guess> guesses;
  };

  std::mt19937_64 random_;
  unsigned effort_;
  std::vector<Deck> decks_;  // one for each width in use
  int sweeps_ = 0;
};

}  // namespace canopy::device
