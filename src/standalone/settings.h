// What a device needs when its samples come from a file or a pipe.
#pragma once

#include "frontend/neighbour.h"
#include "recording/description.h"

namespace canopy::standalone {

using recording::Warn;

struct Settings {
  recording::Description samples;  // with no start time, they are live
  std::optional<double> play_at_unix_s;
  std::filesystem::path navigation;
  gnss::Geodetic position;
  double position_limit_m = 3000;
  double time_limit_s = 0.2;
  double frequency_ppm = 0;
  double frequency_limit_ppm = 2;
  double link_kbit_s = 300;
  std::vector<frontend::Neighbour> peers;
  std::filesystem::path sensors;
  std::filesystem::path ranging_requests;

  bool live() const { return !samples.start; }
};

}  // namespace canopy::standalone
