// Fixes as a GeoJSON feature collection: a point for each fix and a track for each device.
#pragma once

#include <map>
#include <string>

#include "formats/stated_bound.h"

namespace canopy::formats {

class GeoJsonWriter {
 public:
  // A point has both pairs of bounds under their own names, and the chosen horizontal one again as
  // `radius_m`.
  explicit GeoJsonWriter(StatedBound bound = StatedBound::kStrict) : bound_(bound) {}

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

  StatedBound bound_;
  bool started_ = false;
  std::map<DeviceId, Track> tracks_;
};

}  // namespace canopy::formats
