#include "daemon/keys/drafts.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>

#include "os/descriptor.h"
#include "os/file.h"

namespace canopy::daemon {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDraftEnding = ".canopy-draft";

void create_file(const fs::path& file, std::string_view content, mode_t mode, Drafts::Sync sync) {
  const os::Descriptor out(::open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  if (!out) os::fail("cannot write " + file.string());
  if (::write(out.get(), content.data(), content.size()) == std::ssize(content) &&
      (sync == Drafts::Sync::kNo || ::fsync(out.get()) == 0))
    return;
  const int cause = errno;
  ::unlink(file.c_str());
  errno = cause;
  os::fail("cannot write " + file.string());
}

}  // namespace

void write_new_file(const fs::path& file, std::string_view content, mode_t mode) {
  const std::string draft = file.string() + kDraftEnding + std::to_string(::getpid());
  ::unlink(draft.c_str());
  create_file(draft, content, mode, Drafts::Sync::kYes);
  // Some file systems have no links, and others cannot rename in this way.
  const bool is_named = ::renameat2(AT_FDCWD, draft.c_str(), AT_FDCWD, file.c_str(), RENAME_NOREPLACE) == 0 ||
                        (errno == EINVAL && ::link(draft.c_str(), file.c_str()) == 0);
  const int cause = errno;
  ::unlink(draft.c_str());
  errno = cause;
  if (!is_named || !os::sync_name(file)) os::fail("cannot write " + file.string());
}

fs::path behind_link(const fs::path& name) {
  std::error_code error;
  return fs::is_symlink(name, error) ? fs::weakly_canonical(name, error) : name;
}

bool has_draft(const fs::path& name) { return fs::exists(behind_link(name).string() + kDraftEnding); }

Drafts::~Drafts() {
  std::error_code error;
  for (const Draft& file : files_) fs::remove_all(file.draft, error);
  if (open_folder_) fs::remove_all(open_folder_->draft, error);
}

void Drafts::add(const fs::path& name, std::string_view content, mode_t mode, Sync sync,
                 const std::string& writer) {
  std::error_code error;
  const fs::path file = behind_link(name);
  if (fs::exists(file, error) && !fs::is_regular_file(file, error))
    throw InputError(name.string() + " is not a regular file");
  const std::string draft = file.string() + kDraftEnding + writer;
  ::unlink(draft.c_str());
  create_file(draft, content, mode, sync);
  files_.push_back({draft, file, sync});
}

fs::path Drafts::add_folder(const fs::path& folder) {
  std::error_code error;
  if (fs::exists(fs::symlink_status(folder, error))) return folder;
  const std::string draft = folder.string() + kDraftEnding;
  fs::remove_all(draft, error);  // of a command that was killed
  if (::mkdir(draft.c_str(), 0700) != 0) os::fail("cannot make " + folder.string());
  open_folder_ = {draft, folder, Sync::kYes};
  return draft;
}

void Drafts::close_folder() {
  if (open_folder_) files_.push_back(*open_folder_);
  open_folder_.reset();
}

void Drafts::commit() {
  const std::string warning =
      files_.size() > 1 ? "some files may have changed, so run the command again: " : "";
  for (; !files_.empty(); files_.pop_front()) {
    const auto& [draft, name, sync] = files_.front();
    if (sync == Sync::kYes ? !os::rename_durably(draft, name) : ::rename(draft.c_str(), name.c_str()) != 0)
      os::fail(fmt::format("{}cannot write {}", warning, name));
  }
}

}  // namespace canopy::daemon
