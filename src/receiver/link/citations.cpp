#include "link/citations.h"

namespace canopy::link {
namespace {

// A multicast is cited for this long after it was heard, so that one lost multicast leaves no gap.
constexpr LocalNs kCitedNs = 2 * kNsPerSecond;
// A citation is accepted for that time and the longest usual transit.
constexpr LocalNs kAcceptedNs = kCitedNs + kNsPerSecond;

// The session and the first counter are random for each start of the sender.
std::uint32_t digest_of(const Header& header) {
  return ring_position(header.session ^ ring_position(header.counter ^ ring_position(header.from)));
}

}  // namespace

void Citations::note_new(const Header& header, LocalNs now) {
  while (!new_.empty() && now - new_.front().first > kAcceptedNs) new_.pop_front();
  new_.emplace_back(now, digest_of(header));
}

bool Citations::cites_new(const Header& header, LocalNs now) const {
  return !header.cited.empty() && std::ranges::any_of(new_, [&](const auto& entry) {
    return now - entry.first <= kAcceptedNs &&
           std::ranges::find(header.cited, entry.second) != header.cited.end();
  });
}

void Citations::note_heard(Subscription& group, const Header& header, LocalNs now) {
  group.digest = digest_of(header);
  group.digest_at = now;
  group.asks_citation = header.asks_citation;
}

std::vector<std::uint32_t> Citations::choose(std::span<Contact* const> joined, DeviceId self, bool is_doubted,
                                             std::size_t most, LocalNs now) {
  std::vector<Contact*> citable;
  std::ranges::copy_if(joined, std::back_inserter(citable), [&](const Contact* contact) {
    return now - contact->group.digest_at < kCitedNs && (is_doubted || contact->group.asks_citation);
  });
  // The last key differs from sender to sender, so that a crowd cites all of its members about equally.
  std::ranges::sort(citable, {}, [&](const Contact* contact) {
    return std::tuple(!contact->group.asks_citation, contact->group.cited_at,
                      ring_position(contact->id ^ ring_position(self)));
  });
  citable.resize(std::min(citable.size(), most));
  std::vector<std::uint32_t> digests;
  for (Contact* contact : citable) {
    contact->group.cited_at = now;
    digests.push_back(contact->group.digest);
  }
  return digests;
}

}  // namespace canopy::link
