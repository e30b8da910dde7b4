// `canopy check` on folders.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/file.h>

#include "os/descriptor.h"
#include "support/made_run.h"
#include "support/program.h"

namespace canopy::check {
namespace {

using ::testing::HasSubstr;
using testing::MadeRun;
using testing::Outcome;
using testing::run_canopy;

class Command : public ::testing::Test {
 protected:
  Command() { run.add_venue("hall", 1, 4); }

  Outcome check() const { return run_canopy({"check", scratch.path()}); }
  void expect_refusal(const std::string& cause) const {
    const Outcome outcome = check();
    EXPECT_EQ(outcome.status, 2);
    EXPECT_THAT(outcome.err, HasSubstr(cause));
  }

  MadeRun run{40};
  testing::Scratch scratch;
};

TEST_F(Command, PassesAnHonestRun) {
  run.write(scratch.path());
  EXPECT_EQ(check().status, 0);
  EXPECT_THAT(check().out, HasSubstr("100.00% of 40 eligible"));
  const auto figures =
      nlohmann::json::parse(run_canopy({"check", "--json", "--from", "35", scratch.path()}).out);
  EXPECT_EQ(figures["eligible_seconds"], 20);
  EXPECT_EQ(figures["grids_verified"], 160);
}

TEST_F(Command, ExitsWithOneAndSaysWhereAPromiseBroke) {
  run.devices[3].set_error(12, 80);
  run.write(scratch.path());
  EXPECT_EQ(check().status, 1);
  EXPECT_THAT(check().out, HasSubstr("device 3, epoch 1393315230: error 80.0 m"));
}

TEST_F(Command, FindsTheGridsOfAnErasedDiskInItsArchive) {
  std::vector<hal::GridRecord>& log = run.devices[2].log;
  const std::vector<hal::GridRecord> before(log.begin(), log.begin() + 20);
  log.erase(log.begin(), log.begin() + 10);
  run.write(scratch.path());
  EXPECT_EQ(check().status, 1);
  MadeRun::write_log(scratch / "archive/2/0", 2, before);
  EXPECT_EQ(check().status, 0);
}

TEST_F(Command, MergesFoldersAndSummaries) {
  run.share(0, 2).write(scratch / "a");
  run.share(1, 2).write(scratch / "b");
  EXPECT_EQ(run_canopy({"check", scratch / "b", "--summary", scratch / "b.gz"}).status, 0);
  EXPECT_EQ(run_canopy({"check", scratch / "a", scratch / "b.gz"}).status, 0);
  const Outcome alone = run_canopy({"check", scratch / "a"});
  EXPECT_EQ(alone.status, 1);
  EXPECT_THAT(alone.out, HasSubstr("node1"));

  std::filesystem::resize_file(scratch / "b.gz", 200);
  const Outcome cut = run_canopy({"check", scratch / "a", scratch / "b.gz"});
  EXPECT_EQ(cut.status, 2);
  EXPECT_THAT(cut.err, HasSubstr("b.gz: it is cut off"));
}

TEST_F(Command, ACutLineIsAnErrorUnlessTheRunWasCutOffToo) {
  run.write(scratch.path());
  const auto file = scratch / "outputs/2.jsonl";
  std::filesystem::resize_file(file, std::filesystem::file_size(file) - 30);
  expect_refusal("outputs/2.jsonl:40: not a JSON object");
  run.info.complete = false;
  scratch.write("run.json", run_to_json(run.info).dump());
  EXPECT_EQ(check().status, 0);
}

TEST_F(Command, ALogMayLagOnlyWhileTheRunGoesOnOrIfItsDisksWereSimulated) {
  run.devices[2].log.resize(20);
  run.info.complete = false;
  run.info.virtual_time = false;
  run.write(scratch.path());
  EXPECT_THAT(check().out, HasSubstr("is not in its sender's log"));
  {
    const os::Descriptor runner(::open(scratch.path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    ASSERT_EQ(::flock(runner.get(), LOCK_EX), 0);
    EXPECT_EQ(check().status, 0);
  }
  run.info.virtual_time = true;
  scratch.write("run.json", run_to_json(run.info).dump());
  EXPECT_EQ(check().status, 0);
  run.info.complete = true;
  scratch.write("run.json", run_to_json(run.info).dump());
  EXPECT_EQ(check().status, 1);
}

TEST_F(Command, AFolderThatLostItsFilesDoesNotPass) {
  expect_refusal("no readable run.json");
  run.write(scratch.path());
  std::filesystem::remove(scratch / "outputs/1.jsonl");
  EXPECT_EQ(check().status, 1);
  std::filesystem::remove_all(scratch / "truth");
  expect_refusal("no truth lines");
}

}  // namespace
}  // namespace canopy::check
