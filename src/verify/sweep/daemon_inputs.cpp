#include "sweep/daemon_inputs.h"

#include <algorithm>

#include "gnss/orbit.h"
#include "gnss/rinex.h"
#include "hal/hardware.h"

namespace canopy::sweep {
namespace {

using world::Event;
using world::Scenario;

// That of a bad tropical evening.
constexpr double kSteepestMDeg = 0.9;
// A fainter crowd often spends its run on a search of canopyd's default limits, and gives no fix to check.
constexpr double kFindableDbhz = 15;
// Where `--peers` is the usual way to name the neighbours.
constexpr int kMostListedByHand = 16;

void draw_ionosphere(Dice& dice, world::IonosphereSettings& ionosphere) {
  const double slope_m_deg = dice.scale(kSteepestMDeg / 20, kSteepestMDeg);
  const double bearing = dice.uniform(0, 2 * kPi);
  ionosphere.east_m_deg = Dice::rounded(slope_m_deg * std::sin(bearing));
  ionosphere.north_m_deg = Dice::rounded(slope_m_deg * std::cos(bearing));
  ionosphere.extra_m = dice.uniform(-2, 10 * slope_m_deg);
}

bool has_each_system(const gnss::NavigationData& data, gnss::GpsTime time, gnss::SystemSet systems) {
  const std::vector<const gnss::Ephemeris*> records = gnss::select_ephemerides(data, time);
  return std::ranges::all_of(gnss::kSystems, [&](gnss::System system) {
    return !systems.contains(system) ||
           std::ranges::count(records, system, &gnss::Ephemeris::system) >= gnss::kLeastValidSatellites;
  });
}

// A station's file has only the satellites that the station saw.
gnss::Geodetic beneath_satellites(const gnss::NavigationData& data, gnss::GpsTime time) {
  Vec3 sum = Vec3::Zero();
  for (const gnss::Ephemeris* record : gnss::select_ephemerides(data, time))
    sum += gnss::satellite_state(*record, time).position;
  return gnss::to_geodetic(sum);
}

}  // namespace

void use_daemon_limits(Scenario& scenario) {
  scenario.assist = {3000, 200, 2, scenario.assist.follows};
  scenario.clock.carrier_offset_hz = {-hal::kMostCarrierOffsetHz, hal::kMostCarrierOffsetHz};
}

void draw_daemon_inputs(Dice& dice, Scenario& scenario) {
  const auto is_findable = [](const world::Venue& venue) { return venue.cn0_dbhz.low >= kFindableDbhz; };
  if (dice.chance(std::ranges::any_of(scenario.venues, is_findable) ? 0.9 : kOtherLimitsShare))
    use_daemon_limits(scenario);
  scenario.assist.follows = false;
  scenario.sparse_ids = true;
  world::IonosphereSettings sloping;
  draw_ionosphere(dice, sloping);
  // A storm starts from the settings that were drawn with it.
  if (std::ranges::count(scenario.events, world::EventKind::kStorm, &world::Event::kind) == 0)
    scenario.ionosphere = sloping;
  if (dice.chance(0.4)) {
    scenario.link.multicast = true;
    scenario.link.listed = false;
  } else {
    double devices = 0;
    for (const world::Venue& venue : scenario.venues) devices += venue.devices.high;
    // The other half keep a driver's list, which may lag.
    scenario.link.fixed_list = devices <= kMostListedByHand && scenario.seed % 2 == 0;
  }
}

// The run and its faults wait for the devices. Mostly all are out, which costs little to simulate.
void draw_outage(Dice& dice, Scenario& scenario) {
  if (!dice.chance(0.15) || std::ssize(scenario.events) == world::kMaxEvents) return;
  Event outage;
  outage.kind = dice.chance(0.5) ? world::EventKind::kPause : world::EventKind::kKill;
  outage.at_s = dice.uniform(0.2 * scenario.duration_s, 0.7 * scenario.duration_s);
  outage.for_s = std::round(dice.scale(60, 400));
  if (dice.chance(0.3)) outage.share = dice.uniform(0.1, 0.9);
  for (Event& event : scenario.events) {
    if (event.at_s > outage.at_s)
      event.at_s += outage.for_s;
    else if (event.active(outage.at_s) && event.kind != world::EventKind::kCarry)
      event.for_s += outage.for_s;
  }
  scenario.duration_s += outage.for_s;
  scenario.events.push_back(outage);
}

void use_navigation(const std::filesystem::path& file, std::uint64_t seed, Scenario& scenario) {
  constexpr int kTries = 20;
  const gnss::NavigationData data = gnss::vetted(gnss::read_navigation(file));
  if (scenario.assist.follows || data.ephemerides.empty()) return;
  Dice dice(world::Key(seed).with("navigation"));
  for (int k = 0; k < kTries; ++k) {
    const gnss::GpsTime toe =
        data.ephemerides[dice.integer(0, static_cast<int>(data.ephemerides.size()) - 1)].toe;
    const gnss::GpsTime start = toe + dice.integer(-3600, 3600);
    if (!has_each_system(data, start, scenario.systems) ||
        !has_each_system(data, start + scenario.duration_s, scenario.systems))
      continue;
    const gnss::Geodetic place = beneath_satellites(data, start);
    scenario.navigation = std::filesystem::absolute(file);
    scenario.start_unix_s = std::llround(gnss::unix_from_gps(start));
    scenario.origin.lat_deg = Dice::rounded(place.lat_deg);
    scenario.origin.lon_deg = Dice::rounded(place.lon_deg);
    return;
  }
}

}  // namespace canopy::sweep
