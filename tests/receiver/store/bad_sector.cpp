#include "bad_sector.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

namespace {

struct stat bad_file {};
off_t bad_offset = -1;

}  // namespace

namespace canopy::store {

BadSector::BadSector(const std::filesystem::path& file, off_t offset) {
  if (::stat(file.c_str(), &bad_file) == 0) bad_offset = offset;
}

BadSector::~BadSector() { bad_offset = -1; }

}  // namespace canopy::store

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
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
