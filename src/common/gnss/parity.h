// The parity of a word of the GPS navigation message (IS-GPS-200, 20.3.5).
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

namespace canopy::gnss {

inline constexpr int kLnavWordBits = 30;
inline constexpr int kLnavDataBits = 24;
// What each parity bit covers of the previous word's last two bits, then the 24 data bits, then six zeros.
inline constexpr std::array<std::uint32_t, 6> kLnavParityMasks{0xBB1F3480, 0x5D8F9A40, 0xAEC7CD00,
                                                               0x5763E680, 0x6BB1F340, 0x8B7A89C0};

// The 30 bits on the air for 24 bits of data, given the word sent before.
constexpr std::uint32_t lnav_word(std::uint32_t data, std::uint32_t previous) {
  const std::uint32_t covered = previous << kLnavWordBits | data << 6;
  std::uint32_t word = (previous & 1) != 0 ? data ^ 0xFFFFFF : data;
  for (const std::uint32_t mask : kLnavParityMasks) word = word << 1 | (std::popcount(covered & mask) & 1);
  return word;
}

// `bits` are the last two of one word and then all of the next, in either polarity.
constexpr bool lnav_parity_holds(std::uint32_t bits) {
  const std::uint32_t previous = bits >> kLnavWordBits;
  const std::uint32_t data = ((previous & 1) != 0 ? ~bits : bits) >> 6 & 0xFFFFFF;
  return (previous << kLnavWordBits | lnav_word(data, previous)) == bits;
}

// The chance that the parity of random words holds at a start that is 1 to 29 bits after the true one. Five
// of the six checks are shifts of one another, so a start that is one or two bits off shares some of them.
constexpr double lnav_chance_of_parity(int shift) {
  const int off = std::min(shift, kLnavWordBits - shift);
  return off == 1 ? 1.0 / 8 : off == 2 ? 1.0 / 32 : 1.0 / 64;
}

}  // namespace canopy::gnss
