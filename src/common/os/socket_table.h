// The sockets of this network namespace as /proc lists them. That is slower than the kernel's socket
// diagnostics, but many small kernels are built without those.
#pragma once

#include <linux/inet_diag.h>

#include <cstdint>
#include <optional>
#include <vector>

namespace canopy::os {

// Those of IPPROTO_TCP or IPPROTO_UDP on a local port, which is in network order. Each has its family, ends,
// state, unread bytes, user and inode. Nothing if there is no such list.
std::optional<std::vector<inet_diag_msg>> listed_sockets(int protocol, std::uint16_t port);

}  // namespace canopy::os
