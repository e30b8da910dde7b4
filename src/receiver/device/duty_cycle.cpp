#include "device/duty_cycle.h"

#include "base/statistics.h"

namespace canopy::device {
namespace {

// As it would be if every device took a full window.
double pooled_sigmas(const Fusion& fusion, std::span<const NamedGrid* const> grids) {
  std::vector<double> sigmas;
  for (const integrity::Power& power : fusion.findings.powers)
    sigmas.push_back(power.sigma > 0 ? power.found / power.sigma : 0);
  double taken_s = 0;
  for (const NamedGrid* named : grids) taken_s += named->grid.looks * gnss::kBitS;
  if (sigmas.empty() || taken_s == 0) return 0;
  return median(sigmas) * std::sqrt(2 * kMiddleS * static_cast<double>(grids.size()) / taken_s);
}

}  // namespace

void DutyCycle::observe(const Fusion& fusion, bool has_fix, std::span<const NamedGrid* const> grids) {
  ++epochs_;
  had_fix_ = has_fix;
  // Without timestamps each device must read its clock from its own signal, of which it never has enough.
  const bool reads_own_clock = fusion.solution && fusion.solution->own_signal_sigmas;
  const double least_sigmas = has_margin_ ? kParameters.wake_below_sigmas : kParameters.sleep_above_sigmas;
  has_margin_ = !reads_own_clock && pooled_sigmas(fusion, grids) > least_sigmas;
  const bool is_calm =
      has_margin_ && has_fix && fusion.fix->bound_h_m <= kParameters.widest_bound_m &&
      std::ranges::none_of(grids, [](const NamedGrid* named) { return named->grid.needs_signal; });
  calm_epochs_ = is_calm ? calm_epochs_ + 1 : 0;
}

bool DutyCycle::sleeps(double to_s) const {
  return calm_epochs_ >= kParameters.settling_epochs && to_s >= kParameters.least_window_s;
}

}  // namespace canopy::device
