#include "snapshot/solver.h"

#include <fmt/format.h>

#include "base/statistics.h"
#include "snapshot/sample_grid.h"
#include "snapshot/slip.h"

namespace canopy::snapshot {
namespace {

using Measurements = std::vector<Measurement>;

constexpr double kFalseAlarm = 1e-3;  // for each satellite
// How far a Doppler may be from what a rough place and time predict, with 30 m/s of unknown motion.
constexpr double kDopplerDoubtHz = 220;
// Where a fit has given the position, the clock and the motion, a satellite is sought this many of the fit's
// deviations from where it is expected, and a margin more, but no further than the limit.
constexpr double kAidedSigmas = 2;
constexpr Reach kAided{30, 20};
constexpr double kMostAidedM = 300;
constexpr double kWidestBoundM = 2000;
// The stamps' error is the median of what this many fixes gave, and is then taken as known to this limit.
constexpr std::size_t kLeastTimeEstimates = 5;
constexpr std::size_t kMostTimeEstimates = 60;
constexpr double kLearntTimeLimitS = 0.01;

gnss::SatelliteId id_of(const Measurement& measurement) { return measurement.signal.id; }

bool has(const Measurements& found, gnss::SatelliteId id) { return std::ranges::count(found, id, id_of) > 0; }

// The most offsets that lie close together.
std::vector<double> densest(const std::vector<double>& offsets_hz) {
  std::vector<double> best;
  for (const double lowest : offsets_hz) {
    std::vector<double> near;
    std::ranges::copy_if(offsets_hz, std::back_inserter(near), [&](double offset) {
      return offset >= lowest && offset <= lowest + kDopplerDoubtHz;
    });
    if (near.size() > best.size()) best = std::move(near);
  }
  return best;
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
  if (timed.used != fit.used || !(moved_m.squaredNorm() <= square(kMostSigmas) * variance)) return;
  fit.guess.ecef = timed.guess.ecef;
  fit.bounds.horizontal_m += moved_m.head<2>().norm();
  fit.bounds.vertical_m += std::abs(moved_m.z());
  fit.bounds.sigma_m = timed.bounds.sigma_m;
  fit.bounds.accuracy = timed.bounds.accuracy;
}

hal::Fix make_fix(const Fit& fit, const Measurements& found) {
  hal::Fix fix;
  fix.position = gnss::to_geodetic(fit.guess.ecef);
  fix.bound_h_m = fit.bounds.horizontal_m;
  fix.bound_v_m = fit.bounds.vertical_m;
  fix.confidence = fit.bounds.accuracy.confidence;
  fix.radius95_m = fit.bounds.accuracy.radius95_m;
  fix.height95_m = fit.bounds.accuracy.height95_m;
  fix.sound_bound_h_m = fix.bound_h_m;
  fix.sound_bound_v_m = fix.bound_v_m;
  fix.sigma_enu_m = fit.bounds.accuracy.sigma_m;
  for (const gnss::SatelliteId id : fit.excluded) fix.exclude(id);
  for (const gnss::SatelliteId id : fit.used) {
    const Measurement& used = *std::ranges::find(found, id, id_of);
    hal::SatelliteReading& reading = fix.satellites.emplace_back();
    reading.prn = id.prn;
    reading.system = id.system;
    reading.code_phase_chips = used.signal.code_phase_chips;
    reading.doppler_hz = used.signal.doppler_hz;
    reading.cn0_dbhz = used.cn0_dbhz;
  }
  return fix;
}

Result failure(const std::optional<Fit>& fit, std::size_t satellites) {
  if (fit)
    return {{},
            hal::Reason::kBoundTooWide,
            fmt::format("{} satellites cannot bound the error", fit->used.size())};
  if (satellites == 0) {
    return {{},
            hal::Reason::kWeakSignal,
            "no satellite found where the position, the time and the format put them"};
  }
  if (satellites < device::kLeastSatellites) {
    return {{}, hal::Reason::kWeakSignal, fmt::format("{} satellites found, too few for a fix", satellites)};
  }
  return {{},
          hal::Reason::kSatellitesDisagree,
          fmt::format("the {} satellites found fit no position: is the rough position or time too far off?",
                      satellites)};
}

}  // namespace

Solver::Solver(Assistance assistance) : assistance_(std::move(assistance)), searcher_(assistance_.codes) {
  guess_.ecef = gnss::to_ecef(assistance_.position);
}

// Drops ghosts, and where the samples hide the sign of Doppler, gives each the one that is expected.
void Solver::tidy(const View& view, Measurements& found) const {
  drop_cross_correlations(found);
  allow_for_sample_grid(*snapshot_, found);
  if (!snapshot_->format().is_mirrored()) return;
  const double middle = static_cast<double>(snapshot_->samples()) / 2;
  for (const device::Satellite& satellite : view.sky()) {
    const auto match = std::ranges::find(found, satellite.id, id_of);
    if (match == found.end() || match->signal.doppler_hz * view.expected(satellite).doppler_hz >= 0) continue;
    Signal reversed{satellite.id, match->signal.code_phase_at(middle), -match->signal.doppler_hz};
    reversed.code_phase_chips = reversed.code_phase_at(-middle);
    match->signal = reversed;
  }
}

// Adds GPS's satellites, or the others, at any code phase and about the expected Doppler.
void Solver::search_near(const View& view, bool pilots, Measurements& found) {
  for (const device::Satellite& satellite : view.sky()) {
    if (gnss::signal_of(satellite.id).has_pilot() != pilots || has(found, satellite.id)) continue;
    const double expected_hz = view.expected(satellite).doppler_hz;
    if (const auto one = searcher_.search(satellite.id, expected_hz, kDopplerDoubtHz, kFalseAlarm))
      found.push_back(*one);
  }
  tidy(view, found);
}

// Adds the satellites of one system at any Doppler, and takes the oscillator's error from what they have in
// common.
void Solver::search_all_dopplers(const View& view, Measurements& found) {
  constexpr std::size_t kLeastAgreeing = 2;
  const View still = view.with({guess_.ecef, guess_.late_s});
  const double reach_hz = kOrbitDopplerHz + assistance_.frequency_limit_ppm * 1e-6 * gnss::kCarrierHz;
  std::vector<double> offsets_hz;
  std::vector<double> reversed_hz;
  for (const device::Satellite& satellite : still.sky()) {
    if (satellite.id.system != still.sky().front().id.system) break;
    const std::optional<Measurement> one = searcher_.search(satellite.id, 0, reach_hz, kFalseAlarm);
    if (!one) continue;
    if (!has(found, satellite.id)) found.push_back(*one);
    const double expected_hz = still.expected(satellite).doppler_hz;
    offsets_hz.push_back(one->signal.doppler_hz - expected_hz);
    (snapshot_->format().is_mirrored() ? offsets_hz : reversed_hz)
        .push_back(-one->signal.doppler_hz - expected_hz);
  }
  std::vector<double> agreeing = densest(offsets_hz);
  if (densest(reversed_hz).size() >= agreeing.size() + kLeastAgreeing + 1) {
    throw InputError(
        "the satellites' Doppler has the wrong sign, so the sense of Q is wrong: add or drop --invert-q");
  }
  if (agreeing.size() >= kLeastAgreeing) {
    guess_.clock_rate = -median(agreeing) / gnss::kCarrierHz;
    guess_.velocity_m_s.setZero();
    knows_clock_rate_ = true;
  }
  tidy(view.with(guess_), found);
}

// Adds the satellites that stand out where `view` expects them, which is far quicker and finds weaker ones.
void Solver::add_expected(const View& view, double doubt_m, Measurements& found) {
  const Reach reach{std::min(kAided.code_m + doubt_m, kMostAidedM), kAided.doppler_hz};
  for (const device::Satellite& satellite : view.sky()) {
    if (has(found, satellite.id)) continue;
    if (const auto one = searcher_.confirm(view.expected(satellite), reach, kFalseAlarm))
      found.push_back(*one);
  }
  tidy(view, found);
}

void Solver::use_learnt_time(const View& view, const Measurements& found, Fit& fit) {
  lates_s_.push_back(fit.guess.late_s);
  if (lates_s_.size() > kMostTimeEstimates) lates_s_.erase(lates_s_.begin());
  if (lates_s_.size() < kLeastTimeEstimates || assistance_.time_limit_s <= kLearntTimeLimitS) return;
  const Limits learnt{assistance_.height_m, median(std::vector(lates_s_)), kLearntTimeLimitS};
  if (const std::optional<Fit> timed = fit_position(view, found, learnt)) adopt(fit, *timed);
}

Result Solver::solve(Snapshot& snapshot, gnss::GpsTime start) {
  if (snapshot.is_silent())
    return {{}, hal::Reason::kSamplesLost, "the front end is silent: every sample has the same value"};
  snapshot_ = &snapshot;
  searcher_.open(snapshot);
  const double middle = static_cast<double>(snapshot.samples()) / 2;
  View view(assistance_.navigation, start + middle / hal::kSampleRateHz, middle, guess_);
  Measurements found;
  if (knows_clock_rate_) search_near(view, false, found);
  if (found.size() < device::kLeastSatellites) {
    search_all_dopplers(view, found);
    view = view.with(guess_);
    if (knows_clock_rate_) search_near(view, false, found);
  }

  const Limits limits{assistance_.height_m, 0, assistance_.time_limit_s};
  const auto fit_found = [&] { return fit_position(clocked(view, found), found, limits); };
  std::optional<Fit> fit = fit_found();
  if (knows_clock_rate_ && !(fit && kAidedSigmas * fit->bounds.sigma_m.norm() <= kMostAidedM)) {
    search_near(view, true, found);
    fit = fit_found();
  }
  const bool has_fixed = !lates_s_.empty();
  if (fit && (!has_fixed || is_bounded(fit))) {
    view = view.with(fit->guess);
    add_expected(view, kAidedSigmas * fit->bounds.sigma_m.norm(), found);
  } else if (has_fixed && !found.empty()) {
    view = clocked(view, found);
    add_expected(view, kMostAidedM / 2, found);
  }
  fit = fit_found();
  // Several systems must allow for two wrong satellites, which a few of a second system may not make up for.
  if (fit && !is_bounded(fit)) {
    Measurements gps = found;
    std::erase_if(gps, [](const Measurement& one) { return one.signal.id.system != gnss::System::kGps; });
    if (std::optional<Fit> alone = fit_position(view.with(fit->guess), gps, limits); is_bounded(alone)) {
      fit = std::move(alone);
      found = std::move(gps);
    }
  }
  if (const std::optional<double> slip_m = find_slip_m(snapshot, found, searcher_)) {
    return {{},
            hal::Reason::kSamplesLost,
            fmt::format("the front end lost samples inside this snapshot: the code jumps by {:.0f} m",
                        std::abs(*slip_m))};
  }
  if (!fit || !is_bounded(fit)) return failure(fit, found.size());
  use_learnt_time(view, found, *fit);
  guess_ = fit->guess;
  return {make_fix(*fit, found)};
}

}  // namespace canopy::snapshot
