// gpsd on what the NMEA port sends. $GPSD may name another release than the system's.
#include "daemon/ports/broadcaster.h"
#include "formats/nmea.h"
#include "gnss/time.h"
#include "support.h"
#include "support/outputs.h"

namespace canopy::daemon {
namespace {

using testing::kSomeEpoch;

TEST(Gpsd, ReportsNoErrorUnderItsBoundAcrossRestartsAndWideBounds) {
  const char* other = std::getenv("GPSD");
  const std::string port = std::to_string(os::bound_address(os::listen_stream(os::Endpoint("0"))).port);
  const Running gpsd({other != nullptr ? other : "/usr/sbin/gpsd", "-N", "-n", "-b", "-S", port,
                      "udp://" + own_address(10110)});
  ASSERT_TRUE(eventually([&] {
    return testing::run_program({"gpspipe", "-w", "-n", "1", "127.0.0.1:" + port}).status == 0;
  }));
  const Running gpspipe({"/usr/bin/gpspipe", "-w", "-r", "127.0.0.1:" + port});
  ASSERT_TRUE(gpspipe.prints("WATCH"));

  Broadcaster nmea(os::parse_udp_address(own_address(10110)));
  const auto send = [&](const hal::Output& output) {
    std::string text;
    formats::append_nmea(text, output);
    nmea.send(text);
    return gpspipe.prints(text.substr(text.rfind('$'), std::string_view("$GPGBS,080000").size()));
  };
  const std::array<double, 8> bounds_m{40, 1100, 40, 1800, 11'179, 900, 40, 800};
  Epoch undated = 0;
  for (std::size_t k = 0; k < bounds_m.size(); ++k) {
    // As a new port begins.
    for (int second = 0; second < 2 && k % 5 == 0; ++second) ASSERT_TRUE(send(testing::no_fix(undated++)));
    hal::Output output = testing::some_fix(kSomeEpoch + static_cast<Epoch>(k));
    output.fix.bound_h_m = output.fix.bound_v_m = bounds_m[k];
    ASSERT_TRUE(send(output));
  }
  ASSERT_TRUE(send(testing::no_fix(kSomeEpoch + 8)));

  int positions = 0;
  std::istringstream lines(gpspipe.printed());
  for (std::string line; std::getline(lines, line);) {
    const auto report = nlohmann::json::parse(line, nullptr, false);
    if (!report.is_object() || report["class"] != "TPV" || !report.contains("lat")) continue;
    ++positions;
    const double bound_m = bounds_m.at(gnss::parse_utc(report.at("time")).seconds - 1 - kSomeEpoch);
    for (const char* error : {"eph", "epx", "epy", "epv", "sep"})
      EXPECT_GE(report.value(error, 0.0), bound_m - 0.01) << line;
  }
  EXPECT_EQ(positions, 6);
}

}  // namespace
}  // namespace canopy::daemon
