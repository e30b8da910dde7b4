// The questions that the bench answers. Each prints a table.
#pragma once

#include "trials.h"

namespace canopy::limit {

// What each handicap costs the truth-fed receiver, alone and with the others.
void print_losses(const Effort& effort);

// Pooled signal against pooled solo measurements, with the same ranging.
void print_rival(const Effort& effort);

// The harm that misaligned peers do, with and without the gate.
void print_gate(const Effort& effort);

// Error and availability against C/N0, as CSV.
void print_curve(const Effort& effort);

}  // namespace canopy::limit
