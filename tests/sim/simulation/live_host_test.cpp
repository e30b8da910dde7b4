// The daemon's path from live samples to its client, on simulated clocks: the feed, the shared memory, the
// keeper of time, a whole device on real samples, and the client's sequencer. A seed draws the radio, the
// host's clock and a series of faults. Every stated deadline is held to the true one.
//
// --gtest_random_seed=N moves all seeds by N.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "client/sequencer.h"
#include "device/device.h"
#include "dsp/sample_correlator.h"
#include "frontend/receiver.h"
#include "generator/iq_generator.h"
#include "simulation/wall_clock.h"
#include "standalone/assistant.h"
#include "standalone/sample_feed.h"
#include "store/simulated_disk.h"
#include "store/simulated_log.h"
#include "support/expected_failure.h"
#include "world/truth.h"

namespace canopy::simulation {
namespace {

constexpr double kDeadlineS = 1.25;
// A cold search, and then two subframes.
constexpr double kMostRecoveryS = 40;

std::int64_t to_ns(double seconds) { return std::llround(seconds * 1e9); }

class LiveHost : hal::Network, hal::OutputSink {
 public:
  explicit LiveHost(int seed, int duration_s = 1500)
      : random_(seed),
        world_(world::parse_scenario(
            fmt::format("seed = {}\nduration_s = {}\nsystems = {}\nsample_rate_hz = 2048000\nclock = "
                        "{{offset_ppm = [-0.3, 0.3], ramp_ppb_s = [0, 0]}}\n"
                        "venue = [{{devices = 1, radius_m = 30, churn_per_min = 0, cn0_dbhz = [36, 40]}}]",
                        seed, duration_s, seed % 2 == 0 ? "['G']" : "['G', 'C']"))) {
    settings_.position = world::truth_at(world_, 1, 0, 0).position;
    settings_.position_limit_m = 300;
    settings_.frequency_limit_ppm = 0.5;
    settings_.tuner_limit_hz = 0;
    settings_.sample_delay_s = delay_s_ + jitter_s_ + 0.002;
    give_records_near(0);
  }

  void give_records_near(double seconds) {
    feeder_.set_navigation(gnss::records_near(*world_.broadcast_navigation(), world_.gps_time(seconds),
                                              frontend::kMaxEphemerides));
  }

  double draw(double least, double most) { return std::uniform_real_distribution<>(least, most)(random_); }
  double draw_scale(double least, double most) { return std::exp(draw(std::log(least), std::log(most))); }

  void run(double seconds) {
    for (const double end_s = now_s_ + seconds; now_s_ < end_s && !::testing::Test::HasFailure();) tick();
  }
  // Until the client has had three more fixes, from windows that begin after this call.
  bool recovers() {
    const double from_s = now_s_;
    const auto is_new = [&](double window_s) { return window_s > from_s; };
    while (std::ranges::count_if(fixes_s_, is_new) < 3 && now_s_ < from_s + kMostRecoveryS &&
           !::testing::Test::HasFailure())
      run(0.5);
    return std::ranges::count_if(fixes_s_, is_new) >= 3;
  }

  void lose(double seconds) { next_frame_ += std::llround(seconds * 1e3); }
  // The samples wait, and then come in a burst.
  void stall(double seconds) { due_s_ = now_s_ + seconds; }
  void pause(double seconds) { step_ns_ = monotonic_ns() + to_ns(seconds); }
  void step_wall_clock(double error_s) { wall_error_s_ = error_s; }
  void synchronise() { is_synchronised_ = true; }
  void slew(double rate) { slew_ = rate; }
  // As by a driver that sets the clock once a second, by whichever buffer has just come.
  void jitter_clock(double seconds) {
    clock_jitter_s_ = seconds;
    settings_.sample_delay_s += seconds;
  }
  // Call it before the first run. The stated limit is then nearly used up.
  void set_delay(double seconds) { settings_.sample_delay_s += seconds - std::exchange(delay_s_, seconds); }
  void state_more_delay(double seconds) { settings_.sample_delay_s += seconds; }
  // A loss that passes for jitter, the doubt of a subframe, and the host's drift over half a minute.
  void forgive_jitter() { deadline_s_ = kDeadlineS + 0.02 + 0.013 + 0.015; }
  // Beyond what the daemon was told.
  void lag(double seconds, double drains_s_s = 0) {
    lag_s_ = seconds;
    drains_s_s_ = drains_s_s;
  }
  // The growth of the delay that the keeper cannot see: the delay so far, a loss that passes for jitter, the
  // doubt of a subframe, and the drift of the host's clock over half a minute.
  void forgive_unseen_lag() {
    deadline_s_ = kDeadlineS + std::min(lag_s_, delay_s_ + jitter_s_ + 0.02 + 0.013 + 0.015);
  }
  // The radio takes no samples meanwhile.
  void suspend(double seconds) {
    now_s_ += seconds;
    due_s_ += seconds;
    suspended_ns_ += to_ns(seconds * host_rate_);
    lose(seconds);
  }

