// The figures, as JSON. The printed form is made from this, so each figure is defined once.

#include <algorithm>
#include <nlohmann/json.hpp>

#include "check/promises.h"
#include "check/verdict.h"

namespace canopy::check {
namespace {

using nlohmann::json;

constexpr std::size_t kWorstVenues = 10;

// JSON has neither infinity nor not-a-number.
json number(double value) {
  if (std::isnan(value)) return nullptr;
  return std::isinf(value) ? json("inf") : json(value);
}

json rate(const Rate& counts) { return {{"rate", number(counts.value())}, {"of", counts.of}}; }

json rates(const std::map<std::string, Rate>& by_name) {
  json object = json::object();
  for (const auto& [name, counts] : by_name) object[name] = rate(counts);
  return object;
}

json percentiles(const Histogram& histogram) {
  return {{"count", histogram.count()},
          {"p50", number(histogram.percentile(50))},
          {"p95", number(histogram.percentile(95))},
          {"p99", number(histogram.percentile(99))},
          {"p99.9", number(histogram.percentile(99.9))},
          {"max", number(histogram.percentile(100))}};
}

json waits(const Waits& all) {
  return {{"count", all.count()},
          {"infinite", all.infinite},
          {"p50", number(all.percentile(50))},
          {"p90", number(all.percentile(90))},
          {"max", number(all.percentile(100))}};
}

// Shares of the seconds with signal, with the largest loss first.
json lost_seconds(const RiderTally& tally) {
  std::vector<std::pair<std::string, Loss>> losses(tally.lost.by_cause.begin(), tally.lost.by_cause.end());
  std::ranges::stable_sort(losses, std::greater(), [](const auto& entry) {
    return std::max(entry.second.strict, entry.second.sound);
  });
  const auto of_all = [&](std::uint64_t seconds) { return number(Rate{seconds, tally.any_age.of}.value()); };
  json list = json::array();
  for (const auto& [cause, loss] : losses) {
    list.push_back({{"cause", cause},
                    {"strict", of_all(loss.strict)},
                    {"forced", of_all(loss.forced)},
                    {"sound", of_all(loss.sound)},
                    {"remedy", remedy_for(cause)}});
  }
  return list;
}

json riders(const RiderTally& tally) {
  return {{"any_age_rate", number(tally.any_age.value())},
          {"sound_rate", number(tally.sound.value())},
          {"any_age_seconds", tally.any_age.of},
          {"wait_s", waits(tally.waits)},
          {"lost_seconds", lost_seconds(tally)}};
}

json riders(const std::map<std::string, RiderTally>& by_name) {
  json object = json::object();
  for (const auto& [name, tally] : by_name) object[name] = riders(tally);
  return object;
}

json waits_by_start(const std::map<Start, Waits>& by_start) {
  json list = json::array();
  for (const auto& [start, all] : by_start) {
    const bool is_spread = start.at_ms == Start::kLaterEntries;
    list.push_back({{"at_s", is_spread ? json() : json(static_cast<double>(start.at_ms) / 1000)},
                    {"venue", start.venue},
                    {"cause", start.cause == Start::Cause::kEntry    ? "entry"
                              : start.cause == Start::Cause::kReturn ? "return"
                                                                     : "signal"},
                    {"wait_s", waits(all)}});
  }
  return list;
}

json worst(const Worst& found) {
  return {{"value", found.value}, {"device", std::to_string(found.device)}, {"epoch", found.epoch}};
}

json mean(double sum, std::uint64_t count) { return number(share(sum, static_cast<double>(count))); }

json calibration(const Tally& tally) {
  json tenths = json::array();
  for (std::size_t k = 0; k < tally.calibration.size(); ++k) {
    const ConfidenceTenth& tenth = tally.calibration[k];
    tenths.push_back({{"from", static_cast<double>(k) / 10},
                      {"fixes", tenth.within_15_m.of},
                      {"mean_confidence", mean(tenth.confidence_sum, tenth.within_15_m.of)},
                      {"within_15_m", number(tenth.within_15_m.value())}});
  }
  return tenths;
}

json by_cluster_size(const Tally& tally) {
  json classes = json::array();
  for (const auto& [size, good] : tally.good_by_cluster) {
    classes.push_back(rate(good));
    classes.back()["from"] = size;
  }
  return classes;
}

json broken_promises(const Tally& tally) {
  json object = json::object();
  for (const auto& [promise, found] : tally.broken) {
    object[promise] = {{"count", found.count}, {"examples", found.examples}};
  }
  return object;
}

json claims(const Tally& tally) {
  json object = json::object();
  for (const auto& [kind, counts] : tally.claims) {
    object[kind] = {{"checked", counts.checked},
                    {"false", counts.wrong},
                    {"false_with_wifi_ranging", counts.excused},
                    {"rare_misses", counts.rare},
                    {"rare_allowed", counts.allowed},
                    {"worst_ratio", worst(counts.worst)}};
  }
  return object;
}

json worst_venues(const Verdict& verdict) {
  std::vector<std::pair<std::string, Rate>> copies(verdict.good_by_copy.begin(), verdict.good_by_copy.end());
  std::erase_if(copies, [](const auto& copy) { return copy.second.of == 0; });
  std::ranges::stable_sort(copies, {}, [](const auto& copy) { return copy.second.value(); });
  copies.resize(std::min(copies.size(), kWorstVenues));
  json venues = json::array();
  for (const auto& [venue, good] : copies) {
    venues.push_back(rate(good));
    venues.back()["venue"] = venue;
  }
  return venues;
}

json events(const Verdict& verdict) {
  json list = json::array();
  for (const EventFigures& figures : verdict.events) {
    list.push_back({{"kind", figures.event.kind},
                    {"at_s", figures.event.at_s},
                    {"for_s", figures.event.for_s},
                    {"venue", figures.event.venue},
                    {"good_during", rate(figures.good_during)},
                    {"good_of_drawn", rate(figures.good_of_drawn)},
                    {"good_by_venue", rates(figures.good_by_venue)},
                    {"recovery_s", number(figures.recovery_s)}});
  }
  return list;
}

json period(const PeriodFigures& figures) {
  return {{"all", rate(figures.all)},
          {"in_crowds", rate(figures.in_crowds)},
          {"by_venue", rates(figures.by_venue)},
          {"wait_after_tunnel_s", waits(figures.after_tunnel)}};
}

json under_faults(const FaultFigures& figures) {
  return {{"outside", period(figures.outside)},
          {"during", period(figures.during)},
          {"sound_machines", figures.sound_machines},
          {"missed_share", number(figures.missed.value())},
          {"latency_ms", percentiles(figures.latency_ms)}};
}

// Without truth, nothing that rests on an error is known.
void drop_errors(json& all) {
  for (const char* key : {"good_fix_rate", "height_m"}) all[key] = nullptr;
  for (const char* key : {"error_h_m", "error_v_m"}) all[key] = percentiles({});
  for (const char* key : {"calibration", "good_by_cluster_size", "worst_venues"}) all[key] = json::array();
  for (const char* key : {"good_during_events", "good_outside_events"}) all[key] = rate({});
  all["good_by_venue"] = json::object();
  all["uncovered_fixes"] = 0;
  all.update(riders(RiderTally()));
  all["riders_by_venue"] = all["riders_by_group"] = json::object();
  all["waits_by_start"] = json::array();
}

json estimates(const Tally& tally) {
  json object = json::object();
  for (const auto& [source, counts] : tally.estimates) {
    object[source] = {{"within_radius", number(counts.within_radius.value())},
                      {"error_m", percentiles(counts.error_m)},
                      {"radius95_m", percentiles(counts.radius_m)}};
  }
  return object;
}

}  // namespace

json figures(const Tally& tally) {
  json object = {{"good_fix_rate", number(tally.good.value())},
                 {"availability", number(tally.available.value())},
                 {"missed_share", number(tally.missed.value())},
                 {"pooled_share", number(tally.pooled.value())},
                 {"coherent_share", number(tally.coherent.value())},
                 {"mean_peers", mean(static_cast<double>(tally.peers_sum), tally.pooled.of)},
                 {"eligible_seconds", tally.good.of},
                 {"device_seconds", tally.device_seconds},
                 {"error_h_m", percentiles(tally.error_h_m)},
                 {"error_v_m", percentiles(tally.error_v_m)},
                 {"height_m", number(tally.height_error_m.percentile(kHeightPercentile))},
                 {"right_floor_rate", number(tally.right_floor.value())},
                 {"bound_h_m", percentiles(tally.bound_h_m)},
                 {"bound_v_m", percentiles(tally.bound_v_m)},
                 {"code_phase_m", percentiles(tally.code_phase_m)},
                 {"doppler_hz", percentiles(tally.doppler_hz)},
                 {"latency_ms", percentiles(tally.latency_ms)},
                 {"first_fix_s", percentiles(tally.first_fix_s)},
                 {"restart_fix_s", percentiles(tally.restart_fix_s)},
                 {"fixes", tally.fixes},
                 {"cluster_epochs", tally.cluster_epochs},
                 {"violations", tally.violations},
                 {"false_claims", tally.false_claims()},
                 {"claims", claims(tally)},
                 {"uncovered_fixes", tally.uncovered_fixes},
                 {"uncovered_violations", tally.uncovered_violations},
                 {"tunnel_fixes", tally.tunnel_fixes},
                 {"estimates", estimates(tally)},
                 {"worst_error_over_bound", worst(tally.error_over_bound)},
                 {"link_kbit_s", worst(tally.link_kbit_s)},
                 {"longest_outage_s", worst(tally.outage_s)},
                 {"grids_verified", tally.grids_verified},
                 {"grids_unverifiable", tally.grids_unverifiable},
                 {"cut_offs",
                  {{"count", tally.cut_offs.count},
                   {"confidence_before", mean(tally.cut_offs.before_sum, tally.cut_offs.count)},
                   {"confidence_after", mean(tally.cut_offs.after_sum, tally.cut_offs.count)}}},
                 {"calibration", calibration(tally)},
                 {"good_by_cluster_size", by_cluster_size(tally)},
                 {"reasons", tally.reasons},
                 {"breaches", tally.breaches()},
                 {"broken", broken_promises(tally)}};
  object.update(riders(tally.riders));
  return object;
}

json figures(const Verdict& verdict) {
  const RunInfo& run = verdict.run;
  json object = figures(verdict.tally);
  object.update(
      {{"passed", verdict.passed()},
       {"unchecked", verdict.unchecked()},
       {"scenario", run.name},
       {"seed", run.seed},
       {"signal", run.signal},
       {"time", run.virtual_time ? "virtual" : "real"},
       {"solo", run.solo},
       {"audit", run.audit},
       {"duration_s", run.duration_s},
       {"budget_kbit_s", run.kbit_s},
       {"machines", std::max<std::size_t>(run.hosts.size(), 1)},
       {"missing_machines", verdict.missing_machines},
       {"unfinished_machines", verdict.unfinished_machines},
       {"rejoined_machines", verdict.rejoined_machines},
       {"crashing_machines", verdict.crashing_machines},
       {"cluster_start_s", number(verdict.cluster_start_s)},
       {"good_by_venue", rates(verdict.good_by_venue)},
       {"worst_venues", worst_venues(verdict)},
       {"span", in_words(verdict.span)},
       {"riders_by_venue", riders(verdict.riders.by_venue)},
       {"riders_by_group", riders(verdict.riders.by_group)},
       {"waits_by_start", waits_by_start(verdict.riders.by_start)},
       {"good_during_events", rate(verdict.good_during_events)},
       {"good_outside_events", rate(verdict.good_outside_events)},
       {"events", events(verdict)},
       {"devices_per_core",
        {{"canopyd", number(share(run.cpu.device_seconds, run.cpu.canopyd_s))},
         {"world", number(share(run.cpu.device_seconds, run.cpu.world_s))},
         {"together", number(share(run.cpu.device_seconds, run.cpu.canopyd_s + run.cpu.world_s))}}}});
  if (verdict.guests.device_seconds > 0) {
    json& guests = object["guests"] = figures(verdict.guests);
    guests["riders_by_venue"] = riders(verdict.guest_riders.by_venue);
    guests["waits_by_start"] = waits_by_start(verdict.guest_riders.by_start);
  }
  if (verdict.under_faults && run.scored) object["under_faults"] = under_faults(*verdict.under_faults);
  object["scored"] = run.scored;
  if (!run.scored) drop_errors(object);
  return object;
}

}  // namespace canopy::check
