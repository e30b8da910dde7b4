#include "acquisition/doppler_fit.h"

#include <gtest/gtest.h>

#include <set>

#include "acquisition/search_plan.h"
#include "support/cluster.h"

namespace canopy::device {
namespace {

TEST(DopplerPeaks, GiveTheVelocityAndTheOscillatorOfAMovingReceiver) {
  constexpr int kLag = 700;
  constexpr double kOscillatorHz = 900;
  const Vec2 velocity_m_s(-60, 45);
  const Sky sky = some_sky();
  std::mt19937 random(1);
  std::exponential_distribution<float> noise;
  DopplerPeaks peaks;
  for (const Guess& guess : SearchPlanner(1).quick(2000).guesses) {
    std::vector<hal::LagProfile> profiles(sky.size());
    for (std::size_t s = 0; s < sky.size(); ++s) {
      for (float& power : profiles[s]) power = noise(random) - 1;
      const double hz = kOscillatorHz - sky[s].direction.head<2>().dot(velocity_m_s) / gnss::kWavelengthM;
      // The first satellite is blocked.
      if (s > 0)
        profiles[s][kLag] += static_cast<float>(30 * std::exp(-square((guess.oscillator_hz - hz) / 25)));
    }
    peaks.add(profiles, guess.oscillator_hz);
  }
  const CollectiveDetector detector(sky, peaks.profiles(), 1);
  const auto motion = peaks.fit(sky, detector, detector.nearby(), 1).value_or(DopplerPeaks::Motion{});
  EXPECT_LT((motion.velocity_m_s - velocity_m_s).norm(), 4);
  EXPECT_NEAR(motion.oscillator_hz, kOscillatorHz, 15);
}

TEST(SearchPlanner, SweepsFiftyPpmWithoutAGap) {
  constexpr double kLimitHz = 50e-6 * gnss::kCarrierHz;
  SearchPlanner planner(1);
  std::set<int> tried;
  for (int round = 0; round < 17; ++round) {
    for (const Guess& guess : planner.quick(kLimitHz).guesses) tried.insert(guess.oscillator_hz);
  }
  EXPECT_LT(*tried.begin(), kGuessStepHz - kLimitHz);
  EXPECT_GT(*tried.rbegin(), kLimitHz - kGuessStepHz);
  EXPECT_GE(static_cast<double>(tried.size()), 2 * kLimitHz / kGuessStepHz - 1);
}

}  // namespace
}  // namespace canopy::device
