// Turns a surveyed receiver's outputs into signed statements of the ionosphere.
#pragma once

#include "link/identity/keys.h"
#include "surveyed/ionosphere.h"

namespace canopy::surveyed {

// Each second of a statement's age widens a bound by about 0.3 m, and each statement costs a device
// up to 2 kB of its link.
inline constexpr int kStatementEveryS = 2;
constexpr bool is_due(Epoch epoch) { return epoch % kStatementEveryS == 0; }

// The item for a statement that was measured in `epoch`. Throws InputError if the key has another role.
Bytes sign_statement(const bulletin::AllClear& statement, Epoch epoch, const link::SigningKey& key);

}  // namespace canopy::surveyed
