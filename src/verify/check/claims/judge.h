// Holds the claims of one covered fix against the truth.
#pragma once

#include "check/tally.h"
#include "claims/file.h"
#include "records/records.h"
#include "world/world.h"

namespace canopy::check {

// `clock_zero_ns` is what the monotonic clock of the device's host read at the start of the run. Without it
// the deadline is not judged. In a solo run there are no links, and so no device has a witness.
void judge_claims(const world::World& world, DeviceId device, const claims::Record& record,
                  std::optional<std::int64_t> clock_zero_ns, const records::RunInfo& run, Tally& tally);

// Each claim is judged only under a true premise, so a fix could otherwise pass by making none that applies.
void require_true_hypothesis(const world::World& world, DeviceId device, const claims::Record& record,
                             Tally& tally);

}  // namespace canopy::check
