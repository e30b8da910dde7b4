#include "timing/own_time.h"

#include "timing/bit_sync.h"

namespace canopy::device {

std::optional<int> certain_error_ms(const TimeScores& subframe_tally) {
  // All devices see the same bits, so a wrong time that they happen to fit gathers votes in proportion too.
  constexpr double kRunnerUpFactor = 1.5;
  const TimeScores::Best best = subframe_tally.best(kSubframeResolutionMs);
  if (best.score - kRunnerUpFactor * best.runner_up < kCertainEvidence) return std::nullopt;
  return best.error_ms;
}

void add_subframes(const TimeVote& own, PeerVotes peers, TimeScores& tally) {
  constexpr int kSpreadMs = 7;
  add_proposals(own, peers, true, kSpreadMs, tally);
}

std::optional<OwnTime::Finding> OwnTime::observe(const TimeVote& vote, bool is_certain, const WordSync& words,
                                                 Epoch epoch) {
  if (pilots_.test(vote, {}) == PilotLock::Event::kShown) return Finding{0, kPilotDoubtS, epoch};
  if (is_certain) return Finding{vote.proposal.error_ms, kPilotDoubtS, epoch};
  if (vote.from_subframe) {
    add_subframes(vote, {}, subframe_tally_);
    if (const std::optional<int> error_ms = certain_error_ms(subframe_tally_)) {
      subframe_tally_.clear();
      return Finding{*error_ms, kSubframeDoubtS, BitSync::subframe_evidence_from(epoch)};
    }
  }
  if (words.error_ms) return Finding{*words.error_ms, kSubframeDoubtS, epoch, false};
  return std::nullopt;
}

void OwnTime::establish(double within_s, Epoch evidence_from) {
  belief_.establish(within_s, evidence_from);
  shown_in_ = evidence_from;
}

void OwnTime::add_step(double step_s, Epoch epoch, double jitter_s) {
  pilots_.question();
  subframe_tally_.clear();
  belief_.add_step(step_s, epoch, jitter_s);
}

void OwnTime::shift(double seconds) {
  belief_.shift(seconds);
  const std::int64_t ms = std::llround(seconds * 1e3);
  if (ms == 0) return;
  pilots_.shift(ms);
  subframe_tally_.shift(ms);
}

bool contradicts(PeerVotes peers, const OwnTime::Finding& own) {
  // Radios that count from elsewhere each have an offset of their own, so the peers need not agree.
  std::ptrdiff_t lead = 0;
  for (const PeerTime& peer : peers.votes) {
    if (peer.vote.status != TimeStatus::kConfirmed) continue;
    const double apart_s = std::abs(static_cast<double>(peer.ahead_ms - own.error_ms)) * 1e-3;
    lead += apart_s > own.within_s + kConfirmedDoubtS ? 1 : -1;
  }
  if (lead > 0) return true;
  const std::optional<std::int64_t> ahead_ms = confirmed_peers_ahead_ms(peers);
  if (!ahead_ms || *ahead_ms == own.error_ms) return false;
  // Peers whose pilots show have the time exactly.
  constexpr double kShownSigmas = 5;
  std::vector<PeerTime> there(peers.votes.begin(), peers.votes.end());
  for (PeerTime& peer : there) peer.ahead_ms -= *ahead_ms;
  return std::abs(static_cast<double>(*ahead_ms - own.error_ms)) * 1e-3 > own.within_s &&
         pool_pilot_sigmas({}, {there, peers.neighbours}, gnss::System::kBeidou) > kShownSigmas;
}

}  // namespace canopy::device
