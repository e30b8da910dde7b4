#include "acquisition/cooperative_search.h"

#include <gtest/gtest.h>

#include "steering/peer_aiding.h"
#include "support/cluster.h"

namespace canopy::device {
namespace {

constexpr int kTrueCell = 1500;
constexpr int kTruePoint = 5;

// Sixty devices vote for 12 seconds. With the right frequency, a list holds the true cell by this chance.
std::optional<Reference> run_poll(unsigned seed, double chance) {
  std::mt19937 random(seed);
  const auto below = [&](int count) { return static_cast<int>(random() % count); };
  CooperativeSearch poll;
  for (Epoch epoch = kEpoch; epoch < kEpoch + 12; ++epoch) {
    const Reference centre = some_reference().for_epoch(epoch);
    poll.begin(centre);
    for (int device = 0; device < 60; ++device) {
      Shortlist shortlist{centre, std::vector<Shortlist::List>(Shortlist::kMostLists)};
      for (Shortlist::List& list : shortlist.lists) {
        list.guess = {35 * (below(9) - 4), 0};
        while (list.candidates.size() < Shortlist::kCandidates)
          list.candidates.push_back({below(kClockCells), below(kLatticePoints)});
        if (list.guess.oscillator_hz == 0 && below(1000) < 1000 * chance)
          list.candidates[0] = {kTrueCell, kTruePoint};
      }
      poll.add(decode_shortlist(encode_shortlist(shortlist)).value_or(Shortlist{}), {}, centre.middle);
    }
    if (auto winner = poll.winner()) return winner;
  }
  return std::nullopt;
}

TEST(CooperativeSearch, FindsACellThatOneListInTenHolds) {
  const Reference truth =
      corrected(some_reference(), {}, {lattice_point(kTruePoint), clock_of_cell_m(kTrueCell)});
  EXPECT_LT(distance_m(run_poll(1, 0.1).value_or(some_reference()), truth), 60);
}

TEST(CooperativeSearch, FindsNothingInRandomVotes) {
  for (unsigned seed = 0; seed < 4; ++seed) EXPECT_FALSE(run_poll(seed, 0));
}

TEST(Search, DealsEveryGuessBeforeAnyAgain) {
  SearchPlanner planner(1);
  std::set<std::pair<int, int>> seen;
  for (int round = 0; round < 6; ++round) {
    for (const Guess& guess : planner.deep(157, 3).guesses) seen.emplace(guess.oscillator_hz, guess.edge_ms);
  }
  EXPECT_EQ(seen.size(), 18U);
  EXPECT_LE(seen.begin()->first, -140);
  EXPECT_GE(seen.rbegin()->first, 140);
}

}  // namespace
}  // namespace canopy::device
