// A bulletin may come by any channel. Nothing but a signed one is taken, and any signed content is safe to
// use.
#include <cstdlib>

#include "bulletin/floor.h"
#include "bulletin/orbit_source.h"
#include "support/bulletins.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace canopy;
  using bulletin::Kind;
  static const link::Keyring keyring = testing::Operator().keyring();
  static const link::SigningKey signer = testing::Operator().signer();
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
  if (const auto venues = shelf.held().venues_in(kIssued)) {
    bulletin::FloorFinder().learn(*venues, {{47.6, -122.34, 20}, Vec3::Ones()});
    if (!std::ranges::equal(encode_venues(*venues), input)) std::abort();
  }
  return 0;
}
