// Holds a trial's survey against the receivers' own signals.
//
// A ranging radio that errs gives ranges that fit no place. A slip in a survey gives ranges that all fit a
// wrong place, which no device can see in one epoch of a weak signal. A whole trial's signal does show it.
#pragma once

#include "pool/signal_places.h"

namespace canopy::pool {

// A survey holds only for an antenna that stands still. Takes out of `trial` the place of each receiver whose
// sensor log says that it moved. Returns a sentence for each, and throws InputError for a bad log.
std::vector<std::string> remove_movers(Trial& trial);
// Takes out of `trial` each offset and distance that the places `seen` contradict, and the truth that came
// from such an offset. Returns a sentence for each slip.
std::vector<std::string> remove_slips(Trial& trial, const SignalPlaces& seen);
// The same for each surveyed height that the heights `seen` contradict. Each that stays gets the doubt
// that they leave.
std::vector<std::string> remove_wrong_heights(Trial& trial, const SignalHeights& seen);
// Tells the devices how far the places `seen` bear out what is left of the survey. A receiver has a place
// only where its start time is right, so the same goes for those that could not find the time alone.
void note_checks(Trial& trial, const SignalPlaces& seen);

}  // namespace canopy::pool
