#include <gtest/gtest.h>

#include <random>

#include "correlation/parts.h"
#include "gnss/geodesy.h"
#include "sharing/remarks.h"
#include "store/reader.h"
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
  grid.gap_s = 0.28;
  const Bytes payload = encode_grid(grid);
  EXPECT_LE(payload.size(), 125U);

  Grid read = decode_grid(payload, kEpoch).value_or(Grid{});
  take_remarks(read, remarks_of(grid));
  ASSERT_EQ(read.slices.size(), 12U);
  EXPECT_EQ(read.reference.middle, grid.reference.middle);
  EXPECT_EQ(read.reference.ecef, grid.reference.ecef);
  EXPECT_EQ(read.lock_state, LockState::kConfirmed);
  EXPECT_DOUBLE_EQ(read.gap_s, 0.28);
  EXPECT_EQ(read.time.proposal.error_ms, -2);
  for (std::size_t s = 0; s < 12; ++s) {
    EXPECT_LE((read.slices[s].taps - grid.slices[s].taps).cwiseAbs().maxCoeff(), 0.501 * read.slices[s].step);
  }
}

TEST(Grid, OfRandomCellsAndEveryPrnFitsAMessage) {
  std::mt19937 random(1);
  std::normal_distribution<float> normal;
  Grid grid{some_reference(), LockState::kFound, {}, 42, {}};
  for (const gnss::System system : gnss::kSystems) {
    for (int i = 11; i >= 0; --i) {
      Slice& slice = grid.slices.emplace_back();
      slice.id = {system, gnss::signal_of(system).max_prn - 2 * i - (i == 11 ? 9 : 0)};
      slice.level = std::exp(3 * normal(random));
      slice.looks = 42;
      const float size = std::exp(3 * normal(random));
      for (float& tap : slice.taps) tap = size * std::abs(normal(random));
    }
  }
  const Bytes payload = encode_grid(grid);
  EXPECT_LE(payload.size(), 250);
  const Grid read = decode_grid(payload, kEpoch).value_or(Grid{});
  ASSERT_EQ(satellites_in(read), satellites_in(grid));
  for (std::size_t s = 0; s < read.slices.size(); ++s) {
    EXPECT_NEAR(read.slices[s].taps[hal::kPromptTap], grid.slices[s].taps[hal::kPromptTap],
                0.501 * read.slices[s].step);
  }
}

TEST(Grid, ThatNoRoundingShortensLosesItsLastSatellites) {
  Grid grid{some_reference(), LockState::kConfirmed, {}, 42, {}};
  for (int prn = 1; prn <= 12; ++prn) {
    Taps taps;
    for (int k = 0; k < hal::kTaps; ++k) taps[k] = k % 2 == 0 ? 1e7F : -1e7F;
    grid.slices.push_back({{gnss::System::kGps, prn}, taps, {-1e7F, 1e7F}, 1e7F, 0});
  }
  const Bytes payload = encode_grid(grid);
  EXPECT_LE(payload.size(), kLongestGridBytes);
  const std::size_t kept = decode_grid(payload, kEpoch).value_or(Grid{}).slices.size();
  EXPECT_GE(kept, 4U);
  EXPECT_LT(kept, 12U);
}

TEST(Grid, ASignalThatHasVanishedIsRoundedAsFinelyAsNoise) {
  Grid grid{
      some_reference(), LockState::kFound, {}, 42, {{{gnss::System::kGps, 1}, peak_at(0, 0.2), {}, 500}}};
  EXPECT_LT(decode_grid(encode_grid(grid), kEpoch).value_or(Grid{}).slices.at(0).step, 1 / std::sqrt(42));
}

TEST(Slice, ReadsTheDopplerShiftOfBlocksThatStraddleChangingBits) {
  constexpr double kOffsetHz = 6;
  BlockSeries track{{gnss::System::kGps, 1}, std::vector<Block>(42)};
  for (int b = 0; Block & block : track.blocks) {
    block.fill = 1;
    for (int q = 0; q < hal::kQuarters; ++q) {
      const double sign = q >= 2 && b % 3 != 0 ? -1 : 1;
      block.quarters[q] = sign * std::polar(5.0, 2 * kPi * kOffsetHz * (b + q / 4.0) * gnss::kBitS);
      block.taps[hal::kPromptTap] += block.quarters[q];
    }
    ++b;
  }
  const Slice slice = slice_tracks(some_reference(), {&track, 1}).slices.at(0);
  EXPECT_NEAR(std::arg(slice.turn) / (2 * kPi * kHalfBlockS), kOffsetHz, 0.5);
}

TEST(Reference, RoundingLosesNoSlowTravelAnywhere) {
  for (const gnss::Geodetic& place : {gnss::Geodetic{47.6, -122.3, 20}, {90, 0, 0}, {-33, 179.99999, 3000}}) {
    Reference reference = some_reference();
    reference.ecef = gnss::to_ecef(place);
    reference.remainder_m.setZero();
    const Vec3 start = reference.ecef;
    const Vec3 step_m(0.1, 0.2, -0.1);
    for (int epoch = 0; epoch < 100; ++epoch) {
      reference.ecef += step_m;
      reference = rounded(reference);
    }
    EXPECT_LT((reference.ecef - start - 100 * step_m).norm(), 1) << place.lat_deg;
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

TEST(Grid, HoldsNoVoteAndNoRequest) {
  Cluster cluster(1);
  cluster.add(1);
  Grid grid = decode_grid(cluster.payloads[0], kEpoch).value_or(Grid{});
  const Bytes plain = encode_grid(grid);
  grid.time.proposal = {-2, 12};
  grid.head_start_s = 0.1;
  EXPECT_EQ(encode_grid(grid), plain);

  Grid read;
  take_remarks(read, remarks_of(grid));
  EXPECT_DOUBLE_EQ(read.head_start_s, 0.1);
  take_remarks(read, {});
  EXPECT_EQ(read.time.status, TimeStatus::kUnknown);
  EXPECT_EQ(read.time.stamps, kAnyTime);
}

// Commit 08e03ce5 wrote this log, from a cold start near the default origin. It must never change.
TEST(Grid, OfAnEarlierLogIsReadAndSummedAsAReplayNeeds) {
  const store::LogContent log = store::read_log(CANOPY_SOURCE_DIR "/tests/receiver/correlation/format-4");
  ASSERT_GT(log.grids.size(), 30U);
  Grid sum;
  for (const hal::GridRecord& record : log.grids) {
    const Grid part = decode_grid(record.payload, record.epoch).value_or(Grid{});
    ASSERT_EQ(satellites_in(part), record.satellites);
    EXPECT_NEAR(part.to_s * 1e3, record.to_ms, 1e-6);
    EXPECT_LT((part.reference.ecef - gnss::to_ecef({47.6, -122.34, 20})).norm(), 500);
    EXPECT_TRUE(record.part == hal::kFirstPart || add_part(sum, part));
    if (record.part == hal::kFirstPart) sum = part;
  }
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
