#include "realtime/network/relay.h"

#include <sys/epoll.h>

#include <algorithm>

#include "base/bytes.h"
#include "run/keys.h"
#include "run/plan.h"
#include "truth/line.h"

namespace canopy::realtime {
namespace {

using AuditKind = records::AuditRecord::Kind;

// A message is handed over at most this much after its time.
constexpr double kTurnS = 0.004;
// Beacons and pips may wait for the sensors' next turn, since a turn costs as much as ten datagrams.
constexpr double kSensorTurnS = 0.02;
// What has been sent must be collected well within the least delay of a link.
constexpr double kTurnsInLeastDelay = 2.5;
// Turns stay short for this long after a ranging request, so that a refusal gets back before the result.
constexpr double kRangingS = 0.08;
// By then every datagram that was sent in a window has been counted at both ends.
constexpr double kTruthDelayS = 1.5;
constexpr double kLingerS = 0.1;
// 127.64.0.0 is the radio's own address, for multicasts. The devices' follow it in order, since an id may be
// too large for loopback.
constexpr std::uint32_t kNeighbourIp = 0x7F400000;
constexpr int kSenderBufferBytes = 1 << 20;

std::uint32_t ip_of(const world::World& world, DeviceId id) {
  return kNeighbourIp + 1 + static_cast<std::uint32_t>(world.population().index_of(id));
}

// Zero for a multicast.
std::optional<DeviceId> addressee(const world::World& world, std::uint32_t ip) {
  const std::uint32_t place = ip - kNeighbourIp;
  if (place > world.population().members.size()) return std::nullopt;
  return place == 0 ? 0 : world.population().members[place - 1].id;
}

void feed(const world::World& world, frontend::Feeder& feeder, const hal::Readings& readings,
          std::uint32_t port, LocalNs now) {
  if (readings.navigation) feeder.set_navigation(*readings.navigation);
  if (readings.assistance) feeder.set_assistance(*readings.assistance);
  if (readings.neighbours) {
    std::vector<frontend::Neighbour> neighbours;
    neighbours.reserve(readings.neighbours->size());
    for (const DeviceId id : *readings.neighbours) neighbours.push_back({id, {ip_of(world, id), port}});
    feeder.set_neighbours(neighbours);
  }
  for (const hal::MotionSample& sample : readings.motion) feeder.push(sample);
  for (const hal::AccelerationSample& sample : readings.acceleration) feeder.push(sample);
  for (const hal::BarometerSample& sample : readings.barometer) feeder.push(sample);
  for (const hal::RangingResult& result : readings.ranging) feeder.push(result, now);
}

}  // namespace

Relay::Station::Station(const Stage& stage, std::shared_ptr<Rig> shared)
    : rig(std::move(shared)),
      radio(stage.world, rig->id, stage.options.solo),
      auditor(rig->id, stage.options.audit ? link::shared_keyring(run::network_key(stage.world), rig->id)
                                           : link::Keyring()),
      socket(open_loopback_catcher()),
      port(os::bound_address(socket).port),
      truth_due(world::truth_seconds(stage.world, rig->id)) {
  truth_due.first = std::max(truth_due.first, static_cast<std::int64_t>(std::ceil(rig->enter_s)));
}

Relay::Relay(const Stage& stage, Router& router, int lane)
    : stage_(stage),
      router_(router),
      longest_turn_s_(run::least_delay_s(stage.world.scenario()) / kTurnsInLeastDelay),
      inbox_(router.inbox(lane)),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      sender_(open_udp({INADDR_LOOPBACK, 0}, kSenderBufferBytes)) {
  if (!epoll_) os::fail("epoll_create1");
}

bool Relay::turn() {
  for (const std::shared_ptr<Rig>& rig : newcomers_.take()) admit(rig);
  collect_sent();
  for (run::Transmission& transmission : inbox_.take()) hand_over(std::move(transmission));
  const double now_s = stage_.clock.now_s();
  for (auto& [id, station] : stations_) deliver(station, now_s);
  send_all(sender_, arrived_);
  if (const double last_s = std::max<double>(reached_s_, stage_.from_s);
      now_s - last_s > records::Silence::kLeastS) {
    records::Silence stall{last_s, now_s, {}};
    for (const auto& [id, station] : stations_) stall.devices.push_back(id);
    std::ranges::sort(stall.devices);
    stalls_.post(std::move(stall));
  }

  if (now_s >= sensors_due_s_) attend(now_s);
  reached_s_ = now_s;
  const bool is_pressed = now_s < ranging_until_s_ || std::ranges::any_of(stations_, [](const auto& entry) {
                            return entry.second.radio.expects_message();
                          });
  const double idle_s = is_pressed ? 0 : std::min(longest_turn_s_, sensors_due_s_ - now_s);
  stage_.clock.sleep_until(now_s + std::max(idle_s, kTurnS));
  return true;
}

void Relay::attend(double now_s) {
  sensors_due_s_ = now_s + kSensorTurnS;
  for (auto entry = stations_.begin(); entry != stations_.end();) {
    Station& station = entry->second;
    const bool gone = now_s > station.rig->leave_s + kLingerS;
    if (now_s >= station.rig->enter_s && now_s < station.rig->leave_s) serve_sensors(station, now_s);
    write_truth(station, gone ? now_s : now_s - kTruthDelayS);
    if (gone) audit_syncs(station);
    // Closing is not enough while a child that is being started still shares the socket.
    if (gone) epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, station.socket.get(), nullptr);
    entry = gone ? stations_.erase(entry) : std::next(entry);
  }
}

