// One device's samples as a SigMF recording, with what a user needs to solve it and to judge the result.
#pragma once

#include <filesystem>
#include <optional>

#include "world/world.h"

namespace canopy::capture {

struct RecordingRequest {
  DeviceId device = 1;
  std::optional<double> from_s;   // into the run; by default when the device enters
  std::optional<double> seconds;  // by default until it leaves
  std::filesystem::path stem;
};

// Writes `stem` with the endings .sigmf-data, .sigmf-meta, .rnx, .sensors.jsonl and .truth.jsonl, and with
// .galileo.txt for Galileo's codes if it is in the sky. Returns the recording's length in seconds. Samples
// that the front end drops are zeros. Throws InputError, and then leaves the files of an earlier recording as
// they were. It replaces no other file, and no input of the scenario.
double write_recording(const world::World& world, const RecordingRequest& request);

}  // namespace canopy::capture
