#include "pool/survey_check.h"

#include <gmock/gmock.h>

#include <random>

#include "relative_nav/bound/site.h"

namespace canopy::pool {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

// Twelve receivers whose signals place them to 3 m.
class SurveyCheck : public ::testing::Test {
 protected:
  SurveyCheck() {
    std::mt19937 random(seed);
    std::normal_distribution<double> noise_m(0, 3);
    for (DeviceId id = 1; id <= 12; ++id) {
      const double turn = 2.4 * id;
      const Vec2 place_m = 10.0 * id * Vec2(std::cos(turn), std::sin(turn));
      offsets_m[id] = {place_m.x(), place_m.y(), 0};
      places[id] = {place_m + Vec2(500 + noise_m(random), noise_m(random)), 7, 3};
    }
  }

  void survey(bool has_offsets) {
    for (const auto& [id, offset_m] : offsets_m) {
      Receiver& receiver = trial.receivers.emplace_back();
      receiver.id = id;
      receiver.truth_is_surveyed = has_offsets;
      if (has_offsets) trial.site.offsets_m[id] = offset_m;
      for (const auto& [other, other_m] : offsets_m) {
        if (other < id) trial.distances.add(id, other, (offset_m - other_m).norm());
      }
    }
  }
  std::vector<std::string> slips(bool has_offsets = true) {
    survey(has_offsets);
    return remove_slips(trial, places);
  }
  // Of a device that weighs all alike, and whose layout is the survey.
  relative_nav::GeometryError bound_of(DeviceId self) const {
    std::vector<relative_nav::Share> shares;
    shares.reserve(offsets_m.size());
    for (const auto& [id, offset_m] : offsets_m) shares.push_back({id, 1.0 / 12});
    return relative_nav::narrow_by_site({}, trial.site, self, shares, {}, [&](DeviceId peer) {
      relative_nav::Relative relative;
      relative.offset_m = offsets_m.at(peer) - offsets_m.at(self);
      return relative;
    });
  }