void Relay::finish() {
  for (const std::shared_ptr<Rig>& rig : newcomers_.take()) admit(rig);
  for (auto& [id, station] : stations_) {
    write_truth(station, stage_.clock.now_s() - 1);
    audit_syncs(station);
  }
}

void Relay::admit(const std::shared_ptr<Rig>& rig) {
  const DeviceId id = rig->id;
  const Station& station = stations_.try_emplace(id, stage_, rig).first->second;
  epoll_event event{EPOLLIN, {.u32 = id}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, station.socket.get(), &event) != 0) os::fail("epoll_ctl");
}

void Relay::collect_sent() {
  std::array<epoll_event, 256> events;
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(), 0);
  if (count <= 0) return;
  stamps_.follow(wall_minus_monotonic_ns());
  for (int k = 0; k < count; ++k) collect_sent(stations_.at(events[k].data.u32));
}

// The time of sending is the kernel's, so the audit is as strict, and the delay as long, as if the relay had
// been watching.
void Relay::collect_sent(Station& station) {
  const std::span<const Incoming> datagrams = receiver_.receive(station.socket);
  stamps_.allow_for(wall_minus_monotonic_ns());
  const double now_s = stage_.clock.now_s();
  audit_syncs(station);
  for (const Incoming& datagram : datagrams) {
    if (datagram.from.ip >> 24 != IN_LOOPBACKNET) continue;
    const double stamp_s = stage_.clock.time_s(stamps_.monotonic_ns(datagram.wall_ns));
    station.sent_s = std::min(now_s, std::max(station.sent_s, stamp_s));
    const std::optional<DeviceId> known = addressee(stage_.world, datagram.to_ip);
    if (!known) continue;
    const DeviceId to = *known;
    ByteReader in(datagram.bytes);
    const hal::GroupId group = to == 0 ? in.get<hal::GroupId>() : 0;
    const ByteView content = in.get_bytes(in.remaining());
    audit(station, AuditKind::kSent, to, content, station.sent_s);
    router_.route(to == 0 ? station.radio.send_to_group(group, content, station.sent_s)
                          : station.radio.send(to, content, station.sent_s));
  }
}

