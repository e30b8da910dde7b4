// The figures, as text for a terminal.

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "check/verdict.h"

namespace canopy::check {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxListed = 20;

std::string text(const json& value) {
  return printable(value.is_string() ? value.get<std::string>() : value.dump());
}

std::string decimal(const json& value, int digits = 1) {
  if (value.is_null()) return "-";
  return value.is_number() ? fmt::format("{:.{}f}", value.get<double>(), digits) : text(value);
}

std::string percent(const json& value) {
  return value.is_null() ? "-" : fmt::format("{:.2f}%", 100 * value.get<double>());
}

std::string rate(const json& counts) {
  return fmt::format("{} of {}", percent(counts["rate"]), text(counts["of"]));
}

std::string where(const json& worst) {
  if (worst["value"] == 0) return "";
  return fmt::format(" (device {}, epoch {})", text(worst["device"]), text(worst["epoch"]));
}

std::string row(std::string_view name, std::string_view value) {
  return fmt::format("  {:<24}{}\n", name, value);
}

std::string headline(const json& all) {
  const json& ratio = all["worst_error_over_bound"];
  const json& load = all["link_kbit_s"];
  const json& outage = all["longest_outage_s"];
  const json& cut = all["cut_offs"];
  std::string out =
      row("good-fix rate", fmt::format("{} of {} eligible device-seconds", percent(all["good_fix_rate"]),
                                       text(all["eligible_seconds"])));
  out += row("availability", percent(all["availability"]));
  out += row("any-age rate", fmt::format("{} of {} device-seconds with signal", percent(all["any_age_rate"]),
                                         text(all["any_age_seconds"])));
  out += row("sound rate", percent(all["sound_rate"]) + ", by the bound for sound signals and peers");
  const json& wait = all["wait_s"];
  out += row("wait for a good fix",
             fmt::format("{} s at the median, {} s at 90%; {} of {} never ended", decimal(wait["p50"]),
                         decimal(wait["p90"]), text(wait["infinite"]), text(wait["count"])));
  out += row("height", decimal(all["height_m"]) + " m at the 80th percentile");
  if (!all["right_floor_rate"].is_null())
    out += row("right floor", percent(all["right_floor_rate"]) + " of fixes");
  out += row("missed", percent(all["missed_share"]));
  out +=
      row("violations", fmt::format("{} in {} fixes, {} independent cluster-epochs", text(all["violations"]),
                                    text(all["fixes"]), text(all["cluster_epochs"])));
  if (all["uncovered_fixes"] != 0) {
    out += row("outside the envelope",
               fmt::format("{} of {} fixes broke a bound", text(all["uncovered_violations"]),
                           text(all["uncovered_fixes"])));
  }
  out += row("worst error / bound", decimal(ratio["value"], 2) + where(ratio));
  out += row("fixes in a tunnel", text(all["tunnel_fixes"]));
  for (const auto& [source, estimates] : all["estimates"].items()) {
    out += row(source == "anchors" ? "estimates by anchors" : "estimates by reckoning",
               fmt::format("{} of {} within their radius; at the median, {} m off in {} m",
                           percent(estimates["within_radius"]), text(estimates["error_m"]["count"]),
                           decimal(estimates["error_m"]["p50"]), decimal(estimates["radius95_m"]["p50"])));
  }
  out += row("link load", decimal(load["value"]) + " kbit/s" + where(load));
  out += row("longest outage", decimal(outage["value"], 0) + " s" + where(outage));
  out +=
      row("fusion", fmt::format("{} pooled, {} coherent, {} peers on average", percent(all["pooled_share"]),
                                percent(all["coherent_share"]), decimal(all["mean_peers"])));
  if (cut["count"] != 0) {
    out += row("confidence when cut off",
               fmt::format("{} to {} ({} times)", decimal(cut["confidence_before"], 3),
                           decimal(cut["confidence_after"], 3), text(cut["count"])));
  }
  return out + row("grids traced to a log", fmt::format("{} ({} more cannot be)", text(all["grids_verified"]),
                                                        text(all["grids_unverifiable"])));
}

std::string percentiles(const json& all) {
  constexpr std::array<std::pair<const char*, const char*>, 9> kRows = {
      {{"error_h_m", "horizontal error, m"},
       {"error_v_m", "vertical error, m"},
       {"bound_h_m", "horizontal bound, m"},
       {"bound_v_m", "vertical bound, m"},
       {"code_phase_m", "code phase error, m"},
       {"doppler_hz", "Doppler error, Hz"},
       {"latency_ms", "latency, ms"},
       {"first_fix_s", "first fix, s"},
       {"restart_fix_s", "restart to fix, s"}}};
  constexpr std::array kColumns = {"p50", "p95", "p99", "p99.9", "max"};
  std::string out = "\n" + row("", fmt::format("{:>8}{:>11}", fmt::join(kColumns, ""), "count"));
  for (const auto& [key, name] : kRows) {
    if (all[key]["count"] == 0) continue;
    std::string cells;
    for (const char* column : kColumns) cells += fmt::format("{:>8}", decimal(all[key][column]));
    out += row(name, fmt::format("{}{:>11}", cells, text(all[key]["count"])));
  }
  return out;
}

std::string reasons(const json& all) {
  std::string out = all["reasons"].empty() ? "" : "\nEligible seconds without a fix\n";
  for (const auto& [reason, count] : all["reasons"].items()) {
    out += fmt::format("  {:>8}  {}\n", text(count), text(reason));
  }
  return out;
}

std::string lost_seconds(const json& all) {
  constexpr double kLeastShown = 0.0005;
  const auto line = [](std::string_view strict, std::string_view forced, std::string_view sound,
                       std::string_view cause) {
    return fmt::format("  {:>8}{:>8}{:>8}  {}\n", strict, forced, sound, cause);
  };
  const auto cell = [](const json& share) { return share == 0 ? "" : percent(share); };
  std::string out;
  for (const json& loss : all["lost_seconds"]) {
    if (loss["strict"] < kLeastShown && loss["sound"] < kLeastShown) continue;
    const std::string remedy = text(loss["remedy"]);
    out += line(cell(loss["strict"]), cell(loss["forced"]), cell(loss["sound"]),
                text(loss["cause"]) + (remedy.empty() ? "" : ". Try " + remedy));
  }
  if (out.empty()) return "";
  return "\nSeconds with signal and no good fix, by each bound\n" +
         line("strict", "forced", "sound", "cause") + out;
}

std::string breakdowns(const json& all) {
  std::string out = "\nConfidence against the share of fixes within 15 m\n";
  for (const json& tenth : all["calibration"]) {
    if (tenth["fixes"] == 0) continue;
    out += row(fmt::format("from {}", decimal(tenth["from"])),
               fmt::format("said {}, was {}, of {}", percent(tenth["mean_confidence"]),
                           percent(tenth["within_15_m"]), text(tenth["fixes"])));
  }
  out += "\nGood-fix rate by devices in reach\n";
  for (const json& size : all["good_by_cluster_size"]) {
    out += row(size["from"] == 0 ? "unknown" : "from " + text(size["from"]), rate(size));
  }
  return out + reasons(all) + lost_seconds(all);
}

std::string venues(const json& all) {
  if (all["worst_venues"].size() < 2) return "";
  std::string out = "\nGood-fix rate by venue\n";
  for (const auto& [venue, good] : all["good_by_venue"].items()) out += row(text(venue), rate(good));
  if (all["worst_venues"].size() == all["good_by_venue"].size()) return out;
  out += "\nWorst venues\n";
  for (const json& venue : all["worst_venues"]) out += row(text(venue["venue"]), rate(venue));
  return out;
}

std::string wait_cells(const json& wait) {
  return fmt::format("{:>8}{:>8}{:>8}{:>8}{:>8}", decimal(wait["p50"]), decimal(wait["p90"]),
                     decimal(wait["max"]), text(wait["count"]), text(wait["infinite"]));
}

std::string riders(const json& all) {
  const auto line = [](std::string_view name, std::string_view first, std::string_view second,
                       std::string_view rest) {
    return row(name, fmt::format("{:>9}{:>9}{}", first, second, rest));
  };
  const std::string headings =
      wait_cells({{"p50", "p50"}, {"p90", "p90"}, {"max", "max"}, {"count", "waits"}, {"infinite", "never"}});
  std::string out;
  if (all["riders_by_venue"].size() > 1 || !all["riders_by_group"].empty()) {
    out += "\nRates at any age, and waits in seconds\n" + line("", "any-age", "sound", headings);
    for (const auto& [key, label] : {std::pair{"riders_by_venue", ""}, {"riders_by_group", "group "}}) {
      for (const auto& [name, some] : all[key].items()) {
        out += line(label + text(name), percent(some["any_age_rate"]), percent(some["sound_rate"]),
                    wait_cells(some["wait_s"]));
      }
    }
  }
  if (all["waits_by_start"].size() < 2) return out;
  out += "\nWaits by their start, in seconds\n" + line("", "after", "at, s", headings);
  for (const json& start : all["waits_by_start"]) {
    out += line(text(start["venue"]), text(start["cause"]),
                start["at_s"].is_null() ? "later" : decimal(start["at_s"]), wait_cells(start["wait_s"]));
  }
  return out;
}

std::string events(const json& all) {
  if (all["events"].empty()) return "";
  const auto line = [](std::string_view name, const auto&... cells) {
    return row(name, fmt::format("{:>8}{:>8}{:>12}{:>12}{:>13}", cells...));
  };
  std::string out = "\nEvents, and the good-fix rate during each\n";
  out += line("", "at, s", "for, s", "its venue", "its devices", "recovery, s");
  for (const json& event : all["events"]) {
    out += line(text(event["kind"]) + " " + text(event["venue"]), decimal(event["at_s"]),
                decimal(event["for_s"]), percent(event["good_during"]["rate"]),
                percent(event["good_of_drawn"]["rate"]), decimal(event["recovery_s"]));
  }
  return out + row("during events", rate(all["good_during_events"])) +
         row("outside events", rate(all["good_outside_events"]));
}

std::string under_faults(const json& figures) {
  const json& outside = figures["outside"];
  const json& during = figures["during"];
  const auto line = [](std::string_view name, std::string_view first, std::string_view second) {
    return row(name, fmt::format("{:>9}{:>9}", first, second));
  };
  std::string out = "\nGood-fix rate with signal, outside the faults and during them\n";
  for (const auto& [key, name] : {std::pair{"all", "all venues"}, {"in_crowds", "ten or more in reach"}})
    out += line(name, percent(outside[key]["rate"]), percent(during[key]["rate"]));
  for (const auto& [venue, good] : outside["by_venue"].items()) {
    out += line(text(venue), percent(good["rate"]),
                percent(during["by_venue"].value(venue, json::object()).value("rate", json())));
  }
  out += line("tunnel's wait at 90%, s", decimal(outside["wait_after_tunnel_s"]["p90"]),
              decimal(during["wait_after_tunnel_s"]["p90"]));
  return out + fmt::format("The {} machines that did not fail missed {}, with a latency of {} ms at 99.9%.\n",
                           text(figures["sound_machines"]), percent(figures["missed_share"]),
                           decimal(figures["latency_ms"]["p99.9"]));
}

std::string machines(const json& names, std::string_view what, std::size_t most) {
  if (names.empty()) return "";
  std::vector<std::string> shown;
  for (const json& name : names) {
    if (shown.size() < most) shown.push_back(text(name));
  }
  return fmt::format("{} ({}): {}{}\n", what, names.size(), fmt::join(shown, ", "),
                     names.size() > most ? ", ..." : "");
}

std::string claims(const json& all) {
  if (all["claims"].empty()) return "";
  std::string out =
      "Claims of covered fixes\n" + row("", fmt::format("{:>10}{:>8}{:>8}", "checked", "false", "worst"));
  for (const auto& [kind, counts] : all["claims"].items()) {
    const json& worst = counts["worst_ratio"];
    const std::string rare =
        counts["rare_allowed"] == 0
            ? ""
            : fmt::format("; {} rare misses, where its risk allows {}", text(counts["rare_misses"]),
                          decimal(counts["rare_allowed"], 3));
    const json excused = counts.value("false_with_wifi_ranging", json(0));
    const std::string apart =
        excused == 0 ? "" : fmt::format("; {} false with Wi-Fi ranging errors", text(excused));
    out +=
        row(text(kind), fmt::format("{:>10}{:>8}{:>8}{}{}{}", text(counts["checked"]), text(counts["false"]),
                                    decimal(worst["value"], 2), where(worst), rare, apart));
  }
  return out + "\n";
}

std::string promises(const json& all) {
  std::string out;
  for (const json& gap : all.value("unchecked", json::array()))
    out += fmt::format("UNCHECKED: {}\n", text(gap));
  if (all["broken"].empty())
    return out.empty() ? "No promise was broken.\n" : out + "The rest shows no broken promise.\n";
  for (const auto& [promise, found] : all["broken"].items()) {
    out += fmt::format("BROKEN {}: {}\n", text(promise), text(found["count"]));
    for (const json& example : found["examples"]) out += fmt::format("    {}\n", text(example));
  }
  return out;
}

}  // namespace

