// While one exists, this process's reads of a file fail with EIO if they touch that offset. The test's
// target must call canopy_bad_sectors().
#pragma once

#include <sys/types.h>

#include <filesystem>

namespace canopy::testing {

class BadSector {
 public:
  BadSector(const std::filesystem::path& file, off_t offset);
  BadSector(const BadSector&) = delete;
  BadSector& operator=(const BadSector&) = delete;
  ~BadSector();
};

// While one exists, access() answers as on a file system that the kernel has made read-only.
class ReadOnlyDisk {
 public:
  ReadOnlyDisk();
  ReadOnlyDisk(const ReadOnlyDisk&) = delete;
  ReadOnlyDisk& operator=(const ReadOnlyDisk&) = delete;
  ~ReadOnlyDisk();
};

}  // namespace canopy::testing
