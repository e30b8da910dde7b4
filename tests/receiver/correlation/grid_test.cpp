#include <gtest/gtest.h>

#include "support/cluster.h"

namespace canopy::device {
namespace {

Taps peak_at(double advance_m, double power) {
  Taps taps;
  for (int k = 0; k < hal::kTaps; ++k)
    taps[k] = static_cast<float>(power * gps_shape().power((k - hal::kPromptTap) * kTapM - advance_m));
  return taps;
}

TEST(Shape, FindsAPeakBetweenTapsWithoutPullTowardsTheCentre) {
  for (int advance_m = -120; advance_m <= 120; advance_m += 7) {
    EXPECT_NEAR(gps_shape().find_peak_m(peak_at(advance_m, 1), 220), advance_m, 0.5);
  }
}

TEST(Shape, ShiftingMovesThePeakByTheShift) {
  for (int shift_m = -150; shift_m <= 150; shift_m += 11) {
    EXPECT_NEAR(gps_shape().find_peak_m(gps_shape().shifted(peak_at(shift_m + 10, 1), shift_m), 220), 10, 1.0)
        << shift_m;
  }
}

TEST(Grid, KeepsEveryCellWithinHalfAStep) {
  Grid grid{some_reference(), LockState::kConfirmed, {TimeStatus::kDoubted, {3, -4}, {}, {-2, 12}}, 42, {}};
  for (int prn = 1; prn <= 12; ++prn)
    grid.slices.push_back({{gnss::System::kGps, prn}, peak_at(9.0 * prn, 0.05 * (1 << prn)), {}, 1, 0});
  grid.has_gap = true;
  const Bytes payload = encode_grid(grid);
  EXPECT_LE(payload.size(), 125U);

  const Grid read = decode_grid(payload, kEpoch).value_or(Grid{});
  ASSERT_EQ(read.slices.size(), 12U);
  EXPECT_EQ(read.reference.middle, grid.reference.middle);
  EXPECT_EQ(read.reference.ecef, grid.reference.ecef);
  EXPECT_EQ(read.lock_state, LockState::kConfirmed);
  EXPECT_TRUE(read.has_gap && !read.needs_signal);
  EXPECT_EQ(read.time.proposal.error_ms, -2);
  for (std::size_t s = 0; s < 12; ++s) {
    EXPECT_LE((read.slices[s].taps - grid.slices[s].taps).cwiseAbs().maxCoeff(), 0.501 * read.slices[s].step);
  }
}

TEST(Grid, RefusesAnyOtherLength) {
  Cluster cluster(1);
  cluster.add(1);
  Bytes payload = cluster.payloads[0];
  for (std::size_t size = 0; size < payload.size(); ++size)
    EXPECT_FALSE(decode_grid(ByteView(payload).first(size), kEpoch));
  payload.push_back(0);
  EXPECT_FALSE(decode_grid(payload, kEpoch));
}

TEST(Align, AnInheritedReferenceNeedsNoShift) {
  relative_nav::Relative relative;
  relative.clock_offset_ns = -3'000'000'123;
  relative.clock_rate = 2.5e-6;
  relative.offset_m = {80, -40, 5};
  const LocalNs instant = some_reference().middle - relative.clock_offset_ns + 20 * kNsPerMs;
  const Reference own = inherit(some_reference(), relative, instant, kEpoch);
  const Alignment alignment = align(own, some_reference(), relative, instant, Vec2::Zero());
  EXPECT_LT(alignment.position_m.norm(), 0.01);
  EXPECT_LT(std::abs(alignment.late_s), 2e-9);
  EXPECT_LT(std::abs(alignment.clock_rate), 1e-12);
}

}  // namespace
}  // namespace canopy::device
