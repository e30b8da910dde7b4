#include "relative_nav/measurements/silences.h"

#include <cmath>
#include <utility>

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
// A partner counts as lost once it has missed a run of requests that this radio loses less often than this.
// The longest run takes about six seconds, and a layout has ten to follow a ride.
constexpr double kRareRun = 0.02;
constexpr int kShortestRun = 2;
constexpr int kLongestRun = 4;

}  // namespace

void Silences::note_request(DeviceId peer, std::optional<double> reach_share, LocalNs now) {
  const auto found = partners_.find(peer);
  if (found == partners_.end()) return;
  Partner& partner = found->second;
  // A later request may have to open a session, and so get no answer.
  if (now - partner.answered_at >= hal::kSessionIdleNs) return;
  if (!partner.unanswered_since) partner.unanswered_since = now;
  if (reach_share.value_or(1) > kWellWithinReach) return;
  ++partner.requests;
  partner.asked_at = now;
}

void Silences::note_answer(DeviceId peer, LocalNs ranged_at, LocalNs now) {
  constexpr int kMemoryAnswers = 8;
  constexpr double kMemoryLosses = 32;
  Partner& partner = partners_[peer];
  // Only a request that a later one's answer follows was lost, so a desertion does not pass for a poor radio.
  const int lost =
      ranged_at + kAnswerNs >= partner.asked_at ? std::clamp(partner.requests - 1, 0, kShortestRun) : 0;
  losses_per_answer_ += (lost - losses_per_answer_) / kMemoryLosses;
  partner = {now};
  usual_wait_ns_ +=
      (std::clamp<LocalNs>(now - ranged_at, 0, hal::kSessionIdleNs) - usual_wait_ns_) / kMemoryAnswers;
}

int Silences::lasting_run() const {
  const double loss = losses_per_answer_ / (1 + losses_per_answer_);
  int run = kShortestRun;
  while (run < kLongestRun && std::pow(loss, run) > kRareRun) ++run;
  return run;
}

// Every other request is left for the rest, who may have fallen silent too.
std::optional<DeviceId> Silences::take_repeat(const std::function<bool(DeviceId)>& may_ask,
                                              const ReachShare& reach_share, LocalNs now,
                                              const std::function<bool(DeviceId)>& is_unheard) {
  if (std::exchange(has_repeated_, false)) return std::nullopt;
  const LocalNs overdue_ns = std::max(kAnswerNs, usual_wait_ns_ * 3 / 2);
  // A partner that has missed so many more is gone, and waits for its turns again.
  const int run = lasting_run();
  const int most_repeats = run + 1;
  for (auto& [peer, partner] : partners_) {
    if (partner.requests == 0 || partner.repeats >= most_repeats || now - partner.asked_at <= overdue_ns ||
        now - partner.answered_at >= hal::kSessionIdleNs ||
        reach_share(peer).value_or(1) > kWellWithinReach || !may_ask(peer) ||
        (partner.requests >= run && is_unheard && is_unheard(peer)))
      continue;
    ++partner.repeats;
    has_repeated_ = true;
    return peer;
  }
  return std::nullopt;
}

Desertion Silences::desertion(const ReachShare& reach_share, LocalNs now) {
  erase_if(partners_,
           [&](const auto& entry) { return std::abs(now - entry.second.answered_at) > kMemoryNs; });
  const int run = lasting_run();
  int within_reach = 0;
  int silent = 0;
  int lost = 0;
  LocalNs since = now;
  for (const auto& [peer, partner] : partners_) {
    if (reach_share(peer).value_or(1) > kWellWithinReach) continue;
    ++within_reach;
    if (now - partner.unanswered_since.value_or(now) <= kAnswerNs) continue;
    ++silent;
    since = std::min(since, partner.answered_at);
    if (partner.requests - (now - partner.asked_at <= kAnswerNs ? 1 : 0) >= run) ++lost;
  }
  const int least = within_reach <= kFewPartners ? 1 : 2;
  deserted_since_ = silent >= least ? std::optional(since) : std::nullopt;
  if (lost >= least) return Desertion::kLasting;
  return silent >= least ? Desertion::kPossible : Desertion::kNone;
}

}  // namespace canopy::relative_nav
