#include "link/parcels.h"

namespace canopy::link {
namespace {

constexpr std::size_t kMostWaiting = 256;
// The longest parcel and the request for it.
constexpr int kExchangeBytes = 1500;
// With nothing set aside, a full link still has this much of its upkeep to ask whether there is any news.
constexpr double kIdleShare = 0.003;
// Of this device's time on a shared channel, where a parcel holds up the grids behind it. The share that is
// set aside comes on top.
constexpr double kAirShare = 0.1;
constexpr int kFewPeersBytesS = 1600;
// A message each way, with predictions. Until the links have formed, their load is far below what it will be.
constexpr int kBytesPerUnicastPeer = 620;
constexpr int kBytesPerMulticastPeer = 360;

}  // namespace

void Parcels::hear_bulk(ByteView datagram, const LinkTime& now) {
  const std::vector<Section> sections = bulk_sections(datagram);
  if (sections.empty() || sections[0].type != SectionType::kParcel || arrived_.size() >= kMostWaiting) return;
  std::optional<Parcel> parcel = end_.sealer.open_parcel(sections[0].content, stamp(now));
  if (!parcel) return;
  // A parcel has no date. An answer to one from a device that is not here would show an outsider whom it
  // was for.
  const Contact* sender = end_.roster.find(parcel->from);
  if (!end_.answers_anyone() || desk_.has_heard(parcel->from) ||
      (sender != nullptr && sender->heard_at != kLongAgo))
    arrived_.push_back(std::move(*parcel));
}

// Ranging has the same need as unasked parcels, that no device be asked much more often than it asks. So they
// follow its rate, which is low on a thin link, and 0 while a crowd knows only its first speakers.
void Parcels::update(const LinkTime& now, std::span<const DeviceId> peers, int rangings_per_second,
                     int peers_load) {
  now_ = now;
  partners_.assign(peers.begin(), peers.end());
  pace_ = static_cast<double>(rangings_per_second) / hal::kRangingsPerSecond;
  const int each = end_.counters.multicast ? kBytesPerMulticastPeer : kBytesPerUnicastPeer;
  const int coming_load = each * static_cast<int>(end_.roster.listed().size());
  spare_bytes_s_ = std::max(end_.budget.capacity() - load() - std::max(peers_load, coming_load), 0);
}

// A thin link sets aside more than its share, since its window would otherwise never hold a long parcel. It
// keeps room for a few peers, since they are its only partners.
int Parcels::load() const {
  if (share_ == 0) return 0;
  const int capacity = end_.budget.capacity();
  return std::clamp(
      static_cast<int>(share_ * capacity), std::min(2 * kExchangeBytes / kWindowSeconds, capacity / 8),
      std::max(capacity - kFewPeersBytesS - (end_.discovers() ? end_.roll.load() : 0), capacity / 4));
}

bool Parcels::is_neighbour(DeviceId id) const {
  const Contact* const contact = end_.roster.find(id);
  return contact != nullptr && contact->listed;
}

int Parcels::rate() const {
  return std::max(load(), static_cast<int>(kIdleShare * end_.budget.capacity())) + spare_bytes_s_ / 2;
}

int Parcels::wire_bytes(std::size_t body_bytes) const {
  return static_cast<int>(body_bytes + kParcelWrappingBytes + end_.offer.header_bytes);
}

int Parcels::room(Account account) {
  const auto used = [&](int seconds) {
    const LocalNs start = now_.local - seconds * kNsPerSecond;
    return meter(Account::kOwn).since(start) + (account == Account::kOwn ? 0 : meter(account).since(start));
  };
  const int left =
      std::min(kWindowSeconds * rate() - used(kWindowSeconds), std::max(rate(), kExchangeBytes) - used(1));
  // An account that is in credit may overdraw by one exchange, or short parcels would never leave room for a
  // long one. The link's own account is never overdrawn.
  return std::min(left > 0 ? left + kExchangeBytes : 0, end_.budget.room(now_.local, window_start(now_)));
}

// Anyone can repeat a parcel. Beyond what sound neighbours send, parcels are noise like any forgery, and must
// not take the room of this device's own grids.
void Parcels::charge_arrival(Account account, int bytes) {
  end_.counters.parcel_bytes += bytes;
  if (meter(account).since(now_.local - kWindowSeconds * kNsPerSecond) >
      kWindowSeconds * rate() + kExchangeBytes)
    return uncharged_.add(now_.local, bytes);
  meter(account).add(now_.local, bytes);
  end_.budget.charge(now_.local, bytes);
}

bool Parcels::send(Account account, DeviceId to, ByteView body) {
  // No device may depend on a guest, so a guest only asks.
  if (end_.is_guest && account == Account::kService) return false;
  const int bytes = wire_bytes(body.size());
  if (bytes > room(account) || to_s(air_free_at_ - now_.local) > 1) return false;
  // A flood takes no room from receivers, but a crowd of sound guests can be one, and pays for it itself.
  if (end_.sealer.role_of(to) == Role::kGuest &&
      bytes + kWindowSeconds * guests_surplus_ +
              uncharged_.since(now_.local - kWindowSeconds * kNsPerSecond) >
          end_.budget.room(now_.local, window_start(now_)))
    return false;
  const Bytes sealed = end_.sealer.seal_parcel(to, body, stamp(now_));
  if (sealed.empty() || !bulk_.send(to, bulk_datagram(SectionType::kParcel, sealed), now_)) return false;
  meter(account).add(now_.local, bytes);
  channel_.note_sent(bytes, std::nullopt, now_.local);
  air_free_at_ = std::max(air_free_at_, now_.local) + to_ns(channel_.turn_s(bytes) / (kAirShare + share_));
  end_.counters.parcel_bytes += bytes;
  return true;
}

}  // namespace canopy::link
