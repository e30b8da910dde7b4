// What a device tells its peers about the whole milliseconds of GPS time, which the C/A code cannot show.
#pragma once

#include <array>
#include <complex>
#include <optional>

#include "base/bits.h"
#include "correlation/time_range.h"
#include "gnss/satellite.h"

namespace canopy::device {

// The time error is what must be added to a reference's time to give GPS time. The satellites' motion brings
// it within this reach, and the signal's slower codes are searched over it.
inline constexpr int kTimeReachMs = 400;

enum class TimeStatus : std::uint8_t {
  kUnknown,    // the sender has not solved the time, or only has its peers' word
  kDoubted,    // it had, and has since seen a sign of a step
  kConfirmed,  // the signal has confirmed it
};

// A time error, and the log-likelihood ratio by which the sender's own signal favours it.
struct TimeProposal {
  int error_ms = 0;
  double weight = 0;
};

// Each subframe counts itself, in its time of week and its number within the frame. For each known change
// among those bits, the last first, this is half the log-likelihood ratio by which the bit stays the same.
using CountEvidence = std::array<double, 19>;

// A vote holds the sender's own evidence only, so pooling votes counts nothing twice.
struct TimeVote {
  TimeStatus status = TimeStatus::kUnknown;
  // Its phase is the error within a data bit, a whole turn for 20 ms; its length is the inverse variance.
  std::complex<double> bit_edge{};
  // For each system, how far its pilots stood above noise in this epoch, in standard deviations.
  std::array<double, gnss::kSystems.size()> pilot_sigmas{};
  // From the start of a subframe or else from the search of the secondary codes.
  TimeProposal proposal{};
  bool from_subframe = false;
  // At the sender's own time. It is sent only if nothing else says which subframe has just begun.
  std::optional<CountEvidence> count{};
  // Where GPS time lies from a time that comes through the sender's ranging timestamps. It is positive if
  // they are behind the instant at which its samples were taken. An end that nothing bounds is infinite. If
  // the sender's own time came from peers, this covers theirs too.
  TimeRange stamps{};
};

void write_time_vote(BitWriter& out, const TimeVote& vote);
TimeVote read_time_vote(BitReader& in);

// A peer's vote, and how many milliseconds its reference's time is ahead of this device's.
struct PeerTime {
  TimeVote vote;
  std::int64_t ahead_ms = 0;
  bool is_fresh = true;  // an exchange has just shown that, so it holds after any step of either oscillator
  double signal_sigmas = 0;  // of its grid
};

}  // namespace canopy::device
