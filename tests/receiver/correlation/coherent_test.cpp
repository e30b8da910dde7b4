// The whole window's integration of GPS, with bits that are known, unknown or wrong.
#include <gtest/gtest.h>
#include <hwy/targets.h>

#include "correlation/parts.h"
#include "support/cluster.h"

namespace canopy::device {
namespace {

constexpr int kBlocks = 42;
constexpr int kSatellites = 10;
// Each tap has noise of its own. These two hold half of the signal's power each, and the last holds none.
constexpr int kEarly = hal::kPromptTap - 1;
constexpr int kLate = hal::kPromptTap + 1;
constexpr int kEmpty = 0;

struct Air {
  double power = 0.3;
  double offset_hz = 2;
  double ramp_hz_s = 0;
  double spread_hz = 0;   // between neighbouring satellites
  int known = kBlocks;    // the first so many bits
  int present = kBlocks;  // the signal is lost after so many blocks
  int wrong = 0;          // the bits of the first so many satellites are predicted wrongly
};

class Coherent : public ::testing::Test {
 protected:
  std::vector<BlockSeries> tracks_of(const Air& air) {
    std::normal_distribution<float> noise(0, std::sqrt(0.5F));
    const auto draw_sign = [&] { return static_cast<std::int8_t>(random_() % 2 == 0 ? 1 : -1); };
    std::vector<BlockSeries> tracks;
    for (int prn = 1; prn <= kSatellites; ++prn) {
      BlockSeries& track = tracks.emplace_back(BlockSeries{{gnss::System::kGps, prn}, {}});
      const double hz = air.offset_hz + air.spread_hz * (prn - 5);
      for (int b = 0; b < kBlocks; ++b) {
        const std::int8_t sign = draw_sign();
        if (b < air.known)
          track.bits.signs.at(b - gnss::KnownBits::kFirst) = prn <= air.wrong ? draw_sign() : sign;
        const double t = (b - kBlocks / 2.0) * gnss::kBitS;
        const std::complex<float> signal(
            std::polar(std::sqrt(air.power), prn + kPi * t * (2 * hz + air.ramp_hz_s * t)) *
            (b < air.present ? sign : 0.0));
        Block& block = track.blocks.emplace_back(Block{b, 1});
        for (const int k : {kEmpty, kEarly, hal::kPromptTap, kLate})
          block.taps[k] = {noise(random_), noise(random_)};
        block.taps[hal::kPromptTap] += signal;
        for (const int k : {kEarly, kLate}) block.taps[k] += std::sqrt(0.5F) * signal;
      }
    }
    return tracks;
  }

  Grid integrated(std::span<const BlockSeries> tracks, double level) {
    Grid grid = slice_tracks(some_reference(), tracks);
    for (Slice& slice : grid.slices) slice.level = static_cast<float>(level);
    integrator_.integrate(tracks, grid);
    return grid;
  }
  Grid integrated(const Air& air) { return integrated(tracks_of(air), air.power); }

  // Means over all slices. The variances are in units of the stated ones.
  struct Means {
    double power = 0;
    double looks = 0;
    double empty_variance = 0;
    double slope = 0;
    double slope_variance = 0;
  };
  Means means_of(const Air& air) {
    constexpr int kEpochs = 200;
    constexpr double kCount = kEpochs * kSatellites;
    Means means;
    for (int epoch = 0; epoch < kEpochs; ++epoch) {
      for (const Slice& slice : integrated(air).slices) {
        const double slope = (slice.taps[kEarly] - slice.taps[kLate]) /
                             std::sqrt(2 * (1 + slice.gain * air.power) / slice.looks);
        means.power += slice.taps[hal::kPromptTap] / kCount;
        means.looks += slice.looks / kCount;
        means.empty_variance += square(slice.taps[kEmpty]) * slice.looks / kCount;
        means.slope += slope / kCount;
        means.slope_variance += square(slope) / kCount;
      }
    }
    return means;
  }

