// Holds one machine's share of a run against the promises, from records fed to it as they arise.
#pragma once

#include <functional>
#include <memory>

#include "check/rules/device_history.h"
#include "check/summary.h"
#include "claims/file.h"
#include "world/world.h"

namespace canopy::check {

using SecondsObserver = std::function<void(DeviceId, const Seconds&)>;

// Records of different devices and kinds may interleave freely, except that a device's audit records come in
// order of time and before the outputs that rest on them. One thread at a time.
class Checker {
 public:
  // Claims are judged against `world`, and are ignored without one.
  explicit Checker(RunInfo run, const Span& span = {}, const world::World* world = nullptr);
  ~Checker();

  // In order of epochs.
  void add_truth(TruthLine truth);
  // In order of arrival.
  void add_output(OutputLine output);
  // A grid that became durable. `copy` tells apart the archives of a log, which may repeat each other.
  void add_logged(const LoggedGrid& grid, int copy = 0);
  // The device's log holds provisional grids, which bear no epoch.
  void add_provisional(DeviceId device);
  void add_audit(const AuditRecord& record);
  // Before the truth and the output of the same epoch.
  void add_claims(DeviceId device, claims::Record record);

  // Call once. `observe` is shown each device's seconds in turn. The caller may then fill in run.cpu.
  Summary finish(const SecondsObserver& observe = {});

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace canopy::check
