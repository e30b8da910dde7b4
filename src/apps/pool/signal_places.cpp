#include "pool/signal_places.h"

#include "base/statistics.h"
#include "fusion/sky_position.h"
#include "sharing/inbox.h"

namespace canopy::pool {
namespace {

// The median of fewer places says little about their scatter.
constexpr std::size_t kLeastSightings = 5;
// For Gaussian errors: the median squared distance in the plane over one axis's variance, and the variance of
// a median over that of a mean.
constexpr double kMedianSquaredDistance = 1.386;
constexpr double kMedianInefficiency = 1.571;

template <typename Seen, typename Value>
double median_of(std::span<const Seen> sightings, Value value) {
  std::vector<double> values(sightings.size());
  std::ranges::transform(sightings, values.begin(), value);
  return median(values);
}

std::optional<double> overbound_of_median(std::span<const relative_nav::SkyPosition> sightings) {
  std::vector<double> lasting_m2;
  std::vector<double> whole_m2;
  for (const relative_nav::SkyPosition& seen : sightings) {
    if (!seen.error) continue;
    lasting_m2.push_back(square(seen.error->lasting_m));
    whole_m2.push_back(square(seen.error->overbound_m));
  }
  if (whole_m2.size() < kLeastSightings) return std::nullopt;
  const double passing_m2 = std::max(median(whole_m2) - median(lasting_m2), 0.0);
  return std::sqrt(median(lasting_m2) +
                   kMedianInefficiency * passing_m2 / static_cast<double>(whole_m2.size()));
}

Vec2 middle_of(std::span<const relative_nav::SkyPosition> sightings) {
  return {median_of(sightings, [](const auto& seen) { return seen.position_m.x(); }),
          median_of(sightings, [](const auto& seen) { return seen.position_m.y(); })};
}

// A median over the whole trial hides a move that lasts for under half of it.
std::optional<Stray> stray_from(const Vec2& middle_m, std::span<const relative_nav::SkyPosition> sightings) {
  constexpr std::size_t kPart = 2 * kLeastSightings - 1;
  std::optional<Stray> worst;
  for (; sightings.size() >= kPart; sightings = sightings.subspan(1)) {
    const auto part = sightings.first(kPart);
    const Stray stray{(middle_of(part) - middle_m).norm(),
                      median_of(part, [](const auto& seen) { return seen.sigma_m; })};
    if (!worst || stray.apart_m * worst->sigma_m > worst->apart_m * stray.sigma_m) worst = stray;
  }
  return worst;
}

// The part of the stated variance that does not show as scatter between epochs is the same in all of them.
SignalPlace average(std::span<const relative_nav::SkyPosition> sightings) {
  const Vec2 middle_m = middle_of(sightings);
  const double scatter_m2 =
      median_of(sightings, [&](const auto& seen) { return (seen.position_m - middle_m).squaredNorm(); }) /
      kMedianSquaredDistance;
  const double stated_m2 = median_of(sightings, [](const auto& seen) { return square(seen.sigma_m); });
  return {middle_m,
          std::sqrt(std::max(stated_m2 - scatter_m2, square(kLeastLastingM)) +
                    kMedianInefficiency * scatter_m2 / static_cast<double>(sightings.size())),
          overbound_of_median(sightings), stray_from(middle_m, sightings)};
}

}  // namespace

// Most of a solo height's error is from echoes that outlast these fixes, so their number buys nothing.
std::optional<SignalHeight> average_height(std::span<const SignalHeight> fixes) {
  if (fixes.size() < kLeastSightings) return std::nullopt;
  return SignalHeight{median_of(fixes, [](const SignalHeight& fix) { return fix.height_m; }),
                      median_of(fixes, [](const SignalHeight& fix) { return fix.sigma_m; })};
}

// It looks for its signal only near its mark, so one that is moved quickly shows no other place.
bool goes_unseen(std::span<const Epoch> seen, Epoch end) {
  const auto is_gap = [](Epoch from, Epoch to) { return to - from > static_cast<Epoch>(kLeastSightings); };
  return seen.empty() || is_gap(seen.back(), end) || std::ranges::adjacent_find(seen, is_gap) != seen.end();
}

SignalPlaces signal_places(const Trial& trial, const Logs& logs, const std::map<DeviceId, Epoch>& ends) {
  std::map<Epoch, std::vector<device::NamedGrid>> by_epoch;
  for (const auto& [id, records] : logs) {
    for (const hal::GridRecord& record : records) {
      if (record.part != hal::kFirstPart) continue;
      if (auto named = device::open_grid(id, {record.epoch, record.part, record.payload}))
        by_epoch[record.epoch].push_back(std::move(*named));
    }
  }
  std::map<DeviceId, std::vector<relative_nav::SkyPosition>> sightings;
  std::map<DeviceId, std::vector<Epoch>> epochs;
  for (const auto& [epoch, grids] : by_epoch) {
    std::vector<const device::NamedGrid*> pointers;
    for (const device::NamedGrid& named : grids) pointers.push_back(&named);
    device::Reference origin = grids.front().grid.reference;
    const device::Sky sky = device::sky_at(trial.navigation, origin, trial.systems.used);
    origin.ecef = gnss::to_ecef(trial.receivers.front().settings.position);
    for (const relative_nav::SkyPosition& seen : device::sky_positions(pointers, origin, sky)) {
      sightings[seen.device].push_back(seen);
      epochs[seen.device].push_back(epoch);
    }
  }
  SignalPlaces places;
  for (const auto& [id, seen] : sightings) {
    if (seen.size() < kLeastSightings) continue;
    SignalPlace& place = places[id] = average(seen);
    if (ends.contains(id) && goes_unseen(epochs.at(id), ends.at(id))) place.overbound_m.reset();
  }
  return places;
}

}  // namespace canopy::pool
