#include "simulation/used_disks.h"

#include <gmock/gmock.h>

#include "check/verdict.h"
#include "store/log_writer.h"
#include "sweep/checked_run.h"

namespace canopy::simulation {
namespace {

world::World lone_device(double used) {
  world::Scenario scenario = world::parse_scenario(
      "duration_s = 25\nsystems = ['G']\nsparse_ids = true\nvenue = [{devices = 1, cn0_dbhz = 35, "
      "churn_per_min = 0}]");
  scenario.device.used = used;
  return world::World(scenario);
}

TEST(UsedDisks, HoldTheDevicesOwnLogAndStateOfAnEarlierDay) {
  const world::World world = lone_device(1);
  const DeviceId id = world.population().members.front().id;
  Disks disks = used_disks(world, {&id, 1}, 1);
  const store::LogWriter log(disks.at(id), id);
  EXPECT_THAT(log.state_at_open(), ::testing::Not(::testing::IsEmpty()));
  int epochs = 0;
  for (Epoch epoch = world.first_epoch() - 110'000; epoch < world.first_epoch() - 35'000; ++epoch)
    epochs += log.held_at_open(epoch) ? 1 : 0;
  EXPECT_GE(epochs, 20);
  EXPECT_THAT(used_disks(lone_device(0), {&id, 1}, 1), ::testing::IsEmpty());
}

// It has been down for hours since a tunnel, so alone it cannot rule out that its signal has been moved.
TEST(UsedDisks, ADeviceRemembersItsEarlierDayAndKeepsEveryPromise) {
  const auto run = [](double used) {
    return check::conclude(
        sweep::simulate_and_check(lone_device(used), {.signal = run::Signal::kCorrelator, .audit = true}));
  };
  const check::Verdict used = run(1);
  EXPECT_TRUE(used.passed()) << check::describe(used);
  EXPECT_GE(used.tally.fixes, 10);
  // The first cell has the narrowest bound.
  EXPECT_GT(used.tally.plot.begin()->first.first, run(0).tally.plot.begin()->first.first);
}

}  // namespace
}  // namespace canopy::simulation
