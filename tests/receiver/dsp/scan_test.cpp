// The scans' 16-bit arithmetic, against the same sums in double precision.
#include <fmt/format.h>

#include "dsp/code_scanner.h"
#include "instruction_sets.h"
#include "measure.h"

namespace canopy::synthetic {
namespace {

constexpr int kMs = hal::kSamplesPerMs;
constexpr hal::Replica kTruth{.prn = 7, .code_phase_chips = 1022.61, .doppler_hz = -6543.2};

// The power at every lag, over its mean. It ignores the code's slip within the block, as a fold must.
Eigen::ArrayXd plain_scan(const Recording& recording, const hal::Replica& replica) {
  Wave folded(kMs);
  double centre = 0;
  int samples = 0;
  for (int n = 0; n < hal::kSamplesPerBlock; ++n) {
    if (recording.lost.contains((replica.first_sample + n) / kMs)) continue;
    const hal::Sample sample = recording.samples[replica.first_sample + n];
    folded[n % kMs] +=
        std::complex<double>(sample.i, sample.q) * turn(-n * replica.doppler_hz / hal::kSampleRateHz);
    centre += (n - centre) / ++samples;
  }
  Wave code(kMs);
  for (int n = 0; n < kMs; ++n) {
    code[n] = SmoothCode::of(replica.prn)(
        replica.code_phase_chips + (n + centre * replica.doppler_hz / gnss::kCarrierHz) * hal::kLagChips);
  }
  Eigen::FFT<double> fft;
  Wave spectrum;
  Wave lines;
  fft.fwd(spectrum, folded);
  fft.fwd(lines, code);
  for (int k = 0; k < kMs; ++k) spectrum[k] *= std::conj(lines[k]);
  fft.fwd(folded, spectrum);
  const Eigen::ArrayXd powers = Eigen::ArrayXcd::Map(folded.data(), kMs).abs2();
  return powers / powers.mean();
}

Eigen::ArrayXd quick_scan(dsp::CodeScanner& scanner, const hal::Replica& replica) {
  hal::LagProfile profile{};
  scanner.scan({&replica, 1}, profile);
  return Eigen::ArrayXf::Map(profile.data(), kMs).cast<double>();
}

// Powers correlate by the square of their amplitudes' correlation, which is the share of the SNR that is
// left.
double loss_db(Eigen::ArrayXd plain, Eigen::ArrayXd quick) {
  plain -= plain.mean();
  quick -= quick.mean();
  return -10 * std::log10(plain.matrix().normalized().dot(quick.matrix().normalized()));
}

// The mean loss over blocks at many edges, code phases and carriers. Each is scanned at `teeth` carriers.
double mean_loss_db(Recording& recording, int teeth = 1) {
  constexpr int kBlocks = 6;
  dsp::CodeScanner scanner(recording);
  double sum = 0;
  for (int block = 0; block < kBlocks; ++block) {
    hal::Replica replica = from_sample(kTruth, 555 * block);
    replica.code_phase_chips += 100.3 * block;
    replica.doppler_hz += 2741.0 * (block - 1) * block;
    for (int tooth = 0; tooth < teeth; ++tooth) {
      sum += loss_db(plain_scan(recording, replica), quick_scan(scanner, replica));
      replica.doppler_hz += (block % 2 == 0 ? 1000 : -2000);
      ++replica.first_sample;
    }
  }
  fmt::print("loss {:.3f} dB\n", sum / kBlocks / teeth);
  return sum / kBlocks / teeth;
}

TEST_P(EachInstructionSet, ScansLoseLittleAloneAndInACombAndBesideGaps) {
  Recording recording(noise(23 * kMs, 1));
  EXPECT_LT(mean_loss_db(recording), 0.01);
  EXPECT_LT(mean_loss_db(recording, 3), 0.01);
  recording.lost = {0, 7, 8, 20};
  EXPECT_LT(mean_loss_db(recording), 0.01);
}

// From a signal that is a twentieth of the noise to one that has no noise beside it.
TEST_P(EachInstructionSet, ScansOfStrongSignalsDoNotOverflow) {
  for (const double cn0_dbhz : {50.0, 65.0, 110.0}) {
    Wave wave = noise(23 * kMs, 2);
    add_satellite(wave, kTruth, cn0_dbhz);
    Recording recording(wave);
    dsp::CodeScanner scanner(recording);
    const hal::Replica replica = from_sample(kTruth, 777);
    const Eigen::ArrayXd plain = plain_scan(recording, replica);
    const Eigen::ArrayXd quick = quick_scan(scanner, replica) + 1;
    EXPECT_LT((plain / plain[0] - quick / quick[0]).abs().maxCoeff(), 0.05) << cn0_dbhz;
    EXPECT_GT(quick[0], 1000) << cn0_dbhz;
  }
}

// Jammers 20 dB over the noise reach the scanner if the jammer filter cannot cancel them.
TEST(Scan, LosesLittleUnderJammersAndAtAnyGain) {
  const Wave clean = noise(23 * kMs, 3);
  const auto loss_under = [&](const auto& change) {
    Wave wave = clean;
    for (int n = 0; n < std::ssize(wave); ++n) wave[n] = change(wave[n], n / hal::kSampleRateHz);
    Recording recording(wave);
    return mean_loss_db(recording);
  };
  const auto tone = [](double hz) {
    return [hz](std::complex<double> value, double s) { return value + 10.0 * turn(hz * s); };
  };
  // A fold has nulls for most tones, and its rounded phasors fill them in.
  EXPECT_LT(loss_under(tone(kTruth.doppler_hz + 11'000)), 0.3);
  EXPECT_LT(loss_under([](auto value, double s) { return value + 10.0 * turn(9e5 * s + 2e6 * s * s); }),
            0.05);
  EXPECT_LT(loss_under([](auto value, double s) { return std::fmod(s, 1e-3) < 2e-5 ? 30.0 * value : value; }),
            0.01);
  for (const int gain : {-6, 8}) {
    Recording recording(clean);
    const auto level = [&](int x) {
      return static_cast<std::int8_t>(gain > 0 ? std::clamp(x * gain, -128, 127) : x / gain);
    };
    for (hal::Sample& sample : recording.samples) sample = {level(sample.i), level(sample.q)};
    EXPECT_LT(mean_loss_db(recording), 0.01) << gain;
  }
}

// At the levels of a recording's search for pilots.
TEST_P(EachInstructionSet, APilotsCorrelationLosesLittle) {
  for (const int frames : {8, 16}) {
    const int size = frames * kMs;
    const Wave signal = noise(size, 5);
    Wave product = noise(size, 6);
    std::vector<std::int16_t> re(size);
    std::vector<std::int16_t> im(size);
    std::vector<dsp::ShortFrame> code(frames);
    for (int n = 0; n < size; ++n) {
      re[n] = static_cast<std::int16_t>(1000 * signal[n].real());
      im[n] = static_cast<std::int16_t>(1000 * signal[n].imag());
      code[n / kMs].re[n % kMs] = static_cast<std::int16_t>(1050 * product[n].real());
      code[n / kMs].im[n % kMs] = static_cast<std::int16_t>(1050 * product[n].imag());
      product[n] *= signal[n];
    }
    Wave plain;
    Eigen::FFT<double>().fwd(plain, product);
    std::vector<dsp::ShortFrame> work(frames);
    dsp::spread_product(re.data(), im.data(), code, work);
    Eigen::ArrayXd quick(size);
    for (int frame = 0; frame < frames; ++frame) {
      dsp::FloatFrame phasors;
      dsp::ShortFrame twiddles;
      dsp::WrappedFrame lags;
      hal::LagProfile powers{};
      dsp::fill_phasors(0, -static_cast<double>(frame) / size, phasors);
      dsp::to_fractions(phasors, 1.0 / 16, twiddles);
      dsp::transform_product(work[frame], twiddles, lags);
      const float peak = dsp::add_larger_power({}, lags, powers);
      ASSERT_EQ(peak, std::ranges::max(powers));
      for (int k = 0; k < kMs; ++k) quick[k * frames + frame] = powers[k];
    }
    const double loss = loss_db(Eigen::ArrayXcd::Map(plain.data(), size).abs2(), quick);
    fmt::print("loss {:.3f} dB\n", loss);
    EXPECT_LT(loss, 0.15) << frames;
  }
}

TEST(Scan, KeepsASpectrumOnlyUntilNewSamplesAreTakenIn) {
  Recording recording(noise(23 * kMs, 4));
  dsp::SampleCorrelator correlator(recording);
  const auto scanned = [&] {
    hal::LagProfile profile{};
    correlator.scan({&kTruth, 1}, profile);
    return profile;
  };
  // The gap starts with the later frame of a pair, whose earlier one is then held already.
  for (int frame = 11; frame < 23; ++frame) recording.lost.insert(frame);
  correlator.end_sample();
  const hal::LagProfile first = scanned();
  recording.lost.clear();
  EXPECT_EQ(scanned(), first);
  correlator.end_sample();
  dsp::SampleCorrelator fresh(recording);
  fresh.end_sample();
  hal::LagProfile whole{};
  fresh.scan({&kTruth, 1}, whole);
  EXPECT_NE(whole, first);
  EXPECT_EQ(scanned(), whole);
}

}  // namespace
}  // namespace canopy::synthetic
