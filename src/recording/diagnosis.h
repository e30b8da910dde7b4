// Tells from the bytes themselves that they are being read in the wrong format.
#pragma once

#include <optional>

#include "recording/sample_type.h"

namespace canopy::recording {

// The largest magnitude that a floating-point sample may have.
inline constexpr float kLargestValue = 1e12F;

// A type that explains the bytes far better than `declared` does, as noise that leaves headroom. The bytes
// cannot tell real samples from IQ, nor one packing of bits from another.
std::optional<SampleType> likelier_type(const SampleType& declared, ByteView bytes);

}  // namespace canopy::recording
