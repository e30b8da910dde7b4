// Moves sensor lines from a file or a named pipe into the front end, and ranging requests out of it.
#pragma once

#include <stop_token>

#include "standalone/oscillator.h"
#include "standalone/sensor_line.h"
#include "standalone/settings.h"

namespace canopy::standalone {

class SensorFeed {
 public:
  // Waits for neither pipe's other end. Throws InputError.
  SensorFeed(const Settings& settings, const Warn& warn, frontend::Feeder& feeder);

  void run(const Oscillator& oscillator, const std::stop_token& stop);
  // Hands over the lines that are due, and writes out the requests.
  void pump(LocalNs now);

 private:
  void follow_truncation();
  std::optional<std::string> next_text();
  void parse(std::string_view text, LocalNs now);
  void hand_over(const SensorLine& line);

  const Settings& settings_;
  const Warn& warn_;
  frontend::Feeder& feeder_;
  os::Descriptor lines_;
  os::Descriptor requests_;
  bool follows_file_ = false;  // to which a live driver appends
  std::string unread_;
  std::optional<SensorLine> next_;
  std::uint64_t line_number_ = 0;
  std::uint64_t complaints_ = 0;
};

}  // namespace canopy::standalone
