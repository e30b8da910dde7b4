// Decides the whole milliseconds of GPS time. Only the signal, or peers whom the signal has confirmed, can
// establish them. Assistance says where to look, and can raise a doubt.
#pragma once

#include "timing/bit_edge.h"
#include "timing/bit_sync.h"
#include "timing/motion_range.h"
#include "timing/own_time.h"
#include "timing/page_sync.h"
#include "timing/sky_tally.h"
#include "timing/subframe_count.h"

namespace canopy::device {

// The time error that the satellites' motion shows.
struct CoarseTime {
  double error_s = 0;
  double sigma_s = 0;
  // From a solution that gave a fix. After a large step, the few peaks that stay in their slices show no
  // error.
  bool is_sound = false;
  // As motion_range() gives it. It is needed only while the time is not known.
  std::optional<TimeRange> range{};
};

// What the satellites' messages have shown of the time in one epoch.
struct DataEvidence {
  std::vector<PageLook> pages;
  std::optional<int> ephemeris_error_ms;  // as find_ephemeris() gives it
};

// Each function that returns milliseconds has taken them as added to the clock. The caller must add them.
class TimeSolver {
 public:
  // As in TimeBelief.
  const std::optional<TimeRange>& range() const { return belief_.range(); }
  bool is_known() const { return belief_.is_known(); }
  // How far a known time can be off, unless the oscillator has stepped by more than the assistance can hide.
  // The edges of the data bits can make that less than the range.
  double limit_s() const;
  // The first epoch of the evidence that last established the range.
  Epoch shown_in() const { return shown_in_; }
  // Whether peers' evidence entered that, so that it holds for the ranging's timestamps.
  bool rests_on_peers() const { return rests_on_peers_; }
  const OwnTime& own() const { return own_time_; }
  // Whether to pass over a peer whose timestamps put the time this far ahead. They may be offset, and the own
  // signal is strong enough to give the time by itself.
  bool ignores_peer(double ahead_s) const {
    return questions_stamps_ && seen_.reads_alone && std::abs(ahead_s) > kConfirmedDoubtS;
  }
  // Whether the last decision found the own signal at another time than the timestamps give.
  bool refutes_stamps() const { return refutes_stamps_; }
  // Whether pilots show at this time.
  bool is_exact() const { return pilots_.is_locked(); }
  // Whether the clock is at the pilots' likeliest time, which they have yet to prove.
  bool tries_pilots_time() const { return seen_.tries_pilots_time; }
  // Whether the pilots behind this vote are worth sending: at a wrong time they hold only noise.
  bool shows_pilots(const TimeVote& vote) const { return is_exact() || PilotLock::shows(vote); }
  // Whether a signal that is strong enough to give the time has lasted for a subframe, and none has ever
  // shown.
  bool is_overdue() const { return !range() && !is_exact() && seen_.strong_epochs > kSubframeMs / 1000; }
  // How far the secondary codes should be searched in this epoch, or zero.
  int pilot_search_reach_ms() const;
  // Whether the subframes' count should be read, since the clock may be whole subframes off.
  bool needs_count() const;
  // How many of the second's periods should be searched for the start of Galileo's page. A known time is
  // only checked.
  int page_periods() const { return pilots_.is_pinned() ? 0 : is_known() ? 1 : kPeriodsPerPage; }

  // The assistance puts the time within `range`, and would not show a step of less than `hidden_step_s`.
  void assist(const TimeRange& range, double hidden_step_s);
  // The assistance's time has stepped against the oscillator's during `epoch`. Lately the count of the
  // samples has fallen behind the host's steady clock by `fell_behind_s`.
  [[nodiscard]] std::int64_t note_step(double step_s, Epoch epoch, double fell_behind_s = 0);
  // The count of the samples has broken during `epoch`, and the time may be this much later than before.
  void note_break(double step_s, Epoch epoch);
  // The host's clock shows that the count has stepped during `epoch`, by however little.
  void note_slip(Epoch epoch) { slipped_at_ = epoch; }
  // Steps that were each too small for the assistance have added up to this by `epoch`.
  void note_hidden_loss(double lost_s, Epoch epoch) { add_step(lost_s, epoch, 0); }
  // Whether the ranging's timestamps may lie off the samples. The own signal is then held against them.
  void question_stamps(bool may_be_offset) { questions_stamps_ = may_be_offset; }
  // The signal has moved as only a step of the oscillator, or lost samples, would move it.
  void doubt(Epoch epoch);
  // The clock has been advanced for some other cause, or has run on unchecked and may have drifted.
  void shift(double seconds);
  void widen(double seconds);
  // The reference is a new find, so searches of the pilots that failed at the old one do not count against
  // it.
  void renew_search() { pilots_.renew_search(); }
  // For a guest, which reads only grids that their senders have placed in time.
  void take_from_peers(Epoch epoch) { establish(kConfirmedDoubtS, epoch, false); }
  // Drops the evidence that came from a reference which has proved false.
  void forget_evidence();

