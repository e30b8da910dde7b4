#include "relative_nav/bound/site.h"

#include <algorithm>
#include <numeric>

namespace canopy::relative_nav {
namespace {

// Only for choosing between two bounds that both hold. A Gaussian term joins the signal's noise in
// quadrature, so one of that noise's size widens a bound of 5.3 sigmas by this many of its own.
constexpr double kSigmas = 2.2;
// A grid that is aimed further off than this holds no signal, so a misplaced peer pulls no harder.
constexpr double kMostPullM = 250;

// The weighted mean of errors, whichever devices of at most `removable` weight are left out.
class WorstMean {
 public:
  void add(double weight, double error_m) {
    sum_m_ += weight * error_m;
    most_m_ = std::max(most_m_, error_m);
  }
  double without(double removable) const {
    return removable < 1 ? std::min(most_m_, sum_m_ / (1 - removable)) : most_m_;
  }

 private:
  double sum_m_ = 0;
  double most_m_ = 0;
};

double removable_weight(std::span<const Share> shares, DeviceId self, const Faults& faults) {
  double own = 0;
  std::vector<double> peers;
  for (const Share& share : shares) {
    if (share.device != self) peers.push_back(share.weight);
    if (share.device == self && (faults.own_signal || faults.own_ranges)) own += share.weight;
  }
  std::ranges::sort(peers, std::greater{});
  peers.resize(std::min<std::size_t>(peers.size(), std::max(faults.peers, 0)));
  return std::accumulate(peers.begin(), peers.end(), own);
}

GeometryError narrow_by_offsets(GeometryError error, const hal::Site& site, DeviceId self,
                                std::span<const Share> shares, const Faults& faults,
                                const RelativeLookup& relative) {
  const auto own = site.offsets_m.find(self);
  if (own == site.offsets_m.end()) return error;
  WorstMean horizontal;
  WorstMean vertical;
  for (const Share& share : shares) {
    if (share.device == self) continue;
    const auto place = site.offsets_m.find(share.device);
    const std::optional<Relative> ranged = relative(share.device);
    if (place == site.offsets_m.end() || !ranged) return error;
    const Vec3 surveyed_m = place->second - own->second;
    const Vec3 apart_m = ranged->offset_m - surveyed_m;
    const double turned_m = surveyed_m.head<2>().norm() * site.heading_limit_deg * kRadPerDeg;
    horizontal.add(share.weight, apart_m.head<2>().norm() + turned_m + 2 * site.limit_m);
    vertical.add(share.weight, std::abs(apart_m.z()) + 2 * site.limit_m);
  }

  const double removable = removable_weight(shares, self, faults);
  const double horizontal_m = horizontal.without(removable);
  if (horizontal_m < error.ambiguity_m + kSigmas * std::sqrt(error.overbound_m2.trace() / 2)) {
    error.overbound_m2.setZero();
    error.ambiguity_m = horizontal_m;
  }
  error.ride_m = std::min(error.ride_m, horizontal_m);
  error.peers_ride_m = std::min(error.peers_ride_m, horizontal_m);
  if (const double vertical_m = vertical.without(removable);
      vertical_m < error.vertical_bias_m + kSigmas * error.vertical_sigma_m) {
    error.vertical_sigma_m = 0;
    error.vertical_bias_m = vertical_m;
  }
  return error;
}

// The layout's error is at most its distance from the signals' places, plus their own errors.
GeometryError allow_for_slips(GeometryError error, const hal::Site& site, DeviceId self,
                              std::span<const Share> shares, const Faults& faults,
                              const RelativeLookup& relative) {
  if (const auto unchecked = site.unchecked_m.find(self); unchecked != site.unchecked_m.end()) {
    error.ambiguity_m += unchecked->second;
    return error;
  }
  const auto own = site.seen.find(self);
  WorstMean apart;
  double peers_m2 = 0;
  double worst_peer_m2 = 0;
  for (const Share& share : shares) {
    if (share.device == self) continue;
    const auto seen = site.seen.find(share.device);
    const std::optional<Relative> ranged = relative(share.device);
    if (site.unchecked_m.contains(share.device)) {
      apart.add(share.weight, std::min(site.unchecked_m.at(share.device), kMostPullM));
    } else if (own != site.seen.end() && seen != site.seen.end() && ranged) {
      apart.add(share.weight,
                (ranged->offset_m.head<2>() - seen->second.position_m + own->second.position_m).norm());
      peers_m2 += square(share.weight * seen->second.overbound_m);
      worst_peer_m2 = std::max(worst_peer_m2, square(seen->second.overbound_m));
    }
  }
  const double removable = removable_weight(shares, self, faults);
  error.ambiguity_m = std::max(error.ambiguity_m, apart.without(removable));
  if (own == site.seen.end()) return error;
  peers_m2 = removable < 1 ? std::min(worst_peer_m2, peers_m2 / square(1 - removable)) : worst_peer_m2;
  error.overbound_m2 += (square(own->second.overbound_m) + peers_m2) * Mat2::Identity();
  return error;
}

}  // namespace

GeometryError narrow_by_site(GeometryError error, const hal::Site& site, DeviceId self,
                             std::span<const Share> shares, const Faults& faults,
                             const RelativeLookup& relative) {
  error = narrow_by_offsets(error, site, self, shares, faults, relative);
  if (std::ranges::all_of(shares, [&](const Share& share) { return share.device == self; })) return error;
  if (const auto doubt = site.height_doubts_m.find(self); doubt != site.height_doubts_m.end())
    error.vertical_bias_m += doubt->second;
  return allow_for_slips(error, site, self, shares, faults, relative);
}

}  // namespace canopy::relative_nav
