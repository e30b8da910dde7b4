#include "relative_nav/heights.h"

#include <gtest/gtest.h>

#include <random>

#include "outcomes.h"
#include "support/expected_failure.h"

namespace canopy::relative_nav {
namespace {

// A minute of a device that climbs, with satellites that have its height 2 m too high.
BarometerBias learned(double bias_m, std::optional<double> reference_error_m) {
  BarometerBias bias;
  for (int second = 0; second < 60; ++second) {
    bias.advance(second * 0.5 + bias_m, reference_error_m);
    bias.observe(second * 0.5 + 2 + (second % 2 == 0 ? 6 : -6), 6);
  }
  return bias;
}

TEST(BarometerBias, IsLearnedNoBetterThanTheSatellitesLastingError) {
  const BarometerBias::Estimate estimate = learned(12, {}).estimate();
  EXPECT_NEAR(estimate.bias_m, 8, 0.5);
  EXPECT_NEAR(std::sqrt(estimate.variance_m2), 3.6, 0.2);
}

TEST(BarometerBias, FollowsAReferenceUnlessTheSatellitesContradictIt) {
  EXPECT_NEAR(learned(12, 12).estimate().bias_m, 12, 0.2);
  EXPECT_NEAR(learned(212, 12).estimate().bias_m, 210, 0.5);
}

// The share of sessions whose bias is within the stated 95%, where the satellites' lasting error is
// `sigma_m`.
double share_held(double bias_m, std::optional<double> reference_error_m, double sigma_m, bool is_pressure) {
  constexpr int kSessions = 1000;
  std::mt19937_64 random(std::llround(bias_m));
  double held = 0;
  for (int session = 0; session < kSessions; ++session) {
    const double lasting_m = std::normal_distribution<>(0, sigma_m)(random);
    BarometerBias bias;
    for (int second = 0; second < 30; ++second) {
      bias.advance(bias_m, reference_error_m, is_pressure);
      bias.observe(lasting_m, sigma_m, sigma_m);
    }
    const BarometerBias::Estimate estimate = bias.estimate();
    held += std::abs(estimate.bias_m - bias_m) <= 1.96 * std::sqrt(estimate.variance_m2 + estimate.doubt_m2)
                ? 1
                : 0;
  }
  return held / kSessions;
}

TEST(BarometerBias, AllowsForABarometerThatIsWrongByAFewDeviations) {
  EXPECT_GT(share_held(35, {}, 7, false), 0.8);
  EXPECT_GT(share_held(15, 0, 4, false), 0.8);
}

TEST(BarometerBias, APressureSaysLittleOfTheHeight) {
  for (const double bias_m : {0, 20, 50, 200}) EXPECT_GT(share_held(bias_m, {}, 7, true), 0.93) << bias_m;
}

TEST(HeightBound, ExpectsTheHeightThatRangesAllowWhereABarometerIsMissing) {
  const auto expected_up_m = [](std::optional<double> peer_height_m) {
    Neighbourhood neighbourhood(1);
    for (LocalNs now = kNsPerSecond; now < 5 * kNsPerSecond; now += kNsPerSecond) {
      hal::Readings readings;
      readings.barometer.push_back({now, 20});
      readings.ranging.push_back({.peer = 2, .sent = now, .distance_m = 55});
      neighbourhood.add_report(2, pack({now, Vec2::Zero(), peer_height_m, {}}), now);
      neighbourhood.add_readings(readings, now);
      neighbourhood.solve(now, now, {});
    }
    return std::sqrt(neighbourhood.geometry_error(std::array{Share{2, 1}}, {}).expected_up_m2);
  };
  EXPECT_LT(expected_up_m(20), 3);
  EXPECT_GT(1.96 * expected_up_m({}), 55);
}

TEST(HeightBound, WithoutBarometersTheExpectedErrorAllowsForAHeightThatPassesForDistance) {
  int held = 0;
  int upstairs = 0;
  for (const std::uint64_t seed : {1, 2, 3, 4}) {
    Trial trial{R"(duration_s = 30
        venue = [{name = 'hall', devices = 8, radius_m = 60, floors = 1, churn_per_min = 0},
                 {name = 'up', devices = 2, radius_m = 20, floors = 1, height_m = 55, churn_per_min = 0}])",
                seed};
    trial.observers = 10;
    trial.barometers = false;
    for (const Outcome& outcome : run_trial(trial)) {
      if (outcome.second < 10 || std::abs(outcome.error_m.z()) < 30) continue;
      ++upstairs;
      held += outcome.horizontal_m() < 1.96 * outcome.expected_m ? 1 : 0;
    }
  }
  EXPECT_GT(upstairs, 100);
  EXPECT_GT(held, 0.9 * upstairs);
}

// Sky positions show that the device has not left sideways, and say nothing of its height.
TEST(HeightBound, CoversALiftSinceTheLastRanges) {
  constexpr DeviceId kDevices = 8;
  const auto place_m = [](DeviceId id) { return Vec2(20 * std::cos(0.8 * id), 20 * std::sin(0.8 * id)); };
  const auto range_m = [&](DeviceId a, DeviceId b) { return (place_m(a) - place_m(b)).norm(); };
  Neighbourhood neighbourhood(1);
  for (int second = 1; second <= 15; ++second) {
    const LocalNs now = second * kNsPerSecond;
    const int stalled_s = std::max(second - 12, 0);
    hal::Readings readings;
    readings.barometer.push_back({now, 20});
    std::vector<SkyPosition> sky;
    std::vector<Share> shares;
    for (DeviceId id = 1; id <= kDevices; ++id) {
      sky.push_back({id, place_m(id), 2, {}, SkyError{.overbound_m = 3, .lasting_m = 2}});
      shares.push_back({id, 1.0 / kDevices});
      if (id == 1) continue;
      if (stalled_s == 0) readings.ranging.push_back({.peer = id, .sent = now, .distance_m = range_m(1, id)});
      Report report{now, Vec2::Zero(), 20, {}};
      for (DeviceId other = 2; other < id; ++other)
        report.rangings.push_back({other, now, {}, range_m(id, other)});
      neighbourhood.add_report(id, pack(report), now);
    }
    neighbourhood.add_readings(readings, now);
    neighbourhood.solve(now, now, sky);
    const GeometryError error = neighbourhood.geometry_error(shares, {.ride_m_s = 100});
    if (second < 10) continue;
    EXPECT_LT(error.peers_ride_m, 30) << second;
    EXPECT_GE(error.vertical_bias_m + error.peers_ride_m, 100 * stalled_s) << second;
    EXPECT_LT(error.vertical_bias_m, 100 * stalled_s + 30) << second;
  }
}

TEST(BarometerBias, StartsAgainWhenTheBarometerSteps) {
  BarometerBias bias = learned(12, {});
  bias.advance(242, {});
  bias.observe(30, 6);
  EXPECT_NEAR(bias.estimate().bias_m, 212, 0.5);
}

TEST(RelativeHeights, BarometersThatRangesContradictAreLevelled) {
  const Outcomes outcomes = run("bad_barometer", 2, 17, 34);
  EXPECT_LT(of_fixes(
                outcomes, [](const Outcome& o) { return std::abs(o.error_m.z()); }, 1),
            9);
  EXPECT_LT(of_fixes(outcomes, &Outcome::horizontal_m, 0.95), 3);
}

// The shown height of the upper of two floors of ten, 100 m apart, after its first `reporters` have each
// reported ranges of 5 m to three devices on the lower floor.
double upper_floor_m(DeviceId reporters) {
  constexpr DeviceId kUpper = 20;
  Survey survey(1);
  for (DeviceId i = 0; i < 10; ++i) {
    survey.add_report(2 + i, {kNsPerSecond, Vec2::Zero(), 500, {}}, kNsPerSecond);
    Report report{kNsPerSecond, Vec2::Zero(), 600, {}};
    for (const DeviceId lower : {2, 3, 4}) {
      if (i < reporters) report.rangings.push_back({lower, kNsPerSecond, {}, 5});
    }
    survey.add_report(kUpper + i, report, kNsPerSecond);
  }
  RelativeHeights heights;
  heights.solve(survey, survey.advance(kNsPerSecond).devices, {});
  return heights.heights_m()[survey.slot_of(kUpper).value_or(0)].value_or(0);
}

TEST(RelativeHeights, AreLevelledOnlyByMoreReportersThanCanBeWrong) {
  EXPECT_EQ(upper_floor_m(4), 600);
  EXPECT_EQ(upper_floor_m(5), 500);
}

// The height of a device whose barometer reads `before_m` and then `after_m`, among two peers at 500 m.
double height_across_a_step(double before_m, double after_m, bool was_misplaced) {
  Survey survey(1);
  for (const DeviceId peer : {2, 3}) {
    survey.add_report(peer, {kNsPerSecond, Vec2::Zero(), 500, {}}, kNsPerSecond);
  }
  RelativeHeights heights;
  for (const double reading_m : {before_m, after_m}) {
    hal::Readings readings;
    readings.barometer.emplace_back().height_m = reading_m;
    survey.add_readings(readings, kNsPerSecond);
    heights.solve(survey, {}, SlotSet().set(kSelf, was_misplaced));
  }
  return heights.heights_m()[kSelf].value_or(NAN);
}

TEST(RelativeHeights, ADeviceKeepsItsHeightWhenItsBarometerSteps) {
  EXPECT_NEAR(height_across_a_step(300, 990, false), 300, 0.1);
  EXPECT_NEAR(height_across_a_step(300, 310, false), 310, 0.1);
}

TEST(RelativeHeights, AStepIsBelievedIfItMendsAMisfitOrJoinsThePeers) {
  EXPECT_NEAR(height_across_a_step(500, 750, true), 750, 0.1);
  EXPECT_NEAR(height_across_a_step(560, 502, false), 502, 0.1);
}

// Device 1 with an exact reference, and a peer at each of these heights. Peer 2 is 2.1 m from it at first.
class Tower {
 public:
  explicit Tower(std::vector<double> peers_m) : peers_m_(std::move(peers_m)), errors_m_(peers_m_.size()) {}

