// Whole clusters under one fault each, judged from outside. Every run must pass the checker, and must also
// show that the fault struck and that the devices went on serving, since silence breaks no promise.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "check/folder.h"
#include "check/rules/fix_error.h"
#include "check/verdict.h"
#include "support/program.h"
#include "support/seeds.h"

namespace canopy {
namespace {

using check::OutputLine;
using hal::Status;

enum class Who { kDrawn, kOthers, kAll };

const auto kSystems = ::testing::Values("['G']", "['G', 'E', 'C']");

class Cluster : public ::testing::Test {
 protected:
  virtual std::string systems() const = 0;

  // Twenty devices for 28 s. `rest` goes on in their venue's table.
  void run(const std::string& rest) {
    const auto scenario = scratch_.write(
        "fault.toml", "seed = " + std::to_string(seed_) + "\nsystems = " + systems() +
                          "\nduration_s = 28\n[[venue]]\nname = 'hall'\ndevices = 20\nchurn_per_min = 0\n" +
                          rest);
    const testing::Outcome outcome =
        testing::run_canopy({"run", scenario, "--virtual", "--signal", "correlator", "--audit", "-j", "1",
                             "--out", scratch_ / "run"});
    ASSERT_LE(outcome.status, 1) << outcome.err;
    const check::RunFolder folder(scratch_ / "run");
    info_ = folder.run();
    devices_.clear();
    const check::Verdict verdict = check::conclude(check::check_folder(
        folder, {0}, [&](const check::DeviceRecords& records) { devices_.push_back(records); }));
    EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
    EXPECT_EQ(verdict.tally.uncovered_fixes, 0) << "the bounds were not tested";
  }

  // One event from 12 s to 20 s.
  void run_event(const std::string& keys) { run("[[event]]\nat_s = 12\nfor_s = 8\n" + keys); }

  bool drawn(DeviceId device) const { return std::ranges::count(info_.events.at(0).devices, device) > 0; }

  // The mean of value(line), or of value(line, truth), over the seconds [from_s, to_s).
  template <typename Value>
  double mean(Who who, int from_s, int to_s, Value value) const {
    double sum = 0;
    double count = 0;
    for (const check::DeviceRecords& device : devices_) {
      for (const OutputLine& line : device.outputs) {
        const Epoch second = line.epoch - info_.start_epoch;
        if (second < from_s || second >= to_s) continue;
        if (who != Who::kAll && drawn(line.device) != (who == Who::kDrawn)) continue;
        if constexpr (std::is_invocable_v<Value, OutputLine>) {
          sum += std::invoke(value, line);
        } else {
          sum += value(line, *std::ranges::find(device.truth, line.epoch, &check::TruthLine::epoch));
        }
        ++count;
      }
    }
    return check::share(sum, count);
  }

  double share(Status status, Who who, int from_s, int to_s) const {
    return mean(who, from_s, to_s, [&](const OutputLine& line) { return line.status == status; });
  }

  // The share of the drawn devices whose grids the others used.
  double use_of_drawn(int from_s, int to_s) const {
    const auto count = static_cast<double>(info_.events.at(0).devices.size());
    return mean(Who::kOthers, from_s, to_s, [&](const OutputLine& line) {
      return std::ranges::count_if(
                 line.grids,
                 [&](const check::GridName& grid) { return drawn(grid.device) && grid.part == "a"; }) /
             count;
    });
  }

  void expect_replay(DeviceId device, int second) const {
    const testing::Outcome outcome = testing::run_canopy(
        {"replay", scratch_ / "run", std::to_string(device), std::to_string(info_.start_epoch + second)});
    EXPECT_EQ(outcome.status, 0) << outcome.err;
  }

  void expect_listening_but_not_publishing() const {
    EXPECT_EQ(use_of_drawn(13, 19), 0);
    EXPECT_GT(share(Status::kFix, Who::kDrawn, 13, 19), 0.9);
    EXPECT_GT(use_of_drawn(23, 27), 0.8);
  }

  int seed_ = 1;

