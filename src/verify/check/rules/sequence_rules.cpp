#include "check/rules/sequence_rules.h"

#include <fmt/format.h>

#include <algorithm>

#include "check/checker.h"
#include "check/promises.h"
#include "check/rules/line_rules.h"

namespace canopy::check {
namespace {

// Neighbours with the scenario's budget cannot know of a smaller one before they have greeted its device, and
// their greetings alone can pass a very small one. That is a known issue, which would hide all others.
constexpr double kLeastOwnBudgetKbitS = 30;

constexpr std::array kClusterClasses = {0, 1, 2, 6, 11, 20, 30, 40, 50, 61, 101, 201};

// A cut-off is the loss of all peers within a few seconds, when they had several times the device's own
// power. The truth decides what counts as one, so nothing that a device claims can exempt it.
constexpr double kCutOffPeerPower = 4;
constexpr Epoch kCutOffWithinS = 5;
// With this much signal, noise is a small part of the error, and a device loses little with its peers.
constexpr double kStrongDbhz = 30;

void count_rates(DeviceId device, const Seconds& seconds, Tally& tally) {
  Worst outage;
  for (const auto& [epoch, second] : seconds) {
    ++tally.device_seconds;
    if (!second.eligible || second.available) {
      outage = {0, device, epoch + 1};
    } else {
      outage = {outage.value + 1, device, outage.value > 0 ? outage.epoch : epoch};
      tally.outage_s.merge(outage);
    }
    if (!second.eligible) continue;
    tally.good.add(second.good);
    tally.available.add(second.available);
    const int size_class = *std::prev(std::ranges::upper_bound(kClusterClasses, std::max(second.cluster, 0)));
    tally.good_by_cluster[size_class].add(second.good);
  }
}

// Of the link events that are in force at this time, the latest sets the budget.
double budget_at_kbit_s(const RunInfo& run, DeviceId device, double time_s) {
  const EventInfo* latest = nullptr;
  for (const EventInfo& event : run.events) {
    if (event.kbit_s > 0 && event.at_s <= time_s && time_s < event.at_s + event.for_s &&
        drew(event, device) && (latest == nullptr || event.at_s >= latest->at_s))
      latest = &event;
  }
  return latest != nullptr ? std::max(latest->kbit_s, std::min(run.kbit_s, kLeastOwnBudgetKbitS))
                           : run.kbit_s;
}

// The largest of this window and the one before, in which the load may come down.
double budget_kbit_s(const RunInfo& run, DeviceId device, Epoch window_end) {
  const auto end_s = static_cast<double>(window_end - run.start_epoch);
  const double from_s = end_s - 2 * kRateWindowS;
  double budget = budget_at_kbit_s(run, device, from_s);
  for (const EventInfo& event : run.events) {
    for (const double edge_s : {event.at_s, event.at_s + event.for_s}) {
      if (edge_s > from_s && edge_s < end_s) budget = std::max(budget, budget_at_kbit_s(run, device, edge_s));
    }
  }
  return budget;
}

void check_link_load(DeviceId device, const Seconds& seconds, const RunInfo& run, Tally& tally) {
  Worst excess;
  Epoch started = seconds.begin()->first;
  for (auto first = seconds.begin(); first != seconds.end(); ++first) {
    const Epoch end = first->first + kRateWindowS;
    double bytes = 0;
    for (auto it = first; it != seconds.end() && it->first < end; ++it) {
      bytes += it->second.link_bytes;
      if (!it->second.running) started = std::max(started, it->first);
    }
    // Neighbours learn of a smaller budget from their first greetings, so a start is a change too.
    const double budget =
        std::max(budget_kbit_s(run, device, end), first->first <= started + kRateWindowS ? run.kbit_s : 0);
    const Worst load{bytes * 8 / 1000 / kRateWindowS, device, first->first};
    tally.link_kbit_s.merge(load);
    if (load.value > budget) excess.merge(load);
  }
  if (excess.value > 0) {
    breach_at(tally, promise::kLinkBudget, device, excess.epoch,
              fmt::format("{:.1f} kbit/s over 5 s", excess.value));
  }
}

Seconds::const_iterator next_fix(Seconds::const_iterator from, const Seconds& seconds) {
  return std::find_if(from, seconds.end(), [](const auto& entry) { return entry.second.fix; });
}

void count_first_fix(const Seconds& seconds, const RunInfo& run, Tally& tally) {
  const auto& [first_epoch, first] = *seconds.begin();
  const double entered_s = static_cast<double>(first_epoch - run.start_epoch) - std::fmod(first.age_s, 1);
  if (entered_s <= kWarmUpS || excused(run, first_epoch)) return;
  if (const auto fix = next_fix(seconds.begin(), seconds); fix != seconds.end()) {
    tally.first_fix_s.add(fix->second.age_s);
  } else if (seconds.rbegin()->second.age_s >= kFairWaitS) {
    tally.first_fix_s.add(kInfinity);
  }
}

void count_restart(double restart_s, const Seconds& seconds, const RunInfo& run, Tally& tally) {
  const auto fix_instant_s = [&](Epoch epoch) { return static_cast<double>(epoch + 1 - run.start_epoch); };
  const auto from = std::ranges::find_if(
      seconds, [&](const auto& entry) { return fix_instant_s(entry.first) > restart_s; });
  if (const auto fix = next_fix(from, seconds); fix != seconds.end()) {
    tally.restart_fix_s.add(fix_instant_s(fix->first) - restart_s);
  } else if (fix_instant_s(seconds.rbegin()->first) - restart_s >= kFairWaitS) {
    tally.restart_fix_s.add(kInfinity);
  }
}

void count_restarts(DeviceId device, const Seconds& seconds, const RunInfo& run, Tally& tally) {
  for (const EventInfo& event : run.events) {
    if (event.kind == "kill" && drew(event, device))
      count_restart(event.at_s + event.for_s, seconds, run, tally);
  }
  for (const Downtime& down : run.down) {
    if (seconds.begin()->first < down.from) {
      count_restart(static_cast<double>(down.to - run.start_epoch), seconds, run, tally);
    }
  }
}

void count_cut_offs(const Seconds& seconds, Tally& tally) {
  const Seconds::value_type* pooled = nullptr;
  for (const auto& entry : seconds) {
    const auto& [epoch, second] = entry;
    if (!second.fix || !std::isfinite(second.confidence)) continue;
    if (second.peers > 0 && second.peer_power >= kCutOffPeerPower && second.cn0_dbhz < kStrongDbhz)
      pooled = &entry;
    if (second.peers > 0 || second.peer_power > 0 || pooled == nullptr) continue;
    if (epoch - pooled->first <= kCutOffWithinS && second.cn0_dbhz <= pooled->second.cn0_dbhz) {
      ++tally.cut_offs.count;
      tally.cut_offs.before_sum += pooled->second.confidence;
      tally.cut_offs.after_sum += second.confidence;
    }
    pooled = nullptr;
  }
}

// A fix with at most half the peers of one in the 5 s before is less confident than that, or has no
// confidence at all. A device may leave out peers that still reach it, and a new process knows no earlier
// fix.
void check_confidence_falls(DeviceId device, const Seconds& seconds, Tally& tally) {
  for (auto before = seconds.begin(); before != seconds.end(); ++before) {
    const Second& more = before->second;
    if (!more.fix || !more.running || more.peers <= 0) continue;
    for (auto after = std::next(before);
         after != seconds.end() && after->first - before->first <= kCutOffWithinS && after->second.running;
         ++after) {
      const Second& fewer = after->second;
      const bool has_lost_half = fewer.peers <= more.peers / 2 && fewer.peer_power < more.peer_power;
      if (fewer.fix && has_lost_half && fewer.confidence > 0 && fewer.confidence >= more.confidence) {
        breach_at(tally, promise::kConfidence, device, after->first,
                  fmt::format("{:.6f} with {} peers, after {:.6f} with {}", fewer.confidence, fewer.peers,
                              more.confidence, more.peers));
      }
    }
  }
}

}  // namespace

bool drew(const EventInfo& event, DeviceId device) {
  return std::ranges::binary_search(event.devices, device);
}

void check_sequence(DeviceId device, const Seconds& seconds, const RunInfo& run, Tally& tally) {
  if (seconds.empty()) return;
  count_rates(device, seconds, tally);
  check_link_load(device, seconds, run, tally);
  count_first_fix(seconds, run, tally);
  count_restarts(device, seconds, run, tally);
  count_cut_offs(seconds, tally);
  check_confidence_falls(device, seconds, tally);
}

}  // namespace canopy::check
