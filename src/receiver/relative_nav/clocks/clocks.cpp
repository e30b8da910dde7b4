#include "relative_nav/clocks/clocks.h"

#include <algorithm>
#include <utility>

#include "relative_nav/math/normals.h"

namespace canopy::relative_nav {
namespace {

// The noise is learned from about this many exchanges, between these limits.
constexpr double kMemorySamples = 500;
constexpr double kLeastFloorM = 0.2;
constexpr double kMostFloorM = 30;
// An oscillator's own residuals widen its errors once they outweigh this many.
constexpr double kPriorSamples = 6;
// A filter starts again when it strays from the fit by this many deviations.
constexpr double kStraySigmas = 3;
// Between a Gaussian's and an even spread's.
constexpr double kSigmasPerMedian = 1.3;

constexpr double kMetresPerNs = kLightSpeed * 1e-9;
constexpr double kMetresPerPpb = kMetresPerNs;  // in a second

// What is assumed of an oscillator before it is measured.
constexpr double kPriorPhaseM = 1e6 * kMetresPerNs;
constexpr double kPriorRateMS = 1e5 * kMetresPerPpb;
// A rate this good corrects an exchange's turnaround and a report's rounding to a few centimetres.
constexpr double kUsefulRateMS = 200 * kMetresPerPpb;
// A fit spans this long, over which a TCXO's rate flickers by about this much.
constexpr double kWindowS = 5.5;
constexpr double kFlickerMS = 0.7 * kMetresPerPpb;

// An offset this far from its prediction is a jump.
constexpr double kJumpSigmas = 5;
// Of the eight offsets in a report, over those that hit.
constexpr int kLeastMisses = 3;
constexpr int kMostRefits = 2;
// After a longer pause the clocks start afresh, and one that is known worse than this is unknown.
constexpr double kMostCoastS = 4;
constexpr double kMostKnownM = 100;

constexpr double kLongestTurnaroundS = 1e-3;
// An asker may correct by an oscillator's old rate for this long after a jump.
constexpr LocalNs kRelearnNs = 4 * kNsPerSecond;

}  // namespace

void Clocks::solve(Survey& survey, const SlotSet& renewed, LocalNs instant) {
  const double dt_s = seconds(instant - instant_);
  instant_ = instant;
  for (int slot = 0; slot < kSlots; ++slot) {
    if (!renewed[slot] && std::abs(dt_s) < kMostCoastS) continue;
    clocks_[slot] = {};
    filters_[slot].reset();
  }
  predict(std::clamp(dt_s, -kMostCoastS, kMostCoastS));

  std::vector<Row> rows = make_rows(survey);
  drop_misreports(rows);
  cut_jumps(rows, true);
  fit(rows);
  for (int refit = 0; refit < kMostRefits && cut_jumps(rows, false); ++refit) fit(rows);
  review(rows);
  run_filters(rows);
  measure_ramps();

  for (int slot = 1; slot < kSlots; ++slot) {
    Clock& clock = clocks_[slot];
    if (!clock.known) continue;
    const std::int64_t whole_ns = std::llround(clock.phase_m / kMetresPerNs);
    const bool has_rate = clock.rate_m2_s2 < square(kUsefulRateMS) && std::abs(clock.rate_m_s) < kPriorRateMS;
    survey.move_base(slot, whole_ns, has_rate ? clock.rate_m_s / kLightSpeed : survey.node(slot).base_rate,
                     instant);
    const double whole_m = static_cast<double>(whole_ns) * kMetresPerNs;
    clock.phase_m -= whole_m;
    if (std::optional<ClockFilter>& filter = filters_[slot]) filter->shift({-whole_m, 0, 0});
  }
}

double Clocks::turnaround_error_m(const Edge& edge) const {
  if (!edge.offset_ns) return 0;
  const Clock& from = clocks_[edge.from];
  const Clock& to = clocks_[edge.to];
  // Steps can add up to any rate, so one more may come on top of what has been measured.
  const double apart_m_s = std::abs(to.rate_m_s - from.rate_m_s);
  const double most_m_s = std::max(apart_m_s, kPriorRateMS) + kPriorRateMS;
  const bool is_steady =
      from.known && to.known && edge.at - kRelearnNs > std::max(from.steady_since, to.steady_since);
  // A peer that has just met the other corrects nothing.
  const double rate_m_s = apart_m_s + kJumpSigmas * std::sqrt(from.rate_m2_s2 + to.rate_m2_s2);
  return (is_steady ? std::min(rate_m_s, most_m_s) : most_m_s) * kLongestTurnaroundS / 2;
}

void Clocks::predict(double dt_s) {
  clocks_[kSelf].known = true;
  for (Clock& clock : clocks_) {
    clock.phase_m = clock.phase_after_m(dt_s);
    clock.rate_m_s += clock.ramp_m_s2 * dt_s;
  }
  for (std::optional<ClockFilter>& filter : filters_) {
    if (filter) filter->predict(dt_s, ramp_sigma_m_s2_);
  }
}

std::vector<Clocks::Row> Clocks::make_rows(const Survey& survey) const {
  BySlot<std::uint32_t> bases_ns{};
  for (int slot = 0; slot < kSlots; ++slot) bases_ns[slot] = survey.node(slot).base_ns.value_or(0);
  std::vector<Row> rows;
  rows.reserve(survey.edges().size());
  for (const Edge& edge : survey.edges()) {
    if (edge.at < std::max(clocks_[edge.from].steady_since, clocks_[edge.to].steady_since)) continue;
    if (!edge.offset_ns || seconds(instant_ - edge.at) > kWindowS) continue;
    const auto offset_ns =
        static_cast<std::int32_t>(*edge.offset_ns - bases_ns[edge.to] + bases_ns[edge.from]);
    rows.push_back(
        {&edge, seconds(edge.at - instant_), offset_ns * kMetresPerNs, square(noise_.sigma_m(edge.range_m))});
  }
  return rows;
}

double Clocks::residual_m(const Row& row) const {
  return row.offset_m - clocks_[row.edge->to].phase_after_m(row.dt_s) +
         clocks_[row.edge->from].phase_after_m(row.dt_s);
}

bool Clocks::misses_prediction(const Row& row) const {
  const Clock& from = clocks_[row.edge->from];
  const Clock& to = clocks_[row.edge->to];
  const double predicted_m2 =
      from.phase_m2 + to.phase_m2 + square(1 + row.dt_s) * (from.rate_m2_s2 + to.rate_m2_s2);
  return square(residual_m(row)) > square(kJumpSigmas) * (row.variance_m2 + 2 * predicted_m2);
}

// A jump shows whoever measures it. A forged or broken report shows only in the sender's own measurements.
void Clocks::drop_misreports(std::vector<Row>& rows) {
  // Misses less hits.
  BySlot<int> as_asker{};
  BySlot<int> as_asked{};
  for (const Row& row : rows) {
    if (!row.edge->fresh || !clocks_[row.edge->from].known || !clocks_[row.edge->to].known) continue;
    const int vote = misses_prediction(row) ? 1 : -1;
    as_asker[row.edge->from] += vote;
    if (!clocks_[row.edge->from].misreports) as_asked[row.edge->to] += vote;
  }
  for (int slot = 1; slot < kSlots; ++slot) {
    if (as_asker[slot] >= kLeastMisses && as_asked[slot] < 0) clocks_[slot].misreports = true;
    if (as_asker[slot] <= -kLeastMisses) clocks_[slot].misreports = false;
  }
  std::erase_if(rows, [&](const Row& row) { return clocks_[row.edge->from].misreports; });
}

// Before the fit, new rows are held against the prediction, where a jump stands out alone. After it, all rows
// are held against the result, which finds jumps of oscillators that had no prediction.
bool Clocks::cut_jumps(std::vector<Row>& rows, bool before_fit) {
  std::vector<Check> checks;
  bool any_failed = false;
  for (const Row& row : rows) {
    if (before_fit && !(row.edge->fresh && clocks_[row.edge->from].known && clocks_[row.edge->to].known))
      continue;
    const bool failed =
        before_fit ? misses_prediction(row) : square(residual_m(row)) > square(kJumpSigmas) * row.variance_m2;
    any_failed |= failed;
    checks.push_back({row.edge->from, row.edge->to, failed, row.edge->at});
  }
  if (!any_failed) return false;
  for (const Change& change : find_changes(checks, 1, 0)) {
    // A misfit does not tell when the jump came, so each one halves what is kept.
    const LocalNs halfway = (std::max(change.first_failed_at, instant_ - 2 * kNsPerSecond) + instant_) / 2;
    filters_[change.slot].reset();
    Clock& clock = clocks_[change.slot];
    clock.steady_since = std::max(clock.steady_since, before_fit ? change.first_failed_at + 1 : halfway);
  }
  return std::erase_if(rows, [&](const Row& row) {
           return row.edge->at <
                  std::max(clocks_[row.edge->from].steady_since, clocks_[row.edge->to].steady_since);
         }) > 0;
}

void Clocks::fit(std::span<const Row> rows) {
  BySlot<int> columns;
  columns.fill(-1);
  BySlot<double> lags_s{};
  BySlot<int> counts{};
  int size = 0;
  for (const Row& row : rows) {
    for (const int slot : {row.edge->from, row.edge->to}) {
      lags_s[slot] -= row.dt_s;
      ++counts[slot];
      if (slot != kSelf && columns[slot] < 0) columns[slot] = std::exchange(size, size + 2);
    }
  }
  for (int slot = 1; slot < kSlots; ++slot) clocks_[slot].known = false;
  if (size == 0) return;
  Normals normals(size);
  for (int column = 0; column < size; column += 2) {
    normals.at(column, column) = 1 / square(kPriorPhaseM);
    normals.at(column + 1, column + 1) = 1 / square(kPriorRateMS);
  }
  for (const Row& row : rows) {
    normals.add_difference(columns[row.edge->from], columns[row.edge->to], {1, row.dt_s}, residual_m(row),
                           1 / row.variance_m2);
  }
  if (!normals.factor()) return;
  const Eigen::VectorXd step = normals.solve();
  const Eigen::VectorXd variances = normals.variances();
  for (int slot = 1; slot < kSlots; ++slot) {
    const int column = columns[slot];
    if (column < 0) continue;
    Clock& clock = clocks_[slot];
    clock.phase_m += step[column];
    clock.rate_m_s += step[column + 1];
    const double lag_s = lags_s[slot] / counts[slot];
    const std::optional<ClockFilter>& filter = filters_[slot];
    const double ramp_m2_s4 = 2 * (filter ? filter->variances().z() : square(ramp_sigma_m_s2_));
    clock.phase_m2 = variances[column] + ramp_m2_s4 * square(square(lag_s) / 2);
    clock.rate_m2_s2 = variances[column + 1] + ramp_m2_s4 * square(lag_s) + square(kFlickerMS);
    clock.known = clock.phase_m2 < square(kMostKnownM);
  }
}

// Learns the noise from the residuals, and widens the errors of the oscillators that fit badly.
void Clocks::review(std::span<const Row> rows) {
  BySlot<double> chi2{};
  BySlot<int> counts{};
  double clipped_chi2 = 0;
  double sigmas_m = 0;
  for (const Row& row : rows) {
    const double misfit = square(residual_m(row)) / row.variance_m2;
    clipped_chi2 += std::min(misfit, 16.0);
    sigmas_m += std::sqrt(row.variance_m2);
    for (const int slot : {row.edge->from, row.edge->to}) {
      chi2[slot] += misfit;
      ++counts[slot];
      clocks_[slot].measured_at = std::max(clocks_[slot].measured_at, row.edge->at);
    }
  }
  const auto inflation = [&](int slot) {
    return (chi2[slot] + kPriorSamples) / (counts[slot] + kPriorSamples);
  };
  double freedom = static_cast<double>(rows.size());
  for (int slot = 1; slot < kSlots; ++slot) {
    if (counts[slot] == 0) continue;
    freedom -= 2;
    const double factor = std::max({1.0, inflation(slot), inflation(kSelf)});
    clocks_[slot].phase_m2 *= factor;
    clocks_[slot].rate_m2_s2 *= factor;
  }
  if (freedom < 4) return;
  const double excess_m =
      (std::sqrt(clipped_chi2 / freedom) - 1) * sigmas_m / static_cast<double>(rows.size());
  noise_.floor_m =
      std::clamp(noise_.floor_m + excess_m * freedom / (freedom + kMemorySamples), kLeastFloorM, kMostFloorM);
}

// A window is too short to show a ramp, and its fitted rate is that of its middle. So filters carry the fit
// on, and the fit in turn starts them, and starts them again when they stray.
void Clocks::run_filters(std::span<const Row> rows) {
  std::optional<ClockFilter>& own = filters_[kSelf];
  if (!own) {
    filters_ = {};
    own.emplace(Vec3::Zero(), Vec3(1, 1, square(ramp_sigma_m_s2_)));
  }
  for (const Row& row : rows) {
    std::optional<ClockFilter>& from = filters_[row.edge->from];
    std::optional<ClockFilter>& to = filters_[row.edge->to];
    if (row.edge->fresh && from && to)
      ClockFilter::update(*from, *to, row.dt_s, row.offset_m, row.variance_m2);
  }
  const Vec3 own_state = own->state();
  for (std::optional<ClockFilter>& filter : filters_) {
    if (filter) filter->shift(-own_state);
  }
  for (int slot = 1; slot < kSlots; ++slot) adopt_filter(slot, own->variances());
}

// From the median, since an oscillator that has just jumped may seem to ramp.
void Clocks::measure_ramps() {
  std::vector<double> ramps_m_s2;
  for (int slot = 1; slot < kSlots; ++slot) {
    if (filters_[slot]) ramps_m_s2.push_back(std::abs(clocks_[slot].ramp_m_s2));
  }
  if (ramps_m_s2.empty()) return;
  const auto median = ramps_m_s2.begin() + std::ssize(ramps_m_s2) / 2;
  std::ranges::nth_element(ramps_m_s2, median);
  // Each is the difference of two.
  ramp_sigma_m_s2_ = std::max(kLeastRampMS2, kSigmasPerMedian * *median / std::numbers::sqrt2);
}

void Clocks::adopt_filter(int slot, const Vec3& own_variances) {
  // Until the rate is this well known, the errors that all oscillators share with this device's are too
  // large.
  const double least_known_m_s = 4 * ramp_sigma_m_s2_;
  Clock& clock = clocks_[slot];
  std::optional<ClockFilter>& filter = filters_[slot];
  const Vec3 fitted(clock.phase_m, clock.rate_m_s, clock.ramp_m_s2);
  const Vec3 fitted_variances(clock.phase_m2, clock.rate_m2_s2, square(ramp_sigma_m_s2_));
  const auto strays = [&](const Vec3& state) {
    return ((state - fitted).cwiseAbs2() - square(kStraySigmas) * fitted_variances).head<2>().maxCoeff() >= 0;
  };
  if (clock.known && filter && !strays(filter->state())) {
    const Vec3 variances = filter->variances() + own_variances;
    clock.phase_m = filter->state().x();
    clock.rate_m_s = filter->state().y();
    clock.ramp_m_s2 = filter->state().z();
    clock.phase_m2 = std::min(clock.phase_m2, variances.x());
    clock.rate_m2_s2 = std::min(clock.rate_m2_s2, variances.y());
  } else if (clock.known && clock.rate_m2_s2 < square(least_known_m_s)) {
    filter.emplace(fitted, fitted_variances);
  } else {
    filter.reset();
  }
}

}  // namespace canopy::relative_nav
