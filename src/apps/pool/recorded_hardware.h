// A receiver's assistance and sensors, made from the trial's survey and its sensor log.
#pragma once

#include <fstream>

#include "pool/move_meter.h"
#include "pool/trial.h"
#include "reckoning/reckoner.h"
#include "standalone/recorded_stamps.h"
#include "standalone/sensor_line.h"

namespace canopy::pool {

class RecordedHardware final : public hal::Hardware {
 public:
  // Throws InputError. Lines of the sensor log that cannot be read are skipped, and `warn` is told.
  RecordedHardware(const Trial& trial, const Receiver& receiver, const recording::Warn& warn = {});

  void set_now(LocalNs now) { now_ = now; }
  // The other receivers that are playing. A live device's recording gets only those that it was told of.
  void set_neighbours(std::vector<DeviceId> neighbours);

  // Over the whole sensor log.
  double logged_move_m() const { return moves_.farthest_m(); }

  LocalNs now() override { return now_; }
  // Throws InputError if the sensor log can no longer be read.
  hal::Readings poll() override;
  void request_ranging(DeviceId peer, hal::RangingToken token) override;

 private:
  void read_through(const recording::Warn& warn);
  void add_assistance();
  void add_logged_readings();
  void add_standing_readings();
  std::optional<standalone::SensorLine> read_line();
  std::optional<standalone::SensorLine> parse(std::string_view text);
  void skip(std::string_view why);

  const Trial& trial_;
  const Receiver& receiver_;
  LocalNs now_ = 0;
  hal::Readings pending_;
  LocalNs next_assistance_ = 0;
  LocalNs next_navigation_ = 0;
  LocalNs next_motion_ = 0;
  std::ifstream log_;
  std::vector<char> line_;
  std::size_t line_number_ = 0;
  std::size_t skipped_ = 0;
  std::string first_fault_;  // of those lines
  std::optional<standalone::RoughPosition> position_;
  std::optional<standalone::SensorLine> next_line_;
  standalone::RecordedStamps stamps_;
  reckoning::Reckoner reckoner_;
  MoveMeter moves_;
};

}  // namespace canopy::pool
