// canopy survey, on recordings that canopy generate makes, and its meter on a real one.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <random>

#include "host/snapshot/real_signals.h"
#include "support/program.h"
#include "survey/meter.h"

namespace canopy::survey {
namespace {

using nlohmann::json;
using ::testing::HasSubstr;

class Surveys : public ::testing::Test {
 protected:
  // A receiver that stands clear of echoes, with an oscillator within 0.1 ppm.
  void generate(double cn0_dbhz, int seconds, const std::string& top = "", const std::string& end = "") {
    const auto scenario =
        dir_.write("site.toml",
                   fmt::format("duration_s = {}\nclock.offset_ppm = [-0.1, 0.1]\n{}\n[[venue]]\ndevices = 1\n"
                               "walking = 0\nchurn_per_min = 0\nrician_k_db = 40\ncn0_dbhz = {}\n{}",
                               seconds + 2, top, cn0_dbhz, end));
    const testing::Outcome outcome = testing::run_canopy(
        {"generate", scenario, "--out", name_, "--rate", "2048000", "--seconds", std::to_string(seconds)});
    ASSERT_EQ(outcome.status, 0) << outcome.err;
  }
  testing::Outcome survey(std::vector<std::string> more, const char* tuner_hz = "0") const {
    more.insert(more.begin(), {"survey", name_, "--nav", name_ + ".rnx", "--galileo-codes",
                               name_ + ".galileo.txt", "--frequency-limit-ppm", "0.1", "--tuner-limit-hz",
                               tuner_hz, "--time-limit-s", "0.021", "--jobs", "2"});
    return testing::run_canopy(more);
  }
  // Of the satellites that the world sends, by the letter of their system. Each must have a level.
  std::map<char, std::vector<double>> errors_db(const json& found, const std::string& systems) const {
    const std::string text = testing::read_text(name_ + ".truth.jsonl");
    const json truth = json::parse(text.substr(0, text.find('\n')));
    std::map<char, std::vector<double>> errors;
    for (const json& satellite : found["satellites"]) {
      const std::string id = satellite["id"];
      if (satellite["elevation_deg"] < 9 || systems.find(id[0]) == std::string::npos) continue;
      for (const json& sent : truth["satellites"]) {
        if (sent["id"] != id) continue;
        if (sent["cn0_dbhz"] < 0) {
          EXPECT_TRUE(satellite.contains("under_dbhz")) << satellite;
        } else {
          errors[id[0]].push_back(satellite.value("cn0_dbhz", -99.0) - sent["cn0_dbhz"].get<double>());
        }
      }
    }
    return errors;
  }

