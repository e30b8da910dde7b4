#include "link/shared_channel.h"

#include <utility>

#include "link/roster.h"

namespace canopy::link {
namespace {

// A rotation costs whole seconds, so it starts only where a round serves less than this share of the peers
// that are needed.
constexpr double kRotateBelowShare = 0.88;
// More peers without signal narrow no bound. A rotation also looks like loss to the census, which could then
// never rule out witnesses among them. So it starts only if the first share of the peers has signal, and ends
// below the second.
constexpr double kSignalShareToStart = 0.4;
constexpr double kSignalShareToEnd = 0.25;
// A round may serve this many more peers than it has time for, before it leaves any out.
constexpr double kOverrunPeers = 2;
// With at least this share of the seconds, a peer never goes three in a row without a message. The census
// would take that for the sender's absence.
constexpr double kLeastShare = 0.4;
// The golden section of 2^32. Its multiples spread a receiver's seconds evenly for any share.
constexpr std::uint32_t kGoldenStep = 0x9e3779b9U;
// A round that takes less than this share of its time leaves room for greetings among its messages.
constexpr double kBusyShare = 0.7;

}  // namespace

void SharedChannel::update(const hal::LinkOffer& offer, std::size_t neighbours, int message_bytes,
                           std::size_t served) {
  offer_ = offer;
  neighbours_ = neighbours;
  message_bytes_ = message_bytes;
  served_ = served;
}

void SharedChannel::note_signal_share(double share) {
  peers_have_signal_ = share >= (peers_have_signal_ ? kSignalShareToEnd : kSignalShareToStart);
}

// Every neighbour may send once before each of this device's datagrams.
double SharedChannel::turn_s(int bytes) const {
  return static_cast<double>(neighbours_ + 1) * offer_.air_s(bytes);
}

double SharedChannel::round_places() const {
  return std::max(needs_.longest_round_s / turn_s(message_bytes_), 1.0);
}

std::size_t SharedChannel::most_peers() const {
  if (offer_.air_mbit_s == 0) return std::numeric_limits<std::size_t>::max();
  const double places = round_places();
  const std::size_t fifth = neighbours_ / kNeighboursPerWrong;
  const auto needed = static_cast<double>(fifth + needs_.sound_peers);
  const bool is_short = may_rotate() && places < kRotateBelowShare * needed;
  return static_cast<std::size_t>(is_short ? std::min(needed, places / kLeastShare) : places);
}

// Of the peers, in one round.
double SharedChannel::share() const {
  const auto served = static_cast<double>(served_);
  if (offer_.air_mbit_s == 0 || !may_rotate() || served <= round_places() + kOverrunPeers) return 1;
  return std::max(round_places() / served, kLeastShare);
}

// The receiver's id is hashed apart from the ring, on which a device's peers lie close together.
bool SharedChannel::is_due(DeviceId peer, Epoch epoch) const {
  const std::uint32_t phase = ring_position(~peer) + static_cast<std::uint32_t>(epoch) * kGoldenStep;
  return std::ldexp(phase, -32) < share();
}

void SharedChannel::note_sent(int bytes, std::optional<Epoch> epoch, LocalNs now) {
  if (epoch && std::exchange(round_epoch_, *epoch) != *epoch) round_began_at_ = now;
  free_at_ = free_at(now) + to_ns(turn_s(bytes));
}

bool SharedChannel::is_idle(LocalNs now) const {
  if (round_s() < kBusyShare * needs_.longest_round_s || now - round_began_at_ > 2 * kNsPerSecond)
    return true;
  // The last messages of a round are handed over together, a little before its end.
  const bool is_handed_over = now - round_began_at_ > to_ns(kBusyShare * round_s());
  return is_handed_over && free_at(now) - round_began_at_ < kNsPerSecond;
}

}  // namespace canopy::link
