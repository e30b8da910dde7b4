#include "correlation/time_vote.h"

#include "gnss/signal.h"

namespace canopy::device {
namespace {

// A number in `bits` bits, in equal steps from `least`.
struct Field {
  unsigned bits;
  double least;
  double step;
};

constexpr Field kStatus{2, 0, 1};
constexpr Field kEdgePhase{7, -kPi, 2 * kPi / 127};
constexpr Field kEdgeOctaves{7, -7, 0.125};
constexpr Field kPilotSigmas{7, -4, 0.25};
constexpr Field kErrorMs{10, -512, 1};
constexpr Field kRootWeight{7, 0, 0.0625};
constexpr Field kFlag{1, 0, 1};
static_assert(-kErrorMs.least > kTimeReachMs);

// Calls `visit(field, value)` on each number of a vote, in the order of the wire, and stores what it returns.
template <typename Visit>
TimeVote transcribe(TimeVote vote, Visit visit) {
  constexpr auto kLastStatus = static_cast<double>(TimeStatus::kConfirmed);
  vote.status =
      static_cast<TimeStatus>(std::min(visit(kStatus, static_cast<double>(vote.status)), kLastStatus));
  const double phase = visit(kEdgePhase, std::arg(vote.bit_edge));
  const double octaves = visit(kEdgeOctaves, std::log2(std::abs(vote.bit_edge)));
  vote.bit_edge = std::polar(octaves > kEdgeOctaves.least ? std::exp2(octaves) : 0, phase);
  for (const gnss::System system : gnss::kSystems) {
    double& sigmas = vote.pilot_sigmas[gnss::index_of(system)];
    if (gnss::signal_of(system).has_pilot()) sigmas = visit(kPilotSigmas, sigmas);
  }
  vote.proposal.error_ms = static_cast<int>(visit(kErrorMs, vote.proposal.error_ms));
  vote.proposal.weight = square(visit(kRootWeight, std::sqrt(vote.proposal.weight)));
  vote.from_subframe = visit(kFlag, vote.from_subframe ? 1 : 0) > 0;
  return vote;
}

}  // namespace

void write_time_vote(ByteWriter& out, const TimeVote& vote) {
  std::uint64_t word = 0;
  unsigned used = 0;
  transcribe(vote, [&](const Field& field, double value) {
    const unsigned code = saturate<std::uint16_t>((value - field.least) / field.step);
    word |= std::uint64_t{std::min(code, (1U << field.bits) - 1)} << used;
    used += field.bits;
    return value;
  });
  for (std::size_t i = 0; i < kTimeVoteBytes; ++i) out.put(static_cast<std::uint8_t>(word >> (8 * i)));
}

TimeVote read_time_vote(ByteReader& in) {
  std::uint64_t word = 0;
  for (std::size_t i = 0; i < kTimeVoteBytes; ++i) word |= std::uint64_t{in.get<std::uint8_t>()} << (8 * i);
  return transcribe({}, [&](const Field& field, double) {
    const std::uint64_t code = word & ((1U << field.bits) - 1);
    word >>= field.bits;
    return field.least + static_cast<double>(code) * field.step;
  });
}

}  // namespace canopy::device
