#include "correlation/main_peaks.h"

#include <gtest/gtest.h>

#include <random>

#include "fusion/joint.h"
#include "support/cluster.h"

namespace canopy::device {
namespace {

constexpr double kPilotTapM = hal::kPilotTapChips * gnss::kChipM;
constexpr int kLooks = 8;

// The share of channels whose slice is said to hold the main peak, and has its highest inner tap over
// `beyond_m` from the direct path. Three echoes together are as strong as that path and 30 m late, which is
// the envelope's limit for one system. The slice's middle lies anywhere within `reach_m`.
double share_called_main(hal::Band band, double level, double reach_m, double beyond_m) {
  constexpr int kTrials = 4000;
  const Shape& shape = shape_of(gnss::System::kGalileo, band);
  std::mt19937 random(1);
  std::normal_distribution<> normal;
  std::uniform_real_distribution<> uniform(-1, 1);
  int called = 0;
  for (int trial = 0; trial < kTrials; ++trial) {
    const double advance_m = reach_m * uniform(random);
    std::array<std::complex<double>, std::tuple_size_v<WideTaps>> sums{};
    for (int ray = 0; ray < 4; ++ray) {
      const double late_m = ray == 0 ? 0 : 30 * std::exponential_distribution<>()(random);
      const std::complex<double> gain =
          std::polar(std::sqrt(level / (ray == 0 ? 2 : 6)), kPi * uniform(random));
      for (int k = 0; k < std::ssize(sums); ++k)
        sums[k] += gain * shape.amplitude((k - 7) * kPilotTapM - advance_m + late_m);
    }
    WideTaps power;
    for (std::size_t k = 0; k < power.size(); ++k)
      power[k] = static_cast<float>(std::norm(sums[k]) +
                                    normal(random) * std::sqrt((1 + 2 * std::norm(sums[k])) / kLooks));
    if (peak_kind(power, kLooks) == PeakKind::kMain &&
        std::abs(peak_advance_m(power) - advance_m) >= beyond_m)
      ++called;
  }
  return static_cast<double>(called) / kTrials;
}

TEST(MainPeaks, AreToldFromSidePeaksUnderTheEnvelopesEchoes) {
  for (const hal::Band band : {hal::Band::kNarrow, hal::Band::kWide}) {
    EXPECT_GT(share_called_main(band, 100, 20, 0), 0.7);
    for (const double level : {0.0, 1.0, 10.0, 100.0})
      EXPECT_LT(share_called_main(band, level, 300, 110), 1e-3) << level;
  }
}

TEST(MainPeaks, OutshineASliceThatIsCentredOnASidePeak) {
  const Shape& shape = shape_of(gnss::System::kGalileo, hal::Band::kWide);
  for (const double advance_m : {-160, 160}) {
    WideTaps power;
    for (int k = 0; k < std::ssize(power); ++k)
      power[k] = static_cast<float>(100 * square(shape.amplitude((k - 7) * kPilotTapM - advance_m)));
    EXPECT_EQ(peak_kind(power, kLooks), PeakKind::kOutshone);
  }
}

Grid grid_with_peak(double advance_m, bool is_main) {
  Grid grid{some_reference(), LockState::kConfirmed, {}, 42, {}, hal::Band::kWide};
  Slice& slice = grid.slices.emplace_back();
  slice.id = {gnss::System::kGalileo, 5};
  slice.taps = 100 * shape_of(slice.id.system, grid.band).slice_of(advance_m);
  slice.level = 100;
  slice.looks = 42;
  slice.holds_main_peak = is_main;
  return decode_grid(encode_grid(grid), kEpoch).value_or(Grid{});
}

bool pool_has_main_peak(int marked, int unmarked, double advance_m = 0, double shift_m = 0) {
  const Sky sky{Satellite{{gnss::System::kGalileo, 5}, Vec3::UnitZ()}};
  const Contribution with = shift_grid({}, grid_with_peak(advance_m, true), {.clock_m = shift_m}, sky);
  const Contribution without = shift_grid({}, grid_with_peak(advance_m, false), {.clock_m = shift_m}, sky);
  std::vector<const Contribution*> all(marked, &with);
  all.insert(all.end(), unmarked, &without);
  return join(all, sky.size()).images.front().is_main_peak;
}

TEST(MainPeaks, CountInAPoolOnlyIfMostSendersHaveSeenTheSameOne) {
  EXPECT_TRUE(pool_has_main_peak(1, 0));
  EXPECT_TRUE(pool_has_main_peak(8, 2, 60, 50));
  EXPECT_FALSE(pool_has_main_peak(2, 8));
  // The shift takes the main peak out of the image.
  EXPECT_FALSE(pool_has_main_peak(10, 0, 80, -90));
}

}  // namespace
}  // namespace canopy::device
