#include "daemon/ports/admission.h"

#include <grp.h>
#include <pwd.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <fstream>

#include "base/types.h"

namespace canopy::daemon {
namespace {

std::optional<gid_t> as_number(const std::string& text) {
  gid_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  return error == std::errc() && end == text.data() + text.size() ? std::optional(number) : std::nullopt;
}

// The id that the kernel gives for every user or group that this process's user namespace does not map.
std::optional<id_t> strangers_id(const std::string& kind) {
  constexpr id_t kUsual = 65534;
  std::uint64_t mapped = 0;
  std::ifstream map("/proc/self/" + kind + "_map");
  for (std::uint64_t inside = 0, outside = 0, count = 0; map >> inside >> outside >> count;) mapped += count;
  if (mapped == std::numeric_limits<id_t>::max()) return std::nullopt;
  id_t id = 0;
  return std::ifstream("/proc/sys/kernel/overflow" + kind) >> id ? id : kUsual;
}

}  // namespace

Admission::Admission()
    : users_{0, ::geteuid()}, strangers_(strangers_id("uid")), strangers_group_(strangers_id("gid")) {}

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
  return (users_.contains(reader.user) && reader.user != strangers_) ||
         (group_ && group_ != strangers_group_ && std::ranges::count(reader.groups, *group_) > 0);
}

}  // namespace canopy::daemon
