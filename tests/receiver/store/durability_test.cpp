// What "durable" means under slow, full and failing disks, and power cuts.
#include <semaphore>

#include "store/alignments.h"
#include "store/simulated_log.h"
#include "store/threaded_log.h"
#include "support/grids.h"
#include "support/refusal.h"
#include "support/scratch.h"

namespace canopy::store {
namespace {

using hal::Durability;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using testing::refusal;

Durability settle(SimulatedLog& log, Epoch epoch) {
  const auto ticket = log.append(grid(epoch));
  log.advance(epoch * kNsPerSecond);
  log.advance(epoch * kNsPerSecond + 10 * kNsPerMs);
  return log.durability(ticket);
}

TEST(Log, IsPendingUntilItsSyncReturns) {
  SimulatedDisk disk;
  SimulatedLog log(disk, kDevice);
  log.set_sync_ns(300 * kNsPerMs);
  const auto ticket = log.append(grid(1));
  log.advance(0);
  log.advance(299 * kNsPerMs);
  EXPECT_EQ(log.durability(ticket), Durability::kPending);
  EXPECT_EQ(log.advance(300 * kNsPerMs).size(), 1);
  EXPECT_EQ(log.durability(ticket), Durability::kDurable);
  EXPECT_EQ(log.durability(ticket + 1), Durability::kFailed);
}

TEST(Log, KeepsAProvisionalGridAcrossRestartsWithoutNamingItsEpoch) {
  SimulatedDisk disk;
  hal::GridRecord guess = grid(7);
  guess.part = hal::kProvisionalPart;
  LogWriter first(disk, kDevice);
  ASSERT_TRUE(first.write({&guess, 1}) && first.sync());
  SimulatedLog second(disk, kDevice);
  EXPECT_FALSE(second.held_at_open(7));
  EXPECT_EQ(settle(second, 7), Durability::kDurable);
  const LogContent content = read_log(disk);
  EXPECT_THAT(epochs_in(content), ElementsAre(7));
  ASSERT_EQ(content.provisional.size(), 1);
  EXPECT_EQ(content.provisional[0].payload, guess.payload);
}

TEST(Log, KeepsTheSumThatWasSentBesideItsLastPart) {
  SimulatedDisk disk;
  hal::GridRecord part = grid(7);
  part.part = 'b';
  part.sum = {4, 5, 6};
  LogWriter writer(disk, kDevice);
  ASSERT_TRUE(writer.write({&part, 1}) && writer.sync());
  const hal::GridRecord read = read_log(disk).grids.at(0);
  EXPECT_EQ(read.payload, part.payload);
  EXPECT_EQ(read.published(), part.sum);
}

TEST(Log, ASegmentThatHoldsOnlyLaterPartsOfAnEpochOutlastsARestartOrAFailure) {
  for (const bool restarts : {true, false}) {
    SimulatedDisk disk;
    std::optional<LogWriter> writer(std::in_place, disk, kDevice);
    const auto append = [&](Epoch epoch, char part) {
      hal::GridRecord record = grid(epoch);
      record.part = part;
      return writer->write({&record, 1}) && writer->sync();
    };
    std::size_t durable = 1;
    ASSERT_TRUE(append(1, 'a'));
    for (; disk.list().size() < 2; ++durable) ASSERT_TRUE(append(1, 'b'));
    if (restarts) {
      writer.emplace(disk, kDevice);
    } else {
      disk.set_full(true);
      ASSERT_FALSE(append(2, 'a'));
      disk.set_full(false);
    }
    ASSERT_TRUE(append(3, 'a'));
    EXPECT_EQ(read_log(disk).grids.size(), durable + 1) << restarts;
  }
}

TEST(Log, NoEpochNumberIsTakenForNone) {
  for (const Epoch epoch : {std::numeric_limits<Epoch>::min(), Epoch{-1}, Epoch{0}}) {
    SimulatedDisk disk;
    for (const Epoch written : {epoch, Epoch{5}}) {
      LogWriter writer(disk, kDevice);
      EXPECT_EQ(writer.held_at_open(epoch), written != epoch) << epoch;
      ASSERT_TRUE(commit(writer, written));
    }
    EXPECT_THAT(epochs_in(read_log(disk)), ElementsAre(epoch, 5));
  }
}

TEST(Log, AStateSharesTheNextGridsSyncOrGetsItsOwn) {
  SimulatedDisk disk;
  SimulatedLog log(disk, kDevice);
  EXPECT_THAT(log.state_at_open(), IsEmpty());
  log.keep_state(Bytes{1});
  log.advance(0);
  EXPECT_FALSE(log.next_event_ns());
  EXPECT_EQ(settle(log, 1), Durability::kDurable);
  EXPECT_EQ(LogWriter(disk, kDevice).state_at_open(), Bytes{1});

  log.keep_state(Bytes{2});
  for (const std::uint8_t second : {3, 4}) {
    log.keep_state(Bytes{second});
    log.advance(second * kNsPerSecond);
    log.advance(second * kNsPerSecond + 100 * kNsPerMs);
    EXPECT_EQ(LogWriter(disk, kDevice).state_at_open(), Bytes{second});
  }
}

TEST(Log, TheLatestStateOutlastsRestartsAndFailuresThatLogNoGrid) {
  SimulatedDisk disk;
  LogWriter first(disk, kDevice);
  ASSERT_TRUE(first.write({}, Bytes{1}) && first.sync());
  disk.set_syncs_fail(true);
  EXPECT_FALSE(first.write({}, Bytes{2}) && first.sync());
  LogWriter second(disk, kDevice);
  EXPECT_FALSE(second.write({}, Bytes{3}) && second.sync());
  EXPECT_EQ(LogWriter(disk, kDevice).state_at_open(), Bytes{1});
}

TEST(Log, SlowDiskDropsTheOldestWaitingGridsAndRecovers) {
  SimulatedDisk disk;
  SimulatedLog log(disk, kDevice);
  log.set_sync_ns(20 * kNsPerSecond);
  std::vector<SimulatedLog::Ticket> tickets;
  for (Epoch epoch = 0; epoch < 20; ++epoch) {
    tickets.push_back(log.append(grid(epoch)));
    log.advance(epoch * kNsPerSecond);
  }
  EXPECT_EQ(log.durability(tickets[11]), Durability::kFailed);
  EXPECT_EQ(log.durability(tickets[12]), Durability::kPending);
  log.set_sync_ns(kNsPerMs);
  EXPECT_EQ(settle(log, 20), Durability::kDurable);
  EXPECT_THAT(epochs_in(read_log(disk)), ElementsAre(0, 13, 14, 15, 16, 17, 18, 19, 20));
}

TEST(Log, FullDiskFailsGridsLeavesNoLitterAndRecovers) {
  SimulatedDisk disk;
  SimulatedLog log(disk, kDevice);
  EXPECT_EQ(settle(log, 1), Durability::kDurable);
  disk.set_full(true);
  for (Epoch epoch = 2; epoch < 100; ++epoch) EXPECT_EQ(settle(log, epoch), Durability::kFailed);
  EXPECT_EQ(disk.list().size(), 1);
  disk.set_full(false);
  EXPECT_EQ(settle(log, 100), Durability::kDurable);
  EXPECT_THAT(epochs_in(read_log(disk)), ElementsAre(1, 100));
}

TEST(Log, NeverWritesToAFileAfterItsSyncFailed) {
  SimulatedDisk disk;
  SimulatedLog log(disk, kDevice);
  settle(log, 1);
  disk.set_syncs_fail(true);
  EXPECT_EQ(settle(log, 2), Durability::kFailed);
  disk.set_syncs_fail(false);
  EXPECT_EQ(settle(log, 3), Durability::kDurable);
  EXPECT_THAT(epochs_in(decode_segment(disk.read(segment_name(1)))), ElementsAre(1));
  EXPECT_THAT(epochs_in(read_log(disk)), ElementsAre(1, 3));
}

TEST(Log, RefusesAGridLargerThanADatagram) {
  SimulatedDisk disk;
  LogWriter writer(disk, kDevice);
  const hal::GridRecord record = grid(1, kMaxPayloadBytes + 1);
  EXPECT_FALSE(writer.write({&record, 1}));
  EXPECT_TRUE(commit(writer, 2));
}

TEST(Log, EveryDurableGridSurvivesRandomFaultsAndPowerCuts) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    std::mt19937_64 random(seed);
    SimulatedDisk disk;
    std::vector<Epoch> durable;
    for (Epoch epoch = 0; epoch < 1000; disk.tear(random())) {
      SimulatedLog log(disk, kDevice);
      for (const Epoch held : durable) ASSERT_TRUE(log.held_at_open(held)) << seed;
      for (const Epoch end = epoch + 1 + static_cast<Epoch>(random() % 200); epoch < end; ++epoch) {
        disk.set_full(random() % 50 == 0);
        disk.set_syncs_fail(random() % 50 == 0);
        log.set_sync_ns(static_cast<std::int64_t>(random() % (3 * kNsPerSecond)));
        log.append(grid(epoch));
        for (const hal::GridRecord& record : log.advance(epoch * kNsPerSecond))
          durable.push_back(record.epoch);
      }
    }
    ASSERT_GT(durable.size(), 700);
    EXPECT_TRUE(std::ranges::includes(epochs_in(read_log(disk)), durable)) << seed;
  }
}

