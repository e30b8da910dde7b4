// Which statement a device uses, and what it makes of it.
#include <gtest/gtest.h>

#include "gnss/atmosphere.h"
#include "positioning/all_clear.h"
#include "support/cluster.h"
#include "surveyed/signer.h"

namespace canopy::device {
namespace {

class Statements : public testing::Test {
 protected:
  Statements() {
    link::start_sodium();
    assistance.position = calm.place = gnss::to_geodetic(reference.ecef);
    assistance.position_limit_m = 300;
    calm.radius_m = 50'000;
    calm.is_clear = true;
    calm.plane = gnss::model_plane(model, calm.place, {kEpoch, 0});
    calm.sigma = {1, 0.05, 0.05};
  }

  void hold(const bulletin::AllClear& statement, Epoch measured_in) {
    const link::SigningKey key{9, link::Role::kAllClear, {{0, link::identity_of({}, 0)}}};
    held.push_back(std::make_shared<const bulletin::Item>(
        bulletin::split_items(surveyed::sign_statement(statement, measured_in, key)).front()));
  }
  std::optional<integrity::MeasuredIonosphere> used() const {
    return ionosphere_by(held, reference, assistance, model);
  }
  std::optional<integrity::MeasuredIonosphere> at_age(int age_s) {
    held.clear();
    hold(calm, kEpoch - age_s);
    return used();
  }

  Reference reference = some_reference();
  hal::Assistance assistance;
  gnss::Klobuchar model{{3e-8}, {400'000}};
  bulletin::AllClear calm;
  std::vector<std::shared_ptr<const bulletin::Item>> held;
};

TEST_F(Statements, WidenByTheFastestRiseUntilTheyExpire) {
  EXPECT_LT(at_age(1).value().plane.norm(), 0.01);
  for (const int age_s : {1, 12, 29}) {
    const Vec3 bias = at_age(age_s).value().bias;
    EXPECT_GE(bias[0], 100.0 * age_s / 600);
    EXPECT_NEAR(bias[1], 10.0 * (age_s + 1) / 600, 1e-6);
  }
  EXPECT_FALSE(at_age(31));
  EXPECT_FALSE(at_age(86'400));
  EXPECT_FALSE(at_age(-1));
}

TEST_F(Statements, HoldOnlyWhereNeitherAFalseSignalNorWrongAssistanceCanHavePutTheDevice) {
  hold(calm, kEpoch - 2);
  const auto east = [&](double metres) { return some_reference().moved({metres, 0, 0}); };
  assistance.position = gnss::to_geodetic(east(39'000).ecef);
  EXPECT_TRUE(used());
  assistance.position = gnss::to_geodetic(east(41'000).ecef);
  EXPECT_FALSE(used());
  assistance.position = calm.place;
  reference = east(51'000);
  EXPECT_FALSE(used());
}

TEST_F(Statements, AWarningComesBeforeAnotherReceiversNewerAllClear) {
  bulletin::AllClear warning = calm;
  warning.is_clear = false;
  warning.sigma *= 100;
  hold(calm, kEpoch - 1);
  hold(warning, kEpoch - 20);
  EXPECT_FALSE(used().value().is_clear);
}

TEST_F(Statements, AWarningThatHasExpiredKeepsOtherReceiversAllClearsOutForTenMinutes) {
  bulletin::AllClear warning = calm;
  warning.is_clear = false;
  for (const int age_s : {31, 590, 610}) {
    held.clear();
    hold(calm, kEpoch - 1);
    hold(warning, kEpoch - age_s);
    EXPECT_EQ(used().has_value(), age_s > 600) << age_s;
  }
}

TEST_F(Statements, AVagueAllClearIsNotUsed) {
  calm.sigma[2] = 0.5;
  EXPECT_FALSE(at_age(1));
}

TEST_F(Statements, CorrectADeviceWhoseFileHasOtherTerms) {
  model = {};
  ASSERT_GT(calm.plane[0], 8);
  EXPECT_NEAR(at_age(1).value().plane[0], calm.plane[0] - 1.5, 0.01);
}

TEST_F(Statements, AreRefusedIfCutShortOrIncredible) {
  const Bytes content = encode(calm);
  EXPECT_TRUE(bulletin::decode_all_clear(content));
  EXPECT_FALSE(bulletin::decode_all_clear(ByteView(content).first(content.size() - 1)));
  for (const double sigma : {0.0, -1.0, 1e30, std::nan("")}) {
    calm.sigma[0] = sigma;
    EXPECT_FALSE(bulletin::decode_all_clear(encode(calm))) << sigma;
  }
}

// The ranges have no error but the storm's, and state almost none, so nothing else widens the levels.
TEST(MeasuredIonosphere, TheLevelsJustHoldAStormThatHasRisenSinceTheAllClear) {
  for (const Vec3& storm : {Vec3(5, 0.5, 0.5), Vec3(-5, 0.5, -0.5)}) {
    std::vector<integrity::Pseudorange> ranges;
    for (const Satellite& satellite : some_sky(12)) {
      ranges.push_back({.direction = satellite.direction,
                        .advance_m = -gnss::plane_gradient(satellite.direction).dot(storm),
                        .own_m2 = {1e-4, 1e-4},
                        .shared_m2 = {}});
    }
    const auto level_about_truth = [&](const integrity::MeasuredIonosphere& measured) {
      integrity::SeparationInput question;
      question.earlier.ionosphere = measured;
      return integrity::separate(ranges, question).levels;
    };
    const Vec3 sharp = Vec3::Constant(1e-3);
    EXPECT_LT(level_about_truth({storm, sharp, Vec3::Zero(), 0, true}).horizontal.metres, 1);
    const Vec3 error_m = integrity::best_fit(ranges, 0).state.head<3>();
    const integrity::ProtectionLevels biased = level_about_truth({storm, sharp, storm.cwiseAbs(), 0, true});
    EXPECT_GT(biased.horizontal.metres, error_m.head<2>().norm());
    EXPECT_LT(biased.horizontal.metres, 2 * error_m.head<2>().norm());
    EXPECT_GT(biased.vertical.metres, std::abs(error_m.z()));
  }
}

}  // namespace
}  // namespace canopy::device
