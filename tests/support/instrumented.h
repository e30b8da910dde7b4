// Whether the programs under test run under the sanitizers.
#pragma once

namespace canopy::testing {

// They then take many times as long, so how many deadlines they meet on a real clock says nothing of the
// product. A fix that is late or wrong is a failure in either build.
#ifdef __SANITIZE_ADDRESS__
inline constexpr bool kInstrumented = true;
#else
inline constexpr bool kInstrumented = false;
#endif

}  // namespace canopy::testing
