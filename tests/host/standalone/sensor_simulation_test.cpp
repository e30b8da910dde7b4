// The real sensor feed on a real file, under a simulated clock and seeded faults. A driver appends to the
// file while it is trimmed, rotated, emptied and written back, and while the daemon, the driver and the
// machine restart. No line of another run may pass for fresh, and no sound line may be lost or come twice.
#include <gmock/gmock.h>

#include <fstream>
#include <random>

#include "frontend/receiver.h"
#include "standalone/sensor_feed.h"
#include "support/scratch.h"

namespace canopy::standalone {
namespace {

constexpr std::int64_t kTurnNs = 50 * kNsPerMs;
constexpr int kTurns = 2400;

class SensorSimulation : public ::testing::TestWithParam<unsigned> {
 protected:
  // Each reading is told from all others by its value, which is its index here.
  struct Reading {
    int boot = 0;
    std::int64_t at_ns = 0;
    bool is_owed = false;  // the running daemon has had the chance to read it
    int handed = 0;        // to the running daemon
  };

  struct Daemon {
    explicit Daemon(SensorSimulation& test)
        : origin_ns(test.now_ns_),
          feed(test.settings_, test.warn_, feeder, Boot{test.boot_id(), [&test] { return test.now_ns_; }}) {
      feeder.set_clock(origin_ns, 0);
      receiver.emplace(feeder.path(), [&test] { return test.now_ns_; });
    }
    std::int64_t origin_ns;
    frontend::Feeder feeder{1};
    SensorFeed feed;
    std::optional<frontend::Receiver> receiver;
    std::vector<DeviceId> neighbours;
  };

  SensorSimulation() {
    settings_.sensors = scratch_.write("sensors", "");
    start_driver();
  }

  std::int64_t draw(std::int64_t count) { return static_cast<std::int64_t>(random_() % count); }
  bool once_in(std::int64_t turns) { return draw(turns) == 0; }
  std::string boot_id() const { return "b007-" + std::to_string(boot_); }
  std::string content() const { return testing::read_text(settings_.sensors); }
  void append(std::string_view text) const { std::ofstream(settings_.sensors, std::ios::app) << text; }
  void replace(const std::string& text) {
    std::filesystem::rename(scratch_.write("draft", text), settings_.sensors);
  }
  std::string trimmed() {
    const std::string text = content();
    return text.substr(draw(std::ssize(text) + 1));
  }

  // It gives its list when it starts, and then on a change.
  void start_driver() {
    driver_ = std::ofstream(settings_.sensors, std::ios::app);
    has_lost_name_ = false;
    write_list();
  }
  void write_list() {
    const std::string peer = std::to_string(++listed_) + "=7007";
    driver_ << sensor_json({now_ns_, std::vector{parse_neighbour(peer)}, boot_id()}) << std::flush;
    is_list_owed_ = daemon_.has_value();
  }

  void make_reading() {
    const auto value = static_cast<double>(readings_.size());
    SensorLine line{now_ns_, hal::BarometerSample{0, value}, boot_id()};
    if (once_in(2)) line.reading = hal::RangingResult{.peer = 2, .sent = now_ns_, .distance_m = value};
    const std::int64_t delay_ns = once_in(10) ? draw(10 * kNsPerSecond) : 0;
    coming_.insert({now_ns_ + delay_ns, {readings_.size(), sensor_json(line)}});
    readings_.push_back({boot_, now_ns_});
  }

  void drive() {
    make_reading();
    for (; !coming_.empty() && coming_.begin()->first <= now_ns_; coming_.erase(coming_.begin())) {
      const auto& [index, text] = coming_.begin()->second;
      if (once_in(100)) {
        // It is killed in mid-line, and its successor's first line is joined to the stump.
        driver_ << text.substr(0, draw(std::ssize(text) - 1)) << std::flush;
        now_ns_ += kNsPerMs;
        start_driver();
        continue;
      }
      driver_ << text << std::flush;
      readings_[index].is_owed = daemon_ && readings_[index].at_ns > daemon_->origin_ns;
    }
    now_ns_ += kNsPerMs;
    if (once_in(100)) write_list();
    if (has_lost_name_ && once_in(20))
      driver_ = std::ofstream(settings_.sensors, std::ios::app), has_lost_name_ = false;
  }

  // What destroys lines comes only when the daemon has read them, since no reader could save them otherwise.
  void disturb_file(bool may_destroy) {
    switch (draw(may_destroy ? 8 : 3)) {
      case 0:  // rotated
        std::filesystem::rename(settings_.sensors, scratch_ / "sensors.1");
        append("");
        has_lost_name_ = true;
        return;
      case 1:  // copied, as by an editor
        replace(content());
        has_lost_name_ = true;
        return;
      case 2:  // lines that no driver of this release would write
        return append(once_in(2) ? "nonsense\n"
                                 : sensor_json({draw(kNsPerSecond), hal::BarometerSample{0, 0}}));
      case 3:
        replace(trimmed());
        has_lost_name_ = true;
        return;
      case 4:
        scratch_.write("sensors", trimmed());
        return;
      case 5:  // emptied, and written back at any pace from any time on
        write_back_ = content();
        write_back_at_ns_ = now_ns_ + draw(once_in(2) ? kNsPerSecond : 70 * kNsPerSecond);
        scratch_.write("sensors", "");
        return;
      case 6:
        backup_ = content();
        return;
      default:
        write_back_.clear();
        scratch_.write("sensors", backup_);
    }
  }

