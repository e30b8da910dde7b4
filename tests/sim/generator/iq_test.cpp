#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <set>

#include "generator/noise.h"
#include "generator/phasor.h"
#include "support.h"

namespace canopy::generator {
namespace {

using Value = std::complex<double>;
constexpr int kRateHz = 2'048'000;
constexpr int kWideHz = 4'096'000;

Value turn(double cycles) { return std::polar(1.0, 2 * kPi * cycles); }

// A code from its Fourier series, up to half the sample rate. Each chip is taken as two halves.
class PlainCode {
 public:
  PlainCode(gnss::SatelliteId id, gnss::Component component, int samples_per_ms)
      : chips_(gnss::signal_of(id).code_chips) {
    const gnss::Code code = world::built_in_codes().primary(id, component);
    if (code.size() == 0) return;
    const double second_half = gnss::signal_of(id).modulation == gnss::Modulation::kBoc11 ? -1 : 1;
    for (int line = 0; 2 * line < samples_per_ms * gnss::signal_of(id).code_period_ms(); ++line) {
      const Value step = turn(-line / chips_);
      Value sum;
      for (int k = code.size() - 1; k >= 0; --k) sum = sum * step + double(code[k]);
      const double angle = kPi * line / chips_ / 2;
      const Value halves = turn(-line * 0.25 / chips_) + second_half * turn(-line * 0.75 / chips_);
      lines_.push_back(sum * halves * (line == 0 ? 0.5 : std::sin(angle) / angle) / chips_);
    }
  }
  double at(double chips) const {
    const Value step = turn(chips / chips_);
    Value sum;
    for (auto line = lines_.rbegin(); line != lines_.rend(); ++line) sum = sum * step + *line;
    return sum.real();
  }

