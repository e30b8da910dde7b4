#include <gtest/gtest.h>

#include <numeric>

#include "gnss/geodesy.h"
#include "integrity/own_signal.h"
#include "integrity/ride.h"

namespace canopy::integrity {
namespace {

// Neighbours 1 to `listed`, of whom the first `heard` send a message in each epoch and the first `strong`
// have signal.
Witnesses run_census(Census& census, int epochs, DeviceId listed, DeviceId heard, DeviceId strong,
                     double kbit_s = 300) {
  std::vector<DeviceId> ids(listed);
  std::iota(ids.begin(), ids.end(), 1);
  Witnesses witnesses;
  for (int epoch = 0; epoch < epochs; ++epoch) {
    census.list(ids);
    for (DeviceId id = 1; id <= heard; ++id) {
      census.hear(id, false);
      census.measure(id, id <= strong ? 30 : 0, 2);
    }
    witnesses = census.count(kbit_s, false);
  }
  return witnesses;
}

TEST(Census, DeafNeighboursAreFoundOutWithinTheFirstInquiry) {
  Census census;
  EXPECT_TRUE(run_census(census, 10, 33, 33, 3).can_object());
  EXPECT_FALSE(run_census(census, kEnvelope.first_inquiry_s - 12, 33, 33, 3).can_object());
}

TEST(Census, TenWitnessesCanAlwaysObjectAndAreMissedWithinTheLaterInquiry) {
  Census census;
  EXPECT_TRUE(run_census(census, 100, 33, 33, 10).can_object());
  EXPECT_FALSE(run_census(census, kEnvelope.later_inquiry_s, 33, 0, 0).can_object());
}

TEST(Census, TheFirstVoicesAfterASilenceStandForAll) {
  Census census;
  EXPECT_FALSE(run_census(census, 30, 20, 0, 0).can_object());
  EXPECT_TRUE(run_census(census, 1, 20, 2, 2).can_object());
}

TEST(Census, AGreetingEndsASilenceButEndlessGreetingsDoNotKeepTheInquiryOpen) {
  Census census;
  run_census(census, 30, 20, 0, 0);
  for (int epoch = 0; epoch < 30; ++epoch) {
    census.hear_greeting();
    EXPECT_EQ(run_census(census, 1, 20, 0, 0).can_object(), epoch < kEnvelope.later_inquiry_s) << epoch;
  }
}

TEST(Census, NeighboursWithoutAClockAreNotTakenForDeaf) {
  Census census;
  EXPECT_FALSE(run_census(census, 30, 20, 20, 0).can_object());
  for (DeviceId id = 1; id <= 10; ++id) census.lacks_clock(id);
  EXPECT_TRUE(run_census(census, 1, 20, 20, 0).can_object());
  EXPECT_FALSE(run_census(census, 1, 20, 20, 0).can_object());
}

TEST(Census, NeitherASmallGroupNorASlowLinkCanObject) {
  Census small;
  EXPECT_FALSE(run_census(small, 1, 9, 9, 9).can_object());
  EXPECT_TRUE(small.count(300, true).can_object());
  Census slow;
  EXPECT_FALSE(run_census(slow, 20, 30, 2, 2, 12).can_object());
}

class OwnSignalTest : public testing::Test {
 protected:
  static SignalPosition at(double east_m, double level_m, double speed_m_s = 0) {
    const gnss::Geodetic origin{47.6, -122.3, 20};
    return {gnss::to_ecef(origin) + gnss::enu_from_ecef(origin).row(0).transpose() * east_m, level_m,
            speed_m_s};
  }
  static Witnesses crowd(std::size_t neighbours, double known) {
    return {neighbours, most_wrong_peers(neighbours, neighbours), neighbours >= 10, known, 0, 0, 5.5};
  }

  OwnDoubt epoch(const SignalPosition& own, const std::optional<SignalPosition>& by_peers = std::nullopt,
                 double elapsed_s = 1) {
    signal_.advance(elapsed_s, Vec2::Zero(), witnesses_);
    signal_.observe(own, witnesses_);
    if (by_peers) signal_.compare(*by_peers, at(0, 300));
    return signal_.doubt(witnesses_, at(0, 300));
  }

