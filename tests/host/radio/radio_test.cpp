// Through SoapySDR itself, with the module in module/ in place of hardware.
#include "diskshim/monitor.h"
#include "gnss/time.h"
#include "host/daemon/support.h"
#include "radio/soapy_radio.h"
#include "standalone/assistant.h"
#include "support/refusal.h"

namespace canopy::radio {
namespace {

using daemon::eventually;
using daemon::Words;
using daemon::operator+;  // NOLINT(misc-unused-using-decls): the linter misses its uses
using ::testing::HasSubstr;
using testing::refusal;

constexpr const char* kModules = CANOPY_BIN_DIR "/../soapy";
constexpr std::int64_t kOverflowSamples = 281'190;

class Radio : public daemon::Daemons {
 protected:
  Radio() { ::setenv("SOAPY_SDR_PLUGIN_PATH", kModules, 1); }

  std::string name(const std::string& more) const {
    return fmt::format("driver=file,path={},folder={},start_ns={},{}", file(1, ".sigmf-data"),
                       dir_.path().string(), start_ns_, more);
  }
  // On a minute of zeros.
  std::unique_ptr<standalone::Radio> open(const std::string& more, standalone::RadioSettings settings = {}) {
    std::filesystem::resize_file(dir_.write("1.sigmf-data", ""), 240'000'000);
    settings.name = name(more);
    return open_radio(settings, [this](const std::string& text) { warnings_ += text + "\n"; });
  }
  std::string settings() const { return testing::read_text(dir_ / "settings"); }
  static std::int64_t lost_until_samples(standalone::Radio& radio) {
    std::int64_t lost = 0;
    EXPECT_TRUE(eventually([&] {
      const standalone::Radio::Block block = radio.read();
      lost += block.lost;
      return !block.bytes.empty();
    }));
    return lost;
  }

  std::int64_t start_ns_ = os::monotonic_ns();
  std::string warnings_;
};

TEST_F(Radio, IsTunedToL1WithItsAntennaUnpowered) {
  EXPECT_EQ(open("bias=biastee")->format().rate_hz, 2'048'000);
  EXPECT_EQ(settings(), "rate=2048000\nfrequency=1575420000\nautomatic=1\nbiastee=false\n");
}

TEST_F(Radio, TakesAGainAnOffsetAndABiasTeeUnderItsDriversName) {
  EXPECT_EQ(
      open("bias=bias_tx", {.name = "", .if_hz = 50'000, .gain_db = 40, .bias_tee = true})->format().if_hz,
      50'000);
  EXPECT_EQ(settings(), "rate=2048000\nfrequency=1575370000\nautomatic=0\ngain=40\nbias_tx=true\n");
}

TEST_F(Radio, NamesWhatIsWrongWithItsSettings) {
  EXPECT_THAT(refusal([&] { open_radio({"no_such_driver"}, {}); }), HasSubstr("file"));
  EXPECT_THAT(refusal([&] { open_radio({"serial=1"}, {}); }), HasSubstr("must name an installed"));
  EXPECT_THAT(refusal([&] { open_radio({"file"}, {}); }), HasSubstr("no such device is plugged in"));
  EXPECT_THAT(refusal([&] { open("", {.name = "", .gain_db = 60}); }), HasSubstr("from 0 to 49.6"));
  EXPECT_THAT(refusal([&] { open("", {.name = "", .bias_tee = true}); }), HasSubstr("no bias tee"));
  EXPECT_THAT(refusal([&] { open("", {.name = "", .if_hz = 900'000}); }), HasSubstr("not in its band"));
  EXPECT_THAT(refusal([&] { open("stamps=1,lag_ms=600"); }), HasSubstr("late"));
}

TEST_F(Radio, StatesItsDelayFromItsBuffersAndItsClock) {
  EXPECT_DOUBLE_EQ(open("")->delay_s(), 0.008 + 0.01);
  const double delay_s = open("stamps=1,lag_ms=70")->delay_s();
  EXPECT_GE(delay_s, 0.008 + 0.01 + 0.07);
  EXPECT_LT(delay_s, 0.15);
}

TEST_F(Radio, CountsAnOverflowToTheSampleByItsStamps) {
  const auto radio = open("stamps=1");
  EXPECT_EQ(lost_until_samples(*radio), 0);
  dir_.write("overflow", "");
  EXPECT_EQ(lost_until_samples(*radio), kOverflowSamples);
  EXPECT_EQ(lost_until_samples(*radio), 0);
}

TEST_F(Radio, MarksAnOverflowWithoutStamps) {
  const auto radio = open("");
  EXPECT_EQ(lost_until_samples(*radio), 0);
  dir_.write("overflow", "");
  EXPECT_EQ(lost_until_samples(*radio), 1);
}

TEST_F(Radio, KeepsCountWhileItIsUnplugged) {
  const auto radio = open("");
  const std::int64_t before_ns = os::monotonic_ns();
  lost_until_samples(*radio);
  dir_.write("unplugged", "");
  std::int64_t lost = 0;
  for (int turn = 0; turn < 6; ++turn) lost += radio->read().lost;
  std::filesystem::remove(dir_ / "unplugged");
  lost += lost_until_samples(*radio);
  const double gone_s = static_cast<double>(os::monotonic_ns() - before_ns) * 1e-9;
  EXPECT_LT(static_cast<double>(lost) / 2'048'000, gone_s);
  EXPECT_GT(static_cast<double>(lost) / 2'048'000, gone_s / 2);
  EXPECT_THAT(warnings_, ::testing::ContainsRegex("gives no samples.*no such device.*is back"));
}

// The client holds every fix to its bounds and its deadline.
TEST_F(Radio, GivesADaemonFixesThroughAnOverflowAndAnUnplugging) {
  generate(1, 90, 33);
  start_ns_ = os::monotonic_ns();
  diskshim::Monitor shim;
  shim.set_clock_step_s(gnss::unix_from_gps(gnss::parse_utc("2024-03-01T08:00:00Z")) -
                        standalone::wall_clock_unix_s());
  daemon::Running running(
      bare(1) + Words{"--solo", "--radio", name("stamps=1"), "--position", "47.6,-122.34,20"},
      shim.environment() + Words{std::string("SOAPY_SDR_PLUGIN_PATH=") + kModules});
  watch(1);
  ASSERT_TRUE(await(1, 2, is_fix)) << running.printed();
  dir_.write("overflow", "");
  EXPECT_TRUE(eventually([&] {
    client_.poll(0);
    return status(1).value("problems", nlohmann::json::array()).dump().find("samples_lost") !=
           std::string::npos;
  }));
  ASSERT_TRUE(await(1, 2, is_fix)) << running.printed();
  dir_.write("unplugged", "");
  ASSERT_TRUE(await(1, 2, std::not_fn(is_fix))) << running.printed();
  std::filesystem::remove(dir_ / "unplugged");
  ASSERT_TRUE(await(1, 2, is_fix)) << running.printed();
  running.signal(SIGTERM);
  EXPECT_EQ(running.ending(), "exit code 0");
}

}  // namespace
}  // namespace canopy::radio
