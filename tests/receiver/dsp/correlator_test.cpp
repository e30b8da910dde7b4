#include "instruction_sets.h"
#include "measure.h"

namespace canopy::synthetic {
namespace {

constexpr int kMs = hal::kSamplesPerMs;
constexpr hal::Replica kTruth{
    .prn = 7, .code_phase_chips = 1022.61, .doppler_hz = -6543.2, .carrier_cycles = 0.3};

INSTANTIATE_TEST_SUITE_P(Dsp, EachInstructionSet, testing::ValuesIn(hwy::SupportedAndGeneratedTargets()),
                         [](const auto& target) { return hwy::TargetName(target.param); });

void expect_plain_cells(Recording& recording, const hal::Replica& replica) {
  dsp::SampleCorrelator correlator(recording);
  const hal::BlockGrid grid = correlate_one(correlator, replica);
  for (int quarter = 0; quarter < hal::kQuarters; ++quarter) {
    Eigen::VectorXcd plain(hal::kTaps);
    Eigen::VectorXcd fast(hal::kTaps);
    for (int tap = 0; tap < hal::kTaps; ++tap) {
      plain(tap) = plain_cell(recording, replica, quarter, tap);
      fast(tap) = grid.cells[quarter][tap];
    }
    EXPECT_LT((plain.normalized() - fast.normalized()).norm(), 0.015) << "quarter " << quarter;
  }
}

TEST_P(EachInstructionSet, CellsMatchThePlainCorrelation) {
  Wave wave = noise(24 * kMs, 1);
  add_satellite(wave, kTruth, 45);
  Recording recording(wave);
  for (const int first : {0, 31, 2047, 3000}) expect_plain_cells(recording, from_sample(kTruth, first));
  recording.lost = {2, 3, 11};
  expect_plain_cells(recording, from_sample(kTruth, 1234));
}

TEST_P(EachInstructionSet, FullScaleInputOverflowsNothing) {
  constexpr hal::Replica kStill{.prn = 3, .code_phase_chips = 5, .carrier_cycles = 0.125};
  Recording recording(Wave(20 * kMs));
  for (std::size_t n = 0; n < recording.samples.size(); ++n) {
    const std::int8_t value = SmoothCode::of(3)(5 + n * hal::kLagChips) > 0 ? 127 : -128;
    recording.samples[n] = {value, value};
  }
  dsp::SampleCorrelator correlator(recording);
  const auto cells = correlate_one(correlator, kStill).cells[0];
  EXPECT_NEAR(std::arg(cells[hal::kPromptTap]), 0, 0.02);
  EXPECT_GT(std::norm(cells[hal::kPromptTap]), 1000);
  EXPECT_GT(std::abs(cells[hal::kPromptTap]), 5 * std::abs(cells[0]));
}

TEST_P(EachInstructionSet, ScanMatchesTheCellsAtTheirLags) {
  Wave wave = noise(24 * kMs, 3);
  add_satellite(wave, kTruth, 40);
  Recording recording(wave);
  dsp::SampleCorrelator correlator(recording);
  const hal::BlockGrid grid = correlate_one(correlator, from_sample(kTruth, 999));
  hal::Replica behind = from_sample(kTruth, 999);
  behind.code_phase_chips = std::fmod(behind.code_phase_chips + 1023 - 700 * hal::kLagChips, 1023);
  hal::LagProfile profile{};
  correlator.scan({&behind, 1}, profile);
  EXPECT_EQ(std::ranges::max_element(profile) - profile.begin(), 700);
  for (int lag = -2; lag <= 2; ++lag) {
    std::complex<float> sum = 0;
    for (const auto& cells : grid.cells) sum += cells[hal::kPromptTap + 2 * lag];
    EXPECT_NEAR(profile[700 + lag] + 1, std::norm(sum) / 4, 0.08 * std::norm(sum) / 4 + 0.1);
  }
}

TEST_P(EachInstructionSet, JammedAndResampledSignalsSurvive) {
  Wave wave = noise(42 * kMs, 4);
  add_satellite(wave, kTruth, 47);
  add_tone(wave, 20, 33333);
  Recording jammed(wave);
  EXPECT_NEAR(measured_cn0_dbhz(jammed, kTruth), 47, 0.6);
  wave = noise(42 * 2600, 5);
  add_satellite(wave, kTruth, 47, 2.6e6);
  Recording faster(wave, 2600);
  EXPECT_NEAR(measured_cn0_dbhz(faster, kTruth), 47, 0.6);
}

TEST(Correlator, OffCentreSignalsAreNotBiased) {
  Wave wave = noise(22 * kMs, 6);
  add_satellite(wave, kTruth, 90);
  Recording recording(wave);
  dsp::SampleCorrelator correlator(recording);
  for (double offset_m = -70; offset_m <= 70; offset_m += 7.3) {
    hal::Replica replica = from_sample(kTruth, 500);
    replica.code_phase_chips -= offset_m / gnss::kChipM;
    EXPECT_NEAR(code_offset_m(correlate_one(correlator, replica), kTruth.prn), offset_m, 0.3);
  }
}

TEST(Correlator, SignalPowerIsCn0TimesAQuarter) {
  for (const double cn0_dbhz : {38.0, 45.0, 52.0}) {
    Wave wave = noise(401 * kMs, 7);
    add_satellite(wave, kTruth, cn0_dbhz);
    Recording recording(wave);
    EXPECT_NEAR(measured_cn0_dbhz(recording, kTruth), cn0_dbhz, 0.3);
  }
}

TEST(Correlator, FillCountsDeliveredSamples) {
  Recording recording(noise(21 * kMs, 8));
  recording.lost = {0, 7, 15, 16, 17, 18, 19, 20};
  dsp::SampleCorrelator correlator(recording);
  const hal::BlockGrid grid = correlate_one(correlator, from_sample(kTruth, kMs / 2));
  EXPECT_EQ(grid.fill, (std::array{0.9F, 0.8F, 0.9F, 0.0F}));
  EXPECT_EQ(grid.cells[3], hal::BlockGrid().cells[3]);
}

TEST(Correlator, SilentOrStuckFrontEndGivesNoFill) {
  for (const double level : {0.0, 1.0}) {
    Recording recording(Wave(21 * kMs, level));
    dsp::SampleCorrelator correlator(recording);
    const hal::BlockGrid grid = correlate_one(correlator, kTruth);
    EXPECT_EQ(grid.fill, hal::BlockGrid().fill);
    EXPECT_EQ(grid.cells, hal::BlockGrid().cells);
    hal::LagProfile profile{};
    correlator.scan({&kTruth, 1}, profile);
    EXPECT_EQ(profile, hal::LagProfile());
  }
}

TEST(Correlator, RefusesAMalformedReplica) {
  Recording recording(noise(21 * kMs, 9));
  dsp::SampleCorrelator correlator(recording);
  EXPECT_THROW(correlate_one(correlator, {.prn = 33}), std::invalid_argument);
  EXPECT_THROW(correlate_one(correlator, {.prn = 1, .doppler_hz = std::nan("")}), std::invalid_argument);
}

}  // namespace
}  // namespace canopy::synthetic
