#include "recording/reader.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "dsp/kernels/rate_kernels.h"
#include "os/descriptor.h"
#include "recording/diagnosis.h"

namespace canopy::recording {
namespace {

// Longer than any gap in a working front end's stream.
constexpr std::int64_t kSilentFrames = 1000;
// Holds many frames, which saves a system call for each, and stays in the cache.
constexpr std::size_t kFileBufferBytes = 1 << 17;

std::FILE* open_file(const std::filesystem::path& path) {
  return path == "-" ? fdopen(dup(STDIN_FILENO), "rb") : std::fopen(path.c_str(), "rbe");
}

}  // namespace

Reader::Reader(const Description& description, Warn warn, hal::Band band)
    : Reader(description, open_file(description.data), std::move(warn), band) {}

Reader::Reader(const Description& description, ByteView bytes, Warn warn, hal::Band band)
    : Reader(description, fmemopen(const_cast<std::uint8_t*>(bytes.data()), bytes.size(), "rb"),
             std::move(warn), band) {}

Reader::Reader(const Description& description, Pushed /*tag*/, Warn warn, hal::Band band)
    : description_(description),
      warn_(std::move(warn)),
      file_(nullptr, std::fclose),
      band_(band),
      downconverter_(description.format, band) {}

Reader::Reader(const Description& description, std::FILE* file, Warn warn, hal::Band band)
    : description_(description),
      warn_(std::move(warn)),
      file_(file, std::fclose),
      band_(band),
      downconverter_(description.format, band) {
  if (!file_) os::fail(description.data.string());
  // A stream's frames are read one by one, since each read's instant dates its samples.
  if (struct stat status{}; ::fstat(::fileno(file), &status) == 0 && S_ISREG(status.st_mode)) {
    file_buffer_.resize(kFileBufferBytes);
    std::setvbuf(file, file_buffer_.data(), _IOFBF, file_buffer_.size());
  }
  skip_bytes(description.first_byte);
}

std::string Reader::named(std::string_view cause) const {
  return fmt::format("{}: {}", description_.data.string(), cause);
}

void Reader::read_bytes(std::size_t count) {
  bytes_.resize(count);
  bytes_.resize(std::fread(bytes_.data(), 1, count, file_.get()));
  if (std::ferror(file_.get()) != 0) os::fail(description_.data.string());
}

void Reader::skip_bytes(std::uint64_t count) {
  constexpr std::uint64_t kChunkBytes = 1 << 16;
  if (count <= std::numeric_limits<off_t>::max() &&
      fseeko(file_.get(), static_cast<off_t>(count), SEEK_CUR) == 0)
    return;
  for (; count > 0 && std::feof(file_.get()) == 0; count -= bytes_.size())
    read_bytes(std::min(count, kChunkBytes));
}

void Reader::skip_to(std::int64_t frame) {
  const Format& format = description_.format;
  const double sample = static_cast<double>(frame) * format.rate_hz / 1000;
  // Eight samples always make whole bytes.
  const std::uint64_t byte = static_cast<std::uint64_t>(sample / 8) * format.type.bits_per_sample();
  if (byte > bytes_read_) {
    skip_bytes(byte - std::exchange(bytes_read_, byte));
    downconverter_ = Downconverter(format, band_, std::fmod(sample, 8));
    next_frame_ = frame;
  }
  std::vector<hal::Sample> unused(samples_per_frame());
  while (next_frame_ < frame && read_frame(unused)) {
  }
}

void Reader::check_format(ByteView read) {
  const SampleType& type = description_.format.type;
  const bool are_numbers =
      type.coding != SampleType::Coding::kFloat || dsp::all_smaller(values_, kLargestValue);
  if (are_numbers && format_checked_) return;
  const ByteView bytes = without_padding(read);
  format_checked_ = bytes.size() >= kLeastDiagnosedBytes;
  if (const double share = clipped_share(type, bytes); format_checked_ && share > 0) {
    warn_(named(
        fmt::format("the samples are clipped: {:.0f}% are at the ends of {}'s range. Lower the radio's gain",
                    100 * share, type_name(type))));
    return;
  }
  const std::optional<SampleType> likelier = likelier_type(type, bytes);
  const std::string hint = likelier ? fmt::format(". They look like {}", type_name(*likelier)) : "";
  if (!are_numbers) {
    throw InputError(
        named(fmt::format("wrong sample format: read as {}, the samples at {} ms are not numbers{}",
                          type_name(type), next_frame_, hint)));
  }
  if (likelier) {
    warn_(
        named(fmt::format("wrong sample format? The samples are being read as {}{}", type_name(type), hint)));
  }
}

std::size_t Reader::wanted_bytes() const {
  const std::size_t count = downconverter_.is_direct() ? samples_per_frame() : downconverter_.wanted();
  return (count * description_.format.type.bits_per_sample() + 7) / 8;
}

bool Reader::read_frame(FrameView frame) {
  const std::uint64_t left = description_.most_bytes - std::min(bytes_read_, description_.most_bytes);
  read_bytes(std::min<std::uint64_t>(wanted_bytes(), left));
  return convert(bytes_, frame);
}

bool Reader::convert(ByteView bytes, FrameView frame) {
  const SampleType& type = description_.format.type;
  bytes_read_ += bytes.size();
  if (bytes.size() * 8 % type.bits_per_sample() != 0) {
    warn_(named(fmt::format("cut off inside a sample, after {} bytes, or not of format {}", bytes_read_,
                            type_name(type))));
  }
  if (!downconverter_.is_direct()) decode(type, bytes, values_);
  check_format(bytes);
  bool alive = false;
  if (downconverter_.is_direct()) {
    if (bytes.size() < frame.size_bytes()) return false;
    alive = downconverter_.convert(bytes, frame);
  } else {
    downconverter_.push(values_);
    if (downconverter_.needed() > 0) return false;
    alive = downconverter_.pull(frame);
  }
  silent_frames_ = alive ? 0 : silent_frames_ + 1;
  ++next_frame_;
  if (silent_frames_ == kSilentFrames) {
    warn_(named(fmt::format("the front end is silent: every sample since {} ms has had the same value",
                            next_frame_ - kSilentFrames)));
  }
  return true;
}

bool Reader::is_silent() const { return silent_frames_ >= kSilentFrames; }

}  // namespace canopy::recording
