// The satellite signal of all this machine's devices, made by any number of threads.
#pragma once

#include "realtime/rig.h"

namespace canopy::realtime {

// Milliseconds of signal, over all devices.
struct SignalCounts {
  std::uint64_t made = 0;
  std::uint64_t lost = 0;  // no thread got to them in time
};

// Any thread may call any method.
class SignalSource {
 public:
  virtual ~SignalSource() = default;
  virtual void add(std::shared_ptr<Rig> rig) = 0;
  virtual bool turn() = 0;
  virtual SignalCounts counts() const { return {}; }
};

// Writes IQ samples into each front end, ahead of their time.
std::unique_ptr<SignalSource> make_sample_source(const Stage& stage);
// Answers each daemon's calls for correlations.
std::unique_ptr<SignalSource> make_correlator_source(const Stage& stage);

}  // namespace canopy::realtime
