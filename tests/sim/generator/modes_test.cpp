// GPS in both signal modes.
#include "both_modes.h"

namespace canopy::generator {
namespace {

struct Case {
  const char* name;
  std::string scenario;
  double offset_hz = 0;  // of the replica
  int offset_samples = 0;
};

class Modes : public testing::TestWithParam<Case> {};

TEST_P(Modes, GiveTheSameSignalAtEveryTap) {
  BothModes modes(venue(1, GetParam().scenario));
  std::array<Comparison, hal::kTaps> taps;
  for (int block = 0; block < 250; ++block) {
    for (const Arrival& arrival : modes.next().arrivals) {
      if (arrival.power_hz == 0 || arrival.power_hz > 1e4) continue;
      hal::Replica replica = modes.replica(arrival);
      replica.doppler_hz += GetParam().offset_hz;
      replica.first_sample += GetParam().offset_samples;
      const Grids grids = modes.correlate(replica);
      for (int q = 0; q < hal::kQuarters; ++q)
        ASSERT_NEAR(grids[kDrawn].fill[q], grids[kSamples].fill[q], 1e-4);
      for (int tap = 0; tap < hal::kTaps; ++tap) taps[tap].add(grids, tap);
    }
  }
  for (const Comparison& tap : taps) tap.expect_alike(0.05, 0.1);
}

INSTANTIATE_TEST_SUITE_P(
    Generator, Modes,
    testing::Values(
        Case{"Indoors", ""}, Case{"LongEchoes", "cn0_dbhz = [25, 30]\nrician_k_db = 0\necho_delay_m = 60"},
        Case{"WrongDoppler", "cn0_dbhz = [25, 30]", 30},
        Case{"AcrossBitEdges", "cn0_dbhz = [25, 30]", 0, 7 * hal::kSamplesPerMs},
        Case{"Fade", "cn0_dbhz = [25, 30]" + always("fade", "db = 6")},
        Case{"SampleGaps", "cn0_dbhz = [25, 30]" + always("sample_gap", "gap_ms = 333")},
        Case{"Reflection", "cn0_dbhz = [25, 30]" + always("reflection", "satellites = 6\nexcess_m = 150")},
        Case{"StrongSatellites", always("strong_satellite", "satellites = 3\ncn0_dbhz = 50")},
        Case{"Jammer", always("jammer", "jn_db = 10\noffset_hz = 3000")},
        Case{"StrongJammer", "cn0_dbhz = [25, 30]" + always("jammer", "jn_db = 35\noffset_hz = -120000")},
        Case{"Liar", always("liar", "offset_m = 200")},
        Case{"Carried", "cn0_dbhz = [25, 30]" + always("carry", "speed_m_s = 15")},
        Case{"ClockJump",
             "cn0_dbhz = [25, 30]\n[[event]]\nkind = 'clock_jump'\nat_s = 7\njump_us = 40\njump_ppm = 0.5"}),
    [](const auto& each) { return each.param.name; });

TEST(ModeNoise, HasTheSameCovarianceAndTails) {
  BothModes modes(venue(1, always("fade", "db = 99")));
  std::array<std::array<Moments, hal::kTaps>, 2> products;
  std::array<Moments, 2> powers;
  std::array<Moments, 2> across_quarters;
  for (int block = 0; block < 500; ++block) {
    for (const Arrival& arrival : modes.next().arrivals) {
      const Grids grids = modes.correlate(modes.replica(arrival));
      for (const Mode mode : {kSamples, kDrawn}) {
        const auto& cells = grids[mode].cells;
        across_quarters[mode].add(std::real(cells[0][4] * std::conj(cells[1][4])));
        for (const auto& quarter : cells) {
          powers[mode].add(std::norm(quarter[4]));
          for (int tap = 0; tap < hal::kTaps; ++tap)
            products[mode][tap].add(std::real(quarter[0] * std::conj(quarter[tap])));
        }
      }
    }
  }
  for (const Mode mode : {kSamples, kDrawn}) {
    EXPECT_NEAR(powers[mode].mean(), 1, 0.025);
    EXPECT_NEAR(powers[mode].raw(2), 2, 0.12);
    EXPECT_NEAR(across_quarters[mode].mean(), 0, 0.035);
  }
  for (int tap = 0; tap < hal::kTaps; ++tap) {
    EXPECT_NEAR(products[kDrawn][tap].mean(), products[kSamples][tap].mean(), 0.035) << tap;
  }
}

// An absent code, at a Doppler shift a whole number of kilohertz from the strong satellite's.
TEST(ModeInterference, StrongSatelliteLeaksTheSameCrossCorrelation) {
  BothModes modes(venue(1, always("strong_satellite", "satellites = 1\ncn0_dbhz = 50")));
  Comparison leak;
  for (int block = 0; block < 100; ++block) {
    const Arrival& strong = *std::ranges::max_element(modes.next().arrivals, {}, &Arrival::power_hz);
    for (int line = -3; line <= 3; ++line) {
      hal::Replica replica = modes.replica(strong);
      replica.prn = (strong.id.prn + line + 10) % gnss::kMaxPrn + 1;
      replica.doppler_hz += 1000 * line;
      replica.code_phase_chips += 7.3 * block;
      const Grids grids = modes.correlate(replica);
      for (int tap = 0; tap < hal::kTaps; ++tap) leak.add(grids, tap);
    }
  }
  EXPECT_GT(leak.shared.mean(), 0.5);
  leak.expect_alike(0.1, 0.05);
}

// A carrier on the strongest line of a code's spectrum. Only the weakest is too faint to be cancelled.
TEST(ModeInterference, JammerLeavesTheSameLine) {
  constexpr int kPrn = 6;
  int line = 1;
  for (int k = 2; k < 500; ++k) {
    if (std::norm(code_line(kPrn, k)) > std::norm(code_line(kPrn, line))) line = k;
  }
  for (const int jn_db : {-35, -28, 20}) {
    BothModes modes(
        venue(1, always("fade", "db = 99") + always("jammer", "offset_hz = " + std::to_string(line * 1000) +
                                                                  "\njn_db = " + std::to_string(jn_db))));
    Comparison tone;
    for (int block = 0; block < 3000; ++block) {
      const Slot& slot = modes.next();
      hal::Replica replica = modes.replica(slot.arrivals.front());
      replica.prn = kPrn;
      replica.doppler_hz = slot.jammers.front().frequency_hz - line * 1000;
      tone.add(modes.correlate(replica), hal::kPromptTap);
    }
    SCOPED_TRACE(jn_db);
    tone.expect_alike(0, 0.07);
    EXPECT_EQ(tone.shared.mean() > 0.04, jn_db == -35);
  }
}

TEST(ModeScans, ShowAStrongSatellitesLeakAtTheSameLags) {
  BothModes modes(venue(1, always("strong_satellite", "satellites = 1\ncn0_dbhz = 50")));
  std::vector<hal::Replica> replicas;
  for (int block = 0; block < 15; ++block) {
    replicas.push_back(
        modes.replica(*std::ranges::max_element(modes.next().arrivals, {}, &Arrival::power_hz)));
    replicas.back().prn = replicas.back().prn % gnss::kMaxPrn + 1;
    replicas.back().doppler_hz += 2000;
  }
  const Profiles sums = modes.scan(replicas);
  const Eigen::Map<const Eigen::VectorXf> sampled(sums[kSamples].data(), hal::kSamplesPerMs);
  const Eigen::Map<const Eigen::VectorXf> drawn(sums[kDrawn].data(), hal::kSamplesPerMs);
  EXPECT_NEAR(drawn.mean(), sampled.mean(), 1);
  EXPECT_NEAR(drawn.norm() / sampled.norm(), 1, 0.1);
  EXPECT_GT(drawn.normalized().dot(sampled.normalized()), 0.8);
}

TEST(ModeScans, HaveTheSamePeakAndNoise) {
  for (const int blocks : {1, 3, 10}) {
    BothModes modes(venue(1, "cn0_dbhz = [25, 30]"));
    std::array<Moments, 2> peak;
    std::array<Moments, 2> noise;
    std::array<Moments, 2> neighbours;
    for (int trial = 0; trial < 1000 / blocks; ++trial) {
      std::vector<hal::Replica> replicas;
      for (int block = 0; block < blocks; ++block) {
        replicas.push_back(modes.replica(modes.next().arrivals[trial % 8]));
        replicas.back().code_phase_chips += gnss::kCodeChips - 1000 * hal::kLagChips;
      }
      const Profiles sums = modes.scan(replicas);
      for (const Mode mode : {kSamples, kDrawn}) {
        peak[mode].add(sums[mode][1000]);
        for (int lag = 0; lag < 990; ++lag) {
          noise[mode].add(sums[mode][lag] / std::sqrt(blocks));
          neighbours[mode].add(sums[mode][lag] * sums[mode][lag + 1] / blocks);
        }
      }
    }
    EXPECT_GT(peak[kSamples].mean(), 5 * blocks);
    EXPECT_NEAR(peak[kDrawn].mean() / peak[kSamples].mean(), 1, 0.1) << blocks;
    EXPECT_NEAR(noise[kDrawn].mean(), noise[kSamples].mean(), 0.05) << blocks;
    EXPECT_NEAR(noise[kDrawn].variance(), noise[kSamples].variance(), 0.06) << blocks;
    EXPECT_NEAR(noise[kDrawn].raw(3), noise[kSamples].raw(3), 0.2) << blocks;
    EXPECT_NEAR(neighbours[kDrawn].mean(), neighbours[kSamples].mean(), 0.05) << blocks;
  }
}

}  // namespace
}  // namespace canopy::generator
