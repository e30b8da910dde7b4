#include "relative_nav/bound/calm_ride.h"

#include <functional>

#include "base/statistics.h"
#include "relative_nav/bound/ride_search.h"
#include "relative_nav/layout/sky_disputes.h"

namespace canopy::relative_nav {
namespace {

// A search takes one speed for all peers, so it leaves out the fastest of them.
constexpr double kLimitedShare = 0.9;
// At the usual limit of speed, the ranges of the last half second come first.
constexpr double kFirstCalmSinceM = 15;

using Limits = BySlot<std::optional<SpeedLimit>>;

// The own sky position may be that of a repeater's antenna, which stays where it is. It would show this
// device at rest in every epoch, and so would those of the peers who share it.
void doubt_own_antenna(const Problem& problem, Doubts& doubts) {
  const SkyPlaces& sky = problem.evidence.latest_sky;
  if (!problem.faults.own_signal || !sky[kSelf]) return;
  for (int slot = 0; slot < kSlots; ++slot)
    doubts.at_own_antenna[slot] = sky[slot] && may_be_one_antenna(*sky[kSelf], *sky[slot]);
}

class CalmSearch {
 public:
  CalmSearch(const Problem& problem, const Doubts& doubts, const Steadiness& steadiness, double untied_m,
             const Effort& effort)
      : problem_(problem),
        doubts_(doubts),
        steadiness_(steadiness),
        untied_m_(untied_m),
        allowance_(effort, effort.ride_search_ns) {}

  // At the time of the signal, whatever the accelerometers show.
  Ties::Partings at_any_speed_m() const {
    Ties ties(problem_, doubts_, Ties::Times::of_signal(problem_.faults), untied_m_, 0);
    search_m(problem_, ties, kFirstSinceM, kUnknownReachM, std::mem_fn(&Ties::with_sky_m), allowance_);
    return ties.with_sky_m();
  }

  Limits limits(const BySlot<float>& parted_m) const {
    Limits limits;
    for (int slot = 1; slot < kSlots; ++slot)
      limits[slot] = steadiness_.limit(slot, parted_m[slot], problem_.lever.after_s);
    return limits;
  }

  // Lowers the partings at `until_s` by a search at a speed that most peers keep. A ride divides the devices
  // in two, so every range across it parts at the speed between this device and any peer on the far side. No
  // device on the path need be calm, and so a peer's word narrows only its own parting.
  template <typename PartingsOf>
  void narrow(const Limits& limits, double until_s, const PartingsOf& partings_of,
              Ties::Partings& partings_m) const {
    std::vector<double> speeds_m_s;
    for (int slot = 1; slot < kSlots; ++slot) {
      if (limits[slot] && problem_.lever.coefficients[slot] < 0) speeds_m_s.push_back(limits[slot]->m_s);
    }
    if (speeds_m_s.empty() || allowance_.is_spent() || worst_error_m(problem_, partings_m) < kSmallRideM)
      return;
    const double speed_m_s =
        ranked(speeds_m_s, static_cast<std::size_t>(kLimitedShare * static_cast<double>(speeds_m_s.size())));
    if (speed_m_s >= problem_.faults.ride_m_s) return;
    const auto way_m = [=](double since_s) {
      return since_s >= SpeedLimit::kFromS ? speed_m_s * std::abs(until_s - since_s) : INFINITY;
    };
    Ties ties(problem_, doubts_, {.until_s = until_s, .way_m = way_m}, untied_m_, 0);
    search_m(problem_, ties, kFirstCalmSinceM, kUnknownReachM, partings_of, allowance_);
    const Ties::Partings& limited_m = partings_of(ties);
    for (int slot = 1; slot < kSlots; ++slot) {
      if (!limits[slot] || limits[slot]->m_s > speed_m_s) continue;
      partings_m[slot] =
          partings_m[slot].min(limited_m[slot] + static_cast<float>(unfelt_m(*limits[slot], until_s)));
    }
  }

  // From the time of the signal to the fix's.
  void carry_on(const Limits& limits, Ties::Partings& partings_m) const {
    const double after_s = problem_.lever.after_s;
    for (int slot = 1; slot < kSlots; ++slot) {
      double way_m = problem_.faults.ride_m_s * after_s;
      if (const auto& limit = limits[slot])
        way_m = std::min(way_m, limit->m_s * after_s + unfelt_m(*limit, after_s));
      partings_m[slot] += static_cast<float>(way_m);
    }
  }

 private:
  // A device may go at any speed after its last reading. A peer's ride matters only until its signal.
  double unfelt_m(const SpeedLimit& limit, double until_s) const {
    return problem_.faults.ride_m_s *
           std::max({until_s - limit.own_until_s, problem_.faults.unwatched_s - limit.peers_until_s, 0.0});
  }

  const Problem& problem_;
  const Doubts& doubts_;
  const Steadiness& steadiness_;
  double untied_m_;
  Allowance allowance_;
};

// A longer parting may be longest between two directions, so it limits nothing.
BySlot<float> widest_m(const Ties::Partings& partings_m) {
  BySlot<float> widest_m;
  for (int slot = 0; slot < kSlots; ++slot) {
    widest_m[slot] = partings_m[slot].maxCoeff();
    if (widest_m[slot] > kLongRideM) widest_m[slot] = INFINITY;
  }
  return widest_m;
}

}  // namespace

CalmRide calm_ride(const Problem& problem, Doubts doubts, const Steadiness& steadiness, double untied_m,
                   const Effort& effort) {
  doubt_own_antenna(problem, doubts);
  const CalmSearch search(problem, doubts, steadiness, untied_m, effort);
  const auto reach_m = [&](const Ties::Partings& partings_m) {
    const double error_m = worst_error_m(problem, partings_m);
    return error_m <= kLongRideM ? error_m : INFINITY;
  };
  Ties::Partings partings_m = search.at_any_speed_m();
  search.narrow(search.limits(widest_m(partings_m)), problem.faults.unwatched_s,
                std::mem_fn(&Ties::with_sky_m), partings_m);
  CalmRide ride{.by_signal_m = reach_m(partings_m), .parted_m = widest_m(partings_m)};
  const Limits limits = search.limits(*ride.parted_m);
  search.carry_on(limits, partings_m);
  search.narrow(limits, problem.lever.after_s, std::mem_fn(&Ties::partings_m), partings_m);
  ride.by_fix_m = reach_m(partings_m);
  return ride;
}

}  // namespace canopy::relative_nav
