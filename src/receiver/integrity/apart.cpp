#include "integrity/apart.h"

#include <algorithm>

#include "integrity/threats.h"

namespace canopy::integrity {
namespace {

// Ranges may place two devices this much nearer than they are.
constexpr double kApartM = 0.8 * kEnvelope.repeater_baseline_m;

double most_horizontal_m(const RangedPlace& a, const RangedPlace& b) {
  const auto reach_m = [](const RangedPlace& place) {
    return place.layout_m ? place.layout_m->norm() : place.reach_m;
  };
  const double apart_m =
      a.layout_m && b.layout_m ? (*a.layout_m - *b.layout_m).norm() : reach_m(a) + reach_m(b);
  return apart_m + a.layout_sigma_m + b.layout_sigma_m;
}

}  // namespace

bool is_firm(const RangedPlace& place) {
  return place.layout_m && place.layout_sigma_m < kEnvelope.repeater_baseline_m - kApartM;
}

void tie(RangedPlace& a, RangedPlace& b, double chain_m) {
  if (chain_m < kApartM || are_laid_apart(a, b)) return;
  a.untied.push_back(b.device);
  b.untied.push_back(a.device);
}

bool are_laid_apart(const RangedPlace& a, const RangedPlace& b) {
  return square(most_horizontal_m(a, b)) + square(a.up_m - b.up_m) >= square(kApartM);
}

bool are_spread(const RangedPlace& a, const RangedPlace& b) { return most_horizontal_m(a, b) >= kApartM; }

bool may_stand_apart(const RangedPlace& a, const RangedPlace& b) {
  return are_laid_apart(a, b) || std::ranges::find(a.untied, b.device) != a.untied.end();
}

}  // namespace canopy::integrity
