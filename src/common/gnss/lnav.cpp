#include "gnss/lnav.h"

#include <random>
#include <span>

#include "gnss/orbit.h"

namespace canopy::gnss {
namespace {

using WordData = std::array<LnavBit, kLnavDataBits + 2>;  // after the last two bits of the word before

LnavBit parity(const WordData& covered, std::uint32_t mask) {
  LnavBit sum;
  for (; mask != 0; mask &= mask - 1) sum = sum ^ covered[31 - std::countr_zero(mask)];
  return sum;
}

// Words 2 and 10 spend their last two data bits on making the word end in two zeros. The last parity bit
// covers both of those data bits, and the one before it only the second.
void close_word(WordData& covered) {
  LnavBit& second = covered[covered.size() - 1];
  LnavBit& first = covered[covered.size() - 2];
  second = second ^ parity(covered, kLnavParityMasks[4]);
  first = first ^ parity(covered, kLnavParityMasks[5]);
}

// RINEX gives the accuracy in metres, and the message as the number of its class.
std::int64_t accuracy_index(double accuracy_m) {
  constexpr std::array kUpToM{2.4, 3.4,  4.85, 6.85, 9.65,  13.65, 24.,  48.,
                              96., 192., 384., 768., 1536., 3072., 6144.};
  return std::ranges::lower_bound(kUpToM, accuracy_m) - kUpToM.begin();
}

void put_common_start(LnavData& data, std::int64_t subframe) {
  data.put(0x8B, 8);
  data.skip(kLnavTelemetry.bits);
  data.put((subframe + 1) % (kSecondsPerWeek / kSecondsPerSubframe), 17);
  data.put(0b01, 2);  // no alert, anti-spoofing on
  data.put(subframe_id(subframe), 3);
  data.skip(2);
  if (subframe_id(subframe) == 1) {
    data.put(frame_start(subframe).seconds / kSecondsPerWeek, 10);
    data.put(0b01, 2);  // P code on L2
  }
  if (subframe_id(subframe) > 3) data.put(0b01, 2);  // the format of the page
}

void put_clock(LnavData& data, const Ephemeris& record) {
  data.put(accuracy_index(record.accuracy_m), 4);
  data.put(record.health, 6);
  data.put(record.iodc >> 8, 2);
  data.put(0, 1);  // that code carries the message
  data.skip(kLnavReserved.bits);
  data.scaled(record.tgd, 8, -31);
  data.put(record.iodc, 8);
  data.scaled(second_of_week(System::kGps, record.toc), 16, 4);
  data.scaled(record.af2, 8, -55);
  data.scaled(record.af1, 16, -43);
  data.scaled(record.af0, 22, -31);
}

void put_orbit_shape(LnavData& data, const Ephemeris& record) {
  data.put(record.iode, 8);
  data.scaled(record.crs, 16, -5);
  data.semicircles(record.delta_n, 16, -43);
  data.semicircles(record.m0, 32, -31);
  data.scaled(record.cuc, 16, -29);
  data.scaled(record.e, 32, -33);
  data.scaled(record.cus, 16, -29);
  data.scaled(record.sqrt_a, 32, -19);
  data.scaled(second_of_week(System::kGps, record.toe), 16, 4);
  data.put(0, 1);  // fitted over four hours
  data.skip(5);    // the age of the correction table
}

void put_orbit_plane(LnavData& data, const Ephemeris& record) {
  data.scaled(record.cic, 16, -29);
  data.semicircles(record.omega0, 32, -31);
  data.scaled(record.cis, 16, -29);
  data.semicircles(record.i0, 32, -31);
  data.scaled(record.crc, 16, -5);
  data.semicircles(record.omega, 32, -31);
  data.semicircles(record.omega_dot, 24, -43);
  data.put(record.iode, 8);
  data.semicircles(record.idot, 14, -43);
}

}  // namespace

LnavData::LnavData() {
  static const auto kUnknown = [] {
    std::array<LnavBit, kBits> bits;
    std::mt19937 tags(kBits);
    for (LnavBit& bit : bits) bit.unknowns = static_cast<std::uint32_t>(tags());
    return bits;
  }();
  bits_ = kUnknown;
}

void LnavData::put(std::int64_t value, int bits) {
  for (int bit = bits - 1; bit >= 0; --bit) set(next_++, (value >> bit & 1) != 0);
}

void LnavData::scaled(double value, int bits, int exponent) {
  put(std::llround(std::ldexp(value, -exponent)), bits);
}

void LnavData::semicircles(double radians, int bits, int exponent) { scaled(radians / kPi, bits, exponent); }

LnavBits LnavData::encoded() const {
  LnavBits sent;
  WordData covered;
  for (std::size_t word = 0; word < kWordsPerSubframe; ++word) {
    std::ranges::copy(std::span(bits_).subspan(word * kLnavDataBits, kLnavDataBits), covered.begin() + 2);
    if (word == 1 || word == kWordsPerSubframe - 1) close_word(covered);
    const std::span bits = std::span(sent).subspan(word * kLnavWordBits, kLnavWordBits);
    for (int k = 0; k < kLnavDataBits; ++k) bits[k] = covered[k + 2] ^ covered[1];
    for (int k = kLnavDataBits; k < kLnavWordBits; ++k)
      bits[k] = parity(covered, kLnavParityMasks[k - kLnavDataBits]);
    std::ranges::copy(bits.last(2), covered.begin());
  }
  return sent;
}

const Ephemeris* record_on_air(const NavigationData& data, int prn, std::int64_t subframe) {
  constexpr double kSentAheadS = 7200;
  const Ephemeris* sent = nullptr;
  for (const Ephemeris& record : data.ephemerides) {
    if (record.prn != prn || record.system != System::kGps || !usable(record)) continue;
    const double ahead_s = record.toe - frame_start(subframe);
    if (ahead_s > 0 && ahead_s <= kSentAheadS && (sent == nullptr || recency(record) > recency(*sent)))
      sent = &record;
  }
  return sent;
}

LnavData lnav_data(const Ephemeris* record, std::int64_t subframe) {
  LnavData data;
  put_common_start(data, subframe);
  if (record == nullptr) return data;
  if (subframe_id(subframe) == 1) put_clock(data, *record);
  if (subframe_id(subframe) == 2) put_orbit_shape(data, *record);
  if (subframe_id(subframe) == 3) put_orbit_plane(data, *record);
  return data;
}

}  // namespace canopy::gnss
