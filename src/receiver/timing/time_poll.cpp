#include "timing/time_poll.h"

#include <numeric>
#include <utility>

#include "base/statistics.h"
#include "integrity/threats.h"
#include "timing/bit_sync.h"

namespace canopy::device {
namespace {

// A log-likelihood ratio. Beyond it, faults of the model are likelier than those of noise.
constexpr double kMostWeight = 40;

std::size_t most_wrong(std::size_t heard, std::size_t neighbours) {
  return integrity::most_wrong_peers(std::max(heard, neighbours), heard).likely();
}

// Lowers the values that wrong peers could have raised to the highest of the rest.
void cap_highest(std::vector<double>& values, std::size_t neighbours) {
  const std::size_t wrong = most_wrong(values.size(), neighbours);
  const double cap = wrong < values.size() ? ranked(std::vector(values), values.size() - 1 - wrong) : 0;
  for (double& value : values) value = std::min(value, cap);
}

// The same at both ends (Winsor's rule) keeps the mean of noise at zero. Among a few, it would multiply one
// value.
void winsorize(std::vector<double>& values, std::size_t neighbours) {
  cap_highest(values, neighbours);
  if (values.size() <= 4 * most_wrong(values.size(), neighbours)) return;
  for (double& value : values) value = -value;
  cap_highest(values, neighbours);
  for (double& value : values) value = -value;
}

}  // namespace

std::complex<double> pool_bit_edge(const TimeVote& own, PeerVotes peers) {
  std::vector<double> lengths;
  for (const PeerTime& peer : peers.votes) lengths.push_back(std::abs(peer.vote.bit_edge));
  cap_highest(lengths, peers.neighbours);
  std::complex<double> edge = own.bit_edge;
  for (std::size_t i = 0; i < peers.votes.size(); ++i) {
    edge += std::polar(lengths[i], std::arg(peers.votes[i].vote.bit_edge) +
                                       static_cast<double>(peers.votes[i].ahead_ms) * kEdgeRadPerMs);
  }
  return edge;
}

double pool_pilot_sigmas(const TimeVote& own, PeerVotes peers, gnss::System system) {
  std::vector<double> sigmas;
  for (const PeerTime& peer : peers.votes) {
    const double theirs = peer.vote.pilot_sigmas[gnss::index_of(system)];
    if (peer.ahead_ms == 0 && theirs != 0) sigmas.push_back(theirs);
  }
  winsorize(sigmas, peers.neighbours);
  const double alone = own.pilot_sigmas[gnss::index_of(system)];
  return std::max(alone, std::reduce(sigmas.begin(), sigmas.end(), alone) /
                             std::sqrt(static_cast<double>(sigmas.size()) + 1));
}

void add_proposals(const TimeVote& own, PeerVotes peers, bool from_subframe, int spread_ms,
                   TimeScores& tally) {
  std::vector<std::int64_t> errors_ms;
  std::vector<double> weights;
  const auto take = [&](const TimeVote& vote, std::int64_t ahead_ms) {
    // A peer without such a proposal counts as one of no weight, or forgers alone would be all who propose.
    errors_ms.push_back(vote.proposal.error_ms + ahead_ms);
    weights.push_back(vote.from_subframe == from_subframe ? std::min(vote.proposal.weight, kMostWeight) : 0);
  };
  for (const PeerTime& peer : peers.votes) take(peer.vote, peer.ahead_ms);
  cap_highest(weights, peers.neighbours);
  take(own, 0);
  for (std::size_t i = 0; i < weights.size(); ++i) {
    // Falls off slightly, so that the highest score lies in the middle of the proposals.
    for (int near_ms = -spread_ms; near_ms <= spread_ms; ++near_ms)
      tally.add(errors_ms[i] + near_ms, weights[i] * (1 - square(near_ms / (3.0 * spread_ms + 1))));
  }
}

CountEvidence pool_count(PeerVotes peers, int error_ms) {
  CountEvidence sums{};
  std::vector<double> values;
  for (std::size_t change = 0; change < sums.size(); ++change) {
    values.clear();
    for (const PeerTime& peer : peers.votes) {
      if (peer.vote.count && std::abs(peer.ahead_ms - error_ms) <= hal::kMsPerQuarter)
        values.push_back((*peer.vote.count)[change]);
    }
    // Wrong peers may push either way, so both ends are left out.
    const auto wrong = static_cast<std::ptrdiff_t>(most_wrong(values.size(), peers.neighbours));
    std::ranges::sort(values);
    if (std::ssize(values) > 2 * wrong)
      sums[change] = std::reduce(values.begin() + wrong, values.end() - wrong);
  }
  return sums;
}

std::optional<std::int64_t> confirmed_peers_ahead_ms(PeerVotes peers) {
  std::vector<double> aheads_ms;
  std::ptrdiff_t opinions = 0;
  for (const PeerTime& peer : peers.votes) {
    if (peer.vote.status != TimeStatus::kUnknown) ++opinions;
    if (peer.vote.status == TimeStatus::kConfirmed) aheads_ms.push_back(static_cast<double>(peer.ahead_ms));
  }
  const double middle_ms = median(aheads_ms);
  std::ptrdiff_t agreeing = 0;
  std::ptrdiff_t fresh_lead = 0;
  for (const PeerTime& peer : peers.votes) {
    if (peer.vote.status != TimeStatus::kConfirmed) continue;
    const bool agrees = std::abs(static_cast<double>(peer.ahead_ms) - middle_ms) <= hal::kMsPerQuarter;
    agreeing += agrees ? 1 : 0;
    if (peer.is_fresh) fresh_lead += agrees ? 1 : -1;
  }
  // While no one else has an opinion, the only ones may be forged.
  const std::size_t wrong = most_wrong(peers.votes.size(), peers.neighbours);
  if (2 * agreeing <= opinions || std::cmp_less_equal(agreeing, wrong) || fresh_lead <= 0)
    return std::nullopt;
  return std::llround(middle_ms);
}

std::int64_t median_ahead_ms(PeerVotes peers) {
  std::vector<double> aheads_ms{0};
  for (const PeerTime& peer : peers.votes) aheads_ms.push_back(static_cast<double>(peer.ahead_ms));
  return std::llround(median(aheads_ms));
}

}  // namespace canopy::device
