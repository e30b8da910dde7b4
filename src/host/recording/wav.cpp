#include "recording/wav.h"

#include <fmt/format.h>

#include "base/bytes.h"
#include "gnss/signal.h"

namespace canopy::recording {
namespace {

constexpr std::uint16_t kIntegers = 1;
constexpr std::uint16_t kFloats = 3;
constexpr std::uint16_t kExtensible = 0xFFFE;  // the coding is then at the start of a longer identifier
constexpr std::size_t kExtendedCodingAt = 24;
constexpr std::size_t kChunkHeaderBytes = 8;

std::string_view tag_of(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), std::min<std::size_t>(bytes.size(), 4)};
}

Format read_format(ByteView chunk) {
  ByteReader in(chunk);
  auto coding = in.get<std::uint16_t>();
  const auto channels = in.get<std::uint16_t>();
  const auto rate_hz = in.get<std::uint32_t>();
  in.get<std::uint32_t>();  // bytes a second
  in.get<std::uint16_t>();  // bytes a sample
  const auto bits = in.get<std::uint16_t>();
  if (coding == kExtensible && chunk.size() > kExtendedCodingAt)
    coding = ByteReader(chunk.subspan(kExtendedCodingAt)).get<std::uint16_t>();
  if ((coding != kIntegers && coding != kFloats) || channels < 1 || channels > 2 || bits < 8) {
    throw InputError(fmt::format(
        "holds {} channels of coding {} in {} bits, and only one or two of plain samples can be read",
        channels, coding, bits));
  }
  const char integer = bits == 8 ? 'u' : 'i';
  return {parse_sample_type(
              fmt::format("{}{}{}", channels == 2 ? 'c' : 'r', coding == kFloats ? 'f' : integer, bits)),
          static_cast<double>(rate_hz)};
}

// The centre frequency in an `auxi` chunk, or zero. Most recorders write it after two times of 16 bytes. SDR
// Console writes XML instead, in which it is an attribute.
double read_centre_hz(ByteView chunk) {
  constexpr std::size_t kCentreAt = 32;
  constexpr std::string_view kAttribute = "RadioCenterFreq=\"";
  std::string text(chunk.begin(), chunk.end());
  std::erase(text, '\0');  // UTF-16
  if (const std::size_t at = text.find(kAttribute); at != text.npos)
    return std::strtod(&text[at + kAttribute.size()], nullptr);
  if (text.find("<?xml") != text.npos || chunk.size() < kCentreAt + sizeof(std::uint32_t)) return 0;
  return ByteReader(chunk.subspan(kCentreAt)).get<std::uint32_t>();
}

// A tuning that leaves L1 outside the band is that of a radio behind a converter, or of no use.
void tune(Format& format, double centre_hz, const Warn& warn) {
  if (centre_hz == 0 || !format.type.complex) return;
  if (std::abs(gnss::kCarrierHz - centre_hz) <= format.rate_hz / 2) {
    format.if_hz = gnss::kCarrierHz - centre_hz;
  } else {
    warn(fmt::format("its header's tuning of {} Hz leaves L1 outside the band, and is not used", centre_hz));
  }
}

// What the header says of the lengths.
struct Lengths {
  std::uint64_t file = 0;
  std::uint64_t samples = 0;
};

// A header has 32 bits for each length, unless it is RF64. A recorder that was stopped leaves them at zero,
// at a placeholder or at an earlier value. Past 4 GiB it leaves their largest value or lets them wrap, and
// the samples then run on for whole multiples of that. So the samples end before the file does only if the
// header accounts for what follows them, or that is no longer than a header.
std::uint64_t sample_bytes(Lengths stated, std::uint64_t first_byte, std::uint64_t file_bytes,
                           const Warn& warn) {
  constexpr std::uint64_t kWrap = std::uint64_t{1} << 32;
  const std::uint64_t in_file = file_bytes - first_byte;
  if (stated.samples == 0 || stated.samples == kWrap - 1) return in_file;
  if (stated.samples > in_file) {
    warn(fmt::format("its header states {} bytes of samples, but it is cut off after {}", stated.samples,
                     in_file));
    return in_file;
  }
  const std::uint64_t samples = stated.samples + (in_file - stated.samples) / kWrap * kWrap;
  if (in_file - samples <= kMaxWavHeaderBytes || (file_bytes - stated.file) % kWrap == 0) return samples;
  warn(fmt::format("its header states {} bytes of samples, but {} follow it. All are read", stated.samples,
                   in_file));
  return in_file;
}

Description read_chunks(ByteView start, std::uint64_t file_bytes, const Warn& warn) {
  if (start.size() < 12 || (tag_of(start) != "RIFF" && tag_of(start) != "RF64") ||
      tag_of(start.subspan(8)) != "WAVE") {
    throw InputError("not a WAV file. For bare samples, give --header-bytes 0");
  }
  Description description;
  double centre_hz = 0;
  Lengths stated{kChunkHeaderBytes + ByteReader(start.subspan(4)).get<std::uint32_t>()};
  for (std::size_t at = 12; at + kChunkHeaderBytes <= start.size();) {
    const std::string_view tag = tag_of(start.subspan(at));
    const std::uint64_t size = ByteReader(start.subspan(at + tag.size())).get<std::uint32_t>();
    at += kChunkHeaderBytes;
    const ByteView chunk = start.subspan(at, std::min<std::uint64_t>(size, start.size() - at));
    if (tag == "fmt ") description.format = read_format(chunk);
    if (tag == "auxi") centre_hz = read_centre_hz(chunk);
    if (tag == "ds64" && at + sizeof(Lengths) <= start.size()) {
      ByteReader in(start.subspan(at));
      stated = {kChunkHeaderBytes + in.get<std::uint64_t>(), in.get<std::uint64_t>()};
    }
    if (tag == "data" && description.format.rate_hz > 0) {
      tune(description.format, centre_hz, warn);
      description.first_byte = at;
      if (stated.samples == 0) stated.samples = size;
      description.most_bytes = sample_bytes(stated, at, file_bytes, warn);
      return description;
    }
    at += size + size % 2;
  }
  throw InputError("its WAV header is cut off, or names no format and samples");
}

}  // namespace

Description parse_wav(ByteView start, std::uint64_t file_bytes, const std::filesystem::path& path,
                      const Warn& warn) {
  const auto named = [&](std::string_view cause) { return fmt::format("{}: {}", path.string(), cause); };
  try {
    Description description =
        read_chunks(start, file_bytes, [&](const std::string& cause) { warn(named(cause)); });
    description.data = path;
    return description;
  } catch (const InputError& error) {
    throw InputError(named(error.what()));
  }
}

}  // namespace canopy::recording