TEST(Log, NoDurableGridOrStateIsLostThoughEveryPageThatAWriteTouchesIs) {
  std::mt19937_64 random(1);
  SimulatedDisk disk;
  LogWriter writer(disk, kDevice);
  ASSERT_TRUE(commit(writer, 0));
  for (Epoch epoch = 1; epoch < 1000;) {
    const std::string name = disk.list().back();
    const Bytes before = disk.read(name);
    std::vector<hal::GridRecord> batch(random() % 4);
    for (hal::GridRecord& record : batch) record = grid(epoch++, 1 + random() % kMaxPayloadBytes);
    ASSERT_TRUE(writer.write(batch, Bytes(1 + random() % 40, epoch)));
    Bytes torn = disk.read(name);
    for (std::size_t at = 0; at < torn.size(); at += kPageBytes) {
      const std::span page = std::span(torn).subspan(at, kPageBytes);
      if (!std::ranges::equal(page, ByteView(before).subspan(at, kPageBytes)))
        std::ranges::fill(page, epoch % 2 == 0 ? 0 : 0xFF);
    }
    ASSERT_TRUE(std::ranges::equal(decode_segment(torn).grids, decode_segment(before).grids, {},
                                   encode_record, encode_record))
        << epoch;
    ASSERT_EQ(decode_segment(torn).state, decode_segment(before).state) << epoch;
    ASSERT_TRUE(writer.sync());
  }
  EXPECT_EQ(read_log(disk).damaged_bytes, 0);
}

