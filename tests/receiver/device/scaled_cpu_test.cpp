// Faults of CPU that stay as hard when the device gets cheaper. `slow_cpu` multiplies counted costs, so a
// fixed factor grows milder with each gain. These cases first count what the same crowd computes without the
// fault, and choose the factor that gives a load: the share of each second that this work would then need.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/work.h"
#include "simulation/shared_machine.h"
#include "sweep/alone.h"
#include "sweep/checked_run.h"

namespace canopy::device {
namespace {

constexpr int kDevices = 14;
// The searches of a cold start have ended by then.
constexpr int kTrackingFromS = 10;

class Crowd {
 public:
  explicit Crowd(int duration_s, const std::string& events = "") {
    const world::World world(world::parse_scenario(fmt::format(
        "duration_s = {}\nvenue = [{{devices = {}, cn0_dbhz = [24, 28], churn_per_min = 0}}]\nevent = [{}]",
        duration_s, kDevices, events)));
    first_epoch_ = world.first_epoch();
    const std::int64_t before_ns = work::counted_ns();
    const check::Summary summary = sweep::simulate_and_check(
        world, {.signal = run::Signal::kCorrelator, .audit = true}, sweep::keep_in(devices_));
    work_s_ = 1e-9 * static_cast<double>(work::counted_ns() - before_ns) / kDevices;
    EXPECT_EQ(summary.tally.breaches(), 0U) << events;
  }

  // Of one device, on a processor that is not slowed.
  double work_s() const { return work_s_; }
  double fixing(int from_s, int to_s) const { return share(from_s, to_s, 0); }
  double pooling(int from_s, int to_s) const { return share(from_s, to_s, 1); }

 private:
  double share(int from_s, int to_s, int least_peers) const {
    check::Rate rate;
    for (const auto& [id, seconds] : devices_) {
      for (int second = from_s; second < to_s; ++second) {
        const check::Second& answer = seconds.at(first_epoch_ + second);
        rate.add(answer.fix && answer.peers >= least_peers);
      }
    }
    fmt::print("{:.2f} have a fix with {} peers or more, from {} to {} s\n", rate.value(), least_peers,
               from_s, to_s);
    return rate.value();
  }

  sweep::SecondsByDevice devices_;
  Epoch first_epoch_ = 0;
  double work_s_ = 0;
};

// The event under which `work_s` in each second would need the share `load` of it.
std::string slowed(double load, double work_s, int at_s, int for_s) {
  fmt::print("A load of {} is a factor of {:.0f}\n", load, load / work_s);
  return fmt::format("{{kind = 'slow_cpu', at_s = {}, for_s = {}, factor = {:.1f}}},", at_s, for_s,
                     load / work_s);
}

class OverloadedWhileTracking : public ::testing::Test {
 protected:
  static constexpr int kForS = 14;
  static constexpr int kEndS = kTrackingFromS + kForS;

  std::string load_of(double load) const { return slowed(load, usual_s_, kTrackingFromS, kForS); }
  // The share of its usual work that a crowd has done under the fault, if its run ended with that.
  double work_kept(const Crowd& crowd) const {
    const double kept = (crowd.work_s() - start_s_) / kForS / usual_s_;
    fmt::print("{:.2f} of the work is kept\n", kept);
    return kept;
  }

 private:
  double start_s_ = Crowd(kTrackingFromS).work_s();
  double usual_s_ = (Crowd(kEndS).work_s() - start_s_) / kForS;
};

// In version 0.3.0 this was a factor of 70.
TEST_F(OverloadedWhileTracking, ACrowdThatNeedsThreeQuartersOfEachSecondKeepsItsPooledFixes) {
  EXPECT_GE(Crowd(kEndS, load_of(0.75)).pooling(14, kEndS), 0.9);
}

// A device that only falls behind does less work too, but loses its fixes. Both together show that it sheds.
TEST_F(OverloadedWhileTracking, ACrowdWhoseWorkDoesNotFitShedsSomeAndFixesAgain) {
  const Crowd crowd(kEndS, load_of(1.15));
  EXPECT_LT(work_kept(crowd), 0.8);
  EXPECT_GE(crowd.fixing(18, kEndS), 0.8);
}

TEST_F(OverloadedWhileTracking, TheBoundsOfACrowdThatShedsHoldAgainstLiars) {
  const Crowd crowd(kEndS,
                    load_of(1.15) + "{kind = 'liar', at_s = 16, for_s = 8, share = 0.15, offset_m = 150}");
  EXPECT_GE(crowd.fixing(18, kEndS), 0.5);
}

TEST_F(OverloadedWhileTracking, ACrowdWithTwiceTheWorkThatFitsPoolsAgainAfterwards) {
  EXPECT_GE(Crowd(kEndS + 8, load_of(2)).pooling(kEndS + 5, kEndS + 8), 0.95);
}

TEST(OverloadedAtTheStart, ACrowdWithFourTimesTheSearchesThatFitShedsThemAndPools) {
  constexpr int kSearchS = 4;
  const double usual_s = Crowd(kSearchS).work_s() / kSearchS;
  EXPECT_GE(Crowd(20, slowed(4, usual_s, 0, 99)).pooling(14, 20), 0.9);
}

// One hall without timestamps, as in a metro, on one simulated machine of two cores.
class CrowdedMachine : public ::testing::Test {
 protected:
  static constexpr int kHall = 24;
  static constexpr int kLoadFromS = 12;
  static constexpr int kLoadToS = 28;
  static constexpr int kEndS = 36;

