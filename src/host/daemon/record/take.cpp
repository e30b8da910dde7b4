#include "daemon/record/take.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

namespace canopy::daemon {
namespace {

namespace fs = std::filesystem;

// A device whose log cannot be written shares no signal. This holds the log many times over.
constexpr std::uint64_t kSparedBytes = 64 << 20;
// A file system allots whole blocks.
constexpr std::uint64_t kBlockBytes = 4096;

}  // namespace

Take::Take(fs::path folder, std::uint64_t limit_bytes)
    : folder_(std::move(folder)), limit_bytes_(limit_bytes) {
  std::error_code shown_by_mkdir;
  fs::create_directories((folder_ / "").parent_path().parent_path(), shown_by_mkdir);
  if ((::mkdir(folder_.c_str(), 0700) != 0 && errno != EEXIST) ||
      ::access((folder_ / ".").c_str(), W_OK | X_OK) != 0)
    os::fail("cannot record into " + folder_.string());
  std::error_code unlisted;
  for (const fs::path& file : fs::directory_iterator(folder_, unlisted)) {
    if (struct stat status{}; ::stat(file.c_str(), &status) == 0) used_bytes_ += 512 * status.st_blocks;
  }
}

void Take::claim(std::uint64_t bytes) {
  if (used_bytes_ + bytes > limit_bytes_)
    throw InputError(fmt::format("{} has reached --record-limit-gb", folder_.string()));
  std::error_code unknown;
  if (const fs::space_info space = fs::space(folder_, unknown);
      !unknown && space.available < bytes + kSparedBytes)
    throw InputError(fmt::format("the disk under {} is nearly full", folder_.string()));
  used_bytes_ += bytes;
}

Take::File& Take::open(const std::string& ending) {
  if (const auto found = files_.find(ending); found != files_.end()) return found->second;
  claim(kBlockBytes);
  os::Descriptor file(::open(path(ending).c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file) os::fail("cannot create " + path(ending).string());
  return files_[ending] = {std::move(file)};
}

void Take::append(const std::string& ending, std::string_view text) {
  write_at(ending, open(ending).size, text);
}

void Take::write_at(const std::string& ending, std::uint64_t offset, std::string_view bytes) {
  File& file = open(ending);
  claim(bytes.size() + (offset == file.size ? 0 : 2 * kBlockBytes));
  for (file.size = offset; !bytes.empty();) {
    const ssize_t count =
        ::pwrite(file.descriptor.get(), bytes.data(), bytes.size(), static_cast<off_t>(file.size));
    if (count <= 0) os::fail("cannot write " + path(ending).string());
    bytes.remove_prefix(count);
    file.size += count;
  }
  // Left to pile up, the samples would hold up a sync of the log on the same disk.
  if (file.size - offset > kBlockBytes * 16)
    ::sync_file_range(file.descriptor.get(), static_cast<off_t>(offset), 0, SYNC_FILE_RANGE_WRITE);
}

void Take::replace(const std::string& ending, std::string_view text) {
  const std::string draft = ending + ".new";
  append(draft, text);
  const bool is_synced = ::fsync(open(draft).descriptor.get()) == 0;
  files_.erase(draft);
  if (!is_synced || ::rename(path(draft).c_str(), path(ending).c_str()) != 0)
    os::fail("cannot write " + path(ending).string());
}

}  // namespace canopy::daemon
