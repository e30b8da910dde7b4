#include "store/folder_disk.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <tuple>

#include "base/safeguard.h"

namespace canopy::store {
namespace {

namespace fs = std::filesystem;

constexpr off_t kMaxFileBytes = 16 << 20;
// Unlike a zero, it counts as damage.
constexpr std::uint8_t kUnreadable = 0xFF;

// A bad sector, or a file system that has found its own checksum or structure wrong.
bool is_damage(int error) { return error == EIO || error == EBADMSG || error == EUCLEAN; }

os::Descriptor open_folder(const fs::path& path) {
  return os::Descriptor(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

// Whether the open file or folder has been deleted or moved.
bool has_left(const os::Descriptor& open, const fs::path& path) {
  struct stat held {};
  struct stat named {};
  if (::stat(path.c_str(), &named) != 0) return errno == ENOENT || errno == ENOTDIR;
  return ::fstat(open.get(), &held) == 0 && (held.st_dev != named.st_dev || held.st_ino != named.st_ino);
}

}  // namespace

FolderDisk::FolderDisk(fs::path folder, Access access) : path_(std::move(folder)) {
  if (access == Access::kWrite) {
    std::error_code error;
    // The folder's own name must be durable too, even if an earlier start made it and then died.
    fs::path parent = fs::absolute(path_ / "").parent_path();
    do {
      parent = parent.parent_path();
      unsynced_parents_.push_back(parent);
    } while (!fs::exists(parent, error) && parent.has_relative_path());
    fs::create_directories(path_, error);
    if (error) throw InputError("cannot create the folder " + path_.string() + ": " + error.message());
  }
  folder_ = open_folder(path_);
  if (!folder_) os::fail("cannot open the folder " + path_.string());
  if (access == Access::kRead) return;
  // The kernel makes a failing disk read-only, and a device goes on fixing without its disk.
  if (::access(path_.c_str(), W_OK) != 0 && errno != EROFS)
    os::fail("cannot write to the folder " + path_.string());
  if (::flock(folder_.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno == EWOULDBLOCK) throw InputError("another canopyd is using the folder " + path_.string());
    os::fail("cannot lock the folder " + path_.string());
  }
  // The log is a track of where the device has been. A folder like /tmp, which is meant to be shared, stays
  // so.
  struct stat status {};
  if (::fstat(folder_.get(), &status) == 0 && (status.st_mode & S_ISVTX) == 0)
    ::fchmod(folder_.get(), S_IRWXU);
}

std::vector<std::string> FolderDisk::list() const {
  std::vector<std::string> names;
  for (const fs::directory_entry& entry : fs::directory_iterator(path_))
    names.push_back(entry.path().filename());
  return names;
}

Bytes FolderDisk::read(const std::string& name) const {
  const fs::path path = path_ / name;
  const os::Descriptor in(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  if (!in || ::fstat(in.get(), &status) != 0) {
    // A running daemon removes old segments. Any other failure could hide grids.
    if (errno == ENOENT) return {};
    if (!is_damage(errno)) os::fail("cannot read " + path.string());
    return {kUnreadable};
  }
  if (status.st_size > kMaxFileBytes)
    throw InputError(fmt::format("{} is longer than the limit of {} bytes", path.string(), kMaxFileBytes));
  Bytes content(status.st_size);
  for (off_t at = 0; at < status.st_size; at += kPageBytes) {
    const std::span page = std::span(content).subspan(at, std::min<off_t>(kPageBytes, status.st_size - at));
    if (::lseek(in.get(), at, SEEK_SET) == at && ::read(in.get(), page.data(), page.size()) >= 0) continue;
    if (!is_damage(errno)) os::fail("cannot read " + path.string());
    std::ranges::fill(page, kUnreadable);
  }
  return content;
}

bool FolderDisk::create(const std::string& name) {
  is_gone_ = has_left(folder_, path_);
  if (is_gone_) return false;
  file_path_ = path_ / name;
  for (const fs::path& path : unsynced_parents_) {
    const os::Descriptor parent = open_folder(path);
    if (parent && ::fsync(parent.get()) != 0 && errno != EINVAL && errno != EROFS) return false;
  }
  unsynced_parents_.clear();
  file_ =
      os::Descriptor(::openat(folder_.get(), name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file_) return false;
  if (::fsync(folder_.get()) == 0) return true;
  remove(name);
  return false;
}

bool FolderDisk::write(std::size_t offset, ByteView bytes) {
  return ::pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) == std::ssize(bytes);
}

// A file that someone has deleted or moved still syncs, but is no longer in the log.
bool FolderDisk::sync() {
  const bool has_failed = CANOPY_SAFEGUARD(fdatasync, ::fdatasync(file_.get()) != 0);
  return !has_failed && !has_left(file_, file_path_);
}

void FolderDisk::shorten(std::size_t size) {
  std::ignore = ::ftruncate(file_.get(), static_cast<off_t>(size));
}

void FolderDisk::remove(const std::string& name) { ::unlinkat(folder_.get(), name.c_str(), 0); }

}  // namespace canopy::store
