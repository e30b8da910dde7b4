// journal/signal/searching-in-turns.md has the runs behind these numbers.
#include "steering/search_turns.h"

#include "acquisition/search_plan.h"
#include "steering/carrier_monitor.h"
#include "steering/own_lock.h"

namespace canopy::device {
namespace {

// A loss may be a step of the velocity or of the clock, which everyone's first searches find.
constexpr int kEagerEpochs = 2;
// A device may find a change 3 s later than it would alone.
constexpr std::size_t kLongestPeriod = 4;
constexpr std::size_t kLeastSearchers = 3;
// Of deep turns, one in so many runs every search.
constexpr std::size_t kAllOneIn = 8;
// So many blocks find a signal of 17 dB-Hz, which has the power of the noise.
constexpr double kBlocksAtUnitPower = 12;
constexpr double kFewestBlocks = 10;
// The power falls slowly, or the mouth of a tunnel would pass for the usual signal.
constexpr double kRiseGain = 0.4;
constexpr double kFallGain = 0.15;

}  // namespace

void SearchTurns::note_signal(const Grid* own, const Inbox& inbox) {
  quiet_epochs_ = 0;
  const double power = own != nullptr ? mean_power(*own) : 0;
  own_power_ += (power > own_power_ ? kRiseGain : kFallGain) * (power - own_power_);
  companions_.clear();
  for (const NamedGrid* peer : inbox.all_grids()) {
    // A far fainter peer would not find what this device can.
    if (mean_power(peer->grid) > power / 4) companions_.push_back(peer->id.device);
  }
}

void SearchTurns::note_loss(DeviceId self, const Inbox& inbox, bool has_lead) {
  const bool has_sign = has_lead || inbox.has_finder() ||
                        std::ranges::any_of(inbox.all_grids(), OwnLock::shows, &NamedGrid::grid);
  quiet_epochs_ = has_sign ? 0 : std::min(quiet_epochs_ + 1, kEagerEpochs + 1);
  group_ = 1 + std::ranges::count_if(companions_, [&](DeviceId id) { return inbox.has_heard(id); });
  rank_ = std::ranges::lower_bound(companions_, self) - companions_.begin();
}

bool SearchTurns::is_waiting() const { return quiet_epochs_ > kEagerEpochs && group_ >= 2 * kLeastSearchers; }

// Companions have mostly the same list of one another, so their ranks spread the turns evenly. About one of
// them has a deep turn in each epoch.
SearchTurns::Turn SearchTurns::turn(Epoch epoch) const {
  if (!is_waiting()) return Turn::kAll;
  const std::size_t period = std::min(group_ / kLeastSearchers, kLongestPeriod);
  const std::size_t deep_period = period * std::bit_floor(group_ / period);
  const std::size_t count = static_cast<std::size_t>(epoch) + rank_;
  if (count % period != 0) return Turn::kRest;
  if (count % deep_period != 0) return Turn::kBrief;
  return (count / deep_period + rank_) % kAllOneIn == 0 ? Turn::kAll : Turn::kDeep;
}

int SearchTurns::brief_blocks() const {
  const double blocks = kBlocksAtUnitPower / std::max(own_power_, kBlocksAtUnitPower / kWholeWindow);
  return static_cast<int>(std::lround(std::max(blocks, kFewestBlocks)));
}

}  // namespace canopy::device
