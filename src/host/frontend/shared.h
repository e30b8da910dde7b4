// Two ways for one process to hand plain values to another, in shared memory that starts as zeros. The writer
// never waits, and either side may stop at any instruction.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <type_traits>
#include <vector>

namespace canopy::frontend {

// The latest value. The version is odd while it is being written, and zero before the first.
template <typename T>
struct Slot {
  static_assert(std::is_trivially_copyable_v<T>);

  template <typename Change>
  void write(const Change& change) {
    const std::uint64_t odd = version.load(std::memory_order_relaxed) | 1;
    version.store(odd, std::memory_order_relaxed);
    std::atomic_thread_fence(std::memory_order_release);
    change(value);
    version.store(odd + 1, std::memory_order_release);
  }

  // True if `copy` saw a whole value newer than `seen`. Otherwise what it copied is to be thrown away.
  template <typename Copy>
  bool read(std::uint64_t& seen, const Copy& copy) const {
    const std::uint64_t before = version.load(std::memory_order_acquire);
    if (before == seen || before % 2 == 1) return false;
    copy(value);
    std::atomic_thread_fence(std::memory_order_acquire);
    if (version.load(std::memory_order_relaxed) != before) return false;
    seen = before;
    return true;
  }

  std::atomic<std::uint64_t> version;
  T value;
};

// The latest N - 1 values. Value k is items[k % N].
template <typename T, std::uint64_t N>
struct Ring {
  static_assert(std::is_trivially_copyable_v<T>);

  void push(const T& item) {
    const std::uint64_t next = count.load(std::memory_order_relaxed);
    std::atomic_thread_fence(std::memory_order_release);
    items[next % N] = item;
    count.store(next + 1, std::memory_order_release);
  }

  // Appends the values from `cursor` on that are still held, and moves it past them.
  void take(std::uint64_t& cursor, std::vector<T>& out) const {
    const std::uint64_t end = count.load(std::memory_order_acquire);
    for (cursor = std::max(cursor, end < N ? 0 : end - N); cursor < end; ++cursor) {
      const T item = items[cursor % N];
      std::atomic_thread_fence(std::memory_order_acquire);
      if (count.load(std::memory_order_relaxed) - cursor < N) out.push_back(item);
    }
  }

  std::atomic<std::uint64_t> count;
  std::array<T, N> items;
};

}  // namespace canopy::frontend
