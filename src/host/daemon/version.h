// Which build this is. Both programs say the same.
#pragma once

namespace canopy::daemon {

// Twelve hexadecimal digits, with "-dirty" if the checkout had changes; "unknown" outside a checkout.
const char* built_commit();
// The release and that commit: "0.4.0+0123456789ab".
const char* built_version();

}  // namespace canopy::daemon
