#include "timing/time_poll.h"

#include <numeric>

#include "base/statistics.h"
#include "timing/bit_sync.h"

namespace canopy::device {
namespace {

// The envelope's limit on wrong neighbours: one in this many.
constexpr std::size_t kWrongOneIn = 5;
// A log-likelihood ratio. Beyond it, faults of the model are likelier than those of noise.
constexpr double kMostWeight = 40;

// Lowers the values that wrong peers could have raised to the highest of the rest.
void cap_highest(std::vector<double>& values) {
  if (values.empty()) return;
  const double cap = ranked(std::vector(values), values.size() - 1 - values.size() / kWrongOneIn);
  for (double& value : values) value = std::min(value, cap);
}

// The same at both ends (Winsor's rule), which keeps the mean of noise at zero.
void winsorize(std::vector<double>& values) {
  for (int end = 0; end < 2; ++end) {
    cap_highest(values);
    for (double& value : values) value = -value;
  }
}

}  // namespace

std::complex<double> pool_bit_edge(const TimeVote& own, std::span<const PeerTime> peers) {
  std::vector<double> lengths;
  for (const PeerTime& peer : peers) lengths.push_back(std::abs(peer.vote.bit_edge));
  cap_highest(lengths);
  std::complex<double> edge = own.bit_edge;
  for (std::size_t i = 0; i < peers.size(); ++i) {
    edge += std::polar(lengths[i], std::arg(peers[i].vote.bit_edge) +
                                       static_cast<double>(peers[i].ahead_ms) * kEdgeRadPerMs);
  }
  return edge;
}

double pool_pilot_sigmas(const TimeVote& own, std::span<const PeerTime> peers, gnss::System system) {
  std::vector<double> sigmas;
  for (const PeerTime& peer : peers) {
    const double theirs = peer.vote.pilot_sigmas[gnss::index_of(system)];
    if (peer.ahead_ms == 0 && theirs != 0) sigmas.push_back(theirs);
  }
  winsorize(sigmas);
  const double alone = own.pilot_sigmas[gnss::index_of(system)];
  return std::max(alone, std::reduce(sigmas.begin(), sigmas.end(), alone) /
                             std::sqrt(static_cast<double>(sigmas.size()) + 1));
}

void add_proposals(const TimeVote& own, std::span<const PeerTime> peers, bool from_subframe, int spread_ms,
                   TimeScores& tally) {
  std::vector<std::int64_t> errors_ms;
  std::vector<double> weights;
  const auto take = [&](const TimeVote& vote, std::int64_t ahead_ms) {
    // A peer without such a proposal counts as one of no weight, or forgers alone would be all who propose.
    errors_ms.push_back(vote.proposal.error_ms + ahead_ms);
    weights.push_back(vote.from_subframe == from_subframe ? std::min(vote.proposal.weight, kMostWeight) : 0);
  };
  for (const PeerTime& peer : peers) take(peer.vote, peer.ahead_ms);
  cap_highest(weights);
  take(own, 0);
  for (std::size_t i = 0; i < weights.size(); ++i) {
    // Falls off slightly, so that the highest score lies in the middle of the proposals.
    for (int near_ms = -spread_ms; near_ms <= spread_ms; ++near_ms)
      tally.add(errors_ms[i] + near_ms, weights[i] * (1 - square(near_ms / (3.0 * spread_ms + 1))));
  }
}

std::optional<std::int64_t> confirmed_peers_ahead_ms(std::span<const PeerTime> peers) {
  std::vector<double> aheads_ms;
  std::ptrdiff_t opinions = 0;
  for (const PeerTime& peer : peers) {
    if (peer.vote.status != TimeStatus::kUnknown) ++opinions;
    if (peer.vote.status == TimeStatus::kConfirmed) aheads_ms.push_back(static_cast<double>(peer.ahead_ms));
  }
  const double middle_ms = median(aheads_ms);
  std::ptrdiff_t agreeing = 0;
  std::ptrdiff_t fresh_lead = 0;
  for (const PeerTime& peer : peers) {
    if (peer.vote.status != TimeStatus::kConfirmed) continue;
    const bool agrees = std::abs(static_cast<double>(peer.ahead_ms) - middle_ms) <= hal::kMsPerQuarter;
    agreeing += agrees ? 1 : 0;
    if (peer.is_fresh) fresh_lead += agrees ? 1 : -1;
  }
  if (2 * agreeing <= opinions || fresh_lead <= 0) return std::nullopt;
  return std::llround(middle_ms);
}

std::int64_t median_ahead_ms(std::span<const PeerTime> peers) {
  std::vector<double> aheads_ms{0};
  for (const PeerTime& peer : peers) aheads_ms.push_back(static_cast<double>(peer.ahead_ms));
  return std::llround(median(aheads_ms));
}

}  // namespace canopy::device
