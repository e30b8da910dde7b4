// The checker works on a run's records throughout, so it uses their names as its own.
#pragma once

#include "records/records.h"

namespace canopy::check {

using namespace records;

}  // namespace canopy::check