  inline static const run::Options kOptions{
      .signal = run::Signal::kCorrelator, .audit = true, .devices_per_core = kHall / 2.0};

  struct Rates {
    check::Rate good;
    check::Rate fix;
    check::Rate good_after;
    int fewest_late_slots = kEndS;  // of any device: its fixes with two thirds of the hall
    double work_s = 0;              // of all devices
  };

  static world::World hall(int duration_s, double factor) {
    return world::World(
        world::parse_scenario(fmt::format(R"(duration_s = {}
      venue = [{{devices = {}, cn0_dbhz = [18, 23], radius_m = 50, floors = 1, churn_per_min = 0}}]
      event = [{{kind = "slow_cpu", at_s = {}, for_s = {}, factor = {:.2f}}}]
      link = {{multicast = true, listed = false}}
      ranging = {{timestamps = false}}
      assist = {{position_m = 100, time_ms = 5, frequency_ppm = 0.02}})",
                                          duration_s, kHall, kLoadFromS, kLoadToS - kLoadFromS, factor)));
  }

  static Rates rates_of(int duration_s, double factor) {
    const world::World world = hall(duration_s, factor);
    sweep::SecondsByDevice devices;
    const std::int64_t before_ns = work::counted_ns();
    EXPECT_EQ(sweep::simulate_and_check(world, kOptions, sweep::keep_in(devices)).tally.breaches(), 0U);
    Rates rates;
    rates.work_s = 1e-9 * static_cast<double>(work::counted_ns() - before_ns);
    for (const auto& [id, seconds] : devices) {
      int late_slots = 0;
      for (int second = kLoadFromS + 6; second < duration_s; ++second) {
        const check::Second& answer = seconds.at(world.first_epoch() + second);
        if (second >= kLoadToS + 5) rates.good_after.add(answer.good);
        if (second >= kLoadToS) continue;
        rates.good.add(answer.good);
        rates.fix.add(answer.fix);
        late_slots += 3 * answer.peers >= 2 * kHall ? 1 : 0;
      }
      rates.fewest_late_slots = std::min(rates.fewest_late_slots, late_slots);
    }
    return rates;
  }
};

// The hall's usual work then needs 62% of the machine, and its answers about three times the usual margin.
TEST_F(CrowdedMachine, KeepsMostGoodFixesPastItsCapacitySharesThemAndRecovers) {
  constexpr int kSearchS = 7;
  const Rates usual = rates_of(kEndS, 1);
  const double second_s = (usual.work_s - rates_of(kSearchS, 1).work_s) / (kEndS - kSearchS);
  const Rates loaded = rates_of(kEndS, 0.62 * simulation::SharedMachine::kCores /
                                           (second_s * simulation::SharedMachine::slowdown(kHall)));
  fmt::print("{:.2f} good of {:.2f}, {:.2f} with a fix, and afterwards {:.2f} good of {:.2f}\n",
             loaded.good.value(), usual.good.value(), loaded.fix.value(), loaded.good_after.value(),
             usual.good_after.value());
  EXPECT_GE(loaded.good.value(), 0.5);
  EXPECT_GE(loaded.fix.value(), 0.9);
  EXPECT_GE(loaded.fewest_late_slots, 2) << "of 10";
  EXPECT_GE(loaded.good_after.value(), usual.good_after.value() - 0.1);
}

}  // namespace
}  // namespace canopy::device
