#include "daemon/fleet/tally.h"

#include <gtest/gtest.h>

#include "daemon/fleet/whereabouts.h"

namespace canopy::daemon {
namespace {

Status fixing(device::BoundCause cause = device::BoundCause::kNarrow, double confidence = 0.9) {
  Status status;
  status.last = {.confidence = confidence};
  status.health.bound_cause = cause;
  return status;
}

class Counting : public ::testing::Test {
 protected:
  void pass(int seconds, const Status& status, std::string_view venue) {
    for (int k = 0; k < seconds; ++k) tally_.add(status, venue, second_++);
    add_to(sum_, tally_.take());
  }
  std::uint64_t seconds(const std::string& venue, std::string_view cause) {
    return sum_[venue][{"canopy_fleet_seconds", "cause", cause}];
  }
  std::uint64_t waits(const std::string& venue, std::string_view most_s) {
    return sum_[venue][{"canopy_fleet_waits", "le", most_s}];
  }
  std::uint64_t waited(const std::string& venue, std::string_view cause) {
    return sum_[venue][{"canopy_fleet_wait_seconds", "cause", cause}];
  }

  const Status searching_{};
  Tally tally_;
  Report sum_;
  std::int64_t second_ = 100;
};

TEST_F(Counting, EachSecondHasOneCauseAndAStartOneWait) {
  pass(4, searching_, "hall");
  Status alone = fixing(device::BoundCause::kNoCrowd);
  alone.problems = {Problem::kNoRanging};
  pass(3, alone, "hall");
  pass(5, fixing(), "hall");
  pass(2, fixing(device::BoundCause::kNarrow, 0.2), "hall");
  pass(1, fixing(), "hall");
  EXPECT_EQ(seconds("hall", "searching"), 4);
  EXPECT_EQ(seconds("hall", "no_crowd"), 3);
  EXPECT_EQ(seconds("hall", "low_confidence"), 2);
  EXPECT_EQ(seconds("hall", "good"), 6);
  EXPECT_EQ((sum_["hall"][{"canopy_fleet_problem_seconds", "problem", "no_ranging"}]), 3);
  EXPECT_EQ(waits("hall", "5"), 0);
  EXPECT_EQ(waits("hall", "10"), 1);
  EXPECT_EQ(waits("hall", "+Inf"), 1);
  EXPECT_EQ(waited("hall", "no_crowd"), 3);
  EXPECT_EQ(waited("hall", "low_confidence"), 0);
}

TEST_F(Counting, AWaitIsChargedToTheVenueAndNotToTheTunnel) {
  pass(4, searching_, kOutside);
  pass(1, fixing(), "first");
  pass(45, searching_, kOutside);
  pass(8, fixing(device::BoundCause::kVehicle), "second");
  pass(45, searching_, kOutside);
  pass(100, searching_, "third");
  pass(1, fixing(), "third");
  EXPECT_EQ(waits("first", "2"), 0);
  EXPECT_EQ(waits("first", "5"), 1);
  EXPECT_EQ(waits(std::string(kOutside), "+Inf"), 0);
  EXPECT_EQ(waited("second", "vehicle"), 8);
  EXPECT_EQ(waited("second", "searching"), 0);
  for (const char* venue : {"second", "third"}) {
    EXPECT_EQ(waits(venue, "60"), 0);
    EXPECT_EQ(waits(venue, "+Inf"), 1);
  }
}

TEST_F(Counting, AStallIsLateAndASuspendBeginsAWait) {
  pass(1, fixing(), "hall");
  second_ += 3;
  pass(1, fixing(), "hall");
  second_ += 7200;
  pass(3, searching_, "hall");
  pass(1, fixing(), "hall");
  EXPECT_EQ(seconds("hall", "late"), 3);
  EXPECT_EQ(waits("hall", "2"), 1);
  EXPECT_EQ(waits("hall", "5"), 2);
}

TEST(Whereabouts, TheSmallestVenueAroundARecentPlaceOrANarrowAssistance) {
  const bulletin::Venues venues{{"district", {47.6, -122.3, 0}, 1000},
                                {"hall", {47.6, -122.3, 400}, 100},
                                {"far", {48, -122.3, 0}, 100}};
  const auto at = [&](double lat_deg, int age_s, const std::optional<hal::Assistance>& assistance = {}) {
    return venue_of(venues, LastPlace{{lat_deg, -122.3, 0}, 0}, assistance, age_s * kNsPerSecond);
  };
  EXPECT_EQ(at(47.6005, 9), "hall");
  EXPECT_EQ(at(47.605, 0), "district");
  EXPECT_EQ(at(47.7, 0), kOutside);
  EXPECT_EQ(at(47.6, 11), kOutside);
  hal::Assistance assistance;
  assistance.position = {48, -122.3, 0};
  assistance.position_limit_m = 3000;
  EXPECT_EQ(at(47.6, 11, assistance), kOutside);
  assistance.position_limit_m = 300;
  EXPECT_EQ(at(47.6, 11, assistance), "far");
  EXPECT_EQ(at(47.6, 9, assistance), "hall");
}

}  // namespace
}  // namespace canopy::daemon
