#include "surveyed/ionosphere.h"

#include <gtest/gtest.h>

#include <random>

#include "gnss/atmosphere.h"

namespace canopy::surveyed {
namespace {

// The receiver's clock adds 70 m to each. No delay falls more than 3 m below the model's.
std::vector<Excess> under(const Vec3& plane, int count = 27, unsigned seed = 1) {
  std::mt19937_64 random(seed);
  std::vector<Excess> excesses;
  for (int i = 0; i < count; ++i) {
    const double elevation = (8 + 75 * square(static_cast<double>(i) / count)) * kRadPerDeg;
    const Vec3 direction(std::sin(2.4 * i) * std::cos(elevation), std::cos(2.4 * i) * std::cos(elevation),
                         std::sin(elevation));
    const Vec3 gradient = gnss::plane_gradient(direction);
    excesses.push_back(
        {gnss::kSystems[i % 3], direction,
         70 + std::max(gradient.dot(plane), -3 * gradient[0]) + std::normal_distribution<>()(random)});
  }
  return excesses;
}

bool holds(const bulletin::AllClear& statement, const Vec3& plane) {
  return ((statement.plane - plane).array().abs() <= (statement.bias + 4 * statement.sigma).array()).all();
}

std::string kind_of(const std::optional<bulletin::AllClear>& statement) {
  if (!statement) return "nothing";
  return statement->is_clear ? "all-clear" : "warning";
}

TEST(SurveyedReceiver, GivesASharpAllClearUnderACalmSky) {
  const Vec3 plane(2, 0.1, -0.2);
  const bulletin::AllClear statement = fit_ionosphere(under(plane), true).value();
  EXPECT_TRUE(statement.is_clear);
  EXPECT_TRUE(holds(statement, plane));
  EXPECT_LT(statement.sigma[1] + statement.bias[1], 0.15);
  EXPECT_EQ(statement.bend_m_deg, 0);
}

TEST(SurveyedReceiver, WarnsOfAHighLevelOrASteepSlopeAndMeasuresIt) {
  for (const Vec3& plane : {Vec3(30, 0, 0), Vec3(12, 1.1, 0), Vec3(45, -2, 3)}) {
    const bulletin::AllClear statement = fit_ionosphere(under(plane), true).value();
    EXPECT_FALSE(statement.is_clear);
    EXPECT_TRUE(holds(statement, plane));
  }
}

TEST(SurveyedReceiver, StatesTheBendOfAStormOverHalfOfTheSky) {
  const bulletin::AllClear statement = fit_ionosphere(under({0, 5, 0}), true).value();
  EXPECT_FALSE(statement.is_clear);
  EXPECT_GT(statement.bend_m_deg, 0.5);
}

TEST(SurveyedReceiver, TwoReflectionsOfAnySizeCannotHideASlope) {
  const Vec3 plane(8, 0, -0.6);
  for (const double excess_m : {2, 4, 7, 12, 25, 100}) {
    std::vector<Excess> excesses = under(plane);
    // The two lowest pilots in the north, whose delays show the slope best.
    excesses[5].metres += excess_m;
    excesses[8].metres += excess_m;
    const auto statement = fit_ionosphere(excesses, true);
    // Those that stand out may as well be a storm's edge.
    EXPECT_EQ(kind_of(statement), excess_m < 10 ? "all-clear" : "nothing") << excess_m;
    EXPECT_TRUE(!statement || holds(*statement, plane)) << excess_m;
  }
}

TEST(SurveyedReceiver, StatesNoCalmPlaneWhenAStormsEdgeHasReachedOnlyTwoSatellites) {
  std::vector<Excess> excesses = under(Vec3::Zero());
  excesses[5].metres += 25;
  excesses[8].metres += 25;
  EXPECT_FALSE(fit_ionosphere(excesses, true));
}

TEST(SurveyedReceiver, GivesNoAllClearWithoutAllSatellitesAndNoStatementFromTooFew) {
  EXPECT_FALSE(fit_ionosphere(under(Vec3::Zero()), false));
  EXPECT_FALSE(fit_ionosphere(under({30, 0, 0}), false).value().is_clear);
  EXPECT_FALSE(fit_ionosphere(under(Vec3::Zero(), 5), true));
}

constexpr double kUsualLevelM = 5;

std::optional<bulletin::AllClear> surveyed_off(const Vec3& wrong_m, const Vec3& plane, unsigned seed = 1) {
  std::vector<Excess> excesses = under(plane, 27, seed);
  for (Excess& excess : excesses) excess.metres += excess.direction.dot(wrong_m);
  const std::optional<bulletin::AllClear> fitted = fit_ionosphere(excesses, true);
  return fitted ? std::optional(for_any_survey(*fitted, excesses, kUsualLevelM)) : std::nullopt;
}

TEST(SurveyedReceiver, AnAllClearDoesNotDependOnTheSurveyedHeight) {
  const bulletin::AllClear right = surveyed_off(Vec3::Zero(), Vec3::Zero()).value();
  for (const double wrong_m : {-15, -10, 10, 15}) {
    const bulletin::AllClear wrong = surveyed_off({0, 0, wrong_m}, Vec3::Zero()).value();
    EXPECT_TRUE(wrong.is_clear);
    EXPECT_LT((wrong.plane - right.plane).norm(), 1e-6) << wrong_m;
  }
}

TEST(SurveyedReceiver, EveryAllClearHoldsWhateverTheSurveyAndTheLevelThatHidesIt) {
  std::mt19937_64 random(1);
  std::uniform_real_distribution<> either_way(-1, 1);
  int clear = 0;
  for (unsigned seed = 0; seed < 1000; ++seed) {
    const Vec3 wrong_m{8 * either_way(random), 8 * either_way(random), 40 * either_way(random)};
    const Vec3 plane(9 + 9 * either_way(random), 0, 0);
    const std::optional<bulletin::AllClear> statement = surveyed_off(wrong_m, plane, seed);
    if (kind_of(statement) != "all-clear") continue;
    ++clear;
    ASSERT_TRUE(holds(*statement, plane)) << wrong_m.transpose();
  }
  EXPECT_GT(clear, 50);
}

TEST(SurveyedReceiver, WarnsOfALevelThatIsNotUsual) {
  EXPECT_FALSE(
      for_any_survey(fit_ionosphere(under({10, 0, 0}), true).value(), under({10, 0, 0}), 2).is_clear);
}

TEST(SurveyedReceiver, SignsNothingFromAPlaceThatIsSurveyedWrongly) {
  for (const Vec3& wrong_m : {Vec3(20, 0, 0), Vec3(0, 0, 30), Vec3(9, 0, 0), Vec3(0, -9, 0), Vec3(0, 111, 0),
                              Vec3(1000, 0, 0), Vec3(0, 30'000, 0)}) {
    std::vector<Excess> excesses = under(Vec3::Zero());
    for (Excess& excess : excesses) excess.metres += excess.direction.dot(wrong_m);
    EXPECT_EQ(kind_of(fit_ionosphere(excesses, true)), "nothing") << wrong_m.transpose();
  }
}

}  // namespace
}  // namespace canopy::surveyed