  // A filter writes in blocks, so the driver's lines come in the middle of its own.
  void write_back() {
    if (write_back_.empty() || now_ns_ < write_back_at_ns_) return;
    const std::size_t size = std::min<std::size_t>(draw(once_in(5) ? 50'000 : 300), write_back_.size());
    append(std::string_view(write_back_).substr(0, size));
    write_back_.erase(0, size);
  }

  void note_handed(double value, LocalNs at) {
    Reading& reading = readings_.at(std::llround(value));
    EXPECT_EQ(reading.boot, boot_) << "a line of another boot";
    EXPECT_GE(reading.at_ns, daemon_->origin_ns) << "a line of an earlier run";
    EXPECT_EQ(at, reading.at_ns - daemon_->origin_ns) << "a wrong date";
    EXPECT_EQ(++reading.handed, 1) << "a line that came twice";
    ++handed_;
  }

  void pump() {
    daemon_->feed.pump(now_ns_ - daemon_->origin_ns);
    const hal::Readings polled = daemon_->receiver->poll();
    for (const hal::BarometerSample& sample : polled.barometer) note_handed(sample.height_m, sample.at);
    for (const hal::RangingResult& result : polled.ranging)
      note_handed(result.distance_m.value_or(0), result.sent);
    if (polled.neighbours) {
      EXPECT_GE(*polled.neighbours, daemon_->neighbours) << "an older list";
      daemon_->neighbours = *polled.neighbours;
    }
    EXPECT_THAT(daemon_->neighbours, ::testing::Each(::testing::Gt(listed_before_boot_)))
        << "a list of another boot";
    if (is_list_owed_) {
      EXPECT_THAT(daemon_->neighbours, ::testing::ElementsAre(listed_)) << "a lost list";
    }
    EXPECT_TRUE(std::ranges::none_of(readings_, [](const Reading& each) {
      return each.is_owed && each.handed == 0;
    })) << "a lost line";
  }

  void stop_daemon() {
    daemon_.reset();
    is_list_owed_ = false;
    for (Reading& reading : readings_) reading = {reading.boot, reading.at_ns};
  }

  // The clock runs through the same readings again.
  void reboot() {
    stop_daemon();
    ++boot_;
    now_ns_ = draw(20 * kNsPerSecond);
    write_back_at_ns_ = 0;
    coming_.clear();
    listed_before_boot_ = listed_;
    start_driver();
  }

  void turn() {
    now_ns_ += kTurnNs;
    if (once_in(600)) reboot();
    if (once_in(300)) stop_daemon();
    // A driver must open its file anew after a rotation. The feed bridges the wait, but not across a restart.
    if (!daemon_ && !has_lost_name_ && once_in(10)) daemon_.emplace(*this), now_ns_ += kNsPerMs;
    drive();
    write_back();
    if (once_in(50) && !has_lost_name_ && !is_unread_) disturb_file(false), is_unread_ = true;
    stalled_turns_ = stalled_turns_ > 0 ? stalled_turns_ - 1 : once_in(100) ? draw(40) : 0;
    if (daemon_ && stalled_turns_ > 0) return;
    if (daemon_) pump();
    is_unread_ = false;
    if (once_in(25)) disturb_file(true), is_unread_ = true;
  }

  std::mt19937_64 random_{GetParam()};
  testing::Scratch scratch_;
  Settings settings_;
  Warn warn_ = [](const std::string&) {};
  int boot_ = 0;
  std::int64_t now_ns_ = kNsPerSecond;
  std::optional<Daemon> daemon_;
  std::int64_t stalled_turns_ = 0;
  bool is_unread_ = false;  // the daemon has not yet seen the file that has the name
  int handed_ = 0;

  std::ofstream driver_;
  bool has_lost_name_ = false;  // the driver's file has
  std::vector<Reading> readings_{{-1}};
  std::multimap<std::int64_t, std::pair<std::size_t, std::string>> coming_;
  DeviceId listed_ = 0;
  DeviceId listed_before_boot_ = 0;
  bool is_list_owed_ = false;

  std::string backup_;
  std::string write_back_;
  std::int64_t write_back_at_ns_ = 0;
};

TEST_P(SensorSimulation, NoLineOfAnotherRunPassesForFreshAndNoSoundLineIsLost) {
  for (int count = 0; count < kTurns && !HasFailure(); ++count) turn();
  EXPECT_GT(handed_, kTurns / 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SensorSimulation, ::testing::Range(0U, 12U));

}  // namespace
}  // namespace canopy::standalone
