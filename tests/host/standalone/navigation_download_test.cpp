#include "standalone/navigation_download.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <netinet/in.h>
#include <unistd.h>

#include <map>
#include <mutex>
#include <thread>

#include "capture/rinex_writer.h"
#include "frontend/receiver.h"
#include "gnss/rinex.h"
#include "standalone/front_end.h"
#include "support/refusal.h"
#include "support/scratch.h"
#include "world/world.h"

namespace canopy::standalone {
namespace {

using ::testing::HasSubstr;
using testing::refusal;

std::string navigation_at(const std::string& utc) {
  const world::World world(world::parse_scenario("start = " + utc + "\n[[venue]]\nname = 'hall'\n"));
  return capture::to_rinex(*world.broadcast_navigation());
}

// Gives each path its own whole reply, on a loopback port.
class Server {
 public:
  Server() {
    sockaddr_in address{
        .sin_family = AF_INET, .sin_port = 0, .sin_addr = {htonl(INADDR_LOOPBACK)}, .sin_zero = {}};
    socklen_t size = sizeof address;
    auto* const any = reinterpret_cast<sockaddr*>(&address);
    EXPECT_EQ(::bind(listener_.get(), any, size) | ::listen(listener_.get(), 4) |
                  ::getsockname(listener_.get(), any, &size),
              0);
    url_ = fmt::format("http://127.0.0.1:{}", ntohs(address.sin_port));
    thread_ = std::jthread([this] {
      while (const os::Descriptor client{::accept(listener_.get(), nullptr, nullptr)}) answer(client);
    });
  }
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;
  ~Server() { ::shutdown(listener_.get(), SHUT_RDWR); }

  const std::string& url() const { return url_; }
  void reply(const std::string& path, const std::string& text) {
    const std::scoped_lock lock(mutex_);
    replies_[path] = text;
  }
  void serve(const std::string& path, const std::string& body, const std::string& headers = "") {
    reply(path, "HTTP/1.0 200 OK\r\n" + headers + "\r\n" + body);
  }

 private:
  void answer(const os::Descriptor& client) {
    std::string request;
    for (char next = 0; !request.ends_with("\r\n\r\n") && ::recv(client.get(), &next, 1, 0) == 1;)
      request += next;
    const std::scoped_lock lock(mutex_);
    const auto found = replies_.find(request.substr(4, request.find(' ', 4) - 4));
    const std::string text = found != replies_.end() ? found->second : "HTTP/1.0 404 Not Found\r\n\r\n";
    ::send(client.get(), text.data(), text.size(), MSG_NOSIGNAL);
  }

  os::Descriptor listener_{::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  std::string url_;
  std::mutex mutex_;
  std::map<std::string, std::string> replies_;
  std::jthread thread_;
};

class Download : public ::testing::Test {
 protected:
  bool refresh_at(const std::string& utc) {
    return download_.refresh(gnss::unix_from_gps(gnss::parse_utc(utc)), {});
  }

  testing::Scratch dir_;
  Server server_;
  NavigationDownload download_{server_.url() + "/{year}/{day}.rnx", dir_ / "nav"};
};

TEST_F(Download, TakesTodaysFileAndOnlyOnceItHasChanged) {
  const std::string text = navigation_at("2024-03-01T08:00:00Z");
  server_.serve("/2024/061.rnx", text, "Last-Modified: Fri, 01 Mar 2024 07:50:00 GMT\r\n");
  EXPECT_TRUE(refresh_at("2024-03-01T08:00:00Z"));
  EXPECT_EQ(testing::read_text(dir_ / "nav"), text);
  EXPECT_FALSE(refresh_at("2024-03-01T08:15:00Z"));
  const std::string later = navigation_at("2024-03-01T10:00:00Z");
  server_.serve("/2024/061.rnx", later, "Last-Modified: Fri, 01 Mar 2024 09:50:00 GMT\r\n");
  EXPECT_TRUE(refresh_at("2024-03-01T10:00:00Z"));
  EXPECT_EQ(testing::read_text(dir_ / "nav"), later);
}

TEST_F(Download, TakesYesterdaysFileUntilTodaysIsThere) {
  server_.serve("/2023/365.rnx", navigation_at("2023-12-31T23:50:00Z"));
  EXPECT_TRUE(refresh_at("2024-01-01T00:10:00Z"));
}

TEST_F(Download, NoFailureOrDamageReplacesAGoodFile) {
  const std::string good = navigation_at("2024-03-01T08:00:00Z");
  dir_.write("nav", good);
  const std::string ok = "HTTP/1.0 200 OK\r\n\r\n";
  for (const auto& [reply, cause] : std::vector<std::pair<std::string, std::string>>{
           {"HTTP/1.0 503 Busy\r\n\r\n" + good, "503"},
           {"", "Empty reply"},
           {ok, "nav.download"},
           {ok + "<html>Sign in to this network</html>", "RINEX"},
           {ok + "\x1f\x8b\x08 torn", "nav.download"},
           {fmt::format("HTTP/1.0 200 OK\r\nContent-Length: {}\r\n\r\n{}", good.size() + 9, good), "9 bytes"},
           {ok + good.substr(0, good.find("\nE") + 1), "old or cut off"},
           {ok + navigation_at("2024-03-01T06:00:00Z"), "old or cut off"},
           {ok + navigation_at("2024-02-29T08:00:00Z"), "the download"},
           {"HTTP/1.0 302 Found\r\nLocation: " + server_.url() + "/plain\r\n\r\n", "http"}}) {
    server_.reply("/2024/061.rnx", reply);
    EXPECT_THAT(refusal([&] { refresh_at("2024-03-01T08:00:00Z"); }), HasSubstr(cause));
    ASSERT_EQ(testing::read_text(dir_ / "nav"), good) << cause;
    EXPECT_FALSE(std::filesystem::exists(dir_ / "nav.download")) << cause;
  }
}

TEST_F(Download, ReachesARunningDeviceThatStartedWithoutAFile) {
  server_.serve("/now", navigation_at(gnss::utc_text(gnss::gps_from_unix(std::floor(wall_clock_unix_s())))));
  Settings settings;
  settings.guest = true;
  settings.samples.format.rate_hz = 2'048'000;
  settings.navigation = dir_ / "nav";
  settings.navigation_url = server_.url() + "/now";
  const FrontEnd front_end(settings, [](const std::string&) {});
  frontend::Receiver receiver(front_end.path(), [] { return LocalNs{0}; });
  bool has_come = false;
  for (int turn = 0; turn < 6000 && !has_come; ++turn) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
    const hal::Readings readings = receiver.poll();
    has_come = readings.navigation && !readings.navigation->ephemerides.empty();
  }
  EXPECT_TRUE(has_come);
}

// These only check the text, and fetch nothing.
TEST(NavigationUrl, MustBeSafeAndHoldOnlyKnownPlaceholders) {
  check_navigation_url("https://example.org/{year}/{day}/brdc%20{year}{day}.rnx.gz");
  for (const char* url : {"http://example.org/x", "http://localhost.example.org/x",
                          "http://localhost@example.org/x", "file:///x", "brdc.rnx"})
    EXPECT_THAT(refusal([&] { check_navigation_url(url); }), HasSubstr("https://")) << url;
  EXPECT_THAT(refusal([&] { check_navigation_url("https://example.org/{month}"); }),
              HasSubstr("{year} and {day}"));
}

}  // namespace
}  // namespace canopy::standalone
