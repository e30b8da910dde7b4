#include "acquisition/collective_detector.h"

#include <gtest/gtest.h>
#include <hwy/highway.h>

#include "acquisition/velocity_bank.h"
#include "support/cluster.h"

namespace canopy::device {
namespace {

constexpr double kBlocks = 42;
// Of one block over its noise. No satellite's peak then stands out among its 2,048 lags.
constexpr double kFaint = 0.5;

// Profiles of one window. `power` gives each satellite's.
template <typename Power>
std::vector<hal::LagProfile> profiles_of(const Sky& sky, const Detection& truth, const Power& power,
                                         std::mt19937& random) {
  std::normal_distribution<float> normal;
  std::vector<hal::LagProfile> profiles(sky.size());
  for (std::size_t s = 0; s < sky.size(); ++s) {
    // Neighbouring lags share a third of their noise.
    float before = normal(random);
    for (float& lag : profiles[s]) {
      const float now = normal(random);
      lag = static_cast<float>(std::sqrt(kBlocks)) * (0.93F * now + 0.37F * std::exchange(before, now));
    }
    const double advance_m =
        sky[s].direction.dot(Vec3(truth.position_m.x(), truth.position_m.y(), truth.up_m)) + truth.clock_m -
        sky[s].rate_m_s * truth.time_s;
    const long middle = std::lround(advance_m / kLagM);
    for (long lag = middle - 2; lag <= middle + 2; ++lag) {
      profiles[s][lag & (hal::kSamplesPerMs - 1)] += static_cast<float>(
          kBlocks * power(s) * square(gps_shape().amplitude(static_cast<double>(lag) * kLagM - advance_m)));
    }
  }
  return profiles;
}

std::vector<hal::LagProfile> profiles_of(const Sky& sky, const Detection& truth, double power) {
  std::mt19937 random(1);
  return profiles_of(
      sky, truth, [&](std::size_t) { return power; }, random);
}

TEST(CollectiveDetector, FindsAFaintSignalKilometresAwayWithEachInstructionSet) {
  const Sky sky = some_sky();
  const Detection truth{{-2100, 1700}, 51'234};
  const auto profiles = profiles_of(sky, truth, kFaint);
  const Lattice lattice(sky, 3000, 160);
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    const CollectiveDetector detector(sky, profiles, kBlocks);
    const Detection found = detector.refined(detector.within(lattice));
    EXPECT_LT((found.position_m - truth.position_m).norm(), 100) << hwy::TargetName(target);
    EXPECT_NEAR(found.clock_m, truth.clock_m, 60);
    EXPECT_GT(Hit::margin_of(found, lattice.cells()), Hit::kClearMargin);
    EXPECT_TRUE(detector.has_witness(found));
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(CollectiveDetector, NoiseGivesHitsButNoClearOne) {
  const Sky sky = some_sky();
  const Lattice lattice(sky, 1500, 160);
  std::mt19937 random(1);
  double most = -INFINITY;
  for (int round = 0; round < 100; ++round) {
    const auto profiles = profiles_of(
        sky, {}, [](std::size_t) { return 0; }, random);
    most = std::max(
        most, Hit::margin_of(CollectiveDetector(sky, profiles, kBlocks).within(lattice), lattice.cells()));
  }
  EXPECT_GT(most, Hit::kLeastMargin);
  EXPECT_LT(most, Hit::kClearMargin - 0.5);
}

TEST(CollectiveDetector, ThreeStrongPeaksHaveNoWitness) {
  const Sky sky = some_sky();
  std::mt19937 random(1);
  const auto profiles = profiles_of(
      sky, {{500, 0}, 0}, [](std::size_t s) { return s < 3 ? 100 : 0; }, random);
  const CollectiveDetector detector(sky, profiles, kBlocks);
  const Detection found = detector.within(Lattice(sky, 1000, 160));
  EXPECT_GT(found.sigmas, 6);
  EXPECT_FALSE(detector.has_witness(found));
}

TEST(CollectiveDetector, StrongSatellitesGiveAWrongHeightOrAWrongTime) {
  const Sky sky = some_sky();
  for (const Detection& truth :
       {Detection{{4000, -6000}, 800, 0, 2800}, Detection{{4000, -6000}, 800, 2, 0}}) {
    const auto profiles = profiles_of(sky, truth, 3);
    const Detection found =
        CollectiveDetector(sky, profiles, kBlocks).faraway({10'000, 2.5, 3000}, 8).value_or(Detection{});
    EXPECT_LT((found.position_m - truth.position_m).norm(), 100);
    EXPECT_NEAR(found.up_m, truth.up_m, 200);
    EXPECT_NEAR(found.time_s, truth.time_s, 0.15);
  }
}

TEST(VelocityBank, GivesThePlaceTheCarrierAndTheVelocityOfABrakingTrain) {
  constexpr double kOscillatorHz = 61;
  const Sky sky = some_sky();
  const Reference centre = some_reference();
  const Detection truth{{900, -300}, -400};
  const std::vector<Vec2> tried_m_s{{0, 0}, {6, 0}, {12, 0}, {-6, 0}, {0, 6}};
  std::mt19937 random(1);
  for (const Vec2& velocity_m_s : {Vec2(9, -1), Vec2(0, 0)}) {
    VelocityBank bank;
    for (const Guess& guess : SearchPlanner::bank(200).guesses) {
      const auto power = [&](std::size_t s) {
        const double hz = kOscillatorHz - guess.oscillator_hz -
                          sky[s].direction.head<2>().dot(velocity_m_s) / gnss::kWavelengthM;
        return square(std::sin(kPi * hz * gnss::kBitS) / (kPi * hz * gnss::kBitS));
      };
      bank.add(guess, profiles_of(sky, truth, power, random));
    }
    const std::optional<Hit> hit = bank.best(centre, sky, Lattice(sky, 1900, 160, 1500), tried_m_s, kBlocks);
    EXPECT_TRUE(hit && hit->is_clear());
    const Reference found = hit ? hit->reference() : centre;
    EXPECT_LT((centre.offset_to(found).head<2>() - truth.position_m).norm(), 40);
    EXPECT_NEAR((found.clock_rate - centre.clock_rate) * gnss::kCarrierHz, kOscillatorHz, 5);
    EXPECT_LE((found.velocity_m_s - velocity_m_s).norm(), velocity_m_s.isZero() ? 0 : 1.5);
  }
}

}  // namespace
}  // namespace canopy::device
