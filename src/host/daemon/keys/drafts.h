// Files that are replaced together, and only once all of them have been written.
#pragma once

#include <sys/types.h>

#include <deque>
#include <filesystem>
#include <optional>
#include <string>

namespace canopy::daemon {

// A daemon may read a file at any moment, and a secret must have its mode from its first byte. So each is
// written under another name first. Methods throw InputError.
class Drafts {
 public:
  enum class Sync { kNo, kYes };

  Drafts() = default;
  Drafts(const Drafts&) = delete;
  Drafts& operator=(const Drafts&) = delete;
  // Removes what has not been committed.
  ~Drafts();

  // A link is followed. Several may write one file at once, if each is another `writer`.
  void add(const std::filesystem::path& name, std::string_view content, mode_t mode, Sync sync,
           const std::string& writer = "");
  // Where to add the folder's files. That is the folder itself, if it exists. A new one is for its owner
  // alone.
  std::filesystem::path add_folder(const std::filesystem::path& folder);
  // Call after the folder's last file. It gets its name before any file that is added later.
  void close_folder();
  // Gives the files their names, in the order in which they were added. If that fails part of the way, the
  // error says so.
  void commit();

 private:
  struct Draft {
    std::string draft;
    std::string name;
    Sync sync;
  };

  std::deque<Draft> files_;
  std::optional<Draft> open_folder_;
};

// Never replaces a file. Even if the process is killed, the name has the whole content or does not exist.
// Throws InputError.
void write_new_file(const std::filesystem::path& file, std::string_view content, mode_t mode);
// Whether a process was killed before it had committed that file.
bool has_draft(const std::filesystem::path& name);
// The operator's key may lie on a disk of its own.
std::filesystem::path behind_link(const std::filesystem::path& name);

}  // namespace canopy::daemon
