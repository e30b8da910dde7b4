// Lets a machine that has lost power come back into its run.
#pragma once

#include "run/folder.h"

namespace canopy::realtime {

// Makes all that has been written durable, and then notes that no record before `epoch` is lacking.
void save_checkpoint(const run::Folder& folder, Epoch epoch);
std::optional<Epoch> read_checkpoint(const run::Folder& folder);

// Cuts each file of records back to the whole lines before any damage.
void repair_records(const run::Folder& folder);

}  // namespace canopy::realtime
