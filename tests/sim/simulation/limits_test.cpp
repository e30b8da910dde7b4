// The wall clock and the memory of a run in virtual time.
#include <gmock/gmock.h>

#include <chrono>

#include "check/checker.h"
#include "check/promises.h"
#include "run/keys.h"
#include "simulation/handset.h"
#include "simulation/memory.h"

namespace canopy::simulation {
namespace {

// The planted fault: outputs are named by the system's wall clock, read inside the device's step.
class NamesEpochsByTheWallClock final : public Keeper, private run::Records {
 public:
  explicit NamesEpochsByTheWallClock(check::Checker& checker) : checker_(checker) {}
  run::Records& records() override { return *this; }

 private:
  void add_output(const hal::Output& output, double latency_ms) override {
    if (output.status == hal::Status::kMissed) return;
    const std::chrono::duration<double> now = std::chrono::system_clock::now().time_since_epoch();
    check::OutputLine line = check::output_line(output, latency_ms);
    line.epoch = gnss::gps_from_unix(now.count() - 0.5).seconds;
    checker_.add_output(std::move(line));
  }
  void add_truth(const check::TruthLine& truth) override { checker_.add_truth(truth); }
  void add_audit(const check::AuditRecord& /*record*/) override {}

  check::Checker& checker_;
};

bool breaks_order(int clock_step_s) {
  const world::World world(
      world::parse_scenario("duration_s = 40\n[[venue]]\ndevices = 1\ncn0_dbhz = 45\nchurn_per_min = 0\n"
                            "[[event]]\nat_s = 20\nfor_s = 1\nclock_step_s = " +
                            std::to_string(clock_step_s)));
  const run::Options options{.signal = run::Signal::kCorrelator};
  check::Checker checker(run::run_info(world, options));
  const link::MemberList members(run::member_list_for(world, std::array{DeviceId{1}}));
  Handset(world, 1, options, members, std::make_unique<NamesEpochsByTheWallClock>(checker)).advance(41);
  return checker.finish().tally.broken.contains(std::string(check::promise::kOrder));
}

TEST(WallClock, ADeviceThatTrustsItIsCaughtAfterAStepBack) {
  EXPECT_FALSE(breaks_order(0));
  EXPECT_TRUE(breaks_order(-30));
}

TEST(Memory, ARunThatCannotFitIsRefusedWithTheNumbers) {
  const world::World world(world::parse_scenario("[[venue]]\ncopies = 25"));
  EXPECT_NO_THROW(require_memory(world, {.signal = run::Signal::kCorrelator}, 1e9));
  EXPECT_THAT([&] { require_memory(world, {}, 1e9); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("1000 devices at once need at least")));
}

}  // namespace
}  // namespace canopy::simulation
