// What a survey is told: a recording, and roughly where and when it was made.
#pragma once

#include "gnss/codes.h"
#include "gnss/navigation.h"
#include "recording/description.h"

namespace canopy::survey {

struct Site {
  recording::Description samples;  // with a start and a position
  gnss::NavigationData navigation;
  gnss::SystemSet systems = gnss::SystemSet::all();
  gnss::CodeBook codes;
  double position_limit_m = 300;
  double time_limit_s = 0.2;
  double frequency_ppm = 0;
  double frequency_limit_ppm = 2;
  double tuner_limit_hz = 1200;
  int threads = 1;
};

}  // namespace canopy::survey
