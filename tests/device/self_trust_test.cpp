#include "device/self_trust.h"

#include <gtest/gtest.h>

namespace canopy::device {
namespace {

NamedGrid as_loud_as(double loudness, DeviceId sender = 0) {
  return {{sender}, {{}, {}, {}, 42, {}}, loudness};
}

void list(SelfTrust& trust, DeviceId neighbours) {
  hal::Readings readings;
  readings.neighbours.emplace();
  for (DeviceId id = 1; id <= neighbours; ++id) readings.neighbours->push_back(id);
  trust.add_readings(readings);
}

SelfTrust among(DeviceId neighbours) {
  SelfTrust trust;
  list(trust, neighbours);
  return trust;
}

bool is_sound_after(SelfTrust& trust, const NamedGrid& own, std::span<const NamedGrid* const> peers,
                    std::size_t heard) {
  trust.assess(&own, peers, heard);
  return trust.is_sound();
}

Testimony by_all() { return {30, 39}; }

TEST(SelfTrust, EndsWhenTheSignalJumpsUntilPeersVouchAgain) {
  const NamedGrid usual = as_loud_as(1);
  const NamedGrid loud = as_loud_as(100);
  SelfTrust trust = among(40);
  EXPECT_FALSE(is_sound_after(trust, usual, {}, 39));
  trust.vouch(usual, by_all());
  EXPECT_TRUE(is_sound_after(trust, usual, {}, 0));
  for (int i = 0; i < 20; ++i) EXPECT_FALSE(is_sound_after(trust, loud, {}, 0));
  EXPECT_FALSE(is_sound_after(trust, usual, {}, 39));
  trust.vouch(usual, by_all());
  EXPECT_TRUE(is_sound_after(trust, usual, {}, 39));
}

TEST(SelfTrust, EndsWhenTheSignalComesBackFromAFade) {
  SelfTrust trust = among(40);
  trust.vouch(as_loud_as(10), by_all());
  EXPECT_TRUE(is_sound_after(trust, as_loud_as(0.5), {}, 39));
  EXPECT_FALSE(is_sound_after(trust, as_loud_as(10), {}, 39));
}

TEST(SelfTrust, NobodyVouchesForADeviceThatIsMuchLouderThanItsPeers) {
  const NamedGrid usual = as_loud_as(1);
  const NamedGrid own = as_loud_as(5);
  SelfTrust trust = among(40);
  trust.assess(&own, std::vector(39, &usual), 39);
  trust.vouch(own, by_all());
  EXPECT_FALSE(trust.is_sound());
}

TEST(SelfTrust, ADeviceThatMayBeUnderARepeaterRemembersTheCrowd) {
  const NamedGrid usual = as_loud_as(1);
  const NamedGrid own = as_loud_as(100);
  SelfTrust trust = among(40);
  trust.assess(&own, std::vector(39, &usual), 39);
  list(trust, 10);
  for (int epoch = 0; epoch < 20; ++epoch) trust.assess(&own, std::vector(10, &own), 10);
  EXPECT_EQ(trust.neighbours(), 40U);
}

TEST(SelfTrust, ADeviceThatGrowsLoudWithItsWholePocketRemembersTheCrowd) {
  const NamedGrid usual = as_loud_as(1);
  const NamedGrid own = as_loud_as(100);
  SelfTrust trust = among(40);
  trust.assess(&usual, std::vector(39, &usual), 39);
  trust.vouch(usual, by_all());
  list(trust, 6);
  trust.assess(&usual, std::vector(6, &usual), 6);
  EXPECT_EQ(trust.neighbours(), 6U);
  trust.assess(&own, std::vector(6, &own), 6);
  EXPECT_EQ(trust.neighbours(), 40U);
}

TEST(SelfTrust, ADoubtCountsAtOnce) {
  const NamedGrid usual = as_loud_as(1);
  SelfTrust trust = among(40);
  trust.vouch(usual, by_all());
  ASSERT_TRUE(is_sound_after(trust, usual, {}, 39));
  trust.doubt();
  EXPECT_FALSE(trust.is_sound());
}

TEST(SelfTrust, TheWordOfAFewLapsesWhenSoManyComeThatTheyCouldAllBeLiars) {
  const NamedGrid own = as_loud_as(1);
  SelfTrust trust = among(3);
  EXPECT_TRUE(is_sound_after(trust, own, {}, 3));
  trust.vouch(own, {2, 3});
  list(trust, 14);
  EXPECT_TRUE(is_sound_after(trust, own, {}, 14));
  list(trust, 15);
  EXPECT_FALSE(is_sound_after(trust, own, {}, 15));
}

TEST(SelfTrust, AFewPeersAreCompanyOnlyIfTheyAreMostOfThoseHeardLately) {
  SelfTrust trust = among(40);
  const auto hear = [&](DeviceId first, DeviceId last) {
    for (DeviceId id = first; id <= last; ++id) {
      const NamedGrid grid = as_loud_as(1, id);
      trust.assess(nullptr, std::array{&grid}, 1);
    }
  };
  hear(1, 4);
  EXPECT_FALSE(trust.has_company(2, {}));
  EXPECT_TRUE(trust.has_company(3, {}));
  hear(5, 20);
  EXPECT_FALSE(trust.has_company(9, {7, 9}));
  EXPECT_TRUE(trust.has_company(9, {8, 9}));
}

TEST(SelfTrust, ARepeaterThatStartsWithAFadeStandsOutFromItsPeers) {
  const NamedGrid usual = as_loud_as(1);
  const NamedGrid noise = as_loud_as(0.23);
  SelfTrust trust = among(40);
  trust.vouch(usual, by_all());
  EXPECT_TRUE(is_sound_after(trust, usual, std::vector(39, &usual), 39));
  EXPECT_FALSE(is_sound_after(trust, usual, std::vector(39, &noise), 39));
}

TEST(SelfTrust, ADeviceCutOffFromTheStartTrustsItselfOnlyUntilAnyoneAnswers) {
  const NamedGrid own = as_loud_as(100);
  SelfTrust trust = among(20);
  for (int epoch = 0; epoch < 4; ++epoch) {
    EXPECT_FALSE(is_sound_after(trust, own, {}, 0));
    for (int probe = 0; probe < 8; ++probe) EXPECT_NE(trust.next_probe(), 0);
  }
  EXPECT_TRUE(is_sound_after(trust, own, {}, 0));
  trust.vouch(own, {});
  hal::Readings answer;
  answer.ranging.push_back({.peer = trust.next_probe()});
  ASSERT_NE(answer.ranging[0].peer, 0);
  trust.add_readings(answer);
  EXPECT_FALSE(is_sound_after(trust, own, {}, 0));
}

}  // namespace
}  // namespace canopy::device
