// Fixes as a GeoJSON feature collection: a point for each fix and a track for each device.
#pragma once

#include <map>
#include <string>

#include "hal/output.h"

namespace canopy::formats {

class GeoJsonWriter {
 public:
  // Takes each device's outputs in order. Those of several devices may be interleaved.
  void append(std::string& out, const hal::Output& output);
  // Writes the tracks, and ends the collection.
  void finish(std::string& out);

 private:
  struct Track {
    Epoch last_epoch = 0;
    double last_lon_deg = 0;
    std::vector<std::string> stretch;  // positions at consecutive epochs
    std::vector<std::string> stretches;

    void end_stretch();
  };

  void begin_feature(std::string& out);

  bool started_ = false;
  std::map<DeviceId, Track> tracks_;
};

}  // namespace canopy::formats
