// While one exists, this process's reads of a file fail with EIO if they touch that offset.
#pragma once

#include <sys/types.h>

#include <filesystem>

namespace canopy::store {

class BadSector {
 public:
  BadSector(const std::filesystem::path& file, off_t offset);
  BadSector(const BadSector&) = delete;
  BadSector& operator=(const BadSector&) = delete;
  ~BadSector();
};

}  // namespace canopy::store
