// The link to peers, on UDP sockets. A step costs one system call to send, and one for each socket to
// receive. While a step is overdue, a second thread reads the beacons, and ends a call that brings too many.
#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <deque>
#include <functional>
#include <mutex>
#include <unordered_map>

#include "daemon/ports/alarm.h"
#include "daemon/ports/arrival_stamp.h"
#include "daemon/ports/interfaces.h"
#include "daemon/ports/multicast_socket.h"
#include "daemon/ports/probe_gate.h"
#include "frontend/neighbour.h"
#include "hal/call_guard.h"

namespace canopy::daemon {

class UdpNetwork final : public hal::Network {
 public:
  // What the front end knows of the link. Each may be empty.
  struct Radio {
    // A device that has none is reached where its datagrams came from. Failing that, a send to it fails.
    std::function<std::optional<os::UdpAddress>(DeviceId)> address_of{};
    std::function<frontend::RadioLink()> link{};
    std::function<void(std::span<const hal::GroupId>)>
        set_groups{};  // by either thread, but by one at a time
    // For a device with several addresses, as in frontend::AddressBook.
    std::function<void(DeviceId, const os::UdpAddress&)> note_source{};
    std::function<void(DeviceId)> try_another{};
  };

  // IP multicast takes the family of `local`, and the place of any that the radio offers. Throws InputError.
  UdpNetwork(const os::UdpAddress& local, Radio radio, const MulticastSettings& multicast = {});

  void send(DeviceId to, ByteView datagram) override;
  void probe(DeviceId to, ByteView datagram) override;
  void flush() override;
  ByteView receive() override;
  double unread_s() override { return std::chrono::duration<double>(Clock::now() - arrived_at_).count(); }
  hal::LinkOffer offer() override;
  void send_to_group(hal::GroupId group, ByteView datagram) override;
  void note_sender(DeviceId from) override;
  void set_groups(std::span<const hal::GroupId> groups) override;
  void limit_call(const hal::CallLimit& limit) override;
  std::optional<hal::CallLapse> call_lapse() override;

  os::UdpAddress address() const { return local_; }
  std::uint64_t send_errors() const { return send_errors_; }

 private:
  using Clock = std::chrono::steady_clock;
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
    // Replaces the datagrams by those that wait at `socket`.
    void read(const os::Descriptor& socket);

    std::array<mmsghdr, kCapacity> headers{};
    std::array<iovec, kCapacity> pieces{};
    std::array<sockaddr_in6, kCapacity> sources{};
    std::array<ArrivalStamp, kCapacity> stamps{};
    std::array<Clock::time_point, kCapacity> arrivals{};
    std::array<std::array<std::uint8_t, hal::kMaxDatagramBytes>, kCapacity> bytes;
    std::size_t size = 0;
  };
  struct Held {
    sockaddr_in6 source{};
    Bytes bytes;
    Clock::time_point arrived_at;
  };

  void queue(const os::UdpAddress& to, ByteView prefix, ByteView datagram);
  const os::Descriptor& sending_socket() const;
  void open_spare_socket();
  void mend();
  void join_groups();
  void watch_call();

  const bool ipv6_;
  const double air_mbit_s_;
  Interfaces interfaces_;
  os::Descriptor socket_;
  os::UdpAddress local_;
  Radio radio_;
  std::optional<MulticastSocket> multicast_;
  bool was_on_link_ = false;  // socket_ was reached on the link of the multicasts
  bool is_on_link_ = false;   // and the host still has its address
  // Takes its place otherwise. Peers answer to its port, so that is not the one which daemons share.
  os::Descriptor spare_socket_;
  std::unordered_map<DeviceId, os::UdpAddress> senders_;
  Clock::time_point mended_at_ = Clock::now();
  Clock::time_point multicast_at_ = Clock::now();  // when one last came
  ProbeGate probes_;
  std::vector<Outgoing> out_;
  Bytes out_bytes_;
  Incoming in_;
  std::size_t next_in_ = 0;
  std::size_t drained_ = 0;  // the sockets that the reads since the last empty answer have left empty
  std::atomic<std::uint64_t> send_errors_ = 0;
  Held taken_;
  const sockaddr_in6* source_ = nullptr;  // of the last datagram
  Clock::time_point arrived_at_;          // the same

  std::mutex mutex_;  // for what follows, the memberships, and reading or replacing a socket
  hal::CallGuard call_;
  std::deque<Held> held_;       // what the second thread has read
  std::optional<Alarm> alarm_;  // only a link that discovers has one
};

}  // namespace canopy::daemon
