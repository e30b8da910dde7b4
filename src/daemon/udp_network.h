// The link to peers, on one UDP socket. A step costs one system call to receive and one to send.
#pragma once

#include <array>
#include <functional>

#include "hal/network.h"
#include "os/socket.h"

namespace canopy::daemon {

class UdpNetwork final : public hal::Network {
 public:
  using AddressBook = std::function<std::optional<os::UdpAddress>(DeviceId)>;

  // A datagram for a device with no address is dropped. Throws InputError.
  UdpNetwork(const os::UdpAddress& local, AddressBook address_of);

  void send(DeviceId to, ByteView datagram) override;
  void flush() override;
  ByteView receive() override;

  os::UdpAddress address() const { return os::bound_address(socket_); }
  std::uint64_t send_errors() const { return send_errors_; }

 private:
  struct Batch {
    static constexpr std::size_t kCapacity = 64;
    Batch();
    Batch(const Batch&) = delete;
    Batch& operator=(const Batch&) = delete;

    std::array<mmsghdr, kCapacity> headers{};
    std::array<iovec, kCapacity> pieces{};
    std::array<std::array<std::uint8_t, hal::kMaxDatagramBytes>, kCapacity> bytes;
    std::size_t size = 0;
  };

  os::Descriptor socket_;
  AddressBook address_of_;
  Batch out_;
  std::array<sockaddr_in, Batch::kCapacity> destinations_{};
  Batch in_;
  std::size_t next_in_ = 0;
  bool drained_ = false;  // the last read left nothing in the socket
  std::uint64_t send_errors_ = 0;
};

}  // namespace canopy::daemon
