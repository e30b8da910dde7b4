// Who may read a port that carries positions.
#pragma once

#include <set>
#include <string>

#include "os/backlog.h"

namespace canopy::daemon {

// Root, the daemon's user, and the members of one group.
class Admission {
 public:
  Admission();
  // `group` is a name or a number, or empty for none. Its members are looked up here and never again, since
  // a look-up may wait for a disk or a server. Throws InputError.
  explicit Admission(const std::string& group);

  bool admits(const os::Reader& reader) const;
  bool has_group() const { return group_.has_value(); }

 private:
  std::set<uid_t> users_;
  std::optional<gid_t> group_;
  // In a user namespace, everyone outside it has these ids.
  std::optional<uid_t> strangers_;
  std::optional<gid_t> strangers_group_;
};

}  // namespace canopy::daemon
