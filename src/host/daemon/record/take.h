// The files of one run's recording, which stay within a folder's limit of disk.
#pragma once

#include <filesystem>
#include <map>

#include "base/types.h"
#include "os/descriptor.h"

namespace canopy::daemon {

// Each file is `stem` with an ending. Only its user may read it, since it holds a track. Every call throws
// InputError if a write fails, would pass the limit, or would leave the disk too little room for a log.
class Take {
 public:
  // The limit is on all that the folder holds. It makes the folder.
  Take(std::filesystem::path folder, std::uint64_t limit_bytes);

  void set_stem(std::string stem) { stem_ = std::move(stem); }
  void append(const std::string& ending, std::string_view text);
  // What is passed over takes no room, and reads as zeros.
  void write_at(const std::string& ending, std::uint64_t offset, std::string_view bytes);
  // A reader finds the old content or the new, whole.
  void replace(const std::string& ending, std::string_view text);
  std::filesystem::path path(const std::string& ending) const { return folder_ / (stem_ + ending); }

 private:
  struct File {
    os::Descriptor descriptor;
    std::uint64_t size = 0;
  };

  File& open(const std::string& ending);
  void claim(std::uint64_t bytes);

  std::filesystem::path folder_;
  std::string stem_;
  std::uint64_t limit_bytes_;
  std::uint64_t used_bytes_ = 0;
  std::map<std::string, File> files_;
};

}  // namespace canopy::daemon