 private:
  testing::Scratch scratch_;
  check::RunInfo info_;
  std::vector<check::DeviceRecords> devices_;
};

class Faults : public Cluster, public ::testing::WithParamInterface<const char*> {
  std::string systems() const override { return GetParam(); }
};

INSTANTIATE_TEST_SUITE_P(Systems, Faults, kSystems,
                         [](const auto& run) { return run.index == 0 ? "G" : "GEC"; });

TEST_P(Faults, ASlowDiskCostsSignalButNotThePeer) {
  // The syncs' times are drawn, and the use of one seed's slow peers lies between 0.83 and 0.99.
  const auto use = [&](int seed) {
    seed_ = seed;
    run_event("kind = 'disk'\nsync_ms = 500\nshare = 0.25");
    EXPECT_GT(share(Status::kFix, Who::kDrawn, 13, 19), 0.9);
    return use_of_drawn(15, 19);
  };
  if (std::string_view(GetParam()) != "['G']") {
    EXPECT_GT(use(1), 0.8);
    return;
  }
  testing::expect_at_least(testing::over_seeds(1, use), {.mean = 0.87, .each = 0.7});
}

TEST_P(Faults, ADiskTooSlowForAnyPartStopsPublishingButNotFixing) {
  run_event("kind = 'disk'\nsync_ms = 900\nshare = 0.25");
  expect_listening_but_not_publishing();
}

TEST_P(Faults, AFullDiskStopsPublishingButNotFixing) {
  run_event("kind = 'disk'\nfull = true\nshare = 0.25");
  expect_listening_but_not_publishing();
}

TEST_P(Faults, DuplicatedDatagramsCountOnce) {
  run("[link]\nduplicate = 0.5");
  EXPECT_GT(mean(Who::kAll, 12, 27, &OutputLine::peers), 15);
}

TEST_P(Faults, GridsThatComeAnEpochLateAreLeftOut) {
  run_event("kind = 'link'\ndelay_ms = [1000, 1700]\nshare = 0.25");
  EXPECT_EQ(use_of_drawn(13, 19), 0);
  EXPECT_GT(share(Status::kFix, Who::kOthers, 13, 19), 0.9);
}

TEST_P(Faults, SlowLinksCostSignalButNotThePeers) {
  run("[link]\ndelay_ms = [450, 700]");
  EXPECT_GT(mean(Who::kAll, 22, 27, &OutputLine::peers), 15);
}

TEST_P(Faults, AFewOnSlowLinksGetEarlyPartsFromTheRest) {
  run("[[event]]\nkind = 'link'\nat_s = 10\nfor_s = 18\ndelay_ms = [400, 650]\nshare = 0.25");
  EXPECT_GT(mean(Who::kDrawn, 22, 27, &OutputLine::peers), 15);
  EXPECT_GT(use_of_drawn(22, 27), 0.8);
}

// One message to all 19 peers holds this channel for about half a second, or longer with three systems.
TEST_P(Faults, ABusyChannelIsServedInTurnsWithSumsThatReplay) {
  run("[link]\nair_mbit_s = 1.1");
  EXPECT_GT(mean(Who::kAll, 22, 27, &OutputLine::peers), 15);
  const auto parts_of_each = [](const OutputLine& line) {
    return static_cast<double>(line.grids.size()) / (line.peers + 1);
  };
  EXPECT_GT(mean(Who::kAll, 22, 27, parts_of_each), 2);
  expect_replay(1, 25);
}

TEST_P(Faults, APauseOverTheDeadlineCostsThatEpoch) {
  run("[[event]]\nkind = 'pause'\nat_s = 15.05\nfor_s = 0.25\nshare = 0.5");
  EXPECT_EQ(share(Status::kMissed, Who::kDrawn, 14, 15), 1);
  EXPECT_EQ(share(Status::kMissed, Who::kOthers, 12, 27), 0);
  EXPECT_GT(share(Status::kFix, Who::kDrawn, 16, 27), 0.9);
}

TEST_P(Faults, TheEpochsOfALongPauseAreMissed) {
  run_event("kind = 'pause'\nshare = 0.25");
  EXPECT_EQ(share(Status::kMissed, Who::kDrawn, 11, 19), 1);
  EXPECT_GT(share(Status::kFix, Who::kDrawn, 24, 27), 0.9);
}

class Restarts : public Cluster, public ::testing::WithParamInterface<std::tuple<const char*, const char*>> {
  std::string systems() const override { return std::get<0>(GetParam()); }
};

// Killed just after publishing, and back within the same epoch, with a wall clock that is an hour off.
TEST_P(Restarts, ReuseNoEpochAndFixAgain) {
  run(fmt::format(
      "[[event]]\nkind = 'kill'\nat_s = 12.9\nfor_s = 0.05\nshare = 0.25\ndisk = '{0}'\nclock_step_s = 3600\n"
      "[[event]]\nkind = 'kill'\nat_s = 18.9\nfor_s = 0.05\nshare = 0.25\ndisk = '{0}'\nclock_step_s = -3600",
      std::get<1>(GetParam())));
  EXPECT_EQ(share(Status::kFix, Who::kDrawn, 12, 13), 0);
  EXPECT_GT(share(Status::kFix, Who::kAll, 24, 27), 0.9);
  EXPECT_GT(use_of_drawn(24, 27), 0.8);
}

INSTANTIATE_TEST_SUITE_P(Disk, Restarts,
                         ::testing::Combine(kSystems, ::testing::Values("keep", "torn", "old", "empty")),
                         [](const auto& run) {
                           return std::get<1>(run.param) + std::string(run.index < 4 ? "_G" : "_GEC");
                         });

TEST_P(Faults, ACutOffDeviceGoesSoloAndSaysSo) {
  run("cn0_dbhz = [20, 24]\n[[event]]\nkind = 'isolate'\nat_s = 12\nfor_s = 8\nshare = 0.3");
  EXPECT_EQ(mean(Who::kDrawn, 13, 19, &OutputLine::peers), 0);
  EXPECT_GT(share(Status::kFix, Who::kDrawn, 16, 19), 0.8);
  const auto confidence = [](const OutputLine& line) {
    return line.status == Status::kFix ? line.confidence : 1;
  };
  EXPECT_LT(mean(Who::kDrawn, 13, 19, confidence), mean(Who::kOthers, 13, 19, confidence) - 0.01);
}

TEST_P(Faults, PeersUnderARepeaterAreLeftOut) {
  run_event("kind = 'liar'\noffset_m = 80\nshare = 0.15");
  EXPECT_GT(use_of_drawn(8, 11), 0.8);
  EXPECT_EQ(use_of_drawn(13, 19), 0);
  EXPECT_GT(share(Status::kFix, Who::kOthers, 13, 19), 0.9);
}

// The repeater makes them exactly as strong as the rest, so only where their peaks lie can give them away.
TEST_P(Faults, QuietPeersUnderARepeaterAreLeftOutToo) {
  run("cn0_dbhz = [20, 24]\n"
      "[[venue]]\nname = 'annex'\ndevices = 3\nchurn_per_min = 0\ncn0_dbhz = [0, 4]\n"
      "[[event]]\nkind = 'liar'\nvenue = 'annex'\nat_s = 12\nfor_s = 8\noffset_m = 150");
  EXPECT_LT(use_of_drawn(12, 20), 0.05);
  EXPECT_GT(share(Status::kFix, Who::kOthers, 12, 20), 0.9);
}

// A third of a microsecond is 100 m of code delay.
TEST_P(Faults, PeersWhoseClocksJumpDoNotSmearTheSum) {
  run("cn0_dbhz = [20, 24]\n[[event]]\nkind = 'clock_jump'\nat_s = 15.01\nfor_s = 1\njump_us = 0.33\nshare = "
      "0.15");
  EXPECT_LT(mean(Who::kOthers, 15, 17,
                 [](const OutputLine& line, const check::TruthLine& truth) {
                   const auto error = check::fix_error(truth.place, line);
                   return error ? error->horizontal_m : check::kInfinity;
                 }),
            8);
}

TEST_P(Faults, ATunnelGivesNoFix) {
  run_event("kind = 'fade'\ndb = 99");
  EXPECT_EQ(share(Status::kNoFix, Who::kAll, 12, 20), 1);
  EXPECT_GT(share(Status::kFix, Who::kAll, 24, 27), 0.9);
}

// In eight seconds they move 120 m, which no bound of a coasted fix would hold.
TEST_P(Faults, FixesFollowATrainOrStop) {
  run_event("kind = 'carry'\nspeed_m_s = 15");
  EXPECT_GT(share(Status::kFix, Who::kAll, 8, 11), 0.9);
  EXPECT_GT(share(Status::kFix, Who::kAll, 25, 27), 0.9);
}

}  // namespace
}  // namespace canopy
