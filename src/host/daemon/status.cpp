#include "daemon/status.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "daemon/diagnosis.h"
#include "daemon/version.h"
#include "gnss/signal.h"
#include "link/envelope.h"

namespace canopy::daemon {
namespace {

constexpr double kSilentAfterS = 1.5;
constexpr double kStaleAfterS = 2.5;
constexpr double kLikelyConfidence = 0.5;

// A name that ends in _total is a counter.
struct Figure {
  std::string_view name;
  nlohmann::json value;
  std::string_view help;
  std::string_view metric = name;
};

double rounded(double value) { return std::round(value * 1000) / 1000; }

std::vector<Figure> figures(const Status& status) {
  const device::Health& health = status.health;
  const bool has_fix = why_no_fix(status) == hal::Reason::kNone;
  std::vector<Figure> list{
      {"has_fix", has_fix ? 1 : 0, "1 if the latest epoch had a fix"},
      {"has_good_fix", why_no_good_fix(status).empty() ? 1 : 0,
       "1 if its bound is within 75 m too, and it is likely within 15 m"},
      {"neighbours", health.neighbours, "Devices in link range"},
      {"peers", health.peers, "Peers in the latest sum"},
      {"places", health.places, "Peers that the link has room for"},
      {"guests", health.link.guests, "Guests that hold a pass of this receiver's"},
      {"guests_turned_away_total", health.link.guests_turned_away,
       "Requests of guests that it had no room for"},
      {"passes_total", health.link.passes, "Passes that this guest has been given"},
      {"satellites", health.satellites, "Satellites in the latest sum"},
      {"sample_age_seconds", rounded(status.inputs.sample_age_s), "Age of the newest sample"},
      {"samples_lost_seconds_total", static_cast<double>(status.inputs.lost_sample_ms) / 1000,
       "Signal that the front end lost"},
      {"rangings_total", status.inputs.rangings, "Ranging results that arrived"},
      {"rangings_undated_total", health.undated_rangings,
       "Ranging results dropped as of unknown or too great an age"},
      {"sensor_lines_dropped_total", status.inputs.dropped_sensor_lines,
       "Sensor lines dropped as malformed or not of this run"},
      {"anchor_rangings_total", health.anchor_rangings, "Ranging results that were of anchors"},
      {"anchors_answering", health.anchors_answering, "Anchors that have answered in the last 10 s"},
      {"all_clear", health.uses_all_clear ? 1 : 0, "1 if the latest epoch rested on an all-clear"},
      {"storm_warning", health.uses_storm_warning ? 1 : 0,
       "1 if it allowed for a surveyed receiver's warning"},
      {"ranging_has_timestamps", health.ranging == relative_nav::RangingState::kTimestamps ? 1 : 0,
       "1 if ranging gives the peers' clocks as well as their distances"},
      {"log_failing", status.log_failing ? 1 : 0, "1 if the log's latest write or sync failed"},
      {"wire_version", link::kWireVersion, "Version of the wire format that this device sends and reads"},
      {"members_revision", status.members_revision, "Revision of the newest member list that has been used"},
      {"bulletin_issued", status.inputs.bulletin_issued,
       "The GPS second at which its bulletin was issued, or 0"},
      {"bulletin_left_seconds", std::lround(status.inputs.bulletin_left_s), "Until that bulletin expires"},
      {"bulletin_bytes_total", health.link.parcel_bytes, "Sent and received to pass bulletins on"},
      {"bulletin_false_parts_total", health.false_bulletin_parts,
       "Parts of bulletins that a member forged or damaged"},
      {"deadline_lead_seconds", rounded(health.deadline_lead_s),
       "What doubt and the samples' delay take off the deadline"},
      {"clients", status.clients, "Connected readers of outputs"},
      {"clients_dropped_total", status.clients_dropped, "Readers disconnected for falling behind"},
      {"nmea_send_errors_total", status.nmea_send_errors, "NMEA datagrams that the kernel refused to send"},
      {"fixes_total", health.fixes, "Epochs with a fix"},
      {"no_fixes_total", health.no_fixes, "Epochs with too little evidence"},
      {"missed_total", health.missed, "Epochs whose deadline passed"},
      {"overloaded_epochs_total", health.epochs_behind,
       "Epochs that ran behind or shed work for lack of CPU"},
      {"sheds_searches", health.shedding.searches ? 1 : 0, "1 while it has no CPU to search"},
      {"sheds_fine_bounds", health.shedding.fine_bounds ? 1 : 0,
       "1 while it has no CPU to narrow its bounds"},
      {"sheds_signal", health.shedding.signal || health.shedding.own_part ? 1 : 0,
       "1 while it has no CPU for all of its window"},
      {"sheds_peers", health.shedding.most_peers ? 1 : 0, "1 while it has no CPU for all its peers"},
      {"grids_published_total", health.grids_published, "Grids logged and sent"},
      {"grids_withheld_total", health.grids_withheld, "Grids not sent because the log was slow or failed"},
      {"grids_late_total", health.grids_late, "Peers' grids that came after their epoch"},
      {"grids_gated_total", health.grids_gated, "Peers' grids left out as inconsistent"},
      {"sent_total", health.link.sent, "Datagrams sent"},
      {"send_errors_total", status.send_errors, "Datagrams that the kernel refused to send"},
      {"accepted_total", health.link.accepted, "Datagrams accepted"},
      {"unauthentic_total", health.link.unauthentic,
       "Datagrams dropped as forged, or sealed with another key"},
      {"uncertified_total", health.link.uncertified, "Datagrams dropped as from a device that is no member"},
      {"other_version_total", health.link.other_version,
       "Datagrams dropped as of another version of the wire format"},
      {"repeated_total", health.link.repeated, "Datagrams dropped as seen before"},
      {"stale_total", health.link.stale, "Datagrams dropped as old"},
      {"over_limit_total", health.link.over_limit, "Datagrams dropped as past their sender's limit"}};
  if (std::ranges::count(status.problems, Problem::kPeerUnlisted) > 0) {
    list.push_back({"unlisted_device", health.link.last_unlisted,
                    "The latest device that asked for a link and is not listed"});
  }
  if (std::ranges::count(status.problems, Problem::kOtherVersion) > 0) {
    list.push_back({"other_version_device", health.link.last_other_version_id,
                    "The latest device that sent another version of the wire format"});
    list.push_back({"other_wire_version", health.link.last_other_version, "The version that it sent"});
  }
  if (const auto left_s = status.inputs.ephemeris_left_s) {
    list.push_back(
        {"ephemeris_left_seconds", std::lround(*left_s), "Until half of the satellites have no ephemeris"});
  }
  if (const auto error_s = time_error_s(status); error_s && std::isfinite(*error_s)) {
    list.push_back({"time_error_seconds", rounded(*error_s), "The assistance's time less the signal's"});
  }
  if (status.recording)
    list.push_back({"recording", *status.recording ? 1 : 0, "1 until --record has stopped"});
  if (status.last) list.push_back({"epoch", status.last->epoch, "The latest output's epoch"});
  if (status.last && has_fix) {
    // Prometheus's rules take an `h` in a name for hours.
    list.push_back({"bound_h_meters", std::ceil(status.last->bound_h_m * 100) / 100, "Horizontal error bound",
                    "horizontal_bound_meters"});
    list.push_back({"sound_bound_h_meters", std::ceil(status.last->sound_bound_h_m * 100) / 100,
                    "Horizontal error bound if no one is spoofed or lies", "horizontal_sound_bound_meters"});
    list.push_back(
        {"confidence", rounded(status.last->confidence), "Probability of a horizontal error within 15 m"});
    list.push_back({"cn0_dbhz", std::round(status.last->median_cn0_dbhz * 10) / 10,
                    "Median C/N0 of the fix's satellites, as a mean over the pooled devices"});
    list.push_back({"strongest_cn0_dbhz", std::round(status.last->strongest_cn0_dbhz * 10) / 10,
                    "That of the strongest"});
  }
  return list;
}

const ProblemText& text_of(Problem problem) { return problem_texts()[static_cast<std::size_t>(problem)]; }

std::string hint(const Status& status) {
  std::vector<std::string_view> sentences;
  for (const Problem problem : status.problems) sentences.push_back(text_of(problem).sentence);
  return fmt::format("{}", fmt::join(sentences, "; "));
}

bool has_bound(const Status& status) { return status.last && why_no_fix(status) == hal::Reason::kNone; }

std::string bound_sentence(const Status& status) {
  std::string text = fmt::format("within {:.0f} m, and within {:.0f} m if no one is spoofed or lies",
                                 std::ceil(status.last->bound_h_m), std::ceil(status.last->sound_bound_h_m));
  if (status.health.bound_cause != device::BoundCause::kNarrow)
    text += fmt::format(". It is wide because {}", text_of(status.health.bound_cause).sentence);
  return text;
}

// A wide bound is a constant plus the fix's distance from a known place, and anyone may read the status.
double public_bound_m(double bound_m) {
  constexpr double kWideM = 1000;
  if (!(bound_m > kWideM) || std::isinf(bound_m)) return bound_m;
  const double decade_m = std::pow(10, std::floor(std::log10(bound_m)));
  return decade_m * (bound_m <= 2 * decade_m ? 2 : bound_m <= 5 * decade_m ? 5 : 10);
}

std::string letter(gnss::System system) { return {gnss::signal_of(system).letter}; }

int satellites_used(const Status& status, gnss::System system) {
  return status.last && why_no_fix(status) == hal::Reason::kNone
             ? status.last->satellites[gnss::index_of(system)]
             : 0;
}

std::string heading(std::string_view name, std::string_view help) {
  return fmt::format("# HELP canopy_{0} {1}\n# TYPE canopy_{0} {2}\n", name, help,
                     name.ends_with("_total") ? "counter" : "gauge");
}

}  // namespace

LastOutput last_output(const hal::Output& output) {
  LastOutput last{output.epoch, output.reason_code, public_bound_m(output.fix.bound_h_m),
                  output.fix.confidence};
  last.sound_bound_h_m = output.fix.sound_bound_h_m;
  if (output.status != hal::Status::kFix && last.reason == hal::Reason::kNone)
    last.reason = hal::Reason::kUnknown;
  std::vector<double> levels;
  for (const hal::SatelliteReading& satellite : output.fix.satellites) {
    ++last.satellites[gnss::index_of(satellite.system)];
    if (std::isfinite(satellite.cn0_dbhz)) levels.push_back(satellite.cn0_dbhz);
  }
  if (levels.empty()) return last;
  std::ranges::sort(levels);
  last.median_cn0_dbhz = levels[levels.size() / 2];
  last.strongest_cn0_dbhz = levels.back();
  return last;
}

std::optional<double> time_error_s(const Status& status) {
  return status.has_locked ? status.health.assisted_time_error_s : status.inputs.gross_time_error_s;
}

bool is_front_end_silent(const Status& status) { return status.inputs.sample_age_s > kSilentAfterS; }

hal::Reason why_no_fix(const Status& status) {
  const std::optional<hal::Reason> latest =
      status.last && status.output_age_s < kStaleAfterS ? std::optional(status.last->reason) : std::nullopt;
  // A device whose own radio is silent can still have a fix from its peers.
  if (latest == hal::Reason::kNone && !status.next_is_overdue) return hal::Reason::kNone;
  if (is_front_end_silent(status)) return hal::Reason::kNoSamples;
  if (latest) return latest == hal::Reason::kNone ? hal::Reason::kSilent : *latest;
  // A device gives no output for an epoch that it cannot name.
  return status.health.reason_code == hal::Reason::kNone ? hal::Reason::kSearching
                                                         : status.health.reason_code;
}

std::string why_no_good_fix(const Status& status) {
  if (!has_bound(status)) return std::string(hal::reason_sentence(why_no_fix(status)));
  if (status.health.bound_cause != device::BoundCause::kNarrow)
    return fmt::format("the bound is wide because {}", text_of(status.health.bound_cause).sentence);
  return status.last->confidence < kLikelyConfidence
             ? "the error is likely over 15 m: too little signal is pooled, it is full of echoes, or ranges "
               "place the peers only roughly"
             : "";
}

std::string status_summary(const Status& status) {
  const hal::Reason reason = why_no_fix(status);
  const std::string state = reason != hal::Reason::kNone
                                ? fmt::format("no fix: {}", hal::reason_sentence(reason))
                            : status.health.peers > 0 ? "fixing with peers"
                                                      : "fixing alone";
  return status.problems.empty() ? state : state + "; " + hint(status);
}

std::string status_json(const Status& status) {
  const hal::Reason reason = why_no_fix(status);
  nlohmann::ordered_json json{{"device", std::to_string(status.device)},
                              {"version", built_version()},
                              {"state", status.health.state},
                              {"reason", hal::reason_sentence(reason)},
                              {"reason_code", hal::reason_code(reason)},
                              {"why_not_good", why_no_good_fix(status)},
                              {"hint", hint(status)},
                              {"repeater_test", status.health.repeater_test},
                              {"anchors", name_of(status.health.anchors)},
                              {"problems", nlohmann::json::array()}};
  for (const Problem problem : status.problems) json["problems"].push_back(text_of(problem).code);
  if (has_bound(status)) {
    json["bound"] = bound_sentence(status);
    json["bound_cause"] = text_of(status.health.bound_cause).code;
  }
  if (status.nmea_bound) json["nmea_bound"] = name_of(*status.nmea_bound);
  for (const gnss::System system : gnss::kSystems) {
    if (status.systems.contains(system))
      json["system_satellites"][letter(system)] = satellites_used(status, system);
  }
  for (const Figure& figure : figures(status)) json[std::string(figure.name)] = figure.value;
  return json.dump() + "\n";
}

// No label needs escaping: the sentences of reasons and problems hold no quote, backslash or newline.
std::string status_metrics(const Status& status) {
  const hal::Reason reason = why_no_fix(status);
  std::string text = heading("info", "The device's state, and why it has no fix");
  text += fmt::format(
      R"(canopy_info{{device="{}",version="{}",state="{}",reason_code="{}",reason="{}",hint="{}"}} 1)",
      status.device, built_version(), status.health.state, hal::reason_code(reason),
      hal::reason_sentence(reason), hint(status));
  text += "\n" + heading("problem", "1 while this cause of missing or poor fixes is present");
  for (const ProblemText& known : problem_texts()) {
    text += fmt::format("canopy_problem{{cause=\"{}\"}} {}\n", known.code,
                        std::ranges::count(status.problems, known.problem));
  }
  text += heading("bound_cause", "1 for what makes the latest fix's horizontal bound as wide as it is");
  for (const device::BoundCauseText& known : device::bound_cause_texts()) {
    text += fmt::format("canopy_bound_cause{{cause=\"{}\"}} {:d}\n", known.code,
                        has_bound(status) && known.code == text_of(status.health.bound_cause).code);
  }
  text += heading("system_satellites", "Satellites in the latest fix, for each system in use");
  for (const gnss::System system : gnss::kSystems) {
    if (!status.systems.contains(system)) continue;
    text += fmt::format("canopy_system_satellites{{system=\"{}\"}} {}\n", letter(system),
                        satellites_used(status, system));
  }
  for (const Figure& figure : figures(status)) {
    text += heading(figure.metric, figure.help) +
            fmt::format("canopy_{} {}\n", figure.metric, figure.value.dump());
  }
  return text;
}

}  // namespace canopy::daemon
