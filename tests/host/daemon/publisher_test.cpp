// What the readers of both ports get across a suspend, a long pause and the death of the daemon.
#include "daemon/ports/publisher.h"

#include <sys/ptrace.h>

#include "client/json.h"
#include "support.h"
#include "support/outputs.h"
#include "support/suspend.h"

namespace canopy::daemon {
namespace {

using ::testing::HasSubstr;
using testing::kSomeEpoch;
using testing::some_fix;

class Publishing : public ::testing::Test {
 protected:
  Publishing() {
    feeder_.set_clock(os::monotonic_ns(), 0);
    clock_ = std::make_unique<frontend::Receiver>(feeder_.path());
    options_.listen = dir_ / "socket";
  }

  // Later tests in this process share their clock with real daemons.
  ~Publishing() override { testing::slept_s() = 0; }

  void start(NmeaPort* nmea = nullptr) {
    publisher_ = std::make_unique<Publisher>(options_, *clock_, poller_, nmea);
    json_ = os::connect_stream(os::Endpoint(options_.listen));
    poller_.wait_until(0);
  }
  // With its deadline that far ahead.
  void emit(const hal::Output& output, LocalNs ahead_ns = 100 * kNsPerSecond) {
    publisher_->emit(output, clock_->now() + ahead_ns);
    publisher_->flush();
  }
  Status status() const {
    Status status;
    publisher_->describe(status);
    return status;
  }
  std::string await_datagram(const std::string& part) const {
    std::string text;
    eventually([&] { return (text += drain(datagrams_)).find(part) != std::string::npos; });
    return text;
  }

