#include "link/pulse.h"

#include <gtest/gtest.h>

namespace canopy::link {
namespace {

constexpr DeviceId kNeighbours = 10;

// Hears every neighbour once a second for 12 s.
void listen(Pulse& pulse, const auto& is_late, std::size_t places = 40, int from_s = 0) {
  for (int second = from_s; second < from_s + 12; ++second) {
    Sample sample{.places = places, .drawn = {}, .age_s = static_cast<double>(second)};
    for (DeviceId id = 1; id <= kNeighbours; ++id) {
      sample.voices.push_back({.from = id,
                               .read_s = sample.age_s,
                               .least_transit_s = is_late(id, second) ? 1.5 : 0.1,
                               .is_dated = true});
    }
    pulse.note(sample, kNeighbours);
  }
}

bool varies(DeviceId id, int second) { return (id + second) % 3 > 0; }

bool is_wanted(const auto& is_late, std::size_t places = 40) {
  Pulse pulse;
  listen(pulse, is_late, places);
  return pulse.is_wanted();
}

TEST(Pulse, IsWantedOnlyWhereMostDelaysVaryAndAllNeighboursKeepTheirPlaces) {
  EXPECT_TRUE(is_wanted(varies));
  EXPECT_FALSE(is_wanted(varies, kNeighbours + 2));
  EXPECT_FALSE(is_wanted([](DeviceId, int) { return false; }));
  EXPECT_FALSE(is_wanted([](DeviceId, int) { return true; }));
  EXPECT_FALSE(
      is_wanted([](DeviceId id, int second) { return id <= kNeighbours / 5 && varies(id, second); }));
}

TEST(Pulse, IsDueOnceBetweenTwoMessagesUntilTheLinkRecovers) {
  Pulse pulse;
  listen(pulse, varies);
  EXPECT_FALSE(pulse.take_due(0));
  pulse.note_message(0);
  EXPECT_FALSE(pulse.take_due(400 * kNsPerMs));
  EXPECT_TRUE(pulse.take_due(600 * kNsPerMs));
  EXPECT_FALSE(pulse.take_due(700 * kNsPerMs));

  listen(
      pulse, [](DeviceId, int) { return false; }, 40, 12);
  pulse.note_message(kNsPerSecond);
  EXPECT_FALSE(pulse.take_due(2 * kNsPerSecond));
}

}  // namespace
}  // namespace canopy::link
