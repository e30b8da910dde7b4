#include "timing/pilot_lock.h"

#include "timing/bit_sync.h"

namespace canopy::device {
namespace {

// The test is tuned to the pooled strength that the pilots have lately had, within these, so that a strong
// lock ends in the first epoch without them and a weak one lasts through noise.
constexpr double kSoughtSigmas = 3;
constexpr double kLeastHeldSigmas = 1.5;
constexpr double kMostHeldSigmas = 8;
constexpr double kMostScore = 25;
constexpr double kPromisingScore = 4;

constexpr float kSearchMemory = 0.85F;  // for each epoch
// A device at 10 to 13 dB-Hz can need this many by itself.
constexpr int kEagerSearches = 36;
constexpr int kSearchEvery = 8;
// Assistance is usually within its limit.
constexpr double kUnlikelyPenalty = 4;
constexpr double kPinningRatio = 6;
constexpr double kGalileoAlone = 10;
constexpr double kUnlimited = 1e9;
// One device's search is certain at these: by all pilots among 800 times, and by those that rule out
// Galileo's eight other periods. Some of the evidence must be of this epoch, as the time may have stepped.
// The last epoch and the sum of all are each tested, so each gets half of the risk.
constexpr double kCertainPinning = kCertainEvidence + std::numbers::ln2;
constexpr double kCertainSearch = kCertainPinning + 4;
constexpr double kLeastFreshShare = 0.05;

// `search` is the part of the evidence that is of this epoch.
PilotLock::Proposal best_time(const PilotEvidence& evidence, const PilotEvidence& search,
                              const TimeRange& likely, std::complex<double> bit_edge) {
  const auto weight = [&](int ms) {
    // Off its frequency, Galileo's short code fits wrong times well. BeiDou must then bear it out.
    const double most = evidence.has_pinning()
                            ? kPinningRatio * evidence.pinning_log_likelihood(ms) + kGalileoAlone
                            : kUnlimited;
    return std::min(evidence.log_likelihood(ms), most) -
           (likely.holds(ms * 1e-3, 1e-3) ? 0 : kUnlikelyPenalty);
  };
  TimeScores posterior;
  // Galileo alone cannot choose between its periods, so it keeps to the nearest.
  const int reach_ms = evidence.has_pinning() ? kTimeReachMs : kGalileoPeriodMs / 2;
  for (int ms = -kTimeReachMs; ms <= kTimeReachMs; ++ms)
    posterior.add(ms, std::abs(ms) <= reach_ms ? weight(ms) + edge_prior(bit_edge, ms) : -kUnlimited);
  const int ms = posterior.best(1).error_ms;
  const double total = evidence.log_likelihood(ms);
  return {{ms, std::max(weight(ms), 0.0)},
          total > kCertainSearch && evidence.pinning_log_likelihood(ms) > kCertainPinning &&
              search.log_likelihood(ms) > kLeastFreshShare * total,
          // Half of what the search saw, which has nothing to take off for other devices.
          std::sqrt(2 * std::max(search.pinning_log_likelihood(ms), 0.0)) / 2};
}

}  // namespace

void PilotLock::Test::update(double sigmas) {
  const double expected =
      locked ? std::clamp(recent_sigmas / 2, kLeastHeldSigmas, kMostHeldSigmas) : kSoughtSigmas;
  score = std::clamp(score + expected * (sigmas - expected / 2), 0.0, kMostScore);
  fresh_score = std::clamp(fresh_score + expected * (sigmas - expected / 2), 0.0, kMostScore);
  locked = score > (locked ? kMostScore - kCertainEvidence : kCertainEvidence);
  recent_sigmas = locked ? (recent_sigmas + sigmas) / 2 : 0;
}

bool PilotLock::is_locked() const { return std::ranges::any_of(tests_, &Test::locked); }

bool PilotLock::is_pinned() const {
  return std::ranges::any_of(gnss::kSystems, [&](gnss::System system) {
    return pins_time(system) && tests_[gnss::index_of(system)].locked;
  });
}

bool PilotLock::is_promising() const {
  return std::ranges::any_of(tests_, [](const Test& test) { return test.score > kPromisingScore; });
}

bool PilotLock::shows(const TimeVote& vote) { return std::ranges::max(vote.pilot_sigmas) > kSoughtSigmas; }

bool PilotLock::is_search_due() const {
  return searched_epochs_ < kEagerSearches || searched_epochs_ % kSearchEvery == 0;
}

PilotLock::Event PilotLock::test(const TimeVote& own, PeerVotes peers) {
  const bool was_locked = is_locked();
  const bool was_pinned = is_pinned();
  Event event = Event::kNone;
  for (const gnss::System system : gnss::kSystems) {
    if (!gnss::signal_of(system).has_pilot()) continue;
    Test& test = tests_[gnss::index_of(system)];
    const double sigmas = pool_pilot_sigmas(own, peers, system);
    test.update(sigmas);
    if (test.locked && test.fresh_score > kCertainEvidence && sigmas > kSoughtSigmas)
      event = std::max(event, pins_time(system) ? Event::kShown : Event::kShownInPeriod);
  }
  return (was_locked && !is_locked()) || (was_pinned && !is_pinned()) ? Event::kLost : event;
}

PilotLock::Proposal PilotLock::propose(const PilotEvidence& search, const TimeRange& likely,
                                       std::complex<double> bit_edge) {
  ++searched_epochs_;
  if (search.empty()) return {};
  evidence_.add(search, kSearchMemory);
  // A find's first window may lie beside the pilots, and then only dilutes the next.
  const Proposal latest = best_time(search, search, likely, bit_edge);
  return latest.is_certain ? latest : best_time(evidence_, search, likely, bit_edge);
}

void PilotLock::pin(double sigmas) {
  for (const gnss::System system : gnss::kSystems) {
    if (pins_time(system))
      tests_[gnss::index_of(system)] = {kMostScore, kMostScore, std::max(sigmas, kSoughtSigmas), true};
  }
  forget_search();
}

void PilotLock::question() {
  for (Test& test : tests_) test.fresh_score = 0;
}

void PilotLock::forget_search() {
  evidence_ = {};
  searched_epochs_ = 0;
}

void PilotLock::shift(std::int64_t ms) {
  evidence_.shift(ms);
  tests_ = {};
}

}  // namespace canopy::device
