// Reads the message back with the bit positions and parity equations of IS-GPS-200.
#include <gtest/gtest.h>

#include <set>

#include "gnss/known_bits.h"
#include "support.h"

namespace canopy::generator {
namespace {

// Bits are numbered from 1, as in the standard.
class Decoded {
 public:
  explicit Decoded(const Subframe& sent) {
    const std::array<std::vector<int>, 6> equations{{{1, 2, 3, 5, 6, 10, 11, 12, 13, 14, 17, 18, 20, 23},
                                                     {2, 3, 4, 6, 7, 11, 12, 13, 14, 15, 18, 19, 21, 24},
                                                     {1, 3, 4, 5, 7, 8, 12, 13, 14, 15, 16, 19, 20, 22},
                                                     {2, 4, 5, 6, 8, 9, 13, 14, 15, 16, 17, 20, 21, 23},
                                                     {1, 3, 5, 6, 7, 9, 10, 14, 15, 16, 17, 18, 21, 22, 24},
                                                     {3, 5, 6, 8, 9, 10, 11, 13, 15, 19, 22, 23, 24}}};
    for (int start = 0; start < gnss::kBitsPerSubframe; start += 30) {
      const bool d29 = start > 0 && sent[start - 2];
      const bool d30 = start > 0 && sent[start - 1];
      for (int k = 0; k < 24; ++k) data_[start + k] = sent[start + k] != d30;
      const std::array carried{d29, d30, d29, d30, d30, d29};
      for (int k = 0; k < 6; ++k) {
        bool parity = carried[k];
        for (const int bit : equations[k]) parity = parity != data_[start + bit - 1];
        EXPECT_EQ(sent[start + 24 + k], parity);
      }
    }
    EXPECT_FALSE(sent[58] || sent[59] || sent[298] || sent[299]);
  }

  // Runs on over the parity bits.
  std::int64_t field(int first, int bits) const {
    std::int64_t value = 0;
    for (int at = first - 1; bits > 0; ++at) {
      if (at % 30 >= 24) continue;
      value = 2 * value + (data_[at] ? 1 : 0);
      --bits;
    }
    return value;
  }
  void expect_scaled(double wanted, int first, int bits, int exponent) const {
    const double scaled = std::ldexp(wanted, -exponent);
    EXPECT_NEAR(std::remainder(static_cast<double>(field(first, bits)) - scaled, std::ldexp(1, bits)), 0,
                0.501)
        << first;
  }

