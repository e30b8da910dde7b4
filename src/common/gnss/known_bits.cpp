#include "gnss/known_bits.h"

#include <span>

#include "gnss/lnav.h"

namespace canopy::gnss {
namespace {

void encode_from(std::int64_t first, const SubframeSource& data_of, std::span<LnavBit> bits) {
  LnavBits subframe;
  for (std::int64_t k = 0; k < std::ssize(bits); ++k) {
    const std::int64_t place = (first + k) % kBitsPerSubframe;
    if (k == 0 || place == 0) subframe = data_of((first + k) / kBitsPerSubframe).encoded();
    bits[k] = subframe[place];
  }
}

}  // namespace

std::vector<int> known_changes(std::int64_t first, int count, const SubframeSource& data_of) {
  std::vector<int> changes(count);
  if (first < 1) return changes;
  std::vector<LnavBit> bits(count + 1);
  encode_from(first - 1, data_of, bits);
  for (int k = 0; k < count; ++k) {
    if (const LnavBit change = bits[k] ^ bits[k + 1]; change.unknowns == 0)
      changes[k] = change.value ? -1 : 1;
  }
  return changes;
}

KnownBits known_bits(std::int64_t second, const SubframeSource& data_of) {
  KnownBits known;
  const std::int64_t first = second * kBitsPerSecond + KnownBits::kFirst;
  if (first < 0) return known;
  std::array<LnavBit, KnownBits::kEnd - KnownBits::kFirst> bits;
  encode_from(first, data_of, bits);
  std::uint32_t commonest = 0;
  std::ptrdiff_t most = 0;
  for (const LnavBit& bit : bits) {
    if (most > 0 && bit.unknowns == commonest) continue;
    if (const auto count = std::ranges::count(bits, bit.unknowns, &LnavBit::unknowns); count > most) {
      most = count;
      commonest = bit.unknowns;
    }
  }
  for (std::size_t k = 0; k < bits.size(); ++k) {
    if (bits[k].unknowns == commonest && most > 1) known.signs[k] = bits[k].value ? -1 : 1;
  }
  return known;
}

}  // namespace canopy::gnss
