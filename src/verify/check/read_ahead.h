// Reads several devices' files at once, while one thread takes them in order.
#pragma once

#include <algorithm>
#include <deque>
#include <future>
#include <thread>

#include "base/types.h"

namespace canopy::check {

// Calls take(read(device)) for each device. Only `read` runs on other threads.
template <typename Read, typename Take>
void read_ahead(std::span<const DeviceId> devices, Read read, Take take) {
  // Four readers keep up with the checker. More would only hold more devices' records in memory.
  const std::size_t most_ahead = std::clamp(std::thread::hardware_concurrency(), 2U, 4U);
  std::deque<std::future<decltype(read(DeviceId()))>> pending;
  while (!devices.empty() || !pending.empty()) {
    for (; !devices.empty() && pending.size() < most_ahead; devices = devices.subspan(1)) {
      pending.push_back(std::async(std::launch::async, read, devices.front()));
    }
    take(pending.front().get());
    pending.pop_front();
  }
}

}  // namespace canopy::check
