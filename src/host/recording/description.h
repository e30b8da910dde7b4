// What a recording is: where its samples are, how they are stored, and when and where they were taken.
#pragma once

#include <filesystem>
#include <functional>
#include <limits>
#include <optional>

#include "gnss/geodesy.h"
#include "gnss/time.h"
#include "hal/correlator.h"
#include "recording/sample_type.h"

namespace canopy::recording {

inline constexpr double kLeastRateHz = 2e6;
inline constexpr double kMostRateHz = 100e6;

struct Format {
  SampleType type;
  double rate_hz = 0;
  double if_hz = 0;       // where L1 lies, once Q has its usual sense
  bool invert_q = false;  // the samples are I - jQ, or a real signal's spectrum is upside down

  // Whether the samples are real and L1 aliases onto its own image, which hides the sign of Doppler.
  bool is_mirrored() const;
  // The size of the Doppler at which a real signal and its image meet.
  double mirror_hz() const;
  // How far the samples reach on both sides of L1.
  double band_hz() const;
  // The band that keeps the most of that, without adding much that is empty.
  hal::Band band() const;
};

struct Description {
  std::filesystem::path data;  // "-" is standard input
  Format format;
  std::uint64_t first_byte = 0;
  std::uint64_t most_bytes = std::numeric_limits<std::uint64_t>::max();
  std::optional<gnss::GpsTime> start;  // of the first sample, roughly
  std::optional<gnss::Geodetic> position;
};

// What the user says of the format. It overrides a SigMF file.
struct FormatOptions {
  std::string type;  // empty if not given
  std::optional<double> rate_hz;
  std::optional<double> if_hz;
  bool invert_q = false;
  std::optional<std::uint64_t> header_bytes;
};

// Told of a fault in the input that does not stop the reading.
using Warn = std::function<void(const std::string&)>;

// In lower case, as some file systems and people do not keep it.
std::string extension_of(const std::filesystem::path& path);

// `path` is either file of a SigMF pair, their common stem, a WAV file, a raw file, a pipe, or "-". Throws
// InputError.
Description describe(const std::filesystem::path& path, const FormatOptions& options, const Warn& warn);

}  // namespace canopy::recording
