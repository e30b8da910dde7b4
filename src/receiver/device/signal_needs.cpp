// journal/signal/signal-by-need.md has the runs behind these numbers.
#include "device/signal_needs.h"

#include <utility>

#include "base/statistics.h"

namespace canopy::device {
namespace {

// A shorter grid gives its sender too vague a place for the test of repeaters.
constexpr double kLeastSentBlocks = 10;
// That test needs sharper places of a smaller crowd, and they must outlast the first second of a fade.
constexpr std::size_t kSmallCrowd = 20;
constexpr double kLeastBlocksOfSmallCrowd = 17;
// A good fix has 75 m, and about one bound in a hundred is 13 m over the usual.
constexpr double kWidestUsualBoundM = 62;
// A bound grows as about this root of the signal's shortness.
constexpr double kBoundRoot = 5;
// Of the median satellite's pooled peak. This follows a fade at once, where the bound takes two epochs.
constexpr double kLeastDeflection = 16;
// A window that leaves an older ride open widens its bound by some 40 m. Its evidence varies from one epoch
// to the next, so it should usually have this many times what it takes.
constexpr double kLeastRideEvidence = 4;
// Unless the peers have this much of the fix's weight, a shorter window would give a worse fix than alone.
constexpr double kLeastPeersWeight = 0.5;

constexpr double kGoodBoundM = 75;
constexpr double kMostLostShare = 0.004;
constexpr double kRiseAfterLoss = 1.5;

// A need moves these shares of the way to an epoch's own, by their logarithms. One that has doubled is no
// noise, and is taken whole.
constexpr double kRiseGain = 0.4;
constexpr double kFallGain = 0.25;
constexpr double kOwnFallGain = 0.15;  // a walker's signal fades and returns within seconds
constexpr double kSuddenRise = 2;

double follow(double need, double now, double most, double fall_gain) {
  now = std::clamp(now, kLeastSentBlocks / 2, kSuddenRise * most);
  const double gain = now >= kSuddenRise * need ? 1 : now > need ? kRiseGain : fall_gain;
  return std::clamp(need * std::pow(now / need, gain), kLeastSentBlocks, most);
}

double usual_blocks(std::span<const NamedGrid* const> grids) {
  std::vector<double> blocks;
  blocks.reserve(grids.size());
  for (const NamedGrid* named : grids) blocks.push_back(named->grid.looks);
  return median(blocks);
}

double usual_deflection(std::span<const integrity::Pseudorange> ranges) {
  std::vector<double> deflections;
  deflections.reserve(ranges.size());
  for (const integrity::Pseudorange& range : ranges) deflections.push_back(range.deflection);
  return median(deflections);
}

// With clear peaks, whole windows narrow a bound by about 10 m, so one that the ranges or a ride have made
// far wider is not worth them. A vast bound may only lack sharp places for the test of repeaters.
double bound_to_mend_m(double bound_m, double deflection) {
  constexpr double kHopelessM = 85;
  constexpr double kVastM = 600;
  constexpr double kClearDeflection = 25;
  return deflection > kClearDeflection && bound_m > kHopelessM && bound_m < kVastM ? 0 : bound_m;
}

double need_of_own(const SignalNeeds::Outcome& outcome) {
  if (!outcome.has_fix || outcome.own == nullptr || !(outcome.ride_evidence > 0)) return INFINITY;
  if (outcome.fusion.fix->bound_h_m > kGoodBoundM) return INFINITY;
  // Without pilots, only whole words and subframes show that the time has stepped.
  if (outcome.own->slices.empty() || !gnss::signal_of(outcome.own->slices.back().id).has_pilot())
    return INFINITY;
  if (outcome.fusion.peers_weight < kLeastPeersWeight) return INFINITY;
  return outcome.own->looks * kLeastRideEvidence / outcome.ride_evidence;
}

}  // namespace

// Single wide bounds come from the ranges, so the median of three counts.
double SignalNeeds::need_of_pool(const Outcome& outcome) {
  const Fusion& fusion = outcome.fusion;
  const bool has_pool = !fusion.findings.ranges.empty() && !outcome.grids.empty();
  const double deflection = has_pool ? usual_deflection(fusion.findings.ranges) : 0;
  std::shift_right(bounds_m_.begin(), bounds_m_.end(), 1);
  bounds_m_.front() = outcome.has_fix ? bound_to_mend_m(fusion.fix->bound_h_m, deflection) : INFINITY;
  if (joining_epochs_ > 0) bounds_m_.fill(bounds_m_.front());
  if (!has_pool) return INFINITY;
  std::array bounds_m = bounds_m_;
  const double need =
      usual_blocks(outcome.grids) *
      std::max(std::pow(ranked(bounds_m, 1) / kWidestUsualBoundM, kBoundRoot), kLeastDeflection / deflection);
  return outcome.grids.size() < kSmallCrowd ? std::max(need, kLeastBlocksOfSmallCrowd) : need;
}

// The margins cannot foresee every wide bound. Each good fix that is lost therefore raises the crowd's
// signal, and that wears off in the time in which the crowd may lose one more.
void SignalNeeds::note_losses(const Outcome& outcome) {
  const bool is_good = outcome.has_fix && outcome.fusion.fix->bound_h_m <= kGoodBoundM;
  after_loss_ /= std::pow(kRiseAfterLoss, kMostLostShare * static_cast<double>(outcome.grids.size()));
  if (std::exchange(was_good_, is_good) && !is_good && joining_epochs_ == 0 && !outcome.grids.empty())
    after_loss_ = std::min(kRiseAfterLoss * usual_blocks(outcome.grids), kWhole);
}

void SignalNeeds::observe(const Outcome& outcome) {
  had_fix_ = outcome.has_fix;
  const double of_pool = need_of_pool(outcome);
  needs_.own = follow(needs_.own, need_of_own(outcome), kWhole, kOwnFallGain);
  note_losses(outcome);
  if (joining_epochs_ > 0) {
    needs_.sent = std::clamp(of_pool, kLeastSentBlocks, kWhole);
    const bool has_joined = had_fix_ && outcome.fusion.fix->bound_h_m <= kWidestUsualBoundM;
    joining_epochs_ = has_joined ? 0 : joining_epochs_ - 1;
  } else {
    needs_.sent = follow(needs_.sent, of_pool, kWhole, kFallGain);
    needs_.sent = std::clamp(after_loss_, needs_.sent, kWhole);
  }
  asked_ = {0, asked_[0], asked_[1]};
  if (had_fix_) last_enough_ = {needs_.own, std::max<double>(needs_.sent, std::ranges::max(asked_))};
}

void SignalNeeds::hear(const link::Requests& requests) {
  asked_[0] = std::max(asked_[0], requests.signal_blocks);
}

unsigned SignalNeeds::request() const {
  const bool asks = joining_epochs_ == 0 && needs_.sent >= kLeastSentBlocks + 1;
  return asks ? static_cast<unsigned>(needs_.sent) : 0;
}

}  // namespace canopy::device
