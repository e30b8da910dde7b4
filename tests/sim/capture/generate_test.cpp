// `canopy generate`, read back with the product's own readers.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "capture/recording_writer.h"
#include "capture/rinex_writer.h"
#include "dsp/sample_correlator.h"
#include "gnss/orbit.h"
#include "gnss/rinex.h"
#include "recording/reader.h"
#include "support/program.h"
#include "world/constellation.h"
#include "world/world.h"

namespace canopy::capture {
namespace {

using ::testing::HasSubstr;
using testing::Outcome;
using testing::read_text;
using testing::Scratch;

constexpr const char* kOpenSky = CANOPY_SOURCE_DIR "/scenarios/open-sky.toml";

Outcome generate(const std::filesystem::path& stem, std::vector<std::string> words) {
  words.insert(words.begin(), {"generate", kOpenSky, "--out", stem});
  return testing::run_canopy(words);
}

void no_warning(const std::string& warning) { ADD_FAILURE() << warning; }

class WholeRecording final : public hal::SampleSource {
 public:
  explicit WholeRecording(const recording::Description& description) {
    recording::Reader reader(description, no_warning);
    while (reader.read_frame(frames_.emplace_back())) {
    }
    frames_.pop_back();
  }
  int samples_per_frame() const override { return hal::kSamplesPerMs; }
  std::int64_t end_frame() override { return std::ssize(frames_); }
  std::span<const hal::Sample> frame(std::int64_t index) override { return frames_.at(index); }