  // As where only a clock that counts whole seconds runs meanwhile.
  void suspend_and_misjudge(double seconds, double error_s) {
    suspend(seconds);
    misjudged_s_ += error_s;
  }
  // From now on, each stated interval must hold the true deadline, and the client must hand on each fix.
  void judge_whole_deadlines() { judges_whole_deadlines_ = true; }

  // As in a paused virtual machine, whose wall clock alone is set right afterwards.
  void freeze(double seconds) {
    suspend(seconds);
    unreported_ns_ += to_ns(seconds * host_rate_);
  }

  // A client reports only the last hour of a longer gap.
  void allow_a_gap() { gaps_allowed_ = 1; }

  void note(const std::string& text) { story_ += text; }
  // From the start of its window.
  double earliest_fix_s() const { return earliest_fix_s_; }
  const std::string& story() const { return story_; }
  int count(hal::Reason reason) const { return static_cast<int>(std::ranges::count(reasons_, reason)); }

 private:
  std::int64_t monotonic_ns() const { return to_ns(1000 + now_s_ * host_rate_ + slewed_s_) - suspended_ns_; }
  std::int64_t slept_ns() const { return suspended_ns_ - unreported_ns_ + to_ns(misjudged_s_); }
  std::int64_t boottime_ns() const { return monotonic_ns() + slept_ns(); }
  double window_s(Epoch epoch) const { return static_cast<double>(epoch - world_.first_epoch()); }

  void tick() {
    constexpr double kTickS = 1e-3;
    now_s_ += kTickS;
    slewed_s_ += slew_ * kTickS;
    client_.note_slew(to_ns(slewed_s_));
    client_.note_suspends(slept_ns());
    lag_s_ = std::max(lag_s_ - drains_s_s_ * kTickS, 0.0);
    feed();
    if (!device_) return;
    if (monotonic_ns() >= assist_ns_) assist();
    const bool has_settled = log_.next_event_ns().value_or(step_ns_) <= monotonic_ns() &&
                             step_ns_ - monotonic_ns() < 200 * kNsPerMs;
    if (has_settled || monotonic_ns() >= step_ns_) {
      log_.advance(monotonic_ns());
      step_ns_ = std::min(receiver_->host_time_ns(device_->step()), monotonic_ns() + 250 * kNsPerMs);
      log_.advance(monotonic_ns());
    }
    client_.advance(boottime_ns());
  }

  void feed() {
    const auto has_come = [&] {
      return world_.device(1).oscillator().local_ns(now_s_ - delay_s_ - wait_s_ - lag_s_) >=
             (next_frame_ + buffer_ms_) * kNsPerMs;
    };
    for (; now_s_ >= due_s_ && has_come(); wait_s_ = draw(0, jitter_s_)) {
      for (std::int64_t k = 0; k < buffer_ms_; ++k) {
        generator_.fill(next_frame_++, frame_);
        feed_.take(frame_, monotonic_ns(), to_ns(slewed_s_));
      }
      if (clock_jitter_s_ > 0) shake_clock();
      if (!device_) start();
    }
  }

  void shake_clock() {
    if (now_s_ >= shaken_s_ + 1) {
      shaken_s_ = now_s_;
      clock_late_s_ = draw(0, clock_jitter_s_);
    }
    feeder_.set_clock(feed_.arrivals.origin_ns() + to_ns(clock_late_s_), 0);
  }

