#include "integrity/neighbour_record.h"

#include <algorithm>

namespace canopy::integrity {
namespace {

constexpr double kMemoryGrids = 8;
// Noise does not move a grid's power, or the mean of several, by this many deviations.
constexpr double kSureSigmas = 4;
// A message may have been sent this much earlier than its least transit says.
constexpr double kTransitSlackS = 0.5;

}  // namespace

void NeighbourRecord::hear(const link::Received& received) {
  silent_epochs_ = 0;
  withholds_grid_ = received.message.withholds_grid;
  Arrivals& now = arrivals_.front();
  if (received.least_transit_s <= kEnvelope.witness_delay_s) {
    ++now.timely;
    return;
  }
  now.has_bad_stamp = now.has_bad_stamp || !received.is_signal_time;
  if (now.late++ == 0 || received.least_transit_s < now.least_transit_s)
    now.least_transit_s = received.least_transit_s;
}

void NeighbourRecord::doubt_clock() {
  for (Arrivals& arrivals : arrivals_) arrivals.is_dated = false;
}

void NeighbourRecord::measure(double cn0_hz, double sigma_hz, bool knows_time) {
  arrivals_.front().is_dated = knows_time && !arrivals_.front().has_bad_stamp;
  // A change that noise cannot explain starts the mean again.
  const bool has_changed = std::abs(cn0_hz - cn0_hz_) > kSureSigmas * sigma_hz;
  grids_ = has_changed ? 1 : std::min(grids_ + 1, kMemoryGrids);
  cn0_hz_ += (cn0_hz - cn0_hz_) / grids_;
  variance_hz2_ = square(sigma_hz);
}

void NeighbourRecord::end_epoch() {
  if (silent_epochs_) ++*silent_epochs_;
  std::shift_right(arrivals_.begin(), arrivals_.end(), 1);
  arrivals_.front() = {};
}

// Noise must not make witnesses of the deaf, so one deviation is taken off.
double NeighbourRecord::shown() const {
  if (withholds_grid_) return 1;
  static const double witness_hz = std::pow(10, kEnvelope.witness_cn0_dbhz / 10);
  return grids_ > 0 ? std::clamp((cn0_hz_ - std::sqrt(variance_hz2_ / grids_)) / witness_hz, 0.0, 1.0) : 0;
}

int NeighbourRecord::count(int Arrivals::*kind) const {
  int sum = 0;
  for (const Arrivals& arrivals : arrivals_) sum += arrivals.*kind;
  return sum;
}

bool NeighbourRecord::seems_late() const { return count(&Arrivals::late) > 0; }
int NeighbourRecord::timely_messages() const { return count(&Arrivals::timely); }

bool NeighbourRecord::is_proven_late() const {
  for (double age_s = 0; const Arrivals& arrivals : arrivals_) {
    const double sent_s = age_s++ + arrivals.least_transit_s + kTransitSlackS;
    if (arrivals.is_dated && arrivals.late > 0 && sent_s <= kEnvelope.witness_s) return true;
  }
  return false;
}

// Older late messages exclude their sender if they outnumber the timely ones, since a link that has recovered
// delivers new messages faster than the old ones that are still on their way.
NeighbourRecord::Link NeighbourRecord::link() const {
  if (!seems_late()) return Link::kTimely;
  int dated = 0;
  for (const Arrivals& arrivals : arrivals_) dated += arrivals.is_dated ? arrivals.late : 0;
  return is_proven_late() || dated > count(&Arrivals::timely) ? Link::kLate : Link::kDoubtful;
}

}  // namespace canopy::integrity
