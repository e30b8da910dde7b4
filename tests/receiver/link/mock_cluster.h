// Links on a mock network that delays, loses and repeats datagrams, and counts load as the checker does.
#pragma once

#include <functional>
#include <map>
#include <random>
#include <set>

#include "link/identity/member_list.h"
#include "link/identity/sealer.h"
#include "link/peer_link.h"

namespace canopy::link::testing {

inline constexpr NetworkKey kKey = {1, 2, 3};
inline constexpr std::int64_t kStartSecond = 1'393'315'200;

// From a list, signed with kKey, whose members are 1 to 700.
Keyring certified(DeviceId id);
DeviceKey device_key(DeviceId id, const NetworkKey& key = kKey);
Membership membership_of(DeviceId count);

class MockCluster {
 public:
  struct Node : hal::Network {
    MockCluster* cluster = nullptr;
    DeviceId id = 0;
    Vec2 place = Vec2::Zero();
    double kbit_s = 300;
    hal::LinkOffer offered;
    std::vector<hal::GroupId> groups;
    bool listed = true;  // the hardware lists its neighbours
    double clock_error_s = 0;
    bool present = true;
    bool publishing = true;
    bool has_signal = true;
    bool claims_best_rank = false;  // its unicasts are altered to say so
    bool drops_pips = false;        // as a release that has none
    double own_loss = 0;            // of what it sends, if that is more than the cluster's
    int side = 0;
    int access_point = 0;  // only unicasts cross from one to another
    Role role = Role::kReceiver;
    std::unique_ptr<PeerLink> link;  // null while the process is down

    int list_tick = 0;
    double ranging_due = 0;
    std::multimap<std::int64_t, Bytes> arriving;  // by tick
    Bytes current;
    std::map<std::int64_t, int> load_bytes;            // by second
    std::map<std::int64_t, std::set<DeviceId>> grids;  // their senders, by second
    int repeated_grids = 0;
    std::optional<Sealer> own_keys;  // with which its datagrams are altered

    void send(DeviceId to, ByteView datagram) override { cluster->carry(*this, to, datagram); }
    void flush() override {}
    ByteView receive() override;
    hal::LinkOffer offer() override { return offered; }
    void send_to_group(hal::GroupId group, ByteView datagram) override {
      cluster->spread(*this, group, datagram);
    }
    void set_groups(std::span<const hal::GroupId> joined) override {
      groups.assign(joined.begin(), joined.end());
    }
  };

  explicit MockCluster(std::uint64_t seed) : random_(seed) {}

  // Places devices evenly over a disc, and starts them.
  std::vector<Node*> add(int count, double east_m = 0, double radius_m = 120);
  void start(Node& node);
  void run(double seconds);

  LinkTime time_of(const Node& node) const;
  Node& node(DeviceId id) { return *nodes_.at(id - 1); }
  std::vector<Node*> running();
  // The largest mean over five whole seconds from `from_second` on, as a share of the device's budget.
  double peak_load(std::int64_t from_second = 0) const;
  // How many senders' grids each running device got in the last whole second, fewest first.
  std::vector<int> grid_counts();
  std::int64_t second() const { return tick_ / kTicksPerSecond; }

  hal::LinkOffer offer;  // of devices that are added from now on
  double kbit_s = 300;   // likewise
  bool has_signal_time = true;
  bool lends_time = false;     // to guests
  double time_limit_s = 0.02;  // of the assistance
  bool filters_multicast = false;
  bool knows_distances = false;  // every link is told those of all its neighbours
  SharedChannel::Needs needs;
  double ranging_reach_m = 45;
  std::function<Keyring(DeviceId)> keyring_of = certified;
  double loss = 0.02;
  bool one_way = false;  // side 1 still hears side 0
  int grid_bytes = 125;
  int report_spread = 0;  // reports are 95 bytes, give or take this
  int second_part_bytes = 0;
  int publish_tick = 8;  // in tenths of a device's own second
  int lag_ticks = 0;     // of all radios' samples

 private:
  static constexpr int kTicksPerSecond = 10;

  void carry(Node& from, DeviceId to, ByteView datagram);
  void spread(Node& from, hal::GroupId group, ByteView datagram);
  void deliver(Node& from, Node& target, ByteView datagram);
  void step(Node& node);
  void range(Node& node);
  double uniform() { return std::uniform_real_distribution<double>()(random_); }

  std::mt19937_64 random_;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::int64_t tick_ = 0;
};

}  // namespace canopy::link::testing
