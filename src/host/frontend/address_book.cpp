#include "frontend/address_book.h"

#include <algorithm>
#include <cstring>

namespace canopy::frontend {
namespace {

// One lost datagram does not move a neighbour.
constexpr std::int64_t kLatelyNs = 2 * kNsPerSecond;

// An IPv6 socket shows an IPv4 source in its mapped form, and an interface's index may have changed.
bool is_same_host_and_port(os::UdpAddress one, os::UdpAddress other) {
  one.scope = other.scope = 0;
  const os::SocketAddress first(one, true);
  const os::SocketAddress second(other, true);
  return std::memcmp(first.get(), second.get(), first.size()) == 0;
}

}  // namespace

void AddressBook::list(std::vector<Neighbour> neighbours) {
  std::ranges::stable_sort(neighbours, {}, &Neighbour::id);
  neighbours_ = std::move(neighbours);
  std::erase_if(heard_, [this](const auto& heard) { return entries_of(heard.first).size() < 2; });
  std::erase_if(chosen_, [this](const auto& chosen) {
    return std::ranges::count(usable(chosen.first), chosen.second) == 0;
  });
}

std::span<const Neighbour> AddressBook::entries_of(DeviceId neighbour) const {
  return {std::ranges::lower_bound(neighbours_, neighbour, {}, &Neighbour::id),
          std::ranges::upper_bound(neighbours_, neighbour, {}, &Neighbour::id)};
}

std::vector<os::UdpAddress> AddressBook::usable(DeviceId neighbour) const {
  const bool has_both_families = own_.ipv6 == std::array<std::uint8_t, 16>{};
  std::vector<os::UdpAddress> addresses;
  for (const Neighbour& entry : entries_of(neighbour)) {
    const bool fits = has_both_families || entry.address.ipv6.has_value() == own_.ipv6.has_value();
    if (fits && std::ranges::count(addresses, entry.address) == 0) addresses.push_back(entry.address);
  }
  if (const auto heard = heard_.find(neighbour); heard != heard_.end() && heard->second.unlisted_source)
    addresses.push_back(*heard->second.unlisted_source);
  return addresses;
}

std::optional<os::UdpAddress> AddressBook::address_of(DeviceId neighbour) const {
  const std::span<const Neighbour> entries = entries_of(neighbour);
  if (entries.empty()) return {};
  if (entries.size() == 1) return entries.front().address;
  if (const auto chosen = chosen_.find(neighbour); chosen != chosen_.end()) return chosen->second;
  const std::vector<os::UdpAddress> addresses = usable(neighbour);
  return addresses.empty() ? entries.front().address : addresses.front();
}

void AddressBook::note_source(DeviceId neighbour, const os::UdpAddress& source, bool is_guest) {
  if (entries_of(neighbour).size() < 2) return;
  Heard& heard = heard_[neighbour] = {os::monotonic_ns(), is_guest};
  chosen_.erase(neighbour);
  const std::vector<os::UdpAddress> addresses = usable(neighbour);
  for (const os::UdpAddress& address : addresses) {
    if (is_same_host_and_port(address, source)) chosen_.emplace(neighbour, address);
    if (address == source) chosen_[neighbour] = address;
  }
  // A socket on a wildcard may speak from any address of its host. Another port is a relay's.
  if (!chosen_.contains(neighbour) && std::ranges::count(addresses, source.port, &os::UdpAddress::port) > 0)
    heard.unlisted_source = chosen_[neighbour] = source;
}

void AddressBook::try_another(DeviceId neighbour) {
  const auto heard = heard_.find(neighbour);
  if (heard != heard_.end() &&
      (heard->second.is_guest || os::monotonic_ns() - heard->second.at_ns < kLatelyNs))
    return;
  const std::vector<os::UdpAddress> addresses = usable(neighbour);
  if (addresses.size() < 2) return;
  const auto tried = std::ranges::find(addresses, address_of(neighbour));
  chosen_[neighbour] = addresses[(tried - addresses.begin() + 1) % addresses.size()];
}

}  // namespace canopy::frontend
