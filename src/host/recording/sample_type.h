// The ways in which a sample is stored, under SigMF's names and a few more for packed bits.
#pragma once

#include <string>
#include <string_view>

#include "base/types.h"

namespace canopy::recording {

struct SampleType {
  enum class Coding : char { kSigned = 'i', kUnsigned = 'u', kSignMagnitude = 's', kFloat = 'f' };

  bool complex = true;
  Coding coding = Coding::kSigned;
  int bits = 8;             // of I, of Q, or of a real sample
  bool big_endian = false;  // of packed bits: the first value is in a byte's highest bits

  int bits_per_sample() const { return complex ? 2 * bits : bits; }
  friend bool operator==(const SampleType&, const SampleType&) = default;
};

// Reads a name such as "ci8", "cf32_le" or "rs2_be". Throws InputError.
SampleType parse_sample_type(std::string_view name);
std::string type_name(const SampleType& type);

// The values that `bytes` holds whole, centred on zero. I and Q take turns.
void decode(const SampleType& type, ByteView bytes, std::vector<float>& values);

}  // namespace canopy::recording
