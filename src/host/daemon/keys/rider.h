// A rider's side of enrolment. Its secret never leaves its key file, beside which lie the member list and the
// ledger. Both functions throw InputError.
#pragma once

#include <filesystem>
#include <string>

#include "link/identity/keys.h"

namespace canopy::daemon {

// The word for the enrolment service. It makes the key file, with a new secret, if there is none.
std::string enrolment_request(const std::filesystem::path& key);

struct Enrolled {
  DeviceId id = 0;
  link::Role role = link::Role::kReceiver;
  std::int64_t until_second = 0;  // of GPS time, by which it must have asked again
};
// Checks all of the service's answer, and only then writes the three files. A running daemon takes them.
Enrolled accept_enrolment(const std::filesystem::path& key, std::string_view answer);

}  // namespace canopy::daemon