  unsigned seed = 1;
  std::map<DeviceId, Vec3> offsets_m;
  SignalPlaces places;
  Trial trial;
};

TEST_F(SurveyCheck, LeavesASoundSurveyAlone) {
  EXPECT_THAT(slips(), IsEmpty());
  EXPECT_EQ(trial.site.offsets_m.size(), 12);
}

TEST_F(SurveyCheck, NamesTwoOffsetsThatWereExchanged) {
  std::swap(offsets_m[3], offsets_m[4]);
  EXPECT_THAT(slips(), ElementsAre(HasSubstr("receiver 3's"), HasSubstr("receiver 4's")));
  EXPECT_FALSE(trial.distances.includes(3));
  EXPECT_TRUE(trial.receivers[2].truth_is_void);
  EXPECT_FALSE(trial.receivers[4].truth_is_void);
  EXPECT_THAT(remove_slips(trial, places), IsEmpty());
}

TEST_F(SurveyCheck, NamesAnAntennaThatWasElsewhereForAPartOfTheTrial) {
  places[5].stray = {60, 10};
  places[6].stray = {40, 10};
  EXPECT_THAT(slips(), ElementsAre(HasSubstr("receiver 5's signal comes from 60 m away for a part")));
  EXPECT_FALSE(trial.distances.includes(5));
  EXPECT_THAT(remove_slips(trial, places), IsEmpty());
}

TEST_F(SurveyCheck, TakesStraightDistancesInATowerWhoseHeightsOnlyTheSignalsGive) {
  for (auto& [id, offset_m] : offsets_m) {
    offset_m.z() = 25.0 * (5 * id % 12);
    places[id].height = {offset_m.z() + (id % 2 == 0 ? 20 : -20), 20};
  }
  EXPECT_THAT(slips(false), IsEmpty());
}

TEST_F(SurveyCheck, NamesFeetOnALevelSiteWhoseHeightsOnlyTheSignalsGive) {
  for (auto& [id, offset_m] : offsets_m) {
    offset_m *= 3.28;
    places[id].height = {id % 2 == 0 ? 20.0 : -20.0, 20};
  }
  EXPECT_THAT(slips(false), ElementsAre(HasSubstr("not feet")));
}

TEST(SignalPlace, VouchesForNoAntennaThatGoesUnseenForFiveSeconds) {
  const std::vector<Epoch> steady{10, 11, 12, 17, 18};
  EXPECT_FALSE(goes_unseen(steady, 23));
  EXPECT_TRUE(goes_unseen(steady, 24));
  EXPECT_TRUE(goes_unseen(std::vector<Epoch>{10, 11, 12, 18, 19}, 20));
}

TEST_F(SurveyCheck, NamesAWrongSign) {
  offsets_m[2].y() *= -1;
  EXPECT_THAT(slips(), ElementsAre(HasSubstr("receiver 2's")));
}

TEST_F(SurveyCheck, NamesExchangedReceiversByTheirDistancesAlone) {
  std::swap(offsets_m[7], offsets_m[8]);
  EXPECT_THAT(slips(false),
              ::testing::UnorderedElementsAre(HasSubstr("receiver 7's"), HasSubstr("receiver 8's")));
}

TEST_F(SurveyCheck, TakesOutOneWrongDistanceAndKeepsItsReceivers) {
  trial.distances.add(5, 9, 400);
  EXPECT_THAT(slips(false), ElementsAre(HasSubstr("receivers 5 and 9 are 400 m apart")));
  EXPECT_FALSE(trial.distances.between(5, 9));
  EXPECT_TRUE(trial.distances.includes(5));
}

class HeightCheck : public SurveyCheck {
 protected:
  // The receivers stand 8 m above one another, and `surveyed` gives what was written for each height.
  std::vector<std::string> slips_of(const std::function<double(DeviceId, double)>& surveyed) {
    survey(true);
    SignalHeights heights;
    for (Receiver& receiver : trial.receivers) {
      const double up_m = 8.0 * receiver.id - 48;
      receiver.up_m = surveyed(receiver.id, up_m);
      heights[receiver.id] = {120 + up_m + (receiver.id % 2 == 0 ? 6 : -6), 6};
    }
    return remove_wrong_heights(trial, heights);
  }
};

TEST_F(HeightCheck, LeavesSoundHeightsAlone) {
  EXPECT_THAT(slips_of([](DeviceId, double up_m) { return up_m; }), IsEmpty());
}

TEST_F(HeightCheck, ASlipThatPassesIsWithinTheDoubtThatItLeaves) {
  EXPECT_THAT(slips_of([](DeviceId id, double up_m) { return id == 2 ? up_m + 25 : up_m; }), IsEmpty());
  EXPECT_GT(trial.site.height_doubts_m.at(2), 25);
  remove_wrong_heights(trial, {});
  EXPECT_EQ(trial.site.height_doubts_m.at(2), trial.receivers[1].settings.position_limit_m);
}

TEST_F(HeightCheck, NamesAWrongSign) {
  EXPECT_THAT(slips_of([](DeviceId id, double up_m) { return id == 2 ? -up_m : up_m; }),
              ElementsAre(::testing::ContainsRegex("receiver 2's .* below")));
  EXPECT_FALSE(trial.distances.includes(2));
  EXPECT_FALSE(trial.receivers[1].up_m);
}

TEST_F(HeightCheck, KnowsASurveyThatCountsDown) {
  EXPECT_THAT(slips_of([](DeviceId, double up_m) { return -up_m; }), ElementsAre(HasSubstr("upside down")));
  EXPECT_TRUE(trial.distances.empty());
}

TEST_F(SurveyCheck, ASlipThatIsTooSmallToNameIsWithinTheBound) {
  offsets_m[2].x() += 12;
  for (const bool has_offsets : {false, true}) {
    trial = {};
    ASSERT_THAT(slips(has_offsets), IsEmpty());
    note_checks(trial, places);
    const relative_nav::GeometryError error = bound_of(2);
    EXPECT_GT(error.ambiguity_m + std::sqrt(error.overbound_m2(0, 0)), 12) << has_offsets;
    EXPECT_LT(bound_of(3).ambiguity_m, 10);
  }
}

// Its own ranges place it among peers whose layout the survey has bent.
TEST_F(SurveyCheck, AReceiverWithOnlyASensorLogAllowsForItsPeersSlips) {
  offsets_m[2].x() += 12;
  survey(false);
  trial.distances.remove(1);
  trial.receivers[0].is_start_checked = true;
  ASSERT_THAT(remove_slips(trial, places), IsEmpty());
  note_checks(trial, places);
  const relative_nav::GeometryError error = bound_of(1);
  EXPECT_GT(error.ambiguity_m + std::sqrt(error.overbound_m2(0, 0)), 12);
}

TEST_F(SurveyCheck, PeersWithOnlySensorLogsDoNotHideAReceiversOwnSlip) {
  offsets_m[2].x() += 12;
  survey(false);
  for (DeviceId id = 5; id <= 12; ++id) {
    trial.distances.remove(id);
    trial.receivers[id - 1].is_start_checked = true;
  }
  for (auto& [id, place] : places) place.position_m = offsets_m[id].head<2>() - Vec2(id == 2 ? 12 : 0, 0);
  note_checks(trial, places);
  EXPECT_GE(bound_of(2).ambiguity_m, 11);
}

TEST_F(SurveyCheck, ThePeersErrorsOfPlaceAverageOutOfASoundSurveysBound) {
  for (auto& [id, place] : places)
    place.position_m = offsets_m[id].head<2>() + Vec2(id == 1 ? 0 : id % 2 == 0 ? 6 : -6, 0);
  survey(false);
  note_checks(trial, places);
  EXPECT_LT(bound_of(1).ambiguity_m, 1);
}

TEST_F(SurveyCheck, APlaceOrStartThatNoSignalHasCheckedMayBeAnywhereWithinTheRoughLimit) {
  places.erase(2);
  places.erase(3);
  places.erase(4);
  survey(true);
  for (const DeviceId id : {3, 4}) trial.distances.remove(id);
  trial.receivers[3].is_start_checked = true;
  note_checks(trial, places);
  const double limit_m = trial.receivers[1].settings.position_limit_m;
  for (const DeviceId id : {2, 3}) EXPECT_GE(bound_of(id).ambiguity_m, limit_m) << id;
  for (const DeviceId id : {1, 4}) EXPECT_LT(bound_of(id).ambiguity_m, 60) << id;
}

TEST_F(SurveyCheck, KnowsFeet) {
  for (auto& [id, offset_m] : offsets_m) offset_m /= 0.3048;
  EXPECT_THAT(slips(false), ElementsAre(HasSubstr("not feet")));
  EXPECT_TRUE(trial.distances.empty());
}

TEST_F(SurveyCheck, AMirroredSurveyStillPoolsButCannotScore) {
  for (auto& [id, offset_m] : offsets_m) std::swap(offset_m.x(), offset_m.y());
  EXPECT_THAT(slips(), ElementsAre(HasSubstr("turned or mirrored")));
  EXPECT_EQ(trial.site.offsets_m.size(), 12);
  EXPECT_TRUE(trial.receivers[0].truth_is_void);
}

}  // namespace
}  // namespace canopy::pool
