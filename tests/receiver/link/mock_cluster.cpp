#include "mock_cluster.h"

#include <algorithm>
#include <numeric>

#include "link/pips.h"

namespace canopy::link::testing {
namespace {

constexpr double kRangeM = 300;
constexpr int kListPeriodTicks = 20;
constexpr int kSecondPartTick = 4;

}  // namespace

DeviceKey device_key(DeviceId id, const NetworkKey& key) {
  return {id, issuer_of(key).public_key(), device_secret(key, id)};
}

Membership membership_of(DeviceId count) {
  Membership membership{1, {{.issuer = issuer_of(kKey).public_key()}}, std::vector<DeviceId>(count), {}};
  std::iota(membership.members.begin(), membership.members.end(), 1);
  return membership;
}

Keyring certified(DeviceId id) {
  static const MemberList list(sign_member_list(membership_of(700), {&kKey, 1}));
  return list.keyring(std::array{device_key(id)});
}

ByteView MockCluster::Node::receive() {
  if (arriving.empty() || arriving.begin()->first > cluster->tick_) return {};
  current = std::move(arriving.extract(arriving.begin()).mapped());
  return current;
}

std::vector<MockCluster::Node*> MockCluster::add(int count, double east_m, double radius_m) {
  std::vector<Node*> added;
  for (int i = 0; i < count; ++i) {
    Node& node = *nodes_.emplace_back(std::make_unique<Node>());
    node.cluster = this;
    node.offered = offer;
    node.listed = !offer.needs_discovery;
    node.kbit_s = kbit_s;
    node.id = static_cast<DeviceId>(nodes_.size());
    const double angle = 2 * kPi * uniform();
    node.place = Vec2(east_m, 0) + radius_m * std::sqrt(uniform()) * Vec2(std::cos(angle), std::sin(angle));
    start(node);
    added.push_back(&node);
  }
  return added;
}

void MockCluster::start(Node& node) {
  node.link = std::make_unique<PeerLink>(node.id, keyring_of(node.id), random_(), node, node.role);
  node.arriving.clear();
  node.groups.clear();
  node.list_tick = -1;
}

void MockCluster::carry(Node& from, DeviceId to, ByteView datagram) {
  from.load_bytes[second()] += static_cast<int>(datagram.size() + from.offered.header_bytes);
  if (!from.claims_best_rank) return deliver(from, node(to), datagram);
  Sealer& sealer = from.own_keys ? *from.own_keys : from.own_keys.emplace(from.id, keyring_of(from.id));
  Opened opened = sealer.read(to, datagram).value_or(Opened{});
  opened.header.terms.rank = 0;
  const Bytes body = opened.message ? encode_message(*opened.message, opened.header.second) : Bytes();
  deliver(from, node(to), sealer.seal(to, opened.header, body));
}

void MockCluster::spread(Node& from, hal::GroupId group, ByteView datagram) {
  if (from.drops_pips && is_pip(datagram)) return;
  from.load_bytes[second()] += static_cast<int>(datagram.size() + from.offered.header_bytes);
  if (filters_multicast) return;
  for (const auto& target : nodes_) {
    const bool member =
        target->link && target->offered.multicast && std::ranges::binary_search(target->groups, group);
    if (member && target.get() != &from && target->access_point == from.access_point &&
        (target->place - from.place).norm() <= kRangeM) {
      deliver(from, *target, datagram);
    }
  }
}

void MockCluster::deliver(Node& from, Node& target, ByteView datagram) {
  target.load_bytes[second()] += static_cast<int>(datagram.size() + from.offered.header_bytes);
  const bool reaches = from.side == target.side || (one_way && from.side == 0);
  if (!reaches || !target.link || uniform() < std::max(loss, from.own_loss)) return;
  for (int copies = uniform() < 0.02 ? 2 : 1; copies > 0; --copies) {
    target.arriving.emplace(tick_ + 1 + random_() % 3, Bytes(datagram.begin(), datagram.end()));
  }
}

void MockCluster::range(Node& asker) {
  asker.ranging_due += static_cast<double>(asker.link->rangings_per_second()) / kTicksPerSecond;
  const std::span<const DeviceId> peers = asker.link->peers();
  if (asker.ranging_due < 1 || peers.empty()) return;
  asker.ranging_due -= 1;
  for (Node* end : {&asker, &node(peers[random_() % peers.size()])}) {
    end->load_bytes[second()] += hal::kRangingBytes;
  }
}

LinkTime MockCluster::time_of(const Node& node) const {
  LinkTime time{(tick_ + node.id) * 100 * kNsPerMs,
                gnss::GpsTime{kStartSecond, 0.07} + (0.1 * (tick_ - lag_ticks) + node.clock_error_s),
                time_limit_s, has_signal_time, lag_ticks > 0};
  if (lends_time) time.sure_range_s = {-time_limit_s, time_limit_s};
  return time;
}

void MockCluster::step(Node& node) {
  if (node.list_tick < 0 || tick_ % kListPeriodTicks == node.list_tick) {
    if (node.list_tick < 0) node.list_tick = static_cast<int>(random_() % kListPeriodTicks);
    std::vector<DeviceId> neighbours;
    for (const auto& other : nodes_) {
      if (node.listed && other->present && other->id != node.id &&
          (other->place - node.place).norm() <= kRangeM) {
        neighbours.push_back(other->id);
      }
    }
    node.link->set_neighbours(neighbours);
  }
  node.link->set_budget(node.kbit_s);
  node.link->set_needs(needs);

  const LinkTime now = time_of(node);
  for (const Received& received : node.link->poll(now)) {
    const std::optional<SharedGrid>& grid = received.message.grid;
    if (!grid || grid->part != 'a') continue;
    if (!node.grids[grid->epoch - kStartSecond].insert(received.from).second) ++node.repeated_grids;
  }
  range(node);
  const std::int64_t own_tick = tick_ - lag_ticks;
  // What leaves at the very start of a second is the grid of the one before, which a disk held up.
  const Epoch epoch = kStartSecond + own_tick / kTicksPerSecond - (publish_tick == 0 ? 1 : 0);
  if (!node.publishing) return;
  if (own_tick % kTicksPerSecond == publish_tick) {
    node.link->note_signal(node.has_signal);
    if (knows_distances)
      node.link->note_distances([&](DeviceId id) { return (this->node(id).place - node.place).norm(); },
                                ranging_reach_m);
    const std::size_t report_bytes = 95 - report_spread + random_() % (2 * report_spread + 1);
    node.link->publish({SharedGrid{epoch, 'a', Bytes(grid_bytes)}, Bytes(report_bytes), {}}, now);
  } else if (own_tick % kTicksPerSecond == kSecondPartTick && second_part_bytes > 0) {
    node.link->publish({SharedGrid{epoch, 'b', Bytes(second_part_bytes)}, {}, {}}, now);
  }
}

void MockCluster::run(double seconds) {
  for (const std::int64_t end = tick_ + std::lround(seconds * kTicksPerSecond); tick_ < end; ++tick_) {
    for (Node* node : running()) step(*node);
  }
}

std::vector<MockCluster::Node*> MockCluster::running() {
  std::vector<Node*> nodes;
  for (const auto& node : nodes_) {
    if (node->link) nodes.push_back(node.get());
  }
  return nodes;
}

double MockCluster::peak_load(std::int64_t from_second) const {
  double peak = 0;
  for (const auto& node : nodes_) {
    for (std::int64_t first = from_second; first <= second(); ++first) {
      double bytes = 0;
      for (auto it = node->load_bytes.lower_bound(first); it != node->load_bytes.lower_bound(first + 5);
           ++it) {
        bytes += it->second;
      }
      peak = std::max(peak, bytes / 5 / (node->kbit_s * 125));
    }
  }
  return peak;
}

std::vector<int> MockCluster::grid_counts() {
  // A second's grids are all in by 0.2 s after its end.
  const std::int64_t whole = (tick_ - 2) / kTicksPerSecond - 1;
  std::vector<int> counts;
  for (Node* node : running()) counts.push_back(static_cast<int>(node->grids[whole].size()));
  std::ranges::sort(counts);
  return counts;
}

}  // namespace canopy::link::testing