void Relay::hand_over(run::Transmission transmission) {
  if (transmission.multicast) {
    for (auto& [id, station] : stations_) station.radio.overhear(transmission);
  } else if (const auto station = stations_.find(transmission.to); station != stations_.end()) {
    if (auto refusal = station->second.radio.accept(std::move(transmission)))
      router_.route(std::move(*refusal));
  }
}

void Relay::deliver(Station& station, double now_s) {
  // A daemon that has no address for a sender answers to where its datagram came from.
  std::vector<Outgoing> unlisted;
  while (std::optional<run::Arrival> arrival = station.radio.take_arrival(now_s)) {
    const os::UdpAddress daemon = station.rig->feeder.daemon_address();
    if (daemon.port == 0 || daemon.ip != station.rig->daemon_ip) continue;
    audit(station, AuditKind::kDelivered, arrival->from, arrival->datagram, now_s);
    Outgoing datagram{os::to_sockaddr(daemon), std::move(arrival->datagram)};
    if (!stage_.world.scenario().link.listed || stage_.world.member(arrival->from).guest)
      datagram.from_ip = ip_of(stage_.world, arrival->from);
    (datagram.from_ip != 0 ? unlisted : arrived_).push_back(std::move(datagram));
  }
  if (!unlisted.empty()) send_all(station.socket, unlisted);
}

void Relay::serve_sensors(Station& station, double now_s) {
  Rig& rig = *station.rig;
  const world::Oscillator& oscillator = rig.truth.oscillator();
  rig.set_clock(stage_, now_s);
  serve_link(station, now_s);
  for (const frontend::RangingRequest& request : rig.feeder.take_ranging_requests()) {
    const double asked_s = std::clamp(oscillator.true_s(request.at), rig.enter_s, now_s);
    if (auto exchange = station.radio.request_ranging(request.peer, asked_s, request.token)) {
      ranging_until_s_ = now_s + kRangingS;
      router_.route(std::move(*exchange));
    }
  }
  hal::Readings readings = station.radio.sensors().poll(now_s);
  // The world does not know of real power cuts and partitions. An anchor is on no machine.
  std::erase_if(readings.ranging, [&](const auto& result) {
    return stage_.world.has_device(result.peer) && !router_.hears(result.peer);
  });
  feed(stage_.world, rig.feeder, readings, station.port, oscillator.local_ns(now_s));
}

// A process that ends leaves its groups.
void Relay::serve_link(Station& station, double now_s) {
  frontend::Feeder& feeder = station.rig->feeder;
  feeder.set_link({station.radio.offer(now_s), {kNeighbourIp, station.port}});
  if (const auto groups = feeder.take_groups()) {
    station.radio.set_groups(*groups);
    station.joined_ip = feeder.daemon_address().ip;
  }
  if (station.joined_ip != station.rig->daemon_ip) station.radio.set_groups({});
}

void Relay::write_truth(Station& station, double until_s) {
  std::int64_t& second = station.truth_due.first;
  for (; second < station.truth_due.end && static_cast<double>(second) <= until_s; ++second) {
    audit_syncs(station);
    station.rig->records->add_truth(truth::line_at(stage_.world, stage_.options.twin_rule, station.rig->id,
                                                   second, station.radio.link_bytes(second)));
  }
}

void Relay::audit_syncs(Station& station) {
  if (!stage_.options.audit) return;
  Rig& rig = *station.rig;
  for (const diskshim::SyncedGrid& grid : rig.disk.take_synced()) {
    rig.records->add_audit(run::synced_record(rig.id, grid.record, stage_.clock.time_s(grid.monotonic_ns)));
  }
}

void Relay::audit(Station& station, AuditKind kind, DeviceId peer, ByteView datagram, double time_s) {
  if (!stage_.options.audit) return;
  const Rig& rig = *station.rig;
  const auto [from, to] = kind == AuditKind::kSent ? std::pair(rig.id, peer) : std::pair(peer, rig.id);
  if (const auto record = run::datagram_record(kind, station.auditor, from, to, datagram, time_s)) {
    rig.records->add_audit(*record);
  }
}

}  // namespace canopy::realtime
