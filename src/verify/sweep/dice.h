// Draws for writing scenarios. Values have three significant digits, so that a printed scenario is readable.
#pragma once

#include <fmt/format.h>

#include <initializer_list>
#include <string>

#include "world/random.h"

namespace canopy::sweep {

// Write one draw to a statement: the order of a call's arguments differs between compilers.
class Dice {
 public:
  explicit Dice(world::Key key) : random_(key) {}

  static double rounded(double value) { return std::stod(fmt::format("{:.3g}", value)); }

  bool chance(double probability) { return random_.chance(probability); }
  int integer(int low, int high) { return random_.integer(low, high); }
  double uniform(double low, double high) { return rounded(random_.uniform(low, high)); }
  // Each factor of ten is as likely as the next, so subtle faults come up as often as gross ones.
  double scale(double low, double high) { return rounded(low * std::pow(high / low, random_.uniform())); }
  double signed_scale(double low, double high) {
    const double size = scale(low, high);
    return chance(0.5) ? size : -size;
  }

  // The index of one of the weights.
  int pick(std::initializer_list<int> weights) {
    int total = 0;
    for (const int weight : weights) total += weight;
    return holder_of(integer(0, total - 1), weights);
  }
  // Which of the weights, laid end to end, holds `lot`.
  static int holder_of(int lot, std::initializer_list<int> weights) {
    int index = 0;
    for (const int weight : weights) {
      lot -= weight;
      if (lot < 0) break;
      ++index;
    }
    return index;
  }

  // A setting that the envelope limits: its usual value, the limit itself, or anything from `mild` to it.
  double up_to_limit(double usual, double mild, double limit) {
    const int choice = pick({3, 3, 4});
    if (choice == 0) return usual;
    return choice == 1 ? limit : uniform(mild, limit);
  }

 private:
  world::Random random_;
};

}  // namespace canopy::sweep
