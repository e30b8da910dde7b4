#include "recording/description.h"

#include <fmt/format.h>

#include <fstream>

#include "dsp/conditioning/polyphase.h"
#include "os/descriptor.h"
#include "os/file.h"
#include "recording/sigmf.h"
#include "recording/wav.h"

namespace canopy::recording {
namespace {

namespace fs = std::filesystem;

// Doppler and the oscillator's offset together stay within this.
constexpr double kMirrorHz = 50e3;
// A radio that is set to the least rate may run under it. This is ten times what a plain crystal is off by.
constexpr double kCrystalError = 1e-3;

constexpr std::array<std::string_view, 8> kArchives = {".sigmf", ".gz",  ".z",   ".zip",
                                                       ".xz",    ".bz2", ".zst", ".tar"};

bool is_file(const fs::path& path) {
  std::error_code ignored;
  return fs::is_regular_file(path, ignored);
}

std::optional<fs::path> find_metadata(const fs::path& path) {
  if (extension_of(path) == ".sigmf-meta") return path;
  const fs::path beside = sigmf_sibling(path, "meta");
  if (extension_of(path) == ".sigmf-data" && is_file(beside)) return beside;
  const fs::path with_stem = path.string() + ".sigmf-meta";
  if (!is_file(path) && is_file(with_stem)) return with_stem;
  return std::nullopt;
}

Description describe_raw(const fs::path& path, const FormatOptions& options, const Warn& warn) {
  std::error_code error;
  if (path != "-" && !fs::exists(fs::status(path, error))) {
    throw InputError(fmt::format("{}: {}", path.string(), error.message()));
  }
  if (std::ranges::count(kArchives, extension_of(path)) > 0) {
    throw InputError(fmt::format("{}: an archive: unpack it, or pipe the samples in", path.string()));
  }
  if (extension_of(path) == ".wav" && is_file(path) && !options.header_bytes) {
    Bytes start(kMaxWavHeaderBytes);
    std::ifstream file(path, std::ios::binary);
    if (!file) os::fail(path.string());
    start.resize(file.read(reinterpret_cast<char*>(start.data()), std::ssize(start)).gcount());
    return parse_wav(start, std::filesystem::file_size(path), path, warn);
  }
  if (options.type.empty()) {
    throw InputError(
        fmt::format("{}: no .sigmf-meta file describes these samples: give --format and --rate, as in "
                    "--format ci8 --rate 4e6",
                    path.string()));
  }
  Description description;
  description.data = path;
  return description;
}

void validate(const Format& format, const fs::path& path) {
  if (format.rate_hz == 0)
    throw InputError(fmt::format("{}: give the sample rate with --rate", path.string()));
  if (!(format.rate_hz >= kLeastRateHz * (1 - kCrystalError) && format.rate_hz <= kMostRateHz)) {
    throw InputError(fmt::format("{}: a sample rate of {} Hz is outside the limits of 2e6 to 100e6 Hz",
                                 path.string(), format.rate_hz));
  }
  // A real signal may be sampled in any Nyquist zone.
  const double most_if_hz = format.type.complex ? format.rate_hz / 2 : 2e9;
  if (!(std::abs(format.if_hz) <= most_if_hz)) {
    throw InputError(fmt::format("{}: GPS L1 is {} Hz from the centre, outside the band that was sampled",
                                 path.string(), format.if_hz));
  }
}

}  // namespace

std::string extension_of(const fs::path& path) {
  std::string extension = path.extension().string();
  for (char& letter : extension) letter = static_cast<char>(std::tolower(static_cast<unsigned char>(letter)));
  return extension;
}

double Format::mirror_hz() const { return std::abs(std::remainder(if_hz, rate_hz / 2)); }

bool Format::is_mirrored() const { return !type.complex && mirror_hz() < kMirrorHz; }

double Format::band_hz() const {
  if (type.complex) return rate_hz / 2 - std::abs(if_hz);
  return is_mirrored() ? rate_hz / 2 : mirror_hz();
}

hal::Band Format::band() const { return hal::nearest_band(2 * band_hz()); }

Description describe(const fs::path& path, const FormatOptions& options, const Warn& warn) {
  const std::optional<fs::path> metadata = find_metadata(path);
  Description description =
      metadata ? parse_sigmf(os::read_file(*metadata, kMaxSigmfBytes), *metadata, options, warn)
               : describe_raw(path, options, warn);
  Format& format = description.format;
  if (!options.type.empty()) format.type = parse_sample_type(options.type);
  format.rate_hz = options.rate_hz.value_or(format.rate_hz);
  format.if_hz = options.if_hz.value_or(format.if_hz);
  format.invert_q = options.invert_q;
  description.first_byte = options.header_bytes.value_or(description.first_byte);
  validate(format, path);
  return description;
}

}  // namespace canopy::recording
