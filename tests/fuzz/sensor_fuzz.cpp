// A sensor line is refused, or reads back the same after it is written.
#include <cstdlib>

#include "standalone/sensor_line.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace canopy::standalone;
  std::string text;
  try {
    text = sensor_json(parse_sensor_line({reinterpret_cast<const char*>(data), size}));
  } catch (const canopy::InputError&) {
    return 0;
  }
  if (sensor_json(parse_sensor_line(text)) != text) std::abort();
  return 0;
}
