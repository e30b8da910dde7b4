#include "generator/lnav.h"

#include "gnss/parity.h"
#include "world/random.h"

namespace canopy::generator {
namespace {

constexpr int kWords = 10;
constexpr int kDataBits = 24;
constexpr int kWordBits = gnss::kLnavWordBits;
constexpr int kSubframesPerFrame = 5;
constexpr int kPages = 25;
constexpr double kEarthGravity = 3.986005e14;

// The 24 data bits of each word, filled field by field. What is not filled alternates, as dummy pages do.
class Fields {
 public:
  Fields() { words_.fill(0xAAAAAA); }

  void put(std::int64_t value, int bits) {
    for (int bit = bits - 1; bit >= 0; --bit, ++used_) {
      const std::uint32_t mask = 1U << (kDataBits - 1 - used_ % kDataBits);
      std::uint32_t& word = words_.at(used_ / kDataBits);
      word = ((value >> bit) & 1) != 0 ? word | mask : word & ~mask;
    }
  }
  // In units of 2 ^ exponent.
  void scaled(double value, int bits, int exponent) { put(std::llround(std::ldexp(value, -exponent)), bits); }
  void semicircles(double radians, int bits, int exponent) { scaled(radians / kPi, bits, exponent); }
  std::uint32_t word(int index) const { return words_.at(index); }

