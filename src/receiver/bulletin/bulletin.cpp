#include "bulletin/bulletin.h"

#include "bulletin/orbits.h"

namespace canopy::bulletin {

// An empty list of venues is signed too, since it withdraws the list before it.
Bytes sign_bulletin(const gnss::NavigationData& navigation, const Venues& venues, std::uint32_t issued,
                    std::uint32_t expires, const link::SigningKey& key) {
  for (const Venue& venue : venues) {
    if (const std::optional<std::string> fault = fault_of(venue))
      throw InputError("venue '" + venue.name + "': " + *fault);
  }
  const gnss::NavigationData orbits = choose_orbits(navigation, {issued, 0}, {expires, 0});
  Bytes file = sign_item(Kind::kOrbits, issued, expires, encode_orbits(orbits), key);
  ByteWriter(file).put_bytes(sign_item(Kind::kVenues, issued, expires, encode_venues(venues), key));
  return file;
}

}  // namespace canopy::bulletin
