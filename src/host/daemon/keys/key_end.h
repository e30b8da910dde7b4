// The end of a signer's key that lacks the next operator's key.
#pragma once

#include <optional>
#include <string>

#include "link/identity/member_list.h"

namespace canopy::daemon {

struct KeyEnd {
  std::uint32_t second = 0;  // of GPS time, from which devices refuse what the key signs

  std::string in_words() const;
  // Throws InputError.
  void require_valid_at(std::int64_t now_second) const;
};

// Nothing if the key signs for the list's last generation.
std::optional<KeyEnd> end_of(const link::SigningKey& key, const link::Membership& list);

}  // namespace canopy::daemon
