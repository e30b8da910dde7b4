#include "run/radio.h"

#include <algorithm>

#include "link/envelope.h"

namespace canopy::run {
namespace {

constexpr std::size_t kMaxInFlight = 1 << 16;

bool later(const Arrival& a, const Arrival& b) { return a.at_s > b.at_s; }
bool is_message(const Arrival& arrival) {
  return link::type_of(arrival.datagram) != link::DatagramType::kBeacon;
}

}  // namespace

Radio::Radio(const world::World& world, DeviceId id, bool solo)
    : id_(id),
      anchors_(world.anchors()),
      forger_(world, id),
      link_(world, id),
      sensors_(world, id, link_, solo),
      sessions_(world, id) {}

Transmission Radio::send(DeviceId to, ByteView honest, double time_s) {
  Bytes datagram = forger_.alter(to, honest, time_s);
  if (datagram.empty() && !honest.empty())
    return {.from = id_, .sent_s = time_s, .transit = {}, .datagram = {}};
  const world::Transit transit = link_.send(to, datagram.size(), time_s);
  return {.from = id_,
          .to = to,
          .sent_s = time_s,
          .transit = transit,
          .size = datagram.size(),
          .datagram = transit.copies > 0 ? std::move(datagram) : Bytes()};
}

Transmission Radio::send_to_group(hal::GroupId group, ByteView honest, double time_s) {
  const std::optional<hal::GroupId> to = forger_.divert(group, time_s);
  if (!to) return {.from = id_, .multicast = true, .sent_s = time_s, .transit = {}, .datagram = {}};
  Bytes datagram = forger_.alter(0, honest, time_s);
  const std::optional<double> leaves_s = link_.send_to_group(datagram.size(), time_s);
  return {.from = id_,
          .to = *to,
          .multicast = true,
          .sent_s = time_s,
          .transit = leaves_s ? world::Transit{1, {*leaves_s, 0}} : world::Transit{},
          .size = datagram.size(),
          .datagram = leaves_s ? std::move(datagram) : Bytes()};
}

// A forger pays for what it sends. Its link counts the forgeries' extra length as headers, and so stays
// within its budget.
hal::LinkOffer Radio::offer(double time_s) const {
  hal::LinkOffer offer = link_.offer(time_s);
  offer.header_bytes += forger_.excess_bytes();
  return offer;
}

void Radio::set_groups(std::span<const hal::GroupId> groups) {
  groups_.assign(groups.begin(), groups.end());
  std::ranges::sort(groups_);
}

std::optional<Transmission> Radio::request_ranging(DeviceId peer, double time_s, hal::RangingToken token) {
  if (!sessions_.admits(peer, time_s) || !sensors_.request_ranging(peer, time_s, token)) return std::nullopt;
  if (!sessions_.use(peer, time_s)) sensors_.cancel_ranging(peer, time_s);
  if (anchors_.find(peer) != nullptr) return std::nullopt;
  return Transmission{
      .from = id_, .to = peer, .ranging = true, .sent_s = time_s, .transit = {}, .datagram = {}};
}

std::optional<Transmission> Radio::accept(Transmission transmission) {
  if (!transmission.ranging) {
    link_.count_addressed(transmission.size, transmission.sent_s);
    expect_copies(transmission.from, transmission.transit, std::move(transmission.datagram));
  } else if (transmission.refused) {
    sensors_.cancel_ranging(transmission.from, transmission.sent_s);
    sessions_.refused(transmission.from, transmission.sent_s);
  } else if (link_.charge_ranging(transmission.sent_s) &&
             sessions_.admits(transmission.from, transmission.sent_s)) {
    sessions_.use(transmission.from, transmission.sent_s);
  } else {
    std::swap(transmission.from, transmission.to);
    transmission.refused = true;
    return transmission;
  }
  return std::nullopt;
}

void Radio::overhear(const Transmission& transmission) {
  if (transmission.size == 0 || !std::ranges::binary_search(groups_, transmission.to)) return;
  const world::Transit& sent = transmission.transit;
  const std::optional<double> leaves_s = sent.copies > 0 ? std::optional(sent.arrival_s[0]) : std::nullopt;
  const world::Transit transit =
      link_.hear_group(transmission.from, transmission.size, transmission.sent_s, leaves_s);
  expect_copies(transmission.from, transit, transmission.datagram);
}

void Radio::expect_copies(DeviceId from, const world::Transit& transit, Bytes datagram) {
  if (transit.copies == 0 || datagram.empty()) return;
  if (transit.copies > 1) expect({transit.arrival_s[1], from, datagram});
  expect({transit.arrival_s[0], from, std::move(datagram)});
}

void Radio::expect(Arrival arrival) {
  if (in_flight_.size() >= kMaxInFlight) return;
  messages_in_flight_ += is_message(arrival) ? 1 : 0;
  in_flight_.push_back(std::move(arrival));
  std::ranges::push_heap(in_flight_, later);
}

std::optional<Arrival> Radio::take_arrival(double time_s) {
  while (!in_flight_.empty() && in_flight_.front().at_s <= time_s) {
    std::ranges::pop_heap(in_flight_, later);
    Arrival arrival = std::move(in_flight_.back());
    in_flight_.pop_back();
    messages_in_flight_ -= is_message(arrival) ? 1 : 0;
    if (link_.admit(arrival.datagram.size(), arrival.at_s)) return arrival;
  }
  return std::nullopt;
}

}  // namespace canopy::run
