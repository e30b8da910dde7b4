#include "world/link_end.h"

#include <algorithm>
#include <limits>

#include "hal/network.h"

namespace canopy::world {
namespace {

constexpr double kBytesPerKbit = 125;

}  // namespace

LinkEnd::LinkEnd(const World& world, DeviceId id)
    : world_(world),
      member_(world.member(id)),
      random_(world.key("link").with(id)),
      allowance_bytes_(std::numeric_limits<double>::infinity()) {}

Transit LinkEnd::send(DeviceId to, std::size_t payload_bytes, double time_s) {
  const std::size_t bytes = payload_bytes + hal::kIpUdpHeaderBytes;
  count(bytes, time_s);
  Transit transit;
  if (payload_bytes > hal::kMaxDatagramBytes || !spend(bytes, time_s)) return transit;
  if (!world_.reaches(member_.id, to, time_s)) return transit;
  const LinkSettings link = world_.link_settings(member_.id, to, time_s);
  if (random_.chance(link.loss)) return transit;
  transit.copies = random_.chance(link.duplicate) ? 2 : 1;
  for (int copy = 0; copy < transit.copies; ++copy) {
    transit.arrival_s[copy] = time_s + random_.next().uniform(link.delay_ms) / 1000;
  }
  return transit;
}

void LinkEnd::count_addressed(std::size_t payload_bytes, double sent_s) {
  count(payload_bytes + hal::kIpUdpHeaderBytes, sent_s);
}

bool LinkEnd::admit(std::size_t payload_bytes, double arrival_s) {
  return member_.present(arrival_s) && spend(payload_bytes + hal::kIpUdpHeaderBytes, arrival_s);
}

bool LinkEnd::charge_ranging(double time_s) {
  count(hal::kRangingBytes, time_s);
  return spend(hal::kRangingBytes, time_s);
}

std::int64_t LinkEnd::link_bytes(std::int64_t second) const {
  const std::int64_t index = second - static_cast<std::int64_t>(member_.enter_s);
  return index >= 0 && index < std::ssize(bytes_by_second_) ? bytes_by_second_[index] : 0;
}

void LinkEnd::count(std::size_t bytes, double time_s) {
  if (!member_.present(time_s) || time_s >= world_.scenario().duration_s) return;
  const auto index = static_cast<std::size_t>(std::floor(time_s) - std::floor(member_.enter_s));
  if (index >= bytes_by_second_.size()) bytes_by_second_.resize(index + 1);
  bytes_by_second_[index] += static_cast<std::int64_t>(bytes);
}

// A token bucket that holds one second's worth, shared by both directions.
bool LinkEnd::spend(std::size_t bytes, double time_s) {
  const double bytes_s = world_.link_settings(member_.id, member_.id, time_s).kbit_s * kBytesPerKbit;
  allowance_bytes_ = std::min(bytes_s, allowance_bytes_ + std::max(0.0, time_s - allowance_at_s_) * bytes_s);
  allowance_at_s_ = std::max(allowance_at_s_, time_s);
  if (static_cast<double>(bytes) > allowance_bytes_) return false;
  allowance_bytes_ -= static_cast<double>(bytes);
  return true;
}

}  // namespace canopy::world
