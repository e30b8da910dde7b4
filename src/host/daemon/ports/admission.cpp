#include "daemon/ports/admission.h"

#include <grp.h>
#include <pwd.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>

#include "base/types.h"

namespace canopy::daemon {
namespace {

std::optional<gid_t> as_number(const std::string& text) {
  gid_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  return error == std::errc() && end == text.data() + text.size() ? std::optional(number) : std::nullopt;
}

}  // namespace

Admission::Admission() : users_{0, ::geteuid()} {}

// These look-ups are not thread-safe, but options are read before any thread starts.
Admission::Admission(const std::string& group) : Admission() {
  if (group.empty()) return;
  group_ = as_number(group);
  if (const auto* entry = group_ ? ::getgrgid(*group_) : ::getgrnam(group.c_str())) {
    group_ = entry->gr_gid;
    std::vector<std::string> names;
    for (char** name = entry->gr_mem; *name != nullptr; ++name) names.emplace_back(*name);
    for (const std::string& name : names) {
      if (const passwd* user = ::getpwnam(name.c_str())) users_.insert(user->pw_uid);
    }
  }
  if (!group_) throw InputError("--readers: this machine has no group '" + group + "'");
  // A group's entry does not list the users whose own group it is.
  ::setpwent();
  while (const passwd* user = ::getpwent()) {
    if (user->pw_gid == group_) users_.insert(user->pw_uid);
  }
  ::endpwent();
}

bool Admission::admits(const os::Reader& reader) const {
  return users_.contains(reader.user) || (group_ && std::ranges::count(reader.groups, *group_) > 0);
}

}  // namespace canopy::daemon
