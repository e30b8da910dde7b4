// The link to peers, on UDP sockets. A step costs one system call to send, and one for each socket to
// receive.
#pragma once

#include <array>
#include <functional>

#include "daemon/ports/multicast_socket.h"
#include "frontend/neighbour.h"

namespace canopy::daemon {

class UdpNetwork final : public hal::Network {
 public:
  // What the front end knows of the link. The last two may be empty.
  struct Radio {
    // A datagram for a device with no address is dropped.
    std::function<std::optional<os::UdpAddress>(DeviceId)> address_of{};
    std::function<frontend::RadioLink()> link{};
    std::function<void(std::span<const hal::GroupId>)> set_groups{};
  };

  // IP multicast takes the family of `local`, and the place of any that the radio offers. Throws InputError.
  UdpNetwork(const os::UdpAddress& local, Radio radio, const MulticastSettings& multicast = {});

  void send(DeviceId to, ByteView datagram) override;
  void flush() override;
  ByteView receive() override;
  hal::LinkOffer offer() override;
  void send_to_group(hal::GroupId group, ByteView datagram) override;
  void set_groups(std::span<const hal::GroupId> groups) override;

  os::UdpAddress address() const { return os::bound_address(socket_); }
  std::uint64_t send_errors() const { return send_errors_; }

 private:
  // Datagrams lie end to end, so that a step touches few pages.
  struct Outgoing {
    os::SocketAddress to;
    std::size_t end;
  };
  struct Incoming {
    static constexpr std::size_t kCapacity = 64;
    Incoming();
    Incoming(const Incoming&) = delete;
    Incoming& operator=(const Incoming&) = delete;

    std::array<mmsghdr, kCapacity> headers{};
    std::array<iovec, kCapacity> pieces{};
    std::array<std::array<std::uint8_t, hal::kMaxDatagramBytes>, kCapacity> bytes;
    std::size_t size = 0;
  };

  void queue(const os::UdpAddress& to, ByteView prefix, ByteView datagram);

  const bool ipv6_;
  const double air_mbit_s_;
  os::Descriptor socket_;
  Radio radio_;
  std::optional<MulticastSocket> multicast_;
  std::vector<Outgoing> out_;
  Bytes out_bytes_;
  Incoming in_;
  std::size_t next_in_ = 0;
  std::size_t drained_ = 0;  // the sockets that the reads since the last empty answer have left empty
  std::uint64_t send_errors_ = 0;
};

}  // namespace canopy::daemon
