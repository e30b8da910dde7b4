#include "sweep/checked_run.h"

#include "simulation/simulate.h"

namespace canopy::sweep {
namespace {

class CheckerKeeper final : public simulation::Keeper, private run::Records {
 public:
  CheckerKeeper(check::Checker& checker, DeviceId id) : checker_(checker), id_(id) {}

  run::Records& records() override { return *this; }
  void became_durable(const hal::GridRecord& grid) override {
    checker_.add_logged(check::logged_grid(id_, grid));
  }
  void keep_claims(const claims::Record& record) override { checker_.add_claims(id_, record); }

 private:
  void add_output(const hal::Output& output, double latency_ms) override {
    checker_.add_output(check::output_line(output, latency_ms));
  }
  void add_truth(const check::TruthLine& truth) override { checker_.add_truth(truth); }
  void add_audit(const check::AuditRecord& record) override { checker_.add_audit(record); }

  check::Checker& checker_;
  DeviceId id_;
};

}  // namespace

check::Summary simulate_and_check(const world::World& world, const run::Options& options,
                                  const check::SecondsObserver& observe, const check::Span& span) {
  check::RunInfo info = run::run_info(world, options);
  info.virtual_time = true;
  check::Checker checker(std::move(info), span, &world);
  simulation::simulate(world, options,
                       [&](DeviceId id) { return std::make_unique<CheckerKeeper>(checker, id); });
  return checker.finish(observe);
}

}  // namespace canopy::sweep
