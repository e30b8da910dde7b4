// Finds out whether the front end lost or repeated samples inside a snapshot. Every satellite then has one
// peak from before the slip and one from after it, and a fit to some of each can be far off and still agree.
#pragma once

#include "snapshot/search.h"

namespace canopy::snapshot {

// How far the code of the strongest satellites in `found` has jumped between the snapshot's first third and
// its last, in metres. Nothing unless they agree on a jump that a wrong IF does not explain. It leaves
// `searcher` open at `snapshot`.
std::optional<double> find_slip_m(Snapshot& snapshot, std::vector<Measurement> found, Searcher& searcher);
std::string describe_slip(double slip_m);

}  // namespace canopy::snapshot
