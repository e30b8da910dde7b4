// The client on real sockets, against a stand-in for canopyd.
#include "client/client.h"

#include <gmock/gmock.h>

#include <thread>

#include "client/json.h"
#include "os/socket.h"
#include "support/outputs.h"
#include "support/scratch.h"

namespace canopy::client {
namespace {

using hal::Status;
using ::testing::HasSubstr;
using testing::some_fix;

constexpr std::int64_t kHourNs = 3600 * kNsPerSecond;

std::string line_of(Epoch epoch, std::int64_t due_in_ns) {
  std::string line;
  append_json(line, some_fix(epoch), {}, os::monotonic_ns() + due_in_ns);
  return line;
}

class Socket : public ::testing::Test {
 protected:
  Socket() {
    client_.add(7, path_, [this](const hal::Output& output) { outputs_.push_back(output); });
  }

  void start_device() {
    const os::Descriptor listener = os::listen_stream(os::Endpoint(path_));
    poll_until([&] { return static_cast<bool>(device_ = os::accept_stream(listener)); });
  }
  void say(std::string_view text) {
    ASSERT_EQ(::send(device_.get(), text.data(), text.size(), 0), text.size());
  }
  void await(std::size_t count) {
    poll_until([&] { return outputs_.size() >= count; });
  }
  void poll_until(const std::function<bool()>& done) {
    for (const std::int64_t end_ns = os::monotonic_ns() + 30 * kNsPerSecond; !done(); client_.poll(20)) {
      if (os::monotonic_ns() > end_ns) throw std::runtime_error("the client is stuck");
    }
  }

  testing::Scratch scratch_;
  std::string path_ = scratch_ / "socket";
  Client client_;
  os::Descriptor device_;
  std::vector<hal::Output> outputs_;
};

TEST_F(Socket, JoinsALineThatComesInPieces) {
  start_device();
  const std::string line = line_of(1, kHourNs);
  say(line.substr(0, 50));
  client_.poll(20);
  say(line.substr(50) + line_of(2, kHourNs));
  await(2);
  EXPECT_EQ(outputs_[0].status, Status::kFix);
  EXPECT_EQ(outputs_[0].fix.position.lat_deg, 47.6);
  EXPECT_EQ(outputs_[1].epoch, 2);
}

TEST_F(Socket, FixThatWentStaleInTheSocketIsMissed) {
  start_device();
  say(line_of(1, 5 * kNsPerMs));
  std::this_thread::sleep_for(std::chrono::milliseconds(10));
  await(1);
  EXPECT_EQ(outputs_[0].status, Status::kMissed);
}

TEST_F(Socket, UnreadableLineOrOneWithNoDeadlineIsMissed) {
  start_device();
  std::string undated;
  append_json(undated, some_fix(3));
  say(line_of(1, kHourNs) + "{\"epoch\":2,\n" + undated + line_of(4, kHourNs));
  await(4);
  EXPECT_EQ(outputs_[1].status, Status::kMissed);
  EXPECT_EQ(outputs_[2].status, Status::kMissed);
  EXPECT_EQ(outputs_[3].status, Status::kFix);
}

TEST_F(Socket, ReportsADeadDeviceByItselfAndFindsItAgain) {
  start_device();
  say(line_of(1, -700 * kNsPerMs) + "{\"half a line");
  device_ = {};
  await(3);
  EXPECT_EQ(outputs_[2].status, Status::kMissed);
  EXPECT_THAT(outputs_[2].reason, HasSubstr("down"));

  start_device();
  say(line_of(100, kHourNs));
  await(100);
  for (std::size_t k = 0; k < outputs_.size(); ++k) EXPECT_EQ(outputs_[k].epoch, k + 1);
  EXPECT_EQ(outputs_.back().status, Status::kFix);
}

TEST(Endpoint, OnlyLoopbackAndUnixSocketsShareTheClientsClock) {
  for (const char* local : {"4710", "localhost:4710", "127.3.2.1:4710", "./socket", "@name"}) {
    EXPECT_TRUE(os::Endpoint(local).is_local()) << local;
  }
  EXPECT_FALSE(os::Endpoint("192.0.2.1:4710").is_local());
}

TEST_F(Socket, RemovedDeviceGetsNoMoreLines) {
  client_.expect(7, 1, os::monotonic_ns() - 1);
  client_.remove(7);
  client_.poll(20);
  EXPECT_TRUE(outputs_.empty());
}

}  // namespace
}  // namespace canopy::client
