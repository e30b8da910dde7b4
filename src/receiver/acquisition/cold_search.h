// One second of a search: scans the whole GPS code at some guesses of frequency and bit edge.
#pragma once

#include "acquisition/doppler_fit.h"
#include "acquisition/profile_scan.h"
#include "acquisition/velocity_bank.h"

namespace canopy::device {

// The best cells of each guess, for peers to pool. One without lists is a call: its centre is a new find.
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

struct SearchLimits {
  FarLimits far;  // none holds the round to the next two limits, and to the edges of its centre
  // All satellites are summed at every place within this, and at every clock within the next.
  double radius_m = 0;
  double clock_m = INFINITY;
  // If the guesses are a bank, they are also summed at these velocities, as VelocityBank takes them.
  std::vector<Vec2> velocities_m_s{};
  // East and north of the centre. The few places around it have less noise to beat than the whole radius.
  std::optional<Vec2> likely_m{};
};

struct SearchResult {
  std::vector<Hit> hits;
  Shortlist shortlist;
};

class SearchRound {
 public:
  // Takes the signal from `from_s` to `to_s` of the centre's window.
  SearchRound(const Reference& centre, Sky sky, const SearchPlan& plan, SearchLimits limits, double from_s,
              double to_s);
  // The work of one guess, in scans of one block of every satellite.
  static double cost_of_guess(int blocks, double radius_m);
  // The places times the clocks at which it sums a whole window.
  static double sums_of_guess(const SearchLimits& limits);

  // Scans the blocks whose samples have arrived, and judges each guess as soon as it has all of its own.
  void advance(hal::Correlator& correlator);
  bool is_done() const;
  SearchResult finish();

 private:
  struct Trial {
    Guess guess;
    double after_s;  // from the centre's middle to that of its blocks
    ProfileScan scan;
    std::vector<hal::LagProfile> profiles;
  };

  std::optional<Hit> detect(const CollectiveDetector& detector, const Guess& guess, double after_s,
                            Detection& detection) const;
  void judge(Trial& trial);
  void judge_motion();

  Sky sky_;
  SearchLimits limits_;
  Lattice nearby_;
  std::optional<Lattice> likely_;
  std::optional<Lattice> wide_;
  bool quick_;
  bool makes_shortlist_;
  std::vector<Trial> trials_;
  double blocks_ = 1;  // in each profile
  DopplerPeaks peaks_;
  VelocityBank bank_;
  SearchResult result_;
};

}  // namespace canopy::device