  OwnSignal signal_;
  Witnesses witnesses_ = crowd(30, 0);
};

TEST_F(OwnSignalTest, ALateSignalAmongWitnessesStaysInDoubtAfterTheyHaveGone) {
  witnesses_ = crowd(30, 20);
  for (int s = 0; s < 20; ++s) signal_.advance(1, Vec2::Zero(), witnesses_);
  epoch(at(0, 200));
  witnesses_ = crowd(30, 0);
  for (int s = 0; s < 20; ++s) EXPECT_TRUE(epoch(at(0, 200)).is_open);
  EXPECT_FALSE(epoch(at(0, 200), at(0, 50)).is_open);
}

TEST_F(OwnSignalTest, ThePeersWordDoesNotOutlastALossOfTheSignal) {
  witnesses_ = crowd(30, 20);
  epoch(at(0, 100), at(0, 50));
  EXPECT_LE(epoch(at(0, 100)).offset_level_m, 51);
  EXPECT_EQ(epoch(at(0, 100), std::nullopt, 6).offset_level_m, kUnbounded);
}

TEST_F(OwnSignalTest, AJumpStaysInDoubtUntilTheSignalComesBack) {
  EXPECT_FALSE(epoch(at(0, 100), at(0, 40)).is_open);
  for (int i = 0; i < 10'000; ++i) epoch(at(500, 100));
  EXPECT_NEAR(epoch(at(500, 100)).offset_m, 500, 1);
  EXPECT_FALSE(epoch(at(10, 100)).is_open);
}

TEST_F(OwnSignalTest, AVehicleThatDopplerShowsIsNoJump) {
  epoch(at(0, 100));
  EXPECT_FALSE(epoch(at(200, 100, 50), std::nullopt, 4).is_open);
}

TEST_F(OwnSignalTest, AloneItDoubtsOnlyWhatNoVehicleCouldDo) {
  witnesses_ = crowd(0, 0);
  epoch(at(0, 100));
  EXPECT_FALSE(epoch(at(2000, 100), std::nullopt, 60).is_open);
  EXPECT_TRUE(epoch(at(2500, 100)).is_displaced);
}

TEST_F(OwnSignalTest, AContradictionOutlastsItsWitnesses) {
  witnesses_ = crowd(30, 20);
  EXPECT_TRUE(epoch(at(150, 100), at(0, 40)).is_displaced);
  witnesses_ = crowd(0, 0);
  EXPECT_NEAR(epoch(at(150, 100)).offset_m, 150, 1);
}

TEST_F(OwnSignalTest, OnlyPeersWhoCanTellThePlacesApartClearAJump) {
  witnesses_ = crowd(30, 20);
  epoch(at(0, 80), at(0, 40));
  EXPECT_TRUE(epoch(at(150, 80), at(150, 300)).is_displaced);
  EXPECT_TRUE(epoch(at(150, 80), at(150, 40)).is_displaced);
  epoch(at(150, 80), at(150, 40));
  EXPECT_FALSE(epoch(at(150, 80), at(150, 40)).is_displaced);
}

TEST_F(OwnSignalTest, ADeafCrowdDoesNotAcquitASignalThatTheAssistanceContradicts) {
  EXPECT_FALSE(epoch(at(800, 100)).is_open);
  witnesses_.deaf = 30;
  EXPECT_TRUE(epoch(at(800, 100)).is_open);
}

TEST_F(OwnSignalTest, AStrongSignalThatAppearsLateInACrowdNeedsThePeersWord) {
  for (int i = 0; i < 15; ++i) signal_.advance(1, Vec2::Zero(), witnesses_);
  SignalPosition own = at(0, 80);
  own.is_strong = true;
  EXPECT_TRUE(epoch(own).is_open);
  EXPECT_FALSE(epoch(own, at(0, 40)).is_open);
}

TEST_F(OwnSignalTest, PeersWhoJumpedTooCannotPrevailAgainstTheAssistance) {
  epoch(at(0, 80));
  for (int i = 0; i < 20; ++i) EXPECT_TRUE(epoch(at(1400, 80), at(1400, 60)).is_displaced);
}

TEST_F(OwnSignalTest, AJumpDoesNotVouchForThePlaceBeforeIt) {
  witnesses_ = crowd(30, 20);
  epoch(at(0, 80));
  EXPECT_EQ(epoch(at(150, 80)).offset_level_m, kUnbounded);
}

TEST_F(OwnSignalTest, OfTwoPlacesThatNoPeerBoreOutNeitherIsBelieved) {
  for (const double east_m : {0, 0, 430, 430, 0, 0}) epoch(at(east_m, 80));
  const OwnDoubt doubt = epoch(at(0, 80));
  EXPECT_TRUE(doubt.is_open);
  EXPECT_EQ(doubt.offset_level_m, kUnbounded);
}

TEST_F(OwnSignalTest, OneStrayPlaceLeavesNoDoubt) {
  for (const double east_m : {0, 0, 200}) epoch(at(east_m, 80));
  EXPECT_FALSE(epoch(at(0, 80)).is_open);
}

TEST_F(OwnSignalTest, TheWordOfAFewLapsesInACrowd) {
  epoch(at(0, 80), at(0, 40));
  witnesses_ = crowd(10, 10);
  EXPECT_LT(epoch(at(0, 80), at(0, 40)).offset_level_m, 50);
  witnesses_ = crowd(40, 30);
  EXPECT_EQ(epoch(at(0, 80)).offset_level_m, kUnbounded);
}

TEST(Ride, IsDatedByTheLastBlockThatHeldTheSignal) {
  for (const std::size_t steady : {42, 30, 10, 0}) {
    Prompts satellite{20, false, std::vector<std::complex<float>>(42, 1), std::vector<float>(42, 1)};
    std::fill_n(satellite.values.begin(), steady, std::sqrt(21.0F));
    const double since_s = 1 - 0.02 * static_cast<double>(steady);
    const double unseen_s = unseen_ride_s(std::vector(10, satellite), 0.02);
    EXPECT_GE(unseen_s, since_s);
    EXPECT_TRUE(steady < 42 || unseen_s < 0.2);
  }
}

TEST(Ride, TwoStrongSatellitesAcrossTheWayDoNotHideIt) {
  std::vector satellites(
      10, Prompts{3, false, std::vector<std::complex<float>>(42, 1), std::vector<float>(42, 1)});
  satellites[0].values = satellites[1].values = std::vector<std::complex<float>>(42, 5);
  EXPECT_EQ(unseen_ride_s(satellites, 0.02), 1);
}

// The signal is taken until 0.18 s and from 0.68 s. The ride leaves a tenth of the power from its start on.
TEST(Ride, IsNeverDatedLaterThanItStartedInAWindowWithAGap) {
  const auto unseen_s = [](double start_s) {
    const double before = (std::min(start_s, 0.18) + std::max(start_s - 0.68, 0.0)) / 0.36;
    return unseen_ride_s(std::vector<Power>(25, {0.1 + 0.9 * before, 1, 0.02}), 1, 0.36, 40, 0.46);
  };
  for (int ms = 0; ms <= 860; ms += 10) EXPECT_GE(unseen_s(ms * 1e-3), 1 - ms * 1e-3) << ms;
  EXPECT_LT(unseen_s(0.86), 0.22);
}

TEST(Ride, AFirstWindowsPowerShowsNothing) { EXPECT_EQ(PowerMonitor().usual(), kUnbounded); }

TEST(Ride, HalfOfThePoolsPowerLeavesOverHalfOfTheWindowOpen) {
  EXPECT_LT(unseen_ride_s(std::vector<Power>(25, {1, 1, 0.02}), 1, 0.84, 40), 0.2);
  EXPECT_GT(unseen_ride_s(std::vector<Power>(25, {0.5, 1, 0.02}), 1, 0.84, 40), 0.58);
}

}  // namespace
}  // namespace canopy::integrity
