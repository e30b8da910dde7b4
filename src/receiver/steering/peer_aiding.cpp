#include "steering/peer_aiding.h"

#include <numeric>

#include "base/statistics.h"
#include "positioning/sightings.h"
#include "steering/own_lock.h"
#include "timing/timestamp_check.h"

namespace canopy::device {
namespace {

constexpr std::size_t kMostAsked = 15;
constexpr double kFarM = 300;
// Twice the worst oscillator that the search covers. Ranging can take a run of lost samples for a far higher
// rate, and a clock that ran at it would leave its range of the time unseen.
constexpr double kMostOscillatorRate = 200e-6;

Vec2 carried_m_s(const NamedGrid& named, const relative_nav::Relative& relative) {
  const Vec2 unexplained_m_s = named.grid.reference.velocity_m_s - relative.velocity_m_s;
  return unexplained_m_s.norm() > kLeastCarriedMS ? unexplained_m_s : Vec2::Zero();
}

bool holds_signal(const relative_nav::SkyPosition& place) {
  return place.error && !place.error->has_lost_signal;
}

std::vector<PeerAid> aids_of(const FusionInput& input, std::span<const NamedGrid* const> grids, Epoch epoch,
                             LockState lock_state, const std::set<DeviceId>& distrusted) {
  std::vector<double> levels;
  for (const NamedGrid* named : grids) levels.push_back(named->peak_power);
  const double limit = kRepeaterPowerRatio * std::max(median(levels), 0.1);
  std::vector<PeerAid> aids;
  for (std::size_t i = 0; i < grids.size() && aids.size() < kMostAsked; ++i) {
    // Starts at another peer in each epoch.
    const NamedGrid& named = *grids[(i + static_cast<std::size_t>(epoch) * kMostAsked) % grids.size()];
    if (named.grid.lock_state != lock_state || named.peak_power > limit ||
        (distrusted.contains(named.id.device) && !has_clear_find(named.grid)))
      continue;
    const auto relative = relative_to(input, named.id.device);
    if (!relative || !relative->clock_known || !(relative->clock_sigma_m < kFarM)) continue;
    PeerAid aid{inherit(named.grid.reference, *relative, input.instant, epoch),
                lock_state,
                carried_m_s(named, *relative),
                {named.id.device}};
    if (!(std::abs(aid.reference.clock_rate) <= kMostOscillatorRate)) continue;
    aid.reference.velocity_m_s = input.neighbourhood.own_motion().velocity_m_s + aid.carried_m_s;
    aids.push_back(std::move(aid));
  }
  return aids;
}

}  // namespace

// A weak rider often has no place of its own, and a layout that has missed its ride would then shift the own
// slices out of its fix.
std::optional<Vec2> own_ride_against(const FusionInput& input, const Vec2& carried_m_s) {
  // A window that looks further than this from the device's velocity keeps under half of its satellites'
  // power.
  constexpr double kShownWithinMS = 8;
  const auto own =
      std::ranges::find(input.grids, input.self, [](const NamedGrid* named) { return named->id.device; });
  if (own == input.grids.end() || !input.monitor.steers_as_alone()) return std::nullopt;
  const Grid& grid = (*own)->grid;
  const Vec2 own_m_s = grid.reference.velocity_m_s - input.neighbourhood.own_motion().velocity_m_s;
  if ((own_m_s - carried_m_s).norm() <= kShownWithinMS || !holds_its_levels(grid)) return std::nullopt;
  return own_m_s;
}

// After an abrupt start or stop, each device follows its own carriers an epoch before a solution could. And
// when a train leaves its platform behind, the layout comes to take the train for being at rest.
std::optional<Vec2> find_carried_m_s(const FusionInput& input,
                                     std::span<const relative_nav::SkyPosition> places) {
  // Only ranges show that a peer rides with this device. One without them may be on a passing train.
  const auto is_tied = [&](DeviceId device) {
    const auto relative = relative_to(input, device);
    return device == input.self || (relative && relative->layout_m);
  };
  const bool has_tied = std::ranges::any_of(places, [&](const relative_nav::SkyPosition& place) {
    return holds_signal(place) && is_tied(place.device);
  });
  const auto votes = [&](DeviceId device) { return !has_tied || is_tied(device); };
  const auto voters = static_cast<std::size_t>(
      std::ranges::count_if(input.grids, [&](const NamedGrid* named) { return votes(named->id.device); }));
  std::vector<Vec2> others_m_s;
  for (const relative_nav::SkyPosition& place : places) {
    const auto relative = relative_to(input, place.device);
    if (!relative || !holds_signal(place) || !votes(place.device)) continue;
    const Vec2 unexplained_m_s = place.velocity_m_s - relative->velocity_m_s;
    const bool differs = (unexplained_m_s - input.carried_m_s).norm() > kLeastCarriedMS;
    // A signal that seems sound is the best witness of its own device's ride. The layout can miss one for
    // good.
    if (place.device == input.self && input.monitor.has_nothing_against_own_signal())
      return differs ? std::optional(unexplained_m_s) : std::nullopt;
    if (differs) others_m_s.push_back(unexplained_m_s);
  }
  for (const Vec2& candidate_m_s : others_m_s) {
    Vec2 sum_m_s = Vec2::Zero();
    std::size_t agreeing = 0;
    for (const Vec2& other_m_s : others_m_s) {
      if ((other_m_s - candidate_m_s).norm() > kLeastCarriedMS) continue;
      sum_m_s += other_m_s;
      ++agreeing;
    }
    if (2 * agreeing <= voters) continue;
    const Vec2 voted_m_s = sum_m_s / static_cast<double>(agreeing);
    return own_ride_against(input, voted_m_s).value_or(voted_m_s);
  }
  return own_ride_against(input, input.carried_m_s);
}

bool has_clear_find(const Grid& grid) {
  return grid.lock_state != LockState::kFollowing && OwnLock::shows(grid);
}

double distance_m(const Reference& a, const Reference& b) {
  constexpr double kMetresPerHz = 4;
  constexpr double kTypicalRateMS = 500;
  const double late_s = a.since_middle_s(b.middle) - static_cast<double>(b.epoch - a.epoch);
  return std::sqrt((a.ecef - b.ecef).squaredNorm() / 2 + square(split_time(late_s).rest_m) +
                   square(late_s * kTypicalRateMS) +
                   ((a.velocity_m_s - b.velocity_m_s) / gnss::kWavelengthM * kMetresPerHz).squaredNorm() / 2 +
                   square((a.clock_rate - b.clock_rate) * gnss::kCarrierHz * kMetresPerHz));
}

std::optional<PeerAid> find_aid(const FusionInput& input, std::span<const NamedGrid* const> grids,
                                Epoch epoch, const std::set<DeviceId>& distrusted) {
  std::vector<PeerAid> aids = aids_of(input, grids, epoch, LockState::kConfirmed, {});
  if (aids.empty()) aids = aids_of(input, grids, epoch, LockState::kFound, distrusted);
  if (aids.empty()) return std::nullopt;
  std::vector<double> sums(aids.size());
  for (std::size_t a = 0; a < aids.size(); ++a) {
    for (std::size_t b = 0; b < a; ++b) {
      const double apart_m = std::min(distance_m(aids[a].reference, aids[b].reference), kFarM);
      sums[a] += apart_m;
      sums[b] += apart_m;
    }
  }
  PeerAid aid = aids[std::ranges::min_element(sums) - sums.begin()];
  aid.sources.clear();
  for (const PeerAid& other : aids) {
    if (distance_m(aid.reference, other.reference) < kFarM) aid.sources.push_back(other.sources.front());
  }
  return aid;
}

std::optional<double> find_common_rate(const FusionInput& input, std::span<const NamedGrid* const> grids) {
  constexpr std::size_t kLeastRates = 3;
  std::vector<double> rates;
  for (const NamedGrid* named : grids) {
    const auto relative = relative_to(input, named->id.device);
    if (relative && relative->clock_known && relative->clock_sigma_m < kFarM && OwnLock::shows(named->grid))
      rates.push_back((1 + named->grid.reference.clock_rate) / (1 + relative->clock_rate) - 1);
  }
  if (rates.size() == 2) {
    // Further apart than the first, a pair's grids soon cannot be summed. Half of the second moves the code
    // by 12 m/s, which the one that was right can bear.
    constexpr double kLeastApartHz = 24;
    constexpr double kMostApartHz = 130;
    const double apart_hz = std::abs(rates[0] - rates[1]) * gnss::kCarrierHz;
    if (apart_hz > kLeastApartHz && apart_hz < kMostApartHz) return std::midpoint(rates[0], rates[1]);
  }
  return rates.size() < kLeastRates ? std::nullopt : std::optional(median(rates));
}

std::optional<Reference> find_place(const FusionInput& input, std::span<const NamedGrid* const> grids,
                                    Epoch epoch, bool with_unranged) {
  const auto is_confirmed = [](const Grid& grid) { return grid.lock_state == LockState::kConfirmed; };
  const auto counts =
      std::ranges::any_of(grids, is_confirmed, &NamedGrid::grid) ? +is_confirmed : has_clear_find;
  std::vector<Reference> places;
  for (const NamedGrid* named : grids) {
    const auto relative = input.neighbourhood.relative(named->id.device);
    if (!counts(named->grid) || !relative || relative->clock_known) continue;
    if (!with_unranged && !input.neighbourhood.distance_m(named->id.device)) continue;
    places.push_back(inherit(named->grid.reference, *relative, input.instant, epoch));
    places.back().velocity_m_s =
        input.neighbourhood.own_motion().velocity_m_s + carried_m_s(*named, *relative);
    if (places.size() == kMostAsked) break;
  }
  if (places.empty()) return std::nullopt;
  return most_central(places);
}

Reference most_central(std::span<const Reference> places) {
  return *std::ranges::min_element(places, {}, [&](const Reference& place) {
    double sum_m = 0;
    for (const Reference& other : places) sum_m += std::min((place.ecef - other.ecef).norm(), kFarM);
    return sum_m;
  });
}

std::vector<PeerTime> time_votes(const FusionInput& input, std::span<const NamedGrid* const> grids,
                                 const Reference& reference, LocalNs fresh_from) {
  std::vector<PeerTime> votes;
  for (const NamedGrid* named : grids) {
    if (named->id.device == input.self) continue;
    const auto relative = relative_to(input, named->id.device);
    if (!relative || !relative->clock_known) continue;
    const Alignment alignment =
        align(reference, named->grid.reference, *relative, input.instant, Vec2::Zero());
    if (!(std::abs(alignment.clock_m) < kFarM && std::abs(alignment.late_s) < 1)) continue;
    votes.push_back({named->grid.time, -split_time(alignment.late_s).whole_ms,
                     relative->ranged_at >= fresh_from, prompt_sigmas(named->grid)});
  }
  return votes;
}

}  // namespace canopy::device
