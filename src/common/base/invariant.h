// Checks of what the code itself guarantees. They never judge input: bad input gets an error of its own.
#pragma once

#include <cstdio>
#include <cstdlib>

namespace canopy {

// Builds with tests check invariants. A release does not, since a device that stops gives no answer at all.
#ifdef CANOPY_CHECK_INVARIANTS
inline constexpr bool kChecksInvariants = true;
#else
inline constexpr bool kChecksInvariants = false;
#endif

[[noreturn]] inline void stop_at_broken_invariant(const char* condition, const char* file, int line) {
  (void)std::fprintf(stderr, "%s:%d: broken invariant: %s\n", file, line, condition);
  std::abort();
}

}  // namespace canopy

// The condition must have no effects, because a release compiles it and does not evaluate it.
#define CANOPY_INVARIANT(...)                    \
  (!::canopy::kChecksInvariants || (__VA_ARGS__) \
       ? void()                                  \
       : ::canopy::stop_at_broken_invariant(#__VA_ARGS__, __FILE__, __LINE__))
