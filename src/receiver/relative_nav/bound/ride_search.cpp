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
  double most_m = 0;
  BySlot<Weighted> longer;
  for (int column = 0; column < kTieDirections * kTieGroups; ++column) {
    // Only partings beyond the largest error so far can give a larger one.
    std::size_t count = 0;
    for (const int slot : slots) {
      const double parting_m =
          std::min<double>(partings_m[slot](column % kTieDirections, column / kTieDirections), longest_m);
      longer[count] = {parting_m, -problem.lever.coefficients[slot]};
      count += parting_m > most_m ? 1 : 0;
    }
    const std::span some = std::span(longer).first(count);
    double moment_m = 0;
    for (const auto [metres, weight] : some) moment_m += metres * weight;
    if (moment_m > most_m * least_weight) most_m = std::max(most_m, lever_error_m(some, least_weight));
  }
  return most_m;
}

}  // namespace canopy::relative_nav
