// One second of a cold start: scans the whole GPS code at a few guesses of frequency and bit edge.
#pragma once

#include "acquisition/doppler_fit.h"
#include "acquisition/profile_scan.h"
#include "acquisition/search_plan.h"

namespace canopy::device {

Reference corrected(const Reference& centre, const Guess& guess, const Detection& detection);

// The best cells of each guess, for peers to pool.
struct Shortlist {
  static constexpr std::size_t kMostLists = 3;  // that go to peers
  static constexpr std::size_t kCandidates = 13;
  struct List {
    Guess guess;
    std::vector<Candidate> candidates;
  };
  Reference centre;
  std::vector<List> lists;
};

// How far from the centre a strong signal is looked for.
struct SearchLimits {
  double position_m = 0;
  double time_s = 0;
  bool eager = false;  // the signal is known to be there, and a false find misleads no one else
};

struct SearchResult {
  std::optional<Reference> found;
  double sigmas = 0;  // of that detection
  Shortlist shortlist;
};

class SearchRound {
 public:
  // Takes the signal from `from_s` to `to_s` of the centre's window.
  SearchRound(const Reference& centre, Sky sky, const SearchPlan& plan, const SearchLimits& limits,
              double from_s, double to_s);

  // Scans the blocks whose samples have arrived, and judges each guess as soon as it has all of its own.
  void advance(hal::Correlator& correlator);
  SearchResult finish();

 private:
  struct Trial {
    Guess guess;
    ProfileScan scan;
    std::vector<hal::LagProfile> profiles;
  };

  std::optional<Detection> detect(const CollectiveDetector& detector) const;
  void judge(Trial& trial);
  void judge_motion();

  Sky sky_;
  SearchLimits limits_;
  bool quick_;
  std::vector<Trial> trials_;
  double blocks_ = 1;  // in each profile
  DopplerPeaks peaks_;
  SearchResult result_;
  double best_power_ = 0;
};

}  // namespace canopy::device
