// A front end inside canopyd, made of files and pipes. Its own threads do all the waiting.
#pragma once

#include "standalone/assistant.h"
#include "standalone/sample_feed.h"
#include "standalone/sensor_feed.h"
#include "standalone/worker.h"

namespace canopy::standalone {

class FrontEnd {
 public:
  // `warn` is called from several threads. Throws InputError.
  FrontEnd(Settings settings, Warn warn);

  // For frontend::Receiver.
  const std::string& path() const { return feeder_.path(); }
  // Roughly the epoch of the first samples that the device gets.
  Epoch first_epoch() const { return first_epoch_; }
  double time_limit_s() const { return settings_.time_limit_s; }
  bool live() const { return settings_.live(); }
  // The whole seconds of a recording that are still to be played. Nothing if it comes through a pipe.
  std::optional<Epoch> seconds_left() const;
  // Whether a recording has been played to its end. Throws InputError if the input has failed.
  bool finished() const;
  // Reads the navigation file again within a second.
  void reload() { assistant_.request_reload(); }
  // As in Assistant.
  void note_signal_time(Epoch epoch) { assistant_.note_signal_time(epoch); }
  // With Settings::is_pushed. One thread at a time may push samples, and any may push lines. Throws
  // InputError.
  void push(ByteView samples);
  void push(SensorLine line) { sensors_.push(std::move(line)); }
  // Passes the requests for ranging on to the driver, without waiting.
  void send_requests() { sensors_.wake(); }
  // Live samples that were lost in pieces too small to be placed as gaps.
  std::uint64_t slipped_ms() const { return slipped_ms_; }
  // As in SensorFeed.
  std::uint64_t dropped_sensor_lines() const { return sensors_.dropped_lines(); }

 private:
  Settings settings_;
  Warn warn_;
  frontend::Feeder feeder_;
  Oscillator oscillator_;
  LocalNs first_;  // how far into the recording this device joins
  Assistant assistant_;
  Epoch first_epoch_;
  SensorFeed sensors_;
  std::atomic<std::uint64_t> slipped_ms_ = 0;
  std::optional<PushedSamples> pushed_;
  std::unique_ptr<Worker> sample_worker_;  // unless they are pushed
  std::unique_ptr<Worker> assistance_worker_;
  std::unique_ptr<Worker> sensor_worker_;
  std::unique_ptr<Worker> download_worker_;
};

}  // namespace canopy::standalone
