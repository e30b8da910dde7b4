#include "bulletin/venues.h"

#include "base/bytes.h"

namespace canopy::bulletin {
namespace {

constexpr double kStepsPerDeg = 1e7;
constexpr double kStepsPerM = 100;
constexpr double kMostHeightM = 30'000;

void put_name(ByteWriter& out, const std::string& name) {
  out.put(static_cast<std::uint8_t>(name.size()));
  for (const char letter : name) out.put(letter);
}

std::string get_name(ByteReader& in) {
  const ByteView name = in.get_bytes(in.get<std::uint8_t>());
  return {name.begin(), name.end()};
}

// Names reach terminals and lines of JSON.
bool is_name(const std::string& name) {
  return !name.empty() && name.size() <= kMostNameBytes &&
         std::ranges::none_of(name, [](unsigned char letter) { return letter < ' ' || letter == 0x7f; });
}

bool is_height(double height_m) { return std::abs(height_m) <= kMostHeightM; }

}  // namespace

std::optional<std::string> fault_of(const Venue& venue) {
  if (!is_name(venue.name) || !std::ranges::all_of(venue.floors, is_name, &Floor::name))
    return "a name must have 1 to " + std::to_string(kMostNameBytes) + " bytes, and no control character";
  if (!(std::abs(venue.place.lat_deg) <= 90 && std::abs(venue.place.lon_deg) <= 180))
    return "its latitude must be within 90 degrees of 0, and its longitude within 180";
  if (!is_height(venue.place.height_m) || !std::ranges::all_of(venue.floors, is_height, &Floor::height_m))
    return "a height must be within 30 km of the ellipsoid";
  if (!(venue.radius_m >= 0 && venue.radius_m <= kMostRadiusM)) return "its radius must be from 0 to 60 km";
  if (venue.floors.size() > kMostFloors) return "it has over " + std::to_string(kMostFloors) + " floors";
  return fault_of(venue.anchors);
}

Bytes encode_venues(const Venues& venues) {
  Bytes content;
  ByteWriter out(content);
  for (const Venue& venue : venues) {
    put_name(out, venue.name);
    out.put(saturate<std::int32_t>(venue.place.lat_deg * kStepsPerDeg));
    out.put(saturate<std::int32_t>(venue.place.lon_deg * kStepsPerDeg));
    out.put(saturate<std::int32_t>(venue.place.height_m * kStepsPerM));
    out.put(saturate<std::uint16_t>(std::ceil(venue.radius_m)));
    out.put(static_cast<std::uint8_t>(venue.floors.size()));
    for (const Floor& floor : venue.floors) {
      put_name(out, floor.name);
      out.put(saturate<std::int32_t>(floor.height_m * kStepsPerM));
    }
    encode(venue.anchors, out);
  }
  return content;
}

std::optional<Venues> decode_venues(ByteView content) {
  Venues venues;
  for (ByteReader in(content); in.remaining() > 0;) {
    Venue& venue = venues.emplace_back();
    venue.name = get_name(in);
    venue.place = {in.get<std::int32_t>() / kStepsPerDeg, in.get<std::int32_t>() / kStepsPerDeg,
                   in.get<std::int32_t>() / kStepsPerM};
    venue.radius_m = in.get<std::uint16_t>();
    venue.floors.resize(in.get<std::uint8_t>());
    for (Floor& floor : venue.floors) floor = {get_name(in), in.get<std::int32_t>() / kStepsPerM};
    std::optional<AnchorList> anchors = decode_anchor_list(in);
    if (!anchors || !in.ok()) return std::nullopt;
    venue.anchors = std::move(*anchors);
    if (fault_of(venue)) return std::nullopt;
  }
  return venues;
}

}  // namespace canopy::bulletin
