#include "bulletin/orbit_source.h"

#include <utility>

#include "bulletin/orbits.h"
#include "gnss/rinex.h"

namespace canopy::bulletin {

bool OrbitSource::renew(const Held& held, Epoch epoch) {
  const File bulletins = held.orbits_in(epoch);
  const bool has_changed = std::exchange(is_own_new_, false) || bulletins != bulletins_;
  if (has_changed) {
    bulletins_ = bulletins;
    in_force_ = bulletins ? std::make_shared<const gnss::NavigationData>(
                                merge_orbits(*own_, *bulletins, {held.orbits.label.issued, 0}))
                          : own_;
  }
  if (std::exchange(epoch_, epoch) != epoch || has_changed)
    are_lacking_ = !gnss::covers(*in_force_, {epoch, 0}, gnss::SystemSet::all());
  return has_changed;
}

}  // namespace canopy::bulletin
