// A scenario's devices with their real links and relays, on the world's radios, but without any signal. Each
// sends messages of the usual size and ranges as a device does, so the budget is as tight as in a whole run.
#pragma once

#include <deque>
#include <utility>

#include "bulletin/relay.h"
#include "link/peer_link.h"
#include "run/bulletins.h"
#include "run/keys.h"
#include "run/radio.h"

namespace canopy::testing {

class RelayNode final : private hal::Network {
 public:
  RelayNode(const world::World& world, DeviceId id, const link::Keyring& keyring)
      : world_(world),
        id_(id),
        radio_(world, id, false),
        link_(id, keyring, world.key("link").with(id).bits(), *this),
        shelf_(keyring),
        relay_(shelf_, link_.parcels(), world.key("relay").with(id).bits()) {}

  DeviceId id() const { return id_; }
  run::Radio& radio() { return radio_; }
  bulletin::Shelf& shelf() { return shelf_; }
  const bulletin::Relay& relay() const { return relay_; }
  const link::PeerLink& link() const { return link_; }
  // From its entry until it had the ephemerides.
  double wait_s() const { return wait_s_; }

  std::vector<run::Transmission> step(double time_s) {
    now_s_ = time_s;
    const link::LinkTime now{world_.device(id_).oscillator().local_ns(time_s), world_.gps_time(time_s), 0.02};
    const hal::Readings readings = radio_.sensors().poll(time_s);
    if (readings.neighbours) link_.set_neighbours(*readings.neighbours);
    link_.set_budget(world_.link_settings(id_, id_, time_s).kbit_s);
    link_.poll(now);
    const bool has_orbits = shelf_.held().orbits_in(now.gps.seconds) != nullptr;
    const bool has_grid = has_orbits || world_.member(id_).has_ephemerides;
    relay_.step(now.local, now.gps.seconds, !has_grid);
    if (has_orbits) wait_s_ = std::min(wait_s_, time_s - world_.member(id_).enter_s);
    const std::span<const DeviceId> peers = link_.peers();
    if (static_cast<int>(++steps_ % 10) < link_.rangings_per_second() && !peers.empty()) {
      const DeviceId peer = peers[world_.key("peer").with(id_).with(steps_).bits() % peers.size()];
      if (auto exchange = radio_.request_ranging(peer, time_s, now.local)) outbox_.push_back(*exchange);
    }
    if (now.gps.fraction >= 0.85 && std::exchange(published_, now.gps.seconds) != now.gps.seconds) {
      link::Message message;
      message.report = Bytes(62, static_cast<std::uint8_t>(published_));
      if (has_grid) message.grid = {published_, 'a', Bytes(112)};
      link_.publish(message, now);
      link_.sample(now.local);
    }
    return std::exchange(outbox_, {});
  }

 private:
  void send(DeviceId to, ByteView datagram) override { outbox_.push_back(radio_.send(to, datagram, now_s_)); }
  void send_to_group(hal::GroupId group, ByteView datagram) override {
    outbox_.push_back(radio_.send_to_group(group, datagram, now_s_));
  }
  void flush() override {}
  ByteView receive() override {
    return received_ = radio_.take_arrival(now_s_).value_or(run::Arrival()).datagram;
  }
  hal::LinkOffer offer() override { return radio_.offer(now_s_); }
  void set_groups(std::span<const hal::GroupId> groups) override { radio_.set_groups(groups); }

  const world::World& world_;
  DeviceId id_;
  run::Radio radio_;
  link::PeerLink link_;
  bulletin::Shelf shelf_;
  bulletin::Relay relay_;
  std::vector<run::Transmission> outbox_;
  Bytes received_;
  double now_s_ = 0;
  double wait_s_ = INFINITY;
  std::uint64_t steps_ = 0;
  Epoch published_ = 0;
};

// No event may stop a process.
class RelayCrowd {
 public:
  explicit RelayCrowd(const std::string& scenario) : world_(world::parse_scenario(scenario)) {
    std::vector<DeviceId> ids;
    std::ranges::transform(world_.population().members, std::back_inserter(ids), &world::Member::id);
    const link::MemberList members(run::member_list_for(world_, ids));
    for (const DeviceId id : ids)
      nodes_.emplace_back(world_, id, members.keyring(std::array{run::device_key(world_, id)}));
  }

  const world::World& world() const { return world_; }
  std::deque<RelayNode>& nodes() { return nodes_; }

  // Each device steps ten times a second.
  void run_until(double end_s) {
    constexpr double kTickS = 0.02;
    for (; tick_ * kTickS < end_s; ++tick_) {
      const double time_s = tick_ * kTickS;
      for (RelayNode& node : nodes_) {
        if (node.id() % 5 != tick_ % 5 || !world_.member(node.id()).present(time_s)) continue;
        if (bulletins_.reach(node.id())) node.shelf().offer_file(bulletins_.at(time_s));
        for (const run::Transmission& sent : node.step(time_s)) route(sent);
      }
    }
  }

  // Of the devices that enter from that time on, in increasing order.
  std::vector<double> waits_s(double from_s = 0) const {
    std::vector<double> waits;
    for (const RelayNode& node : nodes_) {
      if (world_.member(node.id()).enter_s >= from_s) waits.push_back(node.wait_s());
    }
    std::ranges::sort(waits);
    return waits;
  }

  // The contract's link load.
  double most_kbit_s() {
    std::int64_t most = 0;
    for (RelayNode& node : nodes_) {
      for (int first = 0; first < world_.scenario().duration_s; ++first) {
        std::int64_t bytes = 0;
        for (int second = first; second < first + 5; ++second) bytes += node.radio().link_bytes(second);
        most = std::max(most, bytes);
      }
    }
    return static_cast<double>(most) / 5 / 125;
  }

  // Of one of the links' counters, for each device.
  double mean(std::uint64_t link::LinkCounters::*counter) const {
    double sum = 0;
    for (const RelayNode& node : nodes_) sum += static_cast<double>(node.link().counters().*counter);
    return sum / static_cast<double>(nodes_.size());
  }

 private:
  void route(const run::Transmission& sent) {
    if (sent.multicast) {
      for (RelayNode& node : nodes_) node.radio().overhear(sent);
    } else if (world_.has_device(sent.to)) {
      static_cast<void>(nodes_[world_.population().index_of(sent.to)].radio().accept(sent));
    }
  }

  world::World world_;
  run::Bulletins bulletins_{world_};
  std::deque<RelayNode> nodes_;
  unsigned tick_ = 0;
};

}  // namespace canopy::testing
