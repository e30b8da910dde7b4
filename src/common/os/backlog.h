// Who reads a socket, and whether it keeps up.
#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <vector>

#include "os/socket.h"

namespace canopy::os {

// Whether the kernel shows this machine's sockets of IPPROTO_TCP or IPPROTO_UDP, by its socket diagnostics or
// in /proc. If not, a reader here looks like one on another machine.
bool can_see_readers(int protocol);

// Whether anything written to `socket` has yet to be taken by its reader. Of a TCP reader on another machine,
// or in another network namespace, only what its kernel has not acknowledged can be seen.
bool has_unread_bytes(const Descriptor& socket);
// Their sizes, by the inodes of their sockets.
using DatagramQueues = std::map<std::uint32_t, std::size_t>;
// The queues in which datagrams from `socket` to `reader` wait, with those of any other sender. A broadcast
// has several. One on another machine, or in another network namespace, cannot be seen.
DatagramQueues datagram_queues(const Descriptor& socket, const SocketAddress& reader);

// Whether the reader has closed its socket. One that has only shut down its sending side is still there,
// though of a TCP reader that cannot be seen the two look alike.
bool has_reader_gone(const Descriptor& socket);

struct Reader {
  uid_t user = 0;
  std::vector<gid_t> groups{};  // only a Unix socket shows them
};
// Nothing for a TCP reader that cannot be seen, or has gone.
std::optional<Reader> reader_of(const Descriptor& socket);

// Otherwise the kernel goes on delivering old text after the socket is closed.
void discard_unsent_on_close(const Descriptor& socket);

}  // namespace canopy::os
