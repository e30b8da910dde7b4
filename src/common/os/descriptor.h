// Owners of kernel resources, and the host's clock.
#pragma once

#include <cstdint>
#include <string>
#include <utility>

namespace canopy::os {

class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int fd) : fd_(fd) {}
  Descriptor(Descriptor&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Descriptor();

  int get() const { return fd_; }
  explicit operator bool() const { return fd_ >= 0; }

 private:
  int fd_ = -1;
};

// The first `size` bytes of a file, shared with every process that maps it.
class SharedMapping {
 public:
  SharedMapping(const Descriptor& file, std::size_t size);
  SharedMapping(const SharedMapping&) = delete;
  SharedMapping& operator=(const SharedMapping&) = delete;
  ~SharedMapping();

  void* data() const { return data_; }

 private:
  void* data_;
  std::size_t size_;
};

// A zero-filled file in memory that vanishes with its last user.
Descriptor memory_file(const std::string& label, std::size_t size);
// The path by which this user's other processes can open `file` while this process holds it.
std::string shared_path(const Descriptor& file);

// Throws InputError with "`what`: " and the text of errno.
[[noreturn]] void fail(const std::string& what);

// CLOCK_MONOTONIC, which all processes of a machine share. It is std::chrono::steady_clock too.
std::int64_t monotonic_ns();
// CLOCK_BOOTTIME, which unlike that clock runs on while the machine is suspended.
std::int64_t boottime_ns();
// The second less the first: how long the machine has been suspended since it started. It reads up to
// kSuspendedSlackNs too little, so only a greater growth shows a suspend.
std::int64_t suspended_ns();
inline constexpr std::int64_t kSuspendedSlackNs = 100'000;
// How far a time service has moved CLOCK_MONOTONIC, by running it faster or slower than the hardware's clock.
std::int64_t slewed_ns();

}  // namespace canopy::os
