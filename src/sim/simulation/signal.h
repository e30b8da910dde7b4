// A simulated device's satellite signal, made only when the device looks at it.
#pragma once

#include <memory>

#include "hal/correlator.h"
#include "run/options.h"
#include "world/world.h"

namespace canopy::simulation {

class Signal {
 public:
  virtual ~Signal() = default;
  virtual void set_now(LocalNs now) = 0;
  virtual hal::Correlator& correlator() = 0;
};

std::unique_ptr<Signal> make_signal(const world::World& world, DeviceId id, run::Signal kind);

}  // namespace canopy::simulation
