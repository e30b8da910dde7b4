// Forty devices made from one real recording. They share its antenna, and differ in noise and clock.
#include <fmt/format.h>

#include <random>

#include "dsp/kernels/float_kernels.h"
#include "dsp/sample_correlator.h"
#include "fusion/joint.h"
#include "real_signals.h"

namespace canopy::snapshot {
namespace {

constexpr int kDevices = 40;
constexpr int kMs = 497;
constexpr double kStrongestDbHz = 15;
// What the devices do not know: of where the peak is, and of each other's clocks.
constexpr double kAssistanceM = 150;  // a slice is readable to 190 m
constexpr double kRangingM = 2;
constexpr double kRangingRate = 2e-9;

using Random = std::mt19937_64;

double uniform(Random& random, double limit) { return std::uniform_real_distribution(-limit, limit)(random); }

// A device's first sample is `offset` samples into the recording, and its oscillator is `rate` fast.
struct Clock {
  double offset = 0;
  double rate = 0;

  Signal sees(const Signal& signal) const {
    return {signal.id, signal.code_phase_at(offset),
            (gnss::kCarrierHz + signal.doppler_hz) / (1 + rate) - gnss::kCarrierHz};
  }
};

class MadeDevice : public hal::SampleSource {
 public:
  MadeDevice(std::span<const std::complex<float>> wideband, const Clock& clock, double loss_db,
             Random& random)
      : samples_(std::size_t{kMs} * hal::kSamplesPerMs) {
    const dsp::Polyphase filter(hal::width_hz(hal::Band::kWide) / (1 + clock.rate));
    std::vector<std::complex<float>> signal(samples_.size());
    filter.resample(wideband, 2 * clock.offset, signal);
    const Eigen::Map<Eigen::VectorXcf> all(signal.data(), std::ssize(signal));
    std::complex<double> gain =
        std::polar(dsp::gain_for(all.cwiseAbs2().mean()) * std::pow(10, -loss_db / 20), uniform(random, kPi));
    const auto turn = std::polar(1.0, 2 * kPi * clock.sees({}).doppler_hz / hal::kSampleRateHz);
    for (std::size_t n = 0; n < signal.size(); ++n, gain *= turn) {
      const std::complex<double> value = gain * std::complex<double>(signal[n]);
      const std::uint64_t bits = random();
      samples_[n] = {noisy(value.real(), bits), noisy(value.imag(), bits >> 32)};
    }
  }

  int samples_per_frame() const override { return hal::kSamplesPerMs; }
  std::int64_t end_frame() override { return kMs; }
  std::span<const hal::Sample> frame(std::int64_t index) override {
    return std::span(samples_).subspan(index * hal::kSamplesPerMs, hal::kSamplesPerMs);
  }

 private:
  // Four uniform bytes add up to noise with a mean of 510 and a standard deviation of 147.8.
  static std::int8_t noisy(double value, std::uint64_t bits) {
    const auto sum =
        static_cast<int>((bits & 255) + (bits >> 8 & 255) + (bits >> 16 & 255) + (bits >> 24 & 255));
    return static_cast<std::int8_t>(std::lrint(value + (sum - 510) * (hal::kSampleRms / 147.8)));
  }

  std::vector<hal::Sample> samples_;
};

// The recording has no ephemeris, so Doppler and bit edges come from its clean signal instead.
std::vector<hal::Replica> bit_replicas(const Signal& signal, std::int64_t edge_sample, const Clock& clock) {
  std::vector<hal::Replica> replicas;
  for (std::int64_t first = edge_sample - std::llround(clock.offset);
       first + hal::kSamplesPerBlock <= std::int64_t{kMs} * hal::kSamplesPerMs;
       first += hal::kSamplesPerBlock) {
    if (first >= 0) replicas.push_back(clock.sees(signal).replica(first));
  }
  return replicas;
}

device::Taps mean_power(hal::Correlator& correlator, std::span<const hal::Replica> replicas) {
  std::vector<hal::BlockGrid> grids(replicas.size());
  correlator.correlate(replicas, grids);
  device::Taps taps = device::Taps::Zero();
  for (const hal::BlockGrid& grid : grids) {
    for (int k = 0; k < hal::kTaps; ++k) {
      taps[k] += std::norm(grid.cells[0][k] + grid.cells[1][k] + grid.cells[2][k] + grid.cells[3][k]) / 4 - 1;
    }
  }
  return taps / static_cast<float>(grids.size());
}

double peak_chips(const hal::LagProfile& profile) {
  return static_cast<double>(std::ranges::max_element(profile) - profile.begin()) * hal::kLagChips;
}

class RealPooling : public testing::NeedsOutsideData {
 protected:
  void read_recording() {
    real = long_recording();
    recording::Reader start = real.open();
    Snapshot snapshot(start, kMostMs);
    Searcher searcher;
    searcher.open(snapshot);
    for (const Listed& listed : real.listed) {
      clean.push_back(searcher.search(listed.id(), listed.doppler_hz, 50, 1).value_or(Measurement{}));
      assisted.push_back(clean.back().signal);
      assisted.back().advance(uniform(random, kAssistanceM));
    }
    recording::Reader reader = real.open();
    for (const hal::Sample sample : HeldFrames::read(reader, kMs + 3).samples)
      wideband.emplace_back(sample.i, sample.q);
    blind.resize(clean.size());
  }

