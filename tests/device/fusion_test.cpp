#include <gtest/gtest.h>

#include "cluster.h"
#include "device/recent.h"
#include "device/replay.h"
#include "device/witness.h"

namespace canopy::device {
namespace {

hal::Fix fix_of(const Cluster& cluster, Contributions contributions) {
  const std::optional<hal::Fix> fix = cluster.fix(contributions);
  EXPECT_TRUE(fix);
  return fix.value_or(hal::Fix{});
}

TEST(Fusion, FindsThisDeviceAndNotTheClusterCentreOrTheReference) {
  Cluster cluster(2);
  cluster.truth_m = {55, -35, 0};
  for (int i = 0; i < 40; ++i) cluster.add(1, {-70.0 + i, 60, 0});
  EXPECT_LT(cluster.error_m(fix_of(cluster, cluster.all())), 6);
}

TEST(Fusion, FewerPeersWidenTheBoundAndLowerTheConfidence) {
  Cluster cluster(3);
  cluster.add_scattered(40, 1);
  const auto all = cluster.all();
  hal::Fix before = fix_of(cluster, all);
  for (const std::size_t count : {10, 3, 1}) {
    const hal::Fix fix = fix_of(cluster, std::span(all).first(count));
    EXPECT_GT(fix.bound_h_m, before.bound_h_m);
    EXPECT_LT(fix.confidence, before.confidence);
    before = fix;
  }
}

TEST(Fusion, TheBoundCoversOneWrongSatelliteOfAnySize) {
  unsigned seed = 0;
  for (const double excess_m : {10, 20, 35, 60, 100, 160}) {
    for (std::size_t wrong = 0; wrong < 10; wrong += 3) {
      Cluster cluster(++seed);
      cluster.excess_m[wrong] = excess_m;
      cluster.add_scattered(12, 2);
      const hal::Fix fix = fix_of(cluster, cluster.all());
      EXPECT_LT(cluster.error_m(fix), fix.bound_h_m / 2) << excess_m;
      EXPECT_TRUE(excess_m < 100 || fix.excluded_prn == cluster.sky[wrong].id.prn);
    }
  }
}

TEST(Fusion, NoiseAloneIsNoSignal) {
  for (unsigned seed = 0; seed < 30; ++seed) {
    Cluster cluster(seed);
    cluster.add_scattered(1 + static_cast<int>(seed % 6), 0);
    EXPECT_FALSE(has_signal(join(cluster.all(), cluster.sky.size())));
  }
}

TEST(Gate, LeavesOutMisalignedPeersAndKeepsTheRest) {
  Cluster cluster(4);
  cluster.add_scattered(32, 1);
  for (int i = 0; i < 8; ++i) cluster.add(1, Vec3::Zero(), {120, 0, 0});
  const Gated gated = gate(cluster.all(), cluster.sky);
  EXPECT_GE(gated.kept.size(), 31U);
  for (const Contribution* kept : gated.kept) EXPECT_LE(kept->id.device, 32U);
  EXPECT_LT(cluster.error_m(fix_of(cluster, gated.kept)), 5);
  EXPECT_GT(cluster.error_m(fix_of(cluster, cluster.all())), 10);
}

TEST(Gate, RepeatersAreTooLoud) {
  Cluster cluster(5);
  cluster.add_scattered(8, 1);
  cluster.add_scattered(2, 100);
  const double limit = loudness_limit(cluster.all(), {1, 10, false}).value_or(0);
  for (const Contribution* c : cluster.all()) EXPECT_EQ(c->loudness > limit, c->id.device > 8);
}

Corroboration corroboration(const Cluster& cluster, std::size_t neighbours) {
  const std::vector<const Contribution*> all = cluster.all();
  return corroborate(all, gate(all, cluster.sky), cluster.sky, {99, neighbours, false}, all.size());
}

TEST(Gate, PeersWhoCouldAllBeLiarsProveNothing) {
  Cluster cluster(6);
  cluster.add_scattered(8, 100);
  const Suspects suspects{99, 40, false};
  EXPECT_FALSE(loudness_limit(cluster.all(), suspects));
  const Testimony testimony = corroboration(cluster, 40).by_peers;
  EXPECT_FALSE(testimony.holds_among(40));
  EXPECT_TRUE(testimony.holds_among(39));
}

TEST(Gate, PeersWhoHearOnlyNoiseAddNothingToTheLiars) {
  Cluster cluster(6);
  cluster.add_scattered(2, 1);
  cluster.add_scattered(10, 0);
  const Testimony testimony = corroboration(cluster, 12).by_peers;
  EXPECT_FALSE(testimony.holds_among(10));
}

TEST(Gate, PeersWhoLookElsewhereAreNoWitnesses) {
  Cluster cluster(6);
  for (int i = 0; i < 8; ++i) cluster.add(10, {150, 0, 0});
  const Gated gated = gate(cluster.all(), cluster.sky);
  ASSERT_TRUE(has_signal(gated.joint));
  EXPECT_FALSE(corroboration(cluster, 8).by_peers.holds_among(8));
}

TEST(Gate, TheBoundReachesThePlaceOfPeersWhomLiarsOutweigh) {
  Cluster cluster(6);
  for (int i = 0; i < 7; ++i) cluster.add(4, Vec3::Zero(), {80, 0, 0});
  cluster.add_scattered(5, 0.7);
  const Corroboration seen = corroboration(cluster, 35);
  EXPECT_GT(seen.least_bound_m, 80);
  EXPECT_LT(seen.least_bound_m, 200);
  EXPECT_FALSE(seen.firm().holds_among(35));
}

TEST(Gate, EqualPeersWidenNothing) {
  Cluster cluster(6);
  cluster.add_scattered(10, 1);
  EXPECT_EQ(corroboration(cluster, 30).least_bound_m, 0);
  EXPECT_TRUE(corroboration(cluster, 10).firm().holds_among(10));
}

TEST(Recent, EachHalvingOfTheGridsLowersTheConfidenceAgain) {
  Recent recent;
  hal::Fix fix;
  fix.confidence = 1;
  Epoch epoch = 0;
  for (const std::size_t grids : {50, 24, 8, 1}) {
    const double before = fix.confidence;
    fix.grids.resize(grids);
    fix.confidence = recent.most_confidence(++epoch, grids);
    EXPECT_TRUE(epoch == 1 || fix.confidence < before);
    recent.add(epoch, fix);
  }
  EXPECT_EQ(recent.most_confidence(epoch + 6, 1), 1);
}

TEST(Replay, GivesTheSameFixFromTheNamedGridsAndNoOthers) {
  Cluster cluster(7);
  cluster.add_scattered(10, 1);
  const hal::Fix fix = fix_of(cluster, cluster.all());
  const Bytes alignment = record_alignment(cluster.setting(), cluster.all());
  const auto lookup = [&](const hal::GridId& id) { return cluster.payloads.at(id.device - 1); };
  const hal::Fix again = recompute_fix(alignment, fix.grids, lookup).value_or(hal::Fix{});
  EXPECT_EQ(again.position.lat_deg, fix.position.lat_deg);
  EXPECT_EQ(again.bound_h_m, fix.bound_h_m);
  EXPECT_THROW(recompute_fix(alignment, std::span(fix.grids).first(9), lookup), InputError);
}

}  // namespace
}  // namespace canopy::device
