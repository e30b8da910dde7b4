// Galileo and BeiDou in both signal modes, and GPS beside them.
#include "both_modes.h"

namespace canopy::generator {
namespace {

const std::string kClear = "cn0_dbhz = [28, 33]";
const std::string kNarrowBand = "\nsample_rate_hz = 2048000";

bool is_pilot(const Arrival& arrival) { return gnss::signal_of(arrival.id).has_pilot(); }

hal::Replica advanced(hal::Replica replica, double chips) {
  const double period = gnss::signal_of(replica.system).tiered_period_ms() * gnss::kChipsPerMs;
  replica.code_phase_chips = std::fmod(replica.code_phase_chips + chips + period, period);
  return replica;
}

struct Setting {
  const char* name;
  std::string venue;
  std::string top{};
  double ahead_chips = 0;  // of the replica
  double offset_hz = 0;
};

class ThreeSystems : public testing::TestWithParam<Setting> {};

TEST_P(ThreeSystems, GiveTheSameSignalAtEveryTap) {
  BothModes modes(venue(1, GetParam().venue, kAllSystems + GetParam().top));
  std::array<std::array<Comparison, hal::kTaps>, gnss::kSystems.size()> taps;
  for (int block = 0; block < 200; ++block) {
    for (const Arrival& arrival : modes.next().arrivals) {
      if (arrival.power_hz == 0) continue;
      hal::Replica replica = advanced(modes.replica(arrival), GetParam().ahead_chips);
      replica.doppler_hz += GetParam().offset_hz;
      const Grids grids = modes.correlate(replica);
      for (int tap = 0; tap < hal::kTaps; ++tap) taps[index_of(arrival.id.system)][tap].add(grids, tap);
    }
  }
  for (const gnss::System system : gnss::kSystems) {
    for (int tap = 0; tap < hal::kTaps; ++tap) {
      SCOPED_TRACE(std::string(gnss::signal_of(system).system_name) + ", tap " + std::to_string(tap));
      taps[index_of(system)][tap].expect_alike(0.06, 0.15);
    }
  }
}

TEST(PageSync, StartsGalileosSecondInBothModes) {
  BothModes modes(venue(1, "cn0_dbhz = [40, 45]", "systems = ['E']"));
  Comparison anywhere;
  std::array<Moments, 2> at_start;
  for (int block = 0; block < 150; ++block) {
    for (const Arrival& arrival : modes.next().arrivals) {
      if (arrival.power_hz == 0) continue;
      hal::Replica replica = modes.replica(arrival);
      const Grids pilot = modes.correlate(replica);
      replica.channel = hal::Channel::kPageSync;
      const Grids data = modes.correlate(replica);
      anywhere.add(data, hal::kPromptTap);
      if (arrival.symbol % 250 >= 4) continue;
      for (const Mode mode : {kSamples, kDrawn})
        at_start[mode].add(
            std::real(whole_block(data[mode], hal::kPromptTap) / whole_block(pilot[mode], hal::kPromptTap)));
    }
  }
  anywhere.expect_alike(0.06, 0.15);
  EXPECT_GT(anywhere.shared.mean(), 10);
  for (const Mode mode : {kSamples, kDrawn}) EXPECT_NEAR(at_start[mode].mean(), -1, 0.1);
}

INSTANTIATE_TEST_SUITE_P(
    Generator, ThreeSystems,
    testing::Values(Setting{"Indoors", ""}, Setting{"Clear", kClear},
                    Setting{"OpenSky", "cn0_dbhz = [40, 45]"}, Setting{"NarrowBand", kClear, kNarrowBand},
                    Setting{"SidePeak", kClear, "", 0.55},
                    Setting{"NarrowSidePeak", kClear, kNarrowBand, -0.65},
                    Setting{"LongEchoes", kClear + "\nrician_k_db = -10\necho_delay_m = 50"},
                    Setting{"WrongDoppler", kClear, "", 0, 30},
                    Setting{"WrongByTwentyMs", kClear, "", 20 * gnss::kChipsPerMs},
                    Setting{"SampleGaps", kClear + always("sample_gap", "gap_ms = 333")},
                    Setting{"Reflection", kClear + always("reflection", "satellites = 20\nexcess_m = 150")},
                    Setting{"Jammer", kClear + always("jammer", "jn_db = 20\noffset_hz = 1100000")}),
    [](const auto& each) { return each.param.name; });

TEST(PilotNoise, HasTheSameCovariance) {
  for (const std::string& top : {kAllSystems, kAllSystems + kNarrowBand}) {
    BothModes modes(venue(1, always("fade", "db = 99"), top));
    std::array<std::array<Moments, hal::kTaps>, 2> products;
    for (int block = 0; block < 250; ++block) {
      for (const Arrival& arrival : modes.next().arrivals) {
        if (!is_pilot(arrival)) continue;
        const Grids grids = modes.correlate(modes.replica(arrival));
        for (const Mode mode : {kSamples, kDrawn}) {
          for (const auto& quarter : grids[mode].cells) {
            for (int tap = 0; tap < hal::kTaps; ++tap)
              products[mode][tap].add(std::real(quarter[hal::kFirstPilotTap] * std::conj(quarter[tap])));
          }
        }
      }
    }
    for (int tap = 0; tap < hal::kTaps; ++tap)
      EXPECT_NEAR(products[kDrawn][tap].mean(), products[kSamples][tap].mean(), 0.04) << tap;
  }
}

// Over the shifts that are no whole period of the primary code, only its sidelobes are left.
TEST(PilotShifts, ShowTheRealSecondaryCodesAndSidelobes) {
  constexpr int kShifts = 120;
  constexpr int kEarlyMs = 37;
  for (const gnss::System system : {gnss::System::kGalileo, gnss::System::kBeidou}) {
    const gnss::Signal& signal = gnss::signal_of(system);
    BothModes modes(venue(1, always("strong_satellite", "satellites = 1\ncn0_dbhz = 55"),
                          std::string("systems = ['") + signal.letter + "']"));
    std::array<Eigen::Matrix2d, 2> products{Eigen::Matrix2d::Zero(), Eigen::Matrix2d::Zero()};
    for (int block = 0; block < 100; ++block) {
      const Arrival& strong = *std::ranges::max_element(modes.next().arrivals, {}, &Arrival::power_hz);
      const auto prompts =
          modes.correlate_shifts(advanced(modes.replica(strong), -kEarlyMs * gnss::kChipsPerMs), kShifts);
      for (int shift = 0; shift < kShifts; ++shift) {
        const Eigen::Vector2cd both(prompts[kSamples][shift], prompts[kDrawn][shift]);
        products[(shift - kEarlyMs) % signal.code_period_ms() == 0 ? 0 : 1] +=
            (both * both.adjoint()).real() / (100 * kShifts);
      }
    }
    SCOPED_TRACE(signal.system_name);
    const auto& [peaks, sidelobes] = products;
    EXPECT_GT(peaks(0, 1) / std::sqrt(peaks(0, 0) * peaks(1, 1)), 0.99);
    EXPECT_NEAR(peaks(1, 1) / peaks(0, 0), 1, 0.15);
    EXPECT_GT(sidelobes(0, 1), 0.02);
    EXPECT_NEAR(sidelobes(1, 1) / sidelobes(0, 0), 1, 0.2);
  }
}

TEST(PilotShifts, NoiseIsSharedBetweenShiftsAsInSamples) {
  BothModes modes(venue(1, always("fade", "db = 99"), "systems = ['E']"));
  std::array<std::array<Moments, 12>, 2> products;
  for (int block = 0; block < 400; ++block) {
    for (const Arrival& arrival : modes.next().arrivals) {
      const auto prompts = modes.correlate_shifts(advanced(modes.replica(arrival), 1500), 12);
      for (const Mode mode : {kSamples, kDrawn}) {
        for (int shift = 0; shift < 12; ++shift)
          products[mode][shift].add(std::real(prompts[mode][0] * std::conj(prompts[mode][shift])));
      }
    }
  }
  for (int shift = 0; shift < 12; ++shift)
    EXPECT_NEAR(products[kDrawn][shift].mean(), products[kSamples][shift].mean(), 0.08) << shift;
}

}  // namespace
}  // namespace canopy::generator
