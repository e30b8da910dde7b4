#include "standalone/arrival_clock.h"

#include <gmock/gmock.h>

#include <random>

#include "support/refusal.h"

namespace canopy::standalone {
namespace {

using ::testing::HasSubstr;
using testing::refusal;

constexpr std::int64_t kStartNs = 1000 * kNsPerSecond;

// A radio that hands over a buffer at a time, up to 30 ms late.
struct Radio {
  void run(double seconds, double speed = 1) {
    for (int buffer = 0; buffer < seconds * 1000 / buffer_ms; ++buffer) {
      taken_ns += std::llround(buffer_ms * 1e6 / speed);
      host_ns = std::max(host_ns, taken_ns + static_cast<std::int64_t>(random() % (30 * kNsPerMs)));
      for (int frame = 0; frame < buffer_ms; ++frame, ++delivered)
        last_index = clock.arrive(host_ns += 5000, slewed_ns);
    }
  }
  // The host's clock runs at this rate.
  void slew(double seconds, double rate) {
    for (int buffer = 0; buffer < seconds * 1000 / 64; ++buffer) {
      slewed_ns += std::llround(64 * kNsPerMs * (rate - 1));
      run(0.064, 1 / rate);
    }
  }
  std::int64_t skipped() const { return last_index + 1 - delivered; }
  double error_ms() const {
    return static_cast<double>(clock.origin_ns() + (last_index + 1) * kNsPerMs - taken_ns) / kNsPerMs;
  }

