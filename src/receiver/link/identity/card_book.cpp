#include "link/identity/card_book.h"

namespace canopy::link {
namespace {

// Twice the devices that the link remembers.
constexpr std::size_t kMostCards = 8192;
constexpr std::size_t kMostMissed = 256;

}  // namespace

void CardBook::set_keyring(const Keyring& keyring) {
  const std::shared_ptr<const Ledger> before = keys_ ? keys_->riders->held.ledger : nullptr;
  keys_ = !keyring.empty() && keyring.back().riders ? std::optional(keyring.back()) : std::nullopt;
  // A new operator's key leaves out the enrolment keys that a thief of the old one has made.
  if (!keys_ || (before && !keys_->riders->held.ledger->includes(*before))) entries_.clear();
  drop_lapsed();
  latest_card_day_ = 0;
  for (const auto& [id, entry] : entries_) latest_card_day_ = std::max(latest_card_day_, entry.day);
}

bool CardBook::set_time(std::uint32_t second, bool is_from_signal) {
  if (!keys_) return false;
  const Day proven_day = std::max<Day>(keys_->card ? keys_->card->day : 0, latest_card_day_);
  const Day today = is_from_signal ? day_of(second) : std::min(day_of(second), proven_day);
  if (std::exchange(today_, today) >= today) return false;
  drop_lapsed();
  return true;
}

void CardBook::drop_lapsed() {
  std::erase_if(entries_, [&](const auto& entry) { return !counts(entry.first, entry.second); });
}

// The member list has the first word on an id.
bool CardBook::may_be_rider(DeviceId id) const {
  return keys_ && keys_->riders->held.ledger->role_of(id) &&
         !std::ranges::binary_search(*keys_->revoked, id) && !keys_->public_key_of(id);
}

bool CardBook::counts(DeviceId id, const Entry& entry) const {
  if (!keys_ || !may_be_rider(id)) return false;
  return std::int64_t{today_} * kDayS < entry.end_second &&
         !is_void(keys_->riders->cuts, entry.enroller, entry.day);
}

bool CardBook::learn(DeviceId id, const Card& card, std::uint64_t& verifications) {
  const auto known = entries_.find(id);
  if ((known != entries_.end() && known->second.day >= card.day) || !keys_ || !may_be_rider(id)) return false;
  const Riders& riders = *keys_->riders;
  const Delegation* grantor = riders.held.ledger->grantor_of(id, card, riders.cuts, &verifications);
  if (grantor == nullptr) return false;
  latest_card_day_ = std::max(latest_card_day_, card.day);
  const Entry entry{card.day, card.key, grantor->enroller, grantor->end_of(card.day), ++uses_};
  if (!counts(id, entry)) return false;
  // A card that is dropped comes again with its rider's next beacon.
  if (entries_.size() >= kMostCards)
    std::erase_if(entries_, [&](const auto& held) { return held.second.used + kMostCards / 2 < uses_; });
  entries_[id] = entry;
  return true;
}

std::optional<PublicKey> CardBook::key_of(DeviceId id) {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return std::nullopt;
  found->second.used = ++uses_;
  return found->second.key;
}

bool CardBook::is_in_doubt(DeviceId id) const {
  if (!keys_ || keys_->riders->is_key_safe) return false;
  const auto found = entries_.find(id);
  return found != entries_.end() && std::ranges::binary_search(*keys_->revoked, found->second.enroller) &&
         !keys_->riders->cuts.contains(found->second.enroller);
}

void CardBook::note_missed(DeviceId id) {
  if (missed_.size() < kMostMissed && may_be_rider(id) && std::ranges::count(missed_, id) == 0)
    missed_.push_back(id);
}

}  // namespace canopy::link
