// Runs one device on this machine's clock, network and disk.
#pragma once

#include "daemon/options.h"

namespace canopy::daemon {

// Returns after SIGINT or SIGTERM, or when the front end closes. SIGHUP makes it read changed files at once.
// Throws InputError.
void run_device(const Options& options);

}  // namespace canopy::daemon
