#include "integrity/own_signal.h"

#include <gtest/gtest.h>

#include <numeric>
#include <utility>

#include "support/expected_failure.h"

namespace canopy::integrity {
namespace {

using Latch = OwnSignal::Latch;

// The ride from the middle of the witnesses' last window to the end of the one that excludes them.
constexpr double kLastRideM = 150;

Place at(double east_m, double level_m, double up_m = 0) {
  const gnss::Geodetic origin{47.6, -122.3, 20};
  return {gnss::to_ecef(origin) + gnss::enu_from_ecef(origin).transpose() * Vec3(east_m, 0, up_m), level_m,
          level_m};
}

Witnesses crowd(std::size_t neighbours, double known) {
  Witnesses witnesses;
  witnesses.neighbours = neighbours;
  witnesses.is_crowd = neighbours >= kEnvelope.sound_neighbours;
  witnesses.known = known;
  witnesses.needed = 5.5;
  witnesses.may_have_had_ten = witnesses.are_heard();
  return witnesses;
}

bool holds(const std::optional<Place>& place, double east_m) {
  return place && horizontal_m(place->ecef, at(east_m, 0).ecef) <= place->level_m;
}

bool holds(const std::vector<Place>& places, double east_m) {
  return std::ranges::any_of(places, [&](const Place& place) { return holds(std::optional(place), east_m); });
}

// A device in a deaf crowd, whose assistance is right.
class OwnSignalTest : public ::testing::Test {
 protected:
  OwnSignal::Hypothesis epoch(const std::optional<Place>& own, const std::optional<Place>& by_peers = {}) {
    now_s_ += 1;
    OwnSignal::Input input{
        now_s_, now_s_ + slept_s_, at(assisted_m_, limit_m_), now_s_, {0, 0}, {doppler_m_s_, 0}, witnesses_};
    if (own && tells_time_) input.signal_s = now_s_ + slept_s_ + behind_s_;
    input.list_is_late = list_is_late_;
    input.list_may_lag = list_may_lag_;
    input.is_finding_out = is_finding_out_;
    input.assistance_follows = follows_;
    if (own) input.sighting = {*own, {doppler_m_s_, 0}, is_strong_, 0, shows_most_, ignored_m_s_};
    if (is_glimpsed_) input.window_m_s = Vec2(doppler_m_s_, 0);
    signal_.update(input);
    if (by_peers) signal_.compare(*by_peers);
    return signal_.hypothesis(own);
  }
  OwnSignal::Hypothesis run(int epochs, const std::optional<Place>& own,
                            const std::optional<Place>& by_peers = {}) {
    for (int i = 1; i < epochs; ++i) epoch(own, by_peers);
    return epoch(own, by_peers);
  }
  void restart(const Bytes& state, double down_s) {
    signal_ = {};
    signal_.restore(state);
    now_s_ += down_s;
  }
  // Twenty witnesses place the device at 0, and then go deaf.
  void meet_witnesses(double signal_m) {
    witnesses_ = crowd(30, 20);
    run(10, at(signal_m, 80), at(0, 40));
    witnesses_ = crowd(30, 0);
  }
  // A census counts twelve listed neighbours. The first `heard` send a message in each epoch, and the first
  // `strong` show their signal.
  OwnSignal::Hypothesis run_with_census(int epochs, DeviceId heard, DeviceId strong, bool know_time = true) {
    std::vector<DeviceId> ids(12);
    std::iota(ids.begin(), ids.end(), 1);
    OwnSignal::Hypothesis moved;
    for (int i = 0; i < epochs; ++i) {
      link::Sample sample{.places = 60, .drawn = ids, .age_s = static_cast<double>(++counted_epochs_)};
      census_.list(ids);
      for (DeviceId id = 1; id <= heard; ++id) {
        census_.hear({id, {}});
        census_.measure(id, id <= strong ? 30 : 0, 2, know_time);
        sample.voices.push_back(
            {.from = id, .counter = counted_epochs_, .read_s = sample.age_s, .is_dated = know_time});
      }
      witnesses_ = census_.count(300, sample, true);
      moved = epoch(at(0, 80));
    }
    return moved;
  }

