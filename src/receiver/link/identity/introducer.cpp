#include "link/identity/introducer.h"

namespace canopy::link {
namespace {

// Of the link's capacity: for this device's questions with their answers, and for all introductions.
constexpr double kAskingShare = 0.3;
constexpr double kMostShare = 0.6;
constexpr LocalNs kRepeatNs = 900 * kNsPerMs;
constexpr std::size_t kMostStrangers = 256;
// The framing, a nonce, a flag and the id.
constexpr std::size_t kWrappingBytes = 4 + 12 + 4 + 4;

}  // namespace

int Introducer::introduction_bytes() const {
  return static_cast<int>(end_.offer.header_bytes + kWrappingBytes + kCardBytes);
}

bool Introducer::send(DeviceId to, bool asks, const LinkTime& now) {
  const Bytes content = end_.sealer.seal_introduction(asks, stamp(now));
  if (content.empty() || !bulk_.send(to, bulk_datagram(SectionType::kIntroduction, content), now))
    return false;
  sent_at_[to] = now.local;
  used_.add(now.local, introduction_bytes());
  return true;
}

// Anyone can repeat an introduction. Beyond their share they are noise like any forgery, and get no answer.
void Introducer::hear_bulk(ByteView datagram, const LinkTime& now) {
  const Section section = bulk_sections(datagram).at(0);
  if (section.type != SectionType::kIntroduction || !end_.sealer.has_ledger()) return;
  const std::optional<Introduction> heard = end_.sealer.open_introduction(section.content);
  if (!heard) return;
  Contact* contact = end_.roster.find(heard->from);
  const bool is_listed = contact != nullptr && contact->listed;
  // The greetings so far could not be sealed, and say nothing of whether it is there.
  if (heard->is_news && is_listed && contact->heard_at == kLongAgo) {
    contact->unanswered = 0;
    contact->next_probe = kLongAgo;
    has_met_ = true;
  }
  const double most_bytes = kMostShare * end_.budget.capacity() * kWindowSeconds;
  if (used_.since(now.local - kWindowSeconds * kNsPerSecond) > most_bytes) return;
  used_.add(now.local, introduction_bytes());
  end_.budget.charge(now.local, static_cast<int>(datagram.size() + end_.offer.header_bytes));
  // Nothing proves an address where beacons find the neighbours.
  const bool is_reachable = end_.discovers() ? is_listed || desk_.has_heard(heard->from) : true;
  if (heard->asks && is_reachable && !sent_at_.contains(heard->from)) send(heard->from, false, now);
}

void Introducer::ask(const LinkTime& now) {
  load_ = 0;
  if (!end_.sealer.has_ledger()) return;
  std::erase_if(sent_at_, [&](const auto& entry) { return now.local - entry.second >= kRepeatNs; });
  for (const DeviceId id : end_.sealer.take_strangers()) {
    if (strangers_.size() < kMostStrangers && std::ranges::count(strangers_, id) == 0)
      strangers_.push_back(id);
  }
  const double rate = kAskingShare * end_.budget.capacity() / (2 * introduction_bytes());
  turns_.refill(now.local, rate, std::max(rate, 1.0));
  for (; !strangers_.empty() && turns_.available() > 0; strangers_.pop_front()) {
    const DeviceId id = strangers_.front();
    const Contact* contact = end_.roster.find(id);
    if (contact == nullptr || !contact->listed || sent_at_.contains(id) || end_.sealer.is_member_of_any(id))
      continue;
    if (!send(id, true, now)) break;
    turns_.take();
  }
  load_ = used_.since(now.local - kWindowSeconds * kNsPerSecond) / kWindowSeconds;
}

}  // namespace canopy::link
