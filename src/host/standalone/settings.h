// What a device needs when its samples come from a file or a pipe.
#pragma once

#include <array>

#include "frontend/feeder.h"
#include "hal/hardware.h"
#include "standalone/radio.h"

namespace canopy::standalone {

using recording::Warn;

struct Settings {
  recording::Description samples;  // with no start time, they are live
  std::shared_ptr<Radio> radio;    // gives them, in place of a file
  bool guest = false;              // there are none, and the host's clock stands in for their count
  std::optional<double> play_at_unix_s;
  std::filesystem::path navigation;
  std::string navigation_url;          // from which that file is kept fresh
  bool waits_for_ephemerides = false;  // from a later file or a bulletin, if it starts without
  gnss::SystemSet systems = gnss::SystemSet::all();
  gnss::Geodetic position;
  double position_limit_m = 3000;
  double time_limit_s = 0.2;
  double sample_delay_s =
      hal::kMostSampleDelayS;  // the most by which live samples arrive after they were taken
  double frequency_ppm = 0;
  double frequency_limit_ppm = 2;
  double tuner_limit_hz = hal::kMostCarrierOffsetHz;
  double link_kbit_s = 300;
  double link_range_m = 0;
  double ranging_partners = 0;
  std::vector<frontend::Neighbour> peers;
  bool is_only_peer = false;  // --peers names this device and no other
  std::filesystem::path sensors;
  std::filesystem::path ranging_requests;
  // The program that holds the device pushes live samples and readings, and takes the requests for ranging.
  bool is_pushed = false;
  std::function<void(const frontend::RangingRequest&)> take_request;

  bool live() const { return !samples.start; }
};

// The numbers among them that a user gives, on canopyd's command line or in a trial.
struct NumberSetting {
  const char* key;
  double Settings::*member;
  double least;
  double most;
  const char* help;
};

inline constexpr auto kNumberSettings = std::to_array<NumberSetting>({
    {"position_limit_m", &Settings::position_limit_m, 1, 30'000, "How far off the rough position may be"},
    {"time_limit_s", &Settings::time_limit_s, 0.001, 10, "How far off --time, or the wall clock, may be"},
    {"frequency_ppm", &Settings::frequency_ppm, -200, 200, "The oscillator's error, positive if fast"},
    {"frequency_limit_ppm", &Settings::frequency_limit_ppm, 0.001, 50, "How far off that may be"},
    {"tuner_limit_hz", &Settings::tuner_limit_hz, 0, hal::kMostCarrierOffsetHz,
     "How far the tuner may be off the sample clock"},
    {"link_kbit_s", &Settings::link_kbit_s, 1, 100'000, "The budget for bytes sent plus received"},
    {"link_range_m", &Settings::link_range_m, 0, 100'000, "How far off a peer can be; 0 if unknown"},
    {"ranging_partners", &Settings::ranging_partners, 0, 1000,
     "How many sessions the ranging radio holds; 0 if it needs none"},
});

}  // namespace canopy::standalone