  void start() {
    receiver_.emplace(
        feeder_.path(), [this] { return monotonic_ns(); }, [this] { return slept_ns(); },
        [this] { return to_ns(slewed_s_); });
    if (clock_jitter_s_ > 0) receiver_->expect_jitter();
    correlator_.emplace(*receiver_);
    device_.emplace(
        device::Settings{.id = 1, .entropy = random_(), .solo = true, .systems = world_.scenario().systems},
        device::Ports{*receiver_, *correlator_, *this, log_, *this});
  }

  void assist() {
    const double error_s = wall_error_s_ + misjudged_s_ + slewed_s_ + now_s_ * (host_rate_ - 1);
    const WallClock wall_clock(world_.scenario().start_unix_s * kNsPerSecond + to_ns(now_s_ + error_s));
    feeder_.set_assistance(
        standalone::assistance_at(settings_, {}, monotonic_ns() - feed_.arrivals.origin_ns()));
    assist_ns_ = monotonic_ns() + kNsPerSecond;
  }

  void emit(const hal::Output& output, LocalNs due) override {
    if (is_synchronised_) {
      const std::int64_t zero_ns =
          boottime_ns() - world_.first_epoch() * kNsPerSecond - to_ns(now_s_ + wall_error_s_);
      receiver_->note_synchronised({{zero_ns, zero_ns}});
    }
    const frontend::Deadline deadline = receiver_->deadline(output, due);
    if (!deadline.is_placed) return;
    const bool goes_out = output.status == hal::Status::kMissed || deadline.why_missed == hal::Reason::kNone;
    const double stated_s =
        now_s_ + static_cast<double>(deadline.boottime_ns - boottime_ns()) * 1e-9 / (host_rate_ + slew_);
    if (judges_whole_deadlines_ || (goes_out && output.status != hal::Status::kMissed)) {
      EXPECT_LE(stated_s - window_s(output.epoch), deadline_s_) << "at " << now_s_;
    }
    if (judges_whole_deadlines_) {
      EXPECT_GE(stated_s + static_cast<double>(deadline.doubt_ns) * 1e-9 - window_s(output.epoch), kDeadlineS)
          << "at " << now_s_;
      EXPECT_FALSE(goes_out && output.status == hal::Status::kFix && last_ >= output.epoch)
          << "a timely fix is dropped at " << now_s_;
    }
    client_.receive(goes_out ? output : hal::missed_instead(output, deadline.why_missed),
                    {deadline.boottime_ns, deadline.doubt_ns}, [this] { return boottime_ns(); });
  }

  void judge(const hal::Output& output) {
    if (last_ && output.epoch > *last_ + 1 && gaps_allowed_-- > 0) last_.reset();
    EXPECT_EQ(output.epoch, std::exchange(last_, output.epoch).value_or(output.epoch - 1) + 1);
    EXPECT_GT(now_s_, window_s(output.epoch));
    reasons_.push_back(output.reason_code);
    story_ += output.status == hal::Status::kFix ? '+'
              : output.reason_code == hal::Reason::kSamplesLate
                  ? 'L'
                  : hal::reason_code(output.reason_code).front();
    if (output.status != hal::Status::kFix) return;
    EXPECT_LE(now_s_ - window_s(output.epoch), deadline_s_) << "at " << now_s_;
    const gnss::Geodetic place = world::truth_at(world_, 1, output.epoch - world_.first_epoch(), 0).position;
    const Vec3 error_m =
        gnss::enu_from_ecef(place) * (gnss::to_ecef(output.fix.position) - gnss::to_ecef(place));
    EXPECT_LE(error_m.head<2>().norm(), output.fix.bound_h_m) << "at " << now_s_;
    EXPECT_LE(std::abs(error_m.z()), output.fix.bound_v_m) << "at " << now_s_;
    earliest_fix_s_ = std::min(earliest_fix_s_, now_s_ - window_s(output.epoch));
    fixes_s_.push_back(window_s(output.epoch));
  }

  void keep_alignment(Epoch /*epoch*/, ByteView /*alignment*/) override {}
  void send(DeviceId /*to*/, ByteView /*datagram*/) override {}
  void flush() override {}
  ByteView receive() override { return {}; }

  std::mt19937_64 random_;
  world::World world_;
  double now_s_ = 1;
  double deadline_s_ = kDeadlineS;
  bool judges_whole_deadlines_ = false;

