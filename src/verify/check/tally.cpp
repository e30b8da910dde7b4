#include "check/tally.h"

namespace canopy::check {
namespace {

// Reasons are free text, and a summary must stay small.
constexpr std::size_t kMaxReasons = 40;
constexpr std::size_t kMaxTextBytes = 200;

void merge_eligible(Tally& sum, const Tally& other) {
  for (auto rate : {&Tally::good, &Tally::available, &Tally::missed, &Tally::coherent, &Tally::pooled,
                    &Tally::right_floor}) {
    (sum.*rate).merge(other.*rate);
  }
  for (auto histogram : {&Tally::error_h_m, &Tally::error_v_m, &Tally::height_error_m, &Tally::bound_h_m,
                         &Tally::bound_v_m, &Tally::code_phase_m, &Tally::doppler_hz, &Tally::latency_ms}) {
    (sum.*histogram).merge(other.*histogram);
  }
  sum.peers_sum += other.peers_sum;
  for (std::size_t k = 0; k < sum.calibration.size(); ++k) {
    sum.calibration[k].within_15_m.merge(other.calibration[k].within_15_m);
    sum.calibration[k].confidence_sum += other.calibration[k].confidence_sum;
  }
  for (const auto& [size, rate] : other.good_by_cluster) sum.good_by_cluster[size].merge(rate);
  for (const auto& [reason, count] : other.reasons) sum.count_reason(reason, count);
  sum.outage_s.merge(other.outage_s);
}

void merge_whole_run(Tally& sum, const Tally& other) {
  for (auto count : {&Tally::device_seconds, &Tally::tunnel_fixes, &Tally::cluster_epochs,
                     &Tally::grids_verified, &Tally::grids_unverifiable}) {
    sum.*count += other.*count;
  }
  sum.answered.merge(other.answered);
  for (const auto& [source, estimates] : other.estimates) sum.estimates[source].merge(estimates);
  sum.link_kbit_s.merge(other.link_kbit_s);
  sum.first_fix_s.merge(other.first_fix_s);
  sum.restart_fix_s.merge(other.restart_fix_s);
  sum.cut_offs.count += other.cut_offs.count;
  sum.cut_offs.before_sum += other.cut_offs.before_sum;
  sum.cut_offs.after_sum += other.cut_offs.after_sum;
}

}  // namespace

void EstimateTally::merge(const EstimateTally& other) {
  within_radius.merge(other.within_radius);
  error_m.merge(other.error_m);
  radius_m.merge(other.radius_m);
}

void Waits::add(double wait_s) { ++(wait_s < kInfinity ? by_ms[std::llround(1000 * wait_s)] : infinite); }

void Waits::merge(const Waits& other) {
  for (const auto& [wait_ms, count] : other.by_ms) by_ms[wait_ms] += count;
  infinite += other.infinite;
}

std::uint64_t Waits::count() const {
  std::uint64_t total = infinite;
  for (const auto& [wait_ms, count] : by_ms) total += count;
  return total;
}

double Waits::percentile(double percent) const {
  const double rank = percent * static_cast<double>(count()) / 100;
  std::uint64_t seen = 0;
  for (const auto& [wait_ms, count] : by_ms) {
    seen += count;
    if (static_cast<double>(seen) >= rank) return static_cast<double>(wait_ms) / 1000;
  }
  return infinite > 0 ? kInfinity : std::numeric_limits<double>::quiet_NaN();
}

void RiderTally::merge(const RiderTally& other) {
  any_age.merge(other.any_age);
  sound.merge(other.sound);
  waits.merge(other.waits);
  lost.merge(other.lost);
}

void ClaimTally::merge(const ClaimTally& other) {
  checked += other.checked;
  wrong += other.wrong;
  excused += other.excused;
  rare += other.rare;
  allowed += other.allowed;
  worst.merge(other.worst);
  is_region = is_region || other.is_region;
}

void Tally::merge(const Tally& other) {
  merge_eligible(*this, other);
  riders.merge(other.riders);
  merge_whole_run(*this, other);
  merge_promises(other);
}

void Tally::merge_promises(const Tally& other) {
  for (auto count :
       {&Tally::fixes, &Tally::violations, &Tally::uncovered_fixes, &Tally::uncovered_violations})
    this->*count += other.*count;
  error_over_bound.merge(other.error_over_bound);
  for (const auto& [cell, count] : other.plot) plot[cell] += count;
  for (const auto& [kind, counts] : other.claims) claims[kind].merge(counts);
  for (const auto& [promise, found] : other.broken) {
    Breaches& sum = broken[promise];
    sum.count += found.count;
    for (const std::string& example : found.examples) {
      if (sum.examples.size() < Breaches::kMaxExamples) sum.examples.push_back(example);
    }
  }
}

void Tally::breach(std::string_view promise, std::string example) {
  Breaches& found = broken[std::string(promise)];
  ++found.count;
  if (example.size() > kMaxTextBytes) example.resize(kMaxTextBytes);
  if (found.examples.size() < Breaches::kMaxExamples) found.examples.push_back(std::move(example));
}

void Tally::count_reason(const std::string& reason, std::uint64_t count) {
  const std::string key = reason.substr(0, kMaxTextBytes);
  reasons[reasons.size() < kMaxReasons || reasons.contains(key) ? key : "other"] += count;
}

std::uint64_t Tally::breaches() const {
  std::uint64_t total = 0;
  for (const auto& [promise, found] : broken) total += found.count;
  return total;
}

std::uint64_t Tally::false_claims() const {
  std::uint64_t total = 0;
  for (const auto& [kind, counts] : claims) total += counts.wrong;
  return total;
}

int plot_cell(double metres) {
  const double shown_m = metres < 1e5 ? std::max(metres, 0.1) : 1e5;
  return static_cast<int>(std::floor(kPlotCellsPerDecade * std::log10(shown_m)));
}

}  // namespace canopy::check