TEST(Log, StaysSmallAndKeepsTheLastTenMinutes) {
  SimulatedDisk disk;
  LogWriter writer(disk, kDevice);
  for (Epoch epoch = 1; epoch <= 4 * 3600; ++epoch) {
    ASSERT_TRUE(commit(writer, epoch));
    std::size_t bytes = 0;
    for (const std::string& name : disk.list()) bytes += disk.read(name).size();
    ASSERT_LE(bytes, 512 << 10);
    if (epoch % 601 != 0) continue;
    const std::vector<Epoch> held = epochs_in(read_log(disk));
    ASSERT_EQ(held[held.size() - 600], epoch - 599);
  }
}

TEST(Log, ClockThatRanFarAheadErasesNothing) {
  SimulatedDisk disk;
  for (const Epoch first : {1000, 90'000'000, 1300}) {
    LogWriter writer(disk, kDevice);
    for (Epoch epoch = first; epoch < first + 300; ++epoch) ASSERT_TRUE(commit(writer, epoch));
  }
  EXPECT_EQ(read_log(disk).grids.size(), 900);
}

// Its syncs return only when the test lets them.
class HeldDisk final : public Disk {
 public:
  std::vector<std::string> list() const override { return disk.list(); }
  Bytes read(const std::string& name) const override { return disk.read(name); }
  bool create(const std::string& name) override { return disk.create(name); }
  bool write(std::size_t offset, ByteView bytes) override { return disk.write(offset, bytes); }
  void remove(const std::string& name) override { disk.remove(name); }
  bool sync() override {
    entered.release();
    allowed.acquire();
    return disk.sync();
  }

  SimulatedDisk disk;
  std::counting_semaphore<> entered{0};
  std::counting_semaphore<> allowed{0};
};

