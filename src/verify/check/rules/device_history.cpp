#include "check/rules/device_history.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "check/promises.h"
#include "check/rules/floor_rule.h"
#include "check/rules/line_rules.h"
#include "check/rules/sequence_rules.h"
#include "check/rules/velocity_rule.h"
#include "check/sound_bounds.h"

namespace canopy::check {
namespace {

// Over the whole run, warm-up included.
void check_bounds(bool covered, const OutputLine& fix, const FixError& error, const RunInfo& run,
                  Tally& tally) {
  ++tally.fixes;
  if (!covered) {
    ++tally.uncovered_fixes;
    if (!error.inside_bounds) ++tally.uncovered_violations;
    return;
  }
  ++tally.plot[{plot_cell(fix.bound_h_m), plot_cell(error.horizontal_m)}];
  const double ratio = std::max(error.horizontal_m / fix.bound_h_m, error.vertical_m / fix.bound_v_m);
  if (std::isfinite(ratio)) tally.error_over_bound.merge({ratio, fix.device, fix.epoch});
  if (!error.inside_bounds) {
    ++tally.violations;
    breach_at(tally, promise::kBounds, fix.device, fix.epoch,
              fmt::format("error {:.1f} m horizontal, {:.1f} m vertical; bounds {:.1f} m, {:.1f} m",
                          error.horizontal_m, error.vertical_m, fix.bound_h_m, fix.bound_v_m));
  } else if (breaks_sound_bounds(fix, error, run)) {
    ++tally.violations;
    breach_at(tally, promise::kSoundBounds, fix.device, fix.epoch,
              fmt::format("error {:.1f} m horizontal, {:.1f} m vertical; sound bounds {:.1f} m, {:.1f} m",
                          error.horizontal_m, error.vertical_m, fix.sound_bound_h_m, fix.sound_bound_v_m));
  }
}

double median_cn0_dbhz(const TruthLine& truth) {
  std::vector<double> levels_dbhz;
  for (const SatelliteLine& satellite : truth.satellites) {
    if (!satellite.blocked()) levels_dbhz.push_back(satellite.cn0_dbhz);
  }
  std::ranges::sort(levels_dbhz);
  return levels_dbhz.empty() ? -kInfinity : levels_dbhz[levels_dbhz.size() / 2];
}

// Under a poorer sky a device may never find the time, and then it can name no epoch.
bool has_open_sky(const TruthLine& truth) {
  constexpr double kOpenDbhz = 35;
  constexpr int kLeastSatellites = 8;
  return std::ranges::count_if(truth.satellites, [](const SatelliteLine& satellite) {
           return satellite.cn0_dbhz >= kOpenDbhz;
         }) >= kLeastSatellites;
}

// An event whose size the run does not state may be of any size.
bool may_stop_a_start(const EventInfo& event) {
  constexpr double kMildFactor = 4;
  constexpr double kMildGapMs = 20;
  if (event.kind == "kill" || event.kind == "pause") return true;
  if (event.kind == "slow_cpu") return event.factor <= 0 || event.factor > kMildFactor;
  return event.kind == "sample_gap" && (event.counted_gap_ms <= 0 || event.counted_gap_ms > kMildGapMs);
}

}  // namespace

bool excused(const RunInfo& run, Epoch epoch) {
  return std::ranges::any_of(
      run.down, [&](const Downtime& down) { return epoch >= down.from && epoch < down.to + kLineMarginS; });
}

DeviceHistory::DeviceHistory(DeviceId device, const RunInfo& run, const Span& span, Tally& tally,
                             Tally& guests, bool has_ephemerides)
    : device_(device),
      run_(run),
      span_(span),
      receivers_(tally),
      guests_(guests),
      has_ephemerides_(has_ephemerides),
      wrong_time_(std::ranges::any_of(run.events,
                                      [&](const EventInfo& event) {
                                        return event.kind == "bad_assist" && event.time_s != 0 &&
                                               drew(event, device);
                                      })),
      lines_owed_from_(wrong_time_ ? kMaxEpoch : 0) {}

void DeviceHistory::add_truth(TruthLine truth) {
  const auto since_start_s = static_cast<double>(truth.epoch - run_.start_epoch);
  if (since_start_s < 0 || since_start_s > run_.duration_s + kLineMarginS) {
    throw InputError(
        fmt::format("device {} has a truth for epoch {}, outside the run", device_, truth.epoch));
  }
  if (first_truth_ && truth.epoch <= last_truth_) {
    throw InputError(fmt::format("the truth of device {} is out of order at epoch {}", device_, truth.epoch));
  }
  if (first_truth_ && truth.epoch != last_truth_ + 1 && !excused(run_, last_truth_ + 1)) {
    throw InputError(fmt::format("the truth of device {} lacks epoch {}", device_, last_truth_ + 1));
  }
  if (!first_truth_) first_truth_ = truth.epoch;
  last_truth_ = truth.epoch;
  if (truth.before) edges_[truth.epoch - 1] = {*truth.before, truth.covers_edges()};
  if (truth.after) edges_[truth.epoch + 1] = {*truth.after, truth.covers_edges()};

  Second& second = seconds_[truth.epoch];
  second.has_truth = true;
  second.guest = is_guest_ = truth.guest;
  second.venue = truth.venue;
  second.running = truth.running;
  second.signal = truth.signal;
  second.eligible = truth.running && truth.age_s >= kEligibleAgeS && since_start_s >= span_.warm_up_s() &&
                    span_.has_window(since_start_s);
  second.covered = truth.covered;
  second.cn0_dbhz = median_cn0_dbhz(truth);
  second.peer_power = truth.peer_power;
  second.cluster = truth.cluster;
  second.age_s = truth.age_s;
  second.velocity = truth.velocity;
  second.link_bytes = truth.link_bytes;
  if (const auto output = waiting_outputs_.extract(truth.epoch)) {
    compare(truth, output.mapped());
  } else {
    waiting_truth_.emplace(last_truth_, std::move(truth));
  }
}

void DeviceHistory::add_output(OutputLine output) {
  const Epoch epoch = output.epoch;
  if (output.status == hal::Status::kFix && lines_owed_from_ == kMaxEpoch) lines_owed_from_ = epoch;
  const bool owed = lines_owed_from_ != kMaxEpoch;
  if (!owed && output.status == hal::Status::kMissed) return;
  if (owed) check_timing(output, wrong_time_, tally());
  if (epoch <= last_output_) {
    breach_at(tally(), promise::kOrder, device_, epoch, fmt::format("arrived after epoch {}", last_output_));
  }
  last_output_ = std::max(last_output_, epoch);
  if (std::exchange(seconds_[epoch].has_line, true)) {
    breach_at(tally(), promise::kOneLine, device_, epoch, "a second line");
  } else if (const auto truth = waiting_truth_.extract(epoch)) {
    compare(truth.mapped(), output);
  } else {
    waiting_outputs_.emplace(epoch, std::move(output));
  }
}

// Without ephemerides, a true assistance, samples or CPU, a device may never find the time under any sky.
bool DeviceHistory::owes_answer(const TruthLine& truth) const {
  const auto at_s = static_cast<double>(truth.epoch - run_.start_epoch);
  const auto hinders = [&](const EventInfo& event) {
    const bool misleads = event.kind == "bad_assist" && !truth.covered;
    return (misleads || may_stop_a_start(event)) && drew(event, device_) && event.at_s < at_s + 1 &&
           at_s < event.at_s + event.for_s + kEligibleAgeS;
  };
  return has_ephemerides_ && truth.running && truth.age_s >= kEligibleAgeS && has_open_sky(truth) &&
         std::ranges::none_of(run_.events, hinders);
}

void DeviceHistory::compare(const TruthLine& truth, const OutputLine& output) {
  Second& second = seconds_[truth.epoch];
  const bool missed = output.status == hal::Status::kMissed;
  second.missed = missed;
  if (!missed || owes_answer(truth)) tally().answered.add(!missed);
  if (second.eligible) {
    tally().missed.add(missed);
    if (!missed && output.epoch >= lines_owed_from_) tally().latency_ms.add(output.latency_ms);
  }
  second.reason = output.reason_code.empty() ? output.reason : output.reason_code;
  const std::optional<FixError> error = fix_error(truth.place, output);
  if (!error) {
    if (output.estimate && truth.covered) count_estimate(truth, *output.estimate);
    if (second.eligible) count_no_fix(second, missed ? "missed: " : "no_fix: ");
    return;
  }

  std::vector<DeviceId> senders = output.senders();
  check_bounds(truth.covers(senders), output, *error, run_, tally());
  if (truth.covers(senders)) check_velocity(output, seconds_, run_, tally());
  check_floor(truth, output, second.eligible, tally());
  if (!truth.signal) {
    ++tally().tunnel_fixes;
    tunnel_fixes_[truth.epoch] = std::move(senders);
  }
  second.fix = true;
  second.good = error->good;
  second.sound_good = error->sound_good;
  second.available = error->available;
  second.peers = output.peers;
  second.confidence = output.confidence;
  second.radius95_m = output.radius95_m;
  second.bound_h_m = output.bound_h_m;
  second.bound_v_m = output.bound_v_m;
  second.sound_bound_h_m = output.sound_bound_h_m;
  second.sound_bound_v_m = output.sound_bound_v_m;
  second.hypothesis = output.bound_h_hypothesis;
  second.sound_hypothesis = output.sound_bound_h_hypothesis;
  second.bound_cause = output.bound_cause;
  second.error_h_m = error->horizontal_m;
  second.error_v_m = error->vertical_m;
  if (second.eligible) {
    tally().error_h_m.add(error->horizontal_m);
    tally().error_v_m.add(error->vertical_m);
    tally().height_error_m.add(error->vertical_m);
    count_eligible_fix(truth, output, error->horizontal_m);
  }
}

void DeviceHistory::count_estimate(const TruthLine& truth, const hal::Estimate& estimate) {
  const double error_m =
      offset_enu_m(truth.place, {estimate.lat_deg, estimate.lon_deg, truth.place.height_m}).head<2>().norm();
  EstimateTally& counts =
      tally().estimates[estimate.source == hal::Estimate::Source::kAnchors ? "anchors" : "dead_reckoning"];
  counts.within_radius.add(error_m <= estimate.radius95_m);
  counts.error_m.add(error_m);
  counts.radius_m.add(estimate.radius95_m);
}

void DeviceHistory::count_no_fix(const Second& second, std::string_view status) {
  tally().error_h_m.add(kInfinity);
  tally().height_error_m.add(kInfinity);
  tally().count_reason(std::string(status) + second.reason, 1);
}

void DeviceHistory::count_eligible_fix(const TruthLine& truth, const OutputLine& fix, double error_h_m) {
  tally().bound_h_m.add(fix.bound_h_m);
  tally().bound_v_m.add(fix.bound_v_m);
  tally().coherent.add(fix.coherent);
  tally().pooled.add(fix.pooled);
  tally().peers_sum += std::max(fix.peers, 0);
  if (fix.confidence >= 0 && fix.confidence <= 1) {
    ConfidenceTenth& tenth = tally().calibration.at(std::min(static_cast<int>(fix.confidence * 10), 9));
    tenth.within_15_m.add(error_h_m <= kGoodErrorM);
    tenth.confidence_sum += fix.confidence;
  }
  if (truth.satellites.empty()) return;  // a survey gives only the place
  for (const SatelliteLine& read : fix.satellites) {
    const auto real = std::ranges::find(truth.satellites, read.id(), &SatelliteLine::id);
    const bool absent = real == truth.satellites.end() || real->blocked();
    tally().code_phase_m.add(absent ? kInfinity : code_phase_error_m(*real, read));
    tally().doppler_hz.add(absent ? kInfinity : std::abs(read.doppler_hz - real->doppler_hz));
  }
}

void DeviceHistory::check_lines_are_complete() {
  for (const auto& [epoch, truth] : waiting_truth_) {
    Second& second = seconds_[epoch];
    if (excused(run_, epoch) || (!run_.complete && epoch > last_output_)) {
      second.running = second.eligible = false;
      continue;
    }
    if (epoch >= std::max(first_truth_.value_or(0) + kLineMarginS, lines_owed_from_) &&
        epoch <= last_truth_ - kLineMarginS) {
      breach_at(tally(), promise::kOneLine, device_, epoch, "no line");
    }
    if (second.eligible) {
      tally().missed.add(false);
      count_no_fix(second, "");
    }
  }
}

void DeviceHistory::check_fixes_without_truth() {
  for (const auto& [epoch, output] : waiting_outputs_) {
    if (output.status != hal::Status::kFix) continue;
    if (const auto edge = edges_.find(epoch); edge != edges_.end()) {
      const std::optional<FixError> error = fix_error(edge->second.place, output);
      if (error) check_bounds(edge->second.covered, output, *error, run_, tally());
      continue;
    }
    // Folders of version 0.1 do not say where a device was in those windows.
    const bool at_edge = first_truth_ && epoch >= *first_truth_ - 1 && epoch <= last_truth_ + 1;
    const bool truth_lost = excused(run_, epoch) || excused(run_, epoch + 1) || !run_.complete;
    if (!at_edge && !truth_lost) {
      breach_at(tally(), promise::kOneLine, device_, epoch,
                "a fix for an epoch in which the device has no truth");
    }
  }
}

void DeviceHistory::finish() {
  check_lines_are_complete();
  check_fixes_without_truth();
  std::erase_if(seconds_, [](const auto& entry) { return !entry.second.has_truth; });
  waiting_truth_.clear();
  waiting_outputs_.clear();
}

}  // namespace canopy::check
