#include "store/folder_disk.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include "os/file.h"

namespace canopy::store {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMaxFileBytes = 16 << 20;

os::Descriptor open_folder(const fs::path& path) {
  return os::Descriptor(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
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
  if (::access(path_.c_str(), W_OK) != 0) os::fail("cannot write to the folder " + path_.string());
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
  try {
    const std::string content = os::read_file(path_ / name, kMaxFileBytes);
    return {content.begin(), content.end()};
  } catch (const InputError&) {
    // A running daemon removes old segments. Any other failure could hide grids.
    if (fs::exists(path_ / name)) throw;
    return {};
  }
}

bool FolderDisk::create(const std::string& name) {
  for (const fs::path& path : unsynced_parents_) {
    const os::Descriptor parent = open_folder(path);
    if (parent && ::fsync(parent.get()) != 0 && errno != EINVAL && errno != EROFS) return false;
  }
  unsynced_parents_.clear();
  file_ =
      os::Descriptor(::openat(folder_.get(), name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  return file_ && ::fsync(folder_.get()) == 0;
}

bool FolderDisk::write(std::size_t offset, ByteView bytes) {
  return ::pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) == std::ssize(bytes);
}

// A file that someone has deleted still syncs, but holds nothing once the daemon ends.
bool FolderDisk::sync() {
  struct stat status {};
  return ::fdatasync(file_.get()) == 0 && ::fstat(file_.get(), &status) == 0 && status.st_nlink > 0;
}

void FolderDisk::remove(const std::string& name) { ::unlinkat(folder_.get(), name.c_str(), 0); }

}  // namespace canopy::store
