#include "diskshim/monitor.h"

#include <gmock/gmock.h>

#include "store/reader.h"
#include "support/program.h"

namespace canopy::diskshim {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class Shim : public ::testing::Test {
 protected:
  std::string probe(const std::vector<std::string>& steps) {
    std::vector<std::string> words = monitor_.environment();
    words.insert(words.begin(), "env");
    words.insert(words.end(), {CANOPY_BIN_DIR "/diskshim_probe", folder_});
    words.insert(words.end(), steps.begin(), steps.end());
    const testing::Outcome outcome = testing::run_program(words);
    EXPECT_EQ(outcome.status, 0) << outcome.err;
    return outcome.out;
  }
  std::vector<Epoch> synced() {
    std::vector<Epoch> epochs;
    for (const SyncedGrid& grid : monitor_.take_synced()) epochs.push_back(grid.record.epoch);
    return epochs;
  }
  static std::vector<Epoch> logged(const std::filesystem::path& folder) {
    std::vector<Epoch> epochs;
    for (const hal::GridRecord& grid : store::read_log(folder).grids) epochs.push_back(grid.epoch);
    return epochs;
  }

  testing::Scratch scratch_;
  std::filesystem::path folder_ = scratch_ / "device";
  Monitor monitor_;
};

TEST_F(Shim, WitnessesOnlyWhatWasSyncedAcrossRestarts) {
  probe({"1", "2", "sync", "3"});
  EXPECT_THAT(synced(), ElementsAre(1, 2));
  EXPECT_THAT(synced(), IsEmpty());
  probe({"4", "sync"});
  EXPECT_THAT(synced(), ElementsAre(4));
}

TEST_F(Shim, SlowSyncIsStampedWhenItReturns) {
  probe({"1", "sync"});
  synced();
  monitor_.set_sync_ms(60);
  const std::int64_t start_ns = os::monotonic_ns();
  probe({"2", "sync"});
  const SyncedGrid grid = monitor_.take_synced().at(0);
  EXPECT_GE(grid.monotonic_ns, start_ns + 60 * kNsPerMs);
  EXPECT_LE(grid.monotonic_ns, os::monotonic_ns());
}

TEST_F(Shim, FullDiskFailsWrites) {
  monitor_.set_full(true);
  EXPECT_EQ(probe({"1", "sync"}), "false\nfalse\n");
  monitor_.set_full(false);
  EXPECT_EQ(probe({"2", "sync"}), "true\ntrue\n");
  EXPECT_THAT(logged(folder_), ElementsAre(2));
}

TEST_F(Shim, CopyLeavesOutWhatWasNotSynced) {
  probe({"1", "sync", "2"});
  monitor_.copy_synced(folder_, scratch_ / "copy");
  EXPECT_THAT(logged(scratch_ / "copy"), ElementsAre(1));
  EXPECT_THAT(logged(folder_), ElementsAre(1, 2));
}

TEST_F(Shim, TearSparesExactlyWhatWasSynced) {
  for (int seed = 0; seed < 8; ++seed) {
    probe({std::to_string(seed), "sync", "100"});
    monitor_.tear(folder_, seed);
    EXPECT_EQ(logged(folder_).size(), seed + 1);
    EXPECT_EQ(logged(folder_).back(), seed);
  }
}

TEST_F(Shim, StepsTheWallClock) {
  monitor_.set_clock_step_s(-3600);
  EXPECT_NEAR(std::stod(probe({"time"})), static_cast<double>(std::time(nullptr) - 3600), 60);
}

}  // namespace
}  // namespace canopy::diskshim
