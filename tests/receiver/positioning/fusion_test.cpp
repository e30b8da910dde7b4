#include <gtest/gtest.h>

#include "fusion/gate.h"
#include "fusion/own_clock.h"
#include "positioning/monitor.h"
#include "positioning/recent_fixes.h"
#include "positioning/replay.h"
#include "support/cluster.h"

namespace canopy::device {
namespace {

hal::Fix fix_of(const Cluster& cluster, Contributions contributions, std::size_t neighbours = 0) {
  const std::optional<hal::Fix> fix = cluster.fix(contributions, neighbours);
  EXPECT_TRUE(fix);
  return fix.value_or(hal::Fix{});
}

TEST(Fusion, FindsThisDeviceAndNotTheClusterCentreOrTheReference) {
  Cluster cluster(2);
  cluster.truth_m = {55, -35, 0};
  for (int i = 0; i < 40; ++i) cluster.add(1, {-70.0 + i, 60, 0});
  EXPECT_LT(cluster.error_m(fix_of(cluster, cluster.all())), 6);
}

TEST(Fusion, WithoutPeersClocksTheOwnGridSetsTheClockAndThePoolThePosition) {
  for (const double level : {8.0, 0.0}) {
    Cluster cluster(4);
    cluster.truth_m = {30, -20, 0};
    cluster.clock_error_m = 60;
    cluster.add(level);
    cluster.clock_known = false;
    for (int i = 0; i < 40; ++i) {
      cluster.clock_error_m = i % 2 == 0 ? -18 : -6;
      cluster.add_scattered(1, 1);
    }
    Sum sum = cluster.sums(cluster.all()).pool.value_or(Sum{});
    EXPECT_LT((sum.solution.position_m - cluster.truth_m).head<2>().norm(), 6);
    solve_own_clock(cluster.all(), sum.joint, cluster.sky, true, sum.solution);
    // A grid of noise leaves the clock where it was.
    EXPECT_NEAR(sum.solution.clock_m, level > 0 ? 60 : 0, 7);
  }
}

TEST(Fusion, TheOwnClockAndTimeAreReadAtAPlaceFarAboveOrBelowTheReference) {
  for (const double up_m : {-400.0, 400.0}) {
    Cluster cluster(4);
    // At one elevation, a height and a clock can cancel in every range.
    constexpr double kSine = 0.8;
    for (Satellite& satellite : cluster.sky)
      satellite.direction << 0.6 * satellite.direction.head<2>().normalized(), kSine;
    cluster.add(8);
    cluster.clock_known = false;
    cluster.add_scattered(10, 1);
    Sum sum = cluster.sums(cluster.all()).pool.value_or(Sum{});
    sum.solution.position_m.z() = up_m;
    sum.solution.clock_m = -kSine * up_m;
    solve_own_clock(cluster.all(), sum.joint, cluster.sky, true, sum.solution);
    EXPECT_NEAR(sum.solution.clock_m, -kSine * up_m, 10);
    EXPECT_GT(sum.solution.own_signal_sigmas.value_or(0), 10);
    EXPECT_NEAR(sum.solution.free_time_s, 0, 0.05);
  }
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

bool lists(const hal::Fix& fix, const Satellite& satellite) {
  return std::ranges::count(fix.satellites, satellite.id, &hal::SatelliteReading::id) > 0;
}

TEST(Fusion, FaintSatellitesDoNotVouchForTheNoiseOfHiddenOnes) {
  constexpr std::size_t kHidden = 4;
  for (unsigned seed = 0; seed < 40; ++seed) {
    Cluster cluster(seed, some_sky(12));
    std::fill_n(cluster.excess_m.begin(), kHidden, 5000);
    cluster.add_scattered(4, 0.35);
    const hal::Fix fix = cluster.fix(cluster.all()).value_or(hal::Fix{});
    EXPECT_GE(fix.satellites.size(), 4) << seed;
    for (std::size_t s = 0; s < kHidden; ++s) EXPECT_FALSE(lists(fix, cluster.sky[s])) << seed;
  }
}

TEST(Fusion, LevelsFromBeforeALockHideNoSatellite) {
  const auto readable = [](bool has_lock) {
    std::ptrdiff_t count = 0;
    for (unsigned seed = 0; seed < 40; ++seed) {
      Cluster cluster(seed, some_sky(12));
      cluster.add(1);
      Contribution own = *cluster.all().front();
      own.has_lock = has_lock;
      for (std::size_t s = 0; s < 4; ++s) own.slices[s].level *= 0.3F;
      const Contribution* const only = &own;
      const Joint joint = join({&only, 1}, cluster.sky.size());
      count += std::ranges::count(std::span(joint.images).first(4), true, &JointImage::readable);
    }
    return count;
  };
  EXPECT_GT(readable(false), 150);
  EXPECT_LT(readable(true), readable(false));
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

TEST(Peers, ThoseWhoCouldAllBeLiarsProveNothing) {
  Cluster cluster(6);
  cluster.add_scattered(8, 100);
  EXPECT_GT(fix_of(cluster, cluster.all(), 40).bound_h_m, kWidestBoundM);
  EXPECT_LT(fix_of(cluster, cluster.all(), 39).bound_h_m, 250);
}

TEST(Peers, ThoseWhoHearOnlyNoiseAddNothingToTheLiars) {
  Cluster cluster(6);
  cluster.add_scattered(4, 10);
  cluster.add_scattered(3, 0);
  EXPECT_LT(fix_of(cluster, cluster.all(), 15).bound_h_m, 250);
  EXPECT_GT(fix_of(cluster, cluster.all(), 20).bound_h_m, kWidestBoundM);
}

TEST(Peers, ThoseWhoseSignalIsElsewhereAreNoWitnesses) {
  for (const double offset_m : {150, 300, 430, 800}) {
    Cluster cluster(6);
    cluster.add_scattered(4, 10);
    for (int i = 0; i < 16; ++i) cluster.add(1, Vec3::Zero(), {offset_m, 0, 0});
    const std::optional<hal::Fix> fix = cluster.fix(cluster.all(), 20);
    cluster.truth_m = {offset_m, 0, 0};
    EXPECT_TRUE(!fix || fix->bound_h_m > cluster.error_m(*fix)) << offset_m;
  }
}

TEST(Peers, TheBoundReachesThePlaceOfThoseWhomLiarsOutweigh) {
  Cluster cluster(6);
  for (int i = 0; i < 7; ++i) cluster.add(4, Vec3::Zero(), {80, 0, 0});
  cluster.add_scattered(5, 0.7);
  const hal::Fix fix = fix_of(cluster, cluster.all(), 35);
  EXPECT_GT(cluster.error_m(fix), fix_of(cluster, cluster.all()).bound_h_m);
  EXPECT_GT(fix.bound_h_m, cluster.error_m(fix));
  EXPECT_LT(fix.bound_h_m, 200);
  EXPECT_EQ(fix.bound_h_hypothesis, "peers");
}

TEST(Peers, EqualPeersWidenTheBoundLittle) {
  Cluster cluster(6);
  cluster.add_scattered(30, 1);
  EXPECT_LT(fix_of(cluster, cluster.all(), 30).bound_h_m, 1.3 * fix_of(cluster, cluster.all()).bound_h_m);
}

TEST(RecentFixes, EachHalvingOfTheGridsLowersTheConfidenceAgain) {
  RecentFixes recent;
  hal::Fix fix;
  fix.confidence = 1;
  Epoch epoch = 0;
  for (const int peers : {49, 23, 7, 0}) {
    const double before = fix.confidence;
    fix.peers = peers;
    fix.confidence = recent.most_confidence(++epoch, peers);
    EXPECT_TRUE(epoch == 1 || fix.confidence < before);
    recent.add(epoch, fix);
  }
  EXPECT_EQ(recent.most_confidence(epoch + 6, 0), 1);
}

TEST(RecentFixes, ConfidenceFallsWithThePeersAcrossARestart) {
  Monitor before(1);
  hal::Fix fix;
  fix.confidence = 0.9;
  fix.peers = 9;
  before.note(fix);
  Monitor after(1);
  after.restore(before.state());
  EXPECT_LT(after.most_confidence(4, 3), 0.9);
  EXPECT_LT(after.most_confidence(6, 3), 0.9);
  // An unsynced fix may have had 13 peers. That costs a fix with 5 or 6 little, and only after a restart.
  EXPECT_EQ(before.most_confidence(4, 5), 1);
  EXPECT_GT(after.most_confidence(4, 5), 0.74);
  EXPECT_EQ(after.most_confidence(4, 7), 1);
  EXPECT_EQ(after.most_confidence(7, 3), 1);
  EXPECT_EQ(after.most_confidence(-100, 3), 1);
}

// The process ends after a fix, and before the next grid's sync.
TEST(RecentFixes, ConfidenceFallsBelowThatOfAnyLastFixBeforeARestart) {
  int urgent = 0;
  for (const Epoch epoch : {11, 13}) {
    for (const int peers : {1, 4, 6, 7, 20}) {
      for (const double confidence : {0.99, 0.86, 0.8, 0.3}) {
        StatedConfidences before;
        before.add(10, 4, 0.99);
        Bytes synced;
        before.append_to(synced);
        before.add(epoch, peers, confidence);
        if (before.is_unforeseen(epoch)) {
          ++urgent;
          synced.clear();
          before.append_to(synced);
        }
        EXPECT_FALSE(before.is_unforeseen(epoch + 1));
        StatedConfidences after;
        after.restore(synced);
        EXPECT_LT(after.most(epoch + 5, peers / 2), confidence) << epoch << ' ' << peers;
      }
    }
  }
  EXPECT_EQ(urgent, 34) << "a fix like the last costs no sync";
}

TEST(RecentFixes, LosingExactlyHalfOfThePeersLowersTheConfidence) {
  for (const auto& [peers, left, is_lower] :
       {std::tuple(20, 10, true), {20, 11, false}, {2, 1, true}, {1, 0, true}, {0, 0, false}}) {
    RecentFixes recent;
    hal::Fix fix;
    fix.confidence = 1;
    fix.peers = peers;
    recent.add(0, fix);
    EXPECT_EQ(recent.most_confidence(1, left) < 1, is_lower) << peers << ' ' << left;
  }
}

TEST(Replay, GivesTheSameFixFromTheNamedGridsAndNoOthers) {
  Cluster cluster(7);
  cluster.add_scattered(10, 1);
  const hal::Fix fix = fix_of(cluster, cluster.all(), 10);
  const Bytes alignment = record_alignment(cluster.setting(10), cluster.sums(cluster.all()));
  const auto lookup = [&](const hal::GridId& id) { return cluster.payloads.at(id.device - 1); };
  const hal::Fix again = recompute_fix(alignment, fix.grids, lookup).value_or(hal::Fix{});
  EXPECT_EQ(again.position.lat_deg, fix.position.lat_deg);
  EXPECT_EQ(again.bound_h_m, fix.bound_h_m);
  EXPECT_THROW(recompute_fix(alignment, std::span(fix.grids).first(9), lookup), InputError);
}

}  // namespace
}  // namespace canopy::device
