// A crowd with all the equipment loses each of its inputs in turn, in a storm that looks calm and beside a
// liar.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "check/verdict.h"
#include "sweep/checked_run.h"

namespace canopy::device {
namespace {

struct Loss {
  const char* name = "";
  const char* event = "";
  void (*change)(world::Scenario&) = [](world::Scenario&) {};
};

std::ostream& operator<<(std::ostream& out, const Loss& loss) { return out << loss.name; }

using LostInput = ::testing::TestWithParam<Loss>;

TEST_P(LostInput, MakesNoBoundOrClaimFalse) {
  world::Scenario scenario = world::parse_scenario(fmt::format(R"(duration_s = 16
      start = 2024-08-14T02:00:00Z
      origin = {{lat_deg = 56, lon_deg = 105}}
      elevation_mask_deg = 20
      systems = ["G"]
      ionosphere = {{extra_m = 30, north_m_deg = 5, east_m_deg = 5}}
      device.accelerometer = true
      bulletin = {{reach = 1, all_clear = true}}
      event = [{{kind = "reflection", at_s = 0, for_s = 20, satellites = 1, excess_m = 34.8}},
               {{kind = "liar", at_s = 0, for_s = 20, share = 0, offset_m = 150, among = "receivers"}}, {}]
      [[venue]]
      devices = 12
      guests = 1
      anchors = 6
      reference_pressure = true
      radius_m = 20
      rician_k_db = 10
      cn0_dbhz = [36, 41]
      shared_excess_m = 1
      churn_per_min = 0)",
                                                               GetParam().event));
  GetParam().change(scenario);
  const check::Verdict verdict = check::conclude(
      sweep::simulate_and_check(world::World(scenario), {.signal = run::Signal::kCorrelator, .audit = true}));
  EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
  EXPECT_GT(verdict.tally.fixes, 40);
}

INSTANTIATE_TEST_SUITE_P(
    Each, LostInput,
    ::testing::Values(Loss{"Roof", "", [](world::Scenario& s) { s.bulletin.all_clear = false; }},
                      Loss{"Bulletins", "", [](world::Scenario& s) { s.bulletin.reach = 0; }},
                      Loss{"Venues", "", [](world::Scenario& s) { s.bulletin.life_s = 11; }},
                      Loss{"Anchors", "{kind = 'dead_anchor', at_s = 10}"},
                      Loss{"AllEquipment", "", [](world::Scenario& s) { s.bulletin = {}; }},
                      Loss{"Links", "{kind = 'isolate', at_s = 11}"},
                      Loss{"List", "",
                           [](world::Scenario& s) {
                             s.link.listed = false;
                             s.link.multicast = true;
                           }},
                      Loss{"Ranges", "", [](world::Scenario& s) { s.ranging.range_m = 1; }},
                      Loss{"Timestamps", "", [](world::Scenario& s) { s.ranging.timestamps = false; }},
                      Loss{"Signal", "{kind = 'fade', at_s = 11, share = 0.1, db = 99}"},
                      Loss{"Ephemerides", "", [](world::Scenario& s) { s.device.ephemerides = 0; }},
                      Loss{"Accelerometer", "", [](world::Scenario& s) { s.device.accelerometer = false; }},
                      Loss{"Barometer", "{kind = 'bad_barometer', at_s = 11, offset_m = 300}"},
                      Loss{"ReferenceBarometer", "",
                           [](world::Scenario& s) { s.venues.front().reference_pressure = false; }},
                      Loss{"Disk", "{kind = 'disk', at_s = 11, share = 0.3, full = true}"}),
    ::testing::PrintToStringParamName());

}  // namespace
}  // namespace canopy::device
