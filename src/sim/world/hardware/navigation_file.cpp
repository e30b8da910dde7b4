#include "world/hardware/navigation_file.h"

#include "gnss/orbit.h"
#include "world/constellation.h"

namespace canopy::world {
namespace {

// Over the scenario's origin, when the run starts.
std::optional<gnss::SatelliteId> highest_gps(const World& world) {
  const Vec3 origin = gnss::to_ecef(world.scenario().origin);
  std::optional<gnss::SatelliteId> highest;
  double most = 0;
  for (const gnss::Ephemeris* record :
       gnss::select_ephemerides(world.flown_navigation(), world.gps_time(0))) {
    const double up = gnss::sight(*record, origin, world.gps_time(0)).direction.dot(origin);
    if (record->system != gnss::System::kGps || up <= most) continue;
    most = up;
    highest = record->id();
  }
  return highest;
}

}  // namespace

std::shared_ptr<const gnss::NavigationData> navigation_file(const World& world, const Device& device,
                                                            double time_s) {
  if (!device.member().has_ephemerides) {
    // The orbits are the built-in ones, since a navigation file covers only its own day.
    const gnss::GpsTime yesterday = world.gps_time(-86400);
    return std::make_shared<const gnss::NavigationData>(
        built_in_constellation(yesterday, yesterday, world.scenario().systems));
  }
  const OwnFile& own = device.venue().navigation;
  if (own == OwnFile{} || time_s < own.from_s) return world.broadcast_navigation();
  gnss::NavigationData file = *world.broadcast_navigation();
  if (!own.ionosphere) file.ionosphere = {};
  const Key key = world.key("records").with(device.venue().name);
  const std::optional<gnss::SatelliteId> wrong = highest_gps(world);
  for (gnss::Ephemeris& record : file.ephemerides) {
    const double error_m =
        own.sigma_m * key.with(record.id()).normal() + (record.id() == wrong ? own.wrong_m : 0);
    record.af0 += error_m / kLightSpeed;
    record.accuracy_m = std::max(record.accuracy_m, own.sigma_m);
  }
  return std::make_shared<const gnss::NavigationData>(std::move(file));
}

}  // namespace canopy::world
