// Pooling adds up errors in the noise floor, so these hold it tightly. A floor read from n blocks has a
// sampling error of about 0.3 / sqrt(n).
#include <gtest/gtest.h>

#include <numeric>

#include "measure.h"

namespace canopy::synthetic {
namespace {

constexpr int kMs = hal::kSamplesPerMs;

double floor_of(const Wave& wave, int blocks = 8000) {
  Recording recording(wave);
  return noise_floor(recording, blocks);
}

TEST(NoiseFloor, WhiteNoise) { EXPECT_NEAR(floor_of(noise(400 * kMs, 1), 80000), 1, 0.003); }

TEST(NoiseFloor, NarrowAndLopsidedFrontEndFilters) {
  const Wave white = noise(200 * kMs, 2);
  for (const std::complex<double> echo : {std::complex(0.5, 0.0), {1.0, 0.0}, {-0.3, 0.0}, {0.2, 0.4}}) {
    Wave wave = white;
    for (std::size_t n = 2; n < wave.size(); ++n) wave[n] += echo * white[n - 1] - 0.2 * echo * white[n - 2];
    EXPECT_NEAR(floor_of(wave), 1, 0.015) << echo;
  }
}

TEST(NoiseFloor, GainStepsAndGaps) {
  Wave wave = noise(200 * kMs, 3);
  for (std::size_t n = 0; n < wave.size(); ++n) wave[n] *= n / 7001 % 3 == 0 ? 4 : 1;
  Recording recording(wave);
  for (int ms = 0; ms < 200; ++ms) {
    if (ms % 23 < 7) recording.lost.insert(ms);
  }
  EXPECT_NEAR(noise_floor(recording, 8000), 1, 0.015);
}

TEST(NoiseFloor, BesideStrongSatellites) {
  Wave wave = noise(200 * kMs, 4);
  for (int prn = 20; prn < 24; ++prn) {
    add_satellite(wave, {.prn = prn, .code_phase_chips = 31.0 * prn, .doppler_hz = 1234.0 * (prn - 22)}, 50);
  }
  EXPECT_NEAR(floor_of(wave), 1, 0.015);
}

TEST(NoiseFloor, Resampled) {
  for (const int frame_size : {2000, 2600, 10000}) {
    Recording recording(noise(100 * frame_size, 5), frame_size);
    EXPECT_NEAR(noise_floor(recording, 8000), 1, 0.015) << frame_size;
  }
}

TEST(NoiseFloor, ScanOfAnAbsentSatelliteHasZeroMeanAndUnitSpread) {
  constexpr int kBlocks = 16;
  Recording recording(noise(20 * kBlocks * kMs, 6));
  dsp::SampleCorrelator correlator(recording);
  correlator.end_sample();
  hal::LagProfile profile{};
  for (int block = 0; block < kBlocks; ++block) {
    const hal::Replica replica{.prn = 9, .first_sample = block * hal::kSamplesPerBlock, .doppler_hz = 700};
    correlator.scan({&replica, 1}, profile);
  }
  EXPECT_NEAR(std::reduce(profile.begin(), profile.end()) / kMs, 0, 0.01);
  EXPECT_NEAR(std::inner_product(profile.begin(), profile.end(), profile.begin(), 0.0) / kMs, kBlocks, 2);
}

}  // namespace
}  // namespace canopy::synthetic
