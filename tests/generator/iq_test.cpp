#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <cstring>

#include "generator/noise.h"
#include "support.h"

namespace canopy::generator {
namespace {

using Value = std::complex<double>;
constexpr int kRateHz = 2'048'000;

Value turn(double cycles) { return std::polar(1.0, 2 * kPi * cycles); }

// The code from its Fourier series, up to half the sample rate.
class PlainCode {
 public:
  PlainCode(int prn, int samples_per_period) {
    const auto& chips = gnss::ca_code(prn);
    for (int line = 0; 2 * line < samples_per_period; ++line) {
      const double angle = kPi * line / gnss::kCodeChips;
      Value sum;
      for (int k = 0; k < gnss::kCodeChips; ++k)
        sum += double(chips[k]) * turn(-line * (k + 0.5) / gnss::kCodeChips);
      lines_.push_back(sum * (line == 0 ? 1 : 2 * std::sin(angle) / angle) / double(gnss::kCodeChips));
    }
  }
  double at(double chips) const {
    const Value step = turn(chips / gnss::kCodeChips);
    Value sum;
    for (auto line = lines_.rbegin(); line != lines_.rend(); ++line) sum = sum * step + *line;
    return sum.real();
  }

 private:
  std::vector<Value> lines_;
};

// The first `frames` of a steady channel's one satellite, sample by sample, in double precision.
std::vector<Value> plain_signal(const Arrival& arrival, int rate_hz, int frames) {
  const PlainCode code(arrival.prn, rate_hz / 1000);
  std::vector<Value> signal(rate_hz / 1000 * frames);
  for (std::size_t k = 0; k < signal.size(); ++k) {
    const double time_s = static_cast<double>(k) / rate_hz;
    const double chips = arrival.chips_at(time_s);
    const double bit = static_cast<int>(chips / kChipsPerBit) % 2 == 0 ? 1 : -1;
    for (const Ray& ray : arrival.rays) {
      if (ray.carrier.amplitude == 0) continue;
      signal[k] += bit * ray.carrier.amplitude * code.at(chips - ray.delay_chips) *
                   turn(ray.carrier.cycles + ray.carrier.frequency_hz * time_s);
    }
  }
  return signal;
}

IqGenerator steady_generator(const Slot& slot, int rate_hz) {
  return {std::make_unique<SteadyChannel>(slot, rate_hz), world::Key(7)};
}

std::vector<Value> generate(IqGenerator generator, std::int64_t first, int frames) {
  std::vector<hal::Sample> frame(generator.samples_per_frame());
  std::vector<Value> samples;
  for (int k = 0; k < frames; ++k) {
    EXPECT_TRUE(generator.fill(first + k, frame));
    for (const hal::Sample sample : frame) samples.emplace_back(sample.i, sample.q);
  }
  return samples;
}

// The samples as gain * signal + rest.
struct Split {
  Value gain;
  double signal_power = 0;  // before the gain
  double rest_power = 0;
};

Split split(std::span<const Value> samples, std::span<const Value> signal) {
  const auto count = static_cast<double>(samples.size());
  Split result;
  for (const Value& value : signal) result.signal_power += std::norm(value) / count;
  for (std::size_t k = 0; k < samples.size(); ++k) result.gain += samples[k] * std::conj(signal[k]);
  result.gain /= result.signal_power * count;
  for (std::size_t k = 0; k < samples.size(); ++k) {
    result.rest_power += std::norm(samples[k] - result.gain * signal[k]) / count;
  }
  return result;
}

Arrival with_echoes(double cn0_dbhz) {
  Arrival arrival = clean_arrival(19, cn0_dbhz, 12345.678, -4321);
  const double amplitude = arrival.rays[0].carrier.amplitude / 2;
  for (int k = 0; k < kRays; ++k) arrival.rays[k] = {{amplitude, 0.13 * k, -4321.0 + 2 * k}, 0.01 + 0.21 * k};
  return arrival;
}

TEST(Iq, FollowsThePlainWaveform) {
  for (const int rate_hz : {kRateHz, 2'600'000, 4'001'000}) {
    // Thermal noise is some 50 dB down, so what is left is the generator's own error. Most of that is from
    // the bit edge, which can be 16 samples off.
    const Arrival arrival = with_echoes(115);
    const Split found = split(generate(steady_generator({.arrivals = {arrival}}, rate_hz), 0, 10),
                              plain_signal(arrival, rate_hz, 10));
    EXPECT_NEAR(std::arg(found.gain), 0, 0.01) << rate_hz;
    EXPECT_LT(to_db(found.rest_power / (std::norm(found.gain) * found.signal_power)), -23) << rate_hz;
  }
}

// The generator's noise depends on the key alone, so taking away a run without the satellite leaves the
// signal and rounding. Each is measured apart, and no estimator of the device's is involved.
TEST(Iq, CarrierToNoiseRatioIsCalibrated) {
  constexpr int kFrames = 60;
  for (const int rate_hz : {kRateHz, 2'600'000}) {
    const std::vector<Value> noise = generate(steady_generator({}, rate_hz), 0, kFrames);
    const std::vector<Value> signal = plain_signal(clean_arrival(5, 0, 777.7, 2500), rate_hz, kFrames);
    for (const double cn0_dbhz : {10.0, 20.0, 30.0, 45.0}) {
      const Slot slot{.arrivals = {clean_arrival(5, cn0_dbhz, 777.7, 2500)}};
      std::vector<Value> samples = generate(steady_generator(slot, rate_hz), 0, kFrames);
      const double density = split(samples, signal).rest_power / rate_hz;
      const Value noise_gain = split(samples, noise).gain;
      for (std::size_t k = 0; k < samples.size(); ++k) samples[k] -= noise_gain * noise[k];
      EXPECT_NEAR(to_db(std::norm(split(samples, signal).gain) / density), cn0_dbhz, 0.25) << rate_hz;
    }
  }
}

TEST(Iq, NoiseIsWhiteAndNormal) {
  const std::vector<Value> samples = generate(steady_generator({}, kRateHz), 0, 500);
  Moments parts;
  for (const Value& sample : samples) {
    parts.add(sample.real() / hal::kSampleRms);
    parts.add(sample.imag() / hal::kSampleRms);
  }
  EXPECT_NEAR(parts.mean(), 0, 0.003);
  EXPECT_NEAR(parts.variance(), 1, 0.005);
  EXPECT_NEAR(parts.raw(4), 3, 0.03);
  for (const std::size_t lag : {0, 1, 2, 4, 32, 64, 256, 2048, 10240}) {
    Value plain;
    Value conjugate;
    for (std::size_t k = lag; k < samples.size(); ++k) {
      plain += samples[k] * samples[k - lag];
      conjugate += samples[k] * std::conj(samples[k - lag]);
    }
    const double sigma = 2 * square(hal::kSampleRms) * std::sqrt(samples.size());
    EXPECT_LT(std::abs(plain), 4 * sigma) << lag;
    EXPECT_TRUE(lag == 0 || std::abs(conjugate) < 4 * sigma) << lag;
  }
}

TEST(Iq, GainControlHoldsAJammerAtItsRatioToTheNoise) {
  for (const double jn_db : {-10.0, 10.0, 25.0}) {
    const Wave jammer{std::sqrt(kRateHz * std::pow(10, jn_db / 10)), 0.2, -310'123};
    const std::vector<Value> samples = generate(steady_generator({.jammers = {jammer}}, kRateHz), 0, 40);
    std::vector<Value> tone(samples.size());
    for (std::size_t k = 0; k < tone.size(); ++k) tone[k] = turn(0.2 + jammer.frequency_hz * k / kRateHz);
    const Split found = split(samples, tone);
    constexpr double kRoundingPower = 1.0 / 6;
    EXPECT_NEAR(to_db(std::norm(found.gain) / (found.rest_power - kRoundingPower)), jn_db, 0.2);
    EXPECT_NEAR(std::sqrt((std::norm(found.gain) + found.rest_power) / 2), hal::kSampleRms, 0.2);
  }
}

TEST(Iq, EveryInstructionSetGivesTheSameSamples) {
  const Slot slot{.arrivals = {with_echoes(60), clean_arrival(3, 20, 5, 100)}};
  const std::vector<Value> best = generate(steady_generator(slot, 2'600'000), 0, 25);
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    EXPECT_TRUE(generate(steady_generator(slot, 2'600'000), 0, 25) == best) << hwy::TargetName(target);
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(Iq, FramesDoNotDependOnWhatWasMadeBefore) {
  const world::World world(venue(2));
  const std::int64_t first = slot_at(world.device(1), 9.5) * kMsPerSlot;
  const std::vector<Value> all = generate(IqGenerator(world, 1), first, 1100);
  const std::vector<Value> last = generate(IqGenerator(world, 1), first + 1093, 7);
  EXPECT_TRUE(std::equal(last.rbegin(), last.rend(), all.rbegin()));
}

TEST(Iq, DropsTheFramesOfASampleGap) {
  const world::World world(venue(1, always("sample_gap", "gap_ms = 150")));
  IqGenerator generator(world, 1);
  const std::int64_t first = world.device(1).oscillator().local_ns(3) / kNsPerMs;
  std::vector<hal::Sample> frame(generator.samples_per_frame());
  int dropped = 0;
  for (int k = 0; k < 2000; ++k) dropped += generator.fill(first + k, frame) ? 0 : 1;
  EXPECT_NEAR(dropped, 300, 2);
}

TEST(Iq, RefusesARateThatItCannotMake) {
  EXPECT_THROW(steady_generator({}, 2'048'001), InputError);
  EXPECT_THROW(steady_generator({}, 1'000'000), InputError);
}

TEST(Noise, IsNormalOnEveryInstructionSet) {
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    std::vector<float> values(1 << 19);
    fill_normal(world::Key(3), values);
    Moments moments;
    for (const float value : values) moments.add(value);
    EXPECT_NEAR(moments.mean(), 0, 0.005) << hwy::TargetName(target);
    EXPECT_NEAR(moments.variance(), 1, 0.007) << hwy::TargetName(target);
    EXPECT_NEAR(moments.raw(4), 3, 0.05) << hwy::TargetName(target);
    // 1415 are expected.
    EXPECT_NEAR(std::ranges::count_if(values, [](float value) { return std::abs(value) > 3; }), 1415, 130);
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace canopy::generator
