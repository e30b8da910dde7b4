#include <gtest/gtest.h>

#include "crowd.h"

namespace canopy::coherent {
namespace {

struct Means {
  double power = 0;
  double looks = 0;
  double empty = 0;   // of the tap without signal, in its stated standard deviations
  double empty2 = 0;  // its square
};

Means integrate_many(const Looks& peers, const Looks& own, int epochs = 12) {
  constexpr int kDevices = 25;
  Crowd crowd(1);
  Means sum;
  const double share = 1.0 / (epochs * kDevices * kPrns.size());
  for (int epoch = 0; epoch < epochs; ++epoch, crowd.next_epoch()) {
    const PooledBits pooled = pool_bits(crowd.sheets(40, peers), kPrns);
    for (int i = 0; i < kDevices; ++i) {
      for (const Power& power : integrate(crowd.device(own), 1.2, pooled).powers) {
        sum.power += share * power.taps[hal::kPromptTap];
        sum.looks += share * power.looks;
        sum.empty += share * power.taps[kEmptyTap] * std::sqrt(power.looks);
        sum.empty2 += share * square(power.taps[kEmptyTap]) * power.looks;
      }
    }
  }
  return sum;
}

double mean_agreement(int sound, const Looks& others, int other_count) {
  constexpr int kEpochs = 8;
  Crowd crowd(2);
  double sum = 0;
  for (int epoch = 0; epoch < kEpochs; ++epoch, crowd.next_epoch()) {
    std::vector<Sheet> sheets = crowd.sheets(sound);
    for (Sheet& sheet : crowd.sheets(other_count, others)) sheets.push_back(std::move(sheet));
    sum += crowd.agreement(pool_bits(sheets, kPrns));
  }
  return sum / kEpochs;
}

TEST(Pool, ManyReadTheBitsThatAFewCannot) {
  EXPECT_LT(mean_agreement(5, {}, 0), 0.15);
  EXPECT_GT(mean_agreement(40, {}, 0), 0.8);
}

TEST(Pool, PeersWithTheWrongTimeOrFrequencyDoLittleHarm) {
  EXPECT_GT(mean_agreement(40, {.late_bits = 5}, 4), 0.75);
  EXPECT_GT(mean_agreement(40, {.offset_sigma_hz = 20}, 8), 0.75);
}

TEST(Integrate, PooledBitsKeepThePowerAndCutTheNoise) {
  const Means means = integrate_many({}, {});
  EXPECT_NEAR(means.power, 0.15, 0.025);
  EXPECT_GT(means.looks, 5 * kBlocks);
}

TEST(Integrate, AWalkerIntegratesForLessTime) {
  const Means walker = integrate_many({}, {.scatter_hz = 2.5});
  EXPECT_LT(walker.looks, 0.75 * integrate_many({}, {}).looks);
  EXPECT_GT(walker.looks, 1.5 * kBlocks);
  EXPECT_NEAR(walker.power, 0.15, 0.04);
}

TEST(Integrate, WrongBitsAreMostlyLeftAlone) {
  const Means means = integrate_many({.late_bits = 5}, {});
  EXPECT_LT(means.looks, 1.6 * kBlocks);
  EXPECT_GT(means.power, 0.11);
}

TEST(Integrate, NoiseHasZeroMeanAndTheStatedVarianceWhateverTheBits) {
  for (const Looks& peers : {Looks{}, Looks{.power = 0}, Looks{.level = 1.5F, .power = 0}}) {
    const Means means = integrate_many(peers, {});
    EXPECT_NEAR(means.empty, 0, 0.07);
    EXPECT_NEAR(means.empty2, 1, 0.15);
  }
}

// Each device's bits come from all the others' noise, as when a cluster enters a tunnel. A peak here would
// seem to confirm wherever the devices were looking.
TEST(Integrate, AClusterWithoutSignalMakesNoPeakOfItsOwnNoise) {
  constexpr int kDevices = 16;
  constexpr int kEpochs = 40;
  Crowd crowd(3);
  double sum = 0;
  double squares = 0;
  for (int epoch = 0; epoch < kEpochs; ++epoch) {
    std::vector<std::vector<Series>> devices(kDevices);
    std::vector<Sheet> sheets;
    sheets.reserve(kDevices);
    for (auto& own : devices) sheets.push_back(Crowd::sent(own = crowd.device({.level = 0.25F, .power = 0})));
    std::array<double, kPrns.size()> image{};
    std::array<double, kPrns.size()> variance{};
    for (const auto& own : devices) {
      const auto powers = integrate(own, 1.2, pool_bits(std::span(sheets).subspan(1), kPrns)).powers;
      std::rotate(sheets.begin(), sheets.begin() + 1, sheets.end());
      for (std::size_t s = 0; s < kPrns.size(); ++s) {
        const double weight = powers[s].looks / (1 + 0.25 * powers[s].gain);
        image[s] += weight * powers[s].taps[hal::kPromptTap];
        variance[s] += square(weight) / powers[s].looks;
      }
    }
    for (std::size_t s = 0; s < kPrns.size(); ++s) {
      sum += image[s] / std::sqrt(variance[s]);
      squares += square(image[s]) / variance[s];
    }
  }
  EXPECT_NEAR(sum / (kEpochs * kPrns.size()), 0, 0.2);
  EXPECT_NEAR(squares / (kEpochs * kPrns.size()), 1, 0.25);
}

TEST(Integrate, WithoutSheetsItIsThePlainMeanPower) {
  const std::vector<Series> own = Crowd(4).device();
  const Power power = integrate(own, 1.2, {}).powers.at(0);
  double plain = 0;
  for (const Block& block : own[0].blocks) plain += (std::norm(block.taps[hal::kPromptTap]) - 1) / kBlocks;
  EXPECT_NEAR(power.taps[hal::kPromptTap], plain, 1e-5);
  EXPECT_NEAR(power.looks, kBlocks, 1e-3);
  EXPECT_NEAR(power.gain, 1, 1e-3);
}

TEST(Integrate, LostSamplesCountForNothing) {
  Crowd crowd(5);
  const PooledBits pooled = pool_bits(crowd.sheets(40), kPrns);
  std::vector<Series> own = crowd.device();
  for (Block& block : own[0].blocks) block = {block.bit, 0, {}};
  for (Block& block : std::span(own[1].blocks).first(14)) block = {block.bit, 0, {}};
  const std::vector<Power> powers = integrate(own, 1.2, pooled).powers;
  EXPECT_EQ(powers[0].looks, 0);
  EXPECT_TRUE(powers[0].taps.isZero());
  EXPECT_TRUE(powers[1].taps.allFinite());
  EXPECT_LT(powers[1].looks, 0.7 * powers[2].looks);
}

}  // namespace
}  // namespace canopy::coherent
