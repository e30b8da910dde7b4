#include "timing/time_solver.h"

#include <utility>

#include "timing/timestamp_check.h"

namespace canopy::device {
namespace {

// A move to the pilots' likeliest time is only a trial. Noise alone gives the best of all times about 4.
constexpr double kPilotNoiseWeight = 4;
constexpr double kPilotLead = 4;
// A device without peers' votes gains little by the move, and a wrong one costs it epochs.
constexpr double kLonePilotLead = 7;
constexpr double kMostSearchOffsetHz = 12;
// Beyond this, a pilot's products turn as those of a nearer frequency do.
constexpr double kMostShownOffsetHz = 25;

// While a reference is pulled in, its bit edge can be half a bit off. The edge limits the time only once the
// clock and the carrier have held still for this long.
constexpr int kSteadyEpochs = 8;
// Devices pool only if their windows are within 45 ms, so a cluster without the time keeps to one guess.
constexpr std::int64_t kMostApartMs = 9;

// About 20 dB-Hz, at which one subframe or two are enough.
constexpr double kAloneSigmas = 30;

// A peer has seen its own assistance, and ranging has shown any step, this long after a doubt began.
constexpr Epoch kPeerDelayEpochs = 2;

// The satellites' motion moves a time that is unknown, and puts one that is known in doubt, at these.
constexpr double kLeastMotionMoveS = 0.1;
constexpr double kMotionMoveSigmas = 2.5;
constexpr double kMostMotionBiasS = 0.2;
constexpr int kMostUnreachedEpochs = 12;

constexpr double seconds(std::int64_t ms) { return static_cast<double>(ms) * 1e-3; }

}  // namespace

double TimeSolver::limit_s() const {
  const double limit_s = range().value_or(TimeRange{}).limit_s();
  const bool is_steady = !belief_.has_open_step() && steady_epochs_ >= kSteadyEpochs;
  const double shown_s = is_steady ? tallies_.edge.narrowed(limit_s) : limit_s;
  // Without pilots, a step that the assistance hides lasts unseen until the next subframe, so it is not rare
  // beside a reflection. A solution allows for over twice its limit, so the larger of the two covers their
  // sum.
  return is_exact() ? shown_s : std::max(shown_s, hidden_step_s_);
}

int TimeSolver::pilot_search_reach_ms() const {
  if (!pilots_.is_search_due()) return 0;
  if (checks_stamps()) return kTimeReachMs;
  if (!misses_pilots_ && (pilots_.is_pinned() || (is_exact() && is_known()))) return 0;
  return is_known() ? static_cast<int>(range().value_or(TimeRange{}).limit_s() * 1e3) + 1 : kTimeReachMs;
}

bool TimeSolver::needs_count() const {
  return !range() || range().value_or(TimeRange{}).limit_s() >= seconds(kSubframeMs - 2 * kTimeReachMs);
}

void TimeSolver::assist(const TimeRange& range, double hidden_step_s) {
  assisted_ = range;
  hidden_step_s_ = hidden_step_s;
}

std::int64_t TimeSolver::note_step(double step_s, Epoch epoch, double fell_behind_s) {
  // A front end that keeps losing samples steps alike each second, and to follow it keeps the bit edges. A
  // wall clock can step alike too, and to follow that would lose the signal. Only a loss shows on the host's
  // steady clock.
  const auto [last_epoch, last_s] = std::exchange(last_step_, {epoch, step_s});
  const bool repeats = epoch - last_epoch <= kPeerDelayEpochs && std::abs(step_s - last_s) < step_s / 4;
  if (!repeats || fell_behind_s < step_s / 2) {
    begin_generation();
    add_step(step_s, epoch, assisted_.most_s - assisted_.least_s);
    return 0;
  }
  // The clock follows by whole milliseconds. The range covers both the rest of the step and no step at all.
  const std::int64_t followed_ms = std::llround(step_s * 1e3);
  add_step(step_s - seconds(followed_ms), epoch, 0);
  add_step(-seconds(followed_ms), epoch, 0);
  return followed_ms;
}

// The subframe under way is kept, or jittery assistance would never let one finish. The range covers its
// step.
void TimeSolver::begin_generation() {
  tallies_ = {};
  seen_.bits.forget_edge();
  pilots_.forget_search();
}

// A verdict that was about to be reached must rest on later signal.
void TimeSolver::question() {
  pilots_.question();
  pages_ = {};
  seen_.awaits_motion.reset();
}

void TimeSolver::note_break(double step_s, Epoch epoch) {
  begin_generation();
  add_step(step_s, epoch, 0);
  broken_at_ = epoch;
}

void TimeSolver::add_step(double step_s, Epoch epoch, double jitter_s) {
  question();
  if (seen_.motion) seen_.motion->range.reset();
  belief_.add_step(step_s, epoch, jitter_s);
  own_time_.add_step(step_s, epoch, jitter_s);
}

void TimeSolver::widen(double seconds) {
  belief_.widen(seconds);
  own_time_.widen(seconds);
}

void TimeSolver::doubt(Epoch epoch) {
  if (range() && !belief_.is_doubted()) forget_evidence();
  question();
  belief_.doubt(epoch);
}

void TimeSolver::forget_evidence() {
  begin_generation();
  seen_ = {};
  pages_ = {};
  own_.proposal_is_certain = false;
}

void TimeSolver::shift(double seconds) {
  belief_.shift(seconds);
  own_time_.shift(seconds);
  last_step_.first = renamed(last_step_.first, seconds);
  if (slipped_at_) slipped_at_ = renamed(*slipped_at_, seconds);
  if (broken_at_) broken_at_ = renamed(*broken_at_, seconds);
  if (tallies_.proposed) tallies_.proposed = tallies_.proposed->shifted(seconds);
  assisted_ = assisted_.shifted(seconds);
  const std::int64_t ms = std::llround(seconds * 1e3);
  if (ms == 0) return;
  if (std::abs(ms) > 1) steady_epochs_ = 0;
  seen_.tries_pilots_time = false;
  seen_.bits.shift(ms);
  tallies_.subframes.shift(ms);
  pilots_.shift(ms);
  pages_.shift(ms);
  tallies_.edge.shift(ms);
  own_ = {};
  if (!TimeScores::reaches(ms)) {
    tallies_.count = {};
    tallies_.sky = {};
  }
  seen_.awaits_motion.reset();
  if (seen_.motion) seen_.motion->error_s -= seconds;
  if (seen_.motion && seen_.motion->range) seen_.motion->range = seen_.motion->range->shifted(seconds);
  motion_baseline_s_.reset();
}

std::int64_t TimeSolver::move(std::int64_t ms) {
  shift(seconds(ms));
  return ms;
}

void TimeSolver::establish(double within_s, Epoch evidence_from, bool by_signal) {
  belief_.establish(within_s, evidence_from);
  shown_in_ = evidence_from;
  rests_on_peers_ = unheard_epochs_ < kPeersLastEpochs;
  if (!rests_on_peers_) own_time_.establish(within_s, evidence_from);
  by_signal_ = by_signal;
  motion_baseline_s_.reset();
}

TimeVote TimeSolver::observe(std::span<const BlockSeries> tracks, const Grid& grid,
                             const PilotEvidence& search, CountReading count) {
  own_ = {grid.reference.epoch};
  TimeVote& vote = own_.vote;
  if (range() && !is_known()) vote.status = TimeStatus::kDoubted;
  // Peers take a confirmed time to be as good as a subframe makes it. A clock that has been moved since may
  // still be near enough for this device's own fixes.
  const bool is_sharp =
      !belief_.has_open_step() && range().value_or(TimeRange{}).limit_s() <= kConfirmedDoubtS;
  if (is_known() && by_signal_) vote.status = is_sharp ? TimeStatus::kConfirmed : TimeStatus::kDoubted;
  for (const gnss::System system : gnss::kSystems) {
    if (gnss::signal_of(system).has_pilot())
      vote.pilot_sigmas[gnss::index_of(system)] = pilot_sigmas(tracks, system);
  }
  seen_.reads_alone = prompt_sigmas(grid) > kAloneSigmas;
  seen_.strong_epochs += seen_.reads_alone ? 1 : 0;
  if (is_settled() && !checks_stamps()) return for_peers(vote);
  const TimeVote settled = vote;

  // Off their frequency, strong pilots fit wrong times.
  const double offset_hz = std::abs(common_offset_hz(gps_tracks(tracks)).value_or(0));
  const bool is_tuned = offset_hz < kMostSearchOffsetHz;
  own_.has_pilots_frequency = search.is_at_own_frequency && offset_hz < kMostShownOffsetHz;
  steady_epochs_ = is_tuned ? std::min(steady_epochs_ + 1, kSteadyEpochs) : 0;
  const PilotLock::Proposal found = pilots_.propose(
      is_tuned || own_.has_pilots_frequency ? search : PilotEvidence{},
      is_known() && !checks_stamps() ? range().value_or(assisted_) : assisted_, tallies_.edge.evidence());
  vote.proposal = found.proposal;
  own_.proposal_is_certain = found.is_certain;
  own_.pilot_sigmas = found.sigmas;
  tallies_.sky.observe(grid);
  seen_.bits.observe(tracks, grid, needs_count());
  vote.bit_edge = seen_.bits.bit_edge();
  own_.words = find_words(tracks, own_.epoch, std::arg(vote.bit_edge) / kEdgeRadPerMs);
  own_.count = std::move(count);
  if (!own_.count.empty() && !is_alone_within(kSubframeMs, 0)) vote.count = own_.count.at(0);
  // A clear proposal of the pilots is the better one, until the clock has moved there.
  const bool pilots_lead = found.is_certain || (found.proposal.error_ms != 0 && !is_exact() &&
                                                found.proposal.weight >= kCertainEvidence);
  if (const auto subframe = seen_.bits.subframe(own_.epoch, tallies_.edge.evidence());
      subframe && !pilots_lead) {
    vote.proposal = *subframe;
    vote.from_subframe = true;
  }
  return for_peers(is_settled() ? settled : vote);
}

// Peers would read signal from before a step through timestamps from after it, and know of no step.
TimeVote TimeSolver::for_peers(TimeVote vote) const {
  if (vote.from_subframe && slipped_at_ >= BitSync::subframe_evidence_from(own_.epoch)) {
    vote.proposal = {};
    vote.from_subframe = false;
  }
  if (slipped_at_ >= own_.epoch) vote.pilot_sigmas = {};
  return vote;
}

void TimeSolver::observe_data(const DataEvidence& data, const Grid& grid) {
  pages_.observe(data.pages, grid);
  own_.ephemeris_error_ms = data.ephemeris_error_ms;
}

std::int64_t TimeSolver::decide(PeerVotes peers, Epoch epoch) {
  // A stale clock offset makes a step of this oscillator look like a fault of the assistance.
  std::vector<PeerTime> fresh;
  if (belief_.has_open_step()) {
    std::ranges::copy_if(peers.votes, std::back_inserter(fresh), &PeerTime::is_fresh);
    peers.votes = fresh;
  }
  // Offsets that came through others can also be a whole wrap of their 32 bits off.
  if (!is_known() && std::ranges::none_of(peers.votes, &PeerTime::is_fresh)) peers.votes = {};
  const PeerVotes all = peers;
  std::vector<PeerTime> heeded;
  std::ranges::remove_copy_if(all.votes, std::back_inserter(heeded),
                              [&](const PeerTime& peer) { return ignores_peer(seconds(peer.ahead_ms)); });
  peers.votes = heeded;
  refutes_stamps_ = false;
  if (!peers.votes.empty()) unheard_epochs_ = 0;
  if (std::exchange(decided_at_, epoch) == epoch)
    return is_known() ? 0 : heed_peers(peers, epoch).value_or(0);
  if (peers.votes.empty()) unheard_epochs_ = std::min(unheard_epochs_ + 1, kPeersLastEpochs);
  if (own_.epoch != epoch) own_ = {};
  const auto own = own_time_.observe(own_.vote, own_.proposal_is_certain, own_.words, epoch);
  if (own && questions_stamps_ && contradicts(all, *own)) {
    if (const auto ms = refute_stamps(*own, epoch)) return *ms;
    peers.votes = {};
  }
  const std::int64_t ms = weigh(peers, epoch);
  // Pilots from before a break say nothing of the time after it, and their lock would keep the search off.
  if (broken_at_ && epoch <= *broken_at_) pilots_.unlock();
  if (own && own->is_whole && range() && std::abs(seconds(own->error_ms - ms)) <= own->within_s)
    own_time_.establish(own->within_s + std::abs(seconds(own->error_ms - ms)), own->from);
  return ms;
}

std::optional<std::int64_t> TimeSolver::refute_stamps(const OwnTime::Finding& own, Epoch epoch) {
  refutes_stamps_ = true;
  unheard_epochs_ = kPeersLastEpochs;
  if (std::abs(seconds(own.error_ms)) <= own.within_s) return std::nullopt;
  // The clock is on the peers' time.
  pilots_.unlock();
  tallies_.subframes.clear();
  belief_.include(std::abs(seconds(own.error_ms)) + own.within_s);
  belief_.doubt(epoch);
  // Pilots and words show again at once, but a faint device has spent many subframes on its finding. As for a
  // lone device, those are enough if the assistance allows their answer.
  if (!own.is_whole || own_.proposal_is_certain) return std::nullopt;
  tallies_.edge = BitEdge(own_.vote.bit_edge);
  return assisted_.holds(seconds(own.error_ms), kSubframeDoubtS) ? accept_bits(own.error_ms, false, epoch)
                                                                 : move(sharpened(own.error_ms));
}

std::int64_t TimeSolver::weigh(PeerVotes peers, Epoch epoch) {
  if (const auto ms = check_pilots(peers, epoch)) return *ms;
  if (const auto ms = check_pages()) return *ms;
  tallies_.edge = BitEdge(pool_bit_edge(own_.vote, peers));
  if (const auto ms = check_words(epoch)) return *ms;
  if (const auto ms = check_subframe(peers, epoch)) return *ms;
  if (const auto ms = check_ephemeris(epoch)) return *ms;
  if (const auto ms = heed_peers(peers, epoch)) return *ms;
  return refine(peers);
}

std::optional<std::int64_t> TimeSolver::check_pilots(PeerVotes peers, Epoch epoch) {
  const PilotLock::Event event = pilots_.test(own_.vote, peers);
  misses_pilots_ = event == PilotLock::Event::kNone && belief_.has_open_step();
  // A tunnel counts too. The oscillator may step by a second in it, while a fault of the assistance hides
  // that.
  if (event == PilotLock::Event::kLost || (is_known() && !pilots_.is_pinned() && pages_.refutes(epoch)))
    doubt(epoch);
  const bool period_is_clear = is_galileo_period_clear(epoch);
  if (event == PilotLock::Event::kShown ||
      (event == PilotLock::Event::kShownInPeriod && (is_known() || period_is_clear))) {
    accept_pilots({PilotLock::shows(own_.vote) ? kPilotDoubtS : kPeersPilotDoubtS, epoch,
                   by_signal_ || pilots_.is_pinned() || period_is_clear},
                  peers);
    if (!checks_stamps()) pilots_.forget_search();
  }
  if (is_settled()) return 0;
  if (!own_.proposal_is_certain) return std::nullopt;
  const double sigmas = own_.pilot_sigmas;
  const std::int64_t ms = move(own_.vote.proposal.error_ms);
  accept_pilots({kPilotDoubtS, epoch, true}, ms == 0 ? peers : PeerVotes{});
  pilots_.pin(sigmas);
  return ms;
}

// The satellites' motion can rule out Galileo's other periods, if the assistance agrees. Where the pages
// start on the clock's second, it need only rule out the other seconds.
bool TimeSolver::is_galileo_period_clear(Epoch epoch) const {
  if (!seen_.motion || !seen_.motion->is_sound || !seen_.motion->range) return false;
  const double limit_s = seen_.motion->range->limit_s();
  return pages_.confirms(epoch) ? limit_s < seconds(kPageMs)
                                : assisted_.holds(0, 0) && limit_s < seconds(kGalileoPeriodMs);
}

// Moves to the period in which the pages start. The next epoch's signal must show the time there.
std::optional<std::int64_t> TimeSolver::check_pages() {
  if (is_known() || !is_exact()) return std::nullopt;
  const std::int64_t ms = pages_.error_ms(seen_.motion ? seen_.motion->error_s : 0).value_or(0);
  return ms % kPageMs != 0 ? std::optional(move(ms)) : std::nullopt;
}

// BeiDou's code repeats after 18 s, which is just how far GPS time is from UTC.
void TimeSolver::accept_pilots(const Evidence& evidence, PeerVotes peers) {
  const auto peers_agree = [&] {
    // A confirmed peer has ruled out the other periods itself. If it is the only one and lies, the assistance
    // would have to be wrong by the same period, and the sound devices' pilots show there by chance.
    const auto confirms = [](const PeerTime& peer) {
      return peer.vote.status == TimeStatus::kConfirmed && peer.ahead_ms == 0;
    };
    if (assisted_.limit_s() < seconds(kBeidouPeriodMs) / 2 && std::ranges::any_of(peers.votes, confirms))
      return true;
    return TimeScores::reaches(confirmed_peers_ahead_ms(peers).value_or(kSubframeMs));
  };
  if (is_alone_within(kBeidouPeriodMs, 0) || tallies_.sky.rules_out_other_periods() || peers_agree()) {
    establish(evidence.within_s, evidence.from, evidence.by_signal);
  } else {
    seen_.awaits_motion = evidence;
  }
}

std::optional<std::int64_t> TimeSolver::check_subframe(PeerVotes peers, Epoch epoch) {
  if (!BitSync::ends_subframe_start(epoch)) return std::nullopt;
  add_subframes(own_.vote, peers, tallies_.subframes);
  const std::optional<int> error_ms = certain_error_ms(tallies_.subframes);
  if (!error_ms) return std::nullopt;

  // The scores mean nothing if the true time is out of their reach.
  if (seen_.motion && std::abs(seen_.motion->error_s - seconds(*error_ms)) >
                          kMotionDoubtSigmas * seen_.motion->sigma_s + seconds(kTimeReachMs / 2)) {
    tallies_.subframes.clear();
    return std::nullopt;
  }
  return accept_subframe(*error_ms, peers, epoch);
}

bool TimeSolver::is_alone_within(std::int64_t period_ms, int error_ms) const {
  const auto excludes_others = [&](const std::optional<TimeRange>& range) {
    return range && range->shifted(seconds(error_ms)).limit_s() < seconds(period_ms) - kSubframeDoubtS;
  };
  return excludes_others(range()) || (seen_.motion && excludes_others(seen_.motion->range));
}

// Nearly all the known bits are the same in the next subframe, so something else must say which one this is.
std::int64_t TimeSolver::accept_subframe(int error_ms, PeerVotes peers, Epoch epoch) {
  SubframeCount::Best count;
  if (needs_count()) {
    CountEvidence evidence = pool_count(peers, error_ms);
    std::ranges::transform(evidence, own_.count.at(error_ms), evidence.begin(), std::plus{});
    tallies_.count.add(epoch - 1, evidence);
    count = tallies_.count.best();
  }
  const bool is_counted = count.lead > kCertainEvidence;
  if (is_counted ? count.error == 0
                 : is_alone_within(kSubframeMs, error_ms) && count.over_clock < kCertainEvidence / 2) {
    tallies_.subframes.clear();
    return accept_bits(error_ms, false, epoch);
  }
  // The next subframe is read from the right bit, and need not find that bit all by itself.
  tallies_.subframes.scale(0.5F);
  const bool is_near = is_counted && std::abs(count.error) <= kMostMovedSubframes;
  return move(sharpened(error_ms) + (is_near ? count.error * kSubframeMs : 0));
}

std::optional<std::int64_t> TimeSolver::check_words(Epoch epoch) {
  const WordSync words = own_.words;
  if (words.refutes) doubt(epoch);
  if (!words.error_ms) return std::nullopt;
  // The satellites' motion must agree with the words, and rule out their being a whole word off.
  const double apart_s = seen_.motion ? std::abs(seen_.motion->error_s - seconds(*words.error_ms)) : 1;
  const bool is_alone = seen_.motion && seen_.motion->is_sound && apart_s < seconds(kWordMs / 4) &&
                        seconds(kWordMs) - apart_s > kMotionDoubtSigmas * seen_.motion->sigma_s;
  if (!is_alone || !is_alone_within(kWordMs, *words.error_ms)) return std::nullopt;
  // If the assistance names another word, a subframe decides.
  const TimeRange assisted = assisted_.shifted(seconds(*words.error_ms));
  const double named_s =
      std::round((assisted.least_s + assisted.most_s) / 2 / seconds(kWordMs)) * seconds(kWordMs);
  if (!assisted.holds(0, kSubframeDoubtS) && assisted.holds(named_s, kSubframeDoubtS)) return std::nullopt;
  return accept_bits(*words.error_ms, true, epoch);
}

std::optional<std::int64_t> TimeSolver::check_ephemeris(Epoch epoch) {
  constexpr std::int64_t kFrameMs = 5 * kSubframeMs;
  const std::optional<int> error_ms = own_.ephemeris_error_ms;
  if (!error_ms || !is_alone_within(kFrameMs, *error_ms)) return std::nullopt;
  return accept_bits(*error_ms, true, epoch);
}

// Bits establish a time that something else allows too. One that contradicts the oscillator shows a step, of
// which more may follow, or was fitted by chance: it widens the range, and later bits must find it again.
std::int64_t TimeSolver::accept_bits(int error_ms, bool are_words, Epoch epoch) {
  const std::int64_t ms = move(sharpened(error_ms));
  const auto allows = [](const std::optional<TimeRange>& range) {
    return range && range->holds(0, kSubframeDoubtS);
  };
  // Bits that fit a whole bit off lie just outside a range that earlier bits gave, so that range gets no
  // slack.
  if (range() ? range()->holds(0, 0) : are_words || allows(assisted_) || allows(tallies_.proposed)) {
    establish(kSubframeDoubtS, are_words ? epoch : BitSync::subframe_evidence_from(epoch), true);
  } else if (range()) {
    belief_.include(kSubframeDoubtS);
    doubt(epoch);
  } else {
    tallies_.proposed = TimeRange{};
  }
  return ms;
}

// The error nearest to `error_ms` that the pilots or the bit edge allow.
std::int64_t TimeSolver::sharpened(int error_ms) const {
  if (is_exact() && std::abs(error_ms) < kSubframeResolutionMs) return 0;
  return tallies_.edge.sharpened(error_ms);
}

std::optional<std::int64_t> TimeSolver::heed_peers(PeerVotes peers, Epoch epoch) {
  const std::optional<std::int64_t> ahead_ms = confirmed_peers_ahead_ms(peers);
  if (!ahead_ms) return std::nullopt;
  if (is_known()) {
    if (std::abs(seconds(*ahead_ms)) > kSubframeDoubtS && !is_exact()) doubt(epoch);
    return std::nullopt;
  }
  // Peers who share a step may not have seen it yet.
  move(*ahead_ms);
  const double within_s = kSubframeDoubtS + hidden_step_s_;
  // Their assistance can hide many small losses of samples in a row, so their word does not set back a time
  // that this oscillator has kept.
  const TimeRange held = range().value_or(TimeRange{});
  const bool is_set_back = held.least_s > 0 && held.most_s > within_s;
  if (epoch >= belief_.unsure_at() + kPeerDelayEpochs && !is_set_back) establish(within_s, epoch, false);
  return ahead_ms;
}

// Moves to the best guess, which establishes nothing.
std::int64_t TimeSolver::refine(PeerVotes peers) {
  TimeScores tally;
  add_proposals(own_.vote, peers, false, 0, tally);
  const TimeScores::Best best = tally.best(1);
  const bool leads = best.score > std::max(best.runner_up, kPilotNoiseWeight) +
                                      (peers.votes.empty() ? kLonePilotLead : kPilotLead);
  // Off their frequency, strong pilots propose wrong times. The search or a solution has first found that.
  const bool is_tuned = seen_.motion || (own_.has_pilots_frequency && peers.votes.empty() && !range());
  if (leads && is_tuned && !(is_known() && is_exact())) {
    const std::int64_t ms = move(best.error_ms);
    seen_.tries_pilots_time = true;
    return ms;
  }
  if (is_exact() || pilots_.is_promising()) return 0;
  if (const std::int64_t ms = median_ahead_ms(peers); !is_known() && std::abs(ms) > kMostApartMs)
    return move(ms);
  // Peers whom their pilots pin give no bit edge.
  if (!tallies_.edge.is_read()) return is_known() ? move(confirmed_peers_ahead_ms(peers).value_or(0)) : 0;
  if (tallies_.edge.move_ms() == 0) return 0;
  // Noise moves the edge to and fro by a millisecond. Only a subframe's range has room for that, so any
  // narrower one stays with the time that it was measured at.
  const TimeRange held = range().value_or(TimeRange{});
  const bool has_room =
      is_known() && held.holds(kSubframeDoubtS / 2, 0) && held.holds(-kSubframeDoubtS / 2, 0);
  const std::int64_t ms = move(tallies_.edge.move_ms());
  if (std::abs(ms) == 1 && has_room) belief_.shift(-seconds(ms));
  return ms;
}

std::int64_t TimeSolver::observe_motion(const CoarseTime& coarse, Epoch epoch) {
  seen_.motion = coarse;
  if (const auto pilots = std::exchange(seen_.awaits_motion, {}); pilots && pilots->from == epoch)
    accept_pilots(*pilots, {});
  if (pilots_.is_pinned()) return 0;
  const double doubt_s = kMotionDoubtSigmas * coarse.sigma_s;
  if (is_known()) {
    // Echoes and reflections bias the estimate, so what it was when the time was established is allowed for.
    motion_baseline_s_ =
        motion_baseline_s_.value_or(std::clamp(coarse.error_s, -kMostMotionBiasS, kMostMotionBiasS));
    if (std::min(std::abs(coarse.error_s), std::abs(coarse.error_s - *motion_baseline_s_)) > doubt_s)
      doubt(epoch);
    return 0;
  }
  // Where Galileo's pilots show, the error is a whole number of their periods, so the nearest is the best
  // guess.
  const double least_s =
      is_exact() ? seconds(pages_.error_ms() == 0 ? kPageMs : kGalileoPeriodMs) / 2 : kLeastMotionMoveS;
  // Far from the true time, few satellites stay in their slices, and those give only a vague estimate. So it
  // counts once two subframes have passed in which it and the assistance both put the time out of reach.
  // A strong signal needs no assistance for that: it would have given a time within reach by then.
  const double reach_s = seconds(kTimeReachMs);
  const bool has_read_in_vain = seen_.reads_alone && !range() && !tallies_.proposed &&
                                std::abs(coarse.error_s) > std::max(reach_s, coarse.sigma_s);
  const bool is_out_of_reach = has_read_in_vain || std::min(coarse.error_s, assisted_.least_s) > reach_s ||
                               std::max(coarse.error_s, assisted_.most_s) < -reach_s;
  seen_.unreached_epochs = is_out_of_reach ? seen_.unreached_epochs + 1 : 0;
  if (std::abs(coarse.error_s) <= std::max(least_s, kMotionMoveSigmas * coarse.sigma_s) &&
      seen_.unreached_epochs <= kMostUnreachedEpochs)
    return 0;
  seen_.unreached_epochs = 0;
  // An assistance that the motion bears out, and that is the sharper, brings a whole cluster to one window.
  const double assisted_s = (assisted_.least_s + assisted_.most_s) / 2;
  if (!is_exact() && assisted_.most_s - assisted_.least_s < seconds(kGalileoPeriodMs) &&
      std::abs(coarse.error_s - assisted_s) < kLeastMotionMoveS)
    return move(std::llround(assisted_s / gnss::kBitS) * hal::kMsPerBlock);
  // By whole periods of Galileo's secondary code, which keeps its pilots and the bit edges.
  return move(std::llround(coarse.error_s * 1e3 / kGalileoPeriodMs) * kGalileoPeriodMs);
}

}  // namespace canopy::device