  // The radio.
  generator::IqGenerator generator_{world_, 1};
  std::vector<hal::Sample> frame_ = std::vector<hal::Sample>(generator_.samples_per_frame());
  std::int64_t buffer_ms_ = std::llround(draw_scale(2, 64));
  double delay_s_ = draw_scale(0.001, 0.2);
  double jitter_s_ = draw_scale(0.001, 0.03);
  double wait_s_ = 0;  // of the next buffer
  double lag_s_ = 0;
  double drains_s_s_ = 0;
  double clock_jitter_s_ = 0;
  double clock_late_s_ = 0;
  double shaken_s_ = 0;
  double due_s_ = 0;
  std::int64_t next_frame_ = world_.device(1).oscillator().local_ns(now_s_) / kNsPerMs;

  // The host's clocks.
  double host_rate_ = 1 + draw(-90e-6, 90e-6);
  double slew_ = 0;
  double slewed_s_ = 0;
  std::int64_t suspended_ns_ = 0;
  bool is_synchronised_ = false;
  std::int64_t unreported_ns_ = 0;  // of that
  double misjudged_s_ = 0;
  double wall_error_s_ = draw(-0.15, 0.15);

  // The daemon.
  standalone::Settings settings_;
  standalone::Warn warn_ = [](const std::string&) {};
  frontend::Feeder feeder_{generator_.samples_per_frame()};
  standalone::Oscillator oscillator_{feeder_};
  std::atomic<std::uint64_t> slipped_ms_ = 0;
  standalone::SampleFeed feed_{settings_, warn_, feeder_, oscillator_, slipped_ms_};
  std::optional<frontend::Receiver> receiver_;
  std::optional<dsp::SampleCorrelator> correlator_;
  store::SimulatedDisk disk_;
  store::SimulatedLog log_{disk_, 1};
  std::optional<device::Device> device_;
  std::int64_t assist_ns_ = 0;
  std::int64_t step_ns_ = 0;

  client::Sequencer client_{1, [this](const hal::Output& output) { judge(output); }};
  std::optional<Epoch> last_;
  int gaps_allowed_ = 0;
  double earliest_fix_s_ = kDeadlineS;
  std::vector<double> fixes_s_;  // the starts of their windows
  std::vector<hal::Reason> reasons_;
  std::string story_;
};

// Draws one fault, and lets part of a second pass so that the next may overlap it.
void strike(LiveHost& host, int kind) {
  const auto say = [&](const char* name, double size) {
    host.note(fmt::format("[{} {:.3f}]", name, size));
    return size;
  };
  const double sign = host.draw(-1, 1) < 0 ? -1 : 1;
  switch (kind) {
    case 0:
      host.lose(say("loss", host.draw_scale(0.001, 2)));
      break;
    case 1: {
      const double lost_s = say("losses", host.draw(0.002, 0.019));
      for (int k = 0; k < 6; ++k, host.run(host.draw(0.5, 2.5))) host.lose(lost_s);
      break;
    }
    case 2:
      host.stall(say("stall", host.draw_scale(0.05, 3)));
      break;
    case 3:
      host.suspend(say("suspend", host.draw_scale(0.01, 100)));
      break;
    case 4:
      host.step_wall_clock(say("wall clock", sign * host.draw_scale(0.02, 10)));
      break;
    case 5:
      host.pause(say("pause", host.draw_scale(0.3, 4)));
      break;
    default:
      host.slew(say("slew", sign * host.draw_scale(5e-4, 0.08)));
      host.run(host.draw(1, 4));
      host.slew(0);
  }
  host.run(host.draw(0, 1));
}

class LiveHosts : public ::testing::TestWithParam<int> {
 protected:
  void TearDown() override { fmt::print("{}\n", host_.story()); }

