#include "run/bulletins.h"

#include "bulletin/bulletin.h"
#include "bulletin/floor.h"
#include "run/keys.h"

namespace canopy::run {

// The world's floors are the levels at which devices are carried.
bulletin::Venues venues_of(const world::World& world) {
  bulletin::Venues venues;
  for (const world::Site& site : world.population().sites) {
    const world::Venue& plan = world.scenario().venues[site.venue];
    bulletin::Venue venue{site.name, site.centre, std::min(plan.radius_m, bulletin::kMostRadiusM)};
    if (bulletin::fault_of(venue)) venue.name = std::to_string(site.index);
    for (int floor = 0; floor < plan.floors; ++floor) {
      venue.floors.push_back(
          {std::to_string(floor), site.centre.height_m + floor * world::kFloorM - bulletin::kCarriedAtM});
    }
    venue.anchors.wrong = plan.anchors_wrong;
    for (const auto& anchor : world.anchors().at(site.index))
      venue.anchors.anchors.push_back({anchor.id, anchor.signed_ecef});
    venues.push_back(std::move(venue));
  }
  return venues;
}

bool Bulletins::reach(DeviceId id) const { return world_.member(id).gets_bulletins; }

// A statement reaches the operator's devices a second after the end of its window.
Statement Bulletins::statement(double time_s) const {
  constexpr Epoch kEpochsBack = 2;
  if (!statements_) return {};
  const auto second = static_cast<Epoch>(std::clamp(time_s, 0.0, world_.scenario().bulletin.until_s));
  return statements_(world_.first_epoch() + second - kEpochsBack);
}

std::int64_t Bulletins::edition(double time_s) const {
  return world_.scenario().bulletin.issued_s(time_s) + statement(time_s).epoch;
}

Bytes Bulletins::at(double time_s) const {
  const world::BulletinSettings& settings = world_.scenario().bulletin;
  const std::scoped_lock lock(mutex_);
  if (const std::int64_t issued_s = settings.issued_s(time_s); signed_s_ != issued_s) {
    const auto issued = static_cast<std::uint32_t>(world_.first_epoch() + issued_s);
    bulletin_ = bulletin::sign_bulletin(*world_.broadcast_navigation(), venues_of(world_), issued,
                                        issued + settings.life_s, signing_key(world_, link::Role::kBulletin));
    signed_s_ = issued_s;
  }
  Bytes file = statement(time_s).item;
  file.insert(file.end(), bulletin_.begin(), bulletin_.end());
  return file;
}

}  // namespace canopy::run
