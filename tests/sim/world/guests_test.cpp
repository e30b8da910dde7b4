#include "support.h"

namespace canopy::world {
namespace {

TEST(Guests, AreNobodysNeighboursAndGiveTheirOwnShareToEachEvent) {
  const World world(steady(10, "guests = 20" + event("kill", "share = 0.5") +
                                   event("kill", "share = 0.5\namong = 'guests'") +
                                   event("kill", "share = 0.5\namong = 'receivers'") +
                                   event("liar", "share = 0.2\noffset_m = 100")));
  const auto drawn = [&](int event_index) {
    std::array<int, 2> counts{};
    for (DeviceId id = 1; id <= 30; ++id)
      counts.at(world.member(id).guest ? 1 : 0) += world.device(id).drawn_by(event_index) ? 1 : 0;
    return counts;
  };
  EXPECT_EQ(drawn(0), (std::array{5, 10}));
  EXPECT_EQ(drawn(1), (std::array{0, 10}));
  EXPECT_EQ(drawn(2), (std::array{5, 0}));
  EXPECT_EQ(drawn(3), (std::array{2, 0}));
  EXPECT_EQ(world.neighbours(1, 1).size(), 9);
  EXPECT_EQ(world.neighbours(30, 1).size(), 10);
}

}  // namespace
}  // namespace canopy::world
