#include "world/hardware/link_end.h"

#include <algorithm>
#include <limits>

namespace canopy::world {
namespace {

constexpr double kBytesPerKbit = 125;
constexpr double kLongestQueueS = 1;
// A burst of datagrams counts its neighbours once.
constexpr double kSharersCountedEveryS = 0.1;

}  // namespace

LinkEnd::LinkEnd(const World& world, DeviceId id)
    : world_(world),
      member_(world.member(id)),
      random_(world.key("link").with(id)),
      allowance_bytes_(std::numeric_limits<double>::infinity()) {}

hal::LinkOffer LinkEnd::offer(double time_s) const {
  const LinkSettings link = world_.link_settings(member_.id, member_.id, time_s);
  return {.multicast = link.multicast,
          .needs_discovery = !link.listed,
          .air_mbit_s = link.air_mbit_s.value_or(0)};
}

Transit LinkEnd::send(DeviceId to, std::size_t payload_bytes, double time_s) {
  const LinkSettings link = world_.link_settings(member_.id, world_.has_device(to) ? to : member_.id, time_s);
  const std::optional<double> leaves_s = transmit(payload_bytes, link, time_s);
  return leaves_s && world_.reaches(member_.id, to, time_s) ? travel(link, *leaves_s) : Transit{};
}

std::optional<double> LinkEnd::send_to_group(std::size_t payload_bytes, double time_s) {
  const LinkSettings link = world_.link_settings(member_.id, member_.id, time_s);
  const std::optional<double> leaves_s = transmit(payload_bytes, link, time_s);
  return link.multicast ? leaves_s : std::nullopt;
}

Transit LinkEnd::hear_group(DeviceId from, std::size_t payload_bytes, double sent_s,
                            std::optional<double> leaves_s) {
  if (from == member_.id || !world_.in_range(from, member_.id, sent_s)) return {};
  count_addressed(payload_bytes, sent_s);
  const LinkSettings link = world_.link_settings(from, member_.id, sent_s);
  const bool carried = leaves_s && link.multicast && world_.reaches(from, member_.id, sent_s);
  return carried ? travel(link, *leaves_s) : Transit{};
}

std::optional<double> LinkEnd::transmit(std::size_t payload_bytes, const LinkSettings& link, double time_s) {
  const std::size_t bytes = payload_bytes + hal::kIpUdpHeaderBytes;
  count(bytes, time_s);
  if (payload_bytes > hal::kMaxDatagramBytes || !spend(bytes, time_s)) return std::nullopt;
  if (!link.air_mbit_s) return time_s;
  if (time_s >= air_sharers_until_s_) {
    air_sharers_ = world_.neighbours(member_.id, time_s).size() + 1;
    air_sharers_until_s_ = time_s + kSharersCountedEveryS;
  }
  const double air_s = hal::LinkOffer{.air_mbit_s = *link.air_mbit_s}.air_s(static_cast<double>(bytes));
  const double leaves_s = std::max(time_s, air_free_s_) + static_cast<double>(air_sharers_) * air_s;
  if (leaves_s - time_s > kLongestQueueS) return std::nullopt;
  return air_free_s_ = leaves_s;
}

Transit LinkEnd::travel(const LinkSettings& link, double leaves_s) {
  Transit transit;
  if (random_.chance(link.loss)) return transit;
  transit.copies = random_.chance(link.duplicate) ? 2 : 1;
  for (int copy = 0; copy < transit.copies; ++copy) {
    transit.arrival_s[copy] = leaves_s + random_.next().uniform(link.delay_ms) / 1000;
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
