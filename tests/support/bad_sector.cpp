#include "support/bad_sector.h"

#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>

namespace {

struct stat bad_file {};
std::atomic<off_t> bad_offset = -1;
std::atomic<bool> is_read_only = false;

}  // namespace

namespace canopy::testing {

BadSector::BadSector(const std::filesystem::path& file, off_t offset) {
  if (::stat(file.c_str(), &bad_file) == 0) bad_offset = offset;
}

BadSector::~BadSector() { bad_offset = -1; }

ReadOnlyDisk::ReadOnlyDisk() { is_read_only = true; }
ReadOnlyDisk::~ReadOnlyDisk() { is_read_only = false; }

}  // namespace canopy::testing

// The linker's --wrap gives these their names.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" ssize_t __real_read(int fd, void* buffer, std::size_t size);

extern "C" ssize_t __wrap_read(int fd, void* buffer, std::size_t size) {
  struct stat file {};
  if (bad_offset >= 0 && ::fstat(fd, &file) == 0 && file.st_dev == bad_file.st_dev &&
      file.st_ino == bad_file.st_ino) {
    const off_t at = ::lseek(fd, 0, SEEK_CUR);
    if (at <= bad_offset && bad_offset < at + static_cast<off_t>(size)) {
      errno = EIO;
      return -1;
    }
  }
  return __real_read(fd, buffer, size);
}

extern "C" int __real_access(const char* path, int mode);

extern "C" int __wrap_access(const char* path, int mode) {
  if (!is_read_only || (mode & W_OK) == 0) return __real_access(path, mode);
  errno = EROFS;
  return -1;
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