 private:
  std::vector<std::array<hal::Sample, hal::kSamplesPerMs>> frames_;
};

TEST(Generate, SatellitesAreWhereTheTruthFileSays) {
  const Scratch scratch;
  ASSERT_EQ(generate(scratch / "sky", {"--from", "9.98", "--seconds", "0.05", "--rate", "4e6"}).status, 0);
  EXPECT_EQ(std::filesystem::file_size(scratch / "sky.sigmf-data"), 400'000);
  const recording::Description description = recording::describe(scratch / "sky", {}, no_warning);
  const auto meta = nlohmann::json::parse(read_text(scratch / "sky.sigmf-meta"))["global"];
  const gnss::GpsTime start{meta["canopy:true_start_epoch"], meta["canopy:true_start_fraction_s"]};
  EXPECT_NEAR(description.start.value_or(gnss::GpsTime{}) - start, 0, 0.021);
  const std::string lines = read_text(scratch / "sky.truth.jsonl");
  const auto truth = nlohmann::json::parse(lines.substr(0, lines.find('\n')));

  const world::World world(world::load_scenario(kOpenSky));
  const double oscillator_hz = world.device(1).oscillator().frequency_error(10) * gnss::kCarrierHz;
  WholeRecording samples(description);
  dsp::SampleCorrelator correlator(samples, gnss::read_galileo_codes(scratch / "sky.galileo.txt"));
  correlator.end_sample();
  int found = 0;
  for (const auto& satellite : truth["satellites"]) {
    const double doppler_hz = satellite["doppler_hz"];
    const double until_truth_s = gnss::GpsTime{truth["epoch"].get<Epoch>() + 1, 0} - start;
    const gnss::SatelliteId id =
        gnss::parse_satellite(satellite["id"].get<std::string>()).value_or(gnss::SatelliteId{});
    const gnss::Signal& signal = gnss::signal_of(id);
    // A truth line has the primary code's phase. The secondary code's follows from when the signal was sent.
    const double sent_ms = static_cast<double>((truth["epoch"].get<Epoch>() + 1 - signal.behind_gps_s) *
                                               1000 % signal.tiered_period_ms()) -
                           world.sky(0).path(id, 10, {}).pseudorange_m / kLightSpeed * 1000;
    const double primary_chips = satellite["code_phase_chips"];
    const double periods = std::round((sent_ms * gnss::kChipsPerMs - primary_chips) / signal.code_chips);
    const double chips = periods * signal.code_chips + primary_chips -
                         until_truth_s * gnss::kChipRateHz * (1 + doppler_hz / gnss::kCarrierHz);
    const double tiered_chips = signal.tiered_period_ms() * gnss::kChipsPerMs;
    const hal::Replica replica{
        id.prn, 0,        chips - tiered_chips * std::floor(chips / tiered_chips), doppler_hz - oscillator_hz,
        0,      id.system};
    hal::BlockGrid grid;
    correlator.correlate({&replica, 1}, {&grid, 1});
    std::array<float, hal::kTaps> power{};
    for (const auto& quarter : grid.cells) {
      for (int tap = 0; tap < hal::kTaps; ++tap) power[tap] += std::norm(quarter[tap]);
    }
    if (power[hal::kPromptTap] > (signal.has_pilot() ? 30 : 100) &&
        std::ranges::max(power) == power[hal::kPromptTap])
      ++found;
  }
  // One in forty is in a dropout.
  EXPECT_GE(found, std::max<int>(20, truth["satellites"].size() - 2));
}

TEST(Generate, NavigationFileGivesTheWorldsOrbits) {
  const Scratch scratch;
  ASSERT_EQ(generate(scratch / "sky.sigmf-meta", {"--seconds", "0.001"}).status, 0);
  const world::World world(world::load_scenario(kOpenSky));
  const gnss::NavigationData& sent = *world.broadcast_navigation();
  const gnss::NavigationData read = gnss::read_navigation(scratch / "sky.rnx");
  ASSERT_EQ(read.ephemerides.size(), sent.ephemerides.size());
  for (const gnss::Ephemeris& record : sent.ephemerides) {
    const gnss::GpsTime time = record.toe + 1000;
    const gnss::SatelliteState state =
        gnss::satellite_state(*gnss::select_ephemeris(read, record.id(), time), time);
    EXPECT_LT((state.position - gnss::satellite_state(record, time).position).norm(), 1e-3);
    EXPECT_NEAR(state.clock_s, gnss::satellite_state(record, time).clock_s, 1e-13);
  }
  for (int k = 0; k < 4; ++k) {
    EXPECT_NEAR(read.ionosphere.alpha[k] / sent.ionosphere.alpha[k], 1, 1e-4);
    EXPECT_NEAR(read.ionosphere.beta[k] / sent.ionosphere.beta[k], 1, 1e-4);
  }
}

TEST(Generate, WritesEverySystemsOrbitsAndTheCodesThatItUsed) {
  const Scratch scratch;
  const auto scenario = scratch.write("all.toml", "systems = ['G', 'E', 'C']\n[[venue]]\ndevices = 1");
  const world::World world(world::load_scenario(scenario));
  write_recording(world, {.from_s = 0, .seconds = 0.001, .stem = scratch / "sky"});
  EXPECT_EQ(*gnss::read_galileo_codes(scratch / "sky.galileo.txt").galileo(), *world.codes().galileo());
  EXPECT_EQ(gnss::read_navigation(scratch / "sky.rnx").ephemerides.size(),
            world.broadcast_navigation()->ephemerides.size());
}

TEST(RinexWriter, KeepsEveryMessageOfEverySystem) {
  const gnss::GpsTime start{2304 * gnss::kSecondsPerWeek, 0};
  for (const double a_dot : {0.0, 0.05}) {
    gnss::NavigationData data = world::built_in_constellation(start - 100, start, gnss::SystemSet::all());
    data.ephemerides.back().a_dot = a_dot;
    data.ephemerides.front().accuracy_m = 16;
    data.next_leap_seconds = 19;
    data.next_leap = start + 19;
    const gnss::NavigationData read = gnss::parse_navigation(to_rinex(data), "nav");
    ASSERT_EQ(read.ephemerides.size(), data.ephemerides.size());
    for (std::size_t k = 0; k < data.ephemerides.size(); ++k) {
      const gnss::SatelliteState sent = gnss::satellite_state(data.ephemerides[k], start);
      const gnss::SatelliteState state = gnss::satellite_state(read.ephemerides[k], start);
      EXPECT_EQ(read.ephemerides[k].id(), data.ephemerides[k].id());
      EXPECT_LT((state.position - sent.position).norm(), 1e-3);
      EXPECT_NEAR(state.clock_s, sent.clock_s, 1e-13);
    }
    EXPECT_EQ(read.ephemerides.front().accuracy_m, 16);
    EXPECT_EQ(read.next_leap, data.next_leap);
    EXPECT_NEAR(read.ionosphere.beta[3] / data.ionosphere.beta[3], 1, 1e-4);
  }
}

TEST(Generate, RangesToNeighboursThatNoListNames) {
  const Scratch scratch;
  const auto scenario = scratch.write(
      "hall.toml", "link = {multicast = true, listed = false}\nvenue = [{devices = 3, radius_m = 20}]\n");
  const Outcome outcome =
      testing::run_canopy({"generate", scenario, "--out", scratch / "sky", "--seconds", "2"});
  ASSERT_EQ(outcome.status, 0) << outcome.err;
  EXPECT_THAT(read_text(scratch / "sky.sensors.jsonl"), HasSubstr("ranging"));
}

TEST(Generate, BadRequestNamesTheCauseAndSparesTheEarlierRecording) {
  const Scratch scratch;
  ASSERT_EQ(generate(scratch / "sky", {"--seconds", "0.01"}).status, 0);
  const auto files_before = std::distance(std::filesystem::directory_iterator(scratch.path()), {});
  const std::string before = read_text(scratch / "sky.sigmf-data");
  const std::vector<std::pair<std::vector<std::string>, std::string>> requests{
      {{"--device", "2"}, "no device 2"},
      {{"--from", "100", "--seconds", "30"}, "not from 100 s to 130 s"},
      {{"--seconds", "-1"}, "at least a millisecond"},
      {{"--seconds", "nan"}, "is not a number"},
      {{"--rate", "2048001"}, "multiple of 1000"},
      {{"--rate", "1e12"}, "--rate"}};
  for (const auto& [words, cause] : requests) {
    const Outcome outcome = generate(scratch / "sky", words);
    EXPECT_EQ(outcome.status, 2);
    EXPECT_THAT(outcome.err, HasSubstr(cause));
  }
  EXPECT_THAT(generate(scratch / "absent/sky", {}).err, HasSubstr("absent/sky.sigmf-data: No such file"));
  EXPECT_TRUE(read_text(scratch / "sky.sigmf-data") == before);
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(scratch.path()), {}), files_before);
}

TEST(Generate, SparesTheScenariosOwnInputs) {
  const Scratch scratch;
  const std::string venue = "systems = ['G', 'E']\nvenue = [{devices = 1}]\n";
  const auto run = [&](const std::string& keys) {
    return testing::run_canopy(
        {"generate", scratch.write("s.toml", keys + venue), "--out", scratch / "sky", "--seconds", "0.01"});
  };
  ASSERT_EQ(run("duration_s = 86400\n").status, 0);
  const std::string whole_day = read_text(scratch / "sky.rnx");
  std::filesystem::create_symlink("sky.rnx", scratch / "latest.rnx");
  for (const std::string name : {"sky.rnx", "./sky.rnx", "latest.rnx"}) {
    EXPECT_THAT(run("navigation = '" + name + "'\n").err, HasSubstr("sky.rnx is an input")) << name;
    EXPECT_TRUE(read_text(scratch / "sky.rnx") == whole_day);
  }
  EXPECT_EQ(run("galileo_codes = 'sky.galileo.txt'\n").status, 0);
  scratch.write("sky.galileo.txt", read_text(scratch / "sky.galileo.txt") + "# my note\n");
  EXPECT_THAT(run("galileo_codes = 'sky.galileo.txt'\n").err, HasSubstr("sky.galileo.txt is an input"));
}

TEST(Generate, SparesFilesThatItDidNotMake) {
  for (const std::string ending :
       {".sigmf-data", ".sigmf-meta", ".rnx", ".galileo.txt", ".sensors.jsonl", ".truth.jsonl"}) {
    const Scratch scratch;
    const auto mine = scratch.write("sky" + ending, "mine");
    EXPECT_THAT(generate(scratch / "sky", {"--seconds", "0.01"}).err, HasSubstr("would be lost")) << ending;
    EXPECT_TRUE(read_text(mine) == "mine") << ending;
    EXPECT_EQ(std::distance(std::filesystem::directory_iterator(scratch.path()), {}), 1);
  }
}

TEST(Results, NoCommandWritesOverAFileOfAnotherKind) {
  const Scratch scratch;
  const std::string scenario = scratch.write("s.toml", "duration_s = 2\nvenue = [{devices = 1}]\n");
  const std::string run = scratch / "run";
  ASSERT_EQ(
      testing::run_canopy({"run", scenario, "--virtual", "--signal", "correlator", "--out", run}).status, 0);
  const std::pair<std::vector<std::string>, std::string> commands[] = {
      {{"report", run, "--out", run + "/run.json"}, run + "/run.json"},
      {{"check", run, "--summary", scenario}, scenario},
      {{"sweep", "--near", scenario, "--count", "1", "--out", scenario}, scenario},
      {{"plan", scenario, "--out", scratch.path()}, scratch.write("plan.json", "{}")}};
  for (const auto& [words, file] : commands) {
    const std::string before = read_text(file);
    EXPECT_THAT(testing::run_canopy(words).err, HasSubstr("would be lost")) << words.front();
    EXPECT_TRUE(read_text(file) == before) << words.front();
  }
  for (int k = 0; k < 2; ++k) EXPECT_EQ(testing::run_canopy({"report", run}).status, 0);
}

}  // namespace
}  // namespace canopy::capture
