#include "snapshot/series.h"

#include <fmt/format.h>

#include "os/file.h"

namespace canopy::snapshot {

Series::Series(SeriesOptions options, recording::Warn warn)
    : options_(std::move(options)), warn_(std::move(warn)) {
  if (recording::extension_of(options_.path) == ".json") {
    listed_ =
        recording::parse_snapper(os::read_file(options_.path, recording::kMaxSnapperBytes), options_.path);
    description_.data = options_.path;
    description_.format = recording::snapper_format();
    description_.start = listed_.front().time;
  } else {
    description_ = recording::describe(options_.path, options_.format, warn_);
    stream_.emplace(description_, warn_, description_.format.band());
  }
  if (options_.start) description_.start = options_.start;
}

Series::Item Series::cut(recording::Reader& reader) {
  const std::int64_t due =
      std::llround((options_.skip_s + static_cast<double>(count_) * options_.every_s) * 1e3);
  const std::int64_t first = std::max(due, reader.next_frame());
  reader.skip_to(first);
  return {std::make_unique<Snapshot>(reader, options_.ms), static_cast<double>(first) * 1e-3};
}

Series::Item Series::next_listed() {
  while (position_ < listed_.size()) {
    const recording::SnapperSnapshot& entry = listed_[position_++];
    const double offset_s = entry.time - listed_.front().time;
    if (options_.skip_s > 0 && offset_s < options_.skip_s) continue;
    recording::Reader reader(description_, entry.bytes, warn_, description_.format.band());
    return {std::make_unique<Snapshot>(reader, options_.ms), offset_s};
  }
  return {};
}

Series::Item Series::next() {
  Item item = stream_ ? cut(*stream_) : next_listed();
  const int ms = item.snapshot ? item.snapshot->ms() : 0;
  if (count_++ == 0 && ms < kLeastMs) {
    throw InputError(
        fmt::format("{}: empty or cut off: it holds {} ms of samples from {} s on, and {} ms are needed",
                    description_.data.string(), ms, options_.skip_s, kLeastMs));
  }
  if (stream_ && ms < kLeastMs) return {};
  return item;
}

}  // namespace canopy::snapshot