  static void expect_true_noise(const Means& means) {
    EXPECT_NEAR(means.empty_variance, 1, 0.2);
    EXPECT_NEAR(means.slope, 0, 0.07);
    EXPECT_GT(means.slope_variance, 0.75);
    EXPECT_LT(means.slope_variance, 1.2);
  }

  CoherentIntegrator integrator_;

 private:
  std::mt19937_64 random_{1};
};

// These carriers have no flicker, so they read up to a sixth high.
TEST_F(Coherent, KnownBitsAreIntegratedOverTheWholeWindowAlongARamp) {
  const Means means = means_of({.offset_hz = -7, .ramp_hz_s = 3.5});
  EXPECT_NEAR(means.power, 0.325, 0.03);
  EXPECT_GT(means.looks, 20 * kBlocks);
  EXPECT_NEAR(integrator_.offset_hz(), -7, 0.3);
  expect_true_noise(means);
}

TEST_F(Coherent, BlocksWithUnknownBitsCountByTheirPower) {
  const Means means = means_of({.known = kBlocks / 2});
  EXPECT_NEAR(means.power, 0.315, 0.03);
  EXPECT_GT(means.looks, 1.7 * kBlocks);
  expect_true_noise(means);
}

// The pool's power dates a ride by that share.
TEST_F(Coherent, ASignalThatEndsEarlyKeepsNoMoreThanItsShareOfTheWindow) {
  for (const int known : {kBlocks / 2, kBlocks})
    EXPECT_LT(means_of({.known = known, .present = kBlocks / 2}).power / 0.3, 0.58) << known;
}

TEST_F(Coherent, FittingThePathMakesNoPeakOutOfNoise) {
  constexpr int kEpochs = 1000;
  double sigmas = 0;
  for (int epoch = 0; epoch < kEpochs; ++epoch) {
    integrator_ = {};
    for (const Slice& slice : integrated(tracks_of({.power = 0}), 0.1).slices)
      sigmas += slice.taps[hal::kPromptTap] * std::sqrt(slice.looks);
  }
  EXPECT_NEAR(sigmas / std::sqrt(kEpochs * kSatellites), 0, 3);
}

TEST_F(Coherent, AWrongTimeLeavesPlainBlocksInTheFirstWindow) {
  const std::vector<BlockSeries> tracks = tracks_of({.power = 1, .wrong = kSatellites});
  const Grid plain = slice_tracks(some_reference(), tracks);
  const Grid grid = integrated(tracks, 1);
  for (int s = 0; s < kSatellites; ++s) EXPECT_EQ(grid.slices[s].taps, plain.slices[s].taps);
}

TEST_F(Coherent, WrongBitsCostAFaintSignalLittlePowerAndMoveNoPeak) {
  const Means means = means_of({.power = 0.12, .wrong = kSatellites});
  EXPECT_GT(means.power, 0.11);
  expect_true_noise(means);
}

TEST_F(Coherent, AStaleRecordIsDistrustedAfterOneWindowUntilItIsRenewed) {
  integrated({.power = 1, .wrong = 1});
  for (int epoch = 0; epoch < 5; ++epoch) {
    const Grid grid = decode_grid(encode_grid(integrated({.power = 1, .wrong = 1})), kEpoch).value_or(Grid{});
    EXPECT_NEAR(grid.slices.at(0).looks, kBlocks, 1);
    EXPECT_EQ(grid.slices.at(0).gain, 1);
    EXPECT_GT(grid.slices.at(1).looks, 10 * kBlocks);
  }
  for (int epoch = 0; epoch < 8; ++epoch) integrated({.power = 1});
  EXPECT_GT(integrated({.power = 1}).slices[0].looks, 10 * kBlocks);
}

TEST_F(Coherent, CarriersThatAWrongVelocityHasPartedKeepTheirPower) {
  EXPECT_NEAR(means_of({.power = 1, .offset_hz = 0, .spread_hz = 5}).power, 1, 0.1);
  integrator_ = {};
  for (const Slice& slice : integrated({.power = 2, .offset_hz = 0, .spread_hz = 5}).slices)
    EXPECT_GT(slice.taps[hal::kPromptTap], 1);
}

TEST(Parts, APlainPartKeepsItsShareBesideAnIntegratedOne) {
  const auto part = [](float blocks, float gain, float power, double to_s) {
    Grid grid{some_reference(), LockState::kFound, {}, blocks, {}};
    grid.slices.push_back({{gnss::System::kGps, 1}, Taps::Constant(power), {}, 0.2F, 0, blocks * gain, gain});
    grid.to_s = to_s;
    return grid;
  };
  Grid sum = part(20, 20, 1, 0.4);
  ASSERT_TRUE(add_part(sum, part(20, 1, 0, 0.8)));
  const Slice& slice = sum.slices[0];
  EXPECT_FLOAT_EQ(slice.taps[hal::kPromptTap], 0.5F);
  EXPECT_NEAR((1 + slice.gain) / slice.looks, (21.0 / 400 + 2.0 / 20) / 4, 1e-6);
}

// Its noise is nearly exponential, and passes 5.5 deviations in one image of 150.
TEST(HiddenSatellite, BesideSteadyCarriersHasNoSurePeak) {
  int high = 0;
  for (unsigned trial = 0; trial < 400; ++trial) {
    Cluster cluster(trial, some_sky(12));
    cluster.knows_bits = true;
    cluster.hidden = 6;
    cluster.add(0.4);
    for (const JointImage& image : join(cluster.all(), cluster.hidden).images) {
      high += image.power > kSureDeflection * image.noise_sigma ? 1 : 0;
      EXPECT_FALSE(image.is_sure);
    }
  }
  EXPECT_GT(high, 4);
}

TEST(LagKernels, MatchTheirDefinitionsOnEveryInstructionSet) {
  const auto value = [](int block) { return std::polar(1 + block / 50.0, 0.1 * block * block); };
  Series series;
  for (int b = 0; b < kMostBlocks; ++b)
    series.set(b, static_cast<float>(value(b).real()), static_cast<float>(value(b).imag()));
  const Row rad = Row::LinSpaced(0, kLags - 1) * static_cast<float>(2 * kPi * gnss::kBitS * kStepHz);
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    const ComplexRow sums = autocorrelate(series, 20, kMostBlocks);
    const ComplexRow spectrum = transform(sums);
    Row odds = rad;
    exponentiate({odds.data(), kLags}, 12);
    for (int d = 0; d < kLags; ++d) {
      std::complex<double> sum;
      for (int b = std::max(d, 20); b < kMostBlocks; ++b) sum += std::conj(value(b - d)) * value(b);
      EXPECT_LT(std::abs(sum - std::complex<double>(sums.re[d], sums.im[d])), 1e-4);
      EXPECT_NEAR(spectrum.re[d], (sums.re * (rad * d).cos()).sum(), 1e-2);
      EXPECT_NEAR(spectrum.im[d], (sums.im * (rad * d).sin()).sum(), 1e-2);
      EXPECT_NEAR(std::log(odds[d]), rad[d] - 12, 1e-3);
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(Filter, IsTheMeanOfTheExactOneAtEachLag) {
  constexpr int kCount = 30;
  constexpr float kLevel = 2;
  const Eigen::MatrixXd unit = Eigen::MatrixXd::Identity(kCount, kCount);
  for (const Fading fading : {kSteady, kWalking, kUnsteady}) {
    const Eigen::MatrixXd covariance =
        unit + Eigen::MatrixXd::NullaryExpr(kCount, kCount, [&](auto a, auto b) {
          return double{kLevel} * correlation_of(fading)[std::abs(a - b)];
        });
    const Eigen::LLT<Eigen::MatrixXd> root(covariance);
    const Eigen::MatrixXd exact = unit - root.solve(unit);
    const Filter filter(fading, kLevel, kCount);
    for (int lag = 0; lag < kCount; ++lag) EXPECT_NEAR(filter.lags[lag], exact.diagonal(lag).mean(), 1e-4);
    EXPECT_NEAR(filter.log_volume, 2 * root.matrixLLT().diagonal().array().log().mean(), 1e-4);
  }
}

}  // namespace
}  // namespace canopy::device