  testing::Scratch dir_;
  frontend::Feeder feeder_{1};
  std::unique_ptr<frontend::Receiver> clock_;
  Options options_;
  Poller poller_;
  std::unique_ptr<Publisher> publisher_;
  os::Descriptor json_;
  os::Descriptor datagrams_ = os::bind_udp(os::parse_udp_address("0"));
  std::string udp_ = "udp://" + os::to_text(os::bound_address(datagrams_));
};

TEST_F(Publishing, FixWhoseWindowBeganBeforeASuspendIsMissedInBothFormats) {
  NmeaPort nmea(udp_);
  start(&nmea);
  testing::suspend(600);
  emit(some_fix(kSomeEpoch), 1200 * kNsPerMs);
  EXPECT_EQ(client::parse_json(drain(json_)).output.reason_code, hal::Reason::kLate);
  EXPECT_THAT(await_datagram("010324"),
              AllOf(HasSubstr(",V,,,,,,,010324"), ::testing::Not(HasSubstr("4736"))));
  EXPECT_EQ(status().health.fixes, 0);
}

TEST_F(Publishing, SuspendEndsTheFixThatNmeaReadersAndTheStatusHold) {
  NmeaPort nmea(udp_);
  start(&nmea);
  emit(some_fix(kSomeEpoch));
  const client::Line line = client::parse_json(drain(json_));
  EXPECT_NEAR(line.due_boottime_ns.value_or(0) - line.due_monotonic_ns.value_or(0), os::suspended_ns(),
              kNsPerMs);
  ASSERT_THAT(await_datagram(",A,4736"), HasSubstr(",A,4736"));
  testing::suspend(600);
  EXPECT_NE(why_no_fix(status()), hal::Reason::kNone);
  nmea.forward("wakes the port");
  EXPECT_THAT(await_datagram(",V,"), HasSubstr("RMC,0808"));
}

TEST_F(Publishing, NmeaStatesNoOldTimeAfterANightsSuspend) {
  NmeaPort nmea(udp_);
  start(&nmea);
  emit(some_fix(kSomeEpoch));
  ASSERT_THAT(await_datagram(",A,4736"), HasSubstr("ZDA,08"));
  testing::suspend(8 * 3600 + 1800);
  nmea.forward("wakes the port");
  EXPECT_THAT(await_datagram("ZDA,1628"),
              AllOf(HasSubstr("ZDA,1628"), Not(::testing::ContainsRegex("ZDA,(0[89]|1[0-5]|160)"))));
}

TEST_F(Publishing, NmeaPortThatEndsDatesNoEpochThatIsYetToCome) {
  {
    NmeaPort nmea(udp_);
    start(&nmea);
    emit(some_fix(kSomeEpoch));
    ASSERT_THAT(await_datagram(",A,4736"), HasSubstr("2024"));
  }
  EXPECT_THAT(drain(datagrams_), AllOf(HasSubstr(",V,"), Not(HasSubstr("2024"))));
}

TEST_F(Publishing, EveryEpochOfALongPauseHasALineAndIsCounted) {
  start();
  emit(some_fix(kSomeEpoch));
  emit(testing::no_fix(kSomeEpoch + 3000, hal::Status::kMissed));
  std::string text;
  for (std::string more; !(more = drain(json_)).empty(); publisher_->flush()) text += more;
  emit(some_fix(kSomeEpoch + 3001));
  std::istringstream lines(text + drain(json_));
  Epoch next = kSomeEpoch;
  for (std::string line; std::getline(lines, line);) ASSERT_EQ(client::parse_json(line).output.epoch, next++);
  EXPECT_EQ(next, kSomeEpoch + 3002);
  EXPECT_EQ(status().health.missed, 3000);
  EXPECT_EQ(status().health.fixes, 2);
}

// The deadlines pass before, during and after the writing of their lines.
TEST_F(Publishing, TheStatusCountsAFixOnlyIfItsReaderGotIt) {
  start();
  int fixes = 0;
  for (int k = 0; k < 400; ++k) {
    emit(some_fix(kSomeEpoch + k), LocalNs{500} * k);
    fixes += drain(json_).find(R"("status":"fix")") == std::string::npos ? 0 : 1;
    ASSERT_EQ(status().health.fixes, fixes) << k;
    ASSERT_EQ(status().health.missed, k + 1 - fixes) << k;
  }
}

TEST_F(Publishing, NewNmeaPortTakesBackAnyOldFixEverySecond) {
  const NmeaPort nmea(udp_);
  EXPECT_THAT(await_datagram("GBS,000002"),
              AllOf(HasSubstr("RMC,000001.00,V,,,,,,,060180,"), HasSubstr("RMC,000002.00,V,")));
}

TEST_F(Publishing, DaemonTakesBackTheFixOfAnNmeaPortThatWasKilled) {
  {
    NmeaPort nmea(udp_);
    start(&nmea);
    emit(some_fix(kSomeEpoch));
    ASSERT_THAT(await_datagram(",A,4736"), HasSubstr(",A,4736"));
    ::kill(nmea.process(), SIGKILL);
    ASSERT_TRUE(eventually([&] {
      siginfo_t ended{};
      return ::waitid(P_PID, nmea.process(), &ended, WEXITED | WNOHANG | WNOWAIT) == 0 && ended.si_pid != 0;
    }));
  }
  EXPECT_THAT(drain(datagrams_), HasSubstr(",V,"));
}

TEST_F(Publishing, DaemonReplacesAnNmeaPortThatWasKilled) {
  NmeaPort nmea(udp_);
  start(&nmea);
  const pid_t killed = nmea.process();
  ::kill(killed, SIGKILL);
  ASSERT_TRUE(eventually([&] {
    nmea.forward("finds the port dead");
    nmea.stand_in(os::monotonic_ns());
    return nmea.process() != killed;
  }));
  emit(some_fix(kSomeEpoch));
  EXPECT_THAT(await_datagram(",A,4736"), HasSubstr(",A,4736"));
}

TEST_F(Publishing, DaemonTakesBackTheFixOfAnNmeaPortThatIsFrozen) {
  NmeaPort nmea(udp_);
  start(&nmea);
  emit(some_fix(kSomeEpoch));
  ASSERT_THAT(await_datagram(",A,4736"), HasSubstr(",A,4736"));
  // As by a debugger, since the port's process ends a SIGSTOP by itself.
  if (::ptrace(PTRACE_SEIZE, nmea.process(), 0, 0) != 0) GTEST_SKIP() << "this user may not trace a process";
  ::ptrace(PTRACE_INTERRUPT, nmea.process(), 0, 0);
  EXPECT_EQ(::waitpid(nmea.process(), nullptr, 0), nmea.process());
  drain(datagrams_);
  nmea.stand_in(0);
  EXPECT_EQ(drain(datagrams_), "");
  const std::int64_t later_ns = os::monotonic_ns() + 2 * kNsPerSecond;
  nmea.stand_in(later_ns);
  EXPECT_THAT(await_datagram(",V,"), HasSubstr(",V,"));
  nmea.stand_in(later_ns + kNsPerSecond / 2);
  EXPECT_EQ(drain(datagrams_), "");
  ::ptrace(PTRACE_DETACH, nmea.process(), 0, 0);
}

TEST_F(Publishing, NmeaPortFeedsTheServicesWatchdog) {
  const os::Endpoint manager(dir_ / "notify");
  const os::Descriptor socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0));
  ASSERT_EQ(::bind(socket.get(), manager.address(), manager.size()), 0);
  ::setenv("NOTIFY_SOCKET", manager.text().c_str(), 1);
  const NmeaPort nmea(udp_);
  ::unsetenv("NOTIFY_SOCKET");
  for (int feeds = 0; feeds < 2; ++feeds)
    EXPECT_TRUE(eventually([&] { return drain(socket).starts_with("WATCHDOG_USEC=5000000\nWATCHDOG=1\n"); }));
}

}  // namespace
}  // namespace canopy::daemon
