#include "link/guest_desk.h"

#include "hal/hardware.h"
#include "link/decoys.h"

namespace canopy::link {
namespace {

// Guests get what the peers do not need, up to the first share of the capacity. Peers beyond the number below
// narrow a bound by little, so in a larger crowd they give way for the second share.
constexpr double kMostShare = 0.45;
constexpr double kLeastShare = 0.17;
constexpr int kProtectedPeers = 56;
// Requests and ranging go on under passes that cannot be recalled, so they get only this share. It is divided
// between them as follows.
constexpr double kPassesShare = 0.3;
constexpr double kRequestsPart = 0.3;
constexpr double kRangingPart = 1 - kRequestsPart;
// On a shared channel, the part of each second for which datagrams to guests may hold it.
constexpr double kAirShare = 0.15;
// A guest's first request costs a key agreement, so this is at most 0.5% of a core.
constexpr double kMostRequestsPerSecond = 48;
// A guest asks again this soon if it has had no answer. One that asks sooner is not even authenticated.
constexpr LocalNs kShortestWaitNs = 900 * kNsPerMs;
constexpr LocalNs kLeastSpacingNs = 500 * kNsPerMs;
constexpr LocalNs kShortestLeaseNs = 18 * kNsPerSecond;
constexpr std::size_t kMostGuests = 1024;
// Predictions lengthen a message by under a third, and peers send them too once they are asked.
constexpr double kPredictionsGrowth = 1.35;
// Of the last second's surplus of requests. Guests that have had no answer ask again some seconds later.
constexpr double kSurplusKept = 0.8;
// A host says for so long that it has had too many.
constexpr LocalNs kThrongedNs = 2 * kNsPerSecond;
// The next message may be so much longer than the last.
constexpr double kMessageGrowth = 1.5;

int load_of_rangings(int rangings) {
  return (rangings * static_cast<int>(hal::kRangingBytes) + kRangingPeriodS - 1) / kRangingPeriodS;
}

// The level at which wishes must be cut off to add up to `supply`.
int water_level(std::vector<int> wishes, int supply) {
  std::ranges::sort(wishes, std::greater());
  while (!wishes.empty() && wishes.back() * std::ssize(wishes) <= supply) {
    supply -= wishes.back();
    wishes.pop_back();
  }
  return wishes.empty() ? std::numeric_limits<int>::max() : supply / static_cast<int>(wishes.size());
}

// A radio with sessions needs eight for a narrow bound, and can do with seven.
int sessions_for_guests(int sessions) {
  constexpr int kKept = 6;
  return std::max(sessions - kKept, 0) / 2;
}

std::optional<GuestPass::Time> time_of(const LinkTime& now) {
  if (!now.sure_range_s) return std::nullopt;
  const auto [least_s, most_s] = *now.sure_range_s;
  return GuestPass::Time{saturate<int>(std::floor((now.gps.fraction + least_s) * 1e3)),
                         saturate<int>(std::ceil((now.gps.fraction + most_s) * 1e3))};
}

// Half of the grids give no narrow bound, so all hosts must serve the same guests. Each guest's place in the
// queue goes round once in two minutes, since a turn's first seconds go into placing it.
std::uint32_t place_in_queue(DeviceId guest, std::uint32_t second) {
  constexpr std::uint32_t kStep = std::numeric_limits<std::uint32_t>::max() / 120;
  return ring_position(~guest) + second * kStep;
}

}  // namespace

// Requests beyond twice their part are a flood, which must not take the room of the peers' grids.
double GuestDesk::most_requests_load() const {
  return 2 * kRequestsPart * kPassesShare * end_.budget.capacity();
}

void GuestDesk::hear(const Sealed& sealed, std::size_t datagram_bytes, const LinkTime& now) {
  const DeviceId id = sealed.header.from;
  const auto known = guests_.find(id);
  if (sealed.header.cast != Cast::kUnicast ||
      (known == guests_.end() ? guests_.size() >= kMostGuests
                              : now.local - known->second.asked_at < kLeastSpacingNs))
    return;
  exchanged_.add(now.local, static_cast<int>(datagram_bytes + end_.offer.header_bytes));
  if (exchanged_.since(now.local - kNsPerSecond) > most_requests_load())
    thronged_until_ = now.local + kThrongedNs;
  openings_.refill(now.local, requests_per_second_, 2 * requests_per_second_ + 1);
  if (!openings_.take()) {
    ++end_.counters.guests_turned_away;
    return;
  }
  const std::optional<Opened> opened = end_.sealer.open(sealed);
  if (!opened || !opened->guest_request || end_.sealer.is_retired(opened->header.second, stamp(now))) return;

  Guest& guest = guests_[id];
  const bool is_recent =
      !now.may_lack_sleep && std::abs(now.gps - gnss::GpsTime{opened->header.second, 0}) < kOldestAgeS;
  guest.guard.count_sleep(now.slept_ns);
  const ReplayGuard::Verdict verdict = guest.guard.admit(opened->header, is_recent, now.local);
  if (verdict == ReplayGuard::Verdict::kRepeated) return;
  if (verdict == ReplayGuard::Verdict::kUndated && end_.answers_anyone()) {
    if (!may_answer_old(end_, GuestPass::kBodyBytes, now.local)) return;
    end_.old_answers.take();
  }
  // An undated request is a replay, or from a guest whose clock is wrong. It gets only the time.
  GuestPass pass{.wait_ns = kShortestWaitNs};
  if (verdict != ReplayGuard::Verdict::kUndated) {
    guest.asked_at = now.local;
    guest.request = *opened->guest_request;
    pass = issue(guest, now.local);
  }
  pass.nonce = opened->guest_request->nonce;
  pass.time = time_of(now);
  // A replay from another address must not draw a guest's messages there.
  if (verdict != ReplayGuard::Verdict::kUndated || now.local >= guest.lease_until)
    end_.network.note_sender(id);
  const Bytes body = encode_pass(pass);
  if (send(id, body, now)) exchanged_.add(now.local, end_.wire_bytes(Cast::kUnicast, body.size()));
}

bool GuestDesk::has_heard(DeviceId id) const {
  const auto guest = guests_.find(id);
  return guest != guests_.end() && guest->second.asked_at != kLongAgo;
}

GuestPass GuestDesk::issue(Guest& guest, LocalNs now) {
  const bool by_unicast = guest.request.wants_messages;
  int rangings = guest.request.rangings;
  if (!by_unicast) rangings = std::min({rangings, fair_rangings_, guest.held_rangings + free_rangings_});
  if (end_.ranging_sessions > 0 && guest.held_rangings == 0) {
    const auto has_session = [](const auto& entry) { return entry.second.held_rangings > 0; };
    if (std::ranges::count_if(guests_, has_session) >= sessions_for_guests(end_.ranging_sessions))
      rangings = 0;
  }
  if (!by_unicast) free_rangings_ -= std::max(rangings - guest.held_rangings, 0);
  guest.held_rangings = std::max(rangings, std::exchange(guest.rangings, rangings));

  const double round_s = static_cast<double>(guests_.size()) / std::max(requests_per_second_, 0.01);
  const LocalNs wait_ns = std::clamp(to_ns(round_s), kShortestWaitNs, kLongestPassNs);
  const LocalNs lease_ns = std::clamp(3 * wait_ns / 2, kShortestLeaseNs, kLongestPassNs);
  guest.lease_until = now + lease_ns;
  return {.rangings = rangings, .sends_messages = by_unicast, .wait_ns = wait_ns, .lease_ns = lease_ns};
}

int GuestDesk::turn_bytes(const Guest& guest) const {
  return message_bytes_ + load_of_rangings(guest.held_rangings);
}

void GuestDesk::review(const Link& link, LocalNs now) {
  reviewed_at_ = now;
  // A session holds its place for some time after its last exchange.
  const LocalNs kept_ns = end_.ranging_sessions > 0 ? hal::kSessionIdleNs : 0;
  std::erase_if(guests_, [&](const auto& entry) { return now >= entry.second.lease_until + kept_ns; });

  const int peers = static_cast<int>(end_.roster.listed().size()) + 1;
  const auto left_by = [&](int count, double share) {
    return std::clamp<double>(link.capacity - count * link.bytes_a_peer, 0, share * end_.budget.capacity());
  };
  const double share = std::max(left_by(peers, kMostShare), left_by(kProtectedPeers, kLeastShare));
  const double for_passes = std::min(share, kPassesShare * end_.budget.capacity());

  const int pass_bytes = end_.wire_bytes(Cast::kUnicast, GuestPass::kBodyBytes);
  const int exchange_bytes = end_.wire_bytes(Cast::kUnicast, GuestRequest::kBodyBytes) + pass_bytes;
  const auto fit_in = [&](double air_s, int bytes) {
    return end_.offer.air_mbit_s > 0 ? std::max(air_s, 0.0) / (peers * end_.offer.air_s(bytes)) : INFINITY;
  };
  requests_per_second_ = std::min(
      {kRequestsPart * for_passes / exchange_bytes, fit_in(kAirShare, pass_bytes), kMostRequestsPerSecond});

  std::vector<int> wishes;
  int held_rangings = 0;
  double turns_load = 0;
  bool wants_predictions = false;
  ids_.clear();
  for (const auto& [id, guest] : guests_) {
    ids_.push_back(id);
    wants_predictions = wants_predictions || guest.request.wants_predictions;
    if (guest.request.wants_messages) {
      turns_load += kMessageGrowth * turn_bytes(guest);
    } else {
      wishes.push_back(guest.request.rangings);
      held_rangings += guest.held_rangings;
    }
  }
  const auto supply = static_cast<int>(kRangingPart * for_passes / hal::kRangingBytes * kRangingPeriodS);
  // Few guests have a session, whatever all of them wish.
  if (end_.ranging_sessions > 0) wishes.clear();
  fair_rangings_ = water_level(std::move(wishes), supply);
  free_rangings_ = std::max(supply - held_rangings, 0);

  const double exchanged_load = exchanged_.since(now - 2 * kNsPerSecond) / 2.0;
  const double requests_load = std::min(exchanged_load, most_requests_load());
  surplus_load_ = static_cast<int>(std::max(exchanged_load - requests_load, kSurplusKept * surplus_load_));
  passes_load_ = static_cast<int>(requests_load) + load_of_rangings(std::min(held_rangings, 2 * supply));
  messages_load_ =
      static_cast<int>(std::min({turns_load, std::max(share - passes_load_, 0.0),
                                 fit_in(kAirShare - link.round_s, message_bytes_) * message_bytes_}));
  sends_predictions_ =
      wants_predictions && kPredictionsGrowth * peers * link.bytes_a_peer + passes_load_ < link.capacity;
  end_.counters.guests = guests_.size();
}

int GuestDesk::reserve(const Link& link, LocalNs now) {
  if (now - reviewed_at_ >= kNsPerSecond) review(link, now);
  return load();
}

void GuestDesk::allow(int bytes_s) {
  allowed_ = std::clamp(bytes_s, 0, load());
  end_.budget.set_lent(allowed_);
}

void GuestDesk::publish(ByteView body, const LinkTime& now) {
  message_bytes_ = end_.wire_bytes(Cast::kUnicast, body.size());
  std::vector<std::pair<std::uint32_t, DeviceId>> queue;
  for (const auto& [id, guest] : guests_) {
    if (guest.request.wants_messages && now.local < guest.lease_until)
      queue.emplace_back(place_in_queue(id, stamp(now)), id);
  }
  std::ranges::sort(queue);
  int room = allowed_ - passes_load_;
  for (const auto& [place, id] : queue) {
    room -= turn_bytes(guests_.at(id));
    if (room < 0) return;
    send(id, body, now);
  }
}

bool GuestDesk::send(DeviceId to, ByteView body, const LinkTime& now) {
  const Terms terms{.hearing = true};
  const Bytes datagram = end_.sealer.seal(to, end_.next_header(Cast::kUnicast, terms, now), body);
  if (datagram.empty()) return false;
  // A guest leaves without notice, and datagrams that wait for it must not hold up those to peers.
  end_.network.probe(to, datagram);
  ++end_.counters.sent;
  return true;
}

}  // namespace canopy::link
