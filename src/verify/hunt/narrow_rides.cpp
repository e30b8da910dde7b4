// Rides in venues so gentle that most bounds are within 75 m, where a reach that is too short would show.
#include "hunt/faults.h"
#include "hunt/setting.h"
#include "world/envelope.h"

namespace canopy::hunt {
namespace {

using world::Event;
using world::EventKind;

constexpr double kSettledS = 13;
constexpr double kDurationS = 25;

Event lasting(EventKind kind, const char* venue) {
  Event event;
  event.kind = kind;
  event.venue = venue;
  event.at_s = 0;
  event.for_s = kDurationS;
  return event;
}

// A hall with a room in it or at its rim. The room and two forgers are under a fifth of anyone's neighbours.
void draw_gentle_setting(Genome& genome, world::Scenario& scenario) {
  scenario.duration_s = kDurationS;
  scenario.link = {.multicast = genome.chance("narrow multicast", 0.5)};
  scenario.ranging = {.sigma_m = genome.uniform("narrow noise", 0.5, 2),
                      .blocked = genome.uniform("narrow blocked", 0.1, 0.6),
                      .timestamps = genome.chance("narrow has timestamps", 0.5),
                      .range_m = genome.scale("narrow ranging", 32, 90)};
  scenario.device.accelerometer = genome.chance("narrow has accelerometers", 0.4);
  const double level_dbhz = genome.integer("narrow level", 17, 24);
  world::Venue hall;
  hall.name = kHall;
  hall.devices = {28, 28};
  hall.radius_m =
      std::round(std::min(*scenario.ranging.range_m * genome.uniform("narrow hall", 0.7, 1.3), 60.0));
  hall.floors = genome.integer("narrow floors", 1, 2);
  hall.cn0_dbhz = {level_dbhz, level_dbhz + 5};
  hall.churn_per_min = 0;
  world::Venue room = hall;
  room.name = kRoom;
  const double riders = genome.integer("narrow riders", 1, 4);
  room.devices = {riders, riders};
  room.radius_m = genome.scale("narrow room", 2, 15);
  room.east_m = std::round(hall.radius_m * genome.uniform("narrow room's place", 0, 1.1));
  room.walking = genome.chance("narrow room walks", 0.3) ? 0.6 : 0;
  scenario.venues = {hall, room};
}

}  // namespace

void Faults::narrow_ride() {
  enum { kHopAndBack, kHallLeaves, kBesideATrain, kGentle, kShortHops };
  // It replaces the setting, and so has only one spell.
  if (!scenario_.events.empty()) return;
  draw_gentle_setting(genome_, scenario_);
  if (scenario_.ranging.timestamps && genome_.chance("narrow link is poor", 0.7)) {
    Event poor = lasting(EventKind::kLink, "");
    poor.link.loss = genome_.uniform("narrow loss", 0.1, 0.4);
    poor.link.delay_ms = {100, std::round(genome_.uniform("narrow delay", 300, 600))};
    add(poor);
  }
  if (genome_.chance("narrow has forgers", 0.4)) {
    Event forge = lasting(EventKind::kForge, kHall);
    forge.share = 0.06;
    forge.grids = world::Forgery::kHonest;
    forge.reports = world::Forgery::kShifted;
    forge.offset_m = 0;
    add(forge);
  }

  const int how = genome_.pick("narrow way", {4, 2, 3, 2, 2});
  Event ride = lasting(EventKind::kCarry, how == kHallLeaves ? kHall : kRoom);
  ride.heading_deg = genome_.integer("narrow heading", 0, 359);
  ride.at_s = kSettledS + genome_.uniform("narrow start", 0, 3);
  ride.speed_m_s = genome_.up_to("narrow speed", 20, how == kBesideATrain ? 80 : world::kMaxCarryMS);
  const double way_m = genome_.uniform("narrow length", 35, 130);
  ride.for_s = way_m / ride.speed_m_s;

  // The antenna stands where the riders' sky positions agree with their old places.
  Event repeater = lasting(EventKind::kRepeater, kRoom);
  repeater.at_s =
      genome_.chance("narrow repeater is late", 0.3) ? ride.at_s + genome_.uniform("narrow lag", -1, 1) : 0;
  repeater.offset_m = how == kHallLeaves ? way_m : genome_.uniform("narrow offset", 0, 10);
  repeater.heading_deg = ride.heading_deg;
  repeater.db = genome_.uniform("narrow gain", 0, 10);
  if (genome_.chance("narrow has a repeater", 0.85)) add(repeater);

  if (how == kBesideATrain) {
    Event train = lasting(EventKind::kCarry, kHall);
    train.share = genome_.uniform("narrow train's share", 0.3, 0.6);
    train.at_s = ride.at_s - genome_.uniform("narrow train leads", 1, 6);
    train.speed_m_s = genome_.uniform("narrow train's speed", 3, 20);
    train.accel_m_s2 = 1.2;
    train.group = "train";
    add(train);
    if (genome_.chance("narrow train leaps", 0.5)) {
      ride.venue = kHall;
      ride.share = train.share;
      ride.group = train.group;
    }
  } else if (how == kGentle) {
    ride.accel_m_s2 = genome_.scale("narrow acceleration", 1, 8);
    ride.for_s = kDurationS;
  } else if (how == kShortHops) {
    ride.for_s = genome_.uniform("narrow hop lasts", 0.02, 0.3);
    for (int more = genome_.integer("narrow hops", 1, 10); more > 0; --more) {
      add(ride);
      ride.at_s += ride.for_s + genome_.uniform("narrow hops apart", 0.02, 0.8);
    }
  }
  add(ride);
  if (how != kHopAndBack) return;
  ride.at_s += ride.for_s + genome_.uniform("narrow stay", 0, 5);
  ride.speed_m_s = -ride.speed_m_s;
  add(ride);
}

}  // namespace canopy::hunt
