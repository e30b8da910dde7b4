// Which generation is in force, by several lists that each continue the operator's own history.
#pragma once

#include "link/identity/member_list.h"

namespace canopy::daemon {

// Zero for an unknown key.
std::uint32_t term_in(std::span<const link::Term> terms, const link::PublicKey& key);
// Devices use a list's first generation however early their clocks are.
const link::Generation& in_force(const link::Membership& list, std::uint32_t second);

struct Succession {
  // The list that has gone on from all the others. Null if they have forked, which only a roll can mend.
  const link::Membership* latest = nullptr;
  link::Generation current;
  link::PublicKey issuer{};                  // the newest operator's key
  std::uint32_t key_ends_at = link::kNever;  // the first change of that key that is still to come
};

// `devices` are the most trusted first, and each has a generation. `terms` has all their issuers.
Succession succession_of(const link::Membership& own, std::span<const link::Membership* const> devices,
                         std::span<const link::Term> terms, std::uint32_t now_second);

}  // namespace canopy::daemon
