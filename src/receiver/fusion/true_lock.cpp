#include "fusion/true_lock.h"

#include <algorithm>

namespace canopy::device {
namespace {

using integrity::BestFit;
using integrity::Pseudorange;

constexpr double kShortfallExponent = 3;

// A pilot's side peak passes for its main one, so from a reference that is far enough off, many can agree on
// a wrong place. The others then have their peaks out of the fit or at the ends of their images. If more do
// than the envelope lets be wrong, any pilot may be on a side peak. Returns how many more may be wrong, which
// is then negative. A system that is left out whole does not count.
int spare_wrong_satellites(const Sky& sky, std::span<const JointImage> images, const RangeRows& rows) {
  gnss::SystemSet systems{gnss::System::kGps};
  for (const Pseudorange& range : rows.ranges) systems.insert(range.system);
  int elsewhere = 0;
  for (std::size_t s = 0; s < sky.size(); ++s) {
    if (systems.contains(sky[s].id.system) && images[s].deflection >= kSureDeflection &&
        !std::ranges::binary_search(rows.satellites, s))
      ++elsewhere;
  }
  return venue_limits(sky).wrong_satellites - elsewhere;
}

// From such a reference the peaks lie anywhere across their images. This is the log of how much likelier the
// residuals of the pilots, or of GPS, are under a true lock, where each has its expected variance times
// whatever factor suits them best. `reflections` of the largest residuals may be passed over, at the odds
// against picking just those.
double lock_evidence(std::span<const JointImage> images, const RangeRows& rows, const BestFit& fit,
                     bool of_pilots, int reflections) {
  struct Residual {
    double freedom;
    double deviations2;
    double log_width2;  // of its image, in its deviations
  };
  double freedom = 0;
  std::vector<Residual> residuals;
  for (std::size_t i = 0; i < rows.ranges.size(); ++i) {
    const Shape& shape = *images[rows.satellites[i]].shape;
    if (shape.has_side_peaks() != of_pilots) continue;
    const Pseudorange& range = rows.ranges[i];
    residuals.push_back({1 - fit.fitted_m2(range) / range.expected_m2(),
                         square(fit.residual_m(range)) / range.centred_m2(),
                         std::log(square(2 * shape.readable_reach_m()) / range.centred_m2())});
    freedom += residuals.back().freedom;
  }
  std::ranges::sort(residuals, {}, &Residual::deviations2);
  double price = 0;
  for (; reflections > 0 && !residuals.empty(); --reflections, --freedom) {
    price += std::log(2 * static_cast<double>(residuals.size()));
    residuals.pop_back();
  }
  // GPS could agree with the wrong place but for the satellites that may be wrong.
  const double counted = freedom - (of_pilots ? 0 : integrity::kSeveralSystems.wrong_satellites);
  if (!(counted > 0)) return 0;
  double factor = 0;
  double log_width2 = 0;
  double weights = 0;
  for (const Residual& residual : residuals) {
    factor += residual.deviations2 / freedom;
    log_width2 += residual.freedom * residual.log_width2;
    weights += residual.freedom;
  }
  return counted / 2 * (log_width2 / weights - std::log(2 * kPi * std::numbers::e * factor)) - price;
}

}  // namespace

// A false lock reaches evidence that falls short of the odds by a factor f no more than f times as often as
// it reaches the odds. Its error may then pass the bound with a chance of f^-3, which over all f adds half to
// the risk of the odds themselves. A Gaussian's squared deviations are proportional to the log of that
// chance.
double side_peak_doubt(const Sky& sky, std::span<const JointImage> images, const RangeRows& rows,
                       const BestFit& fit) {
  const auto has_side_peaks = [&](std::size_t s) { return images[s].shape->has_side_peaks(); };
  const int spare = spare_wrong_satellites(sky, images, rows);
  if (std::ranges::none_of(rows.satellites, has_side_peaks)) return spare >= 0 ? 0 : 1;
  const double by_gps = lock_evidence(images, rows, fit, false, 0);
  double doubt = 1;
  for (int reflections = 0; reflections <= spare && doubt > 0; ++reflections) {
    const double shortfall =
        std::log(integrity::kTrueLockOdds) - by_gps - lock_evidence(images, rows, fit, true, reflections);
    doubt = std::min(doubt, kShortfallExponent * shortfall / -std::log(integrity::kLastingRisk));
  }
  return std::max(doubt, 0.0);
}

}  // namespace canopy::device
