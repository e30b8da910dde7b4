#include "device/sheet_policy.h"

#include <utility>

#include "device/joint.h"

namespace canopy::device {
namespace {

// Powers are those of a 20 ms block: 1 is 17 dB-Hz. Stronger signals lose little to squaring.
constexpr double kStartBelowPower = 0.6;
constexpr double kStopAbovePower = 0.72;
// So that a few devices under a repeater do not speak for the cluster.
constexpr float kMostPower = 1.5F;
constexpr double kStandingMS = 0.35;
constexpr int kMemoryEpochs = 8;
constexpr int kLeastEpochs = 3;

// The bits can be read once the sheets' powers add up to about this.
constexpr double kPooledPower = 4;
constexpr int kMostTurns = 4;
constexpr std::size_t kLeastPeers = 8;

// With this many neighbours the link is full, and ranging and its reports give up bytes for the sheets. The
// weaker the signal, the less the geometry's error counts beside its noise.
constexpr std::size_t kCrowd = 40;
constexpr std::array<int, kMostTurns + 1> kRangingsByTurns = {hal::kRangingsPerSecond, 6, 5, 4, 3};
// With this many, or on a slow link, sheets also cost peers.
constexpr std::size_t kFullCrowd = 48;
// A link that carries fewer needs them all for the geometry.
constexpr std::size_t kPeersToSpare = 24;
// The share of information that each turn's ranging was worth.
constexpr double kCostOfTurn = 0.05;

// Grants must grow and frequencies be learnt before the payoff shows.
constexpr int kTrialEpochs = 20;
// One device that stops lowers the others' payoff, so after a good trial a dip must not start a stampede.
constexpr double kPatience = 0.85;
constexpr std::size_t kSheetsOfATrial = 4;
// Sheets pay only if most devices send them, so all try again in the same epoch.
constexpr Epoch kRetryPeriod = 120;

}  // namespace

ClusterState survey(std::span<const NamedGrid* const> grids) {
  ClusterState state;
  double slices = 0;
  double held = 0;
  double plain = 0;
  for (const NamedGrid* named : grids) {
    const Grid& grid = named->grid;
    if (grid.reference.velocity_m_s.norm() < kStandingMS)
      state.standing += 1 / static_cast<double>(grids.size());
    for (const Slice& slice : grid.slices) {
      const double level = std::min(slice.level, kMostPower);
      state.power += std::min(slice.taps[hal::kPromptTap], kMostPower);
      if (gnss::signal_of(slice.id).has_pilot()) continue;
      held += information(gps_shape(), level, slice.looks, 0, slice.gain);
      plain += information(gps_shape(), level, grid.looks, 0);
      ++slices;
    }
  }
  return slices > 0 ? ClusterState{state.power / slices, state.standing, held / plain} : ClusterState{};
}

void SheetPolicy::observe(const ClusterState& state, std::size_t sheets_heard) {
  heard_ = sheets_heard;
  observed_ = std::min(observed_ + 1, kMemoryEpochs);
  mean_.power += (state.power - mean_.power) / observed_;
  mean_.standing += (state.standing - mean_.standing) / observed_;
  // Only the second half of a trial counts.
  mean_.payoff += (state.payoff - mean_.payoff) / std::clamp(shared_ - kTrialEpochs / 2, 1, kMemoryEpochs);
}

// Whether a trial is likely to pay on a full link. The rule is a fit to measured payoffs. It is more lenient
// once others are trying, since a trial by only some of the devices costs bytes and proves nothing.
bool SheetPolicy::is_promising(int turns, double sheets) const {
  constexpr double kWalkerWorth = 0.2;
  constexpr double kLeastEvidence = 0.35;
  constexpr double kEvidenceForTurn = 0.15;
  constexpr double kLenience = 0.6;
  const bool others_try = heard_ >= kSheetsOfATrial;
  if (!others_try && observed_ < kMemoryEpochs) return false;
  const double evidence = sheets * std::pow(mean_.power, 1.5) * std::lerp(kWalkerWorth, 1.0, mean_.standing);
  return evidence >= (kLeastEvidence + kEvidenceForTurn * turns) * (others_try ? kLenience : 1);
}

SheetPlan SheetPolicy::plan(Epoch epoch, std::size_t peers, std::size_t neighbours) {
  const int shared = std::exchange(shared_, 0);
  const bool weak = mean_.power > 0 && mean_.power < (shared > 0 ? kStopAbovePower : kStartBelowPower);
  const bool resting = epoch < rest_until_ && epoch + 2 * kRetryPeriod > rest_until_;
  if (observed_ < kLeastEpochs || !weak || resting || peers < kLeastPeers) return {};

  const double sheets_a_turn = static_cast<double>(peers) / 5;
  const auto turns = static_cast<int>(
      std::clamp<double>(std::round(kPooledPower / mean_.power / sheets_a_turn), 1, kMostTurns));
  const bool full = neighbours >= kFullCrowd || 5 * peers < 4 * neighbours;
  const bool crowded = full || neighbours >= kCrowd;
  if (full && shared == 0 && (peers < kPeersToSpare || !is_promising(turns, turns * sheets_a_turn)))
    return {};
  peers_without_ = std::max(peers, shared == 0 ? 0 : std::min(peers_without_, neighbours));
  const double cost =
      static_cast<double>(peers_without_) / static_cast<double>(peers) * (1 + kCostOfTurn * turns);
  if (crowded && shared >= kTrialEpochs && mean_.payoff < cost * (shared > kTrialEpochs ? kPatience : 1)) {
    rest_until_ = (epoch + kRetryPeriod / 4) / kRetryPeriod * kRetryPeriod + kRetryPeriod;
    return {};
  }
  shared_ = std::min(shared + 1, kTrialEpochs + 1);
  return {turns, kRangingsByTurns[crowded ? turns : 0]};
}

}  // namespace canopy::device
