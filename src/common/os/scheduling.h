// What a thread can ask the kernel's scheduler, and ask of it.
#pragma once

#include <chrono>
#include <cstdint>

namespace canopy::os {

// The CPU time of the calling thread.
std::int64_t thread_cpu_ns();
// Asks that the calling thread keep a core for `slice` at a time. With a short slice it gets one sooner. Its
// share of the CPU stays the same, so this needs no privilege. Linux before 6.12 ignores it.
void ask_for_slice(std::chrono::nanoseconds slice);
// The shortest that Linux grants, for a thread that does little and should do it at once.
inline constexpr std::chrono::microseconds kPromptSlice{100};

}  // namespace canopy::os
