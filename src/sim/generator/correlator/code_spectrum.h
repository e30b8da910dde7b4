// The lines of the GPS codes' spectra, and what one code leaves in another's correlation.
#pragma once

#include <memory>

#include "generator/phasor.h"
#include "gnss/signal.h"

namespace canopy::generator {

// The unfiltered code at x chips is the sum over all lines of code_line * exp(2 pi i line x / 1023).
Complex code_line(int prn, int line);

using CodeCorrelation = std::array<Complex, gnss::kCodeChips>;

// Element m is the mean over x of signal(x) * replica(x + m) * exp(2 pi i line x / 1023). The main peak of a
// code against itself is left out.
std::shared_ptr<const CodeCorrelation> code_leak(int signal_prn, int replica_prn, int line);

}  // namespace canopy::generator
