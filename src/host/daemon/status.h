// How a device is, for people and for Prometheus.
#pragma once

#include <optional>
#include <string>

#include "device/device.h"
#include "formats/stated_bound.h"

namespace canopy::daemon {

// The latest output, without its position: anyone who can reach the metrics may read this.
struct LastOutput {
  Epoch epoch = 0;
  hal::Reason reason = hal::Reason::kNone;
  double bound_h_m = 0;
  double confidence = 0;
  std::array<int, gnss::kSystems.size()> satellites{};  // of each system
  double sound_bound_h_m = 0;
  // Over the fix's satellites.
  double median_cn0_dbhz = 0;
  double strongest_cn0_dbhz = 0;
};

LastOutput last_output(const hal::Output& output);

// What the hardware has delivered.
struct Inputs {
  double sample_age_s = 0;  // since the newest sample
  std::uint64_t lost_sample_ms = 0;
  std::uint64_t rangings = 0;
  std::uint64_t dropped_sensor_lines = 0;
  // Until most of the satellites that have an ephemeris have lost it. Nothing without assistance.
  std::optional<double> ephemeris_left_s;
  // The error that the assistance's time admits to.
  double time_limit_s = 0;
  std::optional<double> gross_time_error_s;  // as the last TimeCheck found it
  std::uint32_t bulletin_issued = 0;         // a GPS second, or 0 without a bulletin
  double bulletin_left_s = 0;
};

// What lies behind missing or poor fixes, the most basic first. docs/daemon.md lists them.
enum class Problem {
  kNoSamples,
  kLogFailing,
  kOverloaded,
  kSamplesLost,
  kMembersOld,
  kNotCertified,
  kWrongKey,
  kOtherVersion,
  kSendsFailing,
  kClientIsolation,
  kPeersSilent,
  kPeerUnlisted,
  kNoNeighbours,
  kLinkSlow,
  kLinkThin,
  kHostsBusy,
  kSensorLinesDropped,
  kNoRanging,
  kRangingUndated,
  kRangingDisagrees,
  kAnchorsInconsistent,
  kNotSigning,
  kEphemerisExpiring,
  kTimeWrong,
  kDeadlineEarly,
  kNothingFound,
};

struct Status {
  DeviceId device = 0;
  bool solo = false;
  bool guest = false;
  std::optional<formats::StatedBound> nmea_bound;  // if there is an NMEA port
  gnss::SystemSet systems;
  device::Health health;
  Inputs inputs;
  std::optional<LastOutput> last;
  double output_age_s = 0;
  bool next_is_overdue = false;  // the deadline of the epoch after `last` has passed
  bool has_locked = true;        // since the daemon started
  bool log_failing = false;
  std::uint32_t members_revision = 0;
  bool members_old = false;  // the member list in the file is older than one that has been used
  std::optional<std::uint64_t> statements;  // that it has written, with --surveyed
  std::optional<bool> recording;            // whether that goes on, with --record
  std::size_t clients = 0;
  std::uint64_t clients_dropped = 0;
  std::uint64_t send_errors = 0;
  std::uint64_t nmea_send_errors = 0;
  std::vector<Problem> problems;  // from a Diagnosis
};

// The assistance's time less the signal's, if that is known.
std::optional<double> time_error_s(const Status& status);
bool is_front_end_silent(const Status& status);
// kNone if the device has a fix. Otherwise a silent front end comes first, since it explains everything else.
hal::Reason why_no_fix(const Status& status);
// Empty if its fix is within 15 m as far as the device can tell, and has a narrow bound.
std::string why_no_good_fix(const Status& status);

// One line, which stays the same while nothing changes that a person would care about.
std::string status_summary(const Status& status);
std::string status_json(const Status& status);
// Prometheus's text format. Every label's value is from a fixed list.
std::string status_metrics(const Status& status);

}  // namespace canopy::daemon
