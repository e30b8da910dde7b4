// What each recording shows by itself, before any is pooled.
//
// The link of a trial follows the stated starts, and its barometers are the survey's heights. Pooled devices
// would therefore only confirm a wrong start or height to one another.
#pragma once

#include "pool/pool.h"
#include "pool/signal_places.h"
#include "run/progress.h"

namespace canopy::pool {

// Throws InputError if the strong satellites of a recording show that L1 is not where its format says.
void check_formats(const Trial& trial, const Options& options);

// Plays the start of each recording alone, and moves each start in `trial` that its signal contradicts.
// Returns the heights that the signals give.
SignalHeights check_alone(Trial& trial, Options options);

// Says so if a recording's signal lies further from its stated start than its limit allows.
bool report_move(const Receiver& receiver, gnss::GpsTime true_start, run::Progress& progress);

}  // namespace canopy::pool
