#include "venue_file/venue_file.h"

#include <fmt/core.h>

#include "toml_text/keys.h"
#include "toml_text/parse.h"

namespace canopy::venue_file {
namespace {

using toml_text::Keys;

// A floor or an anchor that lies further than this from its venue has a slip in a number.
constexpr double kMostOutsideM = 100;
constexpr double kMostAboveOrBelowM = 1000;

template <typename T>
T required(const Keys& keys, std::string_view key, std::optional<T> value) {
  if (!value) keys.refuse(key, "is required");
  return *value;
}

template <typename Named>
std::string read_name(Keys& keys, const std::vector<Named>& earlier) {
  std::string name = keys.text("name");
  if (name.empty()) keys.refuse("name", "is required");
  if (std::ranges::count(earlier, name, &Named::name) > 0) keys.refuse("name", "is given twice: " + name);
  return name;
}

bulletin::Floor read_floor(Keys& keys, const bulletin::Venue& venue) {
  const double middle_m = venue.place.height_m;
  bulletin::Floor floor{
      read_name(keys, venue.floors),
      required(keys, "height_m",
               keys.number("height_m", middle_m - kMostAboveOrBelowM, middle_m + kMostAboveOrBelowM))};
  keys.finish();
  return floor;
}

bulletin::Anchor read_anchor(Keys& keys, const bulletin::Venue& venue, const bulletin::Venues& earlier) {
  const auto id = required(keys, "id", keys.integer("id", 1, std::numeric_limits<DeviceId>::max()));
  const Vec3 ecef = gnss::to_ecef(required(keys, "place", keys.place("place")));
  keys.finish();
  const Vec3 offset_m = gnss::enu_from_ecef(venue.place) * (ecef - gnss::to_ecef(venue.place));
  if (offset_m.head<2>().norm() > venue.radius_m + kMostOutsideM ||
      std::abs(offset_m.z()) > kMostAboveOrBelowM) {
    keys.refuse("place", fmt::format("is {:.0f} m from the middle of its venue, whose radius is {} m",
                                     offset_m.norm(), venue.radius_m));
  }
  // A device knows an anchor by its id alone, whichever venue lists it.
  const auto clashes = [&](const bulletin::Anchor& anchor) { return anchor.id == id && anchor.ecef != ecef; };
  for (const bulletin::Venue& other : earlier) {
    if (std::ranges::any_of(other.anchors.anchors, clashes))
      keys.refuse("id", fmt::format("is that of an anchor at another place, in the venue '{}'", other.name));
  }
  return {static_cast<DeviceId>(id), ecef};
}

bulletin::Venue read_venue(Keys& keys, const bulletin::Venues& earlier) {
  bulletin::Venue venue{read_name(keys, earlier), required(keys, "place", keys.place("place")),
                        required(keys, "radius_m", keys.number("radius_m", 0, bulletin::kMostRadiusM))};
  venue.anchors.wrong = static_cast<int>(
      keys.integer("anchors_wrong", 0, bulletin::kMostAnchors).value_or(venue.anchors.wrong));
  for (Keys& floor : keys.tables("floors")) venue.floors.push_back(read_floor(floor, venue));
  for (Keys& anchor : keys.tables("anchors"))
    venue.anchors.anchors.push_back(read_anchor(anchor, venue, earlier));
  keys.finish();
  if (const std::optional<std::string> fault = bulletin::fault_of(venue))
    keys.refuse("name", "is that of a venue which cannot be signed: " + *fault);
  return venue;
}

}  // namespace

bulletin::Venues parse(std::string_view text, const std::filesystem::path& file) {
  const toml::table table = toml_text::parse(text, file.string());
  Keys keys(table, file);
  bulletin::Venues venues;
  for (Keys& venue : keys.tables("venue")) venues.push_back(read_venue(venue, venues));
  keys.finish();
  return venues;
}

}  // namespace canopy::venue_file