 private:
  std::array<std::uint32_t, kWords> words_{};
  int used_ = 0;
};

double second_of_week(gnss::GpsTime time) {
  return static_cast<double>(time.seconds % gnss::kSecondsPerWeek) + time.fraction;
}

void put_preamble_and_time(Fields& fields, std::int64_t index) {
  fields.put(0x8B, 8);
  fields.put(0x0123 << 2, 16);  // telemetry message
  fields.put((index + 1) % (gnss::kSecondsPerWeek / kSecondsPerSubframe), 17);
  fields.put(0b01, 2);  // no alert, anti-spoofing on
  fields.put(index % kSubframesPerFrame + 1, 3);
  fields.put(0, 2);
}

void put_clock(Fields& fields, const gnss::Ephemeris& record, gnss::GpsTime time) {
  // Real satellites fill the reserved bits with data of their own.
  const world::Key reserved = world::Key(record.prn).with(record.iode);
  fields.put(time.seconds / gnss::kSecondsPerWeek, 10);
  fields.put(0b01, 2);  // P code on L2
  fields.put(0, 4);     // accuracy index
  fields.put(record.health, 6);
  fields.put(record.iodc >> 8, 2);
  fields.put(0, 1);
  fields.put(static_cast<std::int64_t>(reserved.with(0).bits()), 47);
  fields.put(static_cast<std::int64_t>(reserved.with(1).bits()), 40);
  fields.scaled(record.tgd, 8, -31);
  fields.put(record.iodc, 8);
  fields.scaled(second_of_week(record.toc), 16, 4);
  fields.scaled(record.af2, 8, -55);
  fields.scaled(record.af1, 16, -43);
  fields.scaled(record.af0, 22, -31);
}

void put_orbit_shape(Fields& fields, const gnss::Ephemeris& record) {
  fields.put(record.iode, 8);
  fields.scaled(record.crs, 16, -5);
  fields.semicircles(record.delta_n, 16, -43);
  fields.semicircles(record.m0, 32, -31);
  fields.scaled(record.cuc, 16, -29);
  fields.scaled(record.e, 32, -33);
  fields.scaled(record.cus, 16, -29);
  fields.scaled(record.sqrt_a, 32, -19);
  fields.scaled(second_of_week(record.toe), 16, 4);
  fields.put(0, 1);   // fitted over four hours
  fields.put(31, 5);  // no correction table
}

void put_orbit_plane(Fields& fields, const gnss::Ephemeris& record) {
  fields.scaled(record.cic, 16, -29);
  fields.semicircles(record.omega0, 32, -31);
  fields.scaled(record.cis, 16, -29);
  fields.semicircles(record.i0, 32, -31);
  fields.scaled(record.crc, 16, -5);
  fields.semicircles(record.omega, 32, -31);
  fields.semicircles(record.omega_dot, 24, -43);
  fields.put(record.iode, 8);
  fields.semicircles(record.idot, 14, -43);
}

void put_page_id(Fields& fields, int id) {
  fields.put(0b01, 2);
  fields.put(id, 6);
}

void put_ionosphere_and_utc(Fields& fields, const gnss::NavigationData& navigation, gnss::GpsTime time) {
  constexpr std::array kAlphaExponents{-30, -27, -24, -24};
  constexpr std::array kBetaExponents{11, 14, 16, 16};
  const std::int64_t week = time.seconds / gnss::kSecondsPerWeek;
  put_page_id(fields, 56);
  for (int k = 0; k < 4; ++k) fields.scaled(navigation.ionosphere.alpha.at(k), 8, kAlphaExponents.at(k));
  for (int k = 0; k < 4; ++k) fields.scaled(navigation.ionosphere.beta.at(k), 8, kBetaExponents.at(k));
  fields.put(0, 24 + 32 + 8);  // UTC has no fractional offset or drift
  fields.put(week, 8);
  fields.put(navigation.leap_seconds, 8);
  fields.put(week - 1, 8);  // the last leap second is past
  fields.put(7, 8);
  fields.put(navigation.leap_seconds, 8);
}

void put_almanac(Fields& fields, const gnss::Ephemeris& record) {
  const double toa_s = std::floor(second_of_week(record.toe) / 4096) * 4096;
  const double since_toe_s = toa_s - second_of_week(record.toe);
  const double mean_motion = std::sqrt(kEarthGravity) / std::pow(record.sqrt_a, 3) + record.delta_n;
  const std::int64_t af0 = std::llround(std::ldexp(record.af0, 20));
  put_page_id(fields, record.prn);
  fields.scaled(record.e, 16, -21);
  fields.scaled(toa_s, 8, 12);
  fields.semicircles(record.i0 - 0.3 * kPi, 16, -19);
  fields.semicircles(record.omega_dot, 16, -38);
  fields.put(record.health, 8);
  fields.scaled(record.sqrt_a, 24, -11);
  fields.semicircles(record.omega0 + record.omega_dot * since_toe_s, 24, -23);
  fields.semicircles(record.omega, 24, -23);
  fields.semicircles(record.m0 + mean_motion * since_toe_s, 24, -23);
  fields.put(af0 >> 3, 8);
  fields.scaled(record.af1, 11, -38);
  fields.put(af0, 3);
}

// Words 2 and 10 spend their last two data bits on making the word end in two zeros.
std::uint32_t encode_closing_word(std::uint32_t data, std::uint32_t previous) {
  std::uint32_t word = 0;
  for (std::uint32_t spare = 0; spare < 4; ++spare) {
    word = gnss::lnav_word((data & ~3U) | spare, previous);
    if ((word & 3) == 0) break;
  }
  return word;
}

Subframe encode(const Fields& fields) {
  Subframe bits;
  std::uint32_t word = 0;
  for (int index = 0; index < kWords; ++index) {
    const bool closing = index == 1 || index == kWords - 1;
    word =
        closing ? encode_closing_word(fields.word(index), word) : gnss::lnav_word(fields.word(index), word);
    for (int bit = 0; bit < kWordBits; ++bit) {
      bits[index * kWordBits + bit] = (word >> (kWordBits - 1 - bit) & 1) != 0;
    }
  }
  return bits;
}

}  // namespace

Subframe lnav_subframe(const gnss::NavigationData& navigation, int prn, std::int64_t index) {
  const std::int64_t frame = index / kSubframesPerFrame;
  const auto id = static_cast<int>(index % kSubframesPerFrame + 1);
  // One ephemeris for a whole frame, so that its three subframes agree.
  const gnss::GpsTime time{frame * kSubframesPerFrame * kSecondsPerSubframe, 0};
  const auto page = static_cast<int>(frame % (gnss::kSecondsPerWeek / 30) % kPages + 1);
  const gnss::Ephemeris* record = gnss::select_ephemeris(navigation, id == 5 ? page : prn, time);

  Fields fields;
  put_preamble_and_time(fields, index);
  if (id == 4) {
    put_ionosphere_and_utc(fields, navigation, time);
  } else if (id == 5) {
    record != nullptr&& page < kPages ? put_almanac(fields, *record) : put_page_id(fields, 0);
  } else if (record != nullptr) {
    if (id == 1) put_clock(fields, *record, time);
    if (id == 2) put_orbit_shape(fields, *record);
    if (id == 3) put_orbit_plane(fields, *record);
  }
  return encode(fields);
}

}  // namespace canopy::generator
