// Pushes to a real Prometheus on loopback, which runs the shipped configuration.
#include <fmt/chrono.h>
#include <netinet/in.h>
#include <sys/stat.h>

#include <regex>

#include "daemon/fleet/remote_write.h"
#include "daemon/options.h"
#include "host/daemon/support.h"
#include "standalone/http.h"
#include "support/refusal.h"

namespace canopy::daemon {
namespace {

using ::testing::HasSubstr;
using testing::refusal;

const std::filesystem::path kShipped = CANOPY_SOURCE_DIR "/packaging/monitoring";
constexpr int kPatienceS = 180;

class Prometheus {
 public:
  Prometheus() {
    std::filesystem::copy(kShipped / "rules.yml", dir_.path());
    const auto config = dir_.write("prometheus.yml", testing::read_text(kShipped / "prometheus.yml") +
                                                         "global: {evaluation_interval: 1s}\n");
    server_.emplace(Words{"/usr/bin/env", "prometheus", "--config.file=" + config.string(),
                          "--storage.tsdb.path=" + (dir_ / "data").string(),
                          "--web.listen-address=127.0.0.1:0", "--web.enable-remote-write-receiver"});
    std::string log;
    std::smatch port;
    const std::regex listening(R"(Listening on" address=127.0.0.1:(\d+))");
    const auto is_ready = [&] {
      log = server_->printed();
      return log.find("Server is ready") != std::string::npos && std::regex_search(log, port, listening);
    };
    if (!eventually([&] { return is_ready() || server_->has_ended(); }, kPatienceS) || !is_ready())
      throw std::runtime_error("Prometheus did not start: " + log);
    address_ = "http://127.0.0.1:" + port.str(1);
  }

  std::string url() const { return address_ + "/api/v1/write"; }
  nlohmann::json query(const std::string& expression) const {
    const testing::Outcome outcome =
        testing::run_program({"promtool", "query", "-o", "json", "instant", address_, expression});
    if (outcome.status != 0) throw std::runtime_error(expression + ": " + outcome.err);
    return nlohmann::json::parse(outcome.out);
  }
  double sum(const std::string& series) const {
    const nlohmann::json result = query("sum(sum_over_time(" + series + "[10m]))");
    return result.empty() ? 0 : std::stod(result[0]["value"][1].get<std::string>());
  }

 private:
  testing::Scratch dir_;
  std::optional<Running> server_;
  std::string address_;
};

// Stands between a device and Prometheus, and can lose a request or its answer.
class Gateway {
 public:
  enum class Mode : std::uint8_t { kOpen, kDown, kLosesAnswers, kRefuses, kHangs };

  explicit Gateway(std::string target) : target_(std::move(target)) {
    sockaddr_in address{
        .sin_family = AF_INET, .sin_port = 0, .sin_addr = {htonl(INADDR_LOOPBACK)}, .sin_zero = {}};
    socklen_t size = sizeof address;
    auto* const any = reinterpret_cast<sockaddr*>(&address);
    EXPECT_EQ(::bind(listener_.get(), any, size) | ::listen(listener_.get(), 4) |
                  ::getsockname(listener_.get(), any, &size),
              0);
    url_ = fmt::format("http://127.0.0.1:{}/write", ntohs(address.sin_port));
    thread_ = std::jthread([this] {
      std::vector<os::Descriptor> hanging;
      while (os::Descriptor client{::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC)}) {
        ++connections;
        if (mode == Mode::kHangs)
          hanging.push_back(std::move(client));
        else if (mode != Mode::kDown)
          answer(client);
      }
    });
  }
  Gateway(const Gateway&) = delete;
  Gateway& operator=(const Gateway&) = delete;
  ~Gateway() { ::shutdown(listener_.get(), SHUT_RDWR); }

  const std::string& url() const { return url_; }

  std::atomic<Mode> mode = Mode::kOpen;
  std::atomic<int> connections = 0;
  std::atomic<int> slow_s = 0;  // its clock

 private:
  void answer(const os::Descriptor& client) const {
    std::string head;
    for (char next = 0; !head.ends_with("\r\n\r\n") && ::recv(client.get(), &next, 1, 0) == 1;) head += next;
    const std::string_view length = "Content-Length: ";
    if (head.find(length) == std::string::npos) return;
    std::string body(std::stoul(head.substr(head.find(length) + length.size())), 0);
    ::recv(client.get(), body.data(), body.size(), MSG_WAITALL);
    const bool has_samples = body.size() > 1;
    const long status =
        has_samples && mode == Mode::kRefuses ? 400 : standalone::Poster(target_, {}, {}).post(body).status;
    if (has_samples && mode == Mode::kLosesAnswers) return;
    const std::string text =
        fmt::format("HTTP/1.0 {} Status\r\nDate: {:%a, %d %b %Y %T} GMT\r\n\r\n{}", status,
                    fmt::gmtime(std::time(nullptr) - slow_s), status == 400 ? "out of\x1b order\n" : "");
    ::send(client.get(), text.data(), text.size(), MSG_NOSIGNAL);
  }

