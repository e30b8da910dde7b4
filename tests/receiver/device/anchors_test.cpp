// Devices among anchors, in the simulated world.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "check/verdict.h"
#include "device/anchoring.h"
#include "support/expected_failure.h"
#include "sweep/alone.h"
#include "sweep/checked_run.h"

namespace canopy::device {
namespace {

using world::EventKind;

struct Outcome {
  check::Tally tally;
  sweep::SecondsByDevice seconds;
  Epoch first_epoch = 0;

  // Of all devices, for the epochs that start in [from_s, to_s).
  std::vector<check::Second> fixes(int from_s = 0, int to_s = 1000) const {
    std::vector<check::Second> found;
    for (const auto& [device, epochs] : seconds) {
      for (const auto& [epoch, second] : epochs) {
        if (second.fix && epoch >= first_epoch + from_s && epoch < first_epoch + to_s)
          found.push_back(second);
      }
    }
    return found;
  }
  double median_bound_m(int from_s, int to_s = 1000) const {
    std::vector<check::Second> found = fixes(from_s, to_s);
    std::ranges::sort(found, {}, &check::Second::bound_h_m);
    return found.empty() ? NAN : found[found.size() / 2].bound_h_m;
  }
  std::ptrdiff_t covered_errors_over(double error_m) const {
    return std::ranges::count_if(
        fixes(), [&](const check::Second& fix) { return fix.covered && fix.error_h_m > error_m; });
  }
};

// No promise and no claim may be broken.
Outcome run(const world::Scenario& scenario, bool solo = false) {
  const world::World world(scenario);
  Outcome outcome;
  outcome.first_epoch = world.first_epoch();
  outcome.tally =
      check::conclude(
          sweep::simulate_and_check(world, {.signal = run::Signal::kCorrelator, .solo = solo, .audit = true},
                                    sweep::keep_in(outcome.seconds)))
          .tally;
  EXPECT_THAT(check::broken_lines(outcome.tally), ::testing::IsEmpty());
  return outcome;
}

// Strong devices in a venue of 50 m radius with six anchors.
world::Scenario hall(int devices, int duration_s, const std::string& more) {
  return world::parse_scenario(fmt::format(
      "duration_s = {}\nbulletin.reach = 1\n{}\n[[venue]]\nradius_m = 50\ndevices = {}\nchurn_per_min = 0\n"
      "cn0_dbhz = [30, 35]\nanchors = 6\n",
      duration_s, more, devices));
}

constexpr const char* kTunnel = "{kind = 'fade', at_s = 11, for_s = 6, db = 99}";

// A scenario of an open bug, with anchors in its first venue. One of them is 60 m from its signed place.
world::Scenario with_anchors(const std::string& file, int anchors) {
  world::Scenario scenario = world::load_scenario(CANOPY_SOURCE_DIR "/tests/verify/sweep/" + file + ".toml");
  scenario.bulletin.reach = 1;
  scenario.venues.front().anchors = anchors;
  world::Event& misplaced = scenario.events.emplace_back();
  misplaced.kind = EventKind::kBadAnchor;
  misplaced.at_s = misplaced.share = 0;
  misplaced.for_s = scenario.duration_s;
  misplaced.offset_m = 60;
  return scenario;
}

TEST(Anchors, NarrowASmallGroupsBoundAfterATunnelUntilTheyDie) {
  const Outcome outcome =
      run(hall(3, 40, fmt::format("event = [{}, {{kind = 'dead_anchor', at_s = 30}}]", kTunnel)));
  EXPECT_LT(outcome.median_bound_m(20, 30), 65);
  EXPECT_THAT(outcome.fixes(20, 30),
              ::testing::Each(::testing::Field(&check::Second::hypothesis, "anchors")));
  EXPECT_EQ(outcome.fixes(34, 37).size(), 9);
  EXPECT_GT(outcome.median_bound_m(34), 10'000);
}

// The median bound of two sound devices that beacons list, and the factor by which three anchors widen it.
std::pair<double, double> widening_by_three_anchors(bool solo) {
  world::Scenario scenario = hall(2, 30, "link = {multicast = true, listed = false}");
  scenario.venues.front().anchors = 0;
  const double plain_m = run(scenario, solo).median_bound_m(20);
  scenario.venues.front().anchors = 3;
  return {plain_m, run(scenario, solo).median_bound_m(20) / plain_m};
}

// Without anchors, the pair allows for a repeater whose five go unheard.
TEST(Anchors, TooFewDoNotWidenThePairsBound) {
  const std::pair<double, double> plain_and_widening = widening_by_three_anchors(false);
  EXPECT_LT(plain_and_widening.second, 1.03);
  testing::expect_failure("first", [&] { EXPECT_LT(plain_and_widening.first, 100); });
}

// A solo device that a liar has moved within the anchors' region, in a crowd, has the same inputs.
TEST(Anchors, OpenTooFewDoNotWidenASoloDevicesBound) {
  const std::pair<double, double> plain_and_widening = widening_by_three_anchors(true);
  EXPECT_LT(plain_and_widening.first, 100);
  testing::expect_failure("widening", [&] { EXPECT_LT(plain_and_widening.second, 1.03); });
}

TEST(Anchors, ThreeStillHoldAPairThatIsSpoofedOutOfTheirRegion) {
  world::Scenario scenario = hall(2, 24, R"(link = {multicast = true, listed = false}
      event = [{kind = "liar", at_s = 0, for_s = 99, offset_m = 200}])");
  scenario.venues.front().anchors = 3;
  const std::vector<check::Second> fixes = run(scenario).fixes();
  EXPECT_GT(fixes.size(), 30);
  for (const check::Second& fix : fixes) EXPECT_LT(fix.error_h_m, fix.bound_h_m);
}

TEST(Anchors, CountForNothingOnceTheirListHasExpired) {
  const Outcome outcome = run(hall(1, 40, fmt::format("bulletin.life_s = 30\nevent = [{}]", kTunnel)));
  EXPECT_LT(outcome.median_bound_m(20, 29), 75);
  EXPECT_GT(outcome.median_bound_m(31, 33), 10'000);
}

TEST(Anchors, ShareTheSessionsOfARadioThatGivesOnlyDistances) {
  const Outcome outcome =
      run(hall(3, 32, fmt::format("ranging = {{partners = 8, timestamps = false}}\nevent = [{}]", kTunnel)));
  EXPECT_LT(outcome.median_bound_m(20), 70);
  EXPECT_THAT(outcome.fixes(24), ::testing::Contains(::testing::Field(&check::Second::peers, 2)));
}

// Anchors hold half of each radio's sessions. One of them is moved by 40 m while the layout rests on it.
TEST(Anchors, HoldACrowdsLayoutTogetherOnRadiosWithFewSessions) {
  const Outcome outcome = run(world::parse_scenario(R"(
      duration_s = 26
      link = {multicast = true, range_m = 130}
      ranging = {range_m = 80, timestamps = false, partners = 8}
      device = {accelerometer = true}
      bulletin = {reach = 1}
      venue = [{devices = 18, cn0_dbhz = [22, 26], radius_m = 58, floors = 1, churn_per_min = 0, anchors = 5, anchor_layout = "floor"}]
      event = [{kind = "bad_anchor", at_s = 22.4, for_s = 9, share = 0.2, offset_m = 40}])"));
  const auto narrow = std::ranges::count_if(outcome.fixes(14, 22),
                                            [](const check::Second& fix) { return fix.bound_h_m <= 75; });
  EXPECT_GT(static_cast<double>(narrow) / (8 * 18), 0.75);
}

// The share of the riders' seconds that have a narrow bound, from 3 to 11 s after a tunnel. They have ridden
// 320 m, to a halt with six anchors.
double narrow_share_after_a_tunnel(int riders) {
  const Outcome outcome = run(world::parse_scenario(fmt::format(R"(
      duration_s = 37
      link = {{multicast = true, listed = false}}
      ranging = {{range_m = 80, timestamps = false, partners = 8}}
      assist = {{position_m = 700, follows = false}}
      device = {{accelerometer = true}}
      bulletin = {{reach = 1}}
      venue = [{{name = "car", devices = {}, cn0_dbhz = [22, 26], north_m = -320, radius_m = 10, floors = 1, churn_per_min = 0}},
               {{name = "halt", devices = 1, radius_m = 30, floors = 1, churn_per_min = 0, anchors = 6}}]
      event = [{{kind = "carry", venue = "car", at_s = 6, for_s = 16, speed_m_s = 20, accel_m_s2 = 5, heading_deg = 0}},
               {{kind = "fade", venue = "car", at_s = 7, for_s = 19, db = 99}},
               {{kind = "kill", venue = "halt", at_s = 0, for_s = 99}}])",
                                                                riders)));
  const auto narrow =
      std::ranges::count_if(outcome.fixes(29), [](const check::Second& fix) { return fix.bound_h_m <= 75; });
  return static_cast<double>(narrow) / (8 * riders);
}

// Their requests to the anchors have gone unanswered throughout the tunnel.
TEST(Anchors, AreReachedAtOnceByAFewRidersAfterATunnel) { EXPECT_GT(narrow_share_after_a_tunnel(3), 0.8); }

TEST(Anchors, AreReachedAfterATunnelByRidersWhoCouldFillEachOthersSessions) {
  EXPECT_GT(narrow_share_after_a_tunnel(12), 0.3);
}

// The train passes the middle of the hall at 20 s, and hears its anchors for 4 s on each side.
TEST(Anchors, HoldRidersAtTheFastestSpeedWhoseResultsComeLate) {
  const Outcome outcome = run(world::parse_scenario(R"(
      duration_s = 28
      bulletin.reach = 1
      link.delay_ms = [700, 700]
      ranging = {sigma_m = 2, blocked = 0}
      venue = [{name = "car", devices = 4, radius_m = 20, east_m = -1000, cn0_dbhz = 35, churn_per_min = 0},
               {name = "hall", devices = 0, radius_m = 150, anchors = 40, anchors_wrong = 0, anchor_layout = "floor"}]
      event = [{kind = "carry", at_s = 10, for_s = 100, speed_m_s = 100}])"),
                              true);
  EXPECT_GE(std::ranges::count(outcome.fixes(), "anchors", &check::Second::hypothesis), 16);
}

// A liar puts each fix 150 m off, so that the level has only its margin to spare on the far side. A misplaced
// anchor pulls the region towards the fix, and hops take the devices the other way between their ranges and
// their fixes.
TEST(Anchors, HoldSpoofedDevicesThroughHopsAndStepsOfTheirOscillators) {
  for (const bool hops : {true, false}) {
    std::string events;
    for (int at_s = 14; at_s < 70; at_s += 8) {
      events += hops ? fmt::format(
                           "{{kind = 'carry', at_s = {}.5, for_s = 0.5, speed_m_s = 100}},"
                           "{{kind = 'carry', at_s = {}, for_s = 0.5, speed_m_s = -100}},",
                           at_s, at_s + 3)
                     : fmt::format("{{kind = 'clock_jump', at_s = {}.87, jump_ppm = -100}},", at_s);
    }
    const Outcome outcome = run(world::parse_scenario(R"(
        duration_s = 72
        bulletin.reach = 1
        ranging = {sigma_m = 2, blocked = 0}
        venue = [{radius_m = 60, devices = 8, churn_per_min = 0, anchors = 16, anchor_layout = "floor"}]
        event = [{kind = "liar", at_s = 0, for_s = 99, offset_m = 150, heading_deg = 270},
                 {kind = "bad_anchor", at_s = 0, for_s = 99, share = 0, offset_m = 25, heading_deg = 270},)" +
                                                      events + "]"),
                                true);
    EXPECT_GT(outcome.fixes().size(), 300);
    for (const check::Second& fix : outcome.fixes()) EXPECT_LT(fix.error_h_m, fix.bound_h_m) << hops;
  }
}

// The fix at 16 s has only the ranges of 14.88 s, and the device has since gone 45 m further from its fix.
TEST(Anchors, HoldADeviceThatRidesOffUnderALiarWhileResultsComeLate) {
  const Outcome outcome = run(hall(2, 18, R"(link.delay_ms = [700, 700]
      event = [{kind = "liar", at_s = 0, for_s = 99, offset_m = 150, heading_deg = 270},
               {kind = "carry", at_s = 15.55, for_s = 0.45, speed_m_s = 100}])"),
                              true);
  EXPECT_EQ(outcome.fixes(15, 16).size(), 2);
  for (const check::Second& fix : outcome.fixes()) EXPECT_LT(fix.error_h_m, fix.bound_h_m);
}

TEST(Anchors, AnAccelerometerTakesMostOfARideOutOfTheirLevel) {
  world::Scenario scenario = hall(1, 30, "");
  // A walker's sharp turn saturates the sensor, which then says nothing for some seconds.
  scenario.venues.front().walking = 0;
  const double plain_m = run(scenario, true).median_bound_m(18);
  scenario.device.accelerometer = true;
  EXPECT_NEAR(run(scenario, true).median_bound_m(18), plain_m - 7.5, 2);
}

TEST(Anchors, AreFoundAmongThreeHundredVenuesByASpoofedRider) {
  const Outcome outcome = run(world::parse_scenario(R"(
      duration_s = 45
      bulletin.reach = 1
      ranging.range_m = 100
      assist.position_m = 1500
      venue = [{name = "rider", devices = 1, cn0_dbhz = 35, churn_per_min = 0, radius_m = 10, east_m = -500},
               {name = "central", devices = 0, radius_m = 50, anchors = 6},
               {name = "other", devices = 0, radius_m = 50, anchors = 6, copies = 289, north_m = 10000}]
      event = [{kind = "liar", venue = "rider", at_s = 0, for_s = 99, offset_m = 420, heading_deg = 0},
               {kind = "carry", venue = "rider", at_s = 12, for_s = 20, speed_m_s = 25}])"),
                              true);
  EXPECT_GE(outcome.fixes(35).size(), 8);
  for (const check::Second& fix : outcome.fixes(35)) {
    EXPECT_EQ(fix.hypothesis, "anchors");
    EXPECT_LT(fix.error_h_m, fix.bound_h_m);
  }
}

TEST(Anchors, HoldASpoofedGroupOnAnyWitnessesLink) {
  for (const auto& [loss, wrong] : {std::pair(0.02, 1), {0.02, 3}, {0.6, 1}}) {
    world::Scenario scenario = hall(3, 70,
                                    fmt::format(R"(
        link = {{multicast = true, listed = false, kbit_s = 30}}
        event = [{{kind = "liar", at_s = 0, for_s = 99, offset_m = 300, heading_deg = 90}},
                 {{kind = "link", at_s = 30, for_s = 99, loss = {}}}])",
                                                loss));
    scenario.venues.front().anchors_wrong = wrong;
    const std::vector<check::Second> fixes = run(scenario).fixes(25);
    EXPECT_GT(fixes.size(), 100);
    EXPECT_EQ(std::ranges::count(fixes, "anchors", &check::Second::hypothesis), std::ssize(fixes))
        << loss << " " << wrong;
    for (const check::Second& fix : fixes) ASSERT_LT(fix.error_h_m, fix.bound_h_m) << loss << " " << wrong;
  }
}

TEST(Anchors, LeaveAFaintDeviceOnAThinLinkTurnsForItsPeers) {
  const Outcome outcome = run(world::parse_scenario(R"(
      duration_s = 45
      bulletin.reach = 1
      link.kbit_s = 25
      venue = [{name = "faint", devices = 1, radius_m = 30, churn_per_min = 0, cn0_dbhz = 3, anchors = 9, anchors_wrong = 2},
               {name = "rest", devices = 3, radius_m = 30, churn_per_min = 0, cn0_dbhz = [25, 30]}])"));
  EXPECT_GE(outcome.fixes(25).size(), 72);
}

TEST(Anchors, OutvoteSevenWrongOnesBesidePeers) {
  world::Scenario scenario =
      hall(3, 40, "event = [{kind = 'repeater', at_s = 0, for_s = 99, offset_m = 400}]");
  scenario.venues.front().anchors = 24;
  scenario.venues.front().anchors_wrong = 7;
  const std::vector<check::Second> fixes = run(scenario).fixes(20);
  EXPECT_GT(fixes.size(), 50);
  for (const check::Second& fix : fixes) ASSERT_LT(fix.error_h_m, fix.bound_h_m);
}

TEST(Anchoring, SilentAnchorsTakeNoSessionOfACrowd) {
  hal::Assistance assistance;
  assistance.ranging_partners = 8;
  bulletin::Venues venues(1);
  for (DeviceId id = 100; id < 108; ++id)
    venues[0].anchors.anchors.push_back({id, gnss::to_ecef(assistance.position)});
  Anchoring anchors(false);
  anchors.set_venues(std::make_shared<const bulletin::Venues>(venues));
  for (Epoch epoch = 1; epoch < 30; ++epoch) {
    hal::Readings readings;
    readings.assistance = assistance;
    anchors.take_from(readings, epoch * kNsPerSecond);
    EXPECT_EQ(readings.assistance.value_or(assistance).ranging_partners, 8);
    anchors.begin(epoch, (epoch + 1) * kNsPerSecond, {8, 24});
    EXPECT_EQ(anchors.take_round(8).size(), 1);
  }
}

TEST(Anchoring, OnlyATightGroupFreesSessionsInATunnel) {
  hal::Assistance assistance;
  assistance.ranging_partners = 8;
  bulletin::Venues venues(1);
  for (DeviceId id = 100; id < 104; ++id)
    venues[0].anchors.anchors.push_back({id, gnss::to_ecef(assistance.position)});
  for (const double span_m : {30.0, 100.0}) {
    Anchoring anchors(false);
    anchors.set_venues(std::make_shared<const bulletin::Venues>(venues));
    std::vector<int> places;
    for (Epoch epoch = 0; epoch < 30; ++epoch) {
      anchors.begin(epoch, (epoch + 1) * kNsPerSecond, {8, 24});
      anchors.prepare({}, false, {}, span_m);
      if (epoch < 5 || epoch >= 20) anchors.note({}, {});
      hal::Readings readings;
      readings.assistance = assistance;
      anchors.take_from(readings, epoch * kNsPerSecond);
      places.push_back(readings.assistance.value_or(assistance).ranging_partners);
    }
    EXPECT_EQ(places[4], 8);
    EXPECT_EQ(places[15], span_m < 60 ? 4 : 8);
    EXPECT_EQ(places[29], 8);
  }
}

TEST(Anchoring, ADriversFailureValueIsNoRange) {
  bulletin::Venues venues(1);
  for (DeviceId id = 100; id < 106; ++id) venues[0].anchors.anchors.push_back({id, gnss::to_ecef({})});
  for (const double failed_m : {-10.0, -2.0, 0.1, 1.0, 10.0}) {
    Anchoring anchors(true);
    anchors.set_venues(std::make_shared<const bulletin::Venues>(venues));
    anchors.begin(1, 2 * kNsPerSecond, {8, 0});
    hal::Readings readings;
    for (DeviceId id = 100; id < 106; ++id)
      readings.ranging.push_back(
          {.peer = id, .sent = kNsPerSecond, .distance_m = id < 104 ? id / 2.1 : failed_m});
    anchors.take_from(readings, kNsPerSecond);
    EXPECT_EQ(anchors.evidence(2 * kNsPerSecond, 0).discs.size(), 4) << failed_m;
  }
}

TEST(Anchoring, OpenStolenAnchorsAreInconsistentThoughTheRadioRounds) {
  const Vec3 here = gnss::to_ecef({});
  bulletin::Venues venues(1);
  for (DeviceId id = 100; id < 103; ++id) {
    const double angle = 2 * kPi * id / 3;
    venues[0].anchors.anchors.push_back({id, here + 25 * Vec3(0, std::cos(angle), std::sin(angle))});
  }
  Anchoring anchors(true);
  anchors.set_venues(std::make_shared<const bulletin::Venues>(venues));
  const auto round = [&](Epoch epoch, bool are_stolen) {
    const LocalNs fix_at = epoch * kNsPerSecond;
    anchors.begin(epoch, fix_at, {8, 0});
    hal::Readings readings;
    for (DeviceId id = 100; id < 103; ++id) {
      readings.ranging.push_back(
          {.peer = id, .sent = fix_at - 100 * kNsPerMs, .distance_m = are_stolen ? 0.1 : 25 + id / 1e3});
    }
    anchors.take_from(readings, fix_at - 100 * kNsPerMs);
    hal::Fix fix;
    fix.bound_h_m = fix.sound_bound_h_m = fix.bound_v_m = fix.sound_bound_v_m = 1000;
    const AnchorState state = hold_to_anchors(anchors.evidence(fix_at, 0), fix).state;
    return std::pair(state, fix.bound_h_m);
  };
  EXPECT_LT(round(1, false).second, 110);
  for (Epoch epoch = 2; epoch < 5; ++epoch) round(epoch, true);
  const std::pair<AnchorState, double> stolen = round(5, true);
  EXPECT_EQ(stolen.second, 1000);
  testing::expect_failure("kInconsistent", [&] { EXPECT_EQ(stolen.first, AnchorState::kInconsistent); });
}

TEST(AnchoredTwins, TenUnderALiarMeetALargerCrowd) {
  const Outcome outcome = run(with_anchors("open/eleven_in_a_long_tunnel", 6));
  EXPECT_GT(outcome.covered_errors_over(300), 0);
  for (const check::Second& fix : outcome.fixes()) EXPECT_LT(fix.error_h_m, fix.bound_h_m);
}

TEST(AnchoredTwins, ASoloDeviceIsUnderALiarInACrowd) {
  EXPECT_GT(run(with_anchors("twins/solo_under_a_liar", 6), true).covered_errors_over(300), 0);
}

TEST(AnchoredTwins, BeaconsListOnlyTheLiars) {
  EXPECT_GT(run(with_anchors("regressions/liars/beacons_list_only_liars_beside_a_faint_signal", 6))
                .covered_errors_over(80),
            0);
}

TEST(AnchoredTwins, BeaconsListOnlyACrowdOfLiarsWhoseMoveTheAnchorsCannotShow) {
  world::Scenario scenario =
      with_anchors("regressions/liars/beacons_list_only_liars_beside_a_faint_signal", 6);
  scenario.duration_s = 16;
  scenario.venues[0].radius_m = 50;
  scenario.venues[1].devices = {11, 11};
  scenario.venues[2].devices = {44, 44};
  scenario.venues[2].cn0_dbhz = {30, 35};
  scenario.events.front().offset_m = 60;
  EXPECT_GT(run(scenario).covered_errors_over(50), 0);
}

TEST(AnchoredTwins, NeighboursOnALateLinkAreTimelyByChance) {
  world::Scenario scenario = with_anchors("open/timely_by_chance_other_systems", 200);
  scenario.venues.front().anchor_layout = world::AnchorLayout::kFloor;
  EXPECT_GT(std::ranges::count(run(scenario).fixes(), "anchors", &check::Second::hypothesis), 0);
}

// Their ranging reaches 1 m, so that no device can be ranged. At 25 m that is still so, and anchors can be.
TEST(AnchoredTwins, ARepeatersFifthIsUnlisted) {
  for (const auto& [seed, duration_s] : {std::pair(96, 44), {194, 32}}) {
    world::Scenario scenario = with_anchors("unheard/unlisted_fifth_breaks_a_bound", 200);
    scenario.seed = seed;
    scenario.duration_s = duration_s;
    scenario.venues.front().anchor_layout = world::AnchorLayout::kFloor;
    scenario.ranging.range_m = 25;
    EXPECT_GT(run(scenario).covered_errors_over(150), 0);
  }
}

}  // namespace
}  // namespace canopy::device
