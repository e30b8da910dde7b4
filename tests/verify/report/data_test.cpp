// The data that the page carries.

#include <gmock/gmock.h>

#include "report/outcome.h"
#include "report/report.h"
#include "support/made_run.h"
#include "support/scratch.h"

namespace canopy::report {
namespace {

using nlohmann::json;
using ::testing::HasSubstr;
using testing::MadeRun;

json page_data(std::span<const std::filesystem::path> folders) {
  const std::string page = make_page(folders, {});
  const std::string open = R"(<script id="run" type="application/json">)";
  const std::size_t from = page.find(open) + open.size();
  return json::parse(page.substr(from, page.find('<', from) - from));
}

json page_data(const MadeRun& run) {
  const testing::Scratch scratch;
  run.write(scratch.path());
  return page_data({&scratch.path(), 1});
}

// Where a point holds these. page/run.js has the whole form.
constexpr int kGrade = 4;
constexpr int kReason = 5;
constexpr int kBrokenAxes = 12;

TEST(ReportData, HoldsEachSecondsTruthFixBoundsAndPeers) {
  MadeRun run(40);
  run.add_venue("hall", 1, 6);
  testing::MadeDevice& device = run.devices[1];
  device.outputs[4].fix.bound_h_hypothesis = "peers";
  device.set_error(5, 20);
  device.set_error(6, -40);
  device.withhold(7);
  device.outputs[8].fix.grids.erase(device.outputs[8].fix.grids.begin() + 2);
  const json map = page_data(run)["map"];
  const json& points = map["devices"][0]["points"];
  EXPECT_EQ(map["devices"][0]["peers"], json({2, 3, 4, 5, 6}));
  EXPECT_EQ(map["devices"][5]["home"], json({0, 56}));
  EXPECT_EQ(points[4], json({4, 0, 0, 200, Grade::kGood, 0, 30, 20, 350, 600, 1, 0, 0, 95, "f1"}));
  EXPECT_EQ(map["hypotheses"][1], "peers");
  EXPECT_EQ(points[5][kGrade], Grade::kPoor);
  EXPECT_EQ(points[6], json({6, 0, 0, 200, Grade::kViolation, 0, -400, 20, 350, 600, 0, 0, 1 + 8, 95, "f1"}));
  EXPECT_EQ(map["reasons"][points[7][kReason].get<int>()],
            json({"no_fix", hal::reasons().front().code, "too weak"}));
  EXPECT_EQ(points[8].back(), "d1");
}

TEST(ReportData, OpensOnAViolationBeforeAWorseFixOutsideTheEnvelope) {
  MadeRun run(10);
  run.add_venue("hall", 1, 3);
  run.devices[2].outputs[3].fix.position.height_m = 110;
  run.devices[3].set_error(4, 350);
  run.devices[3].truth[4].covered = false;
  const json data = page_data(run);
  const json& devices = data["map"]["devices"];
  EXPECT_EQ(data["featured"], 2);
  EXPECT_EQ(devices[1]["worst"], json({{"second", 3}, {"value", 1.5}}));
  EXPECT_EQ(devices[1]["points"][3][kBrokenAxes], 2);
  EXPECT_EQ(devices[2]["points"][4][kGrade], Grade::kWrongOutsideEnvelope);
  EXPECT_EQ(data["venues"][0]["series"]["wrong"], json({0, 0, 0, 1, 1, 0, 0, 0, 0, 0}));
}

TEST(ReportData, MarksAsManyViolationsAsTheCheckerCounts) {
  MadeRun run(10);
  testing::MadeDevice& device = run.add_venue("hall", 1, 3).devices[1];
  for (const int second : {3, 4, 5, 9}) device.set_error(second, 70);
  device.truth[4].uncovering_peers = {2};
  device.truth[5].uncovering_peers = {7};
  device.truth[8].uncovering_peers = {7};
  device.truth[8].after = device.truth[9].place;
  device.truth.pop_back();
  const json data = page_data(run);
  const auto is_violation = [](const json& point) { return point[kGrade] == Grade::kViolation; };
  const json& points = data["map"]["devices"][0]["points"];
  EXPECT_EQ(std::count_if(points.begin(), points.end(), is_violation), 2);
  EXPECT_EQ(data["figures"]["violations"], 2);
}

TEST(ReportData, HoldsAWrongFixOfTheWindowInWhichADeviceLeaves) {
  MadeRun run(10);
  testing::MadeDevice& device = run.add_venue("hall", 1, 1).devices[1];
  device.set_error(9, 70);
  device.truth[8].after = device.truth[9].place;
  device.truth.pop_back();
  const json data = page_data(run);
  EXPECT_EQ(data["figures"]["violations"], 1);
  EXPECT_EQ(data["map"]["devices"][0]["points"].back()[kGrade], Grade::kViolation);
}

TEST(ReportData, PlotsAndCountsEachVenueApart) {
  MadeRun run(40);
  run.add_venue("hall", 1, 4).add_venue("yard", 11, 4);
  run.devices[3].latency_ms[testing::kStart + 35] = 249;
  run.devices[2].truth[20].link_bytes += 62'500;
  run.devices[1].withhold(6);
  run.devices[1].withhold(36);
  const json venues = page_data(run)["venues"];
  const json& hall = venues[1]["series"];
  EXPECT_EQ(hall["latency_max"][35], 249);
  EXPECT_EQ(hall["link_max"][24], 300);
  EXPECT_EQ(hall["link_max"][25], 200);
  EXPECT_EQ(hall["good"][29], nullptr);
  EXPECT_EQ(hall["good"][36], 75);
  EXPECT_EQ(venues[0]["series"]["good"][36], 87.5);
  EXPECT_EQ(venues[2]["series"]["good"][36], 100);
  EXPECT_EQ(venues[1]["reasons"][0],
            json({{"name", hal::reasons().front().code}, {"eligible", 1}, {"all", 2}}));
  EXPECT_TRUE(venues[2]["reasons"].empty());
}

TEST(ReportData, ALongRunsPlotsKeepTheWorstSecondOfEachStep) {
  MadeRun run(40);
  run.add_venue("hall", 1, 2);
  run.info.duration_s = 300'000;
  run.devices[2].latency_ms[testing::kStart + 7] = 249;
  for (auto& [id, device] : run.devices) device.withhold(33);
  const json series = page_data(run)["venues"][0]["series"];
  EXPECT_EQ(series["latency_max"].size(), 1000);
  EXPECT_EQ(series["latency_max"][0], 249);
  EXPECT_EQ(series["good"][0], 0);
}

TEST(ReportData, ThinningKeepsOutagesWrongFixesAndTheWorstFix) {
  MadeRun run(40);
  testing::MadeDevice& device = run.add_venue("hall", 1, 1).devices[1];
  device.withhold(3);
  device.set_error(7, 20);
  for (const int second : {23, 24, 25, 26}) device.set_error(second, second == 25 ? 90 : 50);
  check::DeviceRecords records{{}, device.truth, {}, {}};
  for (const hal::Output& output : device.outputs) records.outputs.push_back(check::output_line(output, 230));
  std::vector<Epoch> seconds;
  for (const Outcome& outcome : thin(outcomes_of(records, run.info), run.info, 10))
    seconds.push_back(outcome.epoch - testing::kStart);
  EXPECT_THAT(seconds, ::testing::ElementsAre(0, 3, 4, 10, 20, 23, 25, 27, 30, 39));
}

TEST(ReportData, NoTextEndsItsElement) {
  const std::string text = "</script><!--<script>RUN_DATA";
  MadeRun run(5);
  run.info.name = text;
  run.add_venue(text, 1, 1);
  const json data = page_data(run);
  EXPECT_EQ(data["figures"]["scenario"], text);
  EXPECT_EQ(data["venues"][1]["name"], text);
}

TEST(ReportData, JoinsTheMachinesOfARun) {
  const testing::Scratch scratch;
  const std::vector<std::filesystem::path> folders{scratch / "a", scratch / "b"};
  const MadeRun run = MadeRun(5).add_venue("hall", 1, 5);
  run.share(0, 2).write(folders[0]);
  run.share(1, 2).write(folders[1]);
  EXPECT_EQ(page_data(folders)["map"]["devices"].size(), 5);
  EXPECT_EQ(page_data(folders)["figures"]["passed"], true);
  EXPECT_EQ(page_data({folders.data(), 1})["figures"]["passed"], false);
  EXPECT_THROW(make_page(folders, 6), InputError);
}

TEST(ReportData, SaysWhyThereAreNoImages) {
  MadeRun run(5);
  run.add_venue("hall", 1, 2);
  EXPECT_THAT(page_data(run)["images"]["frames"]["1"]["0"].get<std::string>(), HasSubstr("1.alignments"));
  run.info.audit = false;
  EXPECT_TRUE(page_data(run)["images"]["frames"].empty());
}

}  // namespace
}  // namespace canopy::report
