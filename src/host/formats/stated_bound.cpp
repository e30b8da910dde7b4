#include "formats/stated_bound.h"

#include <fmt/format.h>

namespace canopy::formats {

std::string_view name_of(StatedBound bound) { return bound == StatedBound::kSound ? "sound" : "strict"; }

StatedBound parse_stated_bound(std::string_view name, std::string_view option) {
  for (const StatedBound bound : {StatedBound::kStrict, StatedBound::kSound}) {
    if (name == name_of(bound)) return bound;
  }
  throw InputError(fmt::format("{} is `strict` or `sound`, and not `{}`", option, name));
}

hal::Output with_bound(hal::Output output, StatedBound bound) {
  hal::Fix& fix = output.fix;
  if (bound == StatedBound::kSound && fix.sound_bound_h_m > 0 && fix.sound_bound_v_m > 0) {
    fix.bound_h_m = fix.sound_bound_h_m;
    fix.bound_v_m = fix.sound_bound_v_m;
  }
  return output;
}

}  // namespace canopy::formats
