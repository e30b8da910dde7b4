#include <gtest/gtest.h>

#include "run/radio.h"

namespace canopy::run {
namespace {

// Device 1 asks device 2 eight times a second for ten seconds. The budget of device 2 pays for one exchange a
// second.
std::size_t results(bool pass_on_refusals) {
  const world::World world(world::parse_scenario(R"(
    link = { loss = 0 }
    venue = [{ name = "asker", devices = 1, radius_m = 9, churn_per_min = 0 },
             { name = "responder", devices = 1, radius_m = 9, churn_per_min = 0 }]
    event = [{ kind = "link", venue = "responder", at_s = 0, for_s = 99, kbit_s = 0.81 }])"));
  Radio asker(world, 1, false);
  Radio responder(world, 2, false);
  for (int k = 0; k < 80; ++k) {
    const std::optional<Transmission> refusal =
        responder.accept(asker.request_ranging(2, k / 8.0, k).value_or(Transmission{}));
    if (refusal && pass_on_refusals) {
      EXPECT_FALSE(asker.accept(*refusal));
    }
  }
  return asker.sensors().poll(11).ranging.size();
}

TEST(Ranging, AResponderAnswersOnlyWhatItsBudgetPaysFor) {
  EXPECT_EQ(results(true), 10);
  EXPECT_EQ(results(false), 80);  // the planted fault: a runner that drops the refusals
}

// Four devices whose radios hold two sessions each.
class FewPartners : public ::testing::Test {
 protected:
  FewPartners() {
    for (DeviceId id = 1; id <= 4; ++id) radios.try_emplace(id, world, id, false);
  }

  // Whether the request gets a result.
  bool ranges(DeviceId from, DeviceId to, double time_s) {
    Radio& asker = radios.at(from);
    if (const std::optional<Transmission> request = asker.request_ranging(to, time_s, {})) {
      if (const std::optional<Transmission> refusal = radios.at(to).accept(*request)) {
        EXPECT_FALSE(asker.accept(*refusal));
      }
    }
    return !asker.sensors().poll(time_s + 0.01).ranging.empty();
  }

  const world::World world{world::parse_scenario(R"(
    link = { loss = 0, delay_ms = 1 }
    ranging = { partners = 2 }
    venue = [{ devices = 4, radius_m = 9, churn_per_min = 0 }]
    event = [{ kind = "kill", at_s = 50, for_s = 1 }])")};
  std::map<DeviceId, Radio> radios;
};

TEST_F(FewPartners, ASessionTakesTwoSecondsAndServesBothEnds) {
  EXPECT_FALSE(ranges(1, 2, 45));
  EXPECT_FALSE(ranges(1, 2, 46.9));
  EXPECT_TRUE(ranges(1, 2, 47));
  EXPECT_TRUE(ranges(2, 1, 47.5));
  EXPECT_FALSE(ranges(1, 2, 52)) << "the restart ended it";
  EXPECT_TRUE(ranges(2, 1, 54));
}

TEST_F(FewPartners, AFullRadioNeitherAsksNorAnswersAnotherUntilASessionLapses) {
  ranges(1, 2, 0);
  ranges(3, 1, 0.1);
  for (const double time_s : {1, 4, 7}) {
    EXPECT_FALSE(ranges(1, 4, time_s));
    EXPECT_FALSE(ranges(4, 1, time_s + 0.1));
    EXPECT_EQ(ranges(1, 2, time_s + 0.2), time_s > 2);
  }
  EXPECT_FALSE(ranges(4, 1, 11));
  EXPECT_TRUE(ranges(4, 1, 13));
  EXPECT_TRUE(ranges(1, 2, 13.5));
}

TEST_F(FewPartners, ARefusedRequestHoldsNoPlace) {
  ranges(1, 2, 0);
  ranges(1, 3, 0.1);
  for (const DeviceId peer : {1, 2, 3}) ranges(4, peer, 1 + peer / 10.0);
  EXPECT_TRUE(ranges(4, 2, 4));
  EXPECT_TRUE(ranges(4, 3, 4.1));
}

}  // namespace
}  // namespace canopy::run
