// What shows that a file has changed, without reading it.
#pragma once

#include <sys/stat.h>

#include <array>
#include <filesystem>

#include "base/types.h"

namespace canopy::daemon {

// Its inode, which is -1 if it is absent, its size and its time of change.
using FileStamp = std::array<std::int64_t, 3>;

inline FileStamp stamp_of(const std::filesystem::path& file) {
  struct stat status {};
  if (::stat(file.c_str(), &status) != 0) return {-1, 0, 0};
  return {static_cast<std::int64_t>(status.st_ino), status.st_size,
          status.st_ctim.tv_sec * kNsPerSecond + status.st_ctim.tv_nsec};
}

}  // namespace canopy::daemon
