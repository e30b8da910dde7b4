#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "dsp/sample_correlator.h"
#include "gnss/geodesy.h"
#include "real_signals.h"
#include "support/program.h"

namespace canopy::snapshot {
namespace {

using nlohmann::json;
using ::testing::HasSubstr;

using RealSignals = testing::NeedsOutsideData;

// A leak from a strong satellite follows that one's code, so its own Doppler would not predict it later on.
void expect_listed_and_no_absent(const RealRecording& real, int later_ms, double within_m) {
  recording::Reader reader = real.open();
  Snapshot early(reader, 40);
  reader.skip_to(later_ms);
  Snapshot late(reader, 100);
  Searcher searcher;
  searcher.open(early);
  const std::vector<Measurement> found = searcher.acquire({gnss::System::kGps}, 0);
  searcher.open(late);
  for (const Listed& listed : real.listed) {
    const auto match =
        std::ranges::find(found, listed.id(), [](const Measurement& m) { return m.signal.id; });
    ASSERT_NE(match, found.end()) << listed.prn;
    EXPECT_NEAR(listed.error_m(match->signal.code_phase_chips), 0, kListedWithinM) << listed.prn;
    EXPECT_NEAR(match->signal.doppler_hz, listed.doppler_hz, 50) << listed.prn;
  }
  for (const Measurement& first : found) {
    const Measurement again =
        searcher.search(first.signal.id, first.signal.doppler_hz, 50, 1e-3).value_or(Measurement{});
    const double chips =
        again.signal.code_phase_chips - first.signal.code_phase_at(later_ms * hal::kSamplesPerMs);
    EXPECT_NEAR(std::remainder(chips, gnss::kCodeChips) * gnss::kChipM, 0, within_m) << first.signal.id.prn;
  }
}

TEST_F(RealSignals, AcquiresTheIqRecording) { expect_listed_and_no_absent(long_recording(), 400, 45); }
TEST_F(RealSignals, AcquiresTheRealIfRecording) { expect_listed_and_no_absent(real_if_recording(), 40, 60); }

struct OtherSatellite {
  std::string id;
  double code_start_ms = 0;
  double doppler_hz = 0;
  std::string secondary_chip;
};

// The Galileo and BeiDou satellites that a recording's notes list.
std::vector<OtherSatellite> others_in(const std::filesystem::path& recording) {
  std::istringstream lines(testing::read_text(testing::outside_data("iq/other_systems.csv")));
  std::vector<OtherSatellite> others;
  for (std::string line; std::getline(lines, line);) {
    std::istringstream row(line);
    std::array<std::string, 6> cells;
    for (std::string& cell : cells) std::getline(row, cell, ',');
    if (cells[0] != recording.filename() || !gnss::parse_satellite(cells[1])) continue;
    others.push_back({cells[1], std::stod(cells[2]), std::stod(cells[3]), cells[5]});
  }
  return others;
}

// The recording begins on a whole second, so a page starts in it after the signal's 80 ms of flight.
TEST_F(RealSignals, GalileosDataChannelStartsTheSecondWithThePageSync) {
  const RealRecording real = long_recording();
  recording::Reader reader = real.open();
  HeldFrames frames = HeldFrames::read(reader, 250);
  dsp::SampleCorrelator correlator(frames, gnss::read_galileo_codes(galileo_codes()));
  correlator.end_sample();
  std::array<std::complex<double>, 2> products{};  // in that period of the pilot, and in the next
  std::array<double, 2> powers{};
  for (const OtherSatellite& listed : others_in("L1_20211202_084700_4MHz_IQ.bin")) {
    if (listed.id.front() != 'E') continue;
    const double page_ms = listed.code_start_ms + 4 * (25 - std::stoi(listed.secondary_chip));
    for (const int later_ms : {0, 20, 100, 120}) {
      const std::int64_t ms = std::llround(page_ms) + later_ms;
      const double sent_ms = static_cast<double>(ms) * (1 + listed.doppler_hz / gnss::kCarrierHz) - page_ms;
      std::array<hal::Replica, 2> replicas;
      replicas.fill({std::stoi(listed.id.substr(1)), ms * hal::kSamplesPerMs,
                     std::fmod(sent_ms + 100, 100) * gnss::kChipsPerMs, listed.doppler_hz, 0,
                     gnss::System::kGalileo});
      replicas[1].channel = hal::Channel::kPageSync;
      std::array<hal::BlockGrid, 2> grids;
      correlator.correlate(replicas, grids);
      for (int q = 0; q < hal::kQuarters; ++q) {
        const std::complex<double> pilot = grids[0].cells[q][hal::kPromptTap];
        products.at(later_ms / 100) +=
            std::conj(pilot) * std::complex<double>(grids[1].cells[q][hal::kPromptTap]);
        powers.at(later_ms / 100) += std::norm(pilot) - 1;
      }
    }
  }
  EXPECT_LT(std::abs(products[0] / powers[0] + 1.0), 0.05);
  EXPECT_LT(std::abs(products[1] / powers[1]), 0.7);
}

// Returns the listed satellites that were not found.
std::vector<std::string> acquire_others(const std::filesystem::path& recording,
                                        std::vector<std::string> options, double within_m) {
  options.insert(options.begin(), {"acquire", recording, "--json", "--ppm", "0", "--systems", "E,C",
                                   "--galileo-codes", galileo_codes()});
  std::map<std::string, json> found;
  std::istringstream lines(testing::run_canopy(options).out);
  for (std::string line; std::getline(lines, line);) found[json::parse(line)["id"]] = json::parse(line);
  std::vector<std::string> missed;
  for (const OtherSatellite& listed : others_in(recording)) {
    const auto match = found.extract(listed.id);
    if (match.empty()) {
      missed.push_back(listed.id);
      continue;
    }
    EXPECT_NEAR(match.mapped()["code_start_ms"].get<double>(), listed.code_start_ms,
                within_m / kLightSpeed * 1e3)
        << listed.id;
    EXPECT_NEAR(match.mapped()["doppler_hz"].get<double>(), listed.doppler_hz, 50) << listed.id;
  }
  EXPECT_THAT(found, ::testing::IsEmpty());
  return missed;
}

TEST_F(RealSignals, AcquiresGalileoAndBeidouInTheIqRecording) {
  const std::filesystem::path recording = long_recording().description.data;
  ASSERT_EQ(others_in(recording).size(), 17);
  EXPECT_THAT(acquire_others(recording, {"--format", "ci8", "--rate", "4e6", "--invert-q"}, 8),
              ::testing::IsEmpty());
}

TEST_F(RealSignals, AcquiresGalileoAndBeidouInTheRealIfRecording) {
  const std::filesystem::path recording = real_if_recording().description.data;
  ASSERT_EQ(others_in(recording).size(), 19);
  EXPECT_THAT(acquire_others(recording, {"--format", "ri8", "--rate", "12e6", "--if", "3e6"}, 8),
              ::testing::IsEmpty());
}

// E01 has 34 dB-Hz, which noise reaches in 12 ms at some code and Doppler of most skies.
TEST_F(RealSignals, AcquiresGalileoAndBeidouInAOneBitSnapshot) {
  EXPECT_THAT(acquire_others(testing::outside_data("iq/snapper_w00_snapshots.json"), {}, 45),
              ::testing::IsSubsetOf({"E01"}));
}

// The device's own correlator sums a pilot coherently, so it needs the secondary code right too.
TEST_F(RealSignals, TheDevicesCorrelatorPeaksAtEachListedPilotAndItsTime) {
  constexpr int kShifts = 50;
  constexpr int kEarlyMs = 16;
  const RealRecording real = long_recording();
  recording::Reader reader = real.open();
  HeldFrames frames = HeldFrames::read(reader, 21);
  dsp::SampleCorrelator correlator(frames, gnss::read_galileo_codes(galileo_codes()));
  correlator.end_sample();
  for (const OtherSatellite& listed : others_in(real.description.data)) {
    const gnss::SatelliteId id = gnss::parse_satellite(listed.id).value_or(gnss::SatelliteId{});
    const double chips = std::stod(listed.secondary_chip) * gnss::signal_of(id).code_chips -
                         listed.code_start_ms * gnss::kChipsPerMs;
    hal::Replica replica{id.prn, 0, chips, listed.doppler_hz, 0, id.system};
    hal::BlockGrid grid;
    correlator.correlate({&replica, 1}, {&grid, 1});
    Eigen::Array<std::complex<float>, hal::kTaps, 1> sum = decltype(sum)::Zero();
    for (const auto& cells : grid.cells) sum += decltype(sum)::Map(cells.data());
    int best = 0;
    EXPECT_GT(sum.abs2().maxCoeff(&best) / hal::kQuarters, 25) << listed.id;
    EXPECT_EQ(best, hal::kPromptTap) << listed.id;

    replica.code_phase_chips -= kEarlyMs * gnss::kChipsPerMs;
    Eigen::Array<std::complex<float>, kShifts, 1> prompts;
    float fill = 0;
    correlator.correlate_shifts({&replica, 1}, kShifts, {prompts.data(), kShifts}, {&fill, 1});
    // Another shift may have the same few secondary chips, or their negatives.
    EXPECT_GT(std::abs(prompts[kEarlyMs]), 0.99 * prompts.abs().maxCoeff()) << listed.id;
  }
}

testing::Outcome solve_walk(std::vector<std::string> options) {
  options.insert(options.begin(), {"solve", testing::outside_data("iq/snapper_w00_snapshots.json"), "--nav",
                                   testing::outside_data("iq/snapper_w00_nav.rnx"), "--json"});
  return testing::run_canopy(options);
}

// In order, with an infinite one for each snapshot without a fix. Every fix must be within its bounds.
std::vector<double> errors_of_walk(const std::vector<std::string>& options) {
  const json track = json::parse(testing::read_text(testing::outside_data("iq/snapper_w00_truth.json")));
  std::istringstream lines(solve_walk(options).out);
  std::vector<double> errors_m;
  for (std::string line; std::getline(lines, line);) {
    const json fix = json::parse(line);
    const json& point = track.at(errors_m.size());
    EXPECT_THAT(fix["time"].get<std::string>(), HasSubstr(point["time"].get<std::string>()));
    errors_m.push_back(INFINITY);
    if (fix["status"] != "fix") continue;
    const gnss::Geodetic truth{point["latitude"], point["longitude"], 112};
    const Vec3 error =
        gnss::enu_from_ecef(truth) *
        (gnss::to_ecef({fix["lat_deg"], fix["lon_deg"], fix["height_m"]}) - gnss::to_ecef(truth));
    errors_m.back() = error.head<2>().norm();
    EXPECT_LE(errors_m.back(), fix["snapshot"]["bound_h_m"].get<double>());
    EXPECT_LE(std::abs(error.z()), fix["snapshot"]["bound_v_m"].get<double>());
  }
  EXPECT_EQ(errors_m.size(), 301);
  std::ranges::sort(errors_m);
  return errors_m;
}

TEST_F(RealSignals, SolvesTheOxfordWalkFromEightKilometresOff) {
  const std::vector<double> errors_m =
      errors_of_walk({"--near", "51.7,-1.2", "--galileo-codes", galileo_codes()});
  EXPECT_LE(errors_m.at(150), 9);
  EXPECT_LE(errors_m.at(285), 24);
}

TEST_F(RealSignals, SolvesTheOxfordWalkWithGpsAlone) {
  const std::vector<double> errors_m = errors_of_walk({"--near", "51.7,-1.2", "--systems", "G"});
  EXPECT_LE(errors_m.at(150), 15);
  EXPECT_TRUE(std::isfinite(errors_m.at(286)));
}

// That is the height above the sea, and 47 m too low.
TEST_F(RealSignals, AWrongHeightBreaksNoBound) {
  for (const char* systems : {"G", "G,C"}) {
    EXPECT_TRUE(std::isfinite(
        errors_of_walk({"--near", "51.7,-1.2", "--height", "65", "--systems", systems}).at(270)));
  }
}

TEST_F(RealSignals, GivesNoFixFromAssistanceThatIsFarOff) {
  for (const auto& [near, time] :
       {std::pair("55.9,-3.2", "2021-11-22T12:40:00Z"), std::pair("51.7,-1.2", "2021-11-22T12:50:00Z")}) {
    const testing::Outcome outcome =
        solve_walk({"--near", near, "--time", time, "--skip", "292", "--ppm", "1"});
    EXPECT_EQ(outcome.status, 1);
    EXPECT_THAT(outcome.err, HasSubstr("0 of 9 snapshots fixed"));
  }
  EXPECT_THAT(solve_walk({"--near", "51.7,-1.2", "--time", "2021-11-23T12:40:00Z"}).err,
              HasSubstr("stale ephemeris"));
  EXPECT_THAT(solve_walk({}).err, HasSubstr("give --near"));
}

}  // namespace
}  // namespace canopy::snapshot
