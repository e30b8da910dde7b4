// Two devices 30 m apart with perfect sensors, for what happens to single reports.
#include <gtest/gtest.h>

#include "relative_nav/neighbourhood.h"

namespace canopy::relative_nav {
namespace {

constexpr LocalNs kStart = 5000 * kNsPerSecond;
constexpr std::int64_t kOffsetNs = 777'123'456'789'012;
constexpr LocalNs kFlightNs = 100;

// Only the peer ranges, so all that this device knows comes through reports.
class Pair : public testing::Test {
 protected:
  static std::int64_t offset_ns(LocalNs own) { return kOffsetNs + (own - kStart) / 500'000; }
  static LocalNs instant(int second) { return kStart + second * kNsPerSecond + 430 * kNsPerMs; }

  Bytes report(int second) {
    hal::Readings readings;
    for (int i = 0; i < 8; ++i) {
      const LocalNs at = kStart + second * kNsPerSecond + (125 * i - 200) * kNsPerMs;
      const LocalNs sent = at + offset_ns(at);
      readings.ranging.push_back(
          {1, sent, at + kFlightNs, at + kFlightNs + 1000, sent + 2 * kFlightNs + 1000, {}, sent});
    }
    const LocalNs now = instant(second) + 450 * kNsPerMs;
    peer_.add_readings(readings, now + offset_ns(now));
    return peer_.make_report(now + offset_ns(now));
  }
  void deliver(const Bytes& bytes, int second) {
    ASSERT_TRUE(own_.add_report(2, bytes, instant(second) + 700 * kNsPerMs));
  }
  std::optional<Relative> solve(int second) {
    own_.solve(instant(second), instant(second) + 570 * kNsPerMs, {});
    return own_.relative(2);
  }
  Relative run(int from, int to) {
    for (int second = from; second < to; ++second) {
      deliver(report(second), second);
      solve(second);
    }
    return own_.relative(2).value_or(Relative{});
  }

  Neighbourhood own_{1};
  Neighbourhood peer_{2};
};

TEST_F(Pair, FindsTheWholeClockOffsetFromItsLow32Bits) {
  const Relative relative = run(0, 2);
  EXPECT_LE(std::abs(relative.clock_offset_ns - offset_ns(instant(1))), 2);
  EXPECT_NEAR(relative.clock_rate, 2e-6, 1e-9);
}

// The envelope does not limit the sum of an oscillator's steps, and a fast one overstates its turnaround.
TEST(FastPeer, IsNoFurtherAwayThanItsChainOfRanges) {
  constexpr LocalNs kFarFlightNs = 700;
  constexpr LocalNs kTurnaroundNs = 900'000;
  const auto peers_ns = [](LocalNs own) { return own + kOffsetNs + (own - kStart) * 580 / 1'000'000; };
  Neighbourhood own(1);
  Neighbourhood peer(2);
  for (int second = 0; second < 8; ++second) {
    const LocalNs instant = kStart + second * kNsPerSecond;
    hal::Readings readings;
    for (int i = 0; i < 8; ++i) {
      const LocalNs at = instant + (125 * i - 600) * kNsPerMs;
      const LocalNs arrived = at + kFarFlightNs;
      readings.ranging.push_back({2,
                                  at,
                                  peers_ns(arrived),
                                  peers_ns(arrived + kTurnaroundNs),
                                  arrived + kTurnaroundNs + kFarFlightNs,
                                  {},
                                  at});
    }
    const LocalNs now = instant + 450 * kNsPerMs;
    ASSERT_TRUE(own.add_report(2, peer.make_report(peers_ns(now)), now));
    own.add_readings(readings, now);
    own.solve(instant, instant + 570 * kNsPerMs, {});
    const double chain_m = own.chains_m(std::array<DeviceId, 2>{1, 2})(0, 1);
    if (second < 2) continue;
    EXPECT_GE(chain_m, kFarFlightNs * 1e-9 * kLightSpeed - 1) << second;
    EXPECT_LT(chain_m, 300) << second;
  }
}

TEST_F(Pair, OwnsUpToAnUnknownDirection) {
  const Relative relative = run(0, 5);
  EXPECT_LT(relative.offset_m.norm(), 1);
  EXPECT_NEAR(relative.offset_sigma_m, 30 / std::sqrt(2), 2);
  const GeometryError error = own_.geometry_error(std::array<Share, 2>{{{1, 0.5}, {2, 0.5}}}, {});
  EXPECT_GE(error.ambiguity_m, 15);
  EXPECT_LE(error.ambiguity_m, 25);
}

TEST_F(Pair, CountsARepeatedReportOnce) {
  Neighbourhood twice(1);
  const Bytes bytes = report(0);
  deliver(bytes, 0);
  for (int copy = 0; copy < 2; ++copy) twice.add_report(2, bytes, instant(0) + 700 * kNsPerMs);
  twice.solve(instant(0), instant(0) + 570 * kNsPerMs, {});
  const double sigma_m = solve(0).value_or(Relative{}).clock_sigma_m;
  EXPECT_GT(sigma_m, 0);
  EXPECT_EQ(twice.relative(2).value_or(Relative{}).clock_sigma_m, sigma_m);
}

TEST_F(Pair, UsesReportsThatComeOutOfOrder) {
  const Bytes first = report(0);
  deliver(report(1), 1);
  const double alone = solve(1).value_or(Relative{}).clock_rate_sigma;
  deliver(first, 1);
  EXPECT_LT(solve(1).value_or(Relative{.clock_rate_sigma = 1}).clock_rate_sigma, 0.7 * alone);
}

TEST_F(Pair, DoubtsAndThenForgetsASilentPeersClock) {
  EXPECT_LT(run(0, 5).clock_sigma_m, 2);
  solve(5);
  EXPECT_GT(solve(6).value_or(Relative{}).clock_sigma_m, 50);
  solve(8);
  EXPECT_FALSE(solve(9));
  EXPECT_LE(std::abs(run(10, 12).clock_offset_ns - offset_ns(instant(11))), 2);
}

TEST_F(Pair, CarriesOnWhenTheInstantJumps) {
  run(0, 5);
  solve(-20);
  EXPECT_LE(std::abs(run(5, 7).clock_offset_ns - offset_ns(instant(6))), 2);
}

TEST_F(Pair, RangesFromBeforeASuspendBoundNothingAfterIt) {
  run(0, 5);
  hal::Readings wake;
  wake.slept_s = 60;
  own_.add_readings(wake, instant(5));
  EXPECT_FALSE(solve(5));
  EXPECT_GT(own_.geometry_error(std::array<Share, 2>{{{1, 0.5}, {2, 0.5}}}, {}).ambiguity_m, 1000);
  EXPECT_LE(std::abs(run(6, 8).clock_offset_ns - offset_ns(instant(7))), 2);
}

TEST_F(Pair, RefusesMalformedReportsAndItsOwn) {
  Bytes bytes = report(0);
  EXPECT_FALSE(own_.add_report(1, bytes, instant(0)));
  EXPECT_FALSE(own_.add_report(0, bytes, instant(0)));
  bytes.pop_back();
  EXPECT_FALSE(own_.add_report(2, bytes, instant(0)));
  EXPECT_FALSE(solve(0));
}

TEST_F(Pair, CannotBoundAShareOfAStranger) {
  run(0, 3);
  EXPECT_GT(own_.geometry_error(std::array<Share, 2>{{{1, 0.9}, {99, 0.1}}}, {}).ambiguity_m, 1000);
  EXPECT_EQ(own_.geometry_error(std::array<Share, 1>{{{1, 1}}}, {}).ambiguity_m, 0);
}

}  // namespace
}  // namespace canopy::relative_nav
