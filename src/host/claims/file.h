// The audit file of a device's claims, with one line of JSON for each fix. A line has `epoch`, `deadline_ns`
// and `claims`, whose members follow hal::Claims:
//
// - `peers` and `fix_instant`.
// - `regions`, each with `kind`, its premise `if`, `ecef_m`, `horizontal_m`, `vertical_m`, and `places` as
//   [device, weight, at_s, of_signal]. With `of_offsets`, each place ends with its offset.
// - `limits`, each with `kind`, `if`, `quantity`, `least`, `most`, `risk`, `for_s` and `ring_distance`.
//
// An absent distance or limit is infinite. file.cpp has the names of the quantities and premises.
#pragma once

#include <filesystem>
#include <string_view>

#include "hal/claims.h"

namespace canopy::claims {

struct Record {
  Epoch epoch = 0;
  // The last instant at which a client may hand on this fix, on the host's monotonic clock.
  std::int64_t deadline_ns = 0;
  hal::Claims claims;
};

// The file of claims lies beside the device's file of alignments.
std::filesystem::path path_beside(std::filesystem::path alignments);

// Creates the file and its folder if need be, for its owner alone to read. Does not sync. A torn last
// line is cut off first.
bool append(const std::filesystem::path& file, const Record& record);

// Throws InputError.
Record parse(std::string_view line);

}  // namespace canopy::claims