  void add_device() {
    const Clock clock{2048 + uniform(random, 2000), uniform(random, 2e-6)};
    const Clock known{clock.offset + uniform(random, 2 * kRangingM) / gnss::kChipM / hal::kLagChips,
                      clock.rate + uniform(random, 2 * kRangingRate)};
    const double strongest_dbhz = std::ranges::max(clean, {}, &Measurement::cn0_dbhz).cn0_dbhz;
    MadeDevice source(wideband, clock, strongest_dbhz - kStrongestDbHz, random);
    dsp::SampleCorrelator correlator(source);
    correlator.end_sample();
    device::Contribution& grid = grids.emplace_back();
    for (std::size_t s = 0; s < clean.size(); ++s) {
      hal::LagProfile own{};
      correlator.scan(bit_replicas({assisted[s].id, 0, assisted[s].doppler_hz}, clean[s].edge_sample, known),
                      own);
      found_alone += std::abs(real.listed[s].error_m(peak_chips(own))) < gnss::kChipM / 2 ? 1 : 0;
      std::ranges::transform(own, blind[s], blind[s].begin(), std::plus());

      const std::vector<hal::Replica> replicas = bit_replicas(assisted[s], clean[s].edge_sample, known);
      grid.looks = static_cast<double>(replicas.size());
      grid.slices[s].usable = true;
      grid.slices[s].shape = &device::gps_shape();
      grid.slices[s].looks = static_cast<float>(grid.looks);
      grid.slices[s].taps = mean_power(correlator, replicas);
      grid.slices[s].level = 0.3F;
    }
  }

  // Infinite for a satellite whose peak cannot be read.
  std::vector<double> errors_m(std::span<const device::Contribution> used) const {
    std::vector<const device::Contribution*> pointers;
    for (const device::Contribution& grid : used) pointers.push_back(&grid);
    std::vector<double> errors;
    for (const device::JointImage& image : device::join(pointers, clean.size()).images) {
      const std::size_t s = errors.size();
      const double chips = assisted[s].code_phase_chips + image.advance_m / gnss::kChipM;
      errors.push_back(image.readable ? std::abs(real.listed[s].error_m(chips)) : INFINITY);
    }
    return errors;
  }

  // --gtest_random_seed=N --gtest_shuffle tries other draws.
  Random random{static_cast<std::uint64_t>(GTEST_FLAG_GET(random_seed))};
  RealRecording real;
  std::vector<std::complex<float>> wideband;
  std::vector<Measurement> clean;
  std::vector<Signal> assisted;
  std::vector<device::Contribution> grids;
  std::vector<hal::LagProfile> blind;  // over the whole code, summed over devices
  int found_alone = 0;
};

TEST_F(RealPooling, FortyDevicesRecoverCodePhasesThatOneCannot) {
  read_recording();
  for (int i = 0; i < kDevices; ++i) add_device();

  const std::vector<double> pooled_m = errors_m(grids);
  for (std::size_t s = 0; s < clean.size(); ++s) {
    const auto alone = std::ranges::count_if(grids, [&](const auto& grid) {
      return errors_m({&grid, 1})[s] <= kListedWithinM;
    });
    const bool found_blind = std::abs(real.listed[s].error_m(peak_chips(blind[s]))) < gnss::kChipM / 2;
    fmt::print("{}: pooled error {:.1f} m, found blind {}, devices that read it alone {}\n",
               gnss::to_string(real.listed[s].id()), pooled_m[s], found_blind, alone);
    // The two satellites under 8 dB-Hz are at the limit of 40 devices in half a second.
    if (clean[s].cn0_dbhz < 43) continue;
    EXPECT_LE(pooled_m[s], kListedWithinM);
    EXPECT_TRUE(found_blind);
  }
  fmt::print("found blind by one device: {} of {}\n", found_alone, kDevices * clean.size());
  EXPECT_LT(found_alone, kDevices * clean.size() / 4);
}

}  // namespace
}  // namespace canopy::snapshot
