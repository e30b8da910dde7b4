// Bit and subframe synchronisation on GPS data bits that are far too weak to decode.
#pragma once

#include "timing/bit_changes.h"
#include "timing/time_scores.h"

namespace canopy::device {

// The phase of TimeVote::bit_edge for each millisecond of time error.
inline constexpr double kEdgeRadPerMs = 2 * kPi / (gnss::kBitS * 1e3);

// The log-likelihood that a pooled bit edge gives a time error, relative to the best.
double edge_prior(std::complex<double> edge, int error_ms);

// Scores of time errors that are closer than this rest on the same bits.
inline constexpr int kSubframeResolutionMs = 15;

// A reference that is further off than the cold search reaches does not lead to the true one.
inline constexpr std::int64_t kMostMovedSubframes = 5;

// One device's own evidence.
class BitSync {
 public:
  // `grid` holds the slices of `tracks`. If `needs_count`, the clock may be whole subframes off.
  void observe(std::span<const BlockSeries> tracks, const Grid& grid, bool needs_count);
  // The reference's time has been advanced by this much.
  void shift(std::int64_t ms);
  void forget_edge() { edge_ = {}; }

  // As in TimeVote::bit_edge, over the last half minute.
  std::complex<double> bit_edge() const { return edge_; }
  // The best fit to the known bits of a subframe's start, if that ended in this epoch and was seen whole.
  std::optional<TimeProposal> subframe(Epoch epoch, std::complex<double> pooled_edge) const;

  static bool starts_subframe(Epoch epoch);
  // Whether subframes are voted on in this epoch.
  static bool ends_subframe_start(Epoch epoch);
  // The first epoch whose signal can enter the evidence that is voted on in `epoch`.
  static Epoch subframe_evidence_from(Epoch epoch);

 private:
  double score(int error_ms) const;

  std::complex<double> edge_;
  TimeScores subframe_;        // log-likelihood ratios against random bits
  TimeScores other_subframe_;  // the same, by the changes that all subframes near it share
  double least_score_ = 0;     // of a time whose known bits were seen
  Epoch seen_from_ = 0;        // subframe_ holds these epochs
  Epoch seen_to_ = 0;
};

// +1 if the data bit with this number, counted from the start of GPS time, is known to equal the one before
// it, -1 if known to differ, and 0 if that depends on the message.
int known_bit_change(std::int64_t bit);

}  // namespace canopy::device
