// The data bits of a GPS satellite that a receiver can predict for one second.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <vector>

namespace canopy::gnss {

class LnavData;

// Bits are numbered from the start of a second on the satellite's clock. They arrive some 75 ms later, so a
// receiver's second holds about -4 to 45.
struct KnownBits {
  static constexpr int kFirst = -5;
  static constexpr int kEnd = 48;

  // +1 or -1, but for one sign that is common to the whole second; or 0 if the bit is not known.
  int at(int bit) const { return bit >= kFirst && bit < kEnd ? signs[bit - kFirst] : 0; }

  std::array<std::int8_t, kEnd - kFirst> signs{};
};

// Gives what is known of a subframe.
using SubframeSource = std::function<LnavData(std::int64_t subframe)>;

// The largest set of the second's bits that are known but for a common sign.
KnownBits known_bits(std::int64_t second, const SubframeSource& data_of);
// For `count` bits, the first counted from the start of GPS time: +1 if a bit is known to equal the one
// before it, -1 if it is known to differ, and otherwise 0.
std::vector<int> known_changes(std::int64_t first, int count, const SubframeSource& data_of);

}  // namespace canopy::gnss
