// How a device is, for people and for Prometheus.
#pragma once

#include <optional>
#include <string>

#include "device/device.h"

namespace canopy::daemon {

// The latest output, without its position: anyone who can reach the metrics may read this.
struct LastOutput {
  Epoch epoch = 0;
  hal::Status status = hal::Status::kNoFix;
  std::string reason;
  double bound_h_m = 0;
  double confidence = 0;
};

struct Status {
  DeviceId device = 0;
  device::Health health;
  std::optional<LastOutput> last;
  double output_age_s = 0;
  double sample_age_s = 0;  // since the newest sample
  bool log_failing = false;
  std::size_t clients = 0;
  std::uint64_t send_errors = 0;
};

// Empty if the device has a fix. A silent front end comes first, since it explains everything else.
std::string why_no_fix(const Status& status);

// One line, which stays the same while nothing changes that a person would care about.
std::string status_summary(const Status& status);
std::string status_json(const Status& status);
// Prometheus's text format.
std::string status_metrics(const Status& status);

}  // namespace canopy::daemon
