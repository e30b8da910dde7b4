// Fixes as a GeoJSON feature collection: a point for each fix and a track for each device.
#pragma once

#include <string>

#include "hal/output.h"

namespace canopy::formats {

class GeoJsonWriter {
 public:
  // Takes each device's outputs together and in order.
  void append(std::string& out, const hal::Output& output);
  void finish(std::string& out);

 private:
  void begin_feature(std::string& out);
  void end_stretch();
  void end_track(std::string& out);

  bool started_ = false;
  DeviceId device_ = 0;
  Epoch last_epoch_ = 0;
  double last_lon_deg_ = 0;
  std::vector<std::string> stretch_;  // positions at consecutive epochs
  std::vector<std::string> stretches_;
};

}  // namespace canopy::formats
