// Whole devices that share a processor which is too slow for all their searches. Computing takes simulated
// time.
#include <gtest/gtest.h>

#include <deque>

#include "device/device.h"
#include "simulation/signal.h"
#include "store/simulated_disk.h"
#include "store/simulated_log.h"
#include "world/hardware/sensor_feed.h"

namespace canopy::device {
namespace {

// On a core of its own.
constexpr double kScanS = 40e-6;
constexpr double kBlockS = 8e-6;

class SlowHandset final : hal::Hardware, hal::Correlator, hal::Network, hal::OutputSink {
 public:
  SlowHandset(const world::World& world, DeviceId id)
      : world_(world),
        oscillator_(world.device(id).oscillator()),
        link_(world, id),
        sensors_(world, id, link_, true),
        signal_(simulation::make_signal(world, id, run::Signal::kCorrelator)),
        log_(disk_, id),
        core_({.id = id, .entropy = id, .solo = true}, {*this, *this, *this, log_, *this}) {}

  // Its work takes `slowdown` times as long as it would alone. Returns the time for which it wanted a core.
  double run_until(double until_s, double slowdown) {
    slowdown_ = slowdown;
    double busy_s = 0;
    while (next_s_ < until_s) {
      const double began_s = now_s_ = next_s_;
      log_.advance(now());
      const LocalNs wanted = core_.step();
      log_.advance(now());
      EXPECT_EQ(health().bound_cause == BoundCause::kNarrow, last_bound_m_ <= 75) << now_s_;
      busy_s += now_s_ - began_s;
      next_s_ =
          std::max(oscillator_.true_s(std::min(wanted, log_.next_event_ns().value_or(wanted))), now_s_) +
          1e-5;
    }
    return busy_s;
  }
  Health health() const { return core_.health(); }

 private:
  LocalNs now() override { return oscillator_.local_ns(now_s_); }
  hal::Readings poll() override { return sensors_.poll(now_s_); }
  void request_ranging(DeviceId /*peer*/, hal::RangingToken /*token*/) override {}
  void send(DeviceId /*to*/, ByteView /*datagram*/) override {}
  void flush() override {}
  ByteView receive() override { return {}; }
  void emit(const hal::Output& output, LocalNs /*due*/) override {
    if (output.status == hal::Status::kFix) {
      EXPECT_LE(world_.gps_time(now_s_) - (gnss::GpsTime{output.epoch + 1, 0}), 0.25) << output.epoch;
      last_bound_m_ = output.fix.bound_h_m;
    }
  }
  void keep_alignment(Epoch /*epoch*/, ByteView /*alignment*/) override {}

  std::int64_t end_sample() override {
    signal_->set_now(now());
    return signal_->correlator().end_sample();
  }
  void correlate(std::span<const hal::Replica> replicas, std::span<hal::BlockGrid> grids) override {
    std::ranges::fill(grids, hal::BlockGrid{});
    for (std::size_t k = 0; k < replicas.size(); ++k) {
      if (works_on(replicas[k], kBlockS))
        signal_->correlator().correlate(replicas.subspan(k, 1), grids.subspan(k, 1));
    }
  }
  void scan(std::span<const hal::Replica> replicas, hal::LagProfile& sum) override {
    std::vector<hal::Replica> held;
    std::ranges::copy_if(replicas, std::back_inserter(held),
                         [&](const hal::Replica& replica) { return works_on(replica, kScanS); });
    signal_->correlator().scan(held, sum);
  }
  // False if the block's samples are no longer held.
  bool works_on(const hal::Replica& replica, double cost_s) {
    if (now() - hal::time_of_sample(replica.first_sample) > 400 * kNsPerMs) return false;
    now_s_ += cost_s * slowdown_;
    return true;
  }

  const world::World& world_;
  const world::Oscillator& oscillator_;
  double last_bound_m_ = 0;
  world::LinkEnd link_;
  world::SensorFeed sensors_;
  std::unique_ptr<simulation::Signal> signal_;
  store::SimulatedDisk disk_;
  store::SimulatedLog log_;
  double now_s_ = 0;
  double next_s_ = 0;
  double slowdown_ = 1;
  Device core_;
};

// Each device's health after they have all started at once.
std::vector<Health> share(double cores, int seconds) {
  const world::World world(world::parse_scenario(
      "systems = ['G']\nvenue = [{devices = 12, cn0_dbhz = [16, 18], churn_per_min = 0}]"));
  std::deque<SlowHandset> handsets;
  for (DeviceId id = 1; id <= world.device_count(); ++id) handsets.emplace_back(world, id);
  double busy = 0;  // devices, lately
  for (int tenth = 1; tenth <= 10 * seconds; ++tenth) {
    double busy_s = 0;
    for (SlowHandset& handset : handsets)
      busy_s += handset.run_until(tenth / 10.0, std::max(busy, 1.0) / cores);
    busy += (10 * busy_s - busy) / 10;
  }
  std::vector<Health> healths;
  healths.reserve(handsets.size());
  for (const SlowHandset& handset : handsets) healths.push_back(handset.health());
  return healths;
}

// Together they need three quarters of this processor to fix, and over ten times that to search. While all of
// them searched, they had 3 fixes each.
TEST(Overload, DevicesThatAreBehindTakeTurnsToSearch) {
  std::uint64_t fixes = 0;
  for (const Health& health : share(0.07, 60)) {
    EXPECT_GT(health.fixes, 0U);
    EXPECT_GT(health.epochs_behind, 0U);
    fixes += health.fixes;
  }
  EXPECT_GT(fixes / 12, 20U);
}

// From 15 s on the processor gets steadily slower, so the outputs creep past their deadline. The handset
// judges each fix's delay.
TEST(Overload, CostsDeadlinesAndShowsInTheHealthButMakesNoFixLate) {
  const world::World world(world::parse_scenario(
      "systems = ['G']\nvenue = [{devices = 1, cn0_dbhz = [35, 35], churn_per_min = 0}]"));
  SlowHandset handset(world, 1);
  handset.run_until(15, 1);
  ASSERT_GT(handset.health().fixes, 0U);
  ASSERT_EQ(handset.health().epochs_behind, 0U);
  for (int second = 16; second <= 60; ++second) handset.run_until(second, 80 + 2 * (second - 15));
  const Health before = handset.health();
  handset.run_until(70, 300);
  const Health overloaded = handset.health();
  // The status says `overloaded` after two such epochs in ten.
  EXPECT_GE(overloaded.epochs_behind, before.epochs_behind + 2);
  EXPECT_GT(overloaded.missed, before.missed);
  handset.run_until(85, 1);
  EXPECT_GT(handset.health().fixes, overloaded.fixes + 5);
}

TEST(Overload, IsNotReportedWhereTheSearchesFit) {
  for (const Health& health : share(1.5, 6)) EXPECT_EQ(health.epochs_behind, 0U);
}

}  // namespace
}  // namespace canopy::device
