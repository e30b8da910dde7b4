// The memory that the preloaded library shares with its monitor. It starts as zeros.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace canopy::diskshim {

inline constexpr const char* kControlVariable = "CANOPY_DISK_CONTROL";

// One call of pwrite, entered before it is made.
struct Write {
  std::atomic<std::int64_t> synced_ns;  // 0 until a sync that covers it returns
  std::uint64_t life;
  std::uint64_t offset;
  std::uint64_t size;
  std::array<char, 64> name;
  std::array<std::uint8_t, 1280> bytes;  // the first of them
};

struct Control {
  static constexpr std::uint64_t kWrites = 64;

  std::atomic<std::int64_t> sync_delay_ns;
  std::atomic<std::int64_t> clock_step_ns;
  std::atomic<double> stall_per_cpu_s;  // a thread stands still for so long after each second of computing
  std::atomic<bool> full;
  std::atomic<std::uint64_t> life;     // counts the daemon's starts
  std::atomic<std::uint64_t> written;  // write k is writes[k % kWrites]
  std::array<Write, kWrites> writes;

  // The next write may be replacing the one before this.
  static std::uint64_t oldest_held(std::uint64_t end) { return end < kWrites ? 0 : end - kWrites + 1; }
};

}  // namespace canopy::diskshim
