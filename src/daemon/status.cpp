#include "daemon/status.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

namespace canopy::daemon {
namespace {

constexpr double kSilentAfterS = 1.5;
constexpr double kStaleAfterS = 2.5;

// A name that ends in _total is a counter.
struct Figure {
  std::string_view name;
  nlohmann::json value;
  std::string_view help;
};

std::vector<Figure> figures(const Status& status) {
  const device::Health& health = status.health;
  const bool has_fix = why_no_fix(status).empty();
  std::vector<Figure> list{
      {"has_fix", has_fix ? 1 : 0, "1 if the latest epoch had a fix"},
      {"neighbours", health.neighbours, "Devices in link range"},
      {"peers", health.peers, "Peers in the latest sum"},
      {"satellites", health.satellites, "Satellites in the latest sum"},
      {"sample_age_seconds", std::round(status.sample_age_s * 1000) / 1000, "Age of the newest sample"},
      {"log_failing", status.log_failing ? 1 : 0, "1 if the log's latest write or sync failed"},
      {"clients", status.clients, "Connected readers of outputs"},
      {"fixes_total", health.fixes, "Epochs with a fix"},
      {"no_fixes_total", health.no_fixes, "Epochs with too little evidence"},
      {"missed_total", health.missed, "Epochs whose deadline passed"},
      {"grids_published_total", health.grids_published, "Grids logged and sent"},
      {"grids_withheld_total", health.grids_withheld, "Grids not sent because the log was slow or failed"},
      {"grids_late_total", health.grids_late, "Peers' grids that came after their epoch"},
      {"grids_gated_total", health.grids_gated, "Peers' grids left out as inconsistent"},
      {"sent_total", health.link.sent, "Datagrams sent"},
      {"send_errors_total", status.send_errors, "Datagrams that the kernel refused to send"},
      {"accepted_total", health.link.accepted, "Datagrams accepted"},
      {"unauthentic_total", health.link.unauthentic,
       "Datagrams dropped as forged, or sealed with another key"},
      {"repeated_total", health.link.repeated, "Datagrams dropped as seen before"},
      {"stale_total", health.link.stale, "Datagrams dropped as old, or from a peer with another time"},
      {"over_limit_total", health.link.over_limit, "Datagrams dropped as past their sender's limit"}};
  if (status.last) list.push_back({"epoch", status.last->epoch, "The latest output's epoch"});
  if (status.last && has_fix) {
    list.push_back(
        {"bound_h_meters", std::ceil(status.last->bound_h_m * 100) / 100, "Horizontal error bound"});
    list.push_back({"confidence", std::round(status.last->confidence * 1000) / 1000,
                    "Probability of a horizontal error within 15 m"});
  }
  return list;
}

// Causes that lie behind weak evidence, as far as the counters show them.
std::string hint(const Status& status) {
  const device::Health& health = status.health;
  if (status.log_failing) return "the log cannot be written, so no grid is published";
  if (health.neighbours == 0 || health.link.accepted > 0) return "";
  if (health.link.unauthentic > 0) return "no datagram is authentic: the neighbours may have another key";
  if (health.link.stale > 0) return "every datagram is stale: the neighbours may have another time";
  constexpr std::uint64_t kPatientGreetings = 3;
  return health.link.sent > kPatientGreetings * health.neighbours ? "no neighbour has answered" : "";
}

std::string label(std::string_view text) {
  std::string quoted = "\"";
  for (const char c : text) {
    if (c == '"' || c == '\\' || c == '\n') quoted += '\\';
    quoted += c == '\n' ? 'n' : c;
  }
  return quoted + '"';
}

}  // namespace

std::string why_no_fix(const Status& status) {
  if (status.sample_age_s > kSilentAfterS) return "the front end is silent: no samples are arriving";
  const bool current = status.last && status.output_age_s < kStaleAfterS;
  if (current) return status.last->status == hal::Status::kFix ? "" : status.last->reason;
  if (status.health.state == "waiting") return status.health.reason;
  return "searching for the signal, and not yet sure enough of the time to name an epoch";
}

std::string status_summary(const Status& status) {
  const std::string reason = why_no_fix(status);
  const std::string state = !reason.empty()           ? "no fix: " + reason
                            : status.health.peers > 0 ? "fixing with peers"
                                                      : "fixing alone";
  const std::string cause = hint(status);
  return cause.empty() ? state : state + "; " + cause;
}

std::string status_json(const Status& status) {
  nlohmann::ordered_json json{{"device", std::to_string(status.device)},
                              {"state", status.health.state},
                              {"reason", why_no_fix(status)},
                              {"hint", hint(status)}};
  for (const Figure& figure : figures(status)) json[std::string(figure.name)] = figure.value;
  return json.dump() + "\n";
}

std::string status_metrics(const Status& status) {
  std::string text = fmt::format(
      "# HELP canopy_info The device's state, and why it has no fix\n# TYPE canopy_info gauge\n"
      "canopy_info{{device=\"{}\",state={},reason={},hint={}}} 1\n",
      status.device, label(status.health.state), label(why_no_fix(status)), label(hint(status)));
  for (const Figure& figure : figures(status)) {
    text +=
        fmt::format("# HELP canopy_{0} {1}\n# TYPE canopy_{0} {2}\ncanopy_{0} {3}\n", figure.name,
                    figure.help, figure.name.ends_with("_total") ? "counter" : "gauge", figure.value.dump());
  }
  return text;
}

}  // namespace canopy::daemon
