#include "dsp/conditioning/resampler.h"

#include <gtest/gtest.h>

#include "measure.h"

namespace canopy::synthetic {
namespace {

// The mean output, over the tone that should have come out.
std::complex<double> response(double rate_hz, double frequency_hz) {
  const dsp::Polyphase filter(rate_hz);
  std::vector<std::complex<float>> in(static_cast<int>(filter.step() * 200) + 2 * filter.reach() + 2);
  for (std::size_t n = 0; n < in.size(); ++n) in[n] = turn(n * frequency_hz / rate_hz);
  std::vector<std::complex<float>> out(200);
  const double first = filter.reach() + 0.37;
  filter.resample(in, first, out);
  std::complex<double> sum = 0;
  for (int k = 0; k < 200; ++k)
    sum += std::complex<double>(out[k]) / turn((first + k * filter.step()) * frequency_hz / rate_hz);
  return sum / 200.0;
}

TEST(Polyphase, PassesTheBandWithoutDelayAndStopsAliases) {
  for (const double rate_hz : {2e6, 2.6e6, 5714285.7, 16.368e6, 25e6}) {
    for (const double frequency_hz : {0.0, 3e5, -6.5e5}) {
      EXPECT_LT(std::abs(response(rate_hz, frequency_hz) - 1.0), 2e-3) << rate_hz << " " << frequency_hz;
    }
    if (rate_hz > 3e6) {
      EXPECT_LT(std::abs(response(rate_hz, 1.4e6)), 2e-3) << rate_hz;
    }
  }
}

TEST(Polyphase, RefusesBadRatesAndShortInput) {
  EXPECT_THROW(dsp::Polyphase(5e5), InputError);
  EXPECT_THROW(dsp::Polyphase(std::nan("")), InputError);
  const std::vector<std::complex<float>> in(100);
  std::vector<std::complex<float>> out(50);
  EXPECT_THROW(dsp::Polyphase(4e6).resample(in, 20, out), std::out_of_range);
}

TEST(Resampler, KeepsTheCodePhase) {
  constexpr hal::Replica kTruth{.prn = 19, .code_phase_chips = 17.3, .doppler_hz = 3210};
  for (const int frame_size : {2046, 2600, 4000, 25000}) {
    Wave wave = noise(23 * frame_size, 1);
    add_satellite(wave, kTruth, 95, frame_size * 1000.0);
    Recording recording(wave, frame_size);
    dsp::SampleCorrelator correlator(recording);
    EXPECT_NEAR(code_offset_m(correlate_one(correlator, from_sample(kTruth, 2500)), kTruth.prn), 0, 0.3)
        << frame_size;
  }
}

TEST(Resampler, LosesWhatTheSourceLost) {
  Recording recording(noise(10 * 4000, 2), 4000);
  recording.lost = {4};
  dsp::Resampler resampler(recording, hal::Band::kNarrow);
  EXPECT_EQ(resampler.end_frame(), 9);
  EXPECT_EQ(resampler.frame(3).size(), hal::kSamplesPerMs);
  EXPECT_TRUE(resampler.frame(4).empty());
  EXPECT_TRUE(resampler.frame(9).empty());
}

}  // namespace
}  // namespace canopy::synthetic
