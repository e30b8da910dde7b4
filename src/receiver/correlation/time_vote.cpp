#include "correlation/time_vote.h"

#include <utility>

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
constexpr Field kCountChange{5, -3.75, 0.25};
// An end of TimeVote::stamps, counted outwards. Its highest code stands for none.
constexpr Field kStampsEndS{10, -2.56, 0.005};
// In place of a bit edge's phase, if that edge has no length.
constexpr unsigned kStampsFollow = 0;
constexpr unsigned kStampsUnknown = (1U << kEdgePhase.bits) - 1;
// In place of a status: the evidence of the count comes first, and then the status.
constexpr double kCountFollows = 3;
static_assert(-kErrorMs.least > kTimeReachMs);

unsigned code_of(const Field& field, double value) {
  return std::min<unsigned>(saturate<std::uint16_t>((value - field.least) / field.step),
                            (1U << field.bits) - 1);
}
void put(BitWriter& out, const Field& field, double value) { out.put(code_of(field, value), field.bits); }
double get(BitReader& in, const Field& field) {
  return field.least + static_cast<double>(in.get(field.bits)) * field.step;
}

// A finite end beyond the field's reach is cut to that. No device could use either.
void put_end(BitWriter& out, double end_s) {
  constexpr double kRoundingSteps = 1e-6;  // so that an end which is passed on does not grow
  constexpr double kNone = (1U << kStampsEndS.bits) - 1;
  const double steps = std::ceil((end_s - kStampsEndS.least) / kStampsEndS.step - kRoundingSteps);
  out.put(static_cast<unsigned>(std::isfinite(steps) ? std::clamp(steps, 0.0, kNone - 1) : kNone),
          kStampsEndS.bits);
}
double get_end(BitReader& in) {
  constexpr double kZero = 512;
  const std::uint64_t code = in.get(kStampsEndS.bits);
  return code == (1U << kStampsEndS.bits) - 1 ? INFINITY
                                              : (static_cast<double>(code) - kZero) * kStampsEndS.step;
}

// The interval takes the place of a bit edge of no length, and the true edge follows.
void put_stamps(BitWriter& out, const TimeRange& stamps) {
  if (stamps == TimeRange{}) return;
  out.put_flag(true);
  out.put(stamps == kAnyTime ? kStampsUnknown : kStampsFollow, kEdgePhase.bits);
  put(out, kEdgeOctaves, kEdgeOctaves.least);
  if (stamps == kAnyTime) return;
  out.put_flag(false);
  put_end(out, -stamps.least_s);
  put_end(out, stamps.most_s);
}

// Older logs have up to two edges of no length with other codes, which are read as an unknown interval.
void get_stamps_and_edge(BitReader& in, TimeVote& vote) {
  constexpr int kMostEdges = 3;
  bool stamps_follow = false;
  for (int edge = 0; edge < kMostEdges; ++edge) {
    if (!in.get_flag()) {
      if (!std::exchange(stamps_follow, false)) return;
      vote.stamps = {-get_end(in), get_end(in)};
      if (vote.stamps.least_s > vote.stamps.most_s) vote.stamps = kAnyTime;
      continue;
    }
    const std::uint64_t code = in.get(kEdgePhase.bits);
    if (const double octaves = get(in, kEdgeOctaves); octaves > kEdgeOctaves.least) {
      vote.bit_edge =
          std::polar(std::exp2(octaves), kEdgePhase.least + static_cast<double>(code) * kEdgePhase.step);
      return;
    }
    vote.stamps = kAnyTime;
    stamps_follow = edge == 0 && code == kStampsFollow;
  }
}

}  // namespace

// A device that knows the time seldom has a bit edge or a proposal, so a flag stands for each.
void write_time_vote(BitWriter& out, const TimeVote& vote) {
  if (vote.count) {
    put(out, kStatus, kCountFollows);
    for (const double change : *vote.count) put(out, kCountChange, change);
  }
  put(out, kStatus, static_cast<double>(vote.status));
  for (const gnss::System system : gnss::kSystems) {
    if (gnss::signal_of(system).has_pilot())
      put(out, kPilotSigmas, vote.pilot_sigmas[gnss::index_of(system)]);
  }
  put_stamps(out, vote.stamps);
  const double octaves = std::log2(std::abs(vote.bit_edge));
  const bool has_edge = code_of(kEdgeOctaves, octaves) > 0;
  out.put_flag(has_edge);
  if (has_edge) {
    put(out, kEdgePhase, std::arg(vote.bit_edge));
    put(out, kEdgeOctaves, octaves);
  }
  const bool has_proposal = vote.proposal.weight > 0 || vote.proposal.error_ms != 0 || vote.from_subframe;
  out.put_flag(has_proposal);
  if (has_proposal) {
    put(out, kErrorMs, vote.proposal.error_ms);
    put(out, kRootWeight, std::sqrt(vote.proposal.weight));
    out.put_flag(vote.from_subframe);
  }
}

TimeVote read_time_vote(BitReader& in) {
  TimeVote vote;
  double status = get(in, kStatus);
  if (status == kCountFollows) {
    for (double& change : vote.count.emplace()) change = get(in, kCountChange);
    status = get(in, kStatus);
  }
  vote.status = static_cast<TimeStatus>(std::min(status, static_cast<double>(TimeStatus::kConfirmed)));
  for (const gnss::System system : gnss::kSystems) {
    if (gnss::signal_of(system).has_pilot())
      vote.pilot_sigmas[gnss::index_of(system)] = get(in, kPilotSigmas);
  }
  get_stamps_and_edge(in, vote);
  if (in.get_flag()) {
    vote.proposal.error_ms = static_cast<int>(get(in, kErrorMs));
    vote.proposal.weight = square(get(in, kRootWeight));
    vote.from_subframe = in.get_flag();
  }
  return vote;
}

}  // namespace canopy::device
