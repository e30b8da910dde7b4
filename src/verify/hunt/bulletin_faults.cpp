#include "hunt/faults.h"

namespace canopy::hunt {

// Ephemerides that come late, change and expire within the run, through peers that pass them on badly.
void Faults::bulletins() {
  world::BulletinSettings& bulletin = scenario_.bulletin;
  bulletin.reach = genome_.scale("bulletin reach", 0.05, 1);
  scenario_.device.ephemerides = genome_.up_to("share with ephemerides", 1, 0);
  if (genome_.chance("bulletins are short-lived", 0.7)) {
    bulletin.every_s = genome_.integer("bulletin period", 4, 30);
    bulletin.life_s = genome_.integer("bulletin life", 10, 60);
  }
  if (genome_.chance("bulletins end", 0.3))
    bulletin.until_s = genome_.uniform("last bulletin", 0, scenario_.duration_s);
  wrong_relays();
}

void Faults::wrong_relays() {
  world::Event forge = for_a_fifth(world::EventKind::kForge, "relay");
  forge.grids = world::Forgery::kHonest;
  forge.bulletins = static_cast<world::Relaying>(genome_.pick("forged bulletins", {1, 2, 2, 2, 2}));
  if (forge.bulletins != world::Relaying::kHonest) add(forge);
}

}  // namespace canopy::hunt
