// `canopy watch` between a stand-in for the daemon and a reader that stalls.
#include <fcntl.h>
#include <sys/ioctl.h>

#include <sstream>
#include <thread>

#include "client/json.h"
#include "support.h"
#include "support/outputs.h"

namespace canopy::daemon {
namespace {

constexpr Epoch kFirst = 1'393'315'200;

int unread_bytes(const os::Descriptor& reader) {
  int bytes = 0;
  ::ioctl(reader.get(), FIONREAD, &bytes);
  return bytes;
}

std::vector<client::Line> read_fixes(const os::Descriptor& reader, int lines) {
  std::string text(unread_bytes(reader), ' ');
  EXPECT_EQ(::read(reader.get(), text.data(), text.size()), std::ssize(text));
  EXPECT_EQ(std::ranges::count(text, '\n'), lines) << text;
  std::vector<client::Line> fixes;
  std::istringstream stream(text);
  for (std::string one; std::getline(stream, one);) {
    const client::Line line = client::parse_json(one);
    if (line.output.status == hal::Status::kFix) fixes.push_back(line);
  }
  return fixes;
}

void expect_two_old_fixes(const std::array<int, 2>& ends) {
  const os::Descriptor reader(ends[0]);
  const os::Descriptor other_writer(::fcntl(ends[1], F_DUPFD_CLOEXEC, 0));
  const testing::Scratch dir;
  const os::Descriptor listener = os::listen_stream(os::Endpoint(dir / "socket"));
  const std::string canopy = CANOPY_BIN_DIR "/canopy";
  const realtime::Child watcher(
      {"/bin/sh", "-c", R"(exec "$0" watch "$1" 2>/dev/null)", canopy, dir / "socket"}, {},
      os::Descriptor(ends[1]));
  os::Descriptor port;
  ASSERT_TRUE(eventually([&] { return static_cast<bool>(port = os::accept_stream(listener)); }));
  const std::int64_t due_ns = os::boottime_ns() + 600 * kNsPerSecond;
  const auto publish = [&](Epoch epoch) {
    std::string line;
    client::append_json(line, testing::some_fix(epoch), {}, due_ns - os::suspended_ns(), due_ns, 7);
    const int before = unread_bytes(reader);
    ::send(port.get(), line.data(), line.size(), MSG_NOSIGNAL);
    return eventually([&] { return unread_bytes(reader) > before; });
  };
  for (Epoch epoch = kFirst; epoch < kFirst + 6; ++epoch) ASSERT_TRUE(publish(epoch));
  const std::vector<client::Line> old = read_fixes(reader, 6);
  EXPECT_EQ(old.size(), 2);
  for (const client::Line& line : old) {
    EXPECT_EQ(line.due_boottime_ns, due_ns);
    EXPECT_EQ(line.due_doubt_ns, 7);
  }
  for (Epoch epoch = kFirst + 6; epoch < kFirst + 10; ++epoch) {
    ASSERT_TRUE(publish(epoch));
    EXPECT_EQ(read_fixes(reader, 1).size(), 1);
  }
  // Another writer's line comes just before each of its own, and the reader keeps up.
  std::string others;
  client::append_json(others, hal::missed(2, kFirst, hal::Reason::kLate));
  for (Epoch epoch = kFirst + 10; epoch < kFirst + 14; ++epoch) {
    std::this_thread::sleep_for(std::chrono::milliseconds(900));
    ASSERT_EQ(::write(other_writer.get(), others.data(), others.size()), std::ssize(others));
    ASSERT_TRUE(publish(epoch));
    EXPECT_EQ(read_fixes(reader, 2).size(), 1);
  }
}

// Each read of this socket gives one write.
TEST(Watch, WritesALongLineAtOnce) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), 0);
  const os::Descriptor reader(ends[0]);
  const testing::Scratch dir;
  const os::Descriptor listener = os::listen_stream(os::Endpoint(dir / "socket"));
  const realtime::Child watcher({CANOPY_BIN_DIR "/canopy", "watch", dir / "socket"}, {},
                                os::Descriptor(ends[1]));
  os::Descriptor port;
  ASSERT_TRUE(eventually([&] { return static_cast<bool>(port = os::accept_stream(listener)); }));
  hal::Output fix = testing::some_fix(kFirst);
  for (DeviceId peer = 1000; peer < 1300; ++peer) fix.fix.grids.push_back({peer, kFirst, 'a'});
  const std::int64_t due_ns = os::boottime_ns() + 600 * kNsPerSecond;
  std::string line;
  client::append_json(line, fix, {}, due_ns - os::suspended_ns(), due_ns, 7);
  ASSERT_EQ(::send(port.get(), line.data(), line.size(), MSG_NOSIGNAL), std::ssize(line));
  std::string text;
  while (!text.starts_with('{')) {
    ASSERT_TRUE(eventually([&] { return unread_bytes(reader) > 0; }));
    text.resize(1 << 16);
    text.resize(::read(reader.get(), text.data(), text.size()));
  }
  EXPECT_GT(text.size(), 4096U);
  EXPECT_TRUE(text.ends_with("}\n"));
}

TEST(Watch, AStalledPipeHoldsTwoFixesWithTheirDeadlines) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::pipe2(ends.data(), O_CLOEXEC), 0);
  expect_two_old_fixes(ends);
}

TEST(Watch, AStalledSocketHoldsTwoFixesWithTheirDeadlines) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), 0);
  expect_two_old_fixes(ends);
}

}  // namespace
}  // namespace canopy::daemon
