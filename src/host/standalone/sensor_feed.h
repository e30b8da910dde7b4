// Moves sensor lines from a file or a named pipe into the front end, and ranging requests out of it.
#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <stop_token>

#include "os/bell.h"
#include "reckoning/reckoner.h"
#include "standalone/line_source.h"
#include "standalone/oscillator.h"
#include "standalone/recorded_stamps.h"
#include "standalone/sensor_gate.h"
#include "standalone/settings.h"

namespace canopy::standalone {

class SensorFeed {
 public:
  // Waits for neither pipe's other end. `boot` stands in for the machine's. Throws InputError.
  SensorFeed(const Settings& settings, const Warn& warn, frontend::Feeder& feeder,
             std::optional<Boot> boot = {});

  void run(const Oscillator& oscillator, const std::stop_token& stop);
  // Hands over the lines that are due, and writes out the requests.
  void pump(LocalNs now);
  // Waits for wake() or a live line in a pipe, and says whether either came within `most_ns`.
  bool await_turn(std::int64_t most_ns);
  // For any thread.
  void wake() const { bell_.ring(); }
  // A live line in place of one from the file. For any thread.
  void push(SensorLine line);
  // The lines so far that were malformed, or could not be shown to be of this run. For any thread.
  std::uint64_t dropped_lines() const { return dropped_; }
  // The latest that has been handed over. For any thread.
  std::optional<RoughPosition> position() const;

 private:
  void find_earlier_list();
  void take_pushed();
  void take(const LineSource::Line& text);
  void take_live(SensorLine line, const LineSource::Line& text);
  void take_recorded(SensorLine line, std::uint64_t number);
  void hand_over_due(LocalNs now);
  void hand_over(const SensorLine& line);
  void date_position();
  void drop(std::uint64_t line_number, std::string_view why);
  void complain(std::uint64_t line_number, std::string_view text);
  void write_requests(LocalNs now);

  const Settings& settings_;
  const Warn& warn_;
  frontend::Feeder& feeder_;
  LineSource lines_;
  SensorGate gate_;
  std::uint64_t complaints_ = 0;
  std::atomic<std::uint64_t> dropped_ = 0;

  // A recording's lines, by when they are due. They are read ahead, so that one that is dated too late holds
  // back no others.
  std::multimap<LocalNs, SensorLine> waiting_;
  LocalNs last_at_ = 0;      // of the last reading that was read
  LocalNs handed_over_ = 0;  // the latest
  RecordedStamps stamps_;
  reckoning::Reckoner reckoner_;

  std::optional<SensorLine> position_line_;
  mutable std::mutex position_mutex_;
  std::optional<RoughPosition> position_;  // of that line, dated on the oscillator

  std::mutex pushed_mutex_;
  std::vector<SensorLine> pushed_;
  std::uint64_t pushed_count_ = 0;

  os::Bell bell_;
  bool had_line_ = false;  // at the end of the last wait
  os::Descriptor requests_;
  bool are_requests_piped_ = false;
  std::deque<std::pair<LocalNs, int>> recent_requests_;  // when each was written, and its bytes
};

}  // namespace canopy::standalone
