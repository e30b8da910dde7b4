#include "client/json.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "client/output_file.h"
#include "support/outputs.h"
#include "support/refusal.h"
#include "support/scratch.h"

namespace canopy::client {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using testing::no_fix;
using testing::refusal;
using testing::some_fix;

std::string json_of(const hal::Output& output) {
  std::string line;
  append_json(line, output);
  return line;
}

TEST(Json, AnotherParserReadsEveryField) {
  const auto json = nlohmann::json::parse(json_of(some_fix(12)));
  EXPECT_EQ(json["device"], "7");
  EXPECT_EQ(json["epoch"], 12);
  EXPECT_EQ(json["status"], "fix");
  EXPECT_EQ(json["mode"], "pooled");
  EXPECT_EQ(json["peers"], 1);
  EXPECT_THAT(json["grids"], ElementsAre("7/12/a", "4000000000/12/b"));
  EXPECT_EQ(json["lat_deg"], 47.6);
  EXPECT_EQ(json["lon_deg"], -122.34);
  EXPECT_EQ(json["height_m"], 20.5);
  EXPECT_EQ(json["bound_h_m"], 31.25);
  EXPECT_EQ(json["bound_v_m"], 48);
  EXPECT_EQ(json["confidence"], 0.97);
  EXPECT_EQ(json["satellites"][0]["id"], "G02");
  EXPECT_EQ(json["satellites"][0]["code_phase_chips"], 100.5);
  EXPECT_EQ(json["satellites"][0]["doppler_hz"], -1200.25);
  EXPECT_EQ(json["satellites"][0]["cn0_dbhz"], 17.5);
}

TEST(Json, ReadsBackWhatItWrote) {
  hal::Output odd = no_fix(3);
  odd.reason = "a \"quoted\\\" reason\nat 5 \xC2\xB5s";
  EXPECT_EQ(parse_json(json_of(odd)).output.reason, odd.reason);
  EXPECT_EQ(json_of(parse_json(json_of(some_fix(3))).output), json_of(some_fix(3)));
}

TEST(Json, LeavesOutWhatTheDeviceDoesNotKnowOfItsVelocity) {
  for (const auto& [horizontal, climb] : {std::pair(true, true), {true, false}, {false, true}}) {
    hal::Output output = some_fix(3);
    output.fix.set_known_velocity(horizontal, climb);
    const auto json = nlohmann::json::parse(json_of(output));
    EXPECT_EQ(json.contains("velocity_enu_m_s"), horizontal && climb);
    EXPECT_EQ(json.contains("velocity_en_m_s"), horizontal && !climb);
    const hal::Fix read = parse_json(json.dump()).output.fix;
    EXPECT_EQ(read.has_velocity, horizontal && climb);
    EXPECT_EQ(read.has_horizontal_velocity(), horizontal);
    EXPECT_EQ(read.velocity_enu_m_s.y(), horizontal ? 1 : 0);
  }
}

TEST(Json, CarriesEverySystemAndEveryExclusion) {
  const hal::Output written = testing::fix_of_three_systems(3);
  const auto json = nlohmann::json::parse(json_of(written));
  EXPECT_EQ(json["satellites"][6]["id"], "C45");
  EXPECT_EQ(json["satellites"][6]["code_phase_chips"], 10229.25);
  EXPECT_EQ(json["excluded"], "C20");
  EXPECT_THAT(json["also_excluded"], ElementsAre("G09"));
  const hal::Fix read = parse_json(json.dump()).output.fix;
  EXPECT_EQ(read.satellites[5].id(), written.fix.satellites[5].id());
  EXPECT_EQ(read.excluded, written.fix.excluded);
  EXPECT_EQ(read.excluded_prn, 9);
  EXPECT_EQ(read.bound_h_hypothesis, "two_satellites");
}

TEST(Json, EveryReasonHasItsOwnDocumentedCodeAndNoNumber) {
  const std::string manual = testing::read_text(CANOPY_SOURCE_DIR "/docs/outputs.md");
  for (const auto& [reason, code, sentence] : hal::reasons()) {
    const std::string line = json_of(hal::no_fix(7, 3, reason));
    EXPECT_EQ(nlohmann::json::parse(line)["reason_code"], code);
    EXPECT_EQ(parse_json(line).output.reason_code, reason) << code;
    EXPECT_EQ(sentence.find_first_of("0123456789"), std::string::npos) << sentence;
    EXPECT_NE(manual.find("| `" + std::string(code) + "` |"), std::string::npos) << code;
  }
}

TEST(Json, LineWithoutAKnownReasonCodeStillReads) {
  const std::string start = R"({"device":"7","epoch":3,"status":"no_fix","reason":"why")";
  for (const char* end : {"}", R"(,"reason_code":"of_a_later_release"})"}) {
    EXPECT_EQ(parse_json(start + end).output.reason_code, hal::Reason::kUnknown);
  }
}

TEST(Json, NoFixCarriesNoPosition) {
  hal::Output output = some_fix(3);
  output.status = hal::Status::kMissed;
  EXPECT_FALSE(nlohmann::json::parse(json_of(output)).contains("lat_deg"));
}

TEST(Json, BoundsRoundUpAndCodePhaseStaysInRange) {
  hal::Output output = some_fix(3);
  output.fix.bound_h_m = 10.0001;
  output.fix.position.height_m = -0.25;
  output.fix.satellites[0].code_phase_chips = 1022.999999;
  const hal::Fix read = parse_json(json_of(output)).output.fix;
  EXPECT_EQ(read.bound_h_m, 10.01);
  EXPECT_EQ(read.position.height_m, -0.25);
  EXPECT_EQ(read.satellites[0].code_phase_chips, 0);
}

TEST(Json, FixWithAFieldMissingOrNotANumberIsRefused) {
  for (const char* name : {"device", "epoch", "status", "lat_deg", "bound_h_m", "grids", "satellites"}) {
    auto json = nlohmann::json::parse(json_of(some_fix(3)));
    json.erase(name);
    EXPECT_THAT(refusal([&] { parse_json(json.dump()); }), HasSubstr(name));
  }
  hal::Output output = some_fix(3);
  output.fix.bound_v_m = NAN;
  EXPECT_THAT(refusal([&] { parse_json(json_of(output)); }), HasSubstr("bound_v_m"));
}

std::vector<Epoch> epochs_of(const std::string& text) {
  const testing::Scratch scratch;
  std::vector<Epoch> epochs;
  read_outputs(scratch.write("7.jsonl", text),
               [&](const hal::Output& output) { epochs.push_back(output.epoch); });
  return epochs;
}

TEST(OutputFile, SkipsALineOfSpaces) {
  EXPECT_EQ(epochs_of(json_of(no_fix(1)) + " \t \r\n" + json_of(no_fix(2))), (std::vector<Epoch>{1, 2}));
}

TEST(OutputFile, TakesAByteOrderMarkCrLfBlankLinesAndNoLastNewline) {
  std::string line = json_of(no_fix(1));
  line.pop_back();
  EXPECT_THAT(epochs_of("\xEF\xBB\xBF" + line + "\r\n\r\n\n" + line), ElementsAre(1, 1));
}

TEST(OutputFile, NamesTheLineAtFault) {
  const std::string line = json_of(some_fix(1));
  EXPECT_THAT(refusal([&] { epochs_of(line + line.substr(0, 90)); }),
              HasSubstr("7.jsonl:2: the file is cut off"));
  EXPECT_THAT(refusal([&] { epochs_of(std::string(2 << 20, 'x')); }),
              HasSubstr("7.jsonl:1: the line is over"));
}

TEST(Json, AnEstimateIsApartFromAFixsMembersAndOnlyOnANoFixLine) {
  hal::Output output = no_fix(12);
  output.estimate = {47.5, -122.25, 8.001, 3, hal::Estimate::Source::kAnchors};
  const auto json = nlohmann::json::parse(json_of(output));
  EXPECT_FALSE(json.contains("lat_deg"));
  EXPECT_EQ(json["estimate"], nlohmann::json::parse(R"(
      {"lat_deg": 47.5, "lon_deg": -122.25, "radius95_m": 8.01, "age_s": 3, "source": "anchors"})"));
  EXPECT_EQ(json_of(parse_json(json_of(output)).output), json_of(output));
  output.status = hal::Status::kMissed;
  EXPECT_FALSE(nlohmann::json::parse(json_of(output)).contains("estimate"));
}

TEST(Json, ALineOfAStartingDeviceNamesNoEpoch) {
  const std::string text = starting_line(7, hal::Reason::kSearching);
  EXPECT_FALSE(nlohmann::json::parse(text).contains("epoch"));
  EXPECT_EQ(parse_starting(text).value_or(Line{}).output.reason_code, hal::Reason::kSearching);
  EXPECT_FALSE(parse_starting(json_of(no_fix(12))));
  EXPECT_FALSE(parse_starting(refusal_line("no")));
}

}  // namespace
}  // namespace canopy::client
