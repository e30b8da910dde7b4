#include "snapshot/solver.h"

#include <fmt/format.h>

#include "device/statistics.h"
#include "snapshot/fit.h"
#include "snapshot/oscillator.h"
#include "snapshot/search.h"

namespace canopy::snapshot {
namespace {

using Measurements = std::vector<Measurement>;

constexpr double kFalseAlarm = 1e-3;  // for each satellite
// Where a position and a clock are known. That is about this many cells of code, Doppler and bit edge.
constexpr Doubt kAided{150, 20};
constexpr double kAidedCells = 20;
constexpr std::size_t kLeastToKeepClock = 3;
constexpr double kWidestBoundM = 2000;
// The stamps' error is the median of what this many fixes gave, and is then taken as known to this limit.
constexpr std::size_t kLeastTimeEstimates = 5;
constexpr std::size_t kMostTimeEstimates = 60;
constexpr double kLearntTimeLimitS = 0.01;

int prn_of(const Measurement& measurement) { return measurement.signal.prn; }

Measurements search_sky(Snapshot& snapshot, const View& view) {
  Measurements found;
  for (const device::Satellite& satellite : view.sky()) {
    const double expected_hz = view.expected(satellite).doppler_hz;
    if (const auto measurement =
            search(snapshot, satellite.id.prn, expected_hz, kDopplerDoubtHz, kFalseAlarm)) {
      found.push_back(*measurement);
    }
  }
  drop_cross_correlations(found);
  return found;
}

// Adds the satellites that are too weak for a search, but stand out where `view` expects them.
void add_weak(Snapshot& snapshot, const View& view, Measurements& found) {
  for (const device::Satellite& satellite : view.sky()) {
    if (std::ranges::count(found, satellite.id.prn, prn_of) > 0) continue;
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

bool is_bounded(const std::optional<Fit>& fit) { return fit && fit->bounds.horizontal_m <= kWidestBoundM; }

// Takes the position of a fit that trusted the learnt time, unless it is further off than noise explains.
// The bounds grow by the distance moved, so they hold even if that trust is misplaced.
void adopt(Fit& fit, const Fit& timed) {
  constexpr double kMostSigmas = 3;
  const Vec3 moved_m =
      gnss::enu_from_ecef(gnss::to_geodetic(fit.guess.ecef)) * (timed.guess.ecef - fit.guess.ecef);
  const double variance = fit.bounds.sigma_m.squaredNorm() - timed.bounds.sigma_m.squaredNorm();
  if (timed.used_prns != fit.used_prns || !(moved_m.squaredNorm() <= square(kMostSigmas) * variance)) return;
  fit.guess.ecef = timed.guess.ecef;
  fit.bounds.horizontal_m += moved_m.head<2>().norm();
  fit.bounds.vertical_m += std::abs(moved_m.z());
  fit.bounds.confidence = timed.bounds.confidence;
  fit.bounds.sigma_m = timed.bounds.sigma_m;
}

hal::Fix make_fix(const Fit& fit, const Measurements& found) {
  hal::Fix fix;
  fix.position = gnss::to_geodetic(fit.guess.ecef);
  fix.bound_h_m = fit.bounds.horizontal_m;
  fix.bound_v_m = fit.bounds.vertical_m;
  fix.confidence = fit.bounds.confidence;
  fix.sigma_enu_m = fit.bounds.sigma_m;
  if (fit.excluded_prn != 0) fix.exclude({gnss::System::kGps, fit.excluded_prn});
  for (const int prn : fit.used_prns) {
    const Measurement& used = *std::ranges::find(found, prn, prn_of);
    hal::SatelliteReading& reading = fix.satellites.emplace_back();
    reading.prn = prn;
    reading.code_phase_chips = used.signal.code_phase_chips;
    reading.doppler_hz = used.signal.doppler_hz;
    reading.cn0_dbhz = used.cn0_dbhz;
  }
  return fix;
}

std::string failure(const std::optional<Fit>& fit, std::size_t satellites) {
  if (fit) return fmt::format("{} satellites cannot bound the error", fit->used_prns.size());
  if (satellites < device::kLeastSatellites)
    return fmt::format("{} satellites found, too few for a fix", satellites);
  return fmt::format("the {} satellites found fit no position: is the rough position or time too far off?",
                     satellites);
}

}  // namespace

Solver::Solver(Assistance assistance) : assistance_(std::move(assistance)) {
  guess_.ecef = gnss::to_ecef(assistance_.position);
}

Measurements Solver::search_signals(Snapshot& snapshot, const View& view) {
  Measurements found = knows_clock_rate_ ? search_sky(snapshot, view) : Measurements();
  if (found.size() >= kLeastToKeepClock) return found;
  const std::optional<double> rate = find_clock_rate(snapshot, view.with({guess_.ecef, guess_.late_s, 0, 0}),
                                                     assistance_.frequency_limit_ppm, assistance_.mirrored);
  if (!rate) return found;
  guess_.clock_rate = *rate;
  knows_clock_rate_ = true;
  return search_sky(snapshot, view.with(guess_));
}

Result Solver::solve(Snapshot& snapshot, gnss::GpsTime start) {
  if (snapshot.is_silent()) return {std::nullopt, "the front end is silent: every sample has the same value"};
  const double middle = static_cast<double>(snapshot.samples()) / 2;
  View view(assistance_.navigation, start + middle / hal::kSampleRateHz, middle, guess_);
  Measurements found = search_signals(snapshot, view);
  if (found.empty())
    return {std::nullopt, "no satellite found where the position, the time and the format put them"};

  const Limits limits{assistance_.height_m, 0, assistance_.time_limit_s};
  const bool has_fixed = !lates_s_.empty();
  view = clocked(view.with(guess_), found);
  std::optional<Fit> fit = fit_position(view, found, limits);
  if (fit && (!has_fixed || is_bounded(fit))) view = view.with(fit->guess);
  if (fit || has_fixed) add_weak(snapshot, view, found);
  fit = fit_position(view, found, limits);
  if (!fit || !is_bounded(fit)) return {std::nullopt, failure(fit, found.size())};

  lates_s_.push_back(fit->guess.late_s);
  if (lates_s_.size() > kMostTimeEstimates) lates_s_.erase(lates_s_.begin());
  if (lates_s_.size() >= kLeastTimeEstimates && limits.time_limit_s > kLearntTimeLimitS) {
    const Limits learnt{limits.height_m, device::median(std::vector(lates_s_)), kLearntTimeLimitS};
    if (const std::optional<Fit> timed = fit_position(view, found, learnt)) adopt(*fit, *timed);
  }
  guess_ = fit->guess;
  return {make_fix(*fit, found), ""};
}

}  // namespace canopy::snapshot
