#include "os/file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <fstream>

#include "os/descriptor.h"

namespace canopy::os {

std::string read_file(const std::filesystem::path& file, std::size_t max_bytes) {
  const Descriptor in(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  if (!in) fail("cannot read " + file.string());
  std::string content;
  std::array<char, 16384> chunk;
  while (content.size() <= max_bytes) {
    const ssize_t count = ::read(in.get(), chunk.data(), chunk.size());
    if (count < 0) fail("cannot read " + file.string());
    if (count == 0) return content;
    content.append(chunk.data(), count);
  }
  throw InputError(fmt::format("{} is longer than the limit of {} bytes", file.string(), max_bytes));
}

void write_file(const std::filesystem::path& file, ByteView bytes) {
  std::ofstream out(file, std::ios::binary);
  out.write(reinterpret_cast<const char*>(bytes.data()), static_cast<std::streamsize>(bytes.size()));
  out.close();
  if (!out) fail("cannot write " + file.string());
}

bool sync_name(const std::filesystem::path& file) {
  const Descriptor folder(::open((file.parent_path() / ".").c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  // A folder that this user may write but not read cannot be synced, and some file systems sync none.
  return folder ? ::fsync(folder.get()) == 0 || errno == EINVAL : errno == EACCES;
}

bool rename_durably(const std::filesystem::path& from, const std::filesystem::path& to) {
  return ::rename(from.c_str(), to.c_str()) == 0 && sync_name(to);
}

void replace_file(const std::filesystem::path& file, std::string_view content) {
  const ByteView bytes(reinterpret_cast<const std::uint8_t*>(content.data()), content.size());
  std::error_code error;
  if (std::filesystem::is_other(file, error)) return write_file(file, bytes);
  const std::filesystem::path target =
      std::filesystem::is_symlink(file, error) ? std::filesystem::weakly_canonical(file, error) : file;
  const std::string draft = fmt::format("{}.{}.part", target.string(), getpid());
  const Descriptor out(::open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0666));
  while (out && !content.empty()) {
    const ssize_t count = ::write(out.get(), content.data(), content.size());
    if (count <= 0) break;
    content.remove_prefix(count);
  }
  if (out && content.empty() && fdatasync(out.get()) == 0 && rename_durably(draft, target)) return;
  const int cause = errno;
  unlink(draft.c_str());
  errno = cause;
  fail("cannot write " + file.string());
}

bool has_content(const std::filesystem::path& file) {
  std::error_code absent;
  return std::filesystem::is_regular_file(file, absent) && !std::filesystem::is_empty(file, absent);
}

void require_replaceable(const std::filesystem::path& file, std::string_view mark, std::string_view kind) {
  constexpr std::uintmax_t kSearchedBytes = 64 << 20;
  if (!has_content(file)) return;
  std::string start(std::min(std::filesystem::file_size(file), kSearchedBytes), '\0');
  if (!std::ifstream(file, std::ios::binary).read(start.data(), std::ssize(start)))
    fail("cannot read " + file.string());
  if (start.find(mark) != std::string::npos) return;
  throw InputError(fmt::format("{} is not {}, and would be lost. Choose another name, or move that file",
                               file.string(), kind));
}

void close_to_others(const Descriptor& file) {
  struct stat status {};
  if (::fstat(file.get(), &status) == 0 && S_ISREG(status.st_mode) &&
      (status.st_mode & (S_IRWXG | S_IRWXO)) != 0)
    ::fchmod(file.get(), status.st_mode & S_IRWXU);
}

// Blocks that never reached the disk read as zeros.
void keep_whole_lines(const std::filesystem::path& file) {
  std::ifstream in(file, std::ios::binary);
  off_t whole_bytes = 0;
  for (std::string line; std::getline(in, line) && !in.eof() && line.find('\0') == std::string::npos;)
    whole_bytes += std::ssize(line) + 1;
  if (!in.is_open() || in.bad()) fail("cannot read " + file.string());
  if (::truncate(file.c_str(), whole_bytes) != 0) fail("cannot write " + file.string());
}

}  // namespace canopy::os
