// The roles that the operator has certified. An id keeps its role for good.
#pragma once

#include "daemon/keys/id_sets.h"
#include "link/identity/keys.h"

namespace canopy::daemon {

inline link::Role role_of(const link::Roles& roles, DeviceId id) {
  const auto found = roles.find(id);
  return found == roles.end() ? link::Role::kReceiver : found->second;
}

inline std::map<link::Role, Ids> ids_by_role(const link::Roles& roles) {
  std::map<link::Role, Ids> ids;
  for (const auto& [id, role] : roles) ids[role].push_back(id);
  return ids;
}

inline bool is_signer(link::Role role) {
  return role == link::Role::kBulletin || role == link::Role::kAllClear || role == link::Role::kEnroller;
}

// Cheap to copy and to compare, which a daemon does to its record every few seconds.
using RoleRuns = std::map<link::Role, Runs>;

inline RoleRuns runs_by_role(const link::Roles& roles) {
  RoleRuns runs;
  for (const auto& [role, ids] : ids_by_role(roles)) runs[role] = runs_of(ids);
  return runs;
}

inline link::Roles roles_in(const RoleRuns& runs) {
  link::Roles roles;
  for (const auto& [role, ids] : runs) {
    for (const DeviceId id : ids_in(ids)) roles[id] = role;
  }
  return roles;
}

}  // namespace canopy::daemon
