// The wide band's correlator at the edges of what its bytes and its lanes hold.
#include "instruction_sets.h"
#include "measure.h"

namespace canopy::synthetic {
namespace {

using gnss::System;

constexpr int kWide = 2 * hal::kSamplesPerMs;
constexpr double kRateHz = kWide * 1000.0;
constexpr hal::Replica kGps{7, 0, 1022.61, -3210.9, 0.3};
constexpr hal::Replica kPilot{23, 0, 901 * 10230 + 8000.81, -3210.9, 0.7, System::kBeidou};

Wave signal_of(const hal::Replica& truth, double cn0_dbhz, int ms) {
  Wave wave(static_cast<std::size_t>(ms) * kWide);
  if (truth.system == System::kGps) {
    add_satellite(wave, truth, cn0_dbhz, kRateHz);
  } else {
    add_pilot(wave, truth, cn0_dbhz, kWide);
  }
  return wave;
}

// The noise is added once with each sign, so that it cancels from the mean of whatever is linear in it.
std::array<Recording, 2> with_both_signs(const Wave& signal, const Wave& noise, double gain = 1) {
  const auto recording = [&](double sign) {
    Wave wave = signal;
    for (std::size_t n = 0; n < wave.size(); ++n) wave[n] += sign * noise[n];
    return Recording(wave, kWide, gain);
  };
  return {recording(1), recording(-1)};
}

double loss_db(const hal::Replica& truth, const Wave& signal, double cn0_dbhz, const Wave& noise,
               double gain = 1) {
  double amplitude = 0;
  for (Recording& recording : with_both_signs(signal, noise, gain))
    amplitude += std::pow(10, measured_cn0_dbhz(recording, truth) / 20) / 2;
  return cn0_dbhz - 20 * std::log10(amplitude);
}

// The plain pilot is drawn through points 1/16 chip apart, which itself loses this.
constexpr double kPlainPilotDb = 0.07;

TEST(Lanes, LoseLittleAtAnyCarrier) {
  const Wave white = noise(41 * kWide, 1);
  // From 20 kHz on, the code's slip within a quarter costs more than the lanes do.
  for (const auto& [hz, gps_db, pilot_db] : {std::tuple(0.0, 0.13, 0.11),
                                             {2950, 0.16, 0.14},
                                             {-4444, 0.15, 0.13},
                                             {9900, 0.22, 0.2},
                                             {-10100, 0.14, 0.13},
                                             {-41234, 0.18, 0.3}}) {
    for (hal::Replica truth : {kGps, kPilot}) {
      truth.doppler_hz = hz;
      const double loss = loss_db(truth, signal_of(truth, 45, 41), 45, white);
      EXPECT_LT(loss, truth.system == System::kGps ? gps_db : pilot_db + kPlainPilotDb) << hz;
      EXPECT_GT(loss, 0) << hz;
    }
  }
}

TEST(Lanes, LoseLittleAtAnyLevelOfSamplesOrSignal) {
  const Wave white = noise(41 * kWide, 2);
  for (const hal::Replica& truth : {kGps, kPilot}) {
    const Wave signal = signal_of(truth, 45, 41);
    const double usual_db = loss_db(truth, signal, 45, white);
    for (const double gain : {0.12, 0.58, 0.63, 1.3, 1.45, 2.5})
      EXPECT_NEAR(loss_db(truth, signal, 45, white, gain), usual_db, 0.12) << gain;
    for (const double cn0_dbhz : {52.5, 56.0, 62.0})
      EXPECT_NEAR(loss_db(truth, signal_of(truth, cn0_dbhz, 41), cn0_dbhz, white, 1.28), usual_db, 0.35)
          << cn0_dbhz;
  }
}

TEST(Lanes, ReplicasThatAreFarApartShareACall) {
  Wave wave = noise(21 * kWide, 3);
  std::vector<hal::Replica> truths;
  for (const double hz : {52000.0, -900.0, 40100.0, 46000.0, -90000.0}) {
    hal::Replica& truth = truths.emplace_back(kGps);
    truth.prn += static_cast<int>(truths.size());
    truth.doppler_hz = hz;
    add_satellite(wave, truth, 45, kRateHz);
  }
  Recording recording(wave, kWide);
  dsp::SampleCorrelator correlator(recording);
  correlator.end_sample();
  std::vector<hal::BlockGrid> grids(truths.size());
  correlator.correlate(truths, grids);
  for (const hal::BlockGrid& grid : grids) {
    for (const auto& cells : grid.cells) {
      EXPECT_NEAR(std::abs(cells[hal::kPromptTap]), std::sqrt(std::pow(10, 4.5) * 5e-3), 3);
      EXPECT_NEAR(std::arg(cells[hal::kPromptTap]), 0, 0.25);
    }
  }
}

// A real code has side lobes outside the narrow band, which must not show in the taps.
Wave square_chips(const hal::Replica& truth, double cn0_dbhz, int ms) {
  constexpr int kFine = 16;
  Wave fine(static_cast<std::size_t>(kWide) * kFine);
  for (std::size_t n = 0; n < fine.size(); ++n) {
    const double chips =
        truth.code_phase_chips + static_cast<double>(n * gnss::kCodeChips) / static_cast<double>(fine.size());
    fine[n] = gnss::ca_code(truth.prn)[static_cast<int>(chips) % gnss::kCodeChips];
  }
  Wave spectrum;
  Eigen::FFT<double> fft;
  fft.fwd(spectrum, fine);
  std::fill(spectrum.begin() + kWide / 2, spectrum.end() - kWide / 2 + 1, 0);
  fft.inv(fine, spectrum);
  Wave wave(static_cast<std::size_t>(ms) * kWide);
  for (std::size_t n = 0; n < wave.size(); ++n)
    wave[n] = fine[n % kWide * kFine] * std::sqrt(std::pow(10, cn0_dbhz / 10) / kRateHz) *
              turn(truth.carrier_cycles);
  return wave;
}

TEST(Lanes, GpsHasThePlainPeaksShapeAndPlace) {
  constexpr int kPhases = 24;
  Eigen::ArrayXd offsets_m(kPhases);
  Eigen::ArrayXXd errors(hal::kTaps, kPhases);  // of the peak
  for (int k = 0; k < kPhases; ++k) {
    const hal::Replica truth{1 + k, 0, 37 * k + k / 48.0, 0, 0.1 * k};
    hal::BlockGrid mean;
    Eigen::VectorXcd fast = Eigen::VectorXcd::Zero(hal::kTaps);
    for (Recording& recording : with_both_signs(square_chips(truth, 52, 21), noise(21 * kWide, k))) {
      dsp::SampleCorrelator correlator(recording);
      for (const auto& cells : correlate_one(correlator, from_sample(truth, 777)).cells)
        fast += Eigen::VectorXcf::Map(cells.data(), hal::kTaps).cast<std::complex<double>>();
    }
    Eigen::VectorXcf::Map(mean.cells[0].data(), hal::kTaps) = fast.cast<std::complex<float>>();
    offsets_m[k] = code_offset_m(mean, truth.prn);
    const SmoothCode& code = SmoothCode::of(truth.prn);
    for (int tap = 0; tap < hal::kTaps; ++tap) {
      double plain = 0;
      for (int n = 0; n < hal::kSamplesPerMs; ++n)
        plain +=
            code(n * hal::kLagChips) * code(n * hal::kLagChips + (tap - hal::kPromptTap) * hal::kTapChips);
      errors(tap, k) = (fast[tap] / fast[hal::kPromptTap]).real() - plain / hal::kSamplesPerMs;
    }
  }
  EXPECT_LT(errors.rowwise().mean().abs().maxCoeff(), 0.008) << errors.rowwise().mean().transpose();
  EXPECT_LT(errors.abs().maxCoeff(), 0.022);
  EXPECT_NEAR(offsets_m.mean(), 0, 0.3);
  EXPECT_LT(std::sqrt(offsets_m.square().mean()), 0.8);
}

TEST_P(EachInstructionSet, AGpsBlockStartsWithinAFrameInTheWideBand) {
  Wave wave = noise(22 * kWide, 4);
  add_satellite(wave, kGps, 50, kRateHz);
  Recording recording(wave, kWide);
  recording.lost = {0, 7, 15, 16, 17, 18, 19, 20};
  dsp::SampleCorrelator correlator(recording);
  const hal::BlockGrid grid = correlate_one(correlator, from_sample(kGps, hal::kSamplesPerMs / 2));
  EXPECT_EQ(grid.fill, (std::array{0.9F, 0.8F, 0.9F, 0.0F}));
  for (int quarter = 0; quarter < hal::kQuarters; ++quarter)
    EXPECT_LT(std::abs(grid.cells[quarter][hal::kPromptTap] - grid.fill[quarter] * std::sqrt(500.0F)), 2.5);
}

// Each tap's mean power over the mean fill, for random replicas of these satellites.
Eigen::ArrayXd gps_floor(Recording& recording, std::span<const int> prns, int per_block, double spread_hz) {
  dsp::SampleCorrelator correlator(recording);
  std::mt19937_64 random(1);
  std::uniform_real_distribution<double> share;
  Eigen::ArrayXd power = Eigen::ArrayXd::Zero(hal::kTaps);
  double fill = 0;
  for (std::int64_t at = 77; at + hal::kSamplesPerBlock <= correlator.end_sample();
       at += hal::kSamplesPerBlock) {
    std::vector<hal::Replica> replicas;
    replicas.reserve(per_block);
    for (int k = 0; k < per_block; ++k) {
      replicas.push_back({prns[k % prns.size()], at, gnss::kCodeChips * share(random),
                          spread_hz * (share(random) - 0.5), share(random)});
    }
    std::vector<hal::BlockGrid> grids(replicas.size());
    correlator.correlate(replicas, grids);
    for (const hal::BlockGrid& grid : grids) {
      for (int quarter = 0; quarter < hal::kQuarters; ++quarter) {
        power += Eigen::ArrayXcf::Map(grid.cells[quarter].data(), hal::kTaps).abs2().cast<double>();
        fill += grid.fill[quarter];
      }
    }
  }
  return power / fill;
}

// The chips of PRN 7 are like their neighbours, those of PRN 8 are unlike them, and those of PRN 1 are
// neither. A tap's floor from n blocks has a sampling error of 0.5 / sqrt(n).
TEST(LanesFloor, WhiteNoiseAtEachTapOfEachKindOfCode) {
  Recording recording(noise(201 * kWide, 5), kWide);
  for (const int prn : {1, 7, 8}) {
    const Eigen::ArrayXd floor = gps_floor(recording, {&prn, 1}, 4000, 16000);
    EXPECT_NEAR(floor.mean(), 1, 0.005) << prn;
    EXPECT_LT((floor - 1).abs().maxCoeff(), 0.013) << prn << ": " << floor.transpose();
  }
}

constexpr std::array kPrns{1, 2, 3, 4, 5, 6, 7, 8};

// Rounding must not add a carrier at the centre of the band, which these replicas would see.
TEST(LanesFloor, WithNoDopplerShift) {
  Recording recording(noise(401 * kWide, 6), kWide);
  EXPECT_NEAR(gps_floor(recording, kPrns, 1000, 0).mean(), 1, 0.01);
}

// Half of a lane's total rounds up whatever the code is, so that carrier would show at every code phase.
TEST(LanesFloor, APilotWithNoDopplerShiftInEitherBand) {
  constexpr int kPerBlock = 40;
  constexpr int kBlocks = 50;
  for (const int frame_size : {hal::kSamplesPerMs, kWide}) {
    Recording recording(noise(kBlocks * hal::kMsPerBlock * frame_size, 8), frame_size);
    dsp::SampleCorrelator correlator(recording);
    correlator.end_sample();
    std::vector<hal::Replica> replicas(kBlocks * kPerBlock, kPilot);
    for (int k = 0; k < std::ssize(replicas); ++k) {
      replicas[k].first_sample = std::int64_t{k / kPerBlock} * hal::kSamplesPerBlock;
      replicas[k].code_phase_chips = 1234.567 * k;
      replicas[k].doppler_hz = 0;
    }
    std::vector<hal::BlockGrid> grids(replicas.size());
    correlator.correlate(replicas, grids);
    double floor = 0;
    for (const hal::BlockGrid& grid : grids) {
      for (int tap = hal::kPromptTap - 2; tap <= hal::kPromptTap + 2; ++tap) {
        std::complex<float> block;
        for (const auto& cells : grid.cells) block += cells[tap];
        floor += std::norm(block) / (hal::kQuarters * hal::kPilotTaps * kBlocks * kPerBlock);
      }
    }
    // The sampling error is 0.013.
    EXPECT_NEAR(floor, 1, 0.04) << frame_size;
  }
}

TEST(LanesFloor, ColourLevelsPulsesAndGaps) {
  const Wave white = noise(101 * kWide, 7);
  for (const std::complex<double> echo : {std::complex(0.0, 0.0), {0.9, 0.0}, {-0.5, 0.0}, {0.2, 0.6}}) {
    Wave wave = white;
    for (std::size_t n = 2; n < wave.size(); ++n) {
      const double level = (n / 7001 % 3 == 0 ? 2 : 1) * (n % 1777 < 10 ? 3 : 1);
      wave[n] = level * (white[n] + echo * white[n - 1] + echo * echo * white[n - 2]);
    }
    for (const double gain : {0.2, 1.0}) {
      Recording recording(wave, kWide, gain);
      recording.lost = {3, 4, 5, 30, 41, 42, 43, 44, 45, 46, 47};
      EXPECT_NEAR(gps_floor(recording, kPrns, 1600, 16000).mean(), 1, 0.015) << echo << " " << gain;
    }
  }
}

}  // namespace
}  // namespace canopy::synthetic
