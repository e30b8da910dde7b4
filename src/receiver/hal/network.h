// Datagrams to and from neighbours, singly or by multicast. No call blocks.
#pragma once

#include <optional>

#include "base/types.h"

namespace canopy::hal {

inline constexpr std::size_t kMaxDatagramBytes = 1200;
inline constexpr std::size_t kIpUdpHeaderBytes = 28;
inline constexpr std::size_t kIpv6UdpHeaderBytes = 48;
inline constexpr std::size_t kRangingBytes = 100;
inline constexpr int kRangingsPerSecond = 8;

// A multicast group. Each device sends to the group that has its own id.
using GroupId = DeviceId;
// Where devices announce themselves on a link that does not list neighbours.
inline constexpr GroupId kDiscoveryGroup = 0;
// In a crowd, most announcements go to the group of the sender's cell instead. The cells have the top values.
inline constexpr std::size_t kCells = 128;
constexpr GroupId cell_group(std::size_t cell) { return static_cast<GroupId>(cell - kCells); }
constexpr bool is_cell(GroupId group) { return group >= cell_group(0); }
inline constexpr std::size_t kMaxGroups = 256;
// A network with public groups may tell them apart by so many of their low bits alone.
inline constexpr unsigned kLeastGroupBits = 18;

// On a shared channel each datagram takes this long beside its bytes, for contention and the preamble.
inline constexpr double kAirOverheadS = 0.2e-3;

// What the link can do. It may change at any time.
struct LinkOffer {
  bool multicast = false;
  bool needs_discovery = false;  // with multicast: the hardware's list of neighbours may be incomplete
  double air_mbit_s = 0;         // of the channel that neighbours share, or 0 if they share none
  std::size_t header_bytes = kIpUdpHeaderBytes;
  // With `needs_discovery`, and alike on all devices: outsiders can see to which group a datagram goes. A
  // device's group is then an alias that changes, and around a change up to twice kMaxGroups are joined.
  bool groups_are_public = false;

  // The time for which a datagram holds a shared channel. `bytes` include the headers.
  double air_s(double bytes) const { return air_mbit_s > 0 ? kAirOverheadS + 8e-6 * bytes / air_mbit_s : 0; }
  friend bool operator==(const LinkOffer&, const LinkOffer&) = default;
};

// A *call* joins some cells. It may bring so many more beacons, and so many for each second from now.
struct CallLimit {
  std::uint8_t first_byte = 0;  // of a beacon
  double beacons = 0;
  double per_second = 0;
};
// The network has ended a call.
struct CallLapse {
  double ago_s = 0;
  double beacons = 0;     // since the last limit, whether or not there was room to keep them
  bool is_flood = false;  // otherwise no new limit came
};

class Network {
 public:
  virtual ~Network() = default;
  // The datagram may wait until flush().
  virtual void send(DeviceId to, ByteView datagram) = 0;
  // The same for a device that has not been heard lately. It may be switched off, so the network should drop
  // such a datagram rather than let it hold up others.
  virtual void probe(DeviceId to, ByteView datagram) { send(to, datagram); }
  virtual void flush() = 0;
  // The next datagram that has arrived, from anyone at all, or empty. The view lasts until the next call.
  virtual ByteView receive() = 0;
  // How long ago that datagram arrived, or 0 if the network cannot tell. It sets only the timetable.
  virtual double unread_s() { return 0; }

  // A network that has only unicast need not override these.
  virtual LinkOffer offer() { return {}; }
  virtual void send_to_group(GroupId /*group*/, ByteView /*datagram*/) {}
  // For discovery and guests: the datagram that was received last is from this device, so a unicast can go
  // back to where it came from.
  virtual void note_sender(DeviceId /*from*/) {}
  // Replaces the groups whose datagrams arrive: at most kMaxGroups, in increasing order.
  virtual void set_groups(std::span<const GroupId> /*groups*/) {}
  // For discovery: the network leaves the cells by itself if they pass this limit while the device is busy,
  // or if no new limit comes. The next limit joins them again. hal/call_guard.h has the rules. Without these
  // two, a slow device among thousands passes its budget.
  virtual void limit_call(const CallLimit& /*limit*/) {}
  virtual std::optional<CallLapse> call_lapse() { return std::nullopt; }
};

}  // namespace canopy::hal
