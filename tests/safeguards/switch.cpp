// Switches off the safeguards that CANOPY_WITHOUT names, with commas between them. Only the tests and the
// copies of the programs in switchable/ link this file.
#include <cstdlib>
#include <string>

#include "base/safeguard.h"

namespace canopy {

bool is_safeguard_switched_off(const char* name) {
  static const char* const without = std::getenv("CANOPY_WITHOUT");
  if (without == nullptr) return false;
  return (',' + std::string(without) + ',').find(',' + std::string(name) + ',') != std::string::npos;
}

}  // namespace canopy
