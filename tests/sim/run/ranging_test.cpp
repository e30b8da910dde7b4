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

}  // namespace
}  // namespace canopy::run
