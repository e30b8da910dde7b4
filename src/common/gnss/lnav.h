// The navigation message of GPS L1 C/A (IS-GPS-200, 20.3), as far as a navigation file gives it.
#pragma once

#include <cstdint>

#include "gnss/navigation.h"
#include "gnss/parity.h"
#include "gnss/signal.h"

namespace canopy::gnss {

inline constexpr int kSecondsPerSubframe = kBitsPerSubframe / kBitsPerSecond;
inline constexpr int kSubframesPerFrame = 5;
inline constexpr int kWordsPerSubframe = kBitsPerSubframe / kLnavWordBits;

// A bit of the message: `value`, plus some of the data bits that are not known, modulo 2. Each unknown data
// bit has a random tag, and `unknowns` is the sum of those tags. So a bit is known if that is zero, and two
// bits with equal `unknowns` are known but for a common sign.
struct LnavBit {
  bool value = false;
  std::uint32_t unknowns = 0;

  friend LnavBit operator^(LnavBit a, LnavBit b) { return {a.value != b.value, a.unknowns ^ b.unknowns}; }
};
// As they are on the air. Element 0 is sent first.
using LnavBits = std::array<LnavBit, kBitsPerSubframe>;

// Neighbouring data bits of a subframe, counted from 0 and without the parity bits.
struct LnavField {
  int first;
  int bits;
};
// In every subframe: the telemetry message and its two flags.
inline constexpr LnavField kLnavTelemetry{8, 16};
// In words 4 to 7 of subframe 1.
inline constexpr LnavField kLnavReserved{73, 87};

// The data bits of one subframe, which are unknown until they are put.
class LnavData {
 public:
  static constexpr int kBits = kWordsPerSubframe * kLnavDataBits;

  LnavData();

  // These four go through the subframe field by field.
  void put(std::int64_t value, int bits);
  // In units of 2 ^ exponent.
  void scaled(double value, int bits, int exponent);
  void semicircles(double radians, int bits, int exponent);
  void skip(int bits) { next_ += bits; }

  bool knows(int bit) const { return bits_.at(bit).unknowns == 0; }
  bool value(int bit) const { return bits_.at(bit).value; }
  void set(int bit, bool value) { bits_.at(bit) = {value}; }
  // With parity, and each word in the polarity that the word before it sets.
  LnavBits encoded() const;

 private:
  std::array<LnavBit, kBits> bits_;
  int next_ = 0;
};

// Subframes are counted from the start of GPS time, on the satellite's clock.
constexpr int subframe_id(std::int64_t subframe) {
  return static_cast<int>(subframe % kSubframesPerFrame) + 1;
}
constexpr GpsTime frame_start(std::int64_t subframe) {
  return {subframe / kSubframesPerFrame * kSubframesPerFrame * kSecondsPerSubframe, 0};
}

// The record that a GPS satellite sends in this subframe's frame, or null if `data` lacks it. A record is
// sent in the two hours before its toe, so for half of the time it is not the one that select_ephemeris()
// gives.
const Ephemeris* record_on_air(const NavigationData& data, int prn, std::int64_t subframe);

// What the time and `record`, which may be null, give of a subframe. In subframes 4 and 5 the next field to
// put is the page's id.
LnavData lnav_data(const Ephemeris* record, std::int64_t subframe);

}  // namespace canopy::gnss
