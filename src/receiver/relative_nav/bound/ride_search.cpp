#include "relative_nav/bound/ride_search.h"

#include <functional>
#include <numeric>

#include "base/statistics.h"
#include "base/work.h"

namespace canopy::relative_nav {
namespace {

// Riders lose their signal, but a weak grid keeps part of its share for some seconds. The fix may therefore
// rest on as little as this part of the weight, even if no device is wrong.
constexpr double kLeastSoundWeight = 0.5;

}  // namespace

bool add_ranges(const Problem& problem, Ties& ties, double from_m, double to_m) {
  bool has_older = false;
  for (const Range& range : problem.graph().ranges()) {
    const double since_m = ties.since_m(range);
    if (since_m >= from_m && since_m < to_m) ties.add(range);
    has_older |= since_m >= to_m;
  }
  return has_older;
}

double least_weight_of(const Problem& problem) {
  std::vector<double> weights;
  weights.reserve(kSlots);
  for (int slot = 1; slot < kSlots; ++slot) {
    if (problem.lever.coefficients[slot] < 0) weights.push_back(-problem.lever.coefficients[slot]);
  }
  const std::size_t sound = std::max<std::ptrdiff_t>(std::ssize(weights) - problem.faults.peers, 1);
  select_rank(std::span(weights), sound);
  weights.resize(sound);
  // The token shares of dissenting peers can take the sum past 1.
  const double own = problem.faults.own_signal ? 0 : std::max(1 - problem.lever.coefficients[kSelf], 0.0);
  return std::min(std::reduce(weights.begin(), weights.end(), own), kLeastSoundWeight);
}

double lever_error_m(std::span<Weighted> partings, double least_weight) {
  std::ranges::sort(partings, std::greater(), &Weighted::metres);
  double most_m = 0;
  double parted = 0;
  for (const auto [metres, weight] : partings) {
    parted += weight;
    most_m = std::max(most_m, metres * std::min(parted / least_weight, 1.0));
  }
  return most_m;
}

double worst_error_m(const Problem& problem, const Ties::Partings& partings_m, double longest_m) {
  work::count_us(8);
  const double least_weight = least_weight_of(problem);
  std::vector<int> slots;
  slots.reserve(kSlots);
  for (int slot = 1; slot < kSlots; ++slot) {
    if (problem.lever.coefficients[slot] < 0) slots.push_back(slot);
  }
  const auto parting_m = [&](int slot) { return partings_m[slot].min(static_cast<float>(longest_m)); };
  // No error passes the longest parting, or the partings' sum over the least weight. So the columns are taken
  // by that limit, and most need no sorting.
  Parting widest_m = Parting::Zero();
  Parting moment_m = Parting::Zero();
  for (const int slot : slots) {
    widest_m = widest_m.max(parting_m(slot));
    moment_m -= static_cast<float>(problem.lever.coefficients[slot]) * parting_m(slot);
  }
  constexpr float kRounding = 1.001F;
  Parting limits_m =
      widest_m.min(moment_m * (kRounding / std::max(static_cast<float>(least_weight), 1e-20F)));
  double most_m = 0;
  BySlot<Weighted> longer;
  for (Eigen::Index direction = 0, group = 0; limits_m.maxCoeff(&direction, &group) > most_m;) {
    limits_m(direction, group) = 0;
    // Only partings beyond the largest error so far can give a larger one.
    std::size_t count = 0;
    double longer_m = 0;
    for (const int slot : slots) {
      const Weighted each{std::min<double>(partings_m[slot](direction, group), longest_m),
                          -problem.lever.coefficients[slot]};
      longer[count] = each;
      const bool is_longer = each.metres > most_m;
      count += is_longer ? 1 : 0;
      longer_m += is_longer ? each.metres * each.weight : 0;
    }
    if (longer_m > most_m * least_weight)
      most_m = std::max(most_m, lever_error_m(std::span(longer).first(count), least_weight));
  }
  return most_m;
}

}  // namespace canopy::relative_nav
