// A member's sheet, from the bytes to a device's own slices.
#include "../coherent/crowd.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace canopy::coherent;
  static const std::vector<Series> own = Crowd(1).device();
  if (const auto sheet = decode_sheet({data, size})) {
    const std::vector<Sheet> sheets(3, *sheet);
    for (const Power& power : integrate(own, 1, pool_bits(sheets, kPrns)).powers) {
      if (!power.taps.allFinite() || !(power.looks > 0)) std::abort();
    }
  }
  return 0;
}
