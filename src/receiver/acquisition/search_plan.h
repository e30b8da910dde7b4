// Which frequencies and bit edges a cold start tries in each second.
#pragma once

#include <random>
#include <vector>

namespace canopy::device {

// What is wrong with the centre of a search, if this guess is right.
struct Guess {
  int oscillator_hz = 0;  // the clock rate, times the carrier
  int edge_ms = 0;
  bool is_tuners = false;  // the tuner moves the carrier as much, and the clock's rate is right
};

// A *comb* is a run of guesses that are whole kilohertz apart. They can share the spectra of their blocks.
bool is_same_comb(const Guess& a, const Guess& b);

// A 20 ms sum loses 0.6 dB on average between guesses this far apart.
inline constexpr int kGuessStepHz = 35;

// More blocks than any window has.
inline constexpr int kWholeWindow = 50;

// A quick round shares the window between all frequencies, so that a strong signal is found on its main lobe.
// A deep one gives more of it to fewer guesses.
struct SearchPlan {
  std::vector<Guess> guesses;
  int blocks = kWholeWindow;  // of each satellite, at each guess
  bool quick = false;
};

// Deals out guesses so that each comes up once before any comes up again. Devices shuffle differently, which
// divides a cluster's search without a word between them.
class SearchPlanner {
 public:
  explicit SearchPlanner(std::uint64_t entropy) : random_(entropy) {}

  // `limit_hz` is the doubt in the centre's frequency. A range that is too wide for one quick round is swept
  // from its middle outwards.
  SearchPlan quick(double limit_hz);
  // Guesses near the middle tend to be dealt first. Like the quick round's, they come comb by comb.
  SearchPlan deep(double limit_hz, std::size_t guesses, int blocks = kWholeWindow);
  // Starts every pass anew.
  void reshuffle() { decks_.clear(); }
  // Each frequency once, at a bit edge that is known.
  static SearchPlan bank(double limit_hz);
  // Two bit edges, half a bit apart, whose frequencies lie between each other's.
  static std::vector<Guess> every_guess(double limit_hz, int edge_ms);
  static int guesses_within(double limit_hz);
  // Whether deep rounds would take minutes to try every guess.
  static bool is_too_wide_for_deep(double limit_hz);

 private:
  struct Deck {
    int steps = 0;
    int blocks = 0;
    std::vector<Guess> guesses;
  };

  std::vector<Guess> shuffled(double limit_hz);

  std::mt19937_64 random_;
  std::vector<Deck> decks_;  // one for each width and depth in use
  int sweeps_ = 0;
};

}  // namespace canopy::device
