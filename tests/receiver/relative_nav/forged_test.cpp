// Reports that are well formed, and false or easily mistaken.
#include <gtest/gtest.h>

#include "relative_nav/measurements/report.h"
#include "relative_nav/neighbourhood.h"
#include "world/random.h"

namespace canopy::relative_nav {
namespace {

// Ten devices stand on a circle, and their clocks agree.
TEST(ForgedReports, SpoilNoOtherClockOrPlace) {
  constexpr DeviceId kDevices = 10;
  constexpr DeviceId kForger = 5;
  const auto place_m = [](DeviceId id) { return Vec2(40 * std::cos(0.6 * id), 40 * std::sin(0.6 * id)); };
  world::Random random{world::Key(1)};
  Neighbourhood own(1);
  for (int second = 10; second < 22; ++second) {
    const LocalNs now = second * kNsPerSecond;
    for (DeviceId from = 2; from <= kDevices; ++from) {
      const double noise = from == kForger && second > 15 ? 100 : 1;
      Report report{now, Vec2::Zero(), {}, {}};
      for (DeviceId to = 1; to <= kDevices; ++to) {
        if (to == from) continue;
        report.rangings.push_back({to, now - (from + to * 3) % kDevices * 100 * kNsPerMs,
                                   static_cast<std::uint32_t>(std::llround(3 * noise * random.normal())),
                                   std::abs((place_m(to) - place_m(from)).norm() + noise * random.normal())});
      }
      own.add_report(from, pack(report), now);
    }
    own.solve(now - 450 * kNsPerMs, now + 120 * kNsPerMs, {});
  }
  for (DeviceId id = 2; id <= kDevices; ++id) {
    const Relative relative = own.relative(id).value_or(Relative{.clock_known = false});
    EXPECT_TRUE(relative.clock_known) << id;
    EXPECT_LT(std::abs(relative.clock_offset_ns), 8) << id;
    EXPECT_LT(relative.clock_sigma_m, 2) << id;
    EXPECT_NEAR(relative.layout_m.value_or(Vec2::Zero()).norm(), (place_m(id) - place_m(1)).norm(), 2) << id;
  }
}

TEST(Reports, DevicesWhoseIdsShareTheirLowPartsEachGetTheirOwnPlace) {
  const std::array<DeviceId, 8> ids{1, 65'522, 65'537, 65'535, 3, 3 + 5 * 65'521, 0x80000003, 0xffffffff};
  const auto place_m = [](std::size_t k) {
    return Vec2(40 * std::cos(0.7 * static_cast<double>(k)), 40 * std::sin(0.7 * static_cast<double>(k)));
  };
  Neighbourhood own(ids[0]);
  for (int second = 10; second < 18; ++second) {
    const LocalNs now = second * kNsPerSecond;
    for (std::size_t from = 1; from < ids.size(); ++from) {
      Report report{now, Vec2::Zero(), {}, {}};
      for (std::size_t to = 0; to < ids.size(); ++to) {
        if (to != from)
          report.rangings.push_back({ids[to], now - static_cast<LocalNs>(to) * 100 * kNsPerMs, 0,
                                     (place_m(to) - place_m(from)).norm()});
      }
      own.add_report(ids[from], pack(report), now);
    }
    own.solve(now - 450 * kNsPerMs, now + 120 * kNsPerMs, {});
  }
  for (std::size_t k = 1; k < ids.size(); ++k) {
    const Relative relative = own.relative(ids[k]).value_or(Relative{.clock_known = false});
    EXPECT_TRUE(relative.clock_known) << ids[k];
    EXPECT_NEAR(relative.layout_m.value_or(Vec2::Zero()).norm(), (place_m(k) - place_m(0)).norm(), 2)
        << ids[k];
  }
}

}  // namespace
}  // namespace canopy::relative_nav
