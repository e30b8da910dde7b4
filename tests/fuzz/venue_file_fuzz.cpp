// Any text gives an InputError, or venues that a device can read from a bulletin.
#include <cstdlib>

#include "venue_file/venue_file.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  try {
    const auto venues = canopy::venue_file::parse({reinterpret_cast<const char*>(data), size}, "venues");
    if (!canopy::bulletin::decode_venues(encode_venues(venues))) std::abort();
  } catch (const canopy::InputError&) {
  }
  return 0;
}
