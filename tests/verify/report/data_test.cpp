// The data that the page carries.

#include <gmock/gmock.h>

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

TEST(ReportData, HoldsEachSecondsTruthFixBoundAndPeers) {
  MadeRun run(40);
  run.add_venue("hall", 1, 6);
  testing::MadeDevice& device = run.devices[1];
  device.set_error(5, 20);
  device.set_error(6, -40);
  device.withhold(7);
  device.outputs[8].fix.grids.erase(device.outputs[8].fix.grids.begin() + 2);
  const json map = page_data(run)["map"];
  const json& points = map["devices"][0]["points"];
  EXPECT_EQ(map["devices"][0]["peers"], json({2, 3, 4, 5, 6}));
  EXPECT_EQ(map["devices"][5]["home"], json({0, 56}));
  EXPECT_EQ(points[4], json({0, 0, 1, 0, 30, 350, 95, "f1"}));
  EXPECT_EQ(points[5][2], 2);
  EXPECT_EQ(points[6], json({0, 0, 3, 0, -400, 350, 95, "f1"}));
  EXPECT_EQ(map["reasons"][points[7][3].get<int>()], "no fix: too weak");
  EXPECT_EQ(points[8][7], "d1");
}

TEST(ReportData, PlotsTheWorstDeviceOfEachSecond) {
  MadeRun run(40);
  run.add_venue("hall", 1, 4);
  run.devices[3].latency_ms[testing::kStart + 35] = 249;
  run.devices[2].truth[20].link_bytes += 62'500;
  run.devices[1].withhold(36);
  const json series = page_data(run)["series"];
  EXPECT_EQ(series["latency_max"][35], 249);
  EXPECT_EQ(series["link_max"][24], 300);
  EXPECT_EQ(series["link_max"][25], 200);
  EXPECT_EQ(series["good"][29], nullptr);
  EXPECT_EQ(series["good"][36], 75);
}

TEST(ReportData, ALongRunsMapSkipsSecondsButItsPlotsDoNot) {
  MadeRun run(40);
  run.add_venue("hall", 1, 2);
  run.info.duration_s = 300'000;
  run.devices[1].set_error(6, 20);
  run.devices[2].latency_ms[testing::kStart + 7] = 249;
  const json data = page_data(run);
  EXPECT_EQ(data["map"]["stride_s"], 3);
  EXPECT_EQ(data["map"]["devices"][0]["points"].size(), 14);
  EXPECT_EQ(data["map"]["devices"][0]["points"][2][4], 200);
  EXPECT_EQ(data["series"]["latency_max"].size(), 1000);
  EXPECT_EQ(data["series"]["latency_max"][0], 249);
}

TEST(ReportData, NoTextEndsItsElement) {
  const std::string text = "</script><!--<script>RUN_DATA";
  MadeRun run(5);
  run.info.name = text;
  run.add_venue(text, 1, 1);
  const json data = page_data(run);
  EXPECT_EQ(data["figures"]["scenario"], text);
  EXPECT_EQ(data["map"]["venues"][0]["name"], text);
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
  EXPECT_THAT(page_data(run)["images"]["note"].get<std::string>(), HasSubstr("1.alignments"));
  run.info.audit = false;
  EXPECT_THAT(page_data(run)["images"]["note"].get<std::string>(), HasSubstr("--audit"));
}

}  // namespace
}  // namespace canopy::report
