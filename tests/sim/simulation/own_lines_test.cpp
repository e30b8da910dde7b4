// What a lone device's client gets, and when.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "check/checker.h"
#include "run/keys.h"
#include "simulation/handset.h"

namespace canopy::simulation {
namespace {

struct Line {
  hal::Reason reason;
  double latency_ms;
};

class KeepsLines final : public Keeper, private run::Records {
 public:
  explicit KeepsLines(std::vector<Line>& lines) : lines_(lines) {}
  run::Records& records() override { return *this; }

 private:
  void add_output(const hal::Output& output, double latency_ms) override {
    lines_.push_back({output.reason_code, latency_ms});
  }
  void add_truth(const check::TruthLine& /*truth*/) override {}
  void add_audit(const check::AuditRecord& /*record*/) override {}

  std::vector<Line>& lines_;
};

std::vector<Line> lines_under(const std::string& events) {
  const world::World world(world::parse_scenario(
      "duration_s = 70\nvenue = [{devices = 1, cn0_dbhz = 40, churn_per_min = 0}]\nevent = [" + events +
      "]"));
  const run::Options options{.signal = run::Signal::kCorrelator};
  const link::MemberList members(run::member_list_for(world, std::array{DeviceId{1}}));
  std::vector<Line> lines;
  Handset(world, 1, options, members, std::make_unique<KeepsLines>(lines)).advance(69);
  return lines;
}

TEST(OwnLines, ADeviceWhoseOscillatorNoCorrelatorFollowsStillAnswersEachEpoch) {
  std::string steps;
  for (int k = 0; k < 7; ++k)
    steps += fmt::format("{{kind = 'clock_jump', at_s = {}, jump_ppm = -100}},", 10 + 4 * k);
  const std::vector<Line> lines = lines_under(steps);
  ASSERT_GT(lines.size(), 60);
  for (const Line& line : std::span(lines).last(20)) {
    EXPECT_EQ(line.reason, hal::Reason::kNoAssistance);
    EXPECT_NEAR(line.latency_ms, 125, 125);
  }
}

TEST(OwnLines, NoneComesBeforeItsEpochHasEndedAfterAStallAtTheStart) {
  const std::vector<Line> lines =
      lines_under("{kind = 'sample_gap', at_s = 1, for_s = 25, gap_ms = 1000, silent = true}");
  ASSERT_GT(lines.size(), 60);
  for (const Line& line : lines) EXPECT_GE(line.latency_ms, 0);
  EXPECT_GE(std::ranges::count(lines, hal::Reason::kNone, &Line::reason), 25);
}

}  // namespace
}  // namespace canopy::simulation