 private:
  Subframe data_;
};

TEST(Lnav, EverySubframeHasItsPreambleTimeAndParity) {
  const world::World world(venue(1));
  const std::int64_t first = world.first_epoch() / gnss::kSecondsPerSubframe;
  for (std::int64_t index = first; index < first + 125; ++index) {
    const Decoded subframe(lnav_subframe(world, 9, index));
    EXPECT_EQ(subframe.field(1, 8), 0b10001011);
    EXPECT_EQ(subframe.field(31, 17) * 6, (index + 1) * 6 % gnss::kSecondsPerWeek);
    EXPECT_EQ(subframe.field(50, 3), index % 5 + 1);
  }
}

TEST(Lnav, CarriesTheEphemeris) {
  const world::World world(venue(1));
  const std::int64_t first = world.first_epoch() / 30 * 5;
  // A satellite sends the record whose toe is up to two hours ahead.
  const gnss::Ephemeris& record = *gnss::select_ephemeris(world.flown_navigation(), 9, {first * 6 + 3630, 0});
  const Decoded clock(lnav_subframe(world, 9, first));
  const Decoded shape(lnav_subframe(world, 9, first + 1));
  const Decoded plane(lnav_subframe(world, 9, first + 2));
  EXPECT_EQ(clock.field(61, 10), world.first_epoch() / gnss::kSecondsPerWeek % 1024);
  clock.expect_scaled(record.tgd, 197, 8, -31);
  clock.expect_scaled(record.af1, 249, 16, -43);
  clock.expect_scaled(record.af0, 271, 22, -31);
  shape.expect_scaled(record.crs, 69, 16, -5);
  shape.expect_scaled(record.m0 / kPi, 107, 32, -31);
  shape.expect_scaled(record.e, 167, 32, -33);
  shape.expect_scaled(record.sqrt_a, 227, 32, -19);
  EXPECT_EQ(shape.field(271, 16) * 16, record.toe.seconds % gnss::kSecondsPerWeek);
  plane.expect_scaled(record.omega0 / kPi, 77, 32, -31);
  plane.expect_scaled(record.i0 / kPi, 137, 32, -31);
  plane.expect_scaled(record.omega / kPi, 197, 32, -31);
  plane.expect_scaled(record.omega_dot / kPi, 241, 24, -43);
  plane.expect_scaled(record.idot / kPi, 279, 14, -43);
  EXPECT_EQ(shape.field(61, 8), plane.field(271, 8));
  EXPECT_EQ(shape.field(61, 8), clock.field(211, 8));
}

TEST(Lnav, AnUploadReplacesTheRecordOnTheAir) {
  constexpr std::int64_t kHour = 2304 * gnss::kSecondsPerWeek;
  const auto toe_on_air = [](std::initializer_list<std::int64_t> toes_s) {
    gnss::NavigationData data;
    for (const std::int64_t toe_s : toes_s)
      data.ephemerides.push_back({.prn = 9, .toe = {kHour + toe_s, 0}, .toc = {}});
    const gnss::Ephemeris* record = gnss::record_on_air(data, 9, (kHour + 1200) / 6);
    return record != nullptr ? record->toe.seconds - kHour : -1;
  };
  EXPECT_EQ(toe_on_air({0, 7200, 14400}), 7200);
  EXPECT_EQ(toe_on_air({7184, 7200}), 7184);
  EXPECT_EQ(toe_on_air({7200, 8080}), 8080);
  EXPECT_EQ(toe_on_air({0}), -1);
}

TEST(Lnav, GoesThroughThePagesOfTheAlmanac) {
  const world::World world(venue(1));
  const std::int64_t first = world.first_epoch() / 30 * 5;
  std::multiset<std::int64_t> ids;
  for (std::int64_t index = first; index < first + 125; ++index) {
    if (index % 5 < 3) continue;
    const Decoded page(lnav_subframe(world, 9, index));
    const auto id = static_cast<int>(page.field(63, 6));
    ids.insert(id);
    if (id == 56) page.expect_scaled(world.flown_navigation().ionosphere.alpha[0], 69, 8, -30);
    if (id == 0 || id > 32) continue;
    EXPECT_NEAR(std::ldexp(page.field(151, 24), -11),
                gnss::select_ephemeris(world.flown_navigation(), id, {index * 6, 0})->sqrt_a, 0.2);
  }
  for (int prn = 1; prn <= 32; ++prn) EXPECT_EQ(ids.count(prn), prn == 22 ? 0 : 1) << prn;
  for (const int id : {0, 51, 56, 63}) EXPECT_EQ(ids.count(id), 1) << id;
}

// Worlds that differ only in their seeds have the same navigation file.
TEST(Lnav, WhatTheFileDoesNotGiveDiffersBetweenWorlds) {
  world::Scenario scenario = venue(1);
  const world::World first(scenario);
  const std::int64_t frame = first.first_epoch() / 30 * 5;
  std::array<Subframe, 3> differs;
  for (int other = 0; other < 24; ++other) {
    ++scenario.seed;
    const world::World world(scenario);
    for (int k = 0; k < 3; ++k)
      differs.at(k) |= lnav_subframe(world, 9, frame + k) ^ lnav_subframe(first, 9, frame + k);
  }
  for (int k = 0; k < 3; ++k) {
    const gnss::LnavBits bits =
        gnss::lnav_data(gnss::record_on_air(first.flown_navigation(), 9, frame), frame + k).encoded();
    for (std::size_t bit = 0; bit < bits.size(); ++bit)
      EXPECT_EQ(differs.at(k)[bit], bits[bit].unknowns != 0) << k << " " << bit;
  }
  EXPECT_GE(differs[0].count(), 240);
  EXPECT_EQ(differs[2].count(), 48);
}

TEST(Lnav, PredictedBitsAreThoseSentAcrossAChangeOfRecordAndOfWeek) {
  world::Scenario scenario = venue(1);
  scenario.duration_s = 120;
  scenario.start_unix_s = gnss::kGpsOriginUnix + 2304 * gnss::kSecondsPerWeek - 60;
  const world::World world(scenario);
  int predicted = 0;
  for (Epoch epoch = world.first_epoch(); epoch < world.first_epoch() + 120; ++epoch) {
    const gnss::KnownBits known = gnss::known_bits(epoch, [&](std::int64_t subframe) {
      return gnss::lnav_data(gnss::record_on_air(*world.broadcast_navigation(), 9, subframe), subframe);
    });
    int count = 0;
    int agreement = 0;
    for (int bit = -4; bit < 46; ++bit) {
      const std::int64_t number = epoch * gnss::kBitsPerSecond + bit;
      const bool sent = lnav_subframe(world, 9, number / 300)[number % 300];
      count += std::abs(known.at(bit));
      agreement += sent ? -known.at(bit) : known.at(bit);
    }
    EXPECT_EQ(std::abs(agreement), count) << epoch;
    predicted += count;
  }
  EXPECT_GT(predicted, 0.4 * 120 * gnss::kBitsPerSecond);
}

}  // namespace
}  // namespace canopy::generator
