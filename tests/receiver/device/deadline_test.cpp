// A time from peers holds for the ranging's timestamps. The deadline must hold for the samples.
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <utility>

#include "device/epoch_guard.h"
#include "device/ranging_pace.h"
#include "device/timetable.h"
#include "support/expected_failure.h"

namespace canopy::device {
namespace {

constexpr Epoch kFirst = 1'393'315'200;
constexpr int kWaited = 12;  // seconds, in which a device gives up waiting for its own signal

// A device without signal, among peers whose pilots show at its clock.
class DeafDevice : public ::testing::Test {
 protected:
  // The oscillator reads 100 s at the start of the first epoch.
  static LocalNs local_at(double second) { return std::llround((100 + second) * 1e9); }

  // Its clock is the peers', and so behind by as much as its timestamps are ahead.
  void join(double stamps_ahead_s) {
    stamps_ahead_ns_ = std::llround(stamps_ahead_s * 1e9);
    assist();
    Reference peers = tracker_.clock(kFirst);
    peers.middle = local_at(kMiddleS) + stamps_ahead_ns_;
    tracker_.follow({peers, LockState::kConfirmed, Vec2::Zero(), {2}});
  }
  void assist() {
    tracker_.assist({local_at(second_),
                     gnss::GpsTime{kFirst + second_, 0} + assistance_error_s_,
                     limit_s_,
                     {47.6, -122.3, 20},
                     300,
                     0,
                     0.1,
                     300,
                     delay_s_,
                     0,
                     hal::kMostCarrierOffsetHz,
                     false,
                     is_host_time_});
  }
  void run(int seconds) {
    TimeVote vote{TimeStatus::kConfirmed};
    vote.pilot_sigmas[gnss::index_of(gnss::System::kBeidou)] = 8;
    for (const int end = second_ + seconds; second_ < end;) {
      ++second_;
      assist();
      hal::Readings readings;
      readings.skipped_s = skipped_s_;
      readings.overdue_s = overdue_s_;
      for (DeviceId peer = 2; peer < 10 && !has_own_radio_; ++peer) {
        const LocalNs at = local_at(second_ - 1 + 0.1 * peer);
        readings.ranging.push_back({.peer = peer,
                                    .sent = at + stamps_ahead_ns_,
                                    .token = asks_ ? std::optional(at) : std::nullopt,
                                    .sent_is_local = true});
      }
      tracker_.add_readings(readings, local_at(second_ + (skipped_s_ > 0 ? 0.5 : 0)));
      tracker_.roll(epoch(), Vec2::Zero());
      std::vector<PeerTime> peers(10, {vote, std::exchange(peers_ahead_ms_, 0)});
      for (PeerTime& peer : peers) peer.vote.status = peers_status_;
      peers.front().vote.stamps = strongest_peers_stamps_;
      peers.front().signal_sigmas = 100;
      tracker_.settle_time({peers, peers.size()});
      guard_.watch(guard_.plan(local_at(second_)));
    }
  }
  Epoch epoch() const { return kFirst + second_; }
  // From the true end of the open epoch's window. Nothing if the device gives no line.
  std::optional<double> due_s() const {
    const std::optional<LocalNs> due =
        guard_.due(epoch(), tracker_.clock(epoch()).local_at(std::min(1.21 - guard_.lead_s(), 1.18)));
    return due ? std::optional(static_cast<double>(*due - local_at(second_ + 1)) * 1e-9) : std::nullopt;
  }

