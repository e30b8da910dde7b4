// The faults that are aimed at the anchors' region.
#include "hunt/faults.h"
#include "sweep/random_anchors.h"
#include "world/envelope.h"

namespace canopy::hunt {

using world::Event;
using world::EventKind;

// The region is tightest with the noisiest ranges and no blocked path. A wrong anchor harms it most when it
// is off by little enough to leave it a point. A step of the oscillator and a ride then eat into what is
// left.
void Faults::anchors() {
  sweep::Dice dice(world::Key(genome_.integer("anchors", 0, 999'999)));
  sweep::place_anchors(dice, scenario_);
  const int wrong = genome_.pick("wrong anchors", {2, 6, 2});
  for (world::Venue& venue : scenario_.venues) venue.anchors_wrong = wrong;
  scenario_.ranging.sigma_m =
      genome_.up_to("anchor noise", 1, world::envelope_limits(scenario_.systems).ranging_sigma_m);
  if (genome_.chance("anchors are in sight", 0.6)) scenario_.ranging.blocked = 0;

  constexpr std::array kFaults{&Faults::ride,     &Faults::felt_ride, &Faults::hop,   &Faults::liars,
                               &Faults::repeater, &Faults::time,      &Faults::ranges};
  (this->*kFaults[genome_.pick("fault among anchors", {3, 2, 2, 3, 3, 2, 1})])();
  if (genome_.chance("rate steps among anchors", 0.3)) {
    Event step = event(EventKind::kClockJump, "rate step", {1, 1, 1, 3});
    step.at_s += genome_.uniform("rate step's instant", 0.7, 1);
    step.jump_ppm = genome_.signed_scale("rate step", 0.1, 100);
    add(step);
  }
  for (int index = 0; index < wrong; ++index) {
    Event moved = event(EventKind::kBadAnchor, "bad anchor", {0, 0, 1, 0});
    moved.share = 0;  // which draws one
    moved.offset_m = genome_.scale("anchor offset", 10, 300);
    add(moved);
  }
}

}  // namespace canopy::hunt
