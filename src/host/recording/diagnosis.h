// Tells from the bytes themselves that they are being read in the wrong format.
#pragma once

#include <optional>

#include "recording/sample_type.h"

namespace canopy::recording {

// The largest magnitude that a floating-point sample may have.
inline constexpr float kLargestValue = 1e12F;

// The bytes without the zeros at either end, which a front end writes as it starts or stops, in whole
// samples.
ByteView without_padding(ByteView bytes);

// The share of the values that are at the ends of the type's range, if they have piled up there. Otherwise 0.
double clipped_share(const SampleType& type, ByteView bytes);

// Fewer tell nothing of their type.
inline constexpr std::size_t kLeastDiagnosedBytes = 256;

// A type that explains the bytes far better than `declared` does, as noise that leaves headroom. The bytes
// cannot tell real samples from IQ, nor one packing of bits from another.
std::optional<SampleType> likelier_type(const SampleType& declared, ByteView bytes);

}  // namespace canopy::recording