  Tracker tracker_;
  EpochGuard guard_{tracker_, 0};
  int second_ = 0;
  LocalNs stamps_ahead_ns_ = 0;
  double limit_s_ = 0.2;
  double assistance_error_s_ = 0;
  double delay_s_ = 0;
  bool is_host_time_ = false;
  double skipped_s_ = 0;             // in each second
  std::int64_t peers_ahead_ms_ = 0;  // in the next
  bool asks_ = false;                // for the results that it gets
  bool has_own_radio_ = false;       // the test gives the results
  double overdue_s_ = 0;
  TimeStatus peers_status_ = TimeStatus::kConfirmed;
  TimeRange strongest_peers_stamps_;  // as it says
};

struct TwoClocks : hal::Hardware {
  LocalNs now() override { return local_ns; }
  std::optional<std::int64_t> host_now_ns() override { return host_ns; }
  hal::Readings poll() override { return {}; }
  void request_ranging(DeviceId /*peer*/, hal::RangingToken /*token*/) override {}
  LocalNs local_ns = 0;
  std::int64_t host_ns = 0;
};

TEST_F(DeafDevice, GivesNoLineByAnOscillatorThatHasLeaptUntilItIsAssistedAgain) {
  join(0);
  run(2 + kWaited);
  TwoClocks clocks;
  const auto advance = [&](int local_s, int host_s) {
    clocks.local_ns = local_at(second_ += local_s);
    clocks.host_ns += host_s * kNsPerSecond;
    guard_.read(clocks);
  };
  advance(0, 0);
  advance(1, 1);
  EXPECT_TRUE(due_s()) << "A pause leaves the time known.";
  advance(2, 0);
  EXPECT_FALSE(due_s());
  assist();
  EXPECT_TRUE(due_s());
}

TEST_F(DeafDevice, AllowsForTimestampsThatAreAheadAndStillAnswers) {
  join(0.128);
  run(2);
  ASSERT_TRUE(tracker_.knows_time());
  EXPECT_FALSE(due_s());
  EXPECT_FALSE(guard_.can_log(tracker_.clock(epoch())));
  run(kWaited);
  EXPECT_LE(due_s().value_or(1), 0.25);
  EXPECT_GE(due_s().value_or(0), 0.04);
  EXPECT_TRUE(guard_.can_log(tracker_.clock(epoch())));
}

// With an empty disk, only the time of its start says which epochs an earlier process may have used.
TEST_F(DeafDevice, AfterARestartUsesNoEpochWhoseShortestWindowHadPassed) {
  join(0);
  run(kWaited);
  for (const double into_s : {0.0, kShortestWindowS, 0.99}) {
    EpochGuard restarted(tracker_, local_at(5 + into_s));
    const Epoch oldest = restarted.oldest_unused(local_at(second_));
    EXPECT_GT(oldest, kFirst + 5) << into_s;
    EXPECT_LE(oldest, kFirst + 8) << into_s;
  }
}

TEST_F(DeafDevice, NamesNoGridBeforeItsEpochMustHaveBegun) {
  limit_s_ = 0.3;
  join(-0.25);
  run(kWaited);
  const Reference clock = tracker_.clock(epoch());
  ASSERT_TRUE(guard_.can_log(clock));
  EXPECT_FALSE(guard_.has_begun(clock, local_at(second_ - 0.001)));
  EXPECT_TRUE(guard_.has_begun(clock, clock.local_at(0.86)));
}

TEST_F(DeafDevice, AnswersThoughItMustDoSoBeforeItsClockEndsTheWindow) {
  assistance_error_s_ = 0.1;
  join(0);
  run(kWaited);
  EXPECT_NEAR(due_s().value_or(1), -0.051, 0.001);
}

// As the daemon states it: the samples are 250 ms late of 260, and the host's clock is 80 ms ahead of 200.
TEST_F(DeafDevice, AllowsOnlyOnceForADelayThatTheHostsTimeIncludes) {
  delay_s_ = 0.26;
  assistance_error_s_ = 0.25 + 0.08 - delay_s_ / 2;
  limit_s_ = 0.2 + delay_s_ / 2;
  is_host_time_ = true;
  join(0);
  run(kWaited);
  EXPECT_NEAR(guard_.lead_s(), 0.531, 0.002);
  EXPECT_NEAR(due_s().value_or(1) + 0.25, -0.031, 0.002);
  is_host_time_ = false;
  run(1);
  EXPECT_NEAR(due_s().value_or(1) + 0.25, -0.291, 0.002);
}

TEST_F(DeafDevice, LeavesTheEpochToItsClientIfItsDeadlineCouldBeSecondsEarly) {
  limit_s_ = 20;
  join(0);
  run(kWaited);
  ASSERT_TRUE(tracker_.sample_range());
  EXPECT_FALSE(due_s());
}

TEST_F(DeafDevice, NeedsNoAssistanceIfTheResultsAnswerItsRequests) {
  asks_ = true;
  assistance_error_s_ = 500;
  join(0);
  run(1);
  EXPECT_NEAR(due_s().value_or(1), 0.248, 0.001);
}

// The samples lag the antenna by 10 ms less than was stated.
TEST_F(DeafDevice, BehindARadioStatesATrueDeadlineUnderAnyWallClock) {
  is_host_time_ = asks_ = true;
  join(0);
  for (const double delay_s : {0.15, 0.3}) {
    for (const double wall_clock_error_s : {-0.19, -0.3, -10.0, 3600.0}) {
      delay_s_ = delay_s + 0.01;
      assistance_error_s_ = delay_s + wall_clock_error_s;
      run(kWaited);
      EXPECT_NEAR(due_s().value_or(1) + delay_s, 0.238, 0.002) << delay_s << ' ' << wall_clock_error_s;
    }
  }
}

TEST_F(DeafDevice, TakesTheOffsetThatItsRequestsShowOffTheDeadline) {
  asks_ = true;
  join(0.03);
  run(1);
  EXPECT_NEAR(due_s().value_or(1), 0.248, 0.001);
}

// Its radio starts each exchange within 12 ms, loses one in thirty, and tells of them out of order. The
// parameters are the number of peers, and whether it asks in bursts.
class DeviceAmongFewPeers : public DeafDevice, public ::testing::WithParamInterface<std::tuple<int, bool>> {
 protected:
  void range_and_run() {
    const auto [peers, in_bursts] = GetParam();
    const auto burst_end = in_bursts ? std::optional(local_at(0.7)) : std::nullopt;
    for (LocalNs now = local_at(second_); now < local_at(second_ + 1); now += kNsPerMs) {
      hal::Readings readings;
      for (; !coming_.empty() && coming_.begin()->first <= now; coming_.erase(coming_.begin()))
        readings.ranging.push_back(coming_.begin()->second);
      tracker_.add_readings(readings, now);
      for (; pace_.next(now, 8, burst_end) == now; pace_.note_request(now)) {
        const DeviceId peer = 2 + asked_++ % peers;
        const LocalNs sent = now + draw_ms(3, 12);
        if (random_() % 30 != 0)
          coming_.insert(
              {sent + draw_ms(5, 200), {.peer = peer, .sent = sent + stamps_ahead_ns_, .token = now}});
      }
    }
    has_own_radio_ = true;
    run(1);
  }
  LocalNs draw_ms(int least, int most) {
    return (least + static_cast<LocalNs>(random_() % (most - least))) * kNsPerMs;
  }

