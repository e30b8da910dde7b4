#include "os/socket_table.h"

#include <netinet/in.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <sstream>
#include <string>

namespace canopy::os {
namespace {

// An address is listed as the words that hold it in memory, each in eight hexadecimal digits.
void read_end(std::istream& fields, __be32* words, __be16& port) {
  constexpr std::size_t kDigits = 8;
  std::string address;
  std::uint16_t number = 0;
  fields >> address >> number;
  for (std::size_t k = 0; k < std::min<std::size_t>(address.size() / kDigits, 4); ++k)
    std::from_chars(address.data() + k * kDigits, address.data() + (k + 1) * kDigits, words[k], 16);
  port = htons(number);
}

// The columns are those of the kernel's Documentation/networking/proc_net_tcp.rst.
std::optional<inet_diag_msg> parse(std::string line, int family) {
  std::ranges::replace(line, ':', ' ');
  std::istringstream fields(line);
  inet_diag_msg socket{};
  std::string unused;
  unsigned state = 0;
  fields >> unused >> std::hex;
  read_end(fields, socket.id.idiag_src, socket.id.idiag_sport);
  read_end(fields, socket.id.idiag_dst, socket.id.idiag_dport);
  fields >> state >> unused >> socket.idiag_rqueue >> unused >> unused >> unused;
  fields >> std::dec >> socket.idiag_uid >> unused >> socket.idiag_inode;
  socket.idiag_family = static_cast<std::uint8_t>(family);
  socket.idiag_state = static_cast<std::uint8_t>(state);
  return fields ? std::optional(socket) : std::nullopt;
}

}  // namespace

std::optional<std::vector<inet_diag_msg>> listed_sockets(int protocol, std::uint16_t port) {
  const std::string path =
      protocol == IPPROTO_TCP ? "/proc/thread-self/net/tcp" : "/proc/thread-self/net/udp";
  std::vector<inet_diag_msg> sockets;
  for (const int family : {AF_INET, AF_INET6}) {
    std::ifstream table(family == AF_INET ? path : path + "6");
    // A kernel without IPv6 has no second table.
    if (!table && family == AF_INET) return std::nullopt;
    for (std::string line; std::getline(table, line);) {
      if (const auto socket = parse(line, family); socket && socket->id.idiag_sport == port)
        sockets.push_back(*socket);
    }
  }
  return sockets;
}

}  // namespace canopy::os
