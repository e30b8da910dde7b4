// Decides the whole milliseconds of GPS time, and how far they can be trusted. Only the signal, or peers whom
// the signal has confirmed, can establish the time. Assistance says where to look, and can raise a doubt.
#pragma once

#include "timing/bit_sync.h"
#include "timing/pilot_sync.h"
#include "timing/word_sync.h"

namespace canopy::device {

// GPS time is the clock's time plus something from `least_s` to `most_s`.
struct TimeRange {
  double least_s = 0;
  double most_s = 0;
  double limit_s() const { return std::max(std::abs(least_s), std::abs(most_s)); }
};

// The time error that the satellites' motion shows.
struct CoarseTime {
  double error_s = 0;
  double sigma_s = 0;
};

// Each function that returns milliseconds has taken them as added to the clock. The caller must add them.
class TimeSolver {
 public:
  // With more doubt in the time than this, a device cannot place its epoch's edges.
  static constexpr double kMostFixDoubtS = 0.05;

  // Where GPS time lies if the oscillator has stepped only as the assistance showed. Nothing until the time
  // has first been established. Epochs are named, and deadlines set, by this.
  const std::optional<TimeRange>& range() const { return range_; }
  // Whether a fix may rest on the time.
  bool is_known() const { return range_ && !doubted_since_ && range_->limit_s() <= kMostFixDoubtS; }
  // Whether pilots show at this time.
  bool is_exact() const;
  // Whether a system's slices of this epoch are worth sending: a pilot's hold only noise at a wrong time.
  bool shows(gnss::System system) const;
  // How far the secondary codes should be searched in this epoch, or zero.
  int pilot_search_reach_ms() const;

  // The assistance puts the time within `range`, and would not show a step of less than `hidden_step_s`.
  void assist(const TimeRange& range, double hidden_step_s);
  // The assistance's time has stepped against the oscillator's during `epoch`: one of the two is wrong.
  [[nodiscard]] std::int64_t note_step(double step_s, Epoch epoch);
  // The signal has moved as only a step of the oscillator, or lost samples, would move it.
  void doubt(Epoch epoch);
  // The clock has been advanced for some other cause, or has run on unchecked and may have drifted.
  void shift(double seconds);
  void widen(double seconds);
  // Drops the evidence that came from a reference which has proved false.
  void forget_evidence();

  // Takes in this device's own signal of one epoch, and gives its vote.
  TimeVote observe(std::span<const Track> tracks, const Grid& grid, const PilotEvidence& search);
  // Pools the votes of an epoch. A second call for the same epoch only heeds confirmed peers.
  [[nodiscard]] std::int64_t decide(std::span<const PeerTime> peers, Epoch epoch);
  [[nodiscard]] std::int64_t observe_motion(const CoarseTime& coarse, Epoch epoch);

 private:
  // A sequential test of whether one system's pilots show.
  struct PilotLock {
    double score = 0;
    double recent_sigmas = 0;
    bool locked = false;
    void update(double sigmas);
  };
  struct Step {
    Epoch epoch;
    double seconds;
  };

  bool is_pinned() const;
  TimeProposal propose_from_pilots() const;
  void check_pilots(std::span<const PeerTime> peers, Epoch epoch);
  std::int64_t accept_pilots(Epoch epoch);
  std::optional<std::int64_t> check_subframe(std::span<const PeerTime> peers, Epoch epoch);
  std::optional<std::int64_t> check_words(Epoch epoch);
  std::int64_t accept_bits(int error_ms, bool are_words, Epoch epoch);
  std::optional<std::int64_t> heed_peers(std::span<const PeerTime> peers, Epoch epoch);
  std::int64_t refine(std::span<const PeerTime> peers);
  std::int64_t sharpened(int error_ms) const;
  double edge_sigma_ms() const;
  void establish(double within_s, Epoch evidence_from, bool by_signal);
  std::int64_t move(std::int64_t ms);
  double pending_steps_s() const;

  std::optional<TimeRange> range_;
  std::optional<Epoch> doubted_since_;
  bool by_signal_ = false;             // and not by peers' word
  std::optional<TimeRange> proposed_;  // by one subframe, against the assistance
  std::vector<Step> steps_;            // of the assistance, since the evidence that established the time
  std::optional<Step> last_step_;
  TimeRange assisted_;
  double hidden_step_s_ = 0;
  std::optional<CoarseTime> motion_;  // the latest
  std::optional<double> motion_baseline_s_;

  BitSync bits_;
  TimeScores subframe_tally_;
  std::complex<double> pooled_edge_;
  PilotEvidence pilots_;
  bool pilots_are_certain_ = false;  // of the vote's proposal
  int pilot_searches_ = 0;           // epochs since the pilots last showed
  std::array<PilotLock, gnss::kSystems.size()> locks_;
  WordSync words_;
  TimeVote vote_;
  Epoch voted_at_ = 0;
  Epoch decided_at_ = 0;
};

}  // namespace canopy::device