TEST(ThreadedLog, NoCallWaitsForAStuckSync) {
  HeldDisk held;
  std::counting_semaphore<> settled(0);
  ThreadedLog log(held, kDevice, [&] { settled.release(); });
  const auto first = log.append(grid(1));
  held.entered.acquire();
  const auto second = log.append(grid(2));
  EXPECT_EQ(log.durability(first), Durability::kPending);

  held.allowed.release();
  settled.acquire();
  held.entered.acquire();
  EXPECT_EQ(log.durability(first), Durability::kDurable);
  EXPECT_EQ(log.durability(second), Durability::kPending);
  EXPECT_FALSE(log.failing());

  held.disk.set_syncs_fail(true);
  held.allowed.release();
  settled.acquire();
  EXPECT_EQ(log.durability(second), Durability::kFailed);
  EXPECT_TRUE(log.failing());
}

TEST(ThreadedLog, SaysHowLongASyncHasBeenOverSoThatALateLookIsNoSlowDisk) {
  HeldDisk held;
  std::counting_semaphore<> settled(0);
  ThreadedLog log(held, kDevice, [&] { settled.release(); });
  log.append(grid(1));
  held.entered.acquire();
  EXPECT_EQ(log.idle_ns(), 0);
  const auto released_at = std::chrono::steady_clock::now();
  held.allowed.release();
  settled.acquire();
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  const std::chrono::nanoseconds idle(log.idle_ns());
  EXPECT_GE(idle, std::chrono::milliseconds(20));
  EXPECT_LE(idle, std::chrono::steady_clock::now() - released_at);
}

TEST(ThreadedLog, AStateThatWaitsForAGridIsSyncedWhenTheLogCloses) {
  SimulatedDisk disk;
  ThreadedLog(disk, kDevice, [] {}).keep_state(Bytes{7});
  EXPECT_THAT(LogWriter(disk, kDevice).state_at_open(), ElementsAre(7));
}

TEST(Audit, FindsAlignmentsAfterATornOne) {
  const testing::Scratch run;
  const auto file = alignment_path(run.path(), kDevice);
  ASSERT_TRUE(append_alignment(file, 1, Bytes(100, 1)));
  std::filesystem::resize_file(file, 50);
  ASSERT_TRUE(append_alignment(file, 2, Bytes(100, 2)));
  EXPECT_THAT(find_fixes(file, 1), IsEmpty());
  EXPECT_EQ(find_fixes(file, 2).at(0).alignment, Bytes(100, 2));
}

TEST(Audit, ClosesAnOlderFileToOtherUsers) {
  using std::filesystem::perms;
  const testing::Scratch run;
  const auto file = run.write("1.audit", "");
  std::filesystem::permissions(file, perms::all);
  ASSERT_TRUE(append_alignment(file, 1, Bytes{1}));
  EXPECT_EQ(std::filesystem::status(file).permissions(), perms::owner_all);
}

TEST(Audit, FindsEachRecordOnceInAFileOfAnySize) {
  const testing::Scratch run;
  const auto file = run / "1.audit";
  std::vector<Epoch> epochs;
  for (Epoch epoch = 1; epoch <= 30; ++epoch) {
    ASSERT_TRUE(append_alignment(file, epochs.emplace_back(epoch), Bytes(700'001, epoch)));
    ASSERT_TRUE(append_alignment(file, 99, Bytes{1}));
  }
  EXPECT_EQ(find_alignments(file, epochs).size(), epochs.size());
  std::filesystem::resize_file(file, std::uintmax_t{2} << 30);
  ASSERT_TRUE(append_alignment(file, 99, Bytes{2}));
  const std::vector<AuditedFix> fixes = find_fixes(file, 99);
  ASSERT_EQ(fixes.size(), epochs.size() + 1);
  EXPECT_EQ(fixes.back().alignment, Bytes{2});
}

TEST(Audit, FindsAGridInTheArchiveAndRefusesAReusedId) {
  const testing::Scratch run;
  const auto dump = [&](const char* folder, const hal::GridRecord& record) {
    SimulatedDisk disk;
    LogWriter writer(disk, kDevice);
    ASSERT_TRUE(writer.write({&record, 1}) && writer.sync());
    disk.dump(run / folder);
  };
  const auto find = [&](Epoch epoch) { return find_payload({&run.path(), 1}, {kDevice, epoch, 'a'}); };
  dump("archive/17/0", grid(5));
  EXPECT_EQ(find(5), grid(5).payload);
  EXPECT_THAT(refusal([&] { find(6); }), HasSubstr("17/6/a is not in its sender's log"));
  dump("devices/17", grid(5, 10));
  EXPECT_THAT(refusal([&] { find(5); }), HasSubstr("two different grids"));
}

}  // namespace
}  // namespace canopy::store