  std::string target_;
  os::Descriptor listener_{::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  std::string url_;
  std::jthread thread_;
};

Report good(std::uint64_t seconds, const std::string& venue = "hall") {
  return {{venue, {{{"canopy_fleet_seconds", "cause", "good"}, seconds}}}};
}

TEST(Push, ManyDevicesShareAFewSeriesAndTheirCountsAddUp) {
  const Prometheus prometheus;
  for (int device = 0; device < 200; ++device) {
    Outbox outbox(prometheus.url());
    outbox.add(good(300, "Gare de l'Est \"\u00e9\""), 0);
    try {
      outbox.send(0, {});
    } catch (const InputError& error) {
      EXPECT_THAT(error.what(), HasSubstr("duplicate sample"));
    }
  }
  // Two of them draw the same lane and millisecond in one run of 50, and four such pairs in one of 10^8.
  EXPECT_THAT(prometheus.sum("canopy_fleet_seconds"),
              ::testing::AllOf(::testing::Ge(197 * 300), ::testing::Le(200 * 300)));
  const nlohmann::json series = prometheus.query("last_over_time(canopy_fleet_seconds[10m])");
  EXPECT_LE(series.size(), 32);
  EXPECT_EQ(series[0]["metric"]["venue"], "Gare de l'Est \"\u00e9\"");
}

TEST(Push, CountsOutlastAnOutageAndALostAnswerAndCountOnce) {
  const Prometheus prometheus;
  Gateway gateway(prometheus.url());
  Outbox outbox(gateway.url());
  const auto push = [&](Gateway::Mode mode, std::uint64_t seconds) {
    gateway.mode = mode;
    outbox.add(good(seconds, std::to_string(seconds)), 0);
    outbox.send(0, {});
  };
  EXPECT_THROW(push(Gateway::Mode::kDown, 1), InputError);
  EXPECT_EQ(prometheus.sum("canopy_fleet_seconds"), 0);
  EXPECT_THROW(push(Gateway::Mode::kLosesAnswers, 10), InputError);
  EXPECT_EQ(prometheus.sum("canopy_fleet_seconds"), 11);
  EXPECT_THROW(push(Gateway::Mode::kLosesAnswers, 100), InputError);
  push(Gateway::Mode::kOpen, 1000);
  EXPECT_EQ(prometheus.sum("canopy_fleet_seconds"), 1111);
  // A report that the server calls bad does not block the next.
  EXPECT_THAT(refusal([&] { push(Gateway::Mode::kRefuses, 5); }), HasSubstr("answers 400: out of order"));
  push(Gateway::Mode::kOpen, 10000);
  EXPECT_EQ(prometheus.sum("canopy_fleet_seconds"), 11111);
}

TEST(Push, ADeviceThatIsOfflineKeepsFewReportsAndNoOldOnes) {
  const Prometheus prometheus;
  Outbox outbox(prometheus.url());
  for (int k = 0; k < 1000; ++k) outbox.add(good(1, "many"), 0);
  outbox.send(0, {});
  EXPECT_EQ(prometheus.sum("canopy_fleet_seconds{venue='many'}"), Outbox::kMostReports);
  outbox.add(good(1, "old"), 0);
  outbox.add(good(10, "old"), 1);
  outbox.send(Outbox::kKeptS + 1, {});
  EXPECT_EQ(prometheus.sum("canopy_fleet_seconds{venue='old'}"), 10);
}

TEST(Push, TheServersClockDatesTheSamples) {
  const Prometheus prometheus;
  Gateway gateway(prometheus.url());
  gateway.slow_s = 1800;
  Outbox outbox(gateway.url());
  outbox.add(good(7), 0);
  outbox.send(0, {});
  EXPECT_EQ(prometheus.sum("canopy_fleet_seconds"), 0);
  EXPECT_EQ(prometheus.query("sum_over_time(canopy_fleet_seconds[10m] offset 29m)").size(), 1);
}

TEST(Push, BadOptionsAreRefused) {
  const auto refused = [](std::vector<const char*> words) {
    words.insert(words.end(), {"--id", "1", "--data", "data", "--solo"});
    return refusal([&] { parse_library_options(words); });
  };
  EXPECT_THAT(refused({"--push-url", "http://localhost.invalid/write"}),
              HasSubstr("must begin with https://"));
  EXPECT_THAT(refused({"--push-venue", "hall"}), HasSubstr("requires --push-url"));
  EXPECT_THAT(refused({"--push-url", "http://127.0.0.1/w", "--push-venue", "\xff"}), HasSubstr("UTF-8"));
  EXPECT_THAT(refused({"--push-url", "http://127.0.0.1/w", "--push-period-s", "0"}),
              HasSubstr("--push-period-s"));
}

class Pushing : public Daemons {
 protected:
  // It has a pipe in place of a radio, so it runs for as long as a slow machine needs.
  Words pushing(int id, const std::string& url) {
    EXPECT_EQ(::mkfifo(file(id, ".pipe").c_str(), 0600), 0);
    pipes_.emplace_back(::open(file(id, ".pipe").c_str(), O_RDWR | O_CLOEXEC));
    return bare(id) + Words{"--solo", "--samples",  file(id, ".pipe"), "--format",
                            "ci8",    "--rate",     "2048000",         "--sample-delay-s",
                            "0.1",    "--position", "47.6,-122.3,20",  "--push-url",
                            url};
  }

