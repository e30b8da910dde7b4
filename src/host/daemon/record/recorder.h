// What `canopyd --record` adds to a device. It reads the front end beside the device, with a thread and a
// view of its own, so it records every kind of driver, and a slow or full disk costs only the recording.
#pragma once

#include <atomic>

#include "daemon/options.h"
#include "daemon/record/take.h"
#include "daemon/worker.h"
#include "frontend/receiver.h"
#include "standalone/live_facts.h"
#include "standalone/recorded_stamps.h"
#include "standalone/sensor_line.h"

namespace canopy::daemon {

class Recorder {
 public:
  // Throws InputError if the folder cannot be written.
  Recorder(const Options& options, const std::string& front_end);

  // Whole lines of the device's outputs, from its thread.
  void add_outputs(std::string_view lines);
  // Whether it has ended for lack of room, or for a failed write.
  bool has_stopped() const { return has_stopped_; }

 private:
  using Lines = std::multimap<LocalNs, std::string>;  // of readings, by their time
  struct Frames {
    std::int64_t first = 0;  // from the recording's first
    std::string bytes;
  };
  // All that has come since the last was handed to the writer.
  struct Batch {
    std::vector<Frames> frames;
    std::string readings;
    std::string outputs;
    std::optional<standalone::LiveFacts> facts;  // if they have changed

    std::size_t bytes() const;
  };

  void run(const std::stop_token& stop);
  void copy_frames();
  void copy_readings();
  void note_assistance(const hal::Assistance& assistance, Lines& lines);
  std::optional<hal::RangingResult> on_recordings_count(hal::RangingResult result);
  void hand_over();
  // On the writer's thread.
  void write(const Batch& batch, const standalone::Settings& settings);
  std::string copy_beside(const std::filesystem::path& file, const std::string& ending);

  const Options& options_;
  frontend::Receiver front_end_;
  // The frame that the recording begins with. The daemon's own count begins at its first sample, and peers'
  // ranging timestamps stay true only if the recording's does too.
  std::int64_t first_frame_;
  std::int64_t next_frame_ = first_frame_;
  LocalNs polled_at_ = 0;
  LocalNs latest_line_at_ = 0;
  standalone::RecordedStamps stamps_;
  std::optional<standalone::Settings> settings_;  // once the first assistance has dated the recording
  standalone::LiveFacts facts_;
  std::optional<standalone::LiveFacts> handed_facts_;
  Batch batch_;
  bool has_dropped_ = false;

  std::mutex outputs_mutex_;
  std::string outputs_;
  std::atomic<std::size_t> unwritten_bytes_ = 0;
  std::atomic<bool> has_stopped_ = false;

  // For the writer's thread.
  Take take_;
  bool has_begun_ = false;
  std::string navigation_;  // the endings of the copies
  std::string galileo_codes_;

  Worker writer_;
  std::jthread thread_;
};

}  // namespace canopy::daemon
