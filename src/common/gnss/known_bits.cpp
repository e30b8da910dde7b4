#include "gnss/known_bits.h"

#include "gnss/lnav.h"

namespace canopy::gnss {

KnownBits known_bits(std::int64_t second, const std::function<LnavData(std::int64_t subframe)>& data_of) {
  KnownBits known;
  const std::int64_t first = second * kBitsPerSecond + KnownBits::kFirst;
  if (first < 0) return known;
  std::array<LnavBit, KnownBits::kEnd - KnownBits::kFirst> bits;
  LnavBits subframe;
  for (std::int64_t k = 0; k < std::ssize(bits); ++k) {
    const std::int64_t place = (first + k) % kBitsPerSubframe;
    if (k == 0 || place == 0) subframe = data_of((first + k) / kBitsPerSubframe).encoded();
    bits[k] = subframe[place];
  }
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