 private:
  double chips_;
  std::vector<Value> lines_;
};

// Every `stride`th sample of the first `frames` of a steady channel's one satellite, in double precision, as
// the interface documents give it.
std::vector<Value> plain_signal(const Arrival& arrival, int rate_hz, int frames, int stride = 1) {
  const gnss::Signal& kind = gnss::signal_of(arrival.id);
  const PlainCode data(arrival.id, gnss::Component::kData, rate_hz / 1000);
  const PlainCode pilot(arrival.id, gnss::Component::kPilot, rate_hz / 1000);
  const gnss::Code secondary = world::built_in_codes().secondary(arrival.id);
  const Value data_gain =
      std::sqrt(kind.data_share) * std::array{Value(1), Value(-1), Value(0, -1)}[index_of(arrival.id.system)];
  std::vector<Value> signal;
  for (int k = 0; k < rate_hz / 1000 * frames; k += stride) {
    const double time_s = static_cast<double>(k) / rate_hz;
    const double chips = arrival.chips_at(time_s);
    const int symbol = static_cast<int>(chips / chips_per_symbol(arrival.id.system));
    Value& sample = signal.emplace_back();
    for (const Ray& ray : arrival.rays) {
      if (ray.carrier.amplitude == 0) continue;
      Value both = (symbol % 2 == 0 ? 1.0 : -1.0) * data_gain * data.at(chips - ray.delay_chips);
      if (kind.has_pilot())
        both += std::sqrt(kind.pilot_share) *
                (secondary[symbol % secondary.size()] * pilot.at(chips - ray.delay_chips));
      sample += both * ray.carrier.amplitude * turn(ray.carrier.cycles + ray.carrier.frequency_hz * time_s);
    }
  }
  return signal;
}

std::vector<Value> every(int stride, const std::vector<Value>& samples) {
  std::vector<Value> kept;
  for (std::size_t k = 0; k < samples.size(); k += stride) kept.push_back(samples[k]);
  return kept;
}

IqGenerator steady_generator(const Slot& slot, int rate_hz, double alias_share = kAliasShare) {
  return {std::make_unique<SteadyChannel>(slot, rate_hz), world::Key(7), alias_share};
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

Arrival with_echoes(gnss::SatelliteId id, double cn0_dbhz) {
  Arrival arrival = clean_arrival(id, cn0_dbhz, 12345.678, -4321);
  const double amplitude = arrival.rays[0].carrier.amplitude / 2;
  for (int k = 0; k < kRays; ++k) arrival.rays[k] = {{amplitude, 0.13 * k, -4321.0 + 2 * k}, 0.01 + 0.21 * k};
  return arrival;
}

TEST(Iq, FollowsThePlainWaveform) {
  for (const auto& [id, rate_hz] :
       std::vector<std::pair<gnss::SatelliteId, int>>{{gps(19), kRateHz},
                                                      {gps(19), 2'600'000},
                                                      {gps(19), 4'001'000},
                                                      {gps(19), 16'368'000},
                                                      {{gnss::System::kGalileo, 11}, 4'092'000},
                                                      {{gnss::System::kGalileo, 11}, kRateHz},
                                                      {{gnss::System::kBeidou, 23}, 4'096'000}}) {
    // Thermal noise is some 45 dB down, so what is left is the generator's own error.
    const Arrival arrival = with_echoes(id, 115);
    // The plain waveform costs a term for each line of the code, so the long ones are spot-checked.
    const int stride = rate_hz / 1000 * gnss::signal_of(id).code_period_ms() < 5000 ? 3 : 71;
    const Split found =
        split(every(stride, generate(steady_generator({.arrivals = {arrival}}, rate_hz), 0, 22)),
              plain_signal(arrival, rate_hz, 22, stride));
    SCOPED_TRACE(to_string(id) + " at " + std::to_string(rate_hz));
    EXPECT_NEAR(std::arg(found.gain), 0, 0.01);
    EXPECT_LT(to_db(found.rest_power / (std::norm(found.gain) * found.signal_power)), -23);
  }
}

// A run has the same thermal noise as one without a signal, to scale. So what is left of one generator's
// signal after the other's is aliases.
TEST(Iq, AWeakSignalOnFewCombsHasNoImageAtAnotherDopplerShift) {
  constexpr int kFrames = 200;
  constexpr int kSummed = 100;
  for (const gnss::System system : gnss::kSystems) {
    const auto samples_of = [&](double cn0_dbhz, double alias_share) {
      return generate(
          steady_generator({.arrivals = {with_echoes({system, 20}, cn0_dbhz)}}, kWideHz, alias_share), 0,
          kFrames);
    };
    const std::vector<Value> signal = samples_of(115, 0);
    // By 25 microseconds, the product with the signal, less the thermal noise. Each sum has a triangular
    // window, as a square one would fold the aliases from 46 kHz into the 10 that are looked at.
    const auto products = [&](double alias_share) {
      const std::vector<Value> samples = samples_of(22, alias_share);
      const std::vector<Value> noise = samples_of(-100, alias_share);
      std::vector<Value> sums(samples.size() / kSummed + 1);
      const Value noise_gain = split(samples, noise).gain;
      for (std::size_t k = 0; k < samples.size(); ++k) {
        const Value product = (samples[k] - noise_gain * noise[k]) * std::conj(signal[k]);
        const double late = static_cast<double>(k % kSummed) / kSummed;
        sums[k / kSummed] += (1 - late) * product;
        sums[k / kSummed + 1] += late * product;
      }
      return sums;
    };
    const auto at_hz = [&](const std::vector<Value>& sums, int offset_hz) {
      Value sum;
      for (auto each = sums.rbegin(); each != sums.rend(); ++each)
        sum = sum * turn(offset_hz * double{kSummed} / kWideHz) + *each;
      return sum;
    };
    const std::vector<Value> whole = products(0);
    const std::vector<Value> thinned = products(kAliasShare);
    ASSERT_NE(whole, thinned);
    for (int offset_hz = -10'000; offset_hz <= 10'000; offset_hz += 5) {
      ASSERT_LT(std::abs(at_hz(thinned, offset_hz) - at_hz(whole, offset_hz)),
                0.04 * std::abs(at_hz(whole, 0)) * sinc(offset_hz * double{kSummed} / kWideHz))
          << offset_hz;
    }
  }
}

TEST(Iq, AliasesLeaveTheTotalNoiseAsItIs) {
  const world::World world(venue(1, "cn0_dbhz = [28, 33]", kAllSystems));
  const std::int64_t first = slot_at(world.device(1), 9) * kMsPerSlot;
  const auto power = [&](double alias_share) {
    Moments moments;
    for (const Value& sample : generate(IqGenerator(world, 1, alias_share), first, 100))
      moments.add(std::norm(sample));
    return moments.mean();
  };
  EXPECT_NEAR(power(kAliasShare) / power(0), 1, 0.01);  // they are 4% of it
}

TEST(Combs, InterleaveEverySampleOnceWhateverTheirCount) {
  std::set<int> counts;
  for (int samples_per_frame = 2000; samples_per_frame <= 25000; ++samples_per_frame) {
    const Combs combs(samples_per_frame);
    if (!counts.insert(combs.count()).second) continue;
    std::vector<hal::Sample> by_comb(combs.room());
    std::vector<hal::Sample> by_time(combs.room());
    const auto label = [](int index) {
      return hal::Sample{static_cast<std::int8_t>(index), static_cast<std::int8_t>(index >> 8)};
    };
    for (const Combs::Run& run : combs.runs()) {
      for (int k = 0; k < run.chunks * kChunkSamples; ++k)
        by_comb[run.place + k] = label(run.first + k * combs.count());
    }
    combs.interleave(by_comb, by_time);
    for (int k = 0; k < samples_per_frame * kBurstFrames; ++k)
      ASSERT_TRUE(by_time[k].i == label(k).i && by_time[k].q == label(k).q) << combs.count();
  }
  EXPECT_GE(counts.size(), 6);
}

TEST(Combs, AreManyAtTheUsualRates) {
  for (const int usual : {2000, 2046, 2048, 4000, 4092, 4096, 5000, 8184, 10000, 16368, 25000})
    EXPECT_GE(Combs(usual).count(), 7) << usual;
}

// The generator's noise depends on the key alone, so taking away a run without the satellite leaves the
// signal and rounding. Each is measured apart, and no estimator of the device's is involved.
TEST(Iq, CarrierToNoiseRatioIsCalibrated) {
  constexpr int kFrames = 60;
  for (const int rate_hz : {kRateHz, 2'600'000}) {
    const std::vector<Value> noise = generate(steady_generator({}, rate_hz), 0, kFrames);
    const std::vector<Value> signal = plain_signal(clean_arrival(gps(5), 0, 777.7, 2500), rate_hz, kFrames);
    for (const double cn0_dbhz : {10.0, 20.0, 30.0, 45.0}) {
      const Slot slot{.arrivals = {clean_arrival(gps(5), cn0_dbhz, 777.7, 2500)}};
      std::vector<Value> samples = generate(steady_generator(slot, rate_hz), 0, kFrames);
      const double density = split(samples, signal).rest_power / rate_hz;
      const Value noise_gain = split(samples, noise).gain;
      for (std::size_t k = 0; k < samples.size(); ++k) samples[k] -= noise_gain * noise[k];
      EXPECT_NEAR(to_db(std::norm(split(samples, signal).gain) / density), cn0_dbhz, 0.25) << rate_hz;
    }
  }
}

void expect_white_and_normal(const std::vector<Value>& samples) {
  Moments parts;
  for (const Value& sample : samples) {
    parts.add(sample.real() / hal::kSampleRms);
    parts.add(sample.imag() / hal::kSampleRms);
  }
  EXPECT_NEAR(parts.mean(), 0, 0.003);
  EXPECT_NEAR(parts.variance(), 1, 0.005);
  EXPECT_NEAR(parts.raw(4), 3, 0.03);
  for (const std::size_t lag : {0, 1, 2, 4, 23, 32, 41, 64, 256, 1024, 2048, 10240}) {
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

TEST(Iq, NoiseIsWhiteAndNormal) {
  for (const double alias_share : {0.0, kAliasShare})
    expect_white_and_normal(generate(steady_generator({}, kRateHz, alias_share), 0, 500));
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
  // The first is for Mixer, and the others for SparseMixer, with and without a part of a vector at a frame's
  // end.
  for (const auto& [cn0_dbhz, rate_hz] : {std::pair(60, 2'600'000), {27, kWideHz}, {27, 4'092'000}}) {
    const Slot slot{.arrivals = {clean_arrival(gps(3), 20, 5, 100),
                                 with_echoes({gnss::System::kGalileo, 2}, cn0_dbhz),
                                 clean_arrival({gnss::System::kGalileo, 3}, 20, 5, 100)}};
    const std::vector<Value> best = generate(steady_generator(slot, rate_hz), 0, 25);
    for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
      hwy::SetSupportedTargetsForTest(target);
      EXPECT_TRUE(generate(steady_generator(slot, rate_hz), 0, 25) == best) << hwy::TargetName(target);
    }
    hwy::SetSupportedTargetsForTest(0);
  }
}

TEST(Iq, SamplesAreCopiedToAnyPlaceOnEveryInstructionSet) {
  std::vector<hal::Sample> from(200);
  for (int k = 0; k < std::ssize(from); ++k) from[k] = {1, static_cast<std::int8_t>(k)};
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (int at = 0; at < 40; ++at) {
      const int count = 5 * at;
      std::vector<hal::Sample> to(300);
      copy_past_cache(std::span(from).first(count), &to[at]);
      for (int k = 0; k < std::ssize(to); ++k) {
        const hal::Sample wanted = k >= at && k < at + count ? from[k - at] : hal::Sample();
        ASSERT_TRUE(to[k].i == wanted.i && to[k].q == wanted.q) << at << " " << k;
      }
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

// The samples of a weak signal less those without it, which have the same thermal noise. It is the slot's
// last.
std::vector<Value> sparse_signal(const Slot& slot, int rate_hz, int frames, double reach_hz = 0) {
  const auto samples_of = [&](const Slot& of) {
    return generate({std::make_unique<SteadyChannel>(of, rate_hz), world::Key(7), kAliasShare, reach_hz}, 0,
                    frames);
  };
  std::vector<Value> signal = samples_of(slot);
  const std::vector<Value> noise = samples_of({.arrivals = {slot.arrivals.begin(), slot.arrivals.end() - 1}});
  for (std::size_t k = 0; k < signal.size(); ++k) signal[k] -= noise[k];
  return signal;
}

// Both have a code's symbols, rays and carrier, and the plain generator's are held to the plain waveform
// above.
TEST(Sparse, KeepsEverySignalsAmplitudeAndPhase) {
  // The few samples of a comb leave Galileo's amplitude with a sampling error of 0.009.
  constexpr int kFrames = 360;
  for (const int rate_hz : {kRateHz, 4'092'000, kWideHz}) {
    for (const gnss::System system : gnss::kSystems) {
      const Slot loud{.arrivals = {with_echoes({system, 20}, 115)}};
      const std::vector<Value> plain = generate(steady_generator(loud, rate_hz, 0), 0, kFrames);
      for (const double cn0_dbhz : {8.0, 20.0, 28.0}) {
        // The other satellite sets the gain that all share.
        const Slot slot{.arrivals = {clean_arrival(gps(3), 17, 5, 100), with_echoes({system, 20}, cn0_dbhz)}};
        const Value gain = split(sparse_signal(slot, rate_hz, kFrames), plain).gain;
        const double wanted = std::sqrt(slot.arrivals[1].power_hz / rate_hz);
        SCOPED_TRACE(to_string(loud.arrivals[0].id) + " at " + std::to_string(rate_hz) + ", " +
                     std::to_string(cn0_dbhz));
        EXPECT_LT(std::abs(gain / wanted - 1.0), cn0_dbhz < 10 ? 0.05 : 0.025);
      }
    }
  }
}

TEST(Sparse, ServesOnlyWeakSignalsAndNarrowSearches) {
  // Mixer's noise falls by the aliases' power, which changes some samples on every comb.
  const auto touched = [](const Slot& slot, double reach_hz) {
    std::set<std::size_t> combs;
    const std::vector<Value> signal = sparse_signal(slot, kWideHz, kBurstFrames, reach_hz);
    for (std::size_t k = 0; k < signal.size(); ++k) {
      if (signal[k] != 0.0) combs.insert(k % SparseMixer::stride_for(kWideHz / 1000).value_or(1));
    }
    return std::ssize(combs);
  };
  const Slot weak{.arrivals = {clean_arrival(gps(3), 28, 5, 100)}};
  EXPECT_LE(touched(weak, SparseMixer::kClearHz), kSparseCombs);
  EXPECT_GT(touched(weak, SparseMixer::kClearHz + 1), kSparseCombs);
  EXPECT_GT(touched({.arrivals = {clean_arrival(gps(3), 31, 5, 100)}}, 0), kSparseCombs);
  EXPECT_GT(touched({.arrivals = weak.arrivals, .jammers = {{100, 0, 1e5}}}, 0), kSparseCombs);
}

TEST(Sparse, AScenarioWithAWideSearchKeepsTheGeneralMixer) {
  const auto is_general = [](const std::string& limits) {
    const world::World world(venue(1, "", kAllSystems + limits));
    const std::int64_t first = slot_at(world.device(1), 9) * kMsPerSlot;
    IqGenerator general(std::make_unique<WorldChannel>(world, 1),
                        world.key("thermal noise").with(DeviceId{1}), kAliasShare, 1e6);
    return generate(IqGenerator(world, 1), first, 1) == generate(std::move(general), first, 1);
  };
  EXPECT_FALSE(is_general("\nassist.frequency_ppm = 2\nclock.carrier_offset_hz = [-1200, 1200]"));
  EXPECT_TRUE(is_general("\nassist.frequency_ppm = 3"));
  EXPECT_TRUE(is_general("\nclock.carrier_offset_hz = [-5000, 0]"));
}

TEST(Iq, FramesDoNotDependOnWhatWasMadeBefore) {
  const world::World world(venue(2, "", kAllSystems));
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
