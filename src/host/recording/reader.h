// Reads a recording or a live pipe, one millisecond at a time, as baseband in one of the core's bands.
#pragma once

#include <cstdio>
#include <memory>

#include "recording/downconverter.h"

namespace canopy::recording {

class Reader {
 public:
  // `warn` hears of a format that looks wrong, clipping, a silent front end, and a file that ends inside a
  // sample. Opening a named pipe waits for its writer. Throws InputError.
  Reader(const Description& description, Warn warn, hal::Band band = hal::Band::kNarrow);
  // Reads `bytes`, which must outlive the reader. `description.data` only names them in messages.
  Reader(const Description& description, ByteView bytes, Warn warn, hal::Band band = hal::Band::kNarrow);

  // Reads nothing by itself. Each frame's bytes are given to convert().
  struct Pushed {};
  Reader(const Description& description, Pushed, Warn warn, hal::Band band);

  const Format& format() const { return description_.format; }
  hal::Band band() const { return band_; }
  int samples_per_frame() const { return downconverter_.samples_per_frame(); }

  // Waits for the next millisecond. False at the end. A silent millisecond comes out as zeros.
  // Throws InputError if reading fails, or if the samples are not numbers.
  bool read_frame(FrameView frame);
  // The bytes that the next millisecond takes, and the same as read_frame() for those bytes.
  std::size_t wanted_bytes() const;
  bool convert(ByteView bytes, FrameView frame);
  // Goes on from this millisecond, which must not have been read. It drops the carrier's phase.
  void skip_to(std::int64_t frame);

  std::int64_t next_frame() const { return next_frame_; }
  // Whether the front end has given nothing but one value for a while.
  bool is_silent() const;

 private:
  Reader(const Description& description, std::FILE* file, Warn warn, hal::Band band);

  std::string named(std::string_view cause) const;
  void skip_bytes(std::uint64_t count);
  void read_bytes(std::size_t count);
  void check_format(ByteView read);

  Description description_;
  Warn warn_;
  std::vector<char> file_buffer_;  // outlives the file
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_;
  hal::Band band_;
  Downconverter downconverter_;
  Bytes bytes_;
  std::vector<float> values_;
  std::uint64_t bytes_read_ = 0;  // since the first sample
  std::int64_t next_frame_ = 0;
  std::int64_t silent_frames_ = 0;
  bool format_checked_ = false;
};

}  // namespace canopy::recording
