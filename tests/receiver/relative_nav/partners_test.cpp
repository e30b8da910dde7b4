#include "relative_nav/measurements/partners.h"

#include <gtest/gtest.h>

#include <set>

#include "cases.h"
#include "run/ranging_sessions.h"
#include "support/expected_failure.h"
#include "support/seeds.h"

namespace canopy::relative_nav {
namespace {

// Devices in reach of each other, with the world's sessions and no layout.
class FewSessions : public ::testing::Test {
 protected:
  static constexpr int kPlaces = 6;
  static constexpr DeviceId kDevices = 20;
  using Ids = std::set<DeviceId>;

  struct Member {
    Partners partners;
    run::RangingSessions sessions;
    std::map<DeviceId, double> answered_s{};
  };

  FewSessions() {
    for (DeviceId id = 1; id <= kDevices; ++id) members.emplace(id, Member{Partners(id), {world, id}});
  }

  static Ids ids(DeviceId first, DeviceId last) {
    Ids all;
    for (DeviceId id = first; id <= last; ++id) all.insert(id);
    return all;
  }

  LocalNs now() const { return std::llround(time_s * 1e9); }

  void ask(DeviceId from, DeviceId to) {
    Member& asker = members.at(from);
    run::RangingSessions& other = members.at(to).sessions;
    if (!asker.sessions.admits(to, time_s) || !other.admits(from, time_s)) return;
    other.use(from, time_s);
    if (!asker.sessions.use(to, time_s)) return;
    asker.partners.note_answer(to, now());
    asker.answered_s[to] = time_s;
    members.at(to).partners.note_report(from, now());
  }

  // The devices of each group are each other's peers.
  void pass(double seconds, const std::vector<Ids>& groups, const std::function<void()>& each_turn = {}) {
    for (const double end_s = time_s + seconds; time_s < end_s; time_s += 0.125) {
      if (each_turn) each_turn();
      for (const Ids& group : groups) {
        for (const DeviceId id : group) {
          std::vector<DeviceId> peers(group.begin(), group.end());
          std::erase(peers, id);
          Partners& partners = members.at(id).partners;
          partners.forget_old(now());
          if (const DeviceId peer = partners.next(
                  peers, kPlaces, [](DeviceId) { return 0.5; }, now()))
            ask(id, peer);
        }
      }
    }
  }

  Ids answered(DeviceId id, double within_s) const {
    Ids partners;
    for (const auto& [peer, at_s] : members.at(id).answered_s) {
      if (time_s - at_s <= within_s) partners.insert(peer);
    }
    return partners;
  }

  const world::World world{
      world::parse_scenario(fmt::format("duration_s = 400\nranging = {{partners = {}}}\n{}", kPlaces,
                                        venue(kDevices, "radius_m = 9\nchurn_per_min = 0")))};
  std::map<DeviceId, Member> members;
  double time_s = 1;
};

TEST_F(FewSessions, NewcomersGetPartnersInACrowdThatHasSettled) {
  pass(40, {ids(1, 14)});
  for (DeviceId newcomer = 15; newcomer <= kDevices; ++newcomer) {
    pass(12, {ids(1, newcomer)});
    EXPECT_GE(answered(newcomer, 12).size(), 4) << newcomer;
  }
}

// Each group has just enough devices to fill all of its own places.
TEST_F(FewSessions, TwoGroupsThatMeetRangeWithEachOther) {
  pass(40, {ids(1, 7), ids(8, 14)});
  pass(20, {ids(1, 14)});
  std::size_t across = 0;
  for (const DeviceId id : ids(1, 7))
    across += std::ranges::count_if(answered(id, 20), [](DeviceId peer) { return peer > 7; });
  EXPECT_GE(across, 10);
}

TEST_F(FewSessions, PartnersThatLeaveAreReplaced) {
  pass(30, {ids(1, kDevices)});
  Ids rest = ids(1, kDevices);
  for (const DeviceId partner : answered(1, 10)) rest.erase(partner);
  pass(20, {rest});
  EXPECT_GE(answered(1, 10).size(), 4);
}

// They ask in every turn, so they take each place as soon as it is free.
TEST_F(FewSessions, PeersThatNeverLetGoDoNotDisplaceTheKeptPartners) {
  pass(20, {ids(1, 14)});
  pass(300, {ids(1, kDevices)}, [&] {
    for (const DeviceId id : ids(15, kDevices)) ask(id, 1);
  });
  EXPECT_GE(std::ranges::count_if(answered(1, 1), [](DeviceId peer) { return peer < 15; }), kPlaces / 3);
}

TEST_F(FewSessions, ForgedReportsHoldNoPlaceAndTakeFewTurns) {
  Partners partners(1);
  const Ids all = ids(2, kDevices);
  const std::vector<DeviceId> peers(all.begin(), all.end());
  int to_forgers = 0;
  for (int turn = 0; turn < 480; ++turn, time_s += 0.125) {
    for (const DeviceId forger : ids(15, kDevices)) partners.note_report(forger, now());
    const DeviceId peer = partners.next(
        peers, kPlaces, [](DeviceId) { return 0.5; }, now());
    if (peer >= 15) ++to_forgers;
    if (peer != 0 && peer < 15) partners.note_answer(peer, now());
  }
  EXPECT_LT(to_forgers, 48);
}

TEST(FewPartners, APeerAlongTheFloorIsInvitedBeforeNearerOnesOverhead) {
  const std::map<DeviceId, double> shares{
      {2, slant_share(0.1, 1.2)}, {3, slant_share(0.1, 0.3)}, {4, slant_share(0.5, 0)}};
  const std::array<DeviceId, 3> peers{2, 3, 4};
  Partners partners(1);
  std::vector<DeviceId> invited;
  for (LocalNs turn = 0; turn < 3; ++turn)
    invited.push_back(partners.next(
        peers, 2, [&](DeviceId peer) { return shares.at(peer); }, 100 * kNsPerSecond + turn));
  EXPECT_EQ(invited, (std::vector<DeviceId>{4, 3, 2}));
}

// With the layout, on radios that used to fill up in their first second.
TEST(FewPartners, ANewcomerIsPlacedWithinSeconds) {
  const std::string scenario = "duration_s = 34\n" + venue(14, "radius_m = 40\nchurn_per_min = 0") +
                               "[[event]]\nat_s = 16\nfor_s = 30\nkind = 'crowd'\ndevices = 2\n";
  const testing::Figures medians_m = testing::over_seeds(1, [&](int seed) {
    std::vector<Outcome> outcomes = run_trial({.scenario = scenario,
                                               .seed = static_cast<std::uint64_t>(seed),
                                               .sky_sigma_m = 7,
                                               .observers = 16,
                                               .partners = 8});
    std::erase_if(outcomes, [](const Outcome& o) { return o.device <= 14 || o.age_s < 10; });
    EXPECT_GE(outcomes.size(), seed == 1 ? 6 : 4);
    std::vector<double> bounds_m;
    for (const Outcome& outcome : outcomes) {
      bounds_m.push_back(outcome.bound_m);
      EXPECT_LT(outcome.horizontal_m(), outcome.bound_m);
      if (seed != 1) continue;
      EXPECT_GE(outcome.pooled.size(), 10);
      EXPECT_LT(outcome.horizontal_m(), 15);
    }
    return quantile(bounds_m, 0.5);
  });
  testing::expect_at_most(medians_m, {.mean = 59, .each = 131});
  testing::expect_failure("medians_m", [&] { EXPECT_LT(medians_m.mean(), 45); });
}

}  // namespace
}  // namespace canopy::relative_nav
