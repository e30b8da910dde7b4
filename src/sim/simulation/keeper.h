// Where all that is seen of one simulated device is kept: in a run's folder, or straight in a checker.
#pragma once

#include <memory>

#include "claims/file.h"
#include "run/folder.h"
#include "run/progress.h"
#include "run/records.h"
#include "store/simulated_disk.h"

namespace canopy::simulation {

class Keeper {
 public:
  virtual ~Keeper() = default;
  virtual run::Records& records() = 0;
  virtual void became_durable(const hal::GridRecord& /*grid*/) {}
  virtual void keep_alignment(Epoch /*epoch*/, ByteView /*alignment*/) {}
  virtual void keep_claims(const claims::Record& /*record*/) {}
  // An event is about to damage the disk.
  virtual void archive(const store::SimulatedDisk& /*disk*/) {}
  // Called often: a chance to write out what has piled up.
  virtual void tidy() {}
  // The device has left, or the run has stopped.
  virtual void close(const store::SimulatedDisk& /*disk*/) {}
};

std::unique_ptr<Keeper> keep_in_folder(const run::Folder& folder, DeviceId id, run::Progress& progress);

}  // namespace canopy::simulation
