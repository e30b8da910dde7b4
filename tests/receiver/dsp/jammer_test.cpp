#include <gtest/gtest.h>

#include "dsp/conditioning/jammer_filter.h"
#include "measure.h"

namespace canopy::synthetic {
namespace {

constexpr int kMs = hal::kSamplesPerMs;
constexpr hal::Replica kTruth{.prn = 12, .code_phase_chips = 400.2, .doppler_hz = 2100};

Wave sky(int ms) {
  Wave wave = noise(ms * kMs, 1);
  add_satellite(wave, kTruth, 42);
  return wave;
}

// The power of the filter's output at one frequency over these frames, against that of white noise.
double line_power(dsp::JammerFilter& filter, double frequency_hz, int from_ms) {
  std::complex<double> sum = 0;
  double power = 0;
  for (std::int64_t ms = from_ms; ms < filter.end_frame(); ++ms) {
    std::int64_t n = ms * kMs;
    for (const hal::Sample sample : filter.frame(ms)) {
      const std::complex<double> value(sample.i, sample.q);
      sum += value * turn(-frequency_hz * n++ / hal::kSampleRateHz);
      power += std::norm(value);
    }
  }
  return std::norm(sum) / power;
}

TEST(Jammer, CostsLittleAtAnyPowerAndOffset) {
  const Wave clear = sky(101);
  Recording unjammed(clear);
  const double cn0_dbhz = measured_cn0_dbhz(unjammed, kTruth);
  for (const double jn_db : {-12.0, 0.0, 15.0, 30.0}) {
    for (const double offset_hz : {0.0, 2100.0, -151500.0, 1.0203e6}) {
      Wave wave = clear;
      add_tone(wave, jn_db, offset_hz);
      Recording recording(wave);
      // At 30 dB the noise is half a step of the converter, whose rounding then costs 1.2 dB.
      EXPECT_NEAR(measured_cn0_dbhz(recording, kTruth), cn0_dbhz, jn_db < 30 ? 0.3 : 1.6)
          << jn_db << " " << offset_hz;
      dsp::JammerFilter filter(recording);
      EXPECT_LT(line_power(filter, offset_hz, 0), 3) << jn_db << " " << offset_hz;
    }
  }
}

TEST(Jammer, TwoAtOnce) {
  const Wave clear = sky(101);
  for (const double apart_hz : {0.0, 20.0, 130.0, 250.0, 520.0, 700.0, 1400.0, 2500.0, 12e3, 300e3}) {
    Wave wave = clear;
    add_tone(wave, 20, 5400);
    add_tone(wave, 17, 5400 + apart_hz);
    Recording recording(wave);
    EXPECT_NEAR(measured_cn0_dbhz(recording, kTruth), 42, 0.7) << apart_hz;
    dsp::JammerFilter filter(recording);
    EXPECT_LT(line_power(filter, 5400, 0), 3) << apart_hz;
    EXPECT_LT(line_power(filter, 5400 + apart_hz, 0), 3) << apart_hz;
  }
}

// These are too close to be told apart at once, and too far apart to share an envelope.
TEST(Jammer, TwoAtTheWorstSpacingsCostUnderTwoDecibels) {
  for (const double apart_hz : {330.0, 380.0, 440.0, 1000.0}) {
    Wave wave = sky(101);
    add_tone(wave, 20, 5400);
    add_tone(wave, 17, 5400 + apart_hz);
    Recording recording(wave);
    EXPECT_NEAR(measured_cn0_dbhz(recording, kTruth), 42, 2) << apart_hz;
  }
}

TEST(Jammer, AWeakOneIsFoundWithinASecond) {
  Wave wave = noise(1400 * kMs, 2);
  add_tone(wave, -25, 41300);
  Recording recording(wave);
  dsp::JammerFilter filter(recording);
  for (std::int64_t ms = 0; ms < filter.end_frame() - 400; ++ms) filter.frame(ms);
  EXPECT_LT(line_power(filter, 41300, 1000), 3);
}

TEST(Jammer, IsTakenUpAndDroppedAgain) {
  Wave wave = noise(500 * kMs, 3);
  add_tone(wave, 10, -9100, 50 * kMs);
  for (std::size_t n = 150 * kMs; n < wave.size(); ++n)
    wave[n] -= std::sqrt(10) * turn(n * -9100.0 / hal::kSampleRateHz);
  Recording recording(wave);
  dsp::JammerFilter filter(recording);
  filter.end_frame();
  EXPECT_EQ(filter.frame(49).data(), recording.frame(49).data());
  filter.frame(66);
  EXPECT_EQ(filter.tones(), 1);
  EXPECT_EQ(filter.frame(499).data(), recording.frame(499).data());
  EXPECT_EQ(filter.tones(), 0);
}

TEST(Jammer, LeavesTheFloorRight) {
  Wave wave = noise(200 * kMs, 4);
  add_tone(wave, 25, 77777);
  Recording recording(wave);
  EXPECT_NEAR(noise_floor(recording, 8000), 1, 0.015);
}

}  // namespace
}  // namespace canopy::synthetic
