#include "link/identity/herald.h"

namespace canopy::link {
namespace {

// Of the link's capacity. Notices to newcomers and notices in turn each take a quarter of it, and as much
// arrives.
constexpr double kShare = 0.02;
constexpr double kShortestPeriodS = 2;
// A process that has just started may have an old disk. Each device tells its nearest on the ring at
// once, so that about as many tell each.
constexpr int kMostTellers = 5;
constexpr std::size_t kMostRemembered = 4096;
// Of notices that the host has not taken, and of newcomers that wait. What is dropped comes again in turn.
constexpr std::size_t kMostWaiting = 32;

}  // namespace

void Herald::set_keyring(const Keyring& keyring) {
  const std::shared_ptr<const Notices> notices = keyring.empty() ? nullptr : keyring.back().notices;
  if (notices == notices_) return;
  notices_ = notices;
  urgent_.clear();
  sessions_.clear();
  newcomers_turns_.set(kMostTellers);
}

int Herald::load() const { return notices_ ? static_cast<int>(kShare * end_.budget.capacity()) : 0; }

bool Herald::hear(ByteView datagram, const LinkTime& now) {
  if (!is_notice(datagram)) {
    if (const std::optional<Sealed> sealed = notices_ ? split(datagram) : std::nullopt)
      note_sender(sealed->header);
    return false;
  }
  std::optional<Notice> notice = end_.sealer.open_notice(datagram);
  if (!notice) return true;
  end_.budget.charge(now.local, static_cast<int>(datagram.size() + end_.offer.header_bytes));
  // A roll that has not started may yet be postponed.
  if (notice->until_second > stamp(now)) notice->until_second = kNever;
  if (heard_.size() < kMostWaiting) heard_.push_back(std::move(*notice));
  return true;
}

void Herald::note_near(DeviceId id) {
  for (const std::size_t index : notices_->revoking(id)) {
    if (std::ranges::count(urgent_, index) > 0) continue;
    if (urgent_.size() >= kMostWaiting) urgent_.erase(urgent_.begin());
    urgent_.push_back(index);
  }
}

ByteView Herald::draw_urgent(std::span<const std::size_t> otherwise) {
  for (const Contact* contact : end_.roster.listed()) note_near(contact->id);
  return draw(urgent_.empty() ? otherwise : urgent_);
}

bool Herald::is_to_be_told(DeviceId id) {
  const Contact* contact = end_.roster.find(id);
  return contact != nullptr && contact->listed && contact->ring_rank < tellers() &&
         notices_->revoking(id).empty();
}

// Nothing has vouched for the header: a device with an old list may have no keys in common with this one. A
// forgery only changes which notice goes where first.
void Herald::note_sender(const Header& header) {
  note_near(header.from);
  if (!is_to_be_told(header.from)) return;
  if (sessions_.size() >= kMostRemembered) sessions_.clear();
  const auto [known, is_new] = sessions_.try_emplace(header.from, header.session);
  if (!is_new && std::exchange(known->second, header.session) == header.session) return;
  if (newcomers_.size() < kMostWaiting) newcomers_.push_back(header.from);
}

ByteView Herald::draw(std::span<const std::size_t> indices) {
  const std::span<const Bytes> all = notices_->all();
  return all[indices.empty() ? random_() % all.size() : indices[random_() % indices.size()]];
}

// The first is among the longest.
int Herald::notice_bytes() const {
  return static_cast<int>(notices_->all().front().size() + end_.offer.header_bytes);
}

double Herald::period_s() const {
  return std::max(notice_bytes() / std::max(load() / 4.0, 1.0), kShortestPeriodS);
}

// What they send at once must fit the budget's window.
int Herald::tellers() const { return std::clamp(kWindowSeconds * load() / notice_bytes(), 1, kMostTellers); }

bool Herald::send(DeviceId to, ByteView notice, const LinkTime& now) {
  const auto bytes = static_cast<int>(notice.size() + end_.offer.header_bytes);
  if (bytes > end_.budget.room(now.local, window_start(now))) return false;
  end_.budget.charge(now.local, bytes);
  if (to == hal::kDiscoveryGroup) {
    end_.network.send_to_group(to, notice);
  } else {
    end_.network.send(to, notice);
  }
  ++end_.counters.sent;
  return true;
}

void Herald::tell_newcomer(const LinkTime& now) {
  newcomers_turns_.refill(now.local, 1 / period_s(), kMostTellers);
  std::erase_if(newcomers_, [this](DeviceId id) { return !is_to_be_told(id); });
  if (newcomers_.empty() || newcomers_turns_.available() == 0) return;
  if (!send(newcomers_.front(), draw_urgent(notices_->revoking()), now)) return;
  newcomers_turns_.take();
  newcomers_.pop_front();
}

// Where beacons make the list, it lacks a device whose keys have ended. One multicast reaches that too, and
// everyone else, so the whole crowd sends as seldom as one device would.
void Herald::tell_in_turn(const LinkTime& now) {
  const std::span<Contact* const> listed = end_.roster.listed();
  if (listed.empty() && !end_.discovers()) return;
  if (turn_began_) {
    const double senders = end_.discovers() ? static_cast<double>(listed.size() + 1) : 1;
    if (now.local - *turn_began_ < to_ns(period_s() * senders * turn_share_)) return;
    const DeviceId to = end_.discovers() ? hal::kDiscoveryGroup : listed[turn_ % listed.size()]->id;
    if (!send(to, random_() % 2 == 0 ? draw_urgent({}) : draw({}), now)) return;
  }
  turn_ = turn_began_ ? turn_ + 1 : random_();
  turn_began_ = now.local;
  // Senders that start together must spread out from the first turn on.
  const double chance = std::ldexp(static_cast<double>(random_()) + 1, -32);
  turn_share_ = end_.discovers() ? -std::log(chance) : 1;
}

void Herald::tell(const LinkTime& now) {
  if (!notices_) return;
  // In a crowd that starts at once, each would take it for the few whose beacons came first.
  if (end_.discovers() && end_.age_s(now) < period_s()) return;
  tell_newcomer(now);
  tell_in_turn(now);
}

}  // namespace canopy::link
