#include "instruction_sets.h"
#include "measure.h"

namespace canopy::synthetic {
namespace {

using gnss::System;

constexpr int kNarrow = hal::kSamplesPerMs;
constexpr int kWide = 2 * kNarrow;
constexpr hal::Replica kGalileo{11, 0, 7 * 4092 + 3001.37, 7654.3, 0.3, System::kGalileo};
constexpr hal::Replica kBeidou{23, 0, 901 * 10230 + 8000.81, -3210.9, 0.7, System::kBeidou};

using PilotTaps = Eigen::Matrix<std::complex<double>, hal::kPilotTaps, 1>;

PilotTaps taps_of(const hal::BlockGrid& grid, int quarter) {
  return Eigen::Map<const Eigen::Matrix<std::complex<float>, hal::kPilotTaps, 1>>(
             &grid.cells[quarter][hal::kFirstPilotTap])
      .cast<std::complex<double>>();
}

// Sample by sample, with noise of unit variance. `truth` is for sample zero.
PilotTaps plain_taps(Recording& recording, const SmoothPilot& pilot, hal::Replica truth, int first_ms) {
  const int size = recording.samples_per_frame();
  PilotTaps taps = PilotTaps::Zero();
  double power = 0;
  truth.code_phase_chips -= (hal::kPilotTaps - 1) / 2.0 * hal::kPilotTapChips;
  for (int tap = 0; tap < hal::kPilotTaps; ++tap, truth.code_phase_chips += hal::kPilotTapChips) {
    for (int ms = first_ms; ms < first_ms + hal::kMsPerQuarter; ++ms) {
      int n = ms * size;
      for (const hal::Sample sample : recording.frame(ms)) {
        const std::complex<double> value(sample.i, sample.q);
        taps(tap) += value * std::conj(pilot(truth, n++ / (size * 1000.0)));
        power += std::norm(value) / hal::kPilotTaps;
      }
    }
  }
  return taps / std::sqrt(power);
}

TEST_P(EachInstructionSet, PilotCellsMatchThePlainCorrelation) {
  for (const auto& [truth, frame_size] : {std::pair(kGalileo, kWide), {kBeidou, kWide}, {kBeidou, kNarrow}}) {
    Wave wave = noise(22 * frame_size, 1);
    const SmoothPilot pilot = add_pilot(wave, truth, 48, frame_size);
    Recording recording(wave, frame_size);
    recording.lost = {7, 8};
    dsp::SampleCorrelator correlator(recording, random_book());
    const hal::BlockGrid grid = correlate_one(correlator, from_sample(truth, kNarrow + 777));
    EXPECT_EQ(grid.fill, (std::array{1.0F, 0.6F, 1.0F, 1.0F}));
    for (int quarter = 0; quarter < hal::kQuarters; ++quarter) {
      const PilotTaps plain = plain_taps(recording, pilot, truth, 1 + quarter * hal::kMsPerQuarter);
      EXPECT_LT((plain.normalized() - taps_of(grid, quarter).normalized()).norm(), 0.04) << frame_size;
      EXPECT_EQ(grid.cells[quarter].front(), 0.0F);
    }
  }
}

TEST_P(EachInstructionSet, FullScaleInputOverflowsNoPilot) {
  constexpr hal::Replica kStill{3, 0, 500, 0, 0.125, System::kGalileo};
  const SmoothPilot pilot(kStill.id(), kStill.code_phase_chips, 20, 4.096e6);
  Recording recording(Wave(20 * kWide), kWide);
  for (std::size_t n = 0; n < recording.samples.size(); ++n) {
    const std::int8_t value = pilot(kStill, n / 4.096e6).real() > 0 ? 127 : -128;
    recording.samples[n] = {value, value};
  }
  dsp::SampleCorrelator correlator(recording, random_book());
  const auto cells = correlate_one(correlator, kStill).cells[0];
  EXPECT_NEAR(std::arg(cells[hal::kPromptTap]), 0, 0.02);
  EXPECT_GT(std::norm(cells[hal::kPromptTap]), 1000);
}

TEST_P(EachInstructionSet, GpsKeepsItsPowerAndPhaseInAWideBand) {
  constexpr hal::Replica kGps{7, 0, 1022.61, -6543.2, 0.3};
  Wave wave = noise(42 * kWide, 5);
  add_satellite(wave, kGps, 52, 4.096e6);
  Recording recording(wave, kWide);
  EXPECT_NEAR(measured_cn0_dbhz(recording, kGps), 52, 0.35);
  add_satellite(wave, kGps, 95, 4.096e6);
  Recording strong(wave, kWide);
  dsp::SampleCorrelator correlator(strong);
  EXPECT_NEAR(code_offset_m(correlate_one(correlator, from_sample(kGps, 2500)), kGps.prn), 0, 0.3);
}

TEST(Pilot, SignalPowerIsCn0TimesAQuarterAtEveryRate) {
  for (const auto& [frame_size, loss_db] :
       {std::pair(kWide, 0.1), {kNarrow, 0.2}, {4000, 0.1}, {10000, 0.1}}) {
    Wave wave = noise(122 * frame_size, 2);
    add_pilot(wave, kBeidou, 50, frame_size);
    Recording recording(wave, frame_size);
    EXPECT_NEAR(measured_cn0_dbhz(recording, kBeidou), 50 - loss_db, 0.2) << frame_size;
  }
}

// The balance of the early and the late tap, against that of a plain correlation.
TEST(Pilot, NoCodePhaseIsBiased) {
  const auto balance = [](const PilotTaps& taps) { return std::abs(taps(3)) - std::abs(taps(1)); };
  for (const int frame_size : {kWide, kNarrow}) {
    Wave wave = noise(21 * frame_size, 3);
    const SmoothPilot pilot = add_pilot(wave, kGalileo, 90, frame_size);
    Recording recording(wave, frame_size);
    recording.lost = {5, 6, 7};
    dsp::SampleCorrelator correlator(recording, random_book());
    const auto plain = [&](double offset_m) {
      hal::Replica replica = kGalileo;
      replica.code_phase_chips += offset_m / gnss::kChipM;
      return balance(plain_taps(recording, pilot, replica, 0).normalized());
    };
    const double per_metre = std::abs(plain(1) - plain(0));
    for (double offset_m = -20; offset_m <= 20; offset_m += 6.7) {
      hal::Replica replica = kGalileo;
      replica.code_phase_chips += offset_m / gnss::kChipM;
      const hal::BlockGrid grid = correlate_one(correlator, replica);
      for (int quarter = 0; quarter < hal::kQuarters; ++quarter) {
        EXPECT_NEAR(balance(taps_of(grid, quarter).normalized()) / per_metre, plain(offset_m) / per_metre,
                    0.7)
            << frame_size << " " << offset_m << " " << quarter;
      }
    }
  }
}

TEST(Pilot, AJammerCostsLittleInEitherBand) {
  for (const auto& [frame_size, offset_hz] :
       {std::pair(kWide, 1.2345e6), {kWide, -760e3}, {kNarrow, 760e3}}) {
    Wave wave = noise(61 * frame_size, 4);
    add_pilot(wave, kGalileo, 48, frame_size);
    Recording clear(wave, frame_size);
    add_tone(wave, 15, offset_hz, 0, frame_size * 1000.0);
    Recording jammed(wave, frame_size);
    EXPECT_NEAR(measured_cn0_dbhz(jammed, kGalileo), measured_cn0_dbhz(clear, kGalileo), 0.2) << offset_hz;
  }
}

// Each tap's mean power over the mean fill, for random pilots.
Eigen::Array<double, hal::kPilotTaps, 1> pilot_floor(Recording& recording, int per_block) {
  dsp::SampleCorrelator correlator(recording, random_book());
  std::mt19937_64 random(1);
  std::uniform_real_distribution<double> share;
  std::vector<hal::Replica> replicas;
  for (std::int64_t at = 0; at + hal::kSamplesPerBlock <= correlator.end_sample();
       at += hal::kSamplesPerBlock) {
    for (int k = 0; k < per_block; ++k) {
      replicas.push_back(
          {1 + k % 20, at, 1e5 * share(random), 300.0 * (k % 41 - 20), 0, gnss::kSystems[1 + k % 2]});
    }
  }
  std::vector<hal::BlockGrid> grids(replicas.size());
  correlator.correlate(replicas, grids);
  Eigen::Array<double, hal::kPilotTaps, 1> power = Eigen::Array<double, hal::kPilotTaps, 1>::Zero();
  double fill = 0;
  for (const hal::BlockGrid& grid : grids) {
    for (int quarter = 0; quarter < hal::kQuarters; ++quarter) {
      power += taps_of(grid, quarter).array().abs2();
      fill += grid.fill[quarter];
    }
  }
  return power / fill;
}

// A tap's floor from n blocks has a sampling error of 0.5 / sqrt(n).
TEST(PilotFloor, WhiteNoiseAtEachTap) {
  for (const int frame_size : {kWide, kNarrow}) {
    Recording recording(noise(40 * frame_size, 5), frame_size);
    const auto floor = pilot_floor(recording, 30000);
    EXPECT_LT((floor - 1).abs().maxCoeff(), 0.008) << frame_size << ": " << floor.transpose();
  }
}

TEST(PilotFloor, ColourGainStepsGapsJammersAndOtherRates) {
  for (const int frame_size : {kWide, kNarrow, 2600, 4000}) {
    const Wave white = noise(101 * frame_size, 6);
    Wave wave = white;
    for (std::size_t n = 1; n < wave.size(); ++n) {
      wave[n] = (white[n] + std::complex(0.5, 0.3) * white[n - 1]) * (n / 7001 % 3 == 0 ? 2.0 : 1.0);
    }
    add_tone(wave, 20, 654321, 0, frame_size * 1000.0);
    Recording recording(wave, frame_size);
    recording.lost = {3, 4, 5, 30, 41, 42, 43, 44, 45, 46, 47};
    EXPECT_NEAR(pilot_floor(recording, 1600).mean(), 1, 0.015) << frame_size;
  }
}

TEST(Pilot, ShiftsMatchWholeCorrelationsAndFindTheTime) {
  constexpr int kShifts = 130;
  constexpr int kLateMs = 77;
  Wave wave = noise(21 * kWide, 7);
  std::vector<hal::Replica> early;
  // The second runs over the end of its secondary code.
  for (hal::Replica truth : {kBeidou, hal::Replica{5, 0, 24 * 4092 + 100.2, 99, 0, System::kGalileo}}) {
    add_pilot(wave, truth, 42, kWide);
    truth.code_phase_chips -= kLateMs * gnss::kChipsPerMs;
    early.push_back(truth);
  }
  Recording recording(wave, kWide);
  recording.lost = {9};
  dsp::SampleCorrelator correlator(recording, random_book());
  correlator.end_sample();
  Eigen::VectorXcf fast(2 * kShifts);
  Eigen::VectorXcf plain(2 * kShifts);
  std::array<float, 2> fills{};
  correlator.Correlator::correlate_shifts(early, kShifts, {plain.data(), 2 * kShifts}, fills);
  correlator.correlate_shifts(early, kShifts, {fast.data(), 2 * kShifts}, fills);
  EXPECT_EQ(fills, (std::array{0.95F, 0.95F}));
  // The two have different filters, so 4% of their noise differs. One period of a wrong sign would give 0.9.
  EXPECT_LT((fast - plain).norm() / std::sqrt(2 * kShifts), 0.23);
  EXPECT_LT((fast - plain).cwiseAbs().maxCoeff(), 0.6);
  // A shift that is asked for by itself has the same filter, and so the same noise.
  for (int k = 0; k < 2 * kShifts; ++k) {
    const hal::Replica one = hal::shifted(early[k / kShifts], k % kShifts);
    correlator.correlate_shifts({&one, 1}, 1, {&plain[k], 1}, {fills.data(), 1});
  }
  EXPECT_LT((fast - plain).cwiseAbs().maxCoeff(), 1e-3);
  int best = 0;
  (fast.head(kShifts).cwiseAbs2() + fast.tail(kShifts).cwiseAbs2()).maxCoeff(&best);
  EXPECT_EQ(best, kLateMs);
}

TEST(Pilot, AScanFindsAnyCodePhaseWithNoNullAndNoBias) {
  constexpr int kShifts = 12;
  constexpr int kLateMs = 9;
  for (const auto& [truth, frame_size] : {std::pair(kBeidou, kWide), {kGalileo, kNarrow}}) {
    Wave wave = noise(22 * frame_size, 10);
    add_pilot(wave, truth, 43, frame_size);
    Recording recording(wave, frame_size);
    recording.lost = {9};
    dsp::SampleCorrelator correlator(recording, random_book());
    correlator.end_sample();
    for (const double lags : {0.0, 700.2, 700.5, 700.8, 701.3, 2047.0}) {
      hal::Replica early = from_sample(truth, kNarrow + 300);
      early.code_phase_chips -= kLateMs * gnss::kChipsPerMs + lags * hal::kLagChips;
      Eigen::ArrayXf all = Eigen::ArrayXf::Zero(kShifts * kNarrow);
      std::vector<hal::LagProfile> sums(kShifts);
      correlator.scan_shifts({&early, 1}, sums);
      for (int k = 0; k < kShifts; ++k) std::ranges::copy(sums[k], &all[k * kNarrow]);
      int best = 0;
      // 43 dB-Hz for 19 ms of 20.
      EXPECT_NEAR(all.maxCoeff(&best) / 360, 0.65, 0.33) << lags;
      EXPECT_NEAR(best, kLateMs * kNarrow + lags, 1) << frame_size;
      EXPECT_NEAR(all.head(kNarrow).mean(), 0, 0.07);
    }
  }
}

TEST(Pilot, BlocksInOneCallMayComeInAnyOrder) {
  Recording recording(noise(90 * kWide, 8), kWide);
  dsp::SampleCorrelator correlator(recording, random_book());
  const std::vector<hal::Replica> replicas = {
      from_sample(kBeidou, 65 * kNarrow), {.prn = 4}, kGalileo, from_sample(kBeidou, 13 * kNarrow + 5)};
  std::vector<hal::BlockGrid> grids(replicas.size());
  correlator.end_sample();
  correlator.correlate(replicas, grids);
  for (std::size_t r = 0; r < replicas.size(); ++r) {
    EXPECT_EQ(grids[r].cells, correlate_one(correlator, replicas[r]).cells);
    EXPECT_EQ(grids[r].fill[3], 1);
  }
}

TEST(Pilot, CapabilitiesFollowTheCodesAndTheRate) {
  Recording wide(noise(21 * 4000, 9), 4000);
  Recording narrow(noise(21 * 2400, 9), 2400);
  EXPECT_EQ(dsp::SampleCorrelator(wide, random_book()).capabilities().systems, gnss::SystemSet::all());
  EXPECT_EQ(dsp::SampleCorrelator(wide).capabilities().band, hal::Band::kWide);
  dsp::SampleCorrelator correlator(narrow);
  EXPECT_EQ(correlator.capabilities().band, hal::Band::kNarrow);
  EXPECT_FALSE(correlator.capabilities().systems.contains(System::kGalileo));
  EXPECT_THROW(correlate_one(correlator, kGalileo), std::invalid_argument);
}

}  // namespace
}  // namespace canopy::synthetic
