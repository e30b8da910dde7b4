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

// The guesses of one round. A quick round gives many guesses a fifth of the window each; a deep one gives a
// few all of it. Both cost the same.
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
  SearchRound(const Reference& centre, Sky sky, SearchPlan plan, double to_s);

  // Scans the blocks whose samples have arrived.
  void advance(hal::Correlator& correlator);
  SearchResult finish(const SearchLimits& limits) const;

 private:
  struct Lane {
    std::vector<hal::Replica> replicas;
    std::size_t done = 0;
  };

  Reference centre_;
  Sky sky_;
  SearchPlan plan_;
  std::vector<Lane> lanes_;  // for each guess, for each satellite
  std::vector<hal::LagProfile> profiles_;
};

}  // namespace canopy::device
