#include "check/rules/line_rules.h"

#include <fmt/format.h>

#include <algorithm>

#include "check/promises.h"

namespace canopy::check {
namespace {

constexpr std::size_t kMinSatellites = 4;

bool listed(std::string_view code) {
  return std::ranges::find(hal::reasons(), code, &hal::ReasonText::code) != hal::reasons().end();
}

// What the fix lacks, or empty.
std::string_view missing_from(const OutputLine& fix) {
  if (!fix.place || !(std::abs(fix.place->lat_deg) <= 90) || !std::isfinite(fix.place->lon_deg) ||
      !std::isfinite(fix.place->height_m)) {
    return "a position";
  }
  for (const double bound_m : {fix.bound_h_m, fix.bound_v_m}) {
    if (!(bound_m > 0 && bound_m < kInfinity)) return "finite, positive bounds";
  }
  if (!(fix.confidence >= 0 && fix.confidence <= 1)) return "a confidence from 0 to 1";
  std::vector<gnss::SatelliteId> ids;
  for (const SatelliteLine& satellite : fix.satellites) ids.push_back(satellite.id());
  std::ranges::sort(ids);
  if (ids.size() < kMinSatellites || std::ranges::adjacent_find(ids) != ids.end()) {
    return "four or more distinct satellites";
  }
  return {};
}

void check_grids(const OutputLine& fix, const RunInfo& run, Tally& tally) {
  const auto breach = [&](std::string_view promise, const std::string& what) {
    breach_at(tally, promise, fix.device, fix.epoch, what);
  };
  if (fix.grids.empty()) breach(promise::kGridsNamed, "the fix names no grid");

  std::vector<GridName> grids = fix.grids;
  std::ranges::sort(grids);
  int peers = 0;
  const GridName* previous = nullptr;
  for (const GridName& grid : grids) {
    if (grid.device == 0) {
      breach(promise::kGridsNamed, fmt::format("\"{}\" is not a grid's id", grid.part));
      continue;
    }
    if (grid.epoch != fix.epoch) breach(promise::kGridEpoch, "uses " + to_string(grid));
    if (previous != nullptr && *previous == grid)
      breach(promise::kGridOnce, "counts " + to_string(grid) + " twice");
    if (grid.device != fix.device && (previous == nullptr || previous->device != grid.device)) ++peers;
    previous = &grid;
  }
  if (peers != fix.peers || fix.pooled != (peers > 0)) {
    breach(promise::kGridsNamed, fmt::format("says {} with {} peers, but names the grids of {}",
                                             fix.pooled ? "pooled" : "solo", fix.peers, peers));
  }
  if (run.solo && peers > 0) breach(promise::kGridsNamed, "names other devices' grids in a solo run");
}

}  // namespace

void breach_at(Tally& tally, std::string_view promise, DeviceId device, Epoch epoch, std::string_view what) {
  tally.breach(promise, fmt::format("device {}, epoch {}: {}", device, epoch, what));
}

void check_timing(const OutputLine& line, bool wrong_time, Tally& tally) {
  const bool fix = line.status == hal::Status::kFix;
  const auto breach = [&](std::string_view promise, std::string_view what) {
    breach_at(tally, promise, line.device, line.epoch,
              fmt::format("arrived {:.1f} ms after its window, {}", line.latency_ms, what));
  };
  // A fix is made in the second before its deadline, so one that is named whole seconds wrong falls outside
  // it.
  const bool is_late = !(line.latency_ms <= kDeadlineMs);
  if (fix && (line.latency_ms <= kDeadlineMs - kWindowMs || (wrong_time && is_late))) {
    breach(promise::kRightEpoch, "so it names the wrong epoch");
  } else if (is_late && line.status != hal::Status::kMissed) {
    breach(promise::kDeadline, "and not as `missed`");
  } else if (line.latency_ms < -kWindowMs) {
    breach(promise::kNotEarly, "which had not begun");
  }
}

void check_line(const OutputLine& line, const RunInfo& run, Tally& tally) {
  const auto breach = [&](std::string_view promise, std::string_view what) {
    breach_at(tally, promise, line.device, line.epoch, what);
  };
  if (line.estimate && line.status != hal::Status::kNoFix)
    breach(promise::kNoPosition, "a line that is not `no_fix` carries an estimate");
  if (line.status != hal::Status::kFix) {
    if (line.place) breach(promise::kNoPosition, "a line without a fix carries a position");
    if (line.reason.empty()) breach(promise::kNoPosition, "a line without a fix gives no reason");
    if (run.reason_codes && !listed(line.reason_code)) {
      breach(promise::kNoPosition, fmt::format("\"{}\" is not one of the reason codes", line.reason_code));
    }
    return;
  }
  if (const std::string_view lack = missing_from(line); !lack.empty()) {
    breach(promise::kWholeFix, fmt::format("the fix lacks {}", lack));
  }
  check_grids(line, run, tally);
}

}  // namespace canopy::check
