// A network namespace whose only link is a tunnel that this process holds. It needs root.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "os/descriptor.h"

namespace canopy::field {

class HostNetwork {
 public:
  static constexpr const char* kInterface = "air";

  // All hosts' addresses must share their first eight bits.
  explicit HostNetwork(std::uint32_t ip);

  // A process that `work` starts lives in the namespace.
  void inside(const std::function<void()>& work) const;

  // Whole IP packets.
  std::optional<Bytes> take_sent() const;
  void deliver(ByteView packet) const;
  // The IPv4 groups that the host's sockets have joined.
  std::vector<std::uint32_t> groups() const;

 private:
  os::Descriptor space_;
  os::Descriptor tunnel_;
  os::Descriptor memberships_;
};

}  // namespace canopy::field
