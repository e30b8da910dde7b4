#include "snapshot/solver.h"

#include <fmt/format.h>

#include "device/fix.h"
#include "device/statistics.h"
#include "snapshot/oscillator.h"
#include "snapshot/search.h"

namespace canopy::snapshot {
namespace {

using Measurements = std::vector<Measurement>;

constexpr double kFalseAlarm = 1e-3;  // for each satellite
// Where a position and a clock are known. That is about this many cells of code, Doppler and bit edge.
constexpr Doubt kAided{150, 20};
constexpr double kAidedCells = 20;
// The model's doubt in each round, which covers the curvature of ranges over the last step.
constexpr std::array<double, 3> kSlackM = {300, 5, 0};
constexpr std::size_t kLeastToKeepClock = 3;

struct Solved {
  View view;  // that the solution corrects
  device::Solution solution;
  Guess guess;  // so corrected
};

Measurements search_sky(Snapshot& snapshot, const View& view) {
  Measurements found;
  for (const device::Satellite& satellite : view.sky()) {
    const double expected_hz = view.expected(satellite).doppler_hz;
    if (const auto measurement = search(snapshot, satellite.prn, expected_hz, kDopplerDoubtHz, kFalseAlarm)) {
      found.push_back(*measurement);
    }
  }
  drop_cross_correlations(found);
  return found;
}

// Adds the satellites that are too weak for a search, but stand out where `view` expects them.
void add_weak(Snapshot& snapshot, const View& view, Measurements& found) {
  for (const device::Satellite& satellite : view.sky()) {
    if (std::ranges::any_of(found, [&](const Measurement& m) { return m.signal.prn == satellite.prn; }))
      continue;
    const Measurement measurement = measure(snapshot, view.expected(satellite), kAided);
    if (measurement.false_alarm * kAidedCells < kFalseAlarm) found.push_back(measurement);
  }
  drop_cross_correlations(found);
}

// With the clock that the strongest satellite gives, so that no advance wraps around the code's period.
View clocked(const View& view, const Measurements& found) {
  const std::vector<device::JointImage> images = view.images(found);
  Guess guess = view.guess();
  if (!images.empty())
    guess.clock_m += std::ranges::max_element(images, {}, &device::JointImage::power)->advance_m;
  return view.with(guess);
}

// The solution leaves out the time error, but it is what the rest does not explain of any advance.
double late_s(const View& view, std::span<const device::JointImage> images,
              const device::Solution& solution) {
  double sum = 0;
  double norm = 0;
  for (std::size_t i = 0; i < solution.used.size(); ++i) {
    const device::Satellite& satellite = view.sky()[solution.used[i]];
    sum -= satellite.rate_m_s * (images[solution.used[i]].advance_m - solution.residuals_m[i] -
                                 solution.clock_m - satellite.direction.dot(solution.position_m));
    norm += square(satellite.rate_m_s);
  }
  return sum / norm;
}

std::optional<Solved> solve_once(const View& view, const Measurements& found, const Assistance& assistance,
                                 double slack_m) {
  Guess guess = view.guess();
  std::vector<device::JointImage> images = view.images(found);
  for (std::size_t s = 0; s < images.size(); ++s) {
    // The limit on the time error holds about the stamp, not about the guess.
    images[s].advance_m -= view.sky()[s].rate_m_s * guess.late_s;
    images[s].advance_m2.expected += square(slack_m);
    images[s].advance_m2.overbound += square(slack_m);
  }
  const gnss::Geodetic place = gnss::to_geodetic(guess.ecef);
  device::Priors priors;
  priors.time_limit_s = assistance.time_limit_s;
  if (assistance.height_m) priors.up_m = *assistance.height_m - place.height_m;
  std::optional<device::Solution> solution = device::solve_position(view.sky(), images, priors);
  if (!solution) return std::nullopt;

  guess.ecef += gnss::enu_from_ecef(place).transpose() * solution->position_m;
  guess.late_s = late_s(view, images, *solution);
  guess.clock_m += solution->clock_m;
  guess.clock_rate += solution->clock_rate;
  const bool within_limits =
      (guess.ecef - gnss::to_ecef(assistance.position)).norm() < 3 * kMostPositionErrorM &&
      std::abs(guess.late_s) < 2 * assistance.time_limit_s;
  if (!within_limits) return std::nullopt;
  return Solved{view, std::move(*solution), guess};
}

std::optional<Solved> solve_fully(const View& view, const Measurements& found, const Assistance& assistance) {
  std::optional<Solved> solved;
  for (const double slack_m : kSlackM) {
    solved = solve_once(solved ? view.with(solved->guess) : view, found, assistance, slack_m);
    if (!solved) break;
  }
  return solved;
}

hal::SatelliteReading reading(const Solved& solved, std::size_t used, const Measurements& found) {
  const device::Satellite& satellite = solved.view.sky()[solved.solution.used[used]];
  const Measurement& measurement =
      *std::ranges::find(found, satellite.prn, [](const Measurement& m) { return m.signal.prn; });
  hal::SatelliteReading result;
  result.prn = satellite.prn;
  result.code_phase_chips = measurement.signal.code_phase_chips;
  result.doppler_hz = measurement.signal.doppler_hz;
  result.cn0_dbhz = measurement.cn0_dbhz;
  return result;
}

Result make_result(Solved solved, const Measurements& found) {
  // The fix is for the instant of the signal, so no motion comes into its bound.
  solved.solution.velocity_doubt_m_s = 0;
  const device::Bounds bounds = device::bound_error(solved.solution, {}, 0);
  if (!(bounds.horizontal_m <= device::kWidestBoundM)) {
    return {std::nullopt, fmt::format("{} satellites cannot bound the error: the bound is {:.0f} m",
                                      solved.solution.used.size(), bounds.horizontal_m)};
  }
  hal::Fix fix;
  fix.position = gnss::to_geodetic(solved.guess.ecef);
  fix.bound_h_m = bounds.horizontal_m;
  fix.bound_v_m = bounds.vertical_m;
  fix.confidence = bounds.confidence;
  fix.sigma_enu_m = bounds.sigma_m;
  fix.excluded_prn = solved.solution.excluded_prn;
  for (std::size_t i = 0; i < solved.solution.used.size(); ++i)
    fix.satellites.push_back(reading(solved, i, found));
  return {fix, ""};
}

std::string failure(std::size_t satellites) {
  if (satellites < device::kLeastSatellites)
    return fmt::format("{} satellites found, too few for a fix", satellites);
  return fmt::format("the {} satellites found fit no position: is the rough position or time too far off?",
                     satellites);
}

}  // namespace

Solver::Solver(Assistance assistance)
    : assistance_(std::move(assistance)), ecef_(gnss::to_ecef(assistance_.position)) {}

Result Solver::solve(Snapshot& snapshot, gnss::GpsTime start) {
  if (snapshot.is_silent()) return {std::nullopt, "the front end is silent: every sample has the same value"};
  const double middle = static_cast<double>(snapshot.samples()) / 2;
  const View rough(assistance_.navigation, start + middle / hal::kSampleRateHz, middle,
                   {ecef_, late_s_, 0, 0});
  const auto tuned = [&] { return rough.with({ecef_, late_s_, 0, clock_rate_.value_or(0)}); };

  Measurements found = clock_rate_ ? search_sky(snapshot, tuned()) : Measurements();
  if (found.size() < kLeastToKeepClock) {
    const auto rate = find_clock_rate(snapshot, rough, assistance_.frequency_limit_ppm, assistance_.mirrored);
    if (!rate)
      return {std::nullopt, "no satellite found where the position, the time and the format put them"};
    clock_rate_ = rate;
    found = search_sky(snapshot, tuned());
  }

  View view = clocked(tuned(), found);
  const std::optional<Solved> first = solve_fully(view, found, assistance_);
  if (first && (!has_fixed_ || make_result(*first, found).fix)) view = view.with(first->guess);
  if (first || has_fixed_) add_weak(snapshot, view, found);
  const std::optional<Solved> solved = solve_fully(view, found, assistance_);
  if (!solved) return {std::nullopt, failure(found.size())};

  Result result = make_result(*solved, found);
  if (result.fix) {
    ecef_ = solved->guess.ecef;
    late_s_ = solved->guess.late_s;
    clock_rate_ = solved->guess.clock_rate;
    has_fixed_ = true;
  }
  return result;
}

}  // namespace canopy::snapshot
