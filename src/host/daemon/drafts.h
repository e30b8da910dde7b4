// What a kill leaves of os::replace_file().
#pragma once

#include <filesystem>
#include <string>

namespace canopy::daemon {

// Only for a file that no other process writes.
inline void remove_drafts_of(const std::filesystem::path& file) {
  std::error_code ignored;
  const std::filesystem::path target =
      std::filesystem::weakly_canonical(std::filesystem::absolute(file, ignored), ignored);
  for (std::filesystem::directory_iterator it(target.parent_path(), ignored), end; it != end;
       it.increment(ignored)) {
    const std::filesystem::path with_pid = it->path().stem();
    const std::string pid = with_pid.extension();
    if (it->path().extension() == ".part" && with_pid.stem() == target.filename() && pid.size() > 1 &&
        pid.find_first_not_of("0123456789", 1) == std::string::npos)
      std::filesystem::remove(it->path(), ignored);
  }
}

}  // namespace canopy::daemon
