#include "relative_nav/measurements/report.h"

#include <gtest/gtest.h>

#include "relative_nav/neighbourhood.h"

namespace canopy::relative_nav {
namespace {

constexpr LocalNs kNow = 987'654'321 * kNsPerMs;

Report report_with(std::size_t rangings) {
  Report report{kNow, {1.234, -0.5}, 3999.3, {}};
  for (std::size_t i = 0; i < rangings; ++i) {
    const auto n = static_cast<int>(i);
    report.rangings.push_back(
        {70000U + n, kNow - (1500 - 100 * n) * kNsPerMs + 300'000, 0xfffffff0U + n, 37.7 * n - 2});
  }
  return report;
}

TEST(Report, KeepsEveryValueFarBelowItsNoise) {
  const Report sent = report_with(kMaxReportRangings);
  const Report got = unpack(pack(sent)).value_or(Report{});
  EXPECT_EQ(got.at, sent.at);
  EXPECT_LT((got.velocity_m_s - sent.velocity_m_s).norm(), 0.03);
  EXPECT_NEAR(got.height_m.value_or(0), 3999.3, 0.11);
  ASSERT_EQ(got.rangings.size(), sent.rangings.size());
  for (std::size_t i = 0; i < sent.rangings.size(); ++i) {
    EXPECT_EQ(got.rangings[i].peer, sent.rangings[i].peer);
    EXPECT_EQ(got.rangings[i].offset_ns, sent.rangings[i].offset_ns);
    EXPECT_LE(std::abs(got.rangings[i].at - sent.rangings[i].at), kNsPerMs / 2);
    EXPECT_NEAR(got.rangings[i].range_m, sent.rangings[i].range_m, 0.101 + 0.001 * sent.rangings[i].range_m);
  }
}

TEST(Report, FitsItsLimitByDroppingTheOldest) {
  const Report sent = report_with(14);
  const Bytes bytes = pack(sent);
  EXPECT_LE(bytes.size(), 100);  // only scattered ids need more
  EXPECT_EQ(unpack(bytes).value_or(report_with(1)).rangings.back().peer, sent.rangings.back().peer);
}

TEST(Report, KeepsScatteredIdsAndTheLongestRange) {
  Report sent = report_with(kMaxReportRangings);
  for (std::size_t i = 0; i < sent.rangings.size(); ++i)
    sent.rangings[i].peer = static_cast<DeviceId>(0xffffffffU - 536'870'911 * i);
  for (Ranging& ranging : sent.rangings) ranging.range_m = kLongestRangeM;
  const Bytes bytes = pack(sent);
  EXPECT_LE(bytes.size(), Neighbourhood::kMaxReportBytes);
  const Report got = unpack(bytes).value_or(Report{});
  EXPECT_TRUE(std::ranges::equal(got.rangings, sent.rangings, {}, &Ranging::peer, &Ranging::peer));
  for (const Ranging& ranging : got.rangings) EXPECT_NEAR(ranging.range_m / kLongestRangeM, 1, 0.001);
}

TEST(Report, LeavesOutRangingsThatItCannotDate) {
  Report sent = report_with(3);
  sent.rangings[0].at = kNow - 3 * kNsPerSecond;
  sent.rangings[1].at = kNow + kNsPerSecond;
  sent.height_m.reset();
  const Report got = unpack(pack(sent)).value_or(sent);
  EXPECT_EQ(got.rangings.size(), 1);
  EXPECT_FALSE(got.height_m);
}

TEST(Report, RefusesEveryWrongLength) {
  Bytes bytes = pack(report_with(kMaxReportRangings));
  const std::size_t length = bytes.size();
  bytes.resize(200);
  for (std::size_t size = 0; size <= bytes.size(); ++size) {
    EXPECT_EQ(unpack(ByteView(bytes).first(size)).has_value(), size == length) << size;
  }
}

TEST(Ranging, SplitsAnExchangeIntoRangeAndOffset) {
  constexpr LocalNs kOffset = -123'456'789'012;
  const hal::RangingResult result{7, kNow, kNow + 500 + kOffset, kNow + 400'500 + kOffset, kNow + 401'000};
  EXPECT_EQ(clock_offset_ns(result), kOffset);
  EXPECT_NEAR(to_ranging(result).value_or(Ranging{}).range_m, 149.9, 0.01);
}

TEST(Ranging, RefusesImpossibleTimestamps) {
  EXPECT_FALSE(to_ranging({7, kNow, kNow, kNow + 900, kNow + 100}));
  EXPECT_FALSE(to_ranging({7, kNow, kNow, kNow, kNow + kNsPerSecond}));
  // As radios give an exchange that failed.
  EXPECT_FALSE(to_ranging({7, 0, 0, 0, 0}));
  for (const double distance_m : {0.0, -1.0, -0.4})
    EXPECT_EQ(to_ranging({.peer = 7, .sent = kNow, .distance_m = distance_m}).has_value(),
              distance_m == -0.4);
  EXPECT_FALSE(to_ranging({7, -5, kNow, kNow, 100}));
  EXPECT_FALSE(to_ranging({7, 0, INT64_MAX, INT64_MAX, 100}));
}

}  // namespace
}  // namespace canopy::relative_nav
