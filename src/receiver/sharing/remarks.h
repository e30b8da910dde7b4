// What a sender says beside its grid: its vote on the time, and what it asks of its peers. No fix is computed
// from these, so they are sections of the message and stay out of the log.
#pragma once

#include "correlation/grid.h"
#include "link/message.h"

namespace canopy::device {

// A message that holds nothing else.
link::Message remarks_of(const Grid& grid);
void take_remarks(Grid& grid, const link::Message& message);

}  // namespace canopy::device