  LiveHost host_{GetParam() + GTEST_FLAG_GET(random_seed)};
};

TEST_P(LiveHosts, StateNoLateDeadlineAndRecoverFromEachFault) {
  std::array kinds{0, 1, 2, 3, 4, 5, 6};
  std::ranges::shuffle(kinds, std::mt19937_64(static_cast<std::uint64_t>(host_.draw(0, 1e9))));
  ASSERT_TRUE(host_.recovers());
  for (const int kind : kinds) {
    strike(host_, kind);
    if (host_.draw(0, 1) < 0.4) strike(host_, static_cast<int>(host_.draw(0, kinds.size())));
    ASSERT_TRUE(host_.recovers());
  }
}

TEST_P(LiveHosts, StateNoLateDeadlineWhileTheSamplesGrowLaterThanWasStated) {
  ASSERT_TRUE(host_.recovers());
  host_.lag(host_.draw(0.4, 0.9));
  host_.run(25);
  EXPECT_GT(host_.count(hal::Reason::kSamplesLate), 0);
  host_.lag(0);
  EXPECT_TRUE(host_.recovers());
}

TEST_P(LiveHosts, KeepTheirDeadlinesAndFixesWhenTheSamplesGrowLaterByLessThanWasStated) {
  host_.set_delay(0.25);
  ASSERT_TRUE(host_.recovers());
  host_.forgive_jitter();
  host_.lag(0.2);
  host_.run(8);
  EXPECT_TRUE(host_.recovers());
  const int before = host_.count(hal::Reason::kNone);
  host_.run(12);
  EXPECT_GE(host_.count(hal::Reason::kNone) - before, 11);
}

TEST_P(LiveHosts, StateNoLateDeadlineBehindABacklogThatDrainsFromTheStart) {
  const double drains_s_s = host_.draw_scale(0.01, 0.05);
  host_.lag(30 * drains_s_s, drains_s_s);
  host_.run(12);
  host_.lag(18 * drains_s_s + 0.05, drains_s_s);
  host_.run(20);
  EXPECT_TRUE(host_.recovers());
}

TEST_P(LiveHosts, LetNoLagInSmallStepsAddUpPastWhatTheManualAllows) {
  ASSERT_TRUE(host_.recovers());
  for (const double lag_s : {0.015, 0.03, 0.06, 0.12, 0.24}) {
    host_.lag(lag_s);
    host_.forgive_unseen_lag();
    host_.run(6);
  }
}

TEST_P(LiveHosts, LoseNoMoreFixesAsSmallLossesGoOn) {
  ASSERT_TRUE(host_.recovers());
  const double lost_s = host_.draw(0.003, 0.019);
  const double period_s = host_.draw(3, 10);
  host_.note(fmt::format("[{:.3f} every {:.1f}]", lost_s, period_s));
  std::array<int, 2> fixes{};
  for (int& count : fixes) {
    const int before = host_.count(hal::Reason::kNone);
    for (double passed_s = 0; passed_s < 75; passed_s += period_s) {
      host_.lose(lost_s);
      host_.run(period_s);
    }
    count = host_.count(hal::Reason::kNone) - before;
    host_.note(fmt::format("[{}]", count));
  }
  // With GPS alone, a loss can cost every second until the next subframe.
  EXPECT_GE(fixes[0], 10);
  EXPECT_GE(fixes[1], fixes[0] / 2);
}

// Even seeds have GPS alone.
INSTANTIATE_TEST_SUITE_P(Seeds, LiveHosts, ::testing::Range(1, 3));

// With pilots, a loss costs the time for one second at most.
TEST(LiveHostWithGpsAlone, OpenKeepsItsTimeThroughSmallLosses) {
  constexpr int kLosses = 15;
  LiveHost host(2);
  ASSERT_TRUE(host.recovers());
  const int before = host.count(hal::Reason::kFindingTime);
  for (int k = 0; k < kLosses; ++k) {
    host.lose(0.018);
    host.run(4);
  }
  const int finding_time = host.count(hal::Reason::kFindingTime) - before;
  EXPECT_TRUE(host.recovers());
  testing::expect_failure("finding_time", [&] { EXPECT_LE(finding_time, kLosses) << host.story(); });
}

TEST(LiveHostWithHiccups, OpenKeepsItsFixesWhileTheDelayRisesAndDrainsWithinItsLimit) {
  LiveHost host(1);
  host.set_delay(0.005);
  host.state_more_delay(0.06);
  ASSERT_TRUE(host.recovers());
  const int before = host.count(hal::Reason::kNone);
  for (int hiccup = 0; hiccup < 8; ++hiccup) {
    host.lag(0.05, 0.005);
    host.run(10);
  }
  const int fixes = host.count(hal::Reason::kNone) - before;
  testing::expect_failure("fixes", [&] { EXPECT_GE(fixes, 60) << host.story(); });
}

TEST(LiveHostBehindADriver, KeepsItsFixesThroughJitterWithinTheStatedDelay) {
  LiveHost host(1);
  host.jitter_clock(0.08);
  ASSERT_TRUE(host.recovers());
  const int before = host.count(hal::Reason::kNone);
  host.run(40);
  const int fixes = host.count(hal::Reason::kNone) - before;
  EXPECT_GE(fixes, 38) << host.story();
}

TEST_P(LiveHosts, StateNoLateDeadlineUnderLossesThatPassForADriversJitter) {
  host_.jitter_clock(0.08);
  ASSERT_TRUE(host_.recovers());
  for (const double lost_s : {0.02, 0.06, host_.draw(0.001, 0.1), 0.3}) {
    host_.lose(lost_s);
    host_.run(8);
    ASSERT_TRUE(host_.recovers());
  }
}

TEST_P(LiveHosts, StateNoLateDeadlineForSamplesThatAreLateFromTheStartUnderASynchronisedClock) {
  host_.synchronise();
  host_.lag(host_.draw(0.8, 2));
  host_.run(30);
  host_.lag(0);
  EXPECT_TRUE(host_.recovers());
}

// The twin of samples that are a second late from the start.
TEST_P(LiveHosts, HaveFixesUnderAWallClockThatIsAheadFromTheStart) {
  host_.step_wall_clock(1);
  EXPECT_TRUE(host_.recovers());
}

// The first two rates are chrony's fastest. The end of a slew costs what one step does.
TEST_P(LiveHosts, KeepTheirFixesWhileTheClockIsSlewed) {
  ASSERT_TRUE(host_.recovers());
  for (const double rate : {1.0 / 12, -1.0 / 12, 0.012, -0.012}) {
    host_.run(8);
    host_.note(fmt::format("[slew {:.3f}]", rate));
    const int before = host_.count(hal::Reason::kNone);
    const double earliest_s = std::min(host_.earliest_fix_s(), 1.0);
    host_.slew(rate);
    host_.run(20);
    host_.slew(0);
    host_.note("[end]");
    ASSERT_GE(host_.count(hal::Reason::kNone) - before, 17);
    ASSERT_GE(host_.earliest_fix_s(), earliest_s - 0.03);
    ASSERT_TRUE(host_.recovers());
  }
}

TEST_P(LiveHosts, StateTrueDeadlinesThroughRepeatedSuspends) {
  ASSERT_TRUE(host_.recovers());
  host_.judge_whole_deadlines();
  for (const double most_error_s : {0.0, 0.9, 0.9}) {
    const double asleep_s = host_.draw_scale(0.05, 10);
    const double awake_s = host_.draw(0.5, 3);
    host_.note(fmt::format("[{:.2f} in {:.2f}]", asleep_s, awake_s));
    for (int naps = static_cast<int>(host_.draw(1, 7)); naps > 0; --naps, host_.run(awake_s))
      host_.suspend_and_misjudge(asleep_s, std::max(host_.draw(-most_error_s, most_error_s), -asleep_s / 2));
    ASSERT_TRUE(host_.recovers());
  }
}

// Equal steps in a row are also what a radio that keeps losing samples shows.
TEST_P(LiveHosts, HaveFixesSoonAfterTheWallClockHasSteppedAlikeAndBack) {
  constexpr int kSteps = 5;
  ASSERT_TRUE(host_.recovers());
  for (const double step_s : {18.0, -18.0, 3600.0}) {
    for (int k = 1; k <= 2 * kSteps; ++k, host_.run(1))
      host_.step_wall_clock(step_s * (kSteps - std::abs(k - kSteps)));
    const int before = host_.count(hal::Reason::kNone);
    host_.run(12);
    ASSERT_GE(host_.count(hal::Reason::kNone) - before, 3) << step_s;
  }
}

constexpr int kNightS = 9 * 3600;

TEST(LiveHostOverNight, HasFixesAgainWithOnlyTheMorningsRecords) {
  for (const auto stop : {&LiveHost::suspend, &LiveHost::freeze}) {
    LiveHost host(1, kNightS + 200);
    ASSERT_TRUE(host.recovers());
    (host.*stop)(kNightS + 0.37);
    host.give_records_near(kNightS);
    host.allow_a_gap();
    ASSERT_TRUE(host.recovers());
  }
}

}  // namespace
}  // namespace canopy::simulation
