#include "snapshot/fit.h"

namespace canopy::snapshot {
namespace {

// The model's doubt in each round, which covers the curvature of ranges over the step that is left.
constexpr std::array<double, 3> kSlackM = {300, 5, 0};

// The solution leaves out the time error, but that is what its other terms do not explain of the advances.
double time_error_s(const device::Sky& sky, std::span<const device::JointImage> images,
                    const device::Solution& solution) {
  double sum = 0;
  double norm = 0;
  for (std::size_t i = 0; i < solution.used.size(); ++i) {
    const device::Satellite& satellite = sky[solution.used[i]];
    sum -= satellite.rate_m_s * (images[solution.used[i]].advance_m - solution.residuals_m[i] -
                                 solution.clock_m - satellite.direction.dot(solution.position_m));
    norm += square(satellite.rate_m_s);
  }
  return sum / norm;
}

// The truth is near the time that the ranges give without the wrong ones, whichever those are.
double time_bound_s(std::vector<integrity::Pseudorange> ranges, int wrong, double solved_s,
                    std::size_t first_wrong = 0) {
  constexpr double kSigmas = 6;  // a fiftieth of a fix's risk
  constexpr double kFreeTimeS = 1000;
  if (wrong == 0) {
    for (integrity::Pseudorange& range : ranges) {
      range.own_m2.expected = range.own_m2.overbound;
      range.shared_m2.expected = range.shared_m2.overbound + range.ambiguity_m2;
    }
    const integrity::BestFit fit = integrity::best_fit(ranges, kFreeTimeS);
    constexpr int kTime = integrity::kTime;
    const double bound_ms = std::abs(fit.state[kTime] - solved_s * 1e3) +
                            kSigmas * std::sqrt(fit.covariance(kTime, kTime) + fit.ionosphere(kTime, kTime));
    return std::isfinite(bound_ms) ? bound_ms * 1e-3 : kFreeTimeS;
  }
  double bound_s = 0;
  for (std::size_t k = first_wrong; k < ranges.size(); ++k) {
    std::vector<integrity::Pseudorange> rest = ranges;
    rest.erase(rest.begin() + static_cast<std::ptrdiff_t>(k));
    bound_s = std::max(bound_s, time_bound_s(std::move(rest), wrong - 1, solved_s, k));
  }
  return bound_s;
}

std::optional<Fit> fit_once(const View& view, std::span<const Measurement> found, const Limits& limits,
                            double slack_m) {
  Guess guess = view.guess();
  std::vector<device::JointImage> images = view.images(found);
  for (std::size_t s = 0; s < images.size(); ++s) {
    images[s].advance_m -= view.sky()[s].rate_m_s * (guess.late_s - limits.late_s);
    images[s].advance_m2.expected += square(slack_m);
    images[s].advance_m2.overbound += square(slack_m);
  }
  const gnss::Geodetic place = gnss::to_geodetic(guess.ecef);
  device::Priors priors;
  priors.time_limit_s = limits.time_limit_s;
  if (limits.height_m) priors.up_m = *limits.height_m - place.height_m;
  std::optional<device::Solution> solution = device::solve_position(view.sky(), images, priors);
  if (!solution) return std::nullopt;
  const double error_s = time_error_s(view.sky(), images, *solution);
  if (!(std::abs(error_s) < 2 * limits.time_limit_s + 1)) return std::nullopt;

  guess.ecef += gnss::enu_from_ecef(place).transpose() * solution->position_m;
  guess.late_s = limits.late_s + error_s;
  guess.clock_m += solution->clock_m;
  guess.clock_rate += solution->clock_rate;
  guess.velocity_m_s += solution->velocity_m_s;
  Fit fit{guess, device::bound_error(*solution), {}, solution->excluded};
  for (const std::size_t s : solution->used) fit.used.push_back(view.sky()[s].id);
  if (slack_m > 0) return fit;
  fit.time_bound_s = std::min(limits.time_limit_s + std::abs(error_s),
                              time_bound_s(solution->ranges, solution->wrong_satellites, error_s));
  // The guess may carry an earlier snapshot's velocity, which this one's noise hides.
  constexpr double kLeastSigmas2 = 16;
  if (guess.velocity_m_s.dot(solution->velocity_m2_s2.ldlt().solve(guess.velocity_m_s)) > kLeastSigmas2)
    fit.velocity_m_s = guess.velocity_m_s;
  // A motion under four deviations is given as zero, so this keeps a stated velocity within 8 m/s.
  constexpr double kMostSigmaMS = 2;
  fit.knows_level = solution->measures_velocity(kMostSigmaMS);
  fit.knows_climb = solution->measures_climb(kMostSigmaMS);
  if (solution->contradicts_climb(0)) {
    fit.climb_m_s = solution->climb_m_s;
    fit.climb_rate = solution->climb_rate;
  }
  return fit;
}

}  // namespace

std::optional<Fit> fit_position(const View& view, std::span<const Measurement> found, const Limits& limits) {
  std::optional<Fit> fit;
  for (const double slack_m : kSlackM) {
    fit = fit_once((fit ? view.with(fit->guess) : view).showing(found), found, limits, slack_m);
    if (!fit) break;
  }
  return fit;
}

}  // namespace canopy::snapshot