  // Takes in this device's own signal of one epoch, and gives its vote.
  TimeVote observe(std::span<const BlockSeries> tracks, const Grid& grid, const PilotEvidence& search,
                   CountReading count = {});
  // Adds to that, after it.
  void observe_data(const DataEvidence& data, const Grid& grid);
  // Pools the votes of an epoch. A second call for the same epoch only heeds confirmed peers.
  [[nodiscard]] std::int64_t decide(PeerVotes peers, Epoch epoch);
  [[nodiscard]] std::int64_t observe_motion(const CoarseTime& coarse, Epoch epoch);

 private:
  // A peer's vote weighs in the tests and the tallies for less than this.
  static constexpr int kPeersLastEpochs = 30;

  // What this device's own signal showed in one epoch.
  struct Observation {
    Epoch epoch = 0;
    TimeVote vote{};
    bool proposal_is_certain = false;
    double pilot_sigmas = 0;            // at that proposal
    bool has_pilots_frequency = false;  // that proposal was summed where the pilots showed
    WordSync words{};
    std::optional<int> ephemeris_error_ms{};
    CountReading count{};
  };
  // The arguments of establish().
  struct Evidence {
    double within_s = 0;
    Epoch from = 0;
    bool by_signal = false;
  };
  // Evidence is grouped by what ends it, and a group is dropped whole. These sums hold for one generation of
  // the count of the samples, which ends at a step, a loss or a suspend.
  struct Tallies {
    TimeScores subframes;
    SubframeCount count;
    SkyTally sky;
    BitEdge edge;                       // pooled
    std::optional<TimeRange> proposed;  // by one subframe, against the assistance
  };
  // This outlasts a generation, and ends when the reference proves false or the time is put in doubt.
  struct Seen {
    BitSync bits;
    std::optional<CoarseTime> motion;  // the latest
    std::optional<Evidence>
        awaits_motion;  // by pilots, if this epoch's solution rules out their other periods
    bool tries_pilots_time = false;
    bool reads_alone = false;
    Epoch strong_epochs = 0;   // in which it did
    int unreached_epochs = 0;  // in a row, in which the time seemed too far off for any search
  };

  // Whether the pilots make all other evidence needless.
  bool is_settled() const { return pilots_.is_pinned() && is_known() && !misses_pilots_; }
  // Whether those are the peers' pilots alone, so that the own signal must be read all the same.
  bool checks_stamps() const { return questions_stamps_ && !own_time_.is_pinned(); }
  TimeVote for_peers(TimeVote vote) const;
  std::int64_t weigh(PeerVotes peers, Epoch epoch);
  // Each gives the milliseconds to add, if it has decided this epoch.
  std::optional<std::int64_t> refute_stamps(const OwnTime::Finding& own, Epoch epoch);
  std::optional<std::int64_t> check_pilots(PeerVotes peers, Epoch epoch);
  std::optional<std::int64_t> check_pages();
  std::optional<std::int64_t> check_words(Epoch epoch);
  std::optional<std::int64_t> check_ephemeris(Epoch epoch);
  std::optional<std::int64_t> check_subframe(PeerVotes peers, Epoch epoch);
  std::optional<std::int64_t> heed_peers(PeerVotes peers, Epoch epoch);
  std::int64_t refine(PeerVotes peers);

  // The signal shows the time only within a period of its own. Whether the held time or the satellites'
  // motion rules out the other periods.
  bool is_alone_within(std::int64_t period_ms, int error_ms) const;
  bool is_galileo_period_clear(Epoch epoch) const;
  void accept_pilots(const Evidence& evidence, PeerVotes peers);
  std::int64_t accept_subframe(int error_ms, PeerVotes peers, Epoch epoch);
  std::int64_t accept_bits(int error_ms, bool are_words, Epoch epoch);
  std::int64_t sharpened(int error_ms) const;
  void establish(double within_s, Epoch evidence_from, bool by_signal);
  std::int64_t move(std::int64_t ms);
  void begin_generation();
  void question();
  void add_step(double step_s, Epoch epoch, double jitter_s);

  TimeBelief belief_;
  Epoch shown_in_ = 0;
  bool by_signal_ = false;  // and not by peers' word
  TimeRange assisted_;
  double hidden_step_s_ = 0;
  std::pair<Epoch, double> last_step_{};
  std::optional<Epoch> slipped_at_;
  std::optional<Epoch> broken_at_;  // the last break in the count of the samples
  std::optional<double> motion_baseline_s_;

  Tallies tallies_;
  Seen seen_;
  int steady_epochs_ = 0;
  PilotLock pilots_;
  // They have not shown since a step of the time. Their lock can outlast that by ten epochs, in which they
  // are sought elsewhere.
  bool misses_pilots_ = false;
  PageSync pages_;
  Observation own_;
  OwnTime own_time_;
  int unheard_epochs_ = kPeersLastEpochs;  // since a peer's vote came
  bool rests_on_peers_ = false;
  bool questions_stamps_ = false;
  bool refutes_stamps_ = false;
  Epoch decided_at_ = 0;
};

}  // namespace canopy::device
