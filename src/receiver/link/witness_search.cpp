#include "link/witness_search.h"

namespace canopy::link {
namespace {

constexpr unsigned kSignalEpochs = 4;
constexpr int kLeastEpochsWithSignal = 3;
// Peers find the signal within seconds of each other, so a search that is younger than this displaces none.
constexpr LocalNs kReserveAfterNs = 3 * kNsPerSecond;
// No neighbour is asked more often.
constexpr LocalNs kAskPeriodNs = 4 * kNsPerSecond;

bool is_peer(const Contact& contact, LocalNs now) { return now - contact.message_at < kLeaseNs; }
// It refused the link, so the link leaves it alone for a while.
bool has_refused(const Contact& contact, LocalNs now) {
  return !contact.terms.wanted && contact.unanswered == 0 && now < contact.next_probe;
}
LocalNs polled_at(const Contact* contact) { return std::max(contact->asked_at, contact->heard_at); }

}  // namespace

void WitnessSearch::note_signal(bool shows_signal) {
  signal_epochs_ = (signal_epochs_ << 1U | (shows_signal ? 1U : 0U)) & ((1U << kSignalEpochs) - 1);
}

bool WitnessSearch::has_signal() const { return std::popcount(signal_epochs_) >= kLeastEpochsWithSignal; }

void WitnessSearch::update(LocalNs now, std::span<Contact* const> listed, std::size_t places,
                           double most_asks_per_second) {
  asks_per_second_ = most_asks_per_second;
  // An answer holds until its neighbour has had two more turns.
  const double cycle_s = static_cast<double>(listed.size()) / std::max(asks_per_second_, 0.1);
  const LocalNs oldest = now - 2 * (kAskPeriodNs + static_cast<LocalNs>(cycle_s * kNsPerSecond));
  std::size_t peers = 0;
  std::size_t peers_with_signal = 0;
  std::size_t in_reach = 0;
  bool any_has_refused = false;
  double asked = 0;
  double answered = 0;
  double with_signal = 0;
  for (const Contact* contact : listed) {
    any_has_refused = any_has_refused || has_refused(*contact, now);
    in_reach += now - contact->heard_at < kLeaseNs || has_refused(*contact, now) ? 1 : 0;
    if (is_peer(*contact, now)) {
      ++peers;
      peers_with_signal += contact->has_signal ? 1 : 0;
    } else if (polled_at(contact) > oldest) {
      ++asked;
      const bool has_answered = contact->heard_at >= contact->asked_at;
      answered += has_answered ? 1 : 0;
      with_signal += has_answered && contact->has_signal ? 1 : 0;
    }
  }
  // Neighbours go unheard if either end lacks room. A link that hears almost no one greets its silent
  // neighbours anyway, and would hear those that are in reach.
  const bool is_full =
      (listed.size() > places || any_has_refused) && 4 * (in_reach + 1) > std::min(places, listed.size());
  const bool lacks_witnesses = peers_with_signal < 2 || peers_with_signal * listed.size() < kCrowd * peers;
  const bool is_searching = is_full && lacks_witnesses && has_signal() && listed.size() >= kCrowd;
  searching_since_ = is_searching ? std::optional(searching_since_.value_or(now)) : std::nullopt;

  // Those whose answers were lost are taken to be like those whose answers came.
  unheard_with_signal_ = is_searching ? with_signal * asked / std::max(answered, 1.0) : 0;
  unasked_ = is_full ? static_cast<double>(listed.size() - peers) - (is_searching ? asked : 0) : 0;
}

double WitnessSearch::reserved_asks_per_second(LocalNs now) const {
  return searching_since_ && now - *searching_since_ > kReserveAfterNs ? asks_per_second_ : 0;
}

Contact* WitnessSearch::take_target(LocalNs now, std::span<Contact* const> listed) {
  if (!searching_since_ || listed.empty()) return nullptr;
  asks_.refill(now, asks_per_second_, std::max(asks_per_second_ / 4, 2.0));
  Contact* longest_ago = *std::ranges::min_element(listed, {}, polled_at);
  return now - polled_at(longest_ago) >= kAskPeriodNs && asks_.take() ? longest_ago : nullptr;
}

}  // namespace canopy::link
