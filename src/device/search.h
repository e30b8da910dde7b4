// One second of a cold start: scans the whole code at a few guesses of frequency and bit edge.
#pragma once

#include <random>

#include "device/collective.h"

namespace canopy::device {

// What is wrong with the centre of a search, if this guess is right.
struct Guess {
  int oscillator_hz = 0;  // the clock rate, times the carrier
  int edge_ms = 0;
};

Reference corrected(const Reference& centre, const Guess& guess, const Detection& detection);

// The best cells of each guess, for peers to pool.
struct Ballot {
  static constexpr std::size_t kMostLists = 3;
  static constexpr std::size_t kCandidates = 13;
  struct List {
    Guess guess;
    std::vector<Candidate> candidates;
  };
  Reference centre;
  std::vector<List> lists;
};

struct SearchLimits {
  double position_m = 0;
  double time_s = 0;
};

struct SearchResult {
  std::optional<Reference> found;
  Ballot ballot;
};

// The guesses of one round. A quick round shares the window between all frequencies, so that a strong signal
// is found on its main lobe; a deep one gives a few guesses all of it. Both cost about the same.
struct SearchPlan {
  std::vector<Guess> guesses;
  bool quick = false;
};

// Deals out guesses so that each comes up once before any comes up again. Devices shuffle differently, which
// divides a cluster's search without a word between them.
class SearchPlanner {
 public:
  explicit SearchPlanner(std::uint64_t entropy) : random_(entropy) {}
  SearchPlan next(double frequency_limit_ppm, bool quick);

 private:
  std::mt19937_64 random_;
  std::vector<Guess> deck_;
};

class SearchRound {
 public:
  SearchRound(const Reference& centre, Sky sky, const SearchPlan& plan, const SearchLimits& limits,
              double from_s, double to_s);

  // Scans the blocks whose samples have arrived, and judges each guess as soon as it has all of its own.
  void advance(hal::Correlator& correlator);
  SearchResult finish();

 private:
  struct Lane {
    std::vector<hal::Replica> replicas;
    std::size_t done = 0;
  };
  struct Trial {
    Guess guess;
    std::vector<Lane> lanes;  // in the order of the sky
    std::vector<hal::LagProfile> profiles;
  };

  void judge(Trial& trial);

  Sky sky_;
  SearchLimits limits_;
  bool quick_;
  std::vector<Trial> trials_;
  SearchResult result_;
  double best_power_ = 0;
};

}  // namespace canopy::device
