#include "timing/stamp_offset.h"

#include <map>

#include "base/invariant.h"

namespace canopy::device {
namespace {

// Within so wide a range, no output is sure to come after its window and before its deadline. The device
// first gives its own signal the time for one subframe.
constexpr double kVagueS = 0.2;
constexpr int kWaitEpochs = 8;
// The host takes the drift of the oscillator since then off the deadline, so older evidence would cost more
// than the assistance does.
constexpr Epoch kOwnLastsEpochs = 60;
// A clock that may be further off than this names no epoch.
constexpr double kMostOffsetS = 0.6;
// The quickest result of a sound radio comes within this, even if the device reads it a step later.
constexpr double kOrdinaryWaitS = 0.2;
// A device answers this long after its window, at the earliest.
constexpr double kAnswersAfterS = 0.15;
// Two subframes, and then long enough for a cold start.
constexpr int kMostDoubtedEpochs = 14;
constexpr int kBanEpochs = 40;
// Longer than a fade after which the own lock goes on.
constexpr int kDeafEpochs = 4;

// What the own signal has lately shown, if that is good enough for a fix.
std::optional<TimeRange> own_range(const TimeSolver& time) {
  const OwnTime& own = time.own();
  const bool is_recent = time.shown_in() - own.shown_in() <= kOwnLastsEpochs;
  const bool is_sharp = own.range().value_or(TimeRange{1, 1}).limit_s() <= TimeBelief::kMostFixDoubtS;
  return is_recent && is_sharp ? own.range() : std::nullopt;
}

// The value that holds for most of the weight.
double weighted_median(const std::map<double, double>& weights) {
  double rest = 0;
  for (const auto& [value, weight] : weights) rest += weight / 2;
  for (const auto& [value, weight] : weights) {
    rest -= weight;
    if (rest < 0) return value;
  }
  return 0;
}

}  // namespace

void StampOffset::note_move(std::optional<double> seconds) {
  if (seconds) return slices_.shift(*seconds);
  slices_ = {};
}

void StampOffset::observe(const Grid& own, const Sky& sky, const TimeSolver& time, const Assisted& assisted) {
  if (time.is_known() && !place_by_evidence(time, assisted)) slices_.observe(own, sky);
}

// Each end is the one that holds for most of the signal among the peers that have confirmed this time. The
// others may have it from the same source without knowing that end yet, so they can only widen it.
void StampOffset::hear(PeerVotes peers, std::int64_t moved_ms) {
  const auto agrees = [&](const PeerTime& peer) {
    return std::abs(static_cast<double>(peer.ahead_ms - moved_ms)) * 1e-3 <= kConfirmedDoubtS;
  };
  const auto confirms = [&](const PeerTime& peer) {
    return agrees(peer) && peer.vote.status == TimeStatus::kConfirmed;
  };
  const bool is_confirmed = std::ranges::any_of(peers.votes, confirms);
  std::map<double, double> leads;
  std::map<double, double> lags;
  for (const PeerTime& peer : peers.votes) {
    if (is_confirmed ? !confirms(peer) : !agrees(peer)) continue;
    const double weight = std::max(peer.signal_sigmas, 1.0);
    leads[-peer.vote.stamps.least_s] += weight;
    lags[peer.vote.stamps.most_s] += weight;
  }
  if (lags.empty()) return;
  const TimeRange heard{-weighted_median(leads), weighted_median(lags)};
  peers_ = is_confirmed ? heard : peers_.hull(heard);
  CANOPY_INVARIANT(peers_.least_s <= peers_.most_s);
}

TimeRange StampOffset::vote(const TimeSolver& time, const Assisted& assisted, bool gives_clocks) const {
  const auto offset = own_.offset();
  // Only the peers have seen this radio's timestamps. A live one does not wait to learn that it has any.
  if (!offset && (gives_clocks || assisted.covers_present || assisted.sample_delay_s > 0)) return kAnyTime;
  const TimeRange own = offset ? TimeRange{offset->least_s, offset->most_s} : TimeRange{};
  return time.rests_on_peers() && !own_range(time) ? own.hull(peers_) : own;
}

// Whether the assistance allows the time, and the device could wait for the end of its window.
bool StampOffset::allows_time(const TimeRange& range, const Assisted& assisted) const {
  return range.most_s + kSubframeDoubtS >= assisted.range.least_s &&
         range.least_s - kSubframeDoubtS <= assisted.range.most_s &&
         peers_.most_s >= -kAnswersAfterS - kMostWaitS;
}

std::optional<StampOffset::Placement> StampOffset::place_by_requests(const TimeRange& range,
                                                                     const Assisted& assisted) const {
  const auto own = own_.offset();
  if (!own || peers_.most_s < -kAnswersAfterS - kMostWaitS) return std::nullopt;
  // The count stands still after a step back, so a request cannot show that the own timestamps are behind.
  double later_s = std::max(-own->least_s, 0.0) + peers_.most_s;
  // The requests' dates include the delay of the samples, which comes off the deadline anyway.
  later_s -= std::clamp(later_s, 0.0, assisted.sample_delay_s);
  double earlier_s = std::max(own->most_s - assisted.sample_delay_s, 0.0);
  if (std::isfinite(peers_.least_s)) {
    earlier_s -= std::min(peers_.least_s, 0.0);
  } else if (allows_time(range, assisted)) {
    earlier_s = std::max({earlier_s, range.least_s - assisted.range.least_s, -later_s});
  } else {
    return std::nullopt;
  }
  if (std::max(later_s, earlier_s) > kMostOffsetS) return std::nullopt;
  return Placement{.range = {range.least_s - earlier_s, range.most_s + later_s}, .asked_at = own->asked_at};
}

std::optional<StampOffset::Placement> StampOffset::place_by_evidence(const TimeSolver& time,
                                                                     const Assisted& assisted) const {
  if (!time.range()) return std::nullopt;
  const TimeRange range = time.range().value_or(TimeRange{});
  if (!time.rests_on_peers()) return Placement{range};
  const std::optional<Placement> placement = place_by_requests(range, assisted);
  const std::optional<TimeRange> shown = own_range(time);
  if (!shown) return placement;
  const bool is_better = !placement || (time.own().is_pinned() && may_be_offset()) ||
                         (peers_.most_s > 0 && shown->most_s < placement->range.most_s);
  return is_better ? Placement{.range = range.hull(*shown), .own_from = time.own().shown_in()} : placement;
}

std::optional<StampOffset::Placement> StampOffset::place(const TimeSolver& time,
                                                         const Assisted& assisted) const {
  const std::optional<Placement> placement = place_by_evidence(time, assisted);
  if (!time.range() || placement) return placement;
  const TimeRange range = time.range().value_or(TimeRange{});
  // The assistance and the timestamps would both have to be wrong, and by as much.
  const bool waits = assisted.range.most_s - assisted.range.least_s > kVagueS && waited_epochs_ < kWaitEpochs;
  if (!allows_time(range, assisted) || waits) return std::nullopt;
  // A stated delay comes off the deadline anyway.
  const double counted_s = assisted.covers_present ? assisted.sample_delay_s : 0;
  Placement allowed{{assisted.range.least_s, assisted.range.most_s - counted_s}};
  // An assistance that is wrong by as much would hide timestamps that are behind, so it does not narrow the
  // peers' limit. But a radio that echoes no requests can only go by the arrival of its results.
  if (std::isfinite(peers_.most_s) && (std::isfinite(peers_.least_s) || peers_.most_s > kOrdinaryWaitS))
    allowed.range.most_s = std::max(allowed.range.most_s, range.most_s + peers_.most_s);
  if (const auto& limit = slices_.limit()) {
    allowed.range.least_s = std::max(allowed.range.least_s, limit->range.least_s);
    if (limit->range.most_s < allowed.range.most_s) {
      allowed.range.most_s = limit->range.most_s;
      allowed.own_from = limit->from;
    }
  }
  allowed.range = range.hull(allowed.range);
  return allowed;
}

// A device that has had the time by its own signal, and has lost it, can get it only from its peers. It is
// then as one that never had a signal, whose requests place the deadline. A signal that returns shows the
// offset again.
void StampOffset::forgive_if_deaf(const TimeSolver& time) {
  if (!is_shown_ && !has_slipped_) {
    deaf_epochs_.reset();
  } else if (time.is_known()) {
    deaf_epochs_ = 0;
  } else if (deaf_epochs_ && ++*deaf_epochs_ >= kDeafEpochs) {
    is_shown_ = has_slipped_ = false;
  }
}

bool StampOffset::close(const TimeSolver& time, const Assisted& assisted, bool follows_peers) {
  if (banned_epochs_ > 0 && !time.is_known()) --banned_epochs_;
  forgive_if_deaf(time);
  const bool is_placed = place_by_evidence(time, assisted).has_value();
  // A device that has begun to answer does not stop to wait.
  if (time.range()) waited_epochs_ = is_placed ? kWaitEpochs : std::min(waited_epochs_ + 1, kWaitEpochs);
  const bool is_doubted = !is_placed && (follows_peers || time.range()) &&
                          !allows_time(time.range().value_or(TimeRange{}), assisted) && may_be_offset() &&
                          !is_refuted();
  // A clock that shows no signal is dropped and taken up again by turns, so only a time ends the count.
  doubted_epochs_ = place(time, assisted) ? 0 : doubted_epochs_ + (is_doubted ? 1 : 0);
  if (doubted_epochs_ < kMostDoubtedEpochs) return false;
  ban();
  return true;
}

void StampOffset::ban() {
  doubted_epochs_ = 0;
  banned_epochs_ = kBanEpochs;
}

}  // namespace canopy::device
