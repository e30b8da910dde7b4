// The world's GPS message as weak blocks, whose carriers have random phases.
#include <gtest/gtest.h>

#include <random>

#include "generator/lnav.h"
#include "timing/ephemeris_sync.h"
#include "timing/message_memory.h"

namespace canopy::device {
namespace {

constexpr int kSatellites = 10;

class Message : public ::testing::Test {
 protected:
  struct Heard {
    std::vector<BlockSeries> tracks;
    Grid grid;
  };

  float sent(int prn, std::int64_t bit) {
    const auto [held, is_new] = subframes_.try_emplace({prn, bit / gnss::kBitsPerSubframe});
    if (is_new) held->second = generator::lnav_subframe(world_, prn, bit / gnss::kBitsPerSubframe);
    return held->second[bit % gnss::kBitsPerSubframe] ? -1 : 1;
  }

  // The true time is `error_bits` after the clock's.
  Heard hear(Epoch epoch, double cn0_dbhz, int error_bits = 0) {
    const auto level = static_cast<float>(std::pow(10, cn0_dbhz / 10) * gnss::kBitS);
    Heard heard;
    heard.grid.reference.epoch = epoch;
    for (int prn = 1; prn <= kSatellites; ++prn) {
      BlockSeries& track = heard.tracks.emplace_back(BlockSeries{{gnss::System::kGps, prn}, {}});
      heard.grid.slices.push_back({track.id, Taps::Zero(), {}, level});
      const std::complex<float> carrier = std::polar(std::sqrt(level), 100 * normal_(random_));
      for (int bit = -3; bit < 46; ++bit) {
        Block& block = track.blocks.emplace_back(Block{bit, 1});
        for (std::complex<float>& quarter : block.quarters) {
          quarter = carrier * sent(prn, epoch * gnss::kBitsPerSecond + bit + error_bits) / 4.0F;
          quarter += std::complex<float>{normal_(random_), normal_(random_)};
          block.taps[hal::kPromptTap] += quarter;
        }
      }
    }
    return heard;
  }

  void learn(const gnss::NavigationData& file, Epoch from, int seconds, double cn0_dbhz) {
    for (Epoch epoch = from; epoch < from + seconds; ++epoch) {
      const Heard heard = hear(epoch, cn0_dbhz);
      memory_.learn(file, heard.tracks, heard.grid);
    }
  }

  // The mean number of a satellite's 50 bits that are predicted right, less those that are wrong.
  double net_bits(const gnss::NavigationData& file, Epoch epoch) {
    Sky sky;
    for (int prn = 1; prn <= kSatellites; ++prn) sky.push_back({{gnss::System::kGps, prn}});
    memory_.predict(file, epoch, sky);
    double sum = 0;
    for (const Satellite& satellite : sky) {
      double net = 0;
      for (int bit = -4; bit < 46; ++bit)
        net += satellite.bits.at(bit) * double{sent(satellite.id.prn, epoch * gnss::kBitsPerSecond + bit)};
      sum += std::abs(net);
    }
    return sum / kSatellites;
  }

  world::World world_{world::parse_scenario("duration_s = 7400\nvenue = [{devices = 1, churn_per_min = 0}]")};
  const gnss::NavigationData& file_ = *world_.broadcast_navigation();
  Epoch frame_ = (world_.first_epoch() / 30 + 1) * 30;
  std::map<std::pair<int, std::int64_t>, generator::Subframe> subframes_;
  MessageMemory memory_;
  std::mt19937 random_{1};
  std::normal_distribution<float> normal_{0, std::sqrt(0.125F)};
};

TEST_F(Message, TheTelemetryWordIsLearntAt8DbHzAndLearntAgainWhenItChanges) {
  EXPECT_LT(net_bits(file_, frame_), 20);
  learn(file_, frame_, 60, 8);
  EXPECT_GE(net_bits(file_, frame_ + 60), 48);
  EXPECT_LT(net_bits(file_, frame_ + 7200), 45);
  learn(file_, frame_ + 7200, 150, 8);
  EXPECT_GE(net_bits(file_, frame_ + 7350), 48);
}

TEST_F(Message, TheReservedWordsAreLearntAt17DbHz) {
  EXPECT_LT(net_bits(file_, frame_ + 3), 5);
  learn(file_, frame_, 90, 17);
  for (int second = 0; second < 18; ++second) EXPECT_GE(net_bits(file_, frame_ + 90 + second), 43) << second;
}

TEST_F(Message, ARecordThatTheFileLacksIsLearntToo) {
  learn({}, frame_, 60, 20);
  EXPECT_GE(net_bits({}, frame_ + 75), 45);
}

TEST_F(Message, TheEphemerisGivesTheTimeInOneWindow) {
  for (const int second : {8, 9, 10, 14, 15, 16}) {
    const int error_bits = 4 * (second - 12);
    const Heard heard = hear(frame_ + second, 18, error_bits);
    EXPECT_NEAR(find_ephemeris(file_, heard.tracks, heard.grid).value_or(1000), 20 * error_bits, 5) << second;
  }
}

TEST_F(Message, ATimeThatIsOutOfReachIsNeverFound) {
  for (int second = 0; second < 30; ++second) {
    for (const int error_bits : {-300, -50, 30, 150, 300, 900}) {
      const Heard heard = hear(frame_ + second, error_bits == 300 ? 40 : 17, error_bits);
      EXPECT_EQ(find_ephemeris(file_, heard.tracks, heard.grid), std::nullopt) << second << " " << error_bits;
    }
  }
}

}  // namespace
}  // namespace canopy::device
