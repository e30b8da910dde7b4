#include "gnss/signal.h"

namespace canopy::gnss {

std::string satellite_id(int prn) { return to_string({System::kGps, prn}); }

}  // namespace canopy::gnss