  RangingPace pace_;
  std::multimap<LocalNs, hal::RangingResult> coming_;
  std::mt19937 random_{1};
  int asked_ = 0;
};

TEST_P(DeviceAmongFewPeers, KeepsItsDeadlineThoughResultsAreLostOrOutOfOrder) {
  delay_s_ = 0.05;
  join(0);
  for (int second = 0; second < 200; ++second) {
    range_and_run();
    if (second >= kWaited) {
      EXPECT_NEAR(due_s().value_or(1), 0.199, 0.002) << second;
    }
  }
  EXPECT_GT(asked_, 200 * 7);
}

TEST_P(DeviceAmongFewPeers, StatesNoLateDeadlineOnceItFollowsTimestampsThatHaveSteppedAhead) {
  join(0);
  for (int second = 0; second < kWaited; ++second) range_and_run();
  stamps_ahead_ns_ = 126 * kNsPerMs * std::get<0>(GetParam());
  Reference peers = tracker_.clock(epoch());
  peers.middle += stamps_ahead_ns_;
  tracker_.follow({peers, LockState::kConfirmed, Vec2::Zero(), {2}});
  for (int second = 0; second < 60; ++second) {
    range_and_run();
    EXPECT_LE(due_s().value_or(0), 0.25) << second;
  }
}

TEST_P(DeviceAmongFewPeers, NamesNoEpochByTimestampsThatAreSecondsBehind) {
  join(-2.016);
  for (int second = 0; second < kWaited; ++second) {
    range_and_run();
    EXPECT_FALSE(due_s()) << second;
    EXPECT_FALSE(guard_.can_log(tracker_.clock(epoch()))) << second;
  }
}

INSTANTIATE_TEST_SUITE_P(PeersAndPace, DeviceAmongFewPeers,
                         ::testing::Combine(::testing::Values(1, 2), ::testing::Bool()));

// Its own timestamps are exact. The other peers are deaf, and have the same slow time.
TEST_F(DeafDevice, AllowsForThePeersTimestampsBeingBehind) {
  asks_ = true;
  join(0.128);
  stamps_ahead_ns_ = 0;
  for (const double stated_s : {0.17, std::numeric_limits<double>::infinity()}) {
    strongest_peers_stamps_.most_s = stated_s;
    run(kWaited);
    EXPECT_LE(due_s().value_or(1), 0.25) << stated_s;
    EXPECT_GE(due_s().value_or(0), 0.04) << stated_s;
  }
}

TEST_F(DeafDevice, KeepsThatAllowanceAndPassesItOnAmongPeersThatHaveNotConfirmedTheTime) {
  asks_ = true;
  join(0.128);
  stamps_ahead_ns_ = 0;
  strongest_peers_stamps_.most_s = 0.17;
  run(4);
  strongest_peers_stamps_ = {};
  peers_status_ = TimeStatus::kUnknown;
  run(kWaited);
  EXPECT_LE(due_s().value_or(1), 0.25);
  EXPECT_GE(tracker_.stamps(true).most_s, 0.17);
}

TEST_F(DeafDevice, DoesNotVouchForTimestampsThatOnlyItsPeersSee) {
  has_own_radio_ = true;
  join(0);
  run(4);
  EXPECT_EQ(tracker_.stamps(true), kAnyTime);
  EXPECT_EQ(tracker_.stamps(false), TimeRange{});
  is_host_time_ = true;
  run(1);
  EXPECT_EQ(tracker_.stamps(false), kAnyTime);
}

// Its assistance would allow less, but would also hide an offset if it were wrong.
TEST_F(DeafDevice, StillAnswersBesideAPeerThatStatesALongDelay) {
  asks_ = true;
  join(0);
  strongest_peers_stamps_.most_s = 0.44;
  run(2);
  EXPECT_NEAR(guard_.lead_s(), 0.442, 0.002);
  EXPECT_NEAR(due_s().value_or(1), 0.25 - 0.442, 0.002);
}

// So early a deadline costs signal that a sound assistance would let it keep.
TEST_F(DeafDevice, OpenAllowsNoMoreForItsPeersTimestampsThanItsAssistanceDoes) {
  asks_ = true;
  join(0);
  strongest_peers_stamps_.most_s = 0.44;
  run(2);
  testing::expect_failure("due_s", [&] { EXPECT_NEAR(due_s().value_or(1), 0.049, 0.002); });
}

// The peer's timestamps are behind, and the wall clock is as slow. The parameters are by how much, whether
// the peer's radio echoes requests, and whether the device's own does.
class DeviceWithASlowWallClock : public DeafDevice,
                                 public ::testing::WithParamInterface<std::tuple<double, bool, bool>> {
 protected:
  DeviceWithASlowWallClock() {
    const auto [behind_s, peer_asks, asks] = GetParam();
    asks_ = asks;
    is_host_time_ = true;
    limit_s_ = behind_s * 2 / 3;
    assistance_error_s_ = -behind_s;
    join(behind_s);
    stamps_ahead_ns_ = 0;
    strongest_peers_stamps_ = {peer_asks ? behind_s - 0.02 : -INFINITY, behind_s + 0.02};
  }
};

TEST_P(DeviceWithASlowWallClock, AllowsForPeersTimestampsThatAreBehindAndPassesThatOn) {
  run(kWaited);
  EXPECT_LE(due_s().value_or(1), 0.25);
  EXPECT_GE(due_s().value_or(0), 0.2);
  EXPECT_GE(tracker_.stamps(true).most_s, strongest_peers_stamps_.most_s);
}

TEST_P(DeviceWithASlowWallClock, GivesNoLineIfTheyMayBeSecondsBehind) {
  strongest_peers_stamps_.most_s = 2.55;
  run(kWaited);
  EXPECT_FALSE(due_s());
}

INSTANTIATE_TEST_SUITE_P(OffsetAndRadios, DeviceWithASlowWallClock,
                         ::testing::Values(std::tuple(0.3, false, false), std::tuple(0.3, false, true),
                                           std::tuple(0.3, true, false), std::tuple(0.3, true, true),
                                           std::tuple(0.1, true, false), std::tuple(0.1, true, true)));

// Its own timestamps are exact, and its assistance is right.
class DeviceBesideAPeerThatMayLead : public DeafDevice {
 protected:
  void join_ahead_by(double seconds, const TimeRange& stated) {
    asks_ = true;
    join(-seconds);
    stamps_ahead_ns_ = 0;
    strongest_peers_stamps_ = stated;
  }
  void expect_gives_up() {
    for (int second = 0; second < 16; ++second) {
      run(1);
      EXPECT_FALSE(due_s()) << second;
      EXPECT_FALSE(guard_.can_log(tracker_.clock(epoch()))) << second;
    }
    EXPECT_TRUE(tracker_.refutes_timestamps());
  }
};

TEST_F(DeviceBesideAPeerThatMayLead, NamesNoEpochAheadOfItsAssistanceAndGivesThatClockUp) {
  join_ahead_by(0.7, {-INFINITY, 0.02});
  expect_gives_up();
}

TEST_F(DeviceBesideAPeerThatMayLead, GivesUpAClockThatIsTooFarAheadToWaitForThoughItsAssistanceAllowsIt) {
  limit_s_ = 0.5;
  join_ahead_by(0.35, {-0.35, -0.31});
  expect_gives_up();
}

TEST_F(DeviceBesideAPeerThatMayLead, LosesNothingIfTheAssistanceAllowsItsTime) {
  join_ahead_by(0, {-INFINITY, 0.02});
  run(2);
  EXPECT_NEAR(due_s().value_or(1), 0.228, 0.002);
  EXPECT_EQ(tracker_.stamps(true).least_s, -INFINITY);
}

// The peer's quickest result came 100 ms after its exchange.
TEST_F(DeviceBesideAPeerThatMayLead, AnswersAfterItsWindowThoughTheLeadIsWithinItsAssistancesLimit) {
  join_ahead_by(0.2, {-0.2, -0.1});
  run(2);
  const double fuse_s = make_timetable({.lead_s = guard_.lead_s()}, {}).fuse_s;
  const LocalNs answered_at = tracker_.clock(epoch()).local_at(fuse_s);
  EXPECT_GE(answered_at, local_at(second_ + 1));
  const LocalNs due = guard_.due(epoch(), answered_at).value_or(0);
  EXPECT_GT(due, answered_at);
  EXPECT_LE(due, local_at(second_ + 1.25));
  EXPECT_FALSE(guard_.due(epoch(), local_at(second_ + 0.85)));
}

TEST_F(DeafDevice, LimitsItsTimestampsByTheStatedDelayWhetherOrNotItsRadioIsAsked) {
  delay_s_ = 0.35;
  is_host_time_ = true;
  join(0);
  for (const bool asks : {true, false}) {
    asks_ = asks;
    run(30);
    EXPECT_GE(tracker_.stamps(true).most_s, 0.35) << asks;
    EXPECT_LE(tracker_.stamps(true).most_s, 0.5) << asks;
  }
}

TEST_F(DeafDevice, AllowsForSamplesThatMayJustHaveBeenLostOnlyUntilTheyHaveCome) {
  asks_ = true;
  join(0);
  run(4);
  const double limit_s = tracker_.time_limit_s();
  for (const double overdue_s : {0.025, 0.064, 0.0}) {
    overdue_s_ = overdue_s;
    run(1);
    EXPECT_NEAR(tracker_.time_limit_s(), limit_s + overdue_s, 1e-4);
    EXPECT_EQ(tracker_.may_have_lost_samples(), overdue_s > Tracker::kMostFixDoubtS);
    EXPECT_TRUE(tracker_.knows_time());
  }
}

// Requests cannot show an offset of under a millisecond, and no peer is asked for its own.
TEST_F(DeafDevice, SetsTimestampsAsideThatItsSignalHasSlippedFromThoughTheyFollowItsRequests) {
  delay_s_ = 0.05;
  asks_ = true;
  join(0);
  run(4);
  Reference found = tracker_.clock(epoch());
  found.advance_clock(250e-6);
  tracker_.leave_peers_clock(found, true);
  run(60);
  EXPECT_TRUE(tracker_.refutes_timestamps());
}

// As after several small losses of samples.
TEST_F(DeafDevice, GoesOnAnsweringWhenItsResultsStopFollowingItsRequests) {
  asks_ = true;
  join(0);
  run(4);
  asks_ = false;
  tracker_.follow({tracker_.clock(epoch()), LockState::kConfirmed, Vec2::Zero(), {2}});
  for (int second = 0; second < kWaited; ++second) {
    run(1);
    EXPECT_NEAR(due_s().value_or(1), 0.049, 0.002) << second;
  }
}

TEST_F(DeafDevice, GivesUpTimestampsThatNothingBearsOutAndTriesThemAgainLater) {
  join(-1);
  for (int second = 0; second < 16; ++second) {
    run(1);
    EXPECT_FALSE(due_s());
  }
  EXPECT_TRUE(tracker_.refutes_timestamps());
  EXPECT_FALSE(tracker_.reference());
  run(45);
  EXPECT_FALSE(tracker_.refutes_timestamps());
}

TEST_F(DeafDevice, GivesThemUpThoughItsOwnSearchKeepsMovingTheClockAndDoesNotHurryMeanwhile) {
  join(-1);
  run(2);
  tracker_.try_found(tracker_.assisted(epoch() - 1));
  EXPECT_EQ(guard_.lead_s(), 0);
  for (int second = 0; second < 14; ++second) tracker_.roll(epoch() + second, Vec2::Zero());
  EXPECT_TRUE(tracker_.refutes_timestamps());
}

TEST_F(DeafDevice, DoubtsTheTimeAfterABreakInTheCountOfItsSamples) {
  asks_ = true;
  join(0);
  std::array<hal::Readings, 2> breaks;
  breaks[0].skipped_s = 0.088;
  breaks[1].slept_s = 600;
  for (const hal::Readings& readings : breaks) {
    run(4);
    ASSERT_TRUE(tracker_.knows_time());
    tracker_.add_readings(readings, local_at(second_ + 0.5));
    EXPECT_FALSE(tracker_.knows_time());
    EXPECT_TRUE(
        tracker_.time().range().value_or(TimeRange{}).holds(readings.slept_s - readings.skipped_s, 0));
  }
}

}  // namespace
}  // namespace canopy::device
