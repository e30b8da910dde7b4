// The snapshots in a recording: cut from a stream at a fixed interval, or listed in a SnapperGPS file.
#pragma once

#include "recording/snapper.h"
#include "snapshot/snapshot.h"

namespace canopy::snapshot {

struct SeriesOptions {
  std::filesystem::path path;
  recording::FormatOptions format;
  int ms = 60;
  double skip_s = 0;
  double every_s = 1;
  std::optional<gnss::GpsTime> start;  // of the recording, in place of its own
};

class Series {
 public:
  struct Item {
    std::unique_ptr<Snapshot> snapshot;  // null at the end
    double offset_s = 0;                 // from the start of the recording
  };

  // All throw InputError.
  Series(SeriesOptions options, recording::Warn warn);
  // There is at least one.
  Item next();

  // Otherwise each snapshot has a time stamp of its own.
  bool is_stream() const { return stream_.has_value(); }
  const recording::Description& description() const { return description_; }

 private:
  Item cut(recording::Reader& reader);
  Item next_listed();

  SeriesOptions options_;
  recording::Warn warn_;
  recording::Description description_;
  std::optional<recording::Reader> stream_;
  std::vector<recording::SnapperSnapshot> listed_;
  std::size_t position_ = 0;  // in listed_
  std::int64_t count_ = 0;
};

}  // namespace canopy::snapshot
