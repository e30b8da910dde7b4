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

}  // namespace canopy::daemon