  // An epoch, `after_s` from the last, in which it is at `true_m` and reads `reading_m`.
  OwnMotion live(double true_m, double reading_m, int after_s = 1) {
    now_ += after_s * kNsPerSecond;
    hal::Readings readings;
    readings.barometer.push_back({now_, reading_m, 0});
    for (DeviceId peer = 2; const double peer_m : peers_m_) {
      neighbourhood_.add_report(peer, pack({now_, Vec2::Zero(), peer_m + errors_m_[peer - 2], {}}), now_);
      for (int ms = 0; ms < (peer == 2 ? 600 : 200); ms += 200) {
        readings.ranging.push_back(
            {.peer = peer,
             .sent = now_ - ms * kNsPerMs,
             .distance_m = std::hypot(peer == 2 ? 2.1 : 40 - 0.3 * peer, peer_m - true_m)});
      }
      ++peer;
    }
    neighbourhood_.add_readings(readings, now_);
    neighbourhood_.solve(now_, now_, {});
    if (peers_m_.empty()) neighbourhood_.observe_height(true_m, 6, 4);
    return neighbourhood_.own_motion();
  }

  // From now on these peers read too high by this much.
  void err(std::size_t first_peers, double error_m) {
    errors_m_.assign(first_peers, error_m);
    errors_m_.resize(peers_m_.size());
  }

