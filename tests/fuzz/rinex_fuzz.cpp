// A navigation file is refused with an InputError, or its vetted, usable records all give orbits.
#include <cstdlib>

#include "gnss/orbit.h"
#include "gnss/rinex.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace canopy::gnss;
  try {
    const NavigationData navigation =
        vetted(parse_navigation({reinterpret_cast<const char*>(data), size}, "nav"));
    for (const Ephemeris& eph : navigation.ephemerides) {
      if (!usable(eph)) continue;
      const double radius_m = satellite_state(eph, eph.toe + 7200).position.norm();
      if (!(radius_m > 2e7 && radius_m < 4.6e7)) std::abort();
    }
    require_coverage(navigation, {1'400'000'000, 0}, "nav");
  } catch (const canopy::InputError&) {
  }
  return 0;
}
