// A bulletin may come by any channel. Nothing but a signed one is taken, and any signed content is safe to
// use.
#include <cstdlib>

#include "bulletin/floor.h"
#include "bulletin/orbit_source.h"
#include "support/bulletins.h"

namespace {

void use_floors(const canopy::bulletin::Venues& venues) {
  const canopy::bulletin::FloorClues fix{{47.6, -122.34, 20}, canopy::Vec3::Ones(), true};
  canopy::bulletin::FloorFinder finder;
  finder.learn(venues, fix);
  finder.likely_floor(venues, fix);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace canopy;
  using bulletin::Kind;
  static const link::Keyring keyring = testing::Operator().keyring();
  static const link::SigningKey signer = testing::Operator().signer();
  static const std::vector<DeviceId> members = testing::Operator().membership.members;
  constexpr std::uint32_t kIssued = 1'393'315'218;
  const ByteView input(data, size);
  bulletin::Shelf shelf(keyring);
  try {
    shelf.offer_file(input);
  } catch (const InputError&) {
  }
  // The seeds are another operator's.
  if (!shelf.items().empty()) std::abort();
  if (size > bulletin::kMostPieces * bulletin::kPieceBytes) return 0;
  for (const Kind kind : {Kind::kOrbits, Kind::kVenues})
    shelf.offer_file(sign_item(kind, kIssued, kIssued + 1, input, signer));
  bulletin::OrbitSource orbits;
  orbits.renew(shelf.held(), kIssued);
  gnss::select_ephemerides(gnss::vetted(*orbits.in_force()), {kIssued, 0});
  gnss::unlisted_leap_seconds(*orbits.in_force(), {kIssued, 0});
  if (const auto held = shelf.held().venues_in(kIssued)) {
    use_floors(*held);
    std::optional<bulletin::Venues> venues = bulletin::decode_venues(input);
    if (!venues || !std::ranges::equal(encode_venues(*venues), input)) std::abort();
    // The shelf holds all that was signed, but for anchors under a member's id.
    for (bulletin::Venue& venue : *venues) {
      std::erase_if(venue.anchors.anchors, [](const bulletin::Anchor& anchor) {
        return std::ranges::binary_search(members, anchor.id);
      });
    }
    if (encode_venues(*held) != encode_venues(*venues)) std::abort();
  }
  return 0;
}
