#include "relative_nav/measurements/silences.h"

#include "hal/hardware.h"

namespace canopy::relative_nav {
namespace {

// An answer may still be on its way for this long.
constexpr LocalNs kAnswerNs = 350 * kNsPerMs;
constexpr LocalNs kMemoryNs = 30 * kNsPerSecond;
// Nearer to the limit of the reach, a partner may simply have walked out of it.
constexpr double kWellWithinReach = 0.85;
// One silent partner counts among this many, and two among any number.
constexpr int kFewPartners = 4;

}  // namespace

void Silences::note_request(DeviceId peer, LocalNs now) {
  const auto found = partners_.find(peer);
  // A later request may have to open a session, and so get no answer.
  if (found != partners_.end() && !found->second.unanswered_since &&
      now - found->second.answered_at < hal::kSessionIdleNs)
    found->second.unanswered_since = now;
}

bool Silences::is_deserted(const ReachShare& reach_share, LocalNs now) {
  std::erase_if(partners_,
                [&](const auto& entry) { return std::abs(now - entry.second.answered_at) > kMemoryNs; });
  int within_reach = 0;
  int silent = 0;
  for (const auto& [peer, partner] : partners_) {
    if (reach_share(peer).value_or(1) > kWellWithinReach) continue;
    ++within_reach;
    if (now - partner.unanswered_since.value_or(now) > kAnswerNs) ++silent;
  }
  return silent >= (within_reach <= kFewPartners ? 1 : 2);
}

}  // namespace canopy::relative_nav