std::string printable(std::string text) {
  std::ranges::replace_if(
      text, [](unsigned char c) { return c < ' ' || c == 0x7f; }, '?');
  return text;
}

std::vector<std::string> broken_lines(const Tally& tally) {
  std::vector<std::string> lines;
  for (const auto& [promise, found] : tally.broken) {
    const std::string example = found.examples.empty() ? "" : found.examples.front();
    lines.push_back(printable(fmt::format("{} ({} times): {}", promise, found.count, example)));
  }
  return lines;
}

std::string describe(const Tally& tally) {
  const json all = figures(tally);
  return headline(all) + percentiles(all) + breakdowns(all) + "\n" + claims(all) + promises(all);
}

std::string describe(const Verdict& verdict) {
  const json all = figures(verdict);
  const RunInfo& run = verdict.run;
  const json& cores = all["devices_per_core"];
  std::string out =
      fmt::format("{}, seed {}, {} s: {}, {} time{}{}{}\n", text(run.name), run.seed, run.duration_s,
                  text(run.signal), text(all["time"]), run.solo ? ", solo" : "", run.audit ? ", audited" : "",
                  run.hosts.size() > 1 ? fmt::format(", {} machines", run.hosts.size()) : "");
  if (verdict.span != Span{}) out += fmt::format("The figures count {}.\n", in_words(verdict.span));
  if (!run.scored) out += "No truth was given, so no error is known and no bound is checked.\n";
  out += headline(all);
  out += row("half had a fix after", decimal(all["cluster_start_s"], 0) + " s");
  out += row("devices per core", fmt::format("{} in all; canopyd {}, world {}", decimal(cores["together"]),
                                             decimal(cores["canopyd"]), decimal(cores["world"])));
  out += percentiles(all) + breakdowns(all) + venues(all) + riders(all) + events(all);
  if (all.contains("under_faults")) out += under_faults(all["under_faults"]);
  out += "\n";
  if (all.contains("guests")) {
    out += "Guests. Above, they count only in the fixes and their violations\n" + headline(all["guests"]) +
           percentiles(all["guests"]) + reasons(all["guests"]) + lost_seconds(all["guests"]) + "\n";
  }
  out += machines(all["rejoined_machines"], "Machines that lost power and rejoined", kMaxListed);
  out += machines(all["crashing_machines"], "Machines on which a daemon ended by itself", kMaxListed);
  out += machines(all["unfinished_machines"], "Machines whose records stop early", kMaxListed);
  out += machines(all["missing_machines"], "MISSING machines, whose promises cannot be checked",
                  run.hosts.size());
  return out + claims(all) + promises(all);
}

}  // namespace canopy::check
