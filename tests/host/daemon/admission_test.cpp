// Who may read positions.
#include "daemon/ports/admission.h"

#include <pwd.h>
#include <sched.h>
#include <sys/prctl.h>

#include "client/json.h"
#include "daemon/ports/publisher.h"
#include "support.h"
#include "support/expected_failure.h"
#include "support/outputs.h"
#include "support/refusal.h"

namespace canopy::daemon {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

constexpr uid_t kStranger = 54321;

TEST(Admission, IsForRootTheOwnUserAndTheNamedGroup) {
  EXPECT_TRUE(Admission().admits({0}));
  EXPECT_TRUE(Admission().admits({::geteuid()}));
  EXPECT_FALSE(Admission().admits({kStranger, {0, ::getegid()}}));
  EXPECT_TRUE(Admission("777").admits({kStranger, {5, 777}}));
  EXPECT_FALSE(Admission("777").admits({kStranger, {5}}));
  // Debian gives this user a group of the same name.
  EXPECT_TRUE(Admission("daemon").admits({::getpwnam("daemon")->pw_uid}));
  EXPECT_FALSE(Admission("daemon").admits({kStranger}));
  EXPECT_THAT(testing::refusal([] { return Admission("no such"); }), HasSubstr("no group 'no such'"));
}

// A namespace that maps no one shows this process, and every other, as the overflow user.
TEST(Admission, InAUserNamespaceTakesNoOutsiderForTheOwnUser) {
  const pid_t child = ::fork();
  if (child == 0) ::_exit(::unshare(CLONE_NEWUSER) != 0 ? 2 : Admission().admits({::geteuid()}) ? 1 : 0);
  int ending = 0;
  ASSERT_EQ(::waitpid(child, &ending, 0), child);
  if (WEXITSTATUS(ending) == 2) GTEST_SKIP() << "this user may not make a user namespace";
  EXPECT_EQ(ending, 0);
}

os::Descriptor connect_as(uid_t user, const std::string& endpoint) {
  EXPECT_EQ(::seteuid(user), 0);
  os::Descriptor socket = os::connect_stream(os::Endpoint(endpoint));
  EXPECT_EQ(::seteuid(0), 0);
  // A change of user clears this, and LeakSanitizer needs it.
  ::prctl(PR_SET_DUMPABLE, 1);
  return socket;
}

// As a service does whose unit names the group.
TEST(Admission, OpenServesAnAppThatOnlyRunsInTheGroupOverTcp) {
  const gid_t own = ::getegid();
  if (::geteuid() != 0 || ::setegid(777) != 0) GTEST_SKIP() << "only root can connect in another group";
  const auto is_admitted = [](const std::string& endpoint) {
    const os::Descriptor listener = os::listen_stream(os::Endpoint(endpoint));
    const os::Descriptor app = connect_as(kStranger, endpoint);
    os::Descriptor served;
    EXPECT_TRUE(eventually([&] { return static_cast<bool>(served = os::accept_stream(listener)); }));
    return Admission("777").admits(os::reader_of(served).value_or(os::Reader{kStranger}));
  };
  EXPECT_TRUE(is_admitted(fmt::format("@canopy-group-{}", ::getpid())));
  const bool by_tcp = is_admitted(own_address(4711));
  EXPECT_EQ(::setegid(own), 0);
  ::prctl(PR_SET_DUMPABLE, 1);
  testing::expect_failure("by_tcp", [&] { EXPECT_TRUE(by_tcp); });
}

// As every socket is that connects to a link-local address.
TEST(Admission, SeesWhoReadsThroughASocketThatIsBoundToAnInterface) {
  const os::Descriptor listener = os::listen_stream(os::Endpoint("0"));
  sockaddr_storage address{};
  socklen_t size = sizeof address;
  ASSERT_EQ(::getsockname(listener.get(), reinterpret_cast<sockaddr*>(&address), &size), 0);
  const os::Descriptor reader(::socket(address.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  ASSERT_EQ(::setsockopt(reader.get(), SOL_SOCKET, SO_BINDTODEVICE, "lo", 3), 0);
  ASSERT_EQ(::connect(reader.get(), reinterpret_cast<sockaddr*>(&address), size), 0);
  const os::Descriptor served(::accept(listener.get(), nullptr, nullptr));
  EXPECT_EQ(os::reader_of(served).value_or(os::Reader{kStranger}).user, ::geteuid());
}

TEST(Admission, BothPortsTellAStrangerWhyAndServeTheGroup) {
  if (::geteuid() != 0 || ::seteuid(kStranger) != 0) GTEST_SKIP() << "only root can connect as other users";
  ASSERT_EQ(::seteuid(0), 0);
  const testing::Scratch dir;
  std::filesystem::permissions(dir.path(), std::filesystem::perms{0755});
  const std::string abstract = fmt::format("@canopy-test-{}", ::getpid());
  for (const auto& [json, nmea] :
       {std::pair{own_address(4710), own_address(10110)}, {dir / "socket", abstract}}) {
    frontend::Feeder feeder(1);
    feeder.set_clock(os::monotonic_ns(), 0);
    frontend::Receiver clock(feeder.path());
    Options options;
    options.listen = json;
    options.readers = Admission("daemon");
    Poller poller;
    NmeaPort nmea_port(nmea, options.readers);
    Publisher publisher(options, clock, poller, &nmea_port);
    const uid_t member = ::getpwnam("daemon")->pw_uid;
    const std::array readers{connect_as(kStranger, json), connect_as(kStranger, nmea),
                             connect_as(member, json), connect_as(member, nmea)};
    ASSERT_TRUE(eventually([&] {
      poller.wait_until(0);
      Status status;
      publisher.describe(status);
      return status.clients >= 2;
    }));
    publisher.emit(testing::some_fix(testing::kSomeEpoch), 100 * kNsPerSecond);
    std::string sentences;
    EXPECT_TRUE(
        eventually([&] { return (sentences += drain(readers[3])).find(",A,4736") != std::string::npos; }));
    EXPECT_THAT(drain(readers[2]), HasSubstr("lat_deg"));
    EXPECT_THAT(client::parse_refusal(drain(readers[0])).value_or(""), HasSubstr("--readers"));
    EXPECT_THAT(drain(readers[1]), AllOf(HasSubstr("$GPTXT,01,01,00,REFUSED"), Not(HasSubstr("GGA"))));
  }
}

}  // namespace
}  // namespace canopy::daemon
