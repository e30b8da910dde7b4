#include "snapshot/solver.h"

#include <fmt/format.h>

#include <utility>

#include "base/statistics.h"
#include "snapshot/line.h"
#include "snapshot/sample_grid.h"
#include "snapshot/slip.h"
#include "snapshot/twins.h"

namespace canopy::snapshot {
namespace {

using Measurements = std::vector<Measurement>;

constexpr double kFalseAlarm = 1e-3;  // for each look, and start of a symbol. line.cpp lists fewer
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
  fit.time_bound_s += std::abs(timed.guess.late_s - fit.guess.late_s);
  fit.guess = timed.guess;
  fit.bounds.horizontal_m += moved_m.head<2>().norm();
  fit.bounds.vertical_m += std::abs(moved_m.z());
  fit.bounds.sigma_m = timed.bounds.sigma_m;
  fit.bounds.accuracy = timed.bounds.accuracy;
}

Result refusal(hal::Reason reason, std::string sentence) {
  Result result{hal::no_fix(0, 0, reason)};
  result.line.reason = std::move(sentence);
  return result;
}

Result failure(const std::optional<Fit>& fit, std::size_t satellites) {
  if (fit)
    return refusal(hal::Reason::kBoundTooWide,
                   fmt::format("{} satellites cannot bound the error", fit->used.size()));
  if (satellites == 0) {
    return refusal(hal::Reason::kWeakSignal,
                   "no satellite found where the position, the time and the format put them");
  }
  if (satellites < device::kLeastSatellites) {
    return refusal(hal::Reason::kWeakSignal,
                   fmt::format("{} satellites found, too few for a fix", satellites));
  }
  return refusal(
      hal::Reason::kSatellitesDisagree,
      fmt::format("the {} satellites found fit no position: is the rough position or time too far off?",
                  satellites));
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

// A loss of samples in the middle gives every satellite two equal peaks, and a scan takes those for
// interference. So where too few were found, the test for a loss takes the GPS satellites of the first third.
Measurements Solver::to_test_for_slip(const View& view, const Measurements& found) {
  if (found.size() >= device::kLeastSatellites || snapshot_->ms() < 3 * kLeastMs) return found;
  Snapshot start(*snapshot_, 0, snapshot_->ms() / 3);
  searcher_.open(start);
  const double oscillator_hz =
      knows_clock_rate_ ? 0 : assistance_.frequency_limit_ppm * 1e-6 * gnss::kCarrierHz;
  Measurements early;
  for (const device::Satellite& satellite : view.sky()) {
    if (satellite.id.system != gnss::System::kGps) break;
    if (const auto one = searcher_.search(satellite.id, view.expected(satellite).doppler_hz,
                                          kDopplerDoubtHz + oscillator_hz, kFalseAlarm))
      early.push_back(*one);
  }
  searcher_.open(*snapshot_);
  drop_cross_correlations(early);
  return early.size() > found.size() ? early : found;
}

void Solver::use_learnt_time(const View& view, const Measurements& found, Fit& fit) {
  lates_s_.push_back(fit.guess.late_s);
  if (lates_s_.size() > kMostTimeEstimates) lates_s_.erase(lates_s_.begin());
  if (lates_s_.size() < kLeastTimeEstimates || assistance_.time_limit_s <= kLearntTimeLimitS) return;
  const Limits learnt{assistance_.height_m, median(std::vector(lates_s_)), kLearntTimeLimitS};
  if (const std::optional<Fit> timed = fit_position(view, found, learnt)) adopt(fit, *timed);
}

// Several systems must allow for two wrong satellites, which a few of a second system may not make up for.
// `found` then keeps only GPS's.
std::optional<Fit> Solver::fit_of(const View& view, Measurements& found) const {
  const Limits limits{assistance_.height_m, 0, assistance_.time_limit_s};
  std::optional<Fit> fit = fit_position(clocked(view, found), found, limits);
  if (!fit || is_bounded(fit)) return fit;
  Measurements gps = found;
  std::erase_if(gps, [](const Measurement& one) { return one.signal.id.system != gnss::System::kGps; });
  std::optional<Fit> alone = fit_position(view.with(fit->guess), gps, limits);
  if (!is_bounded(alone)) return fit;
  found = std::move(gps);
  return alone;
}

// The epoch that ends nearest. Snapshots that fall half way between two ends must not waver between them.
Epoch Solver::next_epoch(gnss::GpsTime time) const {
  constexpr double kFarthestS = 0.6;
  for (const Epoch epoch : {last_epoch_ + 1, last_epoch_}) {
    if (std::abs(gnss::GpsTime{epoch + 1, 0} - time) < kFarthestS) return epoch;
  }
  return (time - 0.5).seconds;
}

Result Solver::solve(Snapshot& snapshot, gnss::GpsTime start) {
  const gnss::GpsTime middle_stamp = start + snapshot.ms() * 0.5e-3;
  Result result = find_fix(snapshot, middle_stamp);
  hal::Output& line = result.line;
  line.device = 1;
  if (!result.recorded) line.epoch = next_epoch(middle_stamp + guess_.late_s);
  last_epoch_ = line.epoch;
  return result;
}

Result Solver::find_fix(Snapshot& snapshot, gnss::GpsTime middle_stamp) {
  if (snapshot.is_silent())
    return refusal(hal::Reason::kSamplesLost, "the front end is silent: every sample has the same value");
  snapshot_ = &snapshot;
  searcher_.open(snapshot);
  View view(assistance_.navigation, middle_stamp, static_cast<double>(snapshot.samples()) / 2, guess_);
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
  // A loose fit may be further from the truth than the last fix is, unless the receiver has moved.
  const std::optional<Fit> loose = std::exchange(fit, std::nullopt);
  if (!lates_s_.empty() && !is_bounded(loose) && !found.empty()) {
    Measurements more = found;
    const View last = clocked(view, found);
    add_expected(last, kMostAidedM / 2, more);
    fit = fit_of(last, more);
    if (is_bounded(fit) || !loose) found = std::move(more);
  }
  if (loose && !is_bounded(fit)) {
    view = view.with(loose->guess);
    add_expected(view, kAidedSigmas * loose->bounds.sigma_m.norm(), found);
    fit = fit_of(view, found);
  }
  if (const std::optional<double> slip_m = find_slip_m(snapshot, to_test_for_slip(view, found), searcher_))
    return refusal(hal::Reason::kSamplesLost, describe_slip(*slip_m));
  if (have_twins(found, searcher_)) return refusal(hal::Reason::kSatellitesDisagree, std::string(kTwinsHint));
  if (!fit || !is_bounded(fit)) return failure(fit, found.size());
  use_learnt_time(view.with(fit->guess), found, *fit);
  guess_ = fit->guess;
  const Epoch epoch = next_epoch(middle_stamp + guess_.late_s);
  return {{0, epoch, hal::Status::kFix, {}, fix_of_epoch(view, *fit, found, epoch)},
          fix_as_recorded(*fit, found)};
}

}  // namespace canopy::snapshot
