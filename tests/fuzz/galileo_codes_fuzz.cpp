// A table of Galileo's codes is refused with an InputError, or is written back as it was read.
#include <cstdlib>

#include "gnss/codes.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace canopy::gnss;
  GalileoTable table;
  try {
    table = parse_galileo_codes({reinterpret_cast<const char*>(data), size}, "table");
  } catch (const canopy::InputError&) {
    return 0;
  }
  if (parse_galileo_codes(to_text(table), "table") != table) std::abort();
  return 0;
}