  testing::Scratch dir_;
  std::string name_ = dir_ / "site";
};
using Weak = Surveys;

// Over so few seconds the world's shadowing of 2 dB stays in each level.
TEST_F(Surveys, MeasuresEverySystemBehindAnOffsetTunerAndLimitsABlockedSide) {
  generate(30, 6, "clock.carrier_offset_hz = [700, 700]", "sky_blocked_deg = [0, 120]");
  const testing::Outcome outcome = survey({"--json"}, "1200");
  ASSERT_EQ(outcome.status, 0) << outcome.err;
  const auto errors = errors_db(json::parse(outcome.out), "GEC");
  ASSERT_EQ(errors.size(), 3);
  for (const auto& [system, of_system] : errors) {
    EXPECT_THAT(of_system, ::testing::Each(::testing::DoubleNear(0, 6))) << system;
    EXPECT_NEAR(std::reduce(of_system.begin(), of_system.end()) / static_cast<double>(of_system.size()), 0,
                2);
  }
}

TEST_F(Surveys, PrintsASkyPlotAndALineThatAScenarioTakes) {
  generate(30, 2);
  const std::string text = survey({}).out;
  EXPECT_THAT(text, ::testing::ContainsRegex("N  \\..*G[0-9]+:[23][0-9].*  S  "));
  const auto scenario =
      dir_.write("plan.toml", "[[venue]]\ndevices = 1\n" + text.substr(text.find("cn0_dbhz = [")));
  EXPECT_EQ(testing::run_canopy({"generate", scenario, "--out", dir_ / "again", "--seconds", "0.1"}).status,
            0);
}

TEST_F(Surveys, GivesOnlyATrueLimitWhereItFindsNothing) {
  generate(5, 3);
  const testing::Outcome outcome = survey({"--json"});
  EXPECT_EQ(outcome.status, 1);
  const json found = json::parse(outcome.out);
  EXPECT_GT(found["mean_under_dbhz"], 10);
  EXPECT_LT(found["mean_under_dbhz"], 17);
  EXPECT_THAT(outcome.out, ::testing::Not(HasSubstr("cn0_dbhz")));
}

TEST_F(Surveys, WarnsOfARecordingThatHasLostSamples) {
  generate(30, 8);
  std::string samples = testing::read_text(name_ + ".sigmf-data");
  dir_.write("site.sigmf-data", samples.erase(samples.size() / 2, 1000));
  EXPECT_THAT(survey({}).err, HasSubstr("lost samples"));
}

TEST_F(Surveys, BeginsAfterAGapAndGivesTheVenuesLevel) {
  generate(28, 12);
  std::string samples = testing::read_text(name_ + ".sigmf-data");
  std::fill_n(samples.begin(), 30'000'000, '\0');
  dir_.write("site.sigmf-data", samples);
  const testing::Outcome outcome = survey({"--json"});
  ASSERT_EQ(outcome.status, 0) << outcome.out << outcome.err;
  const json range = json::parse(outcome.out)["cn0_dbhz"];
  EXPECT_NEAR((range[0].get<double>() + range[1].get<double>()) / 2, 28, 3) << range;
}

TEST_F(Surveys, NamesBadInput) {
  generate(30, 1);
  EXPECT_THAT(survey({"--time", "2024-03-05T08:00:00Z"}).err, HasSubstr("site.rnx"));
  EXPECT_THAT(survey({"--systems", "E"}).err, HasSubstr("by GPS"));
  EXPECT_THAT(survey({"--position", "100,0,0"}).err, HasSubstr("latitude"));
  std::filesystem::resize_file(name_ + ".sigmf-data", 40'960);
  EXPECT_THAT(survey({}).err, HasSubstr("holds 10 ms"));
}

TEST_F(Weak, GpsIsMeasuredAt10DbHzWithinADecibelAndAHalf) {
  generate(10, 120);
  const testing::Outcome outcome = survey({"--json", "--systems", "G"});
  ASSERT_EQ(outcome.status, 0) << outcome.out << outcome.err;
  const std::vector<double> errors = errors_db(json::parse(outcome.out), "G").at('G');
  EXPECT_GE(errors.size(), 8);
  const double squares = std::inner_product(errors.begin(), errors.end(), errors.begin(), 0.0);
  EXPECT_LT(std::sqrt(squares / static_cast<double>(errors.size())), 1.0);
  EXPECT_THAT(errors, ::testing::Each(::testing::DoubleNear(0, 2.5)));  // with what is left of the shadowing
}

// The mean C/N0 of a satellite's first 480 ms, in blocks between its bits' edges, under added noise.
double metered_dbhz(const snapshot::HeldFrames& held, const snapshot::Signal& signal, int edge_ms,
                    double loss_db, int draws) {
  const double kept = std::pow(10, -loss_db / 20);
  std::mt19937_64 random(signal.id.prn);
  std::normal_distribution<> noise(0, hal::kSampleRms * std::sqrt(1 - square(kept)) + 1e-9);
  const auto weakened = [&](std::int8_t value) {
    return static_cast<std::int8_t>(std::lround(kept * value + noise(random)));
  };
  Meter meter;
  for (int draw = 0; draw < draws; ++draw) {
    std::span<const hal::Sample> left = held.samples;
    const NextFrame next = [&](std::span<hal::Sample> frame) {
      if (left.empty()) return false;
      for (std::size_t k = 0; k < frame.size(); ++k) frame[k] = {weakened(left[k].i), weakened(left[k].q)};
      left = left.subspan(frame.size());
      return true;
    };
    Playback playback(next, hal::Band::kNarrow, {});
    const auto first =
        static_cast<std::int64_t>((gnss::kCodeChips - signal.code_phase_chips) / hal::kLagChips);
    for (int ms = edge_ms; ms < 460; ms += hal::kMsPerBlock) {
      std::array replica{signal.replica(first + std::int64_t{ms} * hal::kSamplesPerMs)};
      replica[0].first_sample += kFirstFrame * hal::kSamplesPerMs;
      std::array<hal::BlockGrid, 1> grid;
      playback.holding(replica).correlate(replica, grid);
      meter.add(grid[0]);
    }
  }
  return meter.level(gnss::System::kGps, hal::Band::kNarrow, 0).cn0_dbhz;
}

using RealRecording = testing::NeedsOutsideData;

// It has no ephemeris and lasts half a second, so `canopy acquire`'s search gives the signals and their
// levels.
TEST_F(RealRecording, TheMeterAgreesWithAcquireAndFallsByTheNoiseThatIsAdded) {
  const snapshot::RealRecording real = snapshot::long_recording();
  recording::Reader wide = real.open();
  snapshot::Snapshot snapshot(wide, 100);
  snapshot::Searcher searcher;
  searcher.open(snapshot);
  recording::Reader narrow(real.description, {});
  const snapshot::HeldFrames held = snapshot::HeldFrames::read(narrow, 500);
  for (const snapshot::Listed& listed : {real.listed[0], real.listed[2], real.listed[5]}) {
    const auto found = searcher.search(listed.id(), listed.doppler_hz, 100, 1e-6);
    ASSERT_TRUE(found);
    std::vector<double> by_edge;
    for (int ms = 0; ms < hal::kMsPerBlock; ms += 2)
      by_edge.push_back(metered_dbhz(held, found->signal, ms, 0, 1));
    const auto clear_dbhz = std::ranges::max_element(by_edge);
    EXPECT_NEAR(*clear_dbhz, found->cn0_dbhz, 1.5) << listed.prn;
    const auto edge_ms = static_cast<int>(2 * (clear_dbhz - by_edge.begin()));
    EXPECT_NEAR(metered_dbhz(held, found->signal, edge_ms, *clear_dbhz - 17, 12), 17, 1.5) << listed.prn;
  }
}

}  // namespace
}  // namespace canopy::survey
