#include "recording/description.h"

#include <gmock/gmock.h>

#include <regex>

#include "recording/snapper.h"
#include "support/refusal.h"
#include "support/scratch.h"

namespace canopy::recording {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

class Describing : public ::testing::Test {
 protected:
  Describing() { scratch.write("a.sigmf-data", std::string(32000, '\0')); }

  Description described(const char* name) {
    return describe(scratch / name, options, [this](const std::string& text) { warnings.push_back(text); });
  }
  Description with(const char* pattern, const char* replacement) {
    scratch.write("a.sigmf-meta", std::regex_replace(metadata, std::regex(pattern), replacement));
    return described("a.sigmf-meta");
  }
  std::string error_with(const char* pattern, const char* replacement) {
    return testing::refusal([&] { with(pattern, replacement); });
  }

  testing::Scratch scratch;
  std::string metadata = testing::read_text(CANOPY_SOURCE_DIR "/tests/fuzz/seeds/recording/full.json");
  FormatOptions options;
  std::vector<std::string> warnings;
};

TEST_F(Describing, ReadsSigmfByAnyOfItsNamesWithABomAndCrlf) {
  scratch.write("a.sigmf-meta", "\xEF\xBB\xBF" + std::regex_replace(metadata, std::regex("\n"), "\r\n"));
  for (const char* name : {"a", "a.sigmf-meta", "a.sigmf-data"}) {
    const Description description = described(name);
    EXPECT_EQ(description.data, scratch / "a.sigmf-data");
    EXPECT_EQ(type_name(description.format.type), "ci16_le");
    EXPECT_EQ(description.format.rate_hz, 4e6);
    EXPECT_EQ(description.format.if_hz, 420e3);
    EXPECT_EQ(description.start, gnss::parse_utc("2024-03-01T08:00:00.25Z"));
    EXPECT_EQ(description.position.value_or(gnss::Geodetic{}).lat_deg, 47.6);
  }
  EXPECT_THAT(warnings, ::testing::IsEmpty());
}

TEST_F(Describing, ReadsNamesInCapitalsAndATimeWithoutItsZone) {
  scratch.write("B.SIGMF-META", std::regex_replace(metadata, std::regex("Z\""), "\""));
  const Description description = described("B.SIGMF-DATA");
  EXPECT_EQ(description.data, scratch / "B.SIGMF-DATA");
  EXPECT_EQ(description.start, gnss::parse_utc("2024-03-01T08:00:00.25Z"));
  EXPECT_EQ(extension_of("walk.JSON"), ".json");
}

TEST_F(Describing, SampleIndicesCountFromTheOffset) {
  const auto first_byte = [&](int offset, int sample_start) {
    scratch.write("a.sigmf-meta",
                  R"({"global": {"core:datatype": "ci8", "core:sample_rate": 4e6, "core:offset": )" +
                      std::to_string(offset) + R"(}, "captures": [{"core:sample_start": )" +
                      std::to_string(sample_start) + "}]}");
    return described("a").first_byte;
  };
  EXPECT_EQ(first_byte(2048000, 2048000), 0);
  EXPECT_EQ(first_byte(2048000, 2048010), 20);
  EXPECT_EQ(first_byte(2048000, 0), 0);
  EXPECT_EQ(first_byte(0, 10), 20);
  EXPECT_THAT(warnings, ::testing::IsEmpty());
}

TEST_F(Describing, ReadsAWavHeader) {
  using namespace std::string_literals;
  // 16-bit stereo at 2.4 Msps, a chunk of odd length, and 8 bytes of samples.
  const std::string wav =
      "RIFF\0\0\0\0WAVEfmt \x10\0\0\0\1\0\2\0\0\x9f\x24\0\0\0\0\0\4\0\x10\0"
      "auxi\1\0\0\0x\0data\x08\0\0\0abcdefgh"s;
  scratch.write("a.WAV", wav);
  const Description description = described("a.WAV");
  EXPECT_EQ(type_name(description.format.type), "ci16_le");
  EXPECT_EQ(description.format.rate_hz, 2.4e6);
  EXPECT_EQ(wav.substr(description.first_byte, description.most_bytes), "abcdefgh");
  for (std::size_t size = 0; size < description.first_byte; ++size) {
    scratch.write("a.WAV", wav.substr(0, size));
    EXPECT_THAT(testing::refusal([&] { described("a.WAV"); }), HasSubstr("a.WAV: "));
  }
}

TEST_F(Describing, AWavsTuningGivesItsIf) {
  using namespace std::string_literals;
  const auto word = [](std::uint32_t value) {
    return std::string(reinterpret_cast<char*>(&value), sizeof value);
  };
  const auto if_hz = [&](const std::string& chunk) {
    scratch.write("a.wav", "RIFF\0\0\0\0WAVEfmt \x10\0\0\0\1\0\2\0\0\x9f\x24\0\0\0\0\0\4\0\x10\0auxi"s +
                               word(chunk.size()) + chunk + "data\x08\0\0\0abcdefgh"s);
    return described("a.wav").format.if_hz;
  };
  const auto tuned = [&](std::uint32_t centre_hz) {
    return std::string(32, '\1') + word(centre_hz) + std::string(128, '\0');
  };
  EXPECT_EQ(if_hz(tuned(1'575'000'000)), 420e3);
  EXPECT_EQ(if_hz(tuned(1'576'000'000)), -580e3);
  EXPECT_EQ(if_hz(tuned(0)), 0);
  std::string xml;
  for (const char letter : R"(<?xml version="1.0"?><Definition RadioCenterFreq="1575500000"/>)"s)
    xml += {letter, '\0'};
  EXPECT_EQ(if_hz(xml), -80e3);
  EXPECT_THAT(warnings, ElementsAre());
  EXPECT_EQ(if_hz(tuned(70'000'000)), 0);
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("leaves L1 outside the band")));
  options.if_hz = 1e3;
  EXPECT_EQ(if_hz(tuned(1'575'000'000)), 1e3);
}

TEST_F(Describing, ARadioThatIsSetToTheLeastRateMayRunSlow) {
  scratch.write("b.bin", "");
  options.type = "cu8";
  options.rate_hz = 1'999'700;
  EXPECT_EQ(described("b.bin").format.rate_hz, 1'999'700);
  options.rate_hz = 1.92e6;
  EXPECT_THAT(testing::refusal([&] { described("b.bin"); }), HasSubstr("outside the limits"));
}

TEST_F(Describing, ReadsAllOfA24BitWavWhoseLengthHasWrapped) {
  using namespace std::string_literals;
  const std::string header =
      "RIFF\0\0\0\0WAVEfmt \x10\0\0\0\1\0\2\0\0\x9f\x24\0\0\0\0\0\6\0\x18\0data\x08\0\0\0"s;
  const std::uint64_t sample_bytes = (std::uint64_t{1} << 32) + 8;
  constexpr std::uint64_t kLaterChunkBytes = 100;
  std::filesystem::resize_file(scratch.write("a.wav", header),
                               header.size() + sample_bytes + kLaterChunkBytes);
  const Description description = described("a.wav");
  EXPECT_EQ(type_name(description.format.type), "ci24_le");
  EXPECT_EQ(description.most_bytes, sample_bytes);
}

TEST_F(Describing, OptionsOverrideSigmf) {
  options.if_hz = 0;
  options.type = "cu8";
  const Format format = with("", "").format;
  EXPECT_EQ(format.if_hz, 0);
  EXPECT_EQ(type_name(format.type), "cu8");
}

TEST_F(Describing, StopsAtABreakInTheStream) {
  EXPECT_EQ(with("00\\.251Z", "07Z").most_bytes, 16000);
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("breaks or is retuned at sample 4000")));
}

TEST_F(Describing, ReadsOnWhereOnlyALaterCaptureStatesL1) {
  metadata = R"({"global": {"core:datatype": "ci16_le", "core:sample_rate": 4000000}, "captures":
      [{"core:sample_start": 0}, {"core:sample_start": 4000, "core:frequency": 1575420000}]})";
  EXPECT_GT(with("^", "").most_bytes, 16000);
  EXPECT_THAT(warnings, ::testing::IsEmpty());
  EXPECT_EQ(with("1575420000", "1575000000").most_bytes, 16000);
}

TEST_F(Describing, StopsAtABreakByAClockThatWasNeverSet) {
  metadata = std::regex_replace(metadata, std::regex("\"20(..-..-..T)"), "\"19$1");
  EXPECT_EQ(with("00\\.251Z", "07Z").most_bytes, 16000);
}

TEST_F(Describing, NamesDataThatIsShorterThanDescribed) {
  with("7900", "8000");
  EXPECT_THAT(warnings, ElementsAre(AllOf(HasSubstr("8100 samples"), HasSubstr("cut off"))));
}

TEST_F(Describing, NamesWhatIsWrongWithMetadata) {
  EXPECT_THAT(error_with("\\]\n\\}", ""), HasSubstr("a.sigmf-meta: not JSON, or cut off"));
  EXPECT_THAT(error_with("4000000", "\"4M\""), HasSubstr("core:sample_rate must be a number"));
  EXPECT_THAT(error_with("4000000", "1e6"), HasSubstr("outside the limits"));
  EXPECT_THAT(error_with("ci16_le", "ci12"), HasSubstr("\"ci12\" is no sample format"));
  EXPECT_THAT(error_with("1575000000", "1176450000"), HasSubstr("outside the band"));
  EXPECT_THAT(error_with("\"core:version", "\"core:num_channels\": 2, $&"), HasSubstr("2 channels"));
}

TEST_F(Describing, NamesAnImpossibleTimeOrPlaceAndDoesWithoutIt) {
  EXPECT_FALSE(with("-122.34, 47.6", "47.6, -122.34").position);
  EXPECT_FALSE(with("\"20(..-..-..T)", "\"19$1").start);
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("a longitude, a latitude"), HasSubstr("before 1980")));
}

TEST_F(Describing, OptionsReplaceFieldsThatAreWrongOrMissing) {
  const std::uint64_t whole = with("", "").most_bytes;
  options.type = "ci16_le";
  options.rate_hz = 4e6;
  EXPECT_EQ(with("ci16_le", "ci12").most_bytes, whole);
  EXPECT_EQ(with("core:sample_rate", "other:rate").most_bytes, whole);
  EXPECT_THAT(warnings, ElementsAre());
}

TEST_F(Describing, NamesAWavFileWhoseLengthDisagreesWithItsHeader) {
  using namespace std::string_literals;
  constexpr std::uint64_t kStated = 1 << 20;
  const std::string header =
      "RIFF\x24\0\x10\0WAVEfmt \x10\0\0\0\1\0\2\0\0\x9f\x24\0\0\0\0\0\2\0\x08\0data\0\0\x10\0"s;
  for (const std::uint64_t held : {kStated, kStated / 2, 4 * kStated}) {
    std::filesystem::resize_file(scratch.write("a.wav", header), header.size() + held);
    EXPECT_EQ(described("a.wav").most_bytes, held);
  }
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("cut off after 524288"), HasSubstr("4194304 follow it")));
}

