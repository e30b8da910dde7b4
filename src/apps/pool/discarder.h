// Keeps nothing, for a pass that only checks the trial.
#pragma once

#include "simulation/keeper.h"

namespace canopy::pool {

class Discarder final : public simulation::Keeper, private run::Records {
  run::Records& records() override { return *this; }
  void add_output(const hal::Output& /*output*/, double /*latency_ms*/) override {}
  void add_truth(const records::TruthLine& /*truth*/) override {}
  void add_audit(const records::AuditRecord& /*record*/) override {}
};

}  // namespace canopy::pool