  std::vector<os::Descriptor> pipes_;
};

TEST_F(Pushing, DaemonsReportTheirCausesWithoutIdOrPositionAndFillTheDashboard) {
  generate(1, 0.01);
  const Prometheus prometheus;
  const Running named(pushing(1, prometheus.url()) + Words{"--push-period-s", "1", "--push-venue", "hall"});
  const Running unnamed(pushing(2, prometheus.url()) + Words{"--push-period-s", "1"});
  const Running lost(pushing(3, prometheus.url()) + Words{"--push-period-s", "1", "--push-venue", "auto"});
  for (const char* venue : {"hall", "(none)", "(outside)"}) {
    const std::string series =
        fmt::format("canopy_fleet_problem_seconds{{venue='{}', problem='no_samples'}}", venue);
    ASSERT_TRUE(eventually([&] { return prometheus.sum(series) > 0; }, kPatienceS)) << named.printed();
  }
  EXPECT_GT(prometheus.sum("canopy_fleet_seconds{cause='no_samples', release='" CANOPY_RELEASE "'}"), 0);

  // Devices that wait for their fixes, without the minute that it would take.
  Tally tally;
  Status status;
  for (int second = 0; second < 1500; ++second) {
    if (second == 40) status.last = {.confidence = 0.9};
    if (second == 100) status.health.bound_cause = device::BoundCause::kSignalMoved;
    tally.add(status, "platform", second);
  }
  Outbox outbox(prometheus.url());
  outbox.add(tally.take(), 0);
  outbox.send(0, {});
  ASSERT_TRUE(eventually(
      [&] {
        return prometheus.query("ALERTS{venue='platform'}").size() == 2 &&
               !prometheus.query("canopy:wait_seconds:sum10m{venue='platform'}").empty();
      },
      kPatienceS));

  std::map<std::string, double> shown;
  const auto dashboard = nlohmann::json::parse(testing::read_text(kShipped / "dashboard.json"));
  for (const nlohmann::json& panel : dashboard["panels"]) {
    const std::string expression = panel["targets"][0]["expr"];
    const auto of = [&](const char* venue) {
      return prometheus.query(std::regex_replace(expression, std::regex(R"(\$venue)"), venue));
    };
    EXPECT_FALSE(of(".+").empty()) << expression;
    for (const nlohmann::json& series : of("platform"))
      shown[panel["title"]] += std::stod(series["value"][1].get<std::string>());
  }
  EXPECT_NEAR(shown["Good fixes by venue"], 0.04, 1e-9);
  EXPECT_NEAR(shown["Causes of the seconds without a good fix"], 0.96, 1e-9);
  EXPECT_EQ(shown["Waits of over 30 s, or without an end"], 1);
  EXPECT_EQ(shown["Causes of the mean wait"], 40);
  EXPECT_EQ(shown["Running devices by venue"], 2.5);

  for (const nlohmann::json& series : prometheus.query("{__name__=~'canopy_fleet_.*'}")) {
    for (const auto& [name, value] : series["metric"].items())
      EXPECT_THAT(name, ::testing::AnyOf("__name__", "venue", "release", "lane", "cause", "problem", "le"));
  }
}

TEST_F(Pushing, AServerThatHangsHoldsUpNeitherTheDaemonNorItsStop) {
  generate(1, 0.01);
  Gateway gateway("");
  gateway.mode = Gateway::Mode::kHangs;
  Running daemon(pushing(1, gateway.url()) + Words{"--push-period-s", "1"});
  ASSERT_TRUE(eventually([&] { return gateway.connections > 0; }, kPatienceS));
  // The device's own thread gives the status, and the push would last for a minute.
  ASSERT_TRUE(eventually([&] { return status(1).contains("has_fix"); }));
  daemon.signal(SIGTERM);
  EXPECT_EQ(daemon.ending(), "exit code 0");
  EXPECT_THAT(daemon.printed(), ::testing::Not(HasSubstr("took no report")));
}

TEST_F(Pushing, AStoppingDaemonTriesALastPush) {
  generate(1, 0.01);
  Gateway gateway("");
  gateway.mode = Gateway::Mode::kHangs;
  Running daemon(pushing(1, gateway.url()));
  ASSERT_TRUE(daemon.prints("no fix"));
  daemon.signal(SIGTERM);
  EXPECT_EQ(daemon.ending(), "exit code 0");
  EXPECT_TRUE(eventually([&] { return gateway.connections > 0; }));
}

}  // namespace
}  // namespace canopy::daemon
