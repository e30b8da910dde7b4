// Names the checks that a promise rests on, so that `./test safeguards` can show that a test needs each one.
#pragma once

#ifdef CANOPY_CHECK_INVARIANTS

#include <type_traits>

namespace canopy {

// Only tests/safeguards/switch.cpp defines this, and neither canopy nor canopyd links that file. The symbol
// is hidden, so the linker makes it null in those programs for good, and no preloaded library can supply it.
[[gnu::weak, gnu::visibility("hidden")]] bool is_safeguard_switched_off(const char* name);

}  // namespace canopy

#define CANOPY_SAFEGUARD(name, ...)                                                             \
  (::canopy::is_safeguard_switched_off != nullptr && ::canopy::is_safeguard_switched_off(#name) \
       ? std::remove_cvref_t<decltype(__VA_ARGS__)>{}                                           \
       : (__VA_ARGS__))

#else

// Gives the value of its expression. Where a test has switched `name` off, the expression is not evaluated
// and gives false, zero or empty. tools/safeguards.toml says which tests must then fail.
#define CANOPY_SAFEGUARD(name, ...) (__VA_ARGS__)

#endif
