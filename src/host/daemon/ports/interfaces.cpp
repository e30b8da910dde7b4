#include "daemon/ports/interfaces.h"

#include <ifaddrs.h>
#include <net/if.h>

#include <memory>

namespace canopy::daemon {

Interfaces::Interfaces() {
  const std::unique_ptr<struct if_nameindex, void (*)(struct if_nameindex*)> all(::if_nameindex(),
                                                                                 ::if_freenameindex);
  for (const struct if_nameindex* each = all.get(); each != nullptr && each->if_index != 0; ++each)
    by_former_index_[each->if_index] = {each->if_name, each->if_index};
}

os::UdpAddress Interfaces::present(os::UdpAddress address) {
  if (address.scope == 0) return address;
  auto known = by_former_index_.find(address.scope);
  if (known == by_former_index_.end()) {
    std::array<char, IF_NAMESIZE> name{};
    if (::if_indextoname(address.scope, name.data()) == nullptr) return address;
    known = by_former_index_.emplace(address.scope, Interface{name.data(), address.scope}).first;
  }
  known->second.is_used = true;
  address.scope = known->second.index;
  return address;
}

void Interfaces::renew() {
  for (auto& [former, interface] : by_former_index_) {
    const unsigned index = interface.is_used ? ::if_nametoindex(interface.name.c_str()) : 0;
    if (index == 0) continue;
    interface.index = index;
    // It is handed out from now on, and the kernel may have forgotten it by the time that it comes back.
    by_former_index_.emplace(index, interface);
  }
}

bool is_on_link(const os::UdpAddress& local, const std::string& interface) {
  if (local.ipv6 ? *local.ipv6 == std::array<std::uint8_t, 16>{} : local.ip == 0) return true;
  ifaddrs* first = nullptr;
  if (::getifaddrs(&first) != 0) os::fail("cannot list the addresses of " + interface);
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> all(first, ::freeifaddrs);
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    if (each->ifa_name != interface || each->ifa_addr == nullptr ||
        each->ifa_addr->sa_family != (local.ipv6 ? AF_INET6 : AF_INET))
      continue;
    const os::UdpAddress own = os::from_sockaddr(*each->ifa_addr);
    if (local.ipv6 ? own.ipv6 == local.ipv6
                   : ((own.ip ^ local.ip) & os::from_sockaddr(*each->ifa_netmask).ip) == 0)
      return true;
  }
  return false;
}

}  // namespace canopy::daemon
