#include <gtest/gtest.h>

#include <random>

#include "correlation/coherent_integration.h"
#include "correlation/parts.h"

namespace canopy::device {
namespace {

constexpr int kBlocks = 42;
constexpr int kPilots = 18;

struct Signal {
  double power = 0;
  double advance_m = 0;
  double offset_hz = 0;
};

// The noise is drawn apart for each tap, which leaves each tap's own statistics right.
std::vector<BlockSeries> tracks_of(const Signal& signal, std::mt19937_64& random) {
  const Shape& shape = shape_of(gnss::System::kGalileo, hal::Band::kWide);
  std::normal_distribution<float> noise(0, std::sqrt(0.5F));
  std::vector<BlockSeries> tracks;
  for (int prn = 1; prn <= kPilots; ++prn) {
    BlockSeries& track = tracks.emplace_back(
        BlockSeries{{gnss::System::kGalileo, prn}, std::vector<Block>(kBlocks), 0, hal::Band::kWide});
    for (int b = 0; b < kBlocks; ++b) {
      track.blocks[b].fill = 1;
      const auto carrier =
          std::polar(std::sqrt(signal.power), prn + 2 * kPi * signal.offset_hz * b * gnss::kBitS);
      for (int k = -2; k <= 2; ++k) {
        track.blocks[b].taps[hal::kPromptTap + k] =
            std::complex<float>(carrier * shape.amplitude(2 * k * shape.tap_m() - signal.advance_m)) +
            std::complex(noise(random), noise(random));
      }
    }
  }
  return tracks;
}

Grid integrated(std::span<const BlockSeries> tracks, float level, CoherentIntegrator& integrator) {
  Reference reference;
  reference.ecef = {6378137, 0, 0};
  Grid grid = slice_tracks(reference, tracks);
  for (Slice& slice : grid.slices) slice.level = level;
  integrator.integrate(tracks, grid);
  return grid;
}

Grid integrated(const Signal& signal, float level, CoherentIntegrator& integrator, std::mt19937_64& random) {
  return integrated(tracks_of(signal, random), level, integrator);
}

// The sum of a window that is cut into three parts.
Grid summed(const std::vector<BlockSeries>& whole, float level, CoherentIntegrator& integrator) {
  constexpr std::size_t kPartBlocks = kBlocks / 3;
  Grid sum;
  for (std::size_t first = 0; first < kBlocks; first += kPartBlocks) {
    std::vector<BlockSeries> tracks = whole;
    for (BlockSeries& track : tracks) {
      track.blocks.resize(first + kPartBlocks);
      track.part_from = first;
    }
    Grid part = integrated(tracks, level, integrator);
    part.to_s = static_cast<double>(first + kPartBlocks) * gnss::kBitS;
    if (first == 0) sum = part;
    EXPECT_EQ(add_part(sum, part), first > 0);
  }
  return sum;
}

TEST(PilotParts, TheirSumIsAsCoherentAsTheWholeWindowAndStatesItsNoise) {
  std::mt19937_64 random(1);
  CoherentIntegrator in_parts;
  CoherentIntegrator at_once;
  double power = 0;
  double looks_ratio = 0;
  double noise = 0;
  constexpr int kTrials = 60;
  constexpr double kSlices = kTrials * kPilots;
  for (int trial = 0; trial < kTrials; ++trial) {
    const std::vector<BlockSeries> tracks = tracks_of({.power = 0.4, .offset_hz = 2}, random);
    const Grid whole = integrated(tracks, 0.4F, at_once);
    const Grid sum = summed(tracks, 0.4F, in_parts);
    ASSERT_DOUBLE_EQ(sum.looks, kBlocks);
    for (std::size_t s = 0; s < kPilots; ++s) {
      power += (sum.slices[s].taps[hal::kPromptTap] - whole.slices[s].taps[hal::kPromptTap]) / kSlices;
      looks_ratio += sum.slices[s].looks / whole.slices[s].looks / kSlices;
    }
    CoherentIntegrator copy = in_parts;
    for (const Slice& slice : summed(tracks_of({}, random), 0.4F, copy).slices)
      noise += square(slice.taps[hal::kPromptTap]) * slice.looks / kSlices;
  }
  EXPECT_NEAR(power, 0, 0.02);
  EXPECT_GT(looks_ratio, 0.9);
  EXPECT_NEAR(noise, 1, 0.2);
}

TEST(PilotShape, FindsAShiftedPeak) {
  for (const hal::Band band : {hal::Band::kNarrow, hal::Band::kWide}) {
    const Shape& shape = shape_of(gnss::System::kBeidou, band);
    for (int shift_m = -40; shift_m <= 40; shift_m += 8) {
      for (int advance_m = -40; advance_m <= 40; advance_m += 5) {
        const Taps image = shape.shifted(shape.slice_of(shift_m + advance_m), shift_m);
        EXPECT_NEAR(shape.find_peak_m(image, shape.search_reach_m()), advance_m, kPilotInterpolationM)
            << shift_m;
      }
    }
  }
}

TEST(PilotShape, ASidePeakIsNotReadWhileTheMainOneReachesTheLastTap) {
  const Shape& shape = shape_of(gnss::System::kGalileo, hal::Band::kWide);
  for (int advance_m = 105; advance_m <= 165; advance_m += 5) {
    const Taps image = shape.shifted(shape.slice_of(advance_m), 0);
    EXPECT_GT(shape.find_peak_m(image, shape.search_reach_m()), shape.readable_reach_m()) << advance_m;
  }
}

TEST(PilotIntegration, FittingTheFrequencyMakesNoPeakOutOfNoise) {
  std::mt19937_64 random(1);
  CoherentIntegrator integrator;
  double sum = 0;
  double squares = 0;
  constexpr int kEpochs = 200;
  for (int epoch = 0; epoch < kEpochs; ++epoch) {
    for (const Slice& slice : integrated({}, 0.05F, integrator, random).slices) {
      const double sigmas = slice.taps[hal::kPromptTap] * std::sqrt(slice.looks);
      sum += sigmas;
      squares += sigmas * sigmas;
    }
  }
  EXPECT_NEAR(sum / (kEpochs * kPilots), 0, 0.06);
  EXPECT_NEAR(squares / (kEpochs * kPilots), 1, 0.1);
}

TEST(PilotIntegration, FindsTheCarrierAndKeepsItsPowerThroughAGrid) {
  for (const double offset_hz : {0.0, -6.0, 11.0}) {
    std::mt19937_64 random(2);
    CoherentIntegrator integrator;
    Taps mean = Taps::Zero();
    constexpr int kEpochs = 20;
    for (int epoch = 0; epoch < kEpochs; ++epoch) {
      const Grid sent = integrated({0.3, 20, offset_hz}, 0.3F, integrator, random);
      const Grid grid = decode_grid(encode_grid(sent), 0).value_or(Grid{});
      ASSERT_EQ(grid.slices.size(), kPilots);
      EXPECT_EQ(grid.band, hal::Band::kWide);
      EXPECT_GT(grid.slices[0].looks, 4 * kBlocks);
      for (const Slice& slice : grid.slices) mean += slice.taps / (kEpochs * kPilots);
    }
    const Shape& shape = shape_of(gnss::System::kGalileo, hal::Band::kWide);
    const Taps image = shape.shifted(mean, 0);
    EXPECT_NEAR(shape.find_peak_m(image, shape.search_reach_m()), 20, 2) << offset_hz;
    EXPECT_NEAR(shape.value_weights(20).dot(image), 0.3, 0.09) << offset_hz;
  }
}

}  // namespace
}  // namespace canopy::device
