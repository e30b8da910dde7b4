#include "relative_nav/measurements/partners.h"

#include <algorithm>

#include "hal/hardware.h"
#include "hal/network.h"

namespace canopy::relative_nav {
namespace {

// A session is first asked this long after its invitation, and its answer takes up to the second time.
constexpr LocalNs kReadyNs = hal::kSessionSetUpNs + hal::kLatestRangingStartNs;
constexpr LocalNs kAnswerNs = 500 * kNsPerMs;
// A partner that has not answered requests this far apart has left, or is out of reach.
constexpr LocalNs kPatienceNs = 2 * kNsPerSecond;
constexpr LocalNs kMemoryNs = 60 * kNsPerSecond;
// The turns of a second do not serve more partners than this.
constexpr int kMostPlaces = 2 * hal::kRangingsPerSecond;
// One place in this many is for a partner that is kept. Those join the layout while the visitors change.
constexpr int kPlacesPerKept = 3;
// A pair's later ranges share the excess of its first ones, and add less than a new partner's would.
constexpr LocalNs kVisitNs = 4 * kNsPerSecond;
// This long after an invitation, or after its session has lapsed, a peer is worth as much as any other.
constexpr LocalNs kRetryNs = 15 * kNsPerSecond;
// Each free place gets an invitation in this many turns. A device that lacks partners invites twice as often,
// and so wins most of the places that a crowd frees.
constexpr int kTurnsPerInvitation = 16;
// An invitation takes two turns, and the partners need the rest.
constexpr int kLeastTurnsPerInvitation = 3;

// Near partners lie on all sides of a device, whereas far ones lie towards the middle of its crowd, where
// their ranges cannot tell its distance from a bias. A peer at the limit of the reach is worth about 1.
double worth_of(std::optional<double> reach_share, int refusals) {
  constexpr double kUnplaced = 8;       // a newcomer, or one of a crowd that no range joins to this one yet
  constexpr double kBeyondReach = 0.1;  // only a range can show that the layout has it too far away
  constexpr double kNearestShare = 0.1;
  if (!reach_share) return kUnplaced / (1 + refusals);
  return *reach_share <= 1 ? (1 + kNearestShare) / (*reach_share + kNearestShare) : kBeyondReach;
}

// From 1 to 1.25, so that devices which know the same do not all invite the same peer.
double tie_breaker(DeviceId self, DeviceId peer) {
  constexpr std::uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  const std::uint64_t mixed = ((std::uint64_t{self} << 32) + peer) * kGoldenRatio;
  return 1 + std::ldexp(static_cast<double>((mixed ^ (mixed >> 32)) * kGoldenRatio), -66);
}

}  // namespace

// A peer that is near in the flat layout may be out of reach overhead. One that is in reach gives a range
// whose information on the layout falls with the squared cosine of its slope, so it counts as that much
// further away.
double slant_share(double flat, double rise) {
  // Keeps the barometers' noise from making a close neighbour on the same floor seem steep.
  constexpr double kLeastSquare = 0.01;
  const double slant = std::hypot(flat, rise);
  if (slant > 1) return slant;
  return std::min(1.0, slant * (square(slant) + kLeastSquare) / (square(flat) + kLeastSquare));
}

bool Partners::Session::holds_place(LocalNs now) const { return now - ranged_at < hal::kSessionIdleNs; }

bool Partners::Session::answers(LocalNs now) const {
  return holds_place(now) && asked_at - unanswered_since.value_or(asked_at) < kPatienceNs;
}

bool Partners::Session::is_opening(LocalNs now) const {
  return asked_at == invited_at && ranged_at < invited_at && now - invited_at < hal::kSessionIdleNs;
}

// A false claim is tested only now and then, so that forgers cannot use up the turns.
bool Partners::Session::awaits_first_request(LocalNs now) const {
  if (is_opening(now)) return now - invited_at >= kReadyNs;
  return !holds_place(now) && claimed_at > asked_at && now - tested_at > kRetryNs;
}

DeviceId Partners::next(std::span<const DeviceId> peers, int places, const ReachShare& reach_share,
                        LocalNs now, std::span<const DeviceId> resting) {
  const DeviceId peer = choose(peers, resting, std::min(places, kMostPlaces), reach_share, now);
  if (peer == 0) return 0;
  Session& session = sessions_[peer];
  if (session.claimed_at > session.asked_at) session.tested_at = now;
  session.asked_at = now;
  if (!session.unanswered_since) session.unanswered_since = now;
  return peer;
}

DeviceId Partners::choose(std::span<const DeviceId> peers, std::span<const DeviceId> resting, int places,
                          const ReachShare& reach_share, LocalNs now) {
  std::vector<std::pair<LocalNs, DeviceId>> partners;  // by their first ranges
  int free_places = places;
  const auto rests = [&](DeviceId peer) { return std::ranges::binary_search(resting, peer); };
  for (const auto& [peer, session] : sessions_) {
    free_places -= session.holds_place(now) ? 1 : 0;
    if (!std::ranges::binary_search(peers, peer)) continue;
    if (session.awaits_first_request(now) && !rests(peer)) return peer;
    if (session.answers(now)) partners.emplace_back(session.met_at, peer);
  }
  std::ranges::sort(partners);

  const int kept = (places + kPlacesPerKept - 1) / kPlacesPerKept;
  const Candidate candidate = best_candidate(peers, reach_share, now);
  const int turns = turns_since_invitation_ = std::min(turns_since_invitation_ + 1, kTurnsPerInvitation);
  const int urgency = free_places * (std::ssize(partners) < kept ? 2 : 1);
  if (candidate.peer != 0 && !rests(candidate.peer) &&
      (partners.empty() || (turns >= kLeastTurnsPerInvitation && turns * urgency >= kTurnsPerInvitation))) {
    Session& session = sessions_[candidate.peer];
    session.invited_at = now;
    ++session.refusals;
    turns_since_invitation_ = 0;
    return candidate.peer;
  }

  // A session that is still opening may have the last place.
  const bool needs_room = free_places <= 1 && candidate.any_is_promising;
  DeviceId longest_unasked = 0;
  for (int rank = 0; const auto& [met_at, peer] : partners) {
    if ((rank++ >= kept && needs_room && now - met_at > kVisitNs) || rests(peer)) continue;
    if (longest_unasked == 0 || sessions_.at(peer).asked_at < sessions_.at(longest_unasked).asked_at)
      longest_unasked = peer;
  }
  return longest_unasked;
}

Partners::Candidate Partners::best_candidate(std::span<const DeviceId> peers, const ReachShare& reach_share,
                                             LocalNs now) const {
  Candidate best;
  double best_score = 0;
  for (const DeviceId peer : peers) {
    const auto found = sessions_.find(peer);
    const Session session = found == sessions_.end() ? Session{} : found->second;
    if (session.holds_place(now)) continue;
    const double worth = worth_of(reach_share(peer), session.refusals);
    best.any_is_promising |= worth >= 1;
    if (session.is_opening(now) || now - session.asked_at < kAnswerNs) continue;
    const LocalNs rested_ns =
        std::min(now - std::max(session.invited_at, session.ranged_at + hal::kSessionIdleNs), kRetryNs);
    const double score = worth * static_cast<double>(rested_ns) * tie_breaker(self_, peer);
    if (score > best_score) best.peer = peer;
    best_score = std::max(best_score, score);
  }
  return best;
}

void Partners::note_answer(DeviceId peer, LocalNs now) {
  Session& session = sessions_[peer];
  if (!session.holds_place(now)) session.met_at = now;
  session.ranged_at = now;
  session.unanswered_since.reset();
  session.refusals = 0;
}

void Partners::note_report(DeviceId peer, LocalNs now) {
  Session& session = sessions_[peer];
  (session.answers(now) ? session.ranged_at : session.claimed_at) = now;
}

void Partners::forget_old(LocalNs now) {
  // A time in the future is from before a step of the oscillator.
  std::erase_if(sessions_, [&](const auto& entry) {
    const Session& session = entry.second;
    const LocalNs age_ns = now - std::max({session.asked_at, session.ranged_at, session.claimed_at});
    return age_ns > kMemoryNs || age_ns < -kNsPerSecond;
  });
}

}  // namespace canopy::relative_nav
