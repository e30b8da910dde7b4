// Sends reports by Prometheus's remote write, version 1.
//
// A sample is a count since the device's last report, and all devices write into the same few series. They
// keep apart by a random lane and a random millisecond, and a query adds the samples up.
#pragma once

#include <deque>
#include <stop_token>

#include "daemon/fleet/tally.h"

namespace canopy::daemon {

// The body of a request, with samples dated shortly before that time. Throws InputError without libsnappy.
std::string write_request(const Report& report, std::int64_t unix_s);

// Keeps reports while the server is out of reach, and has none counted twice.
class Outbox {
 public:
  static constexpr std::size_t kMostReports = 64;
  // Older counts would be taken for the present's.
  static constexpr std::int64_t kKeptS = 3600;

  explicit Outbox(std::string url) : url_(std::move(url)) {}

  // Both take seconds on a clock that counts through a suspend.
  void add(Report report, std::int64_t now_s);
  // Throws InputError, also once stopped.
  void send(std::int64_t now_s, const std::stop_token& stop);

 private:
  std::string url_;
  std::deque<std::pair<std::int64_t, Report>> reports_;
  // The server may have it. It takes the same samples only once, so this is sent again as it is.
  std::optional<std::pair<std::int64_t, std::string>> unconfirmed_;
};

}  // namespace canopy::daemon
