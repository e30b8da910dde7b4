#include "relative_nav/measurements/failure_value.h"

#include <algorithm>
#include <set>

#include "relative_nav/measurements/report.h"

namespace canopy::relative_nav {
namespace {

constexpr std::size_t kKeptResults = 64;
constexpr std::size_t kLeastPeers = 3;
constexpr int kLeastResults = 8;
// A radio that rounds to whole metres repeats its values too, but also gives the next ones.
constexpr double kNearM = 1.5;
// Most constants are error codes, or the least distance that the driver gives.
constexpr double kShortM = 2;
// Two ranges of one pair that follow each other mostly differ by less.
constexpr double kScatterM = 3;
// No radio that rounds to this or more makes a whole or a repeated distance remarkable.
constexpr double kCoarseStepM = 0.25;
// No radio's noise is under a step as fine as this, so its distances do not stay the same to the last digit.
constexpr double kFineStepM = 0.045;
// A blocked path seldom comes and goes by as much.
constexpr double kFarM = 30;

// To the precision of a float, which a driver may have used.
bool is_multiple(double distance_m, double step_m) {
  return std::abs(std::remainder(distance_m, step_m)) < 1e-6;
}

}  // namespace

bool FailureValue::is_in(const hal::RangingResult& result) const {
  if (!result.distance_m) return false;
  const double distance_m = *result.distance_m;
  const auto has_failed = [&](const Kept& kept) {
    return kept.peer == result.peer && kept.distance_m == distance_m && kept.verdict == Verdict::kFailed;
  };
  return distance_m == value_m_ ||
         ((looks_constant(result.peer, distance_m) || std::ranges::any_of(distances_m_, has_failed)) &&
          !is_borne_out(result.peer, distance_m));
}

// A distance that falls at once may be all that shows a ride, so the first of any value counts. But no ride
// brings one back to the last digit after a far longer one, and no radio with fine steps holds one that
// still.
FailureValue::Verdict FailureValue::judge(DeviceId peer, double distance_m) const {
  if (is_borne_out(peer, distance_m)) return Verdict::kBorneOut;
  bool has_been_far = false;
  for (auto kept = distances_m_.rbegin(); kept != distances_m_.rend(); ++kept) {
    if (kept->peer != peer) continue;
    has_been_far = has_been_far || kept->distance_m > distance_m + kFarM;
    if (kept->distance_m != distance_m) continue;
    if (kept->verdict != Verdict::kOpen) return kept->verdict;
    return has_been_far || has_fine_steps_ ? Verdict::kFailed : Verdict::kOpen;
  }
  return Verdict::kOpen;
}

bool FailureValue::looks_constant(DeviceId peer, double distance_m) const {
  if (distance_m <= kShortM && is_multiple(distance_m, 1e-3)) return true;
  const auto is_fine = [](const auto& kept) { return !is_multiple(kept.distance_m, kCoarseStepM); };
  const auto is_anothers = [&](const auto& kept) {
    return kept.peer != peer && kept.distance_m == distance_m;
  };
  return (is_multiple(distance_m, 1) || std::ranges::any_of(distances_m_, is_anothers)) &&
         std::ranges::any_of(distances_m_, is_fine) && !shows_coarse_steps();
}

// A radio may count ticks of any length, from any offset. It then repeats more values than a driver has error
// codes, and never gives one peer two that are close.
bool FailureValue::shows_coarse_steps() const {
  constexpr std::size_t kLeastRepeated = 3;
  std::set<double> repeated_m;
  for (auto a = distances_m_.begin(); a != distances_m_.end(); ++a) {
    for (auto b = distances_m_.begin(); b != a; ++b) {
      if (a->peer != b->peer || !(std::abs(a->distance_m - b->distance_m) < kCoarseStepM)) continue;
      if (a->distance_m != b->distance_m) return false;
      if (a->distance_m > kShortM) repeated_m.insert(a->distance_m);
    }
  }
  return repeated_m.size() >= kLeastRepeated;
}

// One error code does not bear out another.
bool FailureValue::is_borne_out(DeviceId peer, double distance_m) const {
  const auto last = std::find_if(distances_m_.rbegin(), distances_m_.rend(), [&](const auto& kept) {
    return kept.peer == peer && kept.distance_m != distance_m &&
           !(kept.distance_m <= kShortM && is_multiple(kept.distance_m, 1));
  });
  return last != distances_m_.rend() && std::abs(last->distance_m - distance_m) <= kScatterM;
}

bool FailureValue::note(const hal::RangingResult& result) {
  if (!result.distance_m || result.distance_m == value_m_ || !to_ranging(result)) return false;
  const double latest_m = *result.distance_m;
  has_fine_steps_ = has_fine_steps_ || std::ranges::any_of(distances_m_, [&](const Kept& kept) {
                      return kept.peer == result.peer && kept.distance_m != latest_m &&
                             std::abs(kept.distance_m - latest_m) < kFineStepM;
                    });
  const Verdict verdict = judge(result.peer, latest_m);
  if (distances_m_.size() == kKeptResults) distances_m_.pop_front();
  distances_m_.push_back({result.peer, latest_m, verdict});
  if (!is_common(latest_m)) return verdict == Verdict::kFailed;
  value_m_ = latest_m;
  return true;
}

// Whether the distance has come often, from several peers, and none near it has.
bool FailureValue::is_common(double latest_m) const {
  std::set<DeviceId> peers;
  int results = 0;
  for (const auto& [peer, distance_m, verdict] : distances_m_) {
    if (!(std::abs(distance_m - latest_m) <= kNearM)) continue;
    if (distance_m != latest_m) return false;
    peers.insert(peer);
    ++results;
  }
  return peers.size() >= kLeastPeers && results >= kLeastResults;
}

}  // namespace canopy::relative_nav
