#include "timing/time_solver.h"

#include <utility>

#include "timing/time_poll.h"

namespace canopy::device {
namespace {

// Evidence is in natural logarithms of likelihood ratios. 20 is odds of 2e-9, and a wrong time must also
// escape the protection level's own test of the time before it can do harm.
constexpr double kCertain = 20;

// Pilots. The test is tuned to the pooled strength that they have lately had, so that a strong lock ends in
// the first epoch without them, and a weak one lasts through noise.
constexpr double kLeastPilotSigmas = 3;
constexpr double kLeastHeldSigmas = 1.5;
constexpr double kMostPilotSigmas = 8;
constexpr double kMostLockScore = 25;
constexpr double kPilotDoubtS = 1e-5;  // far more than the code leaves
constexpr float kPilotMemory = 0.85F;  // of the search, for each epoch
// One device's search is certain at these: by all pilots among 800 times, and by those that rule out
// Galileo's eight other periods. Some of the evidence must be of this epoch, as the time may have stepped.
constexpr double kCertainSearch = kCertain + 4;
constexpr double kCertainPinning = 11;
constexpr double kLeastFreshShare = 0.05;
// A move to the pilots' likeliest time is only a trial. Noise alone gives the best of all times about 5.
constexpr double kPilotNoiseWeight = 4;
constexpr double kPilotLead = 4;
// Assistance is usually within its limit.
constexpr double kAssistedPrior = 4;
// Pilots that stay away are searched for only now and then.
constexpr int kEagerSearches = 12;
constexpr int kSearchEvery = 8;

// A subframe places the time within a bit, and the pooled bit edge then does better.
constexpr double kSubframeDoubtS = 0.012;
constexpr int kSubframeSpreadMs = 7;
constexpr double kRunnerUpFactor = 1.5;
constexpr double kMostEdgeSigmaMs = 3;
constexpr double kLeastEdgeMoveMs = 0.6;
// Devices pool only if their windows are within 45 ms, so a cluster without the time keeps to one guess.
constexpr std::int64_t kMostApartMs = 9;

// A peer has seen its own assistance, and ranging has shown any step, this long after a doubt began.
constexpr Epoch kPeerDelayEpochs = 2;

// The satellites' motion moves a time that is unknown, and puts one that is known in doubt, at these.
constexpr double kLeastMotionMoveS = 0.1;
constexpr double kMotionMoveSigmas = 2.5;
constexpr double kMotionDoubtSigmas = 5;
constexpr double kMostMotionBiasS = 0.2;

constexpr double seconds(std::int64_t ms) { return static_cast<double>(ms) * 1e-3; }

// Where the time lies if a step of the assistance may or may not have been the oscillator's.
TimeRange with_step(const TimeRange& range, double step_s) {
  return {range.least_s + std::min(step_s, 0.0), range.most_s + std::max(step_s, 0.0)};
}

}  // namespace

void TimeSolver::PilotLock::update(double sigmas) {
  const double expected =
      locked ? std::clamp(recent_sigmas / 2, kLeastHeldSigmas, kMostPilotSigmas) : kLeastPilotSigmas;
  score = std::clamp(score + expected * (sigmas - expected / 2), 0.0, kMostLockScore);
  locked = score > (locked ? kMostLockScore - kCertain : kCertain);
  recent_sigmas = locked ? (recent_sigmas + sigmas) / 2 : 0;
}

bool TimeSolver::is_exact() const { return std::ranges::any_of(locks_, &PilotLock::locked); }

bool TimeSolver::shows(gnss::System system) const {
  return !gnss::signal_of(system).has_pilot() || is_exact() ||
         std::ranges::max(vote_.pilot_sigmas) > kLeastPilotSigmas;
}

bool TimeSolver::is_pinned() const {
  return std::ranges::any_of(gnss::kSystems, [&](gnss::System system) {
    return pins_time(system) && locks_[gnss::index_of(system)].locked;
  });
}

int TimeSolver::pilot_search_reach_ms() const {
  if (is_pinned() || (is_exact() && is_known())) return 0;
  if (pilot_searches_ >= kEagerSearches && pilot_searches_ % kSearchEvery != 0) return 0;
  return range_ && is_known() ? static_cast<int>(range_->limit_s() * 1e3) + 1 : kTimeReachMs;
}

void TimeSolver::assist(const TimeRange& range, double hidden_step_s) {
  assisted_ = range;
  hidden_step_s_ = hidden_step_s;
}

std::int64_t TimeSolver::note_step(double step_s, Epoch epoch) {
  // A front end that keeps losing samples steps alike each second. To follow it keeps the bit edges.
  const bool repeats = last_step_ && epoch - last_step_->epoch <= kPeerDelayEpochs &&
                       std::abs(step_s - last_step_->seconds) < std::abs(step_s) / 4;
  last_step_ = {epoch, step_s};
  const std::int64_t followed_ms = repeats ? std::llround(step_s * 1e3) : 0;
  if (!repeats) forget_evidence();
  if (range_) {
    steps_.push_back({epoch, repeats ? -step_s : step_s});
    range_ = with_step(*range_, steps_.back().seconds);
  }
  return followed_ms;
}

double TimeSolver::pending_steps_s() const {
  double sum_s = 0;
  for (const Step& step : steps_) sum_s += step.seconds;
  return sum_s;
}

void TimeSolver::doubt(Epoch epoch) {
  if (!range_ || doubted_since_) return;
  doubted_since_ = epoch;
  forget_evidence();
}

void TimeSolver::forget_evidence() {
  bits_ = {};
  subframe_tally_.clear();
  pooled_edge_ = {};
  pilots_ = {};
  pilots_are_certain_ = false;
  pilot_searches_ = 0;
  motion_.reset();
}

void TimeSolver::widen(double seconds) {
  if (range_) range_ = {range_->least_s - seconds, range_->most_s + seconds};
}

void TimeSolver::shift(double seconds) {
  if (range_) range_ = {range_->least_s - seconds, range_->most_s - seconds};
  if (proposed_) proposed_ = {proposed_->least_s - seconds, proposed_->most_s - seconds};
  assisted_ = {assisted_.least_s - seconds, assisted_.most_s - seconds};
  const std::int64_t ms = std::llround(seconds * 1e3);
  if (ms == 0) return;
  bits_.shift(ms);
  subframe_tally_.shift(ms);
  pilots_.shift(ms);
  pooled_edge_ *= std::polar(1.0, -static_cast<double>(ms) * kEdgeRadPerMs);
  locks_ = {};
  vote_ = {};
  words_ = {};
  pilots_are_certain_ = false;
  if (motion_) motion_->error_s -= seconds;
  motion_baseline_s_.reset();
}

std::int64_t TimeSolver::move(std::int64_t ms) {
  shift(seconds(ms));
  return ms;
}

// The evidence says nothing of steps that came while it was gathered, or later.
void TimeSolver::establish(double within_s, Epoch evidence_from, bool by_signal) {
  std::erase_if(steps_, [&](const Step& step) { return step.epoch < evidence_from; });
  range_ = {-within_s, within_s};
  for (const Step& step : steps_) range_ = with_step(*range_, step.seconds);
  doubted_since_.reset();
  by_signal_ = by_signal;
  motion_baseline_s_.reset();
}

TimeVote TimeSolver::observe(std::span<const Track> tracks, const Grid& grid, const PilotEvidence& search) {
  voted_at_ = grid.reference.epoch;
  vote_ = {};
  pilots_are_certain_ = false;
  if (range_ && !is_known()) vote_.status = TimeStatus::kDoubted;
  if (is_known() && by_signal_) vote_.status = steps_.empty() ? TimeStatus::kConfirmed : TimeStatus::kDoubted;
  for (const gnss::System system : gnss::kSystems) {
    if (gnss::signal_of(system).has_pilot())
      vote_.pilot_sigmas[gnss::index_of(system)] = pilot_sigmas(tracks, system);
  }
  if (is_pinned()) return vote_;

  ++pilot_searches_;
  if (!search.empty()) {
    pilots_.add(search, kPilotMemory);
    vote_.proposal = propose_from_pilots();
    const int ms = vote_.proposal.error_ms;
    pilots_are_certain_ = pilots_.log_likelihood(ms) > kCertainSearch &&
                          pilots_.pinning_log_likelihood(ms) > kCertainPinning &&
                          search.log_likelihood(ms) > kLeastFreshShare * pilots_.log_likelihood(ms);
  }
  bits_.observe(tracks, grid);
  vote_.bit_edge = bits_.bit_edge();
  words_ = find_words(tracks, voted_at_, std::arg(vote_.bit_edge) / kEdgeRadPerMs);
  // The pilots' proposal is the better one where it is certain.
  if (const auto subframe = bits_.subframe(voted_at_, pooled_edge_);
      subframe && !pilots_are_certain_ && (is_exact() || vote_.proposal.weight < kCertain)) {
    vote_.proposal = *subframe;
    vote_.from_subframe = true;
  }
  return vote_;
}

TimeProposal TimeSolver::propose_from_pilots() const {
  const TimeRange likely = range_ && is_known() ? *range_ : assisted_;
  const auto weight = [&](int ms) {
    const bool is_likely = seconds(ms + 1) >= likely.least_s && seconds(ms - 1) <= likely.most_s;
    return pilots_.log_likelihood(ms) - (is_likely ? 0 : kAssistedPrior);
  };
  TimeScores posterior;
  for (int ms = -kTimeReachMs; ms <= kTimeReachMs; ++ms)
    posterior.add(ms, weight(ms) + edge_prior(pooled_edge_, ms));
  const int error_ms = posterior.best(1).error_ms;
  return {error_ms, std::max(weight(error_ms), 0.0)};
}

std::int64_t TimeSolver::decide(std::span<const PeerTime> peers, Epoch epoch) {
  if (std::exchange(decided_at_, epoch) == epoch)
    return is_known() ? 0 : heed_peers(peers, epoch).value_or(0);
  if (voted_at_ != epoch) vote_ = {};
  check_pilots(peers, epoch);
  if (is_pinned()) return 0;
  if (pilots_are_certain_ && voted_at_ == epoch) return accept_pilots(epoch);
  pooled_edge_ = pool_bit_edge(vote_, peers);
  if (const auto ms = check_words(epoch)) return *ms;
  if (const auto ms = check_subframe(peers, epoch)) return *ms;
  if (const auto ms = heed_peers(peers, epoch)) return *ms;
  return refine(peers);
}

void TimeSolver::check_pilots(std::span<const PeerTime> peers, Epoch epoch) {
  const bool was_exact = is_exact();
  const bool was_pinned = is_pinned();
  bool shown = false;  // by this epoch alone
  for (const gnss::System system : gnss::kSystems) {
    if (!gnss::signal_of(system).has_pilot()) continue;
    PilotLock& lock = locks_[gnss::index_of(system)];
    const double sigmas = pool_pilot_sigmas(vote_, peers, system);
    lock.update(sigmas);
    // A short secondary code only sharpens a time that is known within its period.
    shown = shown || (lock.locked && sigmas > kLeastPilotSigmas && (pins_time(system) || is_known()));
  }
  if ((was_exact && !is_exact()) || (was_pinned && !is_pinned())) {
    doubt(epoch);
  } else if (shown) {
    establish(kPilotDoubtS, epoch, by_signal_ || is_pinned());
    pilots_ = {};
    pilot_searches_ = 0;
  }
}

std::int64_t TimeSolver::accept_pilots(Epoch epoch) {
  const std::int64_t ms = move(vote_.proposal.error_ms);
  establish(kPilotDoubtS, epoch, true);
  for (const gnss::System system : gnss::kSystems) {
    if (pins_time(system)) locks_[gnss::index_of(system)] = {kMostLockScore, kLeastPilotSigmas, true};
  }
  pilots_ = {};
  pilot_searches_ = 0;
  return ms;
}

std::optional<std::int64_t> TimeSolver::check_subframe(std::span<const PeerTime> peers, Epoch epoch) {
  if (!BitSync::ends_subframe_start(epoch)) return std::nullopt;
  add_proposals(vote_, peers, true, kSubframeSpreadMs, subframe_tally_);
  const TimeScores::Best best = subframe_tally_.best(kSubframeResolutionMs);
  // All devices see the same bits, so a wrong time that they happen to fit gathers votes in proportion too.
  if (best.score - kRunnerUpFactor * best.runner_up < kCertain) return std::nullopt;
  subframe_tally_.clear();

  // The scores mean nothing if the true time is out of their reach.
  if (motion_ && std::abs(motion_->error_s - seconds(best.error_ms)) >
                     kMotionDoubtSigmas * motion_->sigma_s + seconds(kTimeReachMs / 2))
    return std::nullopt;
  return accept_bits(best.error_ms, false, epoch);
}

std::optional<std::int64_t> TimeSolver::check_words(Epoch epoch) {
  const WordSync words = std::exchange(words_, {});
  if (voted_at_ != epoch) return std::nullopt;
  if (words.refutes) doubt(epoch);
  if (!words.error_ms) return std::nullopt;
  // The satellites' motion must agree with the words, and rule out their being a whole word off.
  const double apart_s = motion_ ? std::abs(motion_->error_s - seconds(*words.error_ms)) : 1;
  const bool is_alone = motion_ && apart_s < seconds(kWordMs / 4) &&
                        seconds(kWordMs) - apart_s > kMotionDoubtSigmas * motion_->sigma_s;
  return is_alone ? std::optional(accept_bits(*words.error_ms, true, epoch)) : std::nullopt;
}

// Bits establish a time that something else allows too. One that contradicts the oscillator shows a step, of
// which more may follow, or was fitted by chance: it widens the range, and later bits must find it again.
std::int64_t TimeSolver::accept_bits(int error_ms, bool are_words, Epoch epoch) {
  const std::int64_t ms = move(sharpened(error_ms));
  const auto allows = [](const TimeRange& range) {
    return range.least_s <= kSubframeDoubtS && range.most_s >= -kSubframeDoubtS;
  };
  if (range_ ? allows(*range_) : are_words || allows(assisted_) || (proposed_ && allows(*proposed_))) {
    establish(kSubframeDoubtS, are_words ? epoch : BitSync::subframe_evidence_from(epoch), true);
  } else if (range_) {
    range_ = {std::min(range_->least_s, -kSubframeDoubtS), std::max(range_->most_s, kSubframeDoubtS)};
    doubt(epoch);
  } else {
    proposed_ = TimeRange{};
  }
  return ms;
}

// The error nearest to `error_ms` that the pilots or the bit edge allow.
std::int64_t TimeSolver::sharpened(int error_ms) const {
  if (is_exact() && std::abs(error_ms) < kSubframeResolutionMs) return 0;
  if (edge_sigma_ms() > kMostEdgeSigmaMs) return error_ms;
  const double off_rad = std::remainder(std::arg(pooled_edge_) - error_ms * kEdgeRadPerMs, 2 * kPi);
  return error_ms + std::clamp<std::int64_t>(std::llround(off_rad / kEdgeRadPerMs), -hal::kMsPerQuarter,
                                             hal::kMsPerQuarter);
}

double TimeSolver::edge_sigma_ms() const {
  return 1 / (kEdgeRadPerMs * std::sqrt(std::abs(pooled_edge_) + 1e-9));
}

std::optional<std::int64_t> TimeSolver::heed_peers(std::span<const PeerTime> peers, Epoch epoch) {
  const std::optional<std::int64_t> ahead_ms = confirmed_peers_ahead_ms(peers);
  if (!ahead_ms) return std::nullopt;
  if (is_known()) {
    if (std::abs(seconds(*ahead_ms)) > kSubframeDoubtS && !is_exact()) doubt(epoch);
    return std::nullopt;
  }
  // Peers who share a step may not have seen it yet.
  const Epoch unsure_at = std::max(doubted_since_.value_or(0), steps_.empty() ? 0 : steps_.back().epoch);
  move(*ahead_ms);
  if (epoch >= unsure_at + kPeerDelayEpochs) establish(kSubframeDoubtS + hidden_step_s_, epoch, false);
  return ahead_ms;
}

// Moves to the best guess, which establishes nothing.
std::int64_t TimeSolver::refine(std::span<const PeerTime> peers) {
  TimeScores tally;
  add_proposals(vote_, peers, false, 0, tally);
  const TimeScores::Best best = tally.best(1);
  const bool leads = best.score > std::max(best.runner_up, kPilotNoiseWeight) + kPilotLead;
  if (leads && !(is_known() && is_exact())) return move(best.error_ms);
  if (is_exact() ||
      std::ranges::any_of(locks_, [](const PilotLock& lock) { return lock.score > kPilotLead; }))
    return 0;
  if (const std::int64_t ms = median_ahead_ms(peers); !is_known() && std::abs(ms) > kMostApartMs)
    return move(ms);
  const double edge_ms = std::arg(pooled_edge_) / kEdgeRadPerMs;
  const double sigma_ms = edge_sigma_ms();
  // Peers whom their pilots pin give no bit edge.
  if (sigma_ms > kMostEdgeSigmaMs) return is_known() ? move(confirmed_peers_ahead_ms(peers).value_or(0)) : 0;
  if (std::abs(edge_ms) <= std::max(kLeastEdgeMoveMs, sigma_ms)) return 0;
  // The edge corrects the time within its range, and so leaves that range as wide as it was.
  const std::optional<TimeRange> range = range_;
  const bool was_known = is_known();
  const std::int64_t ms = move(std::llround(edge_ms));
  if (was_known && std::abs(ms) <= 1) range_ = range;
  return ms;
}

std::int64_t TimeSolver::observe_motion(const CoarseTime& coarse, Epoch epoch) {
  motion_ = coarse;
  if (is_pinned()) return 0;
  const double doubt_s = kMotionDoubtSigmas * coarse.sigma_s;
  // A step of the assistance that the satellites did not follow was not the oscillator's.
  const double steps_s = pending_steps_s();
  if (!steps_.empty() && steps_.back().epoch < epoch && !doubted_since_ && range_ &&
      std::abs(coarse.error_s) < doubt_s / 2 && std::abs(steps_s) > kTimeReachMs * 1e-3 + 2 * doubt_s) {
    range_ = {range_->least_s - std::min(steps_s, 0.0), range_->most_s - std::max(steps_s, 0.0)};
    steps_.clear();
  }
  if (is_known()) {
    // Echoes and reflections bias the estimate, so what it was when the time was established is allowed for.
    motion_baseline_s_ =
        motion_baseline_s_.value_or(std::clamp(coarse.error_s, -kMostMotionBiasS, kMostMotionBiasS));
    if (std::min(std::abs(coarse.error_s), std::abs(coarse.error_s - *motion_baseline_s_)) > doubt_s)
      doubt(epoch);
    return 0;
  }
  if (std::abs(coarse.error_s) <= std::max(kLeastMotionMoveS, kMotionMoveSigmas * coarse.sigma_s)) return 0;
  // By whole periods of Galileo's secondary code, which keeps its pilots and the bit edges.
  const int period_ms = gnss::signal_of(gnss::System::kGalileo).tiered_period_ms();
  return move(std::llround(coarse.error_s * 1e3 / period_ms) * period_ms);
}

}  // namespace canopy::device
