// Tells samples whose L1 is not where their format says from a sound signal.
//
// A code that is shifted by a multiple of its chip rate still correlates, in two equal peaks that lie a chip
// apart, with the true code phase between them. Packed samples that are read in the wrong order do the same.
#pragma once

#include "snapshot/search.h"

namespace canopy::snapshot {

inline constexpr std::string_view kTwinsHint =
    "every satellite has two peaks, a chip apart: check --if, and the order of packed bits";

// `searcher` has the snapshot open.
bool have_twins(std::span<const Measurement> found, Searcher& searcher);

}  // namespace canopy::snapshot
