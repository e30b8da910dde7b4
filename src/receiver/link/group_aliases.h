// Stands between the link and a network whose groups outsiders can see, and replaces each device's group by
// an alias that only members can compute. All aliases change on the quarter hour, so that they change
// together.
//
// A sender goes by its own clock. A listener goes by the sender's too, which it knows from the stamp of any
// datagram, such as the beacon by which it found that sender. No clock therefore needs to be right.
#pragma once

#include "hal/network.h"
#include "link/identity/sealer.h"

namespace canopy::link {

inline constexpr std::uint32_t kAliasPeriodS = 900;

// Of a device whose clock reads `second`. It is neither the discovery group nor a cell, also when it is cut
// to hal::kLeastGroupBits. No two ids under 130,000 share those bits, in one period or in two that adjoin.
hal::GroupId group_alias(const Secret& key, DeviceId id, std::uint32_t second);

class GroupAliases final : public hal::Network {
 public:
  GroupAliases(hal::Network& port, Sealer& sealer) : port_(port), sealer_(sealer) {}

  // From an authentic datagram that is no replay.
  void note_clock(const Header& header, LocalNs now);
  // Call at every step, and before a multicast, with this device's own stamp.
  void set_time(std::uint32_t second, LocalNs now);

  void send_to_group(hal::GroupId group, ByteView datagram) override;
  void set_groups(std::span<const hal::GroupId> groups) override;
  hal::LinkOffer offer() override;

  void send(DeviceId to, ByteView datagram) override { port_.send(to, datagram); }
  void probe(DeviceId to, ByteView datagram) override { port_.probe(to, datagram); }
  void flush() override { port_.flush(); }
  ByteView receive() override { return port_.receive(); }
  double unread_s() override { return port_.unread_s(); }
  void note_sender(DeviceId from) override { port_.note_sender(from); }
  void limit_call(const hal::CallLimit& limit) override { port_.limit_call(limit); }
  std::optional<hal::CallLapse> call_lapse() override { return port_.call_lapse(); }

 private:
  hal::GroupId alias_of(hal::GroupId group, std::uint32_t second);
  void join();

  hal::Network& port_;
  Sealer& sealer_;
  bool is_public_ = false;
  std::uint32_t own_second_ = 0;
  std::uint32_t local_second_ = 0;
  std::unordered_map<DeviceId, std::uint32_t> clocks_;  // each sender's stamp less the local second
  std::vector<hal::GroupId> wanted_;
  std::vector<hal::GroupId> joined_;
};

}  // namespace canopy::link
