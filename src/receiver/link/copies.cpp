#include "link/copies.h"

#include <cmath>
#include <utility>

namespace canopy::link {
namespace {

// Copies begin at the first of these losses, and end at the second.
constexpr double kLossToStart = 0.12;
constexpr double kLossToEnd = 0.06;
// The share of the tallies that each second keeps.
constexpr double kMemory = 0.75;
// So many messages are taken to have come, so that a small group's first loss does not count as the rule.
constexpr double kPriorMessages = 20;
// After a longer gap the sender has more likely been away.
constexpr int kLongestGapS = 5;
constexpr LocalNs kNoticeNs = 1500 * kNsPerMs;
// Copies fill this share of the room, and may stay until they fill the second. No peer must lose its place.
constexpr double kFillToStart = 0.9;
constexpr double kFillToEnd = 0.97;

}  // namespace

bool Copies::is_copy(Subscription& group, const Header& header) {
  std::optional<Subscription::Taken>& last = group.taken;
  if (!last || last->session != header.session || last->counter != header.counter) return false;
  last->came_twice = true;
  return true;
}

// A busy sender leaves out a message, and copies would only add to its load. The datagrams' numbers tell that
// from a loss.
void Copies::hear(Subscription& group, const Header& header, int beacons, LocalNs now) {
  const Subscription::Taken next{header.session, header.counter, header.second + header.fraction};
  const std::optional<Subscription::Taken> last = std::exchange(group.taken, next);
  if (!last || last->session != next.session || now - group.joined_at < kLongestGapS * kNsPerSecond) return;
  const double gap_s = std::round(next.sent_s - last->sent_s);
  if (gap_s < 1 || gap_s > kLongestGapS) return;
  const double numbered = static_cast<double>(next.counter) - last->counter - beacons * gap_s;
  const double sent = std::clamp(numbered, 1.0, gap_s);
  Tally& tally = last->came_twice ? doubled_ : single_;
  tally.sent += sent;
  tally.lost += sent - 1;
}

// Of single datagrams.
double Copies::loss() const {
  return (single_.lost + std::sqrt(doubled_.lost * doubled_.sent)) /
         (single_.sent + doubled_.sent + kPriorMessages);
}

// Where the room is too small for all to send copies, a lot that each can work out picks those that do.
bool Copies::plan(const Link& link, LocalNs now) {
  std::size_t devices = link.devices;
  bool has_thin_listener = false;
  for (const Contact* contact : link.joined) {
    if (!contact->group.is_heard(now)) continue;
    // A listener with less room, or with more peers, would have to give up others for these copies.
    has_thin_listener = has_thin_listener || contact->group.rangings < link.rangings;
    devices = std::max<std::size_t>(devices, contact->group.partners + 1);
  }
  room_bytes_s_ = std::min<double>(link.room_bytes_s, std::lerp(link.room_bytes_s, room_bytes_s_, kMemory));
  const double share = (planned_since_ ? kFillToEnd : kFillToStart) * room_bytes_s_ /
                           (static_cast<double>(devices) * link.message_bytes) -
                       1;
  const bool is_wanted = loss() > (planned_since_ ? kLossToEnd : kLossToStart) && !has_thin_listener &&
                         2 * link.message_bytes <= kMaxRateBytes &&
                         std::ldexp(ring_position(~link.self), -32) < share;
  planned_since_ = is_wanted ? std::optional(planned_since_.value_or(now)) : std::nullopt;
  for (Tally* tally : {&single_, &doubled_}) *tally = {kMemory * tally->sent, kMemory * tally->lost};
  return is_wanted;
}

bool Copies::are_due(LocalNs now) const { return planned_since_ && now - *planned_since_ > kNoticeNs; }

}  // namespace canopy::link