  // The last of some epochs at one height.
  OwnMotion stay(double true_m, std::initializer_list<double> readings_m) {
    OwnMotion motion;
    for (const double reading_m : readings_m) motion = live(true_m, reading_m);
    return motion;
  }

 private:
  std::vector<double> peers_m_;
  std::vector<double> errors_m_;
  Neighbourhood neighbourhood_{1};
  LocalNs now_ = 10 * kNsPerSecond;
};

const std::vector<double> kSixFloorsM{20, 25, 35, 40, 45};

void expect_referenced_at(const OwnMotion& motion, double height_m) {
  EXPECT_NEAR(motion.height_m.value_or(NAN), height_m, 0.5);
  EXPECT_LT(motion.height_sigma_m, 2);
}

TEST(RelativeHeights, ACorrectionEndsWithTheBadReadings) {
  for (const std::vector<double>& peers_m : {kSixFloorsM, {}}) {
    expect_referenced_at(Tower(peers_m).stay(20, {20, 20, 3, 20, 20}), 20);
    // The satellites have seen this one wrong for ten epochs, and need as many to see it right.
    Tower fading(peers_m);
    fading.stay(20, {20, 0, 0, 3, 6, 9, 12, 15, 18, 20});
    expect_referenced_at(fading.stay(20, {20, 20, 20, 20, 20, 20, 20, 20, 20, 20}), 20);
    expect_referenced_at(Tower(peers_m).stay(20, {20, 70, 45, 20, 20}), 20);
    expect_referenced_at(Tower(peers_m).stay(20, {20, 20, 20, 50, 80, 20, 20, 20, 20}), 20);
    expect_referenced_at(Tower(peers_m).stay(20, {300, 20, 20, 20, 20}), 20);
  }
}

TEST(RelativeHeights, TheReferenceVouchesForNeitherAGuessNorALeap) {
  const OwnMotion levelled = Tower(kSixFloorsM).stay(20, {-20, -20, -20, -20});
  EXPECT_GT(levelled.height_m, 10);
  EXPECT_GT(levelled.height_sigma_m, 4);
  EXPECT_GT(Tower(kSixFloorsM).stay(20, {20, 20, 30}).height_sigma_m, 5);
}

TEST(RelativeHeights, TheEndOfAnErrorThatBeganInAPauseIsNoFault) {
  for (const double own_error_m : {0, 55}) {
    Tower tower({20, 20, 20, 20, 20, 20});
    tower.stay(20, {20, 20, 20});
    tower.err(own_error_m == 0 ? 6 : 5, 55);
    tower.live(20, 20 + own_error_m, 3);
    tower.stay(20, {20 + own_error_m, 20 + own_error_m});
    tower.err(0, 0);
    expect_referenced_at(tower.stay(20, {20, 20, 20, 20}), 20);
  }
}

TEST(RelativeHeights, ALiftIsBelieved) {
  for (const std::vector<double>& peers_m : {kSixFloorsM, {}}) {
    Tower paused(peers_m);
    paused.stay(20, {20, 20, 20});
    expect_referenced_at(paused.live(80, 80, 16), 80);

    Tower fast(peers_m);
    fast.stay(20, {20, 20, 20});
    for (int height_m = 10; height_m > -50; height_m -= 10) fast.live(height_m, height_m);
    expect_referenced_at(fast.stay(-50, {-50, -50}), -50);
  }
}

// Devices 1 to `on_deck` are 80 m above a lobby of ten, and range to all. The last of them reads the lobby's
// height. Returns the heights that `observer` takes for all, by id.
std::vector<double> heights_beside_a_stuck_barometer(DeviceId on_deck, DeviceId observer,
                                                     const Vec3& deck_m = {0, 0, 80}) {
  const DeviceId devices = on_deck + 10;
  const auto true_m = [&](DeviceId id) {
    return Vec3(Vec3(2.0 * id, 0, 20) + (id <= on_deck ? 1 : 0) * deck_m);
  };
  Survey survey(observer);
  RelativeHeights heights;
  for (LocalNs now = kNsPerSecond; now <= 5 * kNsPerSecond; now += kNsPerSecond) {
    for (DeviceId id = 1; id <= devices; ++id) {
      const double reading_m = id < on_deck ? 100 : 20;
      Report report{now, Vec2::Zero(), reading_m, {}};
      hal::Readings readings;
      readings.barometer.push_back({now, reading_m});
      for (DeviceId peer = 1; peer <= 8; ++peer) {
        if (peer == id) continue;
        const double range_m = (true_m(peer) - true_m(id)).norm() + 0.3;
        report.rangings.push_back({peer, now, {}, range_m});
        readings.ranging.push_back({.peer = peer, .sent = now, .distance_m = range_m});
      }
      id == observer ? survey.add_readings(readings, now) : survey.add_report(id, report, now);
    }
    heights.solve(survey, survey.advance(now).devices, {});
  }
  std::vector<double> heights_m(devices + 1);
  for (DeviceId id = 1; id <= devices; ++id)
    heights_m[id] = heights.heights_m()[survey.slot_of(id).value_or(kSelf)].value_or(NAN);
  return heights_m;
}

TEST(RelativeHeights, OneStuckBarometerGivesWayToSeveralBesideIt) {
  for (const DeviceId on_deck : {3, 4}) {
    for (const DeviceId observer : {DeviceId{1}, on_deck, DeviceId{7}}) {
      const std::vector<double> heights_m = heights_beside_a_stuck_barometer(on_deck, observer);
      for (DeviceId id = 1; id < heights_m.size(); ++id)
        EXPECT_NEAR(heights_m[id], id <= on_deck ? 100 : 20, 1) << id << " as " << observer << " has it";
    }
  }
}

// Their ranges suit either barometer, if the pair may as well be far to the side of the lobby.
TEST(RelativeHeights, OpenOneStuckBarometerGivesWayToOneBesideIt) {
  const double height_m = heights_beside_a_stuck_barometer(2, 1)[1];
  testing::expect_failure("height_m", [&] { EXPECT_NEAR(height_m, 100, 1); });
}

// The three are on the lobby's level, far to its side. The last one reads right, and the other two do not.
TEST(RelativeHeights, OpenOneSoundBarometerHoldsOutBesideTwoThatErrAlike) {
  const double height_m = heights_beside_a_stuck_barometer(3, 3, {0, 110, 0})[3];
  testing::expect_failure("height_m", [&] { EXPECT_NEAR(height_m, 20, 1); });
}

TEST(RelativeHeights, ATowersAreLeftAlone) {
  EXPECT_LT(of_fixes(
                run("spire", 2), [](const Outcome& o) { return std::abs(o.error_m.z()); }, 1),
            5);
}

TEST(BarometerClimb, ShowsALiftAndNeitherNoiseNorAStep) {
  const auto rate_m_s = [](std::initializer_list<double> heights_m) {
    BarometerClimb climb;
    for (LocalNs at = 0; const double height_m : heights_m) {
      climb.add({at, height_m});
      climb.add({at, height_m});
      at += kNsPerSecond;
    }
    return climb.rate_m_s();
  };
  EXPECT_NEAR(rate_m_s({20, 20, 21.3, 23}), 1.5, 1e-9);
  EXPECT_NEAR(rate_m_s({20, 12, 4}), -8, 1e-9);
  EXPECT_EQ(rate_m_s({20, 20.6, 21.2}), 0);
  EXPECT_EQ(rate_m_s({20, 20.3, 50}), 0);
  EXPECT_EQ(rate_m_s({20, 50, 50.3}), 0);
  EXPECT_EQ(rate_m_s({20, 28}), 0);
}

}  // namespace
}  // namespace canopy::relative_nav
