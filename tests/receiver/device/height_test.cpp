// The heights of whole devices whose barometers are absent or stuck.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "simulation/simulate.h"
#include "support/expected_failure.h"

namespace canopy::device {
namespace {

// Of the fixes after the tenth second, of devices that are then over 25 m above the lobby's floor.
struct Heights {
  int fixes = 0;
  int far_off = 0;  // by over 15 m
  int beyond_height95 = 0;
  int false_climbs = 0;
};

class Judge final : public simulation::Keeper, private run::Records {
 public:
  Judge(const world::World& world, DeviceId id, Heights& heights)
      : world_(world), id_(id), heights_(heights) {}
  run::Records& records() override { return *this; }
  void became_durable(const hal::GridRecord& /*grid*/) override {}

 private:
  void add_output(const hal::Output& output, double /*latency_ms*/) override {
    const auto second = static_cast<double>(output.epoch - world_.first_epoch());
    const world::Device& device = world_.device(id_);
    const double true_m = gnss::to_geodetic(device.ecef(second + 1)).height_m;
    if (output.status != hal::Status::kFix || second < 10 || true_m < world_.scenario().origin.height_m + 25)
      return;
    const hal::Fix& fix = output.fix;
    const double error_m = std::abs(fix.position.height_m - true_m);
    EXPECT_LE(error_m, fix.bound_v_m);
    ++heights_.fixes;
    heights_.far_off += error_m > 15 ? 1 : 0;
    heights_.beyond_height95 += error_m > fix.height95_m ? 1 : 0;
    const double climb_m_s = device.motion(second + 1).velocity.z();
    heights_.false_climbs += fix.has_velocity && std::abs(fix.velocity_enu_m_s.z() - climb_m_s) > 7 ? 1 : 0;
  }
  void add_truth(const records::TruthLine& /*truth*/) override {}
  void add_audit(const records::AuditRecord& /*record*/) override {}

  const world::World& world_;
  DeviceId id_;
  Heights& heights_;
};

Heights above_a_lobby(const std::string& lobby, const std::string& rest) {
  const world::World world(world::parse_scenario(
      "duration_s = 30\n[[venue]]\nname = 'lobby'\ndevices = 12\nradius_m = 30\nchurn_per_min = 0\n"
      "cn0_dbhz = [20, 25]\n" +
      lobby + "\n" + rest));
  Heights heights;
  simulation::simulate(world, {.signal = run::Signal::kCorrelator},
                       [&](DeviceId id) { return std::make_unique<Judge>(world, id, heights); });
  EXPECT_GE(heights.fixes, 20);
  return heights;
}

std::string faint_deck(int devices, int height_m) {
  return fmt::format(
      "[[venue]]\nname = 'deck'\ndevices = {}\nheight_m = {}\nradius_m = 10\nfloors = 1\nchurn_per_min = 0\n"
      "cn0_dbhz = [8, 12]\n",
      devices, height_m);
}

std::string lift_with_stuck_barometers(int fade_db) {
  const std::string riders = "[[event]]\ngroup = 'lift'\nshare = 0.25\nat_s = 10\nfor_s = 15\n";
  return riders + "kind = 'carry'\nvertical = true\nspeed_m_s = 8\naccel_m_s2 = 1.2\n" + riders +
         "kind = 'bad_barometer'\nstuck = true\n" + riders + fmt::format("kind = 'fade'\ndb = {}\n", fade_db);
}

TEST(Heights, AFewBarometersHoldAboveAGroupThatHasNone) {
  const Heights heights = above_a_lobby("barometers = 0", faint_deck(3, 40));
  EXPECT_LE(heights.far_off, heights.fixes / 4);
  EXPECT_LE(heights.beyond_height95, heights.fixes / 20);
}

TEST(Heights, APairOfWhichOneReadsTheLobbysHeightStatesThatDoubt) {
  const Heights heights = above_a_lobby("", faint_deck(2, 80) +
                                                "[[event]]\nkind = 'bad_barometer'\nvenue = 'deck'\nshare = "
                                                "0.5\nat_s = 0\nfor_s = 30\noffset_m = -80");
  EXPECT_LE(heights.beyond_height95, heights.fixes / 20);
}

TEST(Heights, ARiderOfALiftWhoseBarometerIsStuckStatesWhatItsRangesShow) {
  int far_off = 0;
  for (const int fade_db : {0, 99}) {
    const Heights heights = above_a_lobby("", lift_with_stuck_barometers(fade_db));
    EXPECT_LE(heights.beyond_height95, heights.fixes / 5) << fade_db;
    EXPECT_EQ(heights.false_climbs, 0) << fade_db;
    far_off += heights.far_off;
  }
  testing::expect_failure("far_off", [&] { EXPECT_LE(far_off, 10); });
}

}  // namespace
}  // namespace canopy::device