TEST_F(Describing, RawSamplesNeedTheirFormat) {
  scratch.write("b.bin", "");
  EXPECT_THAT(testing::refusal([&] { described("c.bin"); }), HasSubstr("c.bin: No such file"));
  EXPECT_THAT(testing::refusal([&] { described("b.bin"); }), HasSubstr("give --format and --rate"));
  options.type = "ci8";
  EXPECT_THAT(testing::refusal([&] { described("b.bin"); }), HasSubstr("--rate"));
  options.rate_hz = 4e6;
  EXPECT_EQ(described("b.bin").data, scratch / "b.bin");
}

TEST(Snapper, NamesTheSnapshotThatIsCutOff) {
  const auto file = [](std::size_t letters) {
    return R"({"snapshots": [{"timestamp": "2024-03-01T08:00:00Z", "data": ")" + std::string(letters, '/') +
           "\"}]}";
  };
  EXPECT_EQ(parse_snapper(file(8184), "s").at(0).bytes, Bytes(6138, 0xff));
  EXPECT_THAT(testing::refusal([&] { parse_snapper(file(400), "s"); }),
              HasSubstr("s: snapshot 1: its data is cut off"));
  EXPECT_THAT(testing::refusal([&] { parse_snapper("[]", "s"); }), HasSubstr("not a SnapperGPS file"));
}

}  // namespace
}  // namespace canopy::recording
