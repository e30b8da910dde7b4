// journal/signal/searching-in-turns.md has the runs behind these numbers.
#include "steering/search_turns.h"

#include "acquisition/search_plan.h"
#include "positioning/fuse.h"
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
// A train is within a link's reach of a platform for about 13 s of a tunnel, at either end. One that stays
// for longer has stopped there, and its riders may lack the signal for another reason.
constexpr int kLongestApproachEpochs = 20;

}  // namespace

void SearchTurns::note_signal(const Grid* own, const Inbox& inbox) {
  quiet_epochs_ = platform_epochs_ = 0;
  has_left_platform_ = false;
  const double power = own != nullptr ? mean_power(*own) : 0;
  own_power_ += (power > own_power_ ? kRiseGain : kFallGain) * (power - own_power_);
  const Vec2 ride_m_s = own != nullptr ? own->reference.velocity_m_s : Vec2::Zero();
  is_riding_ = ride_m_s.norm() > kLeastCarriedMS;
  companions_.clear();
  for (const NamedGrid* peer : inbox.all_grids()) {
    const bool is_aboard = (peer->grid.reference.velocity_m_s - ride_m_s).norm() < ride_m_s.norm() / 2;
    // A far fainter peer would not find what this device can.
    if (mean_power(peer->grid) > power / 4 && (is_aboard || !is_riding_))
      companions_.push_back(peer->id.device);
  }
}

bool SearchTurns::heeds(DeviceId peer) const {
  return !is_riding_ || platform_epochs_ > kLongestApproachEpochs ||
         std::ranges::binary_search(companions_, peer);
}

void SearchTurns::note_loss(DeviceId self, const Inbox& inbox, bool has_lead) {
  std::vector<DeviceId> with_signal(inbox.finders().begin(), inbox.finders().end());
  for (const NamedGrid* peer : inbox.all_grids()) {
    if (OwnLock::shows(peer->grid)) with_signal.push_back(peer->id.device);
  }
  platform_epochs_ = with_signal.empty() ? 0 : std::min(platform_epochs_ + 1, kLongestApproachEpochs + 1);
  has_left_platform_ = has_left_platform_ || with_signal.empty();
  const bool has_sign = has_lead || std::ranges::any_of(with_signal, [&](DeviceId id) { return heeds(id); });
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
  // Near the next platform the signal may be back already, and hidden by a fault of the clocks.
  const bool is_arriving = has_left_platform_ && platform_epochs_ > 0;
  return is_arriving || (count / deep_period + rank_) % kAllOneIn == 0 ? Turn::kAll : Turn::kDeep;
}

int SearchTurns::brief_blocks() const {
  const double blocks = kBlocksAtUnitPower / std::max(own_power_, kBlocksAtUnitPower / kWholeWindow);
  return static_cast<int>(std::lround(std::max(blocks, kFewestBlocks)));
}

bool SearchTurns::is_faint() const { return brief_blocks() > kWholeWindow / 2; }

}  // namespace canopy::device
