// Counts computing in a way that is the same on every machine.
//
// Each dear routine counts the time that it takes on one core of a Zen 5 at 3.6 GHz, by the size of its
// input. A device limits its optional work by this count, so what it sheds does not depend on who else wants
// the core. The simulator turns the count into simulated time, so a run under `slow_cpu` is the same for the
// same seed.
#pragma once

#include <cstdint>

namespace canopy::work {
namespace detail {
inline thread_local std::int64_t counted_ns = 0;
}

inline void count_us(double each_us, std::size_t items = 1) {
  detail::counted_ns += static_cast<std::int64_t>(each_us * 1e3 * static_cast<double>(items));
}

// All that this thread has counted. Only a difference within one step of a device has a meaning.
inline std::int64_t counted_ns() { return detail::counted_ns; }

}  // namespace canopy::work
