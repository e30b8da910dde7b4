// A device's front end, as an SDR's program is: it writes live samples to a named pipe.
#pragma once

#include <filesystem>
#include <thread>

#include "os/descriptor.h"
#include "realtime/clock.h"
#include "world/world.h"

namespace canopy::field {

// Holds both ends, which lets the daemon come and go.
os::Descriptor make_pipe(const std::filesystem::path& path);

class SampleRadio {
 public:
  // Plays from now on.
  SampleRadio(const world::World& world, const realtime::Clock& clock, DeviceId id,
              const std::filesystem::path& pipe);

  // What canopyd must be told of this radio.
  const std::vector<std::string>& options() const { return options_; }
  // The seconds of the run in which this machine wrote samples later than those options state.
  std::vector<int> finish();

 private:
  void play(const std::stop_token& stop, const world::World& world, const realtime::Clock& clock,
            DeviceId id);

  os::Descriptor pipe_;
  std::vector<std::string> options_;
  std::vector<int> late_seconds_;
  std::jthread thread_;
};

}  // namespace canopy::field