  Census census_;
  std::uint32_t counted_epochs_ = 0;
  OwnSignal signal_;
  Witnesses witnesses_ = crowd(30, 0);
  double now_s_ = 1000;
  double slept_s_ = 0;   // which the oscillator has not counted
  double behind_s_ = 0;  // which the assistance's time has not counted either
  bool tells_time_ = true;
  double assisted_m_ = 0;
  double limit_m_ = 300;
  double doppler_m_s_ = 0;
  double ignored_m_s_ = 0;
  bool is_strong_ = false;
  bool list_is_late_ = false;
  bool list_may_lag_ = false;
  bool is_finding_out_ = false;
  bool follows_ = true;
  bool shows_most_ = true;
  bool is_glimpsed_ = false;
};

TEST_F(OwnSignalTest, ASteadySignalInADeafCrowdIsSound) { EXPECT_FALSE(run(100, at(0, 80)).is_open); }

TEST_F(OwnSignalTest, ACrowdThatGivesNoOwnPlaceLeavesItOpen) { EXPECT_TRUE(run(30, std::nullopt).is_open); }

TEST_F(OwnSignalTest, OneVaguePlaceAtTheEdgeOfTheTrackLeavesItToTheNextWhetherTheSignalHasJumped) {
  for (const double next_m : {0, 190}) {
    signal_ = {};
    run(15, at(0, 450));
    epoch(std::nullopt);
    const OwnSignal::Hypothesis moved = epoch(at(190, 450));
    EXPECT_TRUE(moved.is_open && !moved.before_jump);
    epoch(at(next_m, 450));
    EXPECT_EQ(signal_.latch(), next_m == 0 ? Latch::kClear : Latch::kMoved);
  }
}

TEST_F(OwnSignalTest, AVagueTrackHoldsTheDeviceByItsBestHeight) {
  Place without_height = at(0, 440);
  without_height.vertical_m = kUnbounded;
  epoch(without_height);
  const OwnSignal::Hypothesis moved = run(15, at(0, 450));
  EXPECT_EQ(moved.before_jump.value_or(without_height).vertical_m, 450);
}

TEST_F(OwnSignalTest, WindowsThatAreNotLoggedStillShowThatNoRideWasHidden) {
  for (const bool shows_most : {true, false}) {
    signal_ = {};
    run(15, at(0, 450));
    for (int unlogged = 0; unlogged < 4; ++unlogged) {
      epoch(std::nullopt);
      if (shows_most) signal_.glimpse({0, 0});
    }
    epoch(at(0, 450));
    EXPECT_EQ(signal_.latch(), shows_most ? Latch::kClear : Latch::kMoved);
  }
}

TEST_F(OwnSignalTest, WitnessesCoverTheDeviceAfterTheyHaveGone) {
  meet_witnesses(50);
  const OwnSignal::Hypothesis moved = run(1000, at(50, 80));
  EXPECT_TRUE(moved.is_open);
  EXPECT_TRUE(holds(moved.device, 0));
  EXPECT_LE(moved.device->level_m, 40 + kLastRideM + 1);
  witnesses_ = crowd(0, 0);
  EXPECT_TRUE(epoch(at(50, 80)).is_open);
}

TEST_F(OwnSignalTest, WitnessesWhoNeverPlacedItLeaveNoPlace) {
  witnesses_ = crowd(30, 20);
  epoch(at(0, 80));
  witnesses_ = crowd(30, 0);
  EXPECT_TRUE(run(20, at(0, 80)).is_open);
  EXPECT_FALSE(epoch(at(0, 80)).device);
}

TEST_F(OwnSignalTest, TheWitnessedPlaceHoldsUnderARepeaterThroughARideOfAnySpeed) {
  for (const double speed_m_s : {0.5, 8.0, 100.0}) {
    restart({}, 0);
    assisted_m_ = 0;
    meet_witnesses(10);
    for (int s = 0; s < 60; ++s) {
      assisted_m_ += speed_m_s;
      EXPECT_TRUE(holds(epoch(at(10, 80)).device, assisted_m_)) << speed_m_s << " m/s, " << s << " s";
    }
  }
}

TEST_F(OwnSignalTest, TheWitnessedPlaceGrowsByTheFastestRideIfTheAssistanceDoesNotFollow) {
  follows_ = false;
  meet_witnesses(10);
  for (int s = 1; s <= 60; ++s) {
    const OwnSignal::Hypothesis moved = epoch(at(10, 80));
    EXPECT_TRUE(holds(moved.device, 100 * s) && holds(moved.device, -100 * s)) << s;
  }
  slept_s_ = 30;
  EXPECT_TRUE(holds(epoch(at(10, 80)).device, 9100));
}

TEST_F(OwnSignalTest, TheWitnessedPlaceGrowsByEverySecondThatTheOscillatorLoses) {
  follows_ = false;
  meet_witnesses(10);
  for (int s = 1; s <= 20; ++s) {
    slept_s_ += 2;
    EXPECT_TRUE(holds(epoch(at(10, 80)).device, 300 * s)) << s;
  }
}

TEST_F(OwnSignalTest, SecondsThatTheOscillatorLosesMayHideAJump) {
  run(21, at(0, 60));
  run(2, std::nullopt);
  slept_s_ = 2;
  EXPECT_TRUE(run(5, at(0, 60)).is_open);
}

TEST_F(OwnSignalTest, TheWitnessedPlaceHoldsWhileTheAssistanceDriftsOrStepsDuringAPause) {
  limit_m_ = 3000;
  meet_witnesses(0);
  for (int s = 0; s < 100; ++s) {
    assisted_m_ += 25;
    EXPECT_TRUE(holds(epoch(at(0, 80)).device, 0)) << s;
  }
  limit_m_ = 300;
  meet_witnesses(0);
  now_s_ += 35;
  assisted_m_ += 250;
  EXPECT_TRUE(holds(epoch(at(0, 80)).device, 0));
}

TEST_F(OwnSignalTest, TheWitnessedPlaceHoldsARideInATunnelThatWrongAssistanceCancels) {
  meet_witnesses(100);
  run(12, std::nullopt);
  for (int s = 0; s < 10; ++s) EXPECT_TRUE(holds(epoch(at(350, 130)).device, 250)) << s;
}

TEST_F(OwnSignalTest, TheWitnessedPlaceFollowsALiarsSignalThroughARideAndWrongAssistance) {
  meet_witnesses(70);
  doppler_m_s_ = 20;
  for (int s = 1; s <= 60; ++s) {
    assisted_m_ = 20 * s + (s > 30 ? 5000 : 0);
    const OwnSignal::Hypothesis moved = epoch(at(70 + 20 * s, 80));
    EXPECT_TRUE(holds(moved.device, 20 * s)) << s;
    EXPECT_LT(moved.device->level_m, std::hypot(40 + kLastRideM, 80, 80) + 10) << s;
  }
}

TEST_F(OwnSignalTest, TheWitnessedPlaceDoesNotFollowASignalThatSteps) {
  for (const int lost_s : {0, 10}) {
    restart({}, 0);
    meet_witnesses(0);
    for (int s = 0; s < lost_s; ++s) epoch(std::nullopt);
    for (int s = 0; s < 10; ++s) EXPECT_TRUE(holds(epoch(at(190, 80)).device, 0)) << lost_s << " " << s;
  }
}

TEST_F(OwnSignalTest, AfterAJumpTheAssistanceCarriesThePlaceOnlyIfTheSignalHasTravelled) {
  for (const int riding_s : {0, 10}) {
    restart({}, 0);
    run(20, at(0, 60));
    run(10, std::nullopt);
    doppler_m_s_ = 20;
    for (int s = 0; s < riding_s; ++s) epoch(at(20 * s, 60));
    doppler_m_s_ = 0;
    assisted_m_ = 20 * riding_s;
    witnesses_ = crowd(30, 20);
    run(10, at(assisted_m_, 60), at(assisted_m_, 40));
    witnesses_ = crowd(30, 0);
    EXPECT_EQ(holds(run(10, at(assisted_m_, 60)).device, assisted_m_ + 1000), riding_s == 0);
  }
}

TEST_F(OwnSignalTest, ATunnelWidensARidersPlaceOnlyByWhatItCanHide) {
  follows_ = false;
  meet_witnesses(0);
  witnesses_ = crowd(0, 0);
  doppler_m_s_ = 20;
  for (int s = 1; s <= 100; ++s) epoch(at(20 * s, 60));
  run(6, std::nullopt);
  for (int s = 107; s < 200; ++s) epoch(at(20 * s, 60));
  const OwnSignal::Hypothesis moved = epoch(at(4000, 60));
  // A liar that began in the tunnel leaves it anywhere that 7 s at 100 m/s can reach.
  EXPECT_TRUE(holds(moved.device, 4000 - 140 - 700) && holds(moved.device, 4000 - 140 + 700));
  EXPECT_LT(moved.device->level_m, 1075 + kLastRideM);
}

TEST_F(OwnSignalTest, AListedCrowdThatIsNeverHeardDoesNotSilenceItForGood) {
  for (const int heard : {0, 30}) {
    restart({}, 0);
    witnesses_.deaf = heard;
    limit_m_ = 3000;
    run(20, at(0, 50));
    const OwnSignal::Hypothesis later = run(100, at(500, 50));
    EXPECT_TRUE(later.is_open);
    EXPECT_EQ(later.is_refused, heard > 0);
  }
}

TEST_F(OwnSignalTest, TheWitnessedPlaceHoldsASlowRideThatOnlyALiarsSignalShows) {
  witnesses_ = crowd(30, 20);
  run(10, at(-170, 160), at(0, 30));
  witnesses_ = crowd(30, 0);
  for (int s = 1; s <= 100; ++s) EXPECT_TRUE(holds(epoch(at(s - 170, 160)).device, s)) << s;
}

TEST_F(OwnSignalTest, TheWitnessedPlaceHoldsASlowRideThatAWrongSatelliteHidesToo) {
  // The Doppler shifts show the ride, or may be noise, or come from too few satellites.
  for (const int shifts : {0, 1, 2}) {
    restart({}, 0);
    doppler_m_s_ = ignored_m_s_ = 0;
    witnesses_ = crowd(30, 20);
    run(10, at(-170, 160), at(0, 30));
    witnesses_ = crowd(30, 0);
    doppler_m_s_ = shifts == 0 ? 1 : 0;
    ignored_m_s_ = shifts == 1 ? 1 : 0;
    shows_most_ = shifts != 2;
    for (int s = 1; s <= 150; ++s) EXPECT_TRUE(holds(epoch(at(-170, 160)).device, s)) << shifts << " " << s;
  }
}

TEST_F(OwnSignalTest, TheWitnessedPlaceGrowsNoFurtherThanTheSignalsLevels) {
  meet_witnesses(0);
  ignored_m_s_ = 1;
  EXPECT_LE(run(1000, at(0, 80)).device->level_m, std::hypot(40 + kLastRideM, 80, 80) + 1);
}

TEST_F(OwnSignalTest, TheWitnessedPlaceKeepsUpWithAHiddenRideThatWitnessesPlaceOnlyVaguely) {
  witnesses_ = crowd(30, 20);
  run(20, at(0, 40), at(0, 30));
  for (int s = 1; s <= 100; ++s) {
    const OwnSignal::Hypothesis moved = epoch(at(0, 40), at(2 * s, 400));
    EXPECT_TRUE(holds(moved.device, 2 * s)) << s;
  }
}

TEST_F(OwnSignalTest, TheWitnessedPlaceHoldsAnyRideUntilTheLastWitnessesAreHeard) {
  meet_witnesses(0);
  run(5, at(0, 80));
  witnesses_.deaf = witnesses_.undecided = 20;
  for (int s = 6; s <= 10; ++s) EXPECT_TRUE(holds(epoch(at(0, 80)).device, 100 * s)) << s;
  witnesses_ = crowd(30, 0);
  const OwnSignal::Hypothesis later = run(100, at(0, 80));
  EXPECT_TRUE(holds(later.device, 1000));
  EXPECT_LT(later.device->level_m, 1200);
}

TEST_F(OwnSignalTest, TheWitnessedPlaceHoldsAHiddenRideWhileSilentWitnessesMayOnlyHaveLostTheirDatagrams) {
  meet_witnesses(0);
  witnesses_.undecided = 20;
  run(2, at(0, 80));
  witnesses_.undecided = 0;
  EXPECT_TRUE(holds(run(10, at(0, 80)).device, 200 + kLastRideM));
}

TEST_F(OwnSignalTest, TheWitnessedPlaceHoldsAHiddenRideInTheLastSecondOfItsWitnesses) {
  meet_witnesses(0);
  EXPECT_TRUE(holds(run(10, at(0, 80)).device, kLastRideM));
}

// A rider under a repeater has the same inputs, as in the last two tests.
TEST_F(OwnSignalTest, OpenWitnessesThatAreSilentDoNotWidenThePlaceWhileTheCensusWaitsForThem) {
  meet_witnesses(0);
  witnesses_.undecided = 20;
  const double level_m = run(10, at(0, 80)).device->level_m;
  testing::expect_failure("level_m", [&] { EXPECT_LE(level_m, 40 + 30); });
}

TEST_F(OwnSignalTest, WrongAssistanceWidensTheWitnessedPlaceByItsStep) {
  meet_witnesses(0);
  assisted_m_ = 2000;
  const OwnSignal::Hypothesis moved = run(10, at(0, 80));
  EXPECT_TRUE(holds(moved.device, 0));
  EXPECT_LE(horizontal_m(moved.device->ecef, at(0, 0).ecef) + moved.device->level_m, 2000 + 40 + 30);
  EXPECT_FALSE(moved.is_displaced);
  EXPECT_EQ(signal_.latch(), Latch::kWitnessed);
}

TEST_F(OwnSignalTest, TheWitnessedPlaceHasTheWitnessesHeight) {
  witnesses_ = crowd(30, 20);
  const Place device = *run(10, at(0, 80), at(0, 40, 150)).device;
  EXPECT_NEAR(to_enu(device.ecef, device.ecef - at(0, 0).ecef).z(), 150, 1);
  EXPECT_LE(device.vertical_m, 40 + 30);
}

TEST_F(OwnSignalTest, TheWitnessedPlaceHoldsALiftThatTheAssistanceDoesNotFollow) {
  meet_witnesses(10);
  for (int up_m = 2; up_m <= 150; up_m += 2) {
    const std::optional<Place> device = epoch(at(10, 80, up_m)).device;
    ASSERT_TRUE(device);
    EXPECT_LE(vertical_m(device->ecef, at(0, 0, up_m).ecef), device->vertical_m) << up_m;
  }
}

// A rider under a repeater, whose assistance hides the ride, has the same inputs.
TEST_F(OwnSignalTest, OpenAveragingNarrowsOnlyTheNoise) {
  witnesses_ = crowd(30, 20);
  Place by_peers = at(0, 200);
  by_peers.lasting_m = 30;
  const double level_m = run(500, at(0, 40), by_peers).device->level_m;
  EXPECT_GT(level_m, std::hypot(30, 40, 30));
  testing::expect_failure("level_m", [&] { EXPECT_LT(level_m, 75); });
}

TEST_F(OwnSignalTest, TheWordOfAFewLapsesInACrowd) {
  witnesses_ = crowd(10, 10);
  EXPECT_TRUE(run(2, at(0, 80), at(0, 40)).device);
  witnesses_ = crowd(50, 30);
  EXPECT_FALSE(epoch(at(0, 80)).device);
}

TEST_F(OwnSignalTest, TheWordOfOneSideLapsesWhenAPartitionEnds) {
  witnesses_ = crowd(40, 11);
  EXPECT_TRUE(run(2, at(0, 80), at(0, 40)).device);
  witnesses_ = crowd(40, 23);
  EXPECT_FALSE(epoch(at(0, 80)).device);
}

TEST_F(OwnSignalTest, TheWordOfAPocketLapsesWhenItHearsAStranger) {
  meet_witnesses(0);
  witnesses_ = crowd(9, 9);
  EXPECT_TRUE(epoch(at(0, 80)).device);
  witnesses_.is_crowd = true;
  EXPECT_FALSE(epoch(at(0, 80)).device);
}

TEST_F(OwnSignalTest, AFewWitnessesLatchItIfTheyGoBeforeTheRestHaveShownTheirSignal) {
  run_with_census(8, 12, 4);
  EXPECT_TRUE(run_with_census(100, 0, 0).is_open);
  EXPECT_EQ(signal_.latch(), Latch::kWitnessed);
}

TEST_F(OwnSignalTest, NeighboursWithoutAClockLatchItIfTheyFallSilentUndecided) {
  run_with_census(8, 12, 0, false);
  EXPECT_TRUE(run_with_census(100, 0, 0).is_open);
  EXPECT_EQ(signal_.latch(), Latch::kWitnessed);
}

// Ten witnesses whose datagrams are all lost give the same silence.
TEST_F(OwnSignalTest, OpenAFewWitnessesAmongSilentNeighboursDoNotLatchIt) {
  run_with_census(30, 4, 4);
  testing::expect_failure("is_open", [&] { EXPECT_FALSE(run_with_census(100, 0, 0).is_open); });
}

// In this test and the next, witnesses with little sky send what the deaf neighbours send.
TEST_F(OwnSignalTest, OpenAFewWitnessesAmongDeafNeighboursDoNotLatchIt) {
  run_with_census(30, 12, 4);
  testing::expect_failure("is_open", [&] { EXPECT_FALSE(run_with_census(100, 0, 0).is_open); });
}

TEST_F(OwnSignalTest, OpenDeafNeighboursWithAClockDoNotLatchIt) {
  run_with_census(8, 12, 0);
  testing::expect_failure("is_open", [&] { EXPECT_FALSE(run_with_census(100, 0, 0).is_open); });
}

TEST_F(OwnSignalTest, WitnessesThatTheCensusCouldNotExcludeLatchIt) {
  witnesses_.may_have_had_ten = true;
  epoch(at(0, 80));
  witnesses_ = crowd(12, 0);
  EXPECT_TRUE(run(5, at(0, 80)).is_open);
}

TEST_F(OwnSignalTest, AListOfBeaconsThatForgetsItsWitnessesDoesNotCloseIt) {
  for (const bool is_discovered : {false, true}) {
    restart({}, 0);
    witnesses_ = crowd(10, 0);
    witnesses_.may_have_had_ten = true;
    run(5, at(0, 80));
    witnesses_ = crowd(2, 0);
    witnesses_.is_discovered = is_discovered;
    EXPECT_EQ(run(30, at(0, 80)).is_open, is_discovered);
  }
}

TEST_F(OwnSignalTest, AContradictionOutlastsItsWitnesses) {
  witnesses_ = crowd(30, 20);
  EXPECT_TRUE(epoch(at(150, 100), at(0, 40)).is_displaced);
  witnesses_ = crowd(0, 0);
  const OwnSignal::Hypothesis moved = run(100, at(150, 100));
  EXPECT_TRUE(moved.is_displaced);
  EXPECT_TRUE(holds(moved.device, 0));
}

TEST_F(OwnSignalTest, AJumpIsDisplacedUntilTheSignalComesBackAndLatchedForGood) {
  run(10, at(0, 100));
  const OwnSignal::Hypothesis moved = run(10'000, at(500, 100));
  EXPECT_TRUE(moved.is_displaced);
  EXPECT_TRUE(holds(moved.left, 0));
  // The way back is a jump too, and the place before it is not known to be true.
  const OwnSignal::Hypothesis back = epoch(at(10, 100));
  EXPECT_FALSE(back.is_displaced);
  EXPECT_TRUE(back.is_open);
  EXPECT_FALSE(back.device);
}

TEST_F(OwnSignalTest, OnlyASignalThatHasSteppedAndIsInAPocketCountsTheWrongPeersOfTheWholeCrowd) {
  witnesses_ = crowd(600, 60);
  run(10, at(0, 100));
  EXPECT_EQ(run(5, at(500, 100)).wrong_peers, 0U);
  witnesses_ = crowd(12, 12);
  EXPECT_EQ(epoch(at(500, 100)).wrong_peers, 120U);
  EXPECT_EQ(run(5, at(0, 100), at(0, 40)).wrong_peers, 120U);
  witnesses_ = crowd(600, 130);
  epoch(at(0, 100), at(0, 40));
  witnesses_ = crowd(12, 12);
  EXPECT_EQ(epoch(at(0, 100)).wrong_peers, 0U);
}

TEST_F(OwnSignalTest, ASignalThatIsDrawnOffInStepsHasJumped) {
  run(21, at(0, 440));
  for (const double east_m : {150, 300, 445, 445, 445}) epoch(at(east_m, 440));
  EXPECT_EQ(signal_.latch(), Latch::kMoved);
}

TEST_F(OwnSignalTest, AJumpInHeightIsAJump) {
  for (const auto& [east_m, up_m] : {std::pair(0, 400), {0, -400}, {20, 5000}}) {
    for (const bool restarts : {false, true}) {
      restart({}, 0);
      run(21, at(0, 60));
      if (restarts) restart(signal_.state(), 1);
      for (int s = 0; s < 30; ++s) EXPECT_TRUE(epoch(at(east_m, 60, up_m)).is_open) << up_m << " " << s;
      EXPECT_EQ(signal_.latch(), Latch::kMoved) << up_m;
    }
  }
}

TEST_F(OwnSignalTest, AStepInHeightAndARideInALossAddUpToAJump) {
  for (const double up_m : {0, 190}) {
    restart({}, 0);
    run(21, at(0, 60));
    run(3, std::nullopt);
    EXPECT_EQ(run(5, at(0, 60, up_m)).is_open, up_m > 0);
  }
}

TEST_F(OwnSignalTest, HeightsTooVagueToExcludeAJumpKeepTheOldOneInReach) {
  run(10, at(0, 60));
  Place vague = at(0, 60, 100);
  vague.vertical_m = 350;
  const std::optional<Place> before = epoch(vague).before_jump;
  EXPECT_TRUE(before && vertical_m(before->ecef, at(0, 0).ecef) <= before->vertical_m);
}

TEST_F(OwnSignalTest, ALiftIsNoJump) {
  for (int s = 0; s < 60; ++s) EXPECT_FALSE(epoch(at(0, 60, 10 * s)).is_displaced) << s;
  EXPECT_EQ(signal_.latch(), Latch::kClear);
}

TEST_F(OwnSignalTest, OneStrayPlaceOpensItForThatEpochAlone) {
  const auto level = [](double east_m) { return Place{at(east_m, 0).ecef, 190, 50}; };
  run(5, level(0));
  EXPECT_TRUE(epoch(level(250)).is_open);
  EXPECT_FALSE(epoch(level(0)).is_open);
}

// Such places cannot exclude a jump that is partly one in height. The track then holds the device.
TEST_F(OwnSignalTest, OpenOneStrayPlaceOpensItForThatEpochAloneThoughHeightsAreVague) {
  run(5, at(0, 190));
  EXPECT_TRUE(epoch(at(250, 190)).is_open);
  const OwnSignal::Hypothesis next = epoch(at(0, 190));
  EXPECT_EQ(signal_.latch(), Latch::kClear);
  EXPECT_TRUE(!next.is_open || holds(next.before_jump, 0));
  testing::expect_failure("is_open", [&] { EXPECT_FALSE(next.is_open); });
}

TEST_F(OwnSignalTest, PlacesTooVagueToExcludeAJumpKeepTheOldOneInReach) {
  EXPECT_FALSE(run(10, at(0, 100)).is_open);
  const OwnSignal::Hypothesis moved = epoch(at(100, 300));
  EXPECT_TRUE(moved.is_open);
  EXPECT_TRUE(holds(moved.before_jump, 0));
  EXPECT_FALSE(epoch(at(450, 300)).before_jump);
}

TEST_F(OwnSignalTest, AnEpochWithoutAPlaceRestsOnTheTrackAndAnyRideSince) {
  run(12, at(0, 60));
  for (int lost_s = 1; lost_s <= 3; ++lost_s) {
    const OwnSignal::Hypothesis moved = epoch(std::nullopt);
    EXPECT_TRUE(moved.is_open);
    EXPECT_TRUE(holds(moved.before_jump, 60 + kEnvelope.ride_m_s * lost_s));
    EXPECT_FALSE(holds(moved.before_jump, 1000));
  }
}

TEST_F(OwnSignalTest, AnEpochWithoutAPlaceDoesNotRestOnTheTrackAfterWitnesses) {
  meet_witnesses(0);
  EXPECT_FALSE(epoch(std::nullopt).before_jump);
}

TEST_F(OwnSignalTest, ARideThatTheDopplerShowsIsNoJump) {
  doppler_m_s_ = 50;
  for (int s = 0; s < 20; ++s) {
    assisted_m_ = 50 * s;
    EXPECT_FALSE(epoch(at(assisted_m_, 60)).is_open) << s;
  }
}

TEST_F(OwnSignalTest, AnAbruptStartThatCostsOneWindowHidesNoJump) {
  run(21, at(0, 50));
  epoch(std::nullopt);
  doppler_m_s_ = 30;
  for (int s = 2; s < 10; ++s) epoch(at(30 * s, 50));
  EXPECT_EQ(signal_.latch(), Latch::kClear);
}

TEST_F(OwnSignalTest, AJumpBackAlongARideIsNoRide) {
  for (const bool follows : {false, true}) {
    restart({}, 0);
    follows_ = follows;
    doppler_m_s_ = 42;
    for (int s = 0; s < 30; ++s) {
      assisted_m_ = follows ? 42 * s : 0;
      EXPECT_EQ(epoch(at(42 * s - (s < 25 ? 0 : 450), 50)).is_displaced, s >= 25) << follows << " " << s;
    }
  }
}

// A liar, a ride and wrong assistance can add up to any of these.
TEST_F(OwnSignalTest, ALongLossOfTheSignalMayHideAJumpWhereverTheSignalAndTheAssistanceComeBack) {
  for (const bool follows : {false, true}) {
    for (const double signal_m : {0, 90, 900}) {
      for (const double assisted_m : {0, 330, 900}) {
        restart({}, 0);
        follows_ = follows;
        assisted_m_ = 0;
        witnesses_ = crowd(30, 0);
        run(20, at(0, 60));
        assisted_m_ = assisted_m;
        run(14, std::nullopt);
        for (int s = 0; s < 30; ++s) EXPECT_TRUE(epoch(at(signal_m, 60)).is_open) << signal_m << " " << s;
        restart(signal_.state(), 1);
        EXPECT_TRUE(run(5, at(signal_m, 60)).is_open) << signal_m << " " << assisted_m;
      }
    }
  }
}

TEST_F(OwnSignalTest, OpenARideThatOnlyTheAssistanceShowsIsNoJump) {
  run(20, at(0, 60));
  for (int s = 0; s < 20; ++s) {
    assisted_m_ += 90;
    epoch(std::nullopt);
  }
  testing::expect_failure("is_open", [&] { EXPECT_FALSE(epoch(at(assisted_m_, 60)).is_open); });
}

TEST_F(OwnSignalTest, OnlyAWindowWithMostOfItsSatellitesExcludesARide) {
  for (const bool shows_most : {false, true}) {
    for (const std::optional<Place>& place : {std::optional(at(0, 440)), std::optional<Place>()}) {
      restart({}, 0);
      run(21, at(0, 60));
      shows_most_ = is_glimpsed_ = shows_most;
      run(5, place);
      EXPECT_EQ(run(5, at(0, 60)).is_open, !shows_most) << place.has_value();
    }
  }
}

TEST_F(OwnSignalTest, ALossThatIsTooShortForARideToUndoAJumpHidesNone) {
  follows_ = false;
  for (int losses = 0; losses < 20; ++losses) {
    run(2, std::nullopt);
    EXPECT_FALSE(run(3, at(0, 60)).is_open);
  }
}

TEST_F(OwnSignalTest, VagueSightingsInAVehicleThatSpeedsUpLeaveNoJumpBehind) {
  run(21, at(0, 60));
  for (int s = 1; s <= 6; ++s) {
    assisted_m_ = 4 * s * s;
    epoch(at(assisted_m_, 440));
  }
  EXPECT_FALSE(run(5, at(assisted_m_, 60)).is_open);
}

TEST_F(OwnSignalTest, ARideCannotUndoAJumpUnseen) {
  run(10, at(0, 60));
  for (int s = 0; s < 10; ++s) {
    assisted_m_ += 45;
    epoch(std::nullopt);
  }
  epoch(at(0, 60));
  EXPECT_EQ(signal_.latch(), Latch::kMoved);
}

TEST_F(OwnSignalTest, ARiderWhoLeavesItsCrowdThroughATunnelKeepsAPlaceThatHoldsIt) {
  for (const bool follows : {false, true}) {
    restart({}, 0);
    follows_ = follows;
    assisted_m_ = 0;
    meet_witnesses(0);
    witnesses_ = crowd(0, 0);
    for (int s = 0; s < 40; ++s) {
      assisted_m_ += follows ? 25 : 0;
      epoch(std::nullopt);
    }
    is_strong_ = true;
    // It may be back in a crowd that its list does not show yet.
    const OwnSignal::Hypothesis moved = run(30, at(1000, 40));
    EXPECT_TRUE(moved.is_open && !moved.is_displaced) << follows;
    EXPECT_TRUE(holds(moved.device, 1000)) << follows;
  }
}

TEST_F(OwnSignalTest, ACrowdThatRidesWithAConstantAssistanceLeavesNoPlaceBehind) {
  follows_ = false;
  is_strong_ = true;
  doppler_m_s_ = 25;
  witnesses_ = crowd(12, 12);
  for (int s = 0; s < 40; ++s) {
    const OwnSignal::Hypothesis moved = epoch(at(25 * s, 40), at(25 * s, 35));
    EXPECT_FALSE(!moved.left.empty() || moved.is_displaced) << s;
  }
}

TEST_F(OwnSignalTest, AVagueSightingAfterATunnelLeavesNoPlaceBehindUnlessNoRideReachesIt) {
  const auto leaves_place = [&](int lost_s, double east_m) {
    restart({}, 0);
    run(20, at(0, 440));
    run(lost_s, std::nullopt);
    const OwnSignal::Hypothesis moved = epoch(at(east_m, 440));
    EXPECT_TRUE(moved.is_open);
    return !moved.left.empty();
  };
  EXPECT_FALSE(leaves_place(45, 830));
  EXPECT_TRUE(leaves_place(2, 830));
  EXPECT_TRUE(leaves_place(10, 3000));
}

TEST_F(OwnSignalTest, AVagueSightingAfterAnAbruptStopMakesNoLeapOfTheSharpOnes) {
  follows_ = false;
  witnesses_ = crowd(0, 0);
  doppler_m_s_ = 35;
  for (int s = 0; s <= 30; ++s) epoch(at(35 * s, 50));
  run(3, std::nullopt);
  doppler_m_s_ = 0;
  epoch(at(1050, 440));
  EXPECT_FALSE(run(5, at(1050, 50)).is_open);
}

TEST_F(OwnSignalTest, ADeviceThatIsCarriedWhileItSleepsOrIsOffHasNotLeapt) {
  follows_ = false;
  witnesses_ = crowd(0, 0);
  limit_m_ = 3000;
  run(20, at(0, 50));
  slept_s_ = 900;
  EXPECT_FALSE(epoch(at(2800, 50)).is_open);
  run(5, std::nullopt);
  restart(signal_.state(), 3600);
  assisted_m_ = 800'000;
  EXPECT_FALSE(epoch(at(assisted_m_, 50)).is_open);
  EXPECT_TRUE(epoch(at(assisted_m_, 50)).left.empty());
}

// Clause (b) covers a move of over 1,300 m in a restart of 6 s. A vehicle makes at most 900 m until the find.
TEST_F(OwnSignalTest, AVagueFirstFindAfterARestartHidesNoLeap) {
  limit_m_ = 3000;
  for (const double moved_m : {900.0, 1310.0}) {
    signal_ = {};
    tells_time_ = true;
    run(15, at(0, 180));
    restart(signal_.state(), 6);
    run(2, std::nullopt);
    tells_time_ = false;
    epoch(at(moved_m, 900));
    tells_time_ = true;
    const OwnSignal::Hypothesis moved = run(5, at(moved_m, 180));
    EXPECT_EQ(moved.is_displaced, moved_m > 1000);
    EXPECT_EQ(holds(moved.left, 0), moved_m > 1000);
  }
}

// Eleven that beacons list, with the daemon's rough and constant assistance.
class SharedJumpTest : public OwnSignalTest {
 protected:
  SharedJumpTest() {
    limit_m_ = 3000;
    follows_ = false;
    list_may_lag_ = true;
    meet(10);
    stay(15, 0);
  }
  void meet(DeviceId neighbours) {
    witnesses_ = crowd(neighbours, neighbours);
    witnesses_.present.resize(neighbours);
    std::iota(witnesses_.present.begin(), witnesses_.present.end(), 1);
  }
  // Whether the device then doubts all its peers.
  bool stay(int epochs, double east_m) {
    return run(epochs, at(east_m, 80), at(east_m, 40)).wrong_peers >= witnesses_.neighbours;
  }
};

TEST_F(SharedJumpTest, PeersThatLeapWithTheSignalDoNotVouchForItUntilItIsBack) {
  epoch(at(500, 80));
  EXPECT_GT(horizontal_m(signal_.before_shared_jump(at(500, 80)).value().ecef, at(500, 0).ecef), 500);
  EXPECT_TRUE(stay(100, 500));
  EXPECT_FALSE(signal_.hypothesis(at(500, 80)).is_refused);
  EXPECT_FALSE(stay(10, 0));
}

TEST_F(SharedJumpTest, OutlastsARestartAndEndsOnceThosePeersAreAFifth) {
  stay(10, 500);
  restart(signal_.state(), 600);
  EXPECT_TRUE(stay(10, 500));
  meet(49);
  EXPECT_TRUE(stay(10, 500));
  meet(50);
  EXPECT_FALSE(stay(10, 500));
}

TEST_F(SharedJumpTest, PeersThatStayBehindStillPlaceTheDevice) {
  EXPECT_EQ(run(10, at(500, 80), at(0, 40)).wrong_peers, 0);
  EXPECT_FALSE(signal_.before_shared_jump(at(500, 80)));
  EXPECT_FALSE(stay(10, 0));
}

TEST_F(SharedJumpTest, ASlowSearchAfterARestartExcusesNoRide) {
  restart(signal_.state(), 2);
  run(60, std::nullopt);
  EXPECT_TRUE(stay(10, 910));
}

TEST_F(SharedJumpTest, ARideWhileTheDeviceWasOffIsNoneThoughItsClocksMissedThatTime) {
  restart(signal_.state(), 2);
  behind_s_ = 100;
  EXPECT_FALSE(stay(10, 5000));
}

TEST_F(SharedJumpTest, ATrainsRideThroughATunnelIsNone) {
  run(60, std::nullopt);
  EXPECT_FALSE(stay(10, 1500)) << "from stop to stop";
  doppler_m_s_ = 80;
  epoch(at(1500, 80));
  run(9, std::nullopt);
  EXPECT_EQ(epoch(at(2300, 80), at(2300, 40)).wrong_peers, 0) << "at speed";
}

TEST_F(SharedJumpTest, AnAssistanceThatFollowsExcusesOnlyTheStepThatItMakesToo) {
  follows_ = true;
  limit_m_ = 300;
  stay(3, 0);
  run(3, std::nullopt);
  assisted_m_ = 500;
  run(3, std::nullopt);
  EXPECT_FALSE(stay(10, 500));
  run(6, std::nullopt);
  EXPECT_TRUE(stay(10, 1000));
}

TEST_F(OwnSignalTest, APlaceThatPeersLeftLaterDoesNotHideTheOneBeforeATunnel) {
  witnesses_ = crowd(10, 10);
  run(15, at(0, 80), at(0, 40));
  run(30, std::nullopt);
  is_strong_ = true;
  run(2, at(400, 50), at(400, 40));
  // The strong signal and the peers now step together, and so leave a place that lies beside them.
  const OwnSignal::Hypothesis moved = run(3, at(520, 50), at(520, 40));
  ASSERT_TRUE(holds(moved.left, 400));
  EXPECT_TRUE(holds(moved.left, 0));
}

TEST_F(SharedJumpTest, OpenARideThatStartsAndEndsAtOnceInAShortTunnelIsNone) {
  run(6, std::nullopt);
  const bool doubts_all = stay(10, 400);
  testing::expect_failure("doubts_all", [&] { EXPECT_FALSE(doubts_all); });
}

TEST_F(OwnSignalTest, AloneItRefusesALeapOnlyForAWhileAndDoubtsItUntilTheSignalIsLost) {
  witnesses_ = crowd(0, 0);
  run(20, at(0, 50));
  EXPECT_TRUE(run(kEnvelope.first_inquiry_s, at(500, 50)).is_refused);
  const OwnSignal::Hypothesis later = run(100, at(500, 50));
  EXPECT_TRUE(later.is_open);
  EXPECT_FALSE(later.is_refused);
  run(10, std::nullopt);
  EXPECT_FALSE(epoch(at(500, 50)).is_open);
}

TEST_F(OwnSignalTest, AContradictionDoesNotSilenceALoneDeviceForGood) {
  witnesses_ = crowd(30, 20);
  EXPECT_TRUE(epoch(at(500, 100), at(0, 40)).is_refused);
  witnesses_ = crowd(0, 0);
  EXPECT_FALSE(run(30, at(500, 100)).is_refused);
}

TEST_F(OwnSignalTest, ItRefusesOnlyWhileItsPeersContradictIt) {
  for (const bool follows : {false, true}) {
    restart({}, 0);
    follows_ = follows;
    witnesses_ = crowd(12, 12);
    EXPECT_TRUE(run(30, at(0, 50), at(600, 40)).is_refused);
    witnesses_ = crowd(12, 0);
    witnesses_.deaf = 12;
    const OwnSignal::Hypothesis later = run(kEnvelope.later_inquiry_s, at(0, 50));
    EXPECT_TRUE(later.is_open && later.is_displaced);
    EXPECT_FALSE(later.is_refused);
  }
}

TEST_F(OwnSignalTest, AloneItDoubtsOnlyWhatNoVehicleCouldDo) {
  witnesses_ = crowd(0, 0);
  epoch(at(0, 100));
  run(60, std::nullopt);
  EXPECT_FALSE(epoch(at(2000, 100)).is_open);
  EXPECT_TRUE(epoch(at(2500, 100)).is_displaced);
}

TEST_F(OwnSignalTest, OnlyPeersWhoCanTellThePlacesApartClearAJump) {
  witnesses_ = crowd(30, 20);
  epoch(at(0, 80), at(0, 40));
  EXPECT_TRUE(run(5, at(150, 80), at(150, 300)).is_displaced);
  EXPECT_TRUE(run(2, at(150, 80), at(150, 40)).is_displaced);
  EXPECT_FALSE(epoch(at(150, 80), at(150, 40)).is_displaced);
}

TEST_F(OwnSignalTest, AFewOfACrowdCannotClearAJump) {
  witnesses_ = crowd(30, 4);
  epoch(at(0, 80));
  EXPECT_TRUE(run(20, at(250, 80), at(250, 40)).is_displaced);
}

TEST_F(OwnSignalTest, PeersWhoJumpedTooCannotPrevailAgainstTheAssistance) {
  epoch(at(0, 80));
  for (int i = 0; i < 20; ++i) EXPECT_TRUE(epoch(at(1400, 80), at(1400, 60)).is_displaced);
}

TEST_F(OwnSignalTest, ADeafCrowdDoesNotAcquitASignalThatTheAssistanceContradicts) {
  EXPECT_FALSE(epoch(at(800, 100)).is_open);
  witnesses_.deaf = 30;
  EXPECT_TRUE(epoch(at(800, 100)).is_open);
}

TEST_F(OwnSignalTest, WhileItFindsOutItDoubtsInACrowdAndOutsideTheAssistance) {
  for (const auto& [neighbours, east_m, is_open] :
       {std::tuple(30, 0.0, true), {2, 0.0, false}, {2, 500.0, true}, {0, 500.0, false}}) {
    restart({}, 0);
    witnesses_ = crowd(neighbours, 0);
    is_finding_out_ = true;
    EXPECT_EQ(run(5, at(east_m, 60)).is_open, is_open) << neighbours << " " << east_m;
    is_finding_out_ = false;
    EXPECT_FALSE(epoch(at(east_m, 60)).is_open) << neighbours << " " << east_m;
  }
}

TEST_F(OwnSignalTest, WhileItFindsOutASmallGroupWhoseListMayLagTrustsNoSignalOfItsOwn) {
  list_may_lag_ = true;
  for (const std::size_t neighbours : {0, 1, 9}) {
    restart({}, 0);
    witnesses_ = crowd(neighbours, 0);
    is_finding_out_ = true;
    const OwnSignal::Hypothesis young = run(5, at(0, 60));
    EXPECT_TRUE(young.is_open) << neighbours;
    EXPECT_EQ(young.wrong_peers, neighbours);
    is_finding_out_ = false;
    EXPECT_FALSE(run(30, at(0, 60)).is_open) << neighbours;
  }
}

TEST_F(OwnSignalTest, AloneItAllowsForAJumpOnlyIfItsListMayLag) {
  witnesses_ = crowd(0, 0);
  run(20, at(0, 60));
  run(6, std::nullopt);
  epoch(at(0, 60));
  const Bytes state = signal_.state();
  for (const bool may_lag : {false, true}) {
    restart(state, 1);
    list_may_lag_ = may_lag;
    EXPECT_EQ(run(30, at(0, 60)).is_open, may_lag);
  }
}

TEST_F(OwnSignalTest, AfterAJumpASmallGroupVouchesForItselfOnlyIfItsListCannotLag) {
  for (const bool may_lag : {false, true}) {
    restart({}, 0);
    list_may_lag_ = may_lag;
    witnesses_ = crowd(9, 9);
    EXPECT_EQ(run(20, at(0, 60)).wrong_peers, 0U);
    run(6, std::nullopt);
    EXPECT_EQ(run(30, at(0, 60)).wrong_peers, may_lag ? 9U : 0U);
    witnesses_ = crowd(10, 10);
    EXPECT_EQ(epoch(at(0, 60)).wrong_peers, 0U);
  }
}

TEST_F(OwnSignalTest, AListThatMayLagExcludesNoJumpInThisEpoch) {
  for (const bool may_lag : {false, true}) {
    restart({}, 0);
    list_may_lag_ = may_lag;
    witnesses_ = crowd(3, 3);
    EXPECT_FALSE(run(20, at(0, 100)).is_open);
    EXPECT_EQ(signal_.hypothesis(std::nullopt).is_open, may_lag);
    EXPECT_EQ(holds(signal_.hypothesis(at(100, 300)).before_jump, 0), may_lag);
    // A fix may rest on a place that proves no lock, and so raises no latch.
    run(6, std::nullopt);
    const OwnSignal::Hypothesis moved = signal_.hypothesis(at(0, 2000));
    EXPECT_EQ(moved.is_open && !moved.before_jump, may_lag);
    EXPECT_EQ(moved.wrong_peers, may_lag ? 3U : 0U);
  }
}

TEST_F(OwnSignalTest, PeersWhoMovedWithAStrongSignalNeitherEraseItsOldPlaceNorSpeakForStrangers) {
  witnesses_ = crowd(11, 10);
  run(2, std::nullopt, at(0, 120));
  is_strong_ = true;
  const OwnSignal::Hypothesis moved = run(100, at(150, 30), at(150, 50));
  EXPECT_TRUE(holds(moved.left, 0));
  EXPECT_EQ(moved.wrong_peers, 0U);
  list_is_late_ = true;
  const OwnSignal::Hypothesis met = epoch(at(150, 30));
  EXPECT_EQ(met.wrong_peers, 11U);
  EXPECT_FALSE(met.device);
  EXPECT_EQ(run(10, at(0, 30), at(0, 50)).wrong_peers, 0U);
}

TEST_F(OwnSignalTest, AVagueFirstPlaceDoesNotMakeALeapOfTheSharpOnesAfterIt) {
  for (const double first_m : {-170.0, 170.0}) {
    restart({}, 0);
    epoch(at(first_m, 500));
    EXPECT_FALSE(run(10, at(0, 50)).is_displaced) << first_m;
  }
}

TEST_F(OwnSignalTest, TheVaguePlacesOfANewFindDoNotOutvoteItsFirstSharpOnes) {
  run(7, at(0, 500, 190));
  epoch(at(0, 90));
  run(10, at(0, 90, -30));
  EXPECT_EQ(signal_.latch(), Latch::kClear);
}

TEST_F(OwnSignalTest, ASignalThatIsFirstFoundAfterTenSecondsMayHaveJumpedWhereverItLies) {
  for (const auto& [is_strong, east_m] : {std::pair(true, 0), {false, 250}, {false, 100}}) {
    for (const int unfound_s : {7, 15}) {
      restart({}, 0);
      is_strong_ = is_strong;
      run(unfound_s, std::nullopt);
      EXPECT_EQ(run(5, at(east_m, 80)).is_open, unfound_s > 10) << east_m;
    }
  }
}

TEST_F(OwnSignalTest, OpenALateWeakSignalNearTheAssistanceIsSound) {
  run(15, std::nullopt);
  testing::expect_failure("is_open", [&] { EXPECT_FALSE(run(5, at(100, 80)).is_open); });
}

TEST_F(OwnSignalTest, AJumpOutlastsARestartOfAnyLength) {
  run(10, at(0, 60));
  run(2, at(420, 60));
  restart(signal_.state(), 1e6);
  EXPECT_TRUE(epoch(at(420, 60)).is_open);
}

TEST_F(OwnSignalTest, AnOldCopyShowsAJumpThatItDoesNotHold) {
  run(10, at(0, 60));
  const Bytes copy = signal_.state();
  // The move of 3,000 m is undone but for 500 m by a ride at 100 m/s.
  assisted_m_ = -2500;
  restart(copy, 25);
  EXPECT_TRUE(epoch(at(500, 60)).is_open);
  EXPECT_EQ(signal_.latch(), Latch::kMoved);
}

TEST_F(OwnSignalTest, AStoredTrackShowsAJumpAfterAnyTime) {
  limit_m_ = 40'000;
  for (const auto& [lost_s, moved_m] : {std::pair(1, 2000), {2, 2000}, {0, 26'500}}) {
    restart({}, 0);
    run(20, at(0, 60));
    for (int s = 0; s < lost_s; ++s) epoch(std::nullopt);
    restart(signal_.state(), 253);
    EXPECT_TRUE(run(30, at(moved_m, 60)).is_open) << lost_s;
  }
}

// The disk may have failed long before the kill. A ride since then can undo a jump that is covered.
TEST_F(OwnSignalTest, AfterAKillOnlyAQuickRestartExcludesAJump) {
  for (const double down_s : {2.0, 8.0, 1e5}) {
    restart({}, 0);
    run(20, at(0, 60));
    restart(signal_.state(), down_s);
    run(2, std::nullopt);
    EXPECT_EQ(run(5, at(0, 60)).is_open, down_s > 2) << down_s;
  }
}

// A live stream's oscillator starts again with the process, and a wall clock may resume where it stopped.
TEST_F(OwnSignalTest, TheSignalsTimeShowsATimeDownThatBothClocksHide) {
  for (const int untold_s : {0, 6}) {
    for (const int restarts : {1, 2}) {
      for (const double hidden_s : {0.0, 8.0, 1e5}) {
        restart({}, 0);
        run(20, at(0, 60));
        behind_s_ += hidden_s;
        tells_time_ = false;
        for (int i = 0; i < restarts; ++i) {
          restart(signal_.state(), 1);
          for (int s = 0; s < untold_s; ++s) epoch(at(0, 60));
        }
        tells_time_ = true;
        EXPECT_EQ(epoch(at(0, 60)).is_open, hidden_s > 0) << untold_s << ' ' << restarts << ' ' << hidden_s;
        EXPECT_EQ(run(5, at(0, 60)).is_open, hidden_s > 0);
      }
    }
  }
}

// The time that the clocks show and the time that they hide would each pass for too short a ride.
TEST_F(OwnSignalTest, ATimeDownThatIsHiddenInPartCountsAsAWhole) {
  run(20, at(0, 60));
  restart(signal_.state(), 5);
  behind_s_ = 2;
  tells_time_ = false;
  EXPECT_FALSE(run(6, at(0, 60)).is_open);
  tells_time_ = true;
  EXPECT_TRUE(epoch(at(0, 60)).is_open);
}

TEST_F(OwnSignalTest, ATrackThatOnlyTheAssistanceCanDateExcludesNoJump) {
  for (const int ran_s : {5, 20}) {
    for (const bool counts_on : {true, false}) {
      restart({}, 0);
      tells_time_ = false;
      run(ran_s, at(0, 60));
      restart(signal_.state(), 1);
      if (!counts_on) slept_s_ += std::exchange(now_s_, 0);
      tells_time_ = true;
      EXPECT_EQ(run(5, at(0, 60)).is_open, ran_s > 10 && !counts_on) << ran_s << ' ' << counts_on;
    }
  }
}

TEST_F(OwnSignalTest, QuickRestartsOfTheOscillatorLeaveASignalSound) {
  run(20, at(0, 60));
  for (int i = 0; i < 5; ++i) {
    restart(signal_.state(), 2);
    slept_s_ += std::exchange(now_s_, 0);
    tells_time_ = false;
    run(12, at(0, 60));
    tells_time_ = i % 2 == 0;
    EXPECT_FALSE(run(5, at(0, 60)).is_open) << i;
  }
}

// However the process ended: a later one that could write nothing leaves the same disk.
TEST_F(OwnSignalTest, OpenASignalThatIsInItsPlaceBeforeAndSoonAfterARestartIsSound) {
  is_strong_ = true;
  testing::expect_failure("is_open", [&] {
    for (const double down_s : {5.0, 100.0, 1e5}) {
      run(20, at(0, 60));
      restart(signal_.state(), down_s);
      run(3, std::nullopt);
      EXPECT_FALSE(run(5, at(0, 60)).is_open) << down_s;
    }
  });
}

// A longer jump and a ride back give the same inputs.
TEST_F(OwnSignalTest, ARideDuringARestartOpensItOnceItMeetsACrowd) {
  for (const double down_s : {5.0, 100.0, 1e5}) {
    restart({}, 0);
    run(20, at(assisted_m_, 60));
    restart(signal_.state(), down_s);
    assisted_m_ += 400;
    witnesses_ = crowd(0, 0);
    EXPECT_FALSE(run(5, at(assisted_m_, 60)).is_open) << down_s;
    witnesses_ = crowd(30, 0);
    EXPECT_TRUE(epoch(at(assisted_m_, 60)).is_open) << down_s;
  }
}

TEST_F(OwnSignalTest, OpenASoundDeviceIsSoundAfterARestartThoughItHasRidden) {
  is_strong_ = true;
  testing::expect_failure("is_open", [&] {
    for (const double down_s : {5.0, 100.0, 1e5}) {
      run(20, at(assisted_m_, 60));
      restart(signal_.state(), down_s);
      assisted_m_ += 400;
      run(3, std::nullopt);
      EXPECT_FALSE(run(5, at(assisted_m_, 60)).is_open) << down_s;
    }
  });
}

// As commit 1bf3a5d wrote it: a clear or a raised latch, and a track of 21 places at 0.
TEST_F(OwnSignalTest, TheStateOfTheLastReleaseStillCounts) {
  for (const bool is_latched : {false, true}) {
    Bytes state;
    state.reserve(128);
    ByteWriter out(state);
    out.put<std::uint8_t>(1);
    out.put<std::uint8_t>(is_latched ? 1 : 0);
    out.put(30.0F);
    out.put(now_s_);
    out.put(now_s_);
    const Vec3 home = at(0, 0).ecef;
    for (const double axis_m : home) out.put(axis_m);
    out.put<std::uint8_t>(21);
    for (const double axis_m : home) {
      out.put(axis_m);
      out.put(0.0F);
    }
    out.put(60.0F);
    out.put(0.0F);
    restart(state, 1);
    EXPECT_EQ(epoch(at(0, 60)).is_open, is_latched);
    restart(state, 1);
    EXPECT_TRUE(epoch(at(2000, 60)).is_displaced);
  }
}

TEST_F(OwnSignalTest, AStateThatIsCutShortIsNoPlace) {
  run(10, at(0, 60));
  const Bytes state = signal_.state();
  for (std::size_t size = 0; size < state.size(); ++size) {
    restart({state.begin(), state.begin() + static_cast<std::ptrdiff_t>(size)}, 1);
    EXPECT_TRUE(epoch(at(150, 60)).left.empty()) << size;
  }
}

}  // namespace
}  // namespace canopy::integrity
