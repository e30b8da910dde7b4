#include "host_network.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <cstring>
#include <sstream>

#include "os/socket.h"

namespace canopy::field {
namespace {

os::Descriptor must_open(const char* path, int flags) {
  os::Descriptor file(open(path, flags | O_CLOEXEC));
  if (!file) os::fail(path);
  return file;
}

os::Descriptor present_namespace() { return must_open("/proc/thread-self/ns/net", O_RDONLY); }

void enter(const os::Descriptor& space) {
  if (setns(space.get(), CLONE_NEWNET) != 0) os::fail("cannot enter a network namespace");
}

ifreq request_for(std::string_view interface, short flags) {
  ifreq request{};
  interface.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = flags;
  return request;
}

void configure(const os::Descriptor& through, unsigned long operation, ifreq request) {
  if (ioctl(through.get(), operation, &request) != 0)
    os::fail(std::string("cannot set up ") + request.ifr_name);
}

}  // namespace

HostNetwork::HostNetwork(std::uint32_t ip) {
  const os::Descriptor outside = present_namespace();
  if (unshare(CLONE_NEWNET) != 0) os::fail("cannot make a network namespace");
  space_ = present_namespace();
  tunnel_ = must_open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  memberships_ = must_open("/proc/thread-self/net/igmp", O_RDONLY);
  configure(tunnel_, TUNSETIFF, request_for(kInterface, IFF_TUN | IFF_NO_PI));
  const os::Descriptor control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq addressed = request_for(kInterface, 0);
  for (const auto& [operation, bits] : {std::pair(SIOCSIFADDR, ip), std::pair(SIOCSIFNETMASK, 0xFF000000)}) {
    const sockaddr_in address = os::to_sockaddr({bits, 0});
    std::memcpy(&addressed.ifr_addr, &address, sizeof address);
    configure(control, operation, addressed);
  }
  configure(control, SIOCSIFFLAGS, request_for(kInterface, IFF_UP | IFF_MULTICAST | IFF_NOARP));
  configure(control, SIOCSIFFLAGS, request_for("lo", IFF_UP));
  enter(outside);
}

void HostNetwork::inside(const std::function<void()>& work) const {
  const os::Descriptor outside = present_namespace();
  enter(space_);
  work();
  enter(outside);
}

std::optional<Bytes> HostNetwork::take_sent() const {
  Bytes packet(1500);
  const ssize_t size = read(tunnel_.get(), packet.data(), packet.size());
  if (size <= 0) return {};
  packet.resize(size);
  return packet;
}

void HostNetwork::deliver(ByteView packet) const {
  if (write(tunnel_.get(), packet.data(), packet.size()) < 0) os::fail("cannot deliver a packet");
}

// The kernel indents the line of each group, and prints its address as it lies in memory.
std::vector<std::uint32_t> HostNetwork::groups() const {
  std::string text;
  std::array<char, 4096> part;
  for (ssize_t size = 0; (size = pread(memberships_.get(), part.data(), part.size(), std::ssize(text))) > 0;)
    text.append(part.data(), size);
  std::vector<std::uint32_t> groups;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with('\t')) groups.push_back(ntohl(std::stoul(line, nullptr, 16)));
  }
  return groups;
}

}  // namespace canopy::field
