#include "recording/reader.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include <random>
#include <thread>

#include "base/bytes.h"
#include "support/refusal.h"
#include "support/scratch.h"

namespace canopy::recording {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

using Frame = std::array<hal::Sample, hal::kSamplesPerMs>;

std::vector<float> decoded(const char* type, const Bytes& bytes) {
  std::vector<float> values;
  decode(parse_sample_type(type), bytes, values);
  return values;
}

TEST(SampleType, DecodesEachCodingAndOrder) {
  EXPECT_THAT(decoded("ci8", {0x7f, 0x80}), ElementsAre(127, -128));
  EXPECT_THAT(decoded("cu8", {0xff, 0x80}), ElementsAre(127, 0));
  EXPECT_THAT(decoded("ri16", {0xfe, 0xff}), ElementsAre(-2));
  EXPECT_THAT(decoded("ci24", {0xfe, 0xff, 0xff, 0x03, 0x02, 0x01}), ElementsAre(-2, 0x010203));
  EXPECT_THAT(decoded("ru24_be", {0x80, 0x01, 0x02}), ElementsAre(258));
  EXPECT_THAT(decoded("ri16_be", {0x01, 0x02}), ElementsAre(258));
  EXPECT_THAT(decoded("ru16_be", {0x7f, 0xff}), ElementsAre(-1));
  EXPECT_THAT(decoded("ri32_le", {0, 0, 0xff, 0xff}), ElementsAre(-65536));
  EXPECT_THAT(decoded("rf32_le", {0, 0, 0xc0, 0xbf}), ElementsAre(-1.5));
  EXPECT_THAT(decoded("rf64_be", {0x40, 0, 0, 0, 0, 0, 0, 0}), ElementsAre(2));
  EXPECT_THAT(decoded("ri1_le", {0x03}), ElementsAre(-1, -1, 1, 1, 1, 1, 1, 1));
  EXPECT_THAT(decoded("ru1_be", {0x03}), ElementsAre(-1, -1, -1, -1, -1, -1, 1, 1));
  EXPECT_THAT(decoded("ri2_be", {0b00'01'10'11}), ElementsAre(1, 3, -3, -1));
  EXPECT_THAT(decoded("ru2_be", {0b00'01'10'11}), ElementsAre(-3, -1, 1, 3));
  EXPECT_THAT(decoded("rs2_le", {0b00'01'10'11}), ElementsAre(-3, -1, 3, 1));
  EXPECT_EQ(parse_sample_type("CS16"), parse_sample_type("ci16_le"));
  EXPECT_THAT(decoded("ci4", {0x7f, 0x80}), ElementsAre(15, -1, -15, 1));
  EXPECT_THAT(decoded("cu4_le", {0x7f}), ElementsAre(15, -1));
  EXPECT_THAT(decoded("rs4", {0x2a}), ElementsAre(5, -5));
  EXPECT_THAT(testing::refusal([] { parse_sample_type("int8"); }),
              AllOf(HasSubstr("int8"), HasSubstr("ci8")));
}

constexpr double kToneHz = 300'250;

// A carrier kToneHz above L1, with phase zero at the first sample, under noise of unit variance.
std::vector<double> tone_in_noise(const Format& format, double ms) {
  std::mt19937 random(1);
  std::normal_distribution<double> noise;
  std::vector<double> values;
  for (int n = 0; n < std::lround(ms * format.rate_hz / 1000); ++n) {
    const double angle = 2 * kPi * n / format.rate_hz;
    const double sense = format.invert_q ? -1 : 1;
    if (format.type.complex) {
      values.push_back(0.5 * std::cos(angle * (format.if_hz + kToneHz)) + noise(random));
      values.push_back(0.5 * sense * std::sin(angle * (format.if_hz + kToneHz)) + noise(random));
    } else {
      values.push_back(0.7 * std::cos(angle * (format.if_hz + sense * kToneHz)) + noise(random));
    }
  }
  return values;
}

// Little-endian and, if packed, signed.
Bytes encoded(const SampleType& type, const std::vector<double>& values) {
  Bytes bytes;
  ByteWriter out(bytes);
  for (std::size_t n = 0; n < values.size(); ++n) {
    if (type.coding == SampleType::Coding::kFloat) {
      out.put(static_cast<float>(values[n] * 1e-3));
    } else if (type.bits == 16) {
      out.put(saturate<std::int16_t>(values[n] * 400));
    } else if (type.bits == 8) {
      out.put(static_cast<std::uint8_t>(std::lround(values[n] * 12) +
                                        (type.coding == SampleType::Coding::kUnsigned ? 128 : 0)));
    } else {
      if (n * type.bits % 8 == 0) bytes.push_back(0);
      const int level = std::clamp(static_cast<int>(std::floor(values[n])), -type.bits, type.bits - 1);
      bytes.back() |= (level & ((1 << type.bits) - 1)) << n * type.bits % 8;
    }
  }
  return bytes;
}

class Reading : public ::testing::Test {
 protected:
  Bytes recorded(const char* type, double ms) {
    description.format.type = parse_sample_type(type);
    return encoded(description.format.type, tone_in_noise(description.format, ms));
  }
  std::vector<Frame> read_all(Reader reader, std::int64_t from = 0) {
    reader.skip_to(from);
    std::vector<Frame> frames;
    for (Frame frame; reader.read_frame(frame);) frames.push_back(frame);
    return frames;
  }
  std::vector<Frame> read_as(const char* type, const Bytes& bytes) {
    description.format.type = parse_sample_type(type);
    warnings.clear();
    return read_all(Reader(description, bytes, warn));
  }

  Description description{"made", {{}, 2.5e6}, 0, std::numeric_limits<std::uint64_t>::max(), {}, {}};
  std::vector<std::string> warnings;
  Warn warn = [this](const std::string& text) { warnings.push_back(text); };
};

std::complex<double> tone_in(const Frame& frame, std::size_t index) {
  std::complex<double> sum;
  for (std::size_t n = 0; n < frame.size(); ++n) {
    const double cycles = kToneHz * static_cast<double>(index * frame.size() + n) / hal::kSampleRateHz;
    sum += std::complex<double>(frame[n].i, frame[n].q) * std::polar(1.0, -2 * kPi * cycles);
  }
  return sum / static_cast<double>(frame.size());
}

TEST_F(Reading, EveryFormatGivesTheSameToneWithoutDelay) {
  for (const auto& [type, rate_hz, if_hz, invert_q] :
       {std::tuple("ci8", 2.048e6, 0.0, false), std::tuple("cu8", 2e6, 0.0, true),
        std::tuple("ci16", 25e6, -4.58e6, false), std::tuple("cf32", 3'999'999.7, 420e3, true),
        std::tuple("ri8", 16.3676e6, 4.1304e6, false), std::tuple("ri16", 5.714286e6, 4.309e6, false),
        std::tuple("ri2", 12e6, 3e6, true), std::tuple("ci2", 4e6, 0.0, false),
        std::tuple("ri1", 5.456e6, 4.092e6, false), std::tuple("ci1", 2.6e6, 0.0, false)}) {
    SCOPED_TRACE(type);
    description.format = {{}, rate_hz, if_hz, invert_q};
    const std::vector<Frame> frames = read_as(type, recorded(type, 8.4));
    ASSERT_EQ(frames.size(), 8);
    for (std::size_t index = 0; index < frames.size(); ++index) {
      EXPECT_GT(std::abs(tone_in(frames[index], index)), 0.35 * hal::kSampleRms);
      EXPECT_NEAR(std::arg(tone_in(frames[index], index)), 0, 0.25);
    }
    EXPECT_THAT(warnings, ::testing::Each(HasSubstr("inside a sample")));
  }
}

TEST_F(Reading, SkippingKeepsTheInstantOfEachFrame) {
  description.format.rate_hz = 2'600'123;
  const Bytes bytes = recorded("ci2", 9.5);
  const std::vector<Frame> frames = read_all(Reader(description, bytes, warn), 7);
  ASSERT_EQ(frames.size(), 2);
  EXPECT_NEAR(std::arg(tone_in(frames[1], 8)), 0, 0.2);
}

TEST_F(Reading, APipeWithAHeaderReadsAsAFileDoes) {
  const Bytes bytes = recorded("ci16", 20);
  const std::vector<Frame> expected = read_as("ci16", bytes);
  const testing::Scratch scratch;
  description.data = scratch / "pipe";
  description.first_byte = 5;
  ASSERT_EQ(mkfifo(description.data.c_str(), 0600), 0);
  const std::jthread writer(
      [&] { scratch.write("pipe", "head:" + std::string(bytes.begin(), bytes.end())); });
  const std::vector<Frame> frames = read_all(Reader(description, warn));
  ASSERT_EQ(frames.size(), 20);
  EXPECT_TRUE(std::ranges::equal(std::as_bytes(std::span(frames)), std::as_bytes(std::span(expected))));
}

TEST_F(Reading, NamesTheFormatThatTheBytesLookLike) {
  for (const char* real : {"ci8", "cu8", "ci16_le", "cf32_le"}) {
    const Bytes bytes = recorded(real, 8);
    for (const char* declared : {"ci8", "cu8", "ci16_le", "ci16_be", "cf32_le"}) {
      SCOPED_TRACE(std::string(real) + " as " + declared);
      const std::string error = testing::refusal([&] { read_as(declared, bytes); });
      if (std::string_view(real) == declared) {
        EXPECT_THAT(warnings, IsEmpty());
      } else {
        EXPECT_THAT(
            warnings.empty() ? error : warnings[0],
            AllOf(HasSubstr("made: wrong sample format"), HasSubstr(std::string("look like ") + real)));
      }
    }
  }
}

TEST_F(Reading, TwelveUnsignedBitsInSixteenAreNoWrongFormat) {
  Bytes bytes;
  for (const std::uint8_t byte : recorded("cu8", 8)) {
    const int value = 2048 + 3 * (byte - 128);
    bytes.insert(bytes.end(), {static_cast<std::uint8_t>(value), static_cast<std::uint8_t>(value >> 8)});
  }
  EXPECT_EQ(read_as("cu16_le", bytes).size(), 8);
  EXPECT_THAT(warnings, IsEmpty());
}

TEST_F(Reading, ALateStartIsNoWrongFormat) {
  for (const char* type : {"cf32", "ci16", "cu8"}) {
    for (const double silent_ms : {0.7, 0.999, 2.0, 2.003}) {
      Bytes bytes = recorded(type, 8);
      std::fill_n(bytes.begin(), static_cast<std::size_t>(silent_ms / 8 * bytes.size()) / 8 * 8, 0);
      EXPECT_EQ(read_as(type, bytes).size(), 8);
      EXPECT_THAT(warnings, IsEmpty()) << type << " " << silent_ms;
    }
  }
}

TEST_F(Reading, NamesClippingAndNoOtherFormat) {
  for (const double gain : {100, 1000}) {
    Bytes bytes;
    for (const double value : tone_in_noise(description.format, 4))
      bytes.push_back(saturate<std::uint8_t>(gain * value + 128));
    EXPECT_EQ(read_as("cu8", bytes).size(), 4);
    EXPECT_THAT(warnings, ElementsAre(HasSubstr("clipped"))) << gain;
  }
}

TEST_F(Reading, NamesAFileThatEndsInsideASampleAndKeepsTheRest) {
  Bytes bytes = recorded("ci16", 3.5);
  bytes.pop_back();
  EXPECT_EQ(read_as("ci16", bytes).size(), 3);
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("cut off inside a sample")));
}

TEST_F(Reading, AStuckFrontEndGivesLostFramesAndIsNamedOnce) {
  description.format.rate_hz = hal::kSampleRateHz;
  Bytes bytes = recorded("cu8", 2);
  bytes.resize(bytes.size() * 600, 127);
  const std::vector<Frame> frames = read_as("cu8", bytes);
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("the front end is silent")));
  EXPECT_NE(tone_in(frames[1], 1), 0.0);
  EXPECT_EQ(tone_in(frames[3], 3), 0.0);
}

}  // namespace
}  // namespace canopy::recording
