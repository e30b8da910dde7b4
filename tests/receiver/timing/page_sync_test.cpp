#include "timing/page_sync.h"

#include <gtest/gtest.h>

#include <random>

namespace canopy::device {
namespace {

// Seven satellites at about 40 dB-Hz.
class Pages : public ::testing::Test {
 protected:
  // One character for each period: 'p' where the symbols match a page's start, ' ' where no signal arrives,
  // and anything else where they do not match.
  void hear(std::string_view periods) {
    ++epoch_;
    Grid grid{{epoch_, epoch_ * kNsPerSecond}, LockState::kFound, {}, 42, {}};
    std::vector<PageLook> looks;
    for (int prn = 1; prn <= 7; ++prn) {
      grid.slices.push_back({{gnss::System::kGalileo, prn}, Taps::Zero(), {}, 50});
      for (int period = 0; period < std::ssize(periods); ++period) {
        const std::complex<float> signal =
            std::polar(periods[period] == ' ' ? 0.0F : 10.0F, static_cast<float>(prn * period));
        looks.push_back({grid.slices.back().id, grid.reference.local_at(0.1 * period), signal + noise(),
                         (periods[period] == 'p' ? 1.0F : 0.2F) * signal + noise()});
      }
    }
    sync_.observe(looks, grid);
  }
  std::complex<float> noise() { return {normal_(random_), normal_(random_)}; }

  Epoch epoch_ = 1000;
  PageSync sync_;
  std::mt19937 random_{1};
  std::normal_distribution<float> normal_{0, std::sqrt(0.5F)};
};

TEST_F(Pages, GiveTheErrorWithinASecond) {
  hear("...p......");
  EXPECT_EQ(sync_.error_ms(), -300);
  EXPECT_EQ(sync_.error_ms(1.5), 1700);
  EXPECT_FALSE(sync_.confirms(epoch_));
  sync_.shift(-300);
  EXPECT_EQ(sync_.error_ms(), 0);
  EXPECT_FALSE(sync_.confirms(epoch_));
  hear("p");
  EXPECT_TRUE(sync_.confirms(epoch_));
  sync_.shift(4);
  EXPECT_EQ(sync_.error_ms(), std::nullopt);
}

TEST_F(Pages, ThatAllSatellitesMimicWhileTheTrueStartHasFadedDecideNothing) {
  for (int second = 0; second < 50; ++second) hear("p.. ......");
  EXPECT_EQ(sync_.error_ms(), std::nullopt);
  hear("...p......");
  EXPECT_EQ(sync_.error_ms(), -300);
}

TEST_F(Pages, RefuteAKnownTimeAfterAStepOfWholePeriods) {
  hear("p.........");
  hear(" ");
  EXPECT_FALSE(sync_.refutes(epoch_));
  hear(".");
  EXPECT_TRUE(sync_.refutes(epoch_));
  EXPECT_FALSE(sync_.confirms(epoch_));
}

}  // namespace
}  // namespace canopy::device
