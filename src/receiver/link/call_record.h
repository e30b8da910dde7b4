// Bounds the neighbours that a roll call has not heard, from where it listened and from the new senders that
// it heard there. It is removal sampling: each beacon of an unknown neighbour arrives with at least a
// witness's chance, so listening that brings little news leaves few unknown.
//
// The count holds for neighbours that have been in reach for the whole of the listening, and that see a crowd
// and a budget like this device's. Later arrivals get a margin that grows with their news. A sender counts
// once, so fast beacons gain a forger nothing.
#pragma once

#include <bitset>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "hal/network.h"
#include "link/meters.h"
#include "link/sample.h"

namespace canopy::link {

inline constexpr double kUsualTransitS = 0.3;
// The limits of a witness's link.
inline constexpr double kMostLoss = 0.6;
inline constexpr LocalNs kTransitNs = 700 * kNsPerMs;
// A stranger's pip can also pass for that of a listed neighbour, by chance.
inline constexpr double kMostPipLoss = kMostLoss + 0.001;

// The count of failures that is passed with at most the chance `tail` before so many successes, if a trial
// fails `odds` times as often as it succeeds: a quantile of the negative binomial distribution.
std::size_t most_failures(std::size_t successes, double odds, double tail);

// Cells are numbered from the listener outwards, so an arc round it is a number of cells.
class CallRecord {
 public:
  using Cells = std::bitset<hal::kCells>;
  static constexpr int kMostWindows = 64;
  // The chance that one bound is too small. A sample's counts are the least of so many: one for each length
  // of window in two arcs, and one for each count that goes beyond either arc. Three arcs share
  // the same risk.
  static constexpr int kMostBounds = 2 * (kMostWindows + 10);
  static constexpr double kTail = kCountRisk / kMostBounds;
  // Stands for a count that nothing limits.
  static constexpr std::size_t kAnyNumber = 10'000;

  // The beacons a second that a sound neighbour sends.
  struct Rates {
    double in_all = 1;
    double to_all = 1;  // of those, to the group that every device joins
  };
  struct Call {
    LocalNs from = 0;
    LocalNs to = 0;
    Cells cells;
    std::size_t tracked = hal::kCells;  // the arc whose beacons to all were taken
    Rates rates{};
    double pips = 0;  // that each neighbour sends in a second to the groups that were joined
    // Of the open call: when pips have come whose senders are still unlisted.
    std::vector<LocalNs> strangers{};
  };
  struct Hidden {
    std::size_t most = kAnyNumber;
    // `most` has its whole margin for those that have been in reach for this long, or since the first call.
    double for_s = 0;
  };

  void add(const Call& call);
  // A new sender, whose first beacon left at `began_at` or later. `is_called` is said of its cell.
  void add_news(std::size_t cell, bool is_called, LocalNs began_at, LocalNs now);
  // A silent neighbour has been taken off the list, though its beacons may only have been lost.
  void add_forgotten(std::size_t cell, LocalNs now);
  // The pips so far may have come from only some of the neighbours, or from more strangers than were noted.
  void forget_pips();
  // `open` is the call that is going on, and ends at the present.
  // No neighbour is taken to have sent more than its rates.
  Hidden hidden(std::size_t arc, const Call& open, double tail) const;
  // The arc that every remembered call has tracked.
  std::size_t always_tracked(const Call& open) const;
  // Those that more listening may find, with a small margin. It paces the calls, and no bound rests on it.
  std::size_t worth_seeking(std::size_t arc, const Call& open) const;

 private:
  struct News {
    std::size_t cell = 0;
    bool is_called = false;
    LocalNs began_at = 0;
    LocalNs at = 0;
  };
  struct Forgotten {
    std::size_t cell = 0;
    LocalNs at = 0;
  };
  struct Window;

  std::vector<Window> windows(std::size_t arc, const Call& open) const;
  static Hidden least_of(std::span<const Window> all, double tail);

  std::deque<Call> calls_;
  std::deque<News> news_;
  std::deque<Forgotten> forgotten_;
  std::optional<LocalNs> first_call_at_;
};

}  // namespace canopy::link
