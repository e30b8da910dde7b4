#include "relative_nav/bound/vouched_ride.h"

#include "base/work.h"
#include "relative_nav/bound/ties.h"

namespace canopy::relative_nav {
namespace {

constexpr double kNoLimit = std::numeric_limits<double>::infinity();
constexpr double kWindowS = 1;
// The search takes the ranges of this much time before the fix, and then as much again.
constexpr double kRoundS = 0.45;
// Noise takes one pair in 3,000 under one antenna further apart than this.
constexpr double kApartSigmas = 4;

struct Voucher {
  int slot = 0;
  double metres = 0;  // no longer ride has taken this device, if the peer is sound
};

// Any one peer may be wrong, and so may a whole group of the ties' and all who share a repeater's antenna.
bool are_independent(const Problem& problem, int slot, int other, int false_group) {
  const SkyPlace a = problem.evidence.latest_sky[slot].value_or(SkyPlace{});
  const SkyPlace b = problem.evidence.latest_sky[other].value_or(SkyPlace{});
  const double noise_m2 = a.usual_share * a.variance_m2 + b.usual_share * b.variance_m2;
  return (slot % kTieGroups != false_group || other % kTieGroups != false_group) &&
         (a.position_m - b.position_m).squaredNorm() > square(kApartSigmas) * noise_m2;
}

// The shortest reach that a sound peer vouches for.
double surest_m(const Problem& problem, std::span<Voucher> vouchers, int false_group) {
  std::ranges::sort(vouchers, {}, &Voucher::metres);
  for (int count = 0; const Voucher& next : vouchers) {
    const auto confirms = [&](const Voucher& other) {
      return are_independent(problem, next.slot, other.slot, false_group);
    };
    if (count >= problem.faults.peers || std::ranges::any_of(vouchers.first(count), confirms))
      return next.metres;
    ++count;
  }
  return kNoLimit;
}

// In any direction, and whichever group of ranges is false.
double worst_m(const Problem& problem, const Ties::Partings& partings_m, std::span<const Voucher> windows) {
  work::count_us(1, windows.size());
  std::vector<Voucher> tied;
  double most_m = 0;
  for (int column = 0; column < kTieDirections * kTieGroups; ++column) {
    tied.clear();
    for (const auto [slot, metres] : windows) {
      const double parting_m = partings_m[slot](column % kTieDirections, column / kTieDirections);
      tied.push_back({slot, std::max(metres, parting_m)});
    }
    most_m = std::max(most_m, surest_m(problem, tied, column / kTieDirections));
  }
  return most_m;
}

}  // namespace

double vouched_ride_m(const Problem& problem, const BySlot<std::optional<double>>& reaches_m,
                      double by_signal_m, const Effort& effort) {
  if (std::ranges::none_of(reaches_m, [](const auto& reach_m) { return reach_m.has_value(); }))
    return kNoLimit;
  const Doubts doubts = doubts_of(problem);
  if (std::cmp_greater(doubts.elsewhere.count(), problem.faults.peers)) return kNoLimit;
  // A window speaks for the place that its signal is of, which must be where the ranges have its device.
  std::vector<Voucher> windows;
  for (int slot = 1; slot < kSlots; ++slot) {
    if (const std::optional<double> reach_m = reaches_m[slot];
        reach_m && doubts.confirmed[slot] && !doubts.unsettled[slot])
      windows.push_back({slot, *reach_m});
  }

  // No ride has gone further, so none has passed right through the ring of a distant peer.
  const double ride_m_s = problem.faults.ride_m_s;
  const double longest_m = std::max(ride_m_s * kWindowS, by_signal_m + ride_m_s * problem.lever.after_s);
  Ties ties(problem, doubts, {problem.lever.after_s}, longest_m, 0);
  const Allowance allowance(effort, effort.ride_search_ns);
  const double round_m = kRoundS * ride_m_s;
  double most_m = kNoLimit;
  for (int round = 0; round < 2 && most_m > round * round_m && !allowance.is_spent(); ++round) {
    for (const Range& range : problem.graph().ranges()) {
      if (std::floor(ties.since_m(range) / round_m) == round) ties.add(range);
    }
    ties.follow(allowance);
    most_m = worst_m(problem, ties.partings_m(), windows);
  }
  return most_m < longest_m ? std::max(most_m, by_signal_m) : kNoLimit;
}

}  // namespace canopy::relative_nav