  int buffer_ms = 64;
  ArrivalClock clock;
  std::mt19937_64 random{1};
  std::int64_t taken_ns = kStartNs;
  std::int64_t host_ns = 0;
  std::int64_t slewed_ns = -3 * kNsPerSecond;
  std::int64_t delivered = 0;
  std::int64_t last_index = 0;
};

TEST(ArrivalClock, FollowsADriftingRadioThroughJitter) {
  for (const double ppm : {-100, 100}) {
    Radio radio;
    radio.run(1800, 1 + ppm * 1e-6);
    EXPECT_EQ(radio.skipped(), 0);
    EXPECT_EQ(radio.clock.slipped_ms(), 0);
    EXPECT_NEAR(radio.error_ms(), 0, 6);
  }
}

TEST(ArrivalClock, StallThatBuffersCoverLosesNothing) {
  Radio radio;
  radio.run(11);
  radio.host_ns += 3 * kNsPerSecond;
  radio.run(10);
  EXPECT_EQ(radio.skipped(), 0);
  EXPECT_NEAR(radio.error_ms(), 0, 6);
}

TEST(ArrivalClock, StallThatDrainsGentlyLosesNothing) {
  for (const auto& [stall_s, speed] : {std::pair{1, 1.1}, {3, 1.3}, {1, 1.04}}) {
    Radio radio;
    radio.run(11);
    radio.taken_ns += stall_s * kNsPerSecond;
    radio.run(stall_s * speed / (speed - 1), speed);
    radio.run(10);
    EXPECT_EQ(radio.skipped(), 0) << speed;
    EXPECT_NEAR(radio.error_ms(), 0, 6) << speed;
  }
}

TEST(ArrivalClock, SamplesThatWereTakenForLostMayStillComeWithoutSeemingTooFast) {
  Radio radio;
  radio.run(11);
  radio.taken_ns += kNsPerSecond;
  radio.run(5);
  radio.run(11, 1.1);
  radio.run(10);
  EXPECT_NEAR(radio.error_ms(), 0, 6);
}

TEST(ArrivalClock, LostSamplesBecomeAGapSoTheClockStaysTrue) {
  for (const int lost_ms : {64, 7000}) {
    Radio radio;
    radio.run(11);
    radio.taken_ns += lost_ms * kNsPerMs;
    radio.run(5);
    EXPECT_NEAR(static_cast<double>(radio.skipped()), lost_ms, 6);
    EXPECT_NEAR(radio.error_ms(), 0, 6);
  }
}

// Until it is, a device with GPS alone gives fixes on a time that is wrong by the loss.
TEST(ArrivalClock, ALostBufferIsReportedBeforeTheNextFixAndUntilItBecomesAGap) {
  Radio radio;
  radio.run(11);
  radio.taken_ns += 64 * kNsPerMs;
  radio.run(0.3);
  for (int buffer = 0; buffer < 100 && radio.skipped() == 0; ++buffer) {
    EXPECT_GE(radio.clock.overdue_ms(), 64 - 6) << buffer;
    radio.run(0.064);
  }
  EXPECT_GT(radio.skipped(), 0);
  EXPECT_LE(radio.clock.overdue_ms(), 30);
}

TEST(ArrivalClock, NeitherJitterNorAStallThatHasDrainedPassesForALossThatCostsAFix) {
  Radio radio;
  for (int buffer = 1; buffer <= 2000; ++buffer) {
    if (buffer % 100 == 0) {
      radio.host_ns += kNsPerSecond;
      radio.run(1.1);
    }
    radio.run(0.064);
    EXPECT_LE(radio.clock.overdue_ms(), 30) << buffer;
  }
}

TEST(ArrivalClock, LossTooSmallForAGapIsStillCountedOnce) {
  Radio radio;
  radio.run(21);
  radio.taken_ns += 4 * kNsPerMs;
  radio.run(60);
  EXPECT_EQ(radio.skipped(), 0);
  EXPECT_NEAR(static_cast<double>(radio.clock.slipped_ms()), 4, 1);
}

// The first two are chrony's fastest, and the last is ntpd's.
TEST(ArrivalClock, ASlewOfTheHostsClockIsNeitherAWrongRateNorALoss) {
  for (const double rate : {1 - 1.0 / 12, 1 + 1.0 / 12, 1.01, 1.0005}) {
    Radio radio;
    radio.run(11);
    radio.slew(60, rate);
    radio.run(20);
    EXPECT_EQ(radio.skipped(), 0) << rate;
    EXPECT_EQ(radio.clock.slipped_ms(), 0) << rate;
    EXPECT_NEAR(radio.error_ms(), 0, 6) << rate;
  }
}

TEST(ArrivalClock, StaysWithTheSamplesThroughoutAFastSlew) {
  for (const double rate : {1 - 1.0 / 12, 1 + 1.0 / 12, 1.01}) {
    Radio radio;
    radio.run(11);
    for (int turn = 0; turn < 20; ++turn) {
      radio.slew(0.64, rate);
      ASSERT_NEAR(radio.error_ms(), 0, 8) << rate;
    }
  }
}

TEST(ArrivalClock, ASlewThatMakesUpForAWrongHardwareClockMovesNothing) {
  for (const std::int64_t slew_ns : {-640'000, 640'000}) {
    Radio radio;
    for (int buffer = 0; buffer < 2000; ++buffer) {
      radio.slewed_ns += slew_ns;
      radio.run(0.064);
      ASSERT_NEAR(radio.error_ms(), 0, buffer < 100 ? 31 : 8) << slew_ns;
    }
    EXPECT_EQ(radio.skipped(), 0);
  }
}

TEST(ArrivalClock, BacklogAtTheStartIsAllowed) {
  Radio radio;
  radio.host_ns = kStartNs + 2 * kNsPerSecond;
  radio.run(10);
  EXPECT_EQ(radio.skipped(), 0);
  EXPECT_NEAR(radio.error_ms(), 0, 6);
}

TEST(ArrivalClock, BacklogAtTheStartMayDrainAtAnyPace) {
  for (const double speed : {1.01, 1.17, 1.25, 2.0}) {
    Radio radio;
    radio.run(4.8 * speed / (speed - 1), speed);
    radio.run(10);
    EXPECT_EQ(radio.skipped(), 0) << speed;
    EXPECT_NEAR(radio.error_ms(), 0, 6) << speed;
  }
}

TEST(ArrivalClock, ADelayMayCreepUpAndDrainAgainAndAgain) {
  Radio radio;
  for (int turn = 0; turn < 50; ++turn) {
    radio.run(30, 0.992);
    radio.run(8, 1.03);
  }
  radio.run(10);
  EXPECT_NEAR(radio.error_ms(), 0, 6);
}

TEST(ArrivalClock, AFastOscillatorNeverPassesForAWrongRate) {
  Radio radio;
  radio.run(3 * 3600, 1 + 600e-6);
  EXPECT_NEAR(radio.error_ms(), 0, 6);
}

TEST(ArrivalClock, ALossBecomesAGapBehindBuffersOfOverHalfASecondToo) {
  Radio radio;
  radio.buffer_ms = 512;
  radio.run(11);
  radio.taken_ns += 1024 * kNsPerMs;
  radio.run(8);
  EXPECT_NEAR(static_cast<double>(radio.skipped()), 1024, 30);
}

// Until it has gained 5 s, a wrong rate is a backlog that drains.
TEST(ArrivalClock, WrongRateOrARecordingIsRefused) {
  EXPECT_THAT(refusal([] { Radio().run(36, 1.17); }), HasSubstr("faster than real time"));
  EXPECT_THAT(refusal([] { Radio().run(10, 100); }), HasSubstr("--time"));
}

}  // namespace
}  // namespace canopy::standalone
