// One test for each kind of damage to a real folder.
#include "os/file.h"
#include "store/folder_disk.h"
#include "support/bad_sector.h"
#include "support/grids.h"
#include "support/program.h"
#include "support/refusal.h"

namespace canopy::store {
namespace {

using testing::BadSector;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using testing::refusal;

class Damage : public ::testing::Test {
 protected:
  Damage() {
    FolderDisk disk(folder_.path(), FolderDisk::Access::kWrite);
    LogWriter writer(disk, kDevice);
    for (const Epoch epoch : {1, 2, 3}) commit(writer, epoch);
    // Without its mirrors, which would mend the damage to so short a log.
    bytes_ = disk.read(segment_name(1));
    bytes_.resize(kFramesBytes);
    os::write_file(folder_ / segment_name(1), bytes_);
  }

  static std::size_t start_of(Epoch epoch) {
    return encode_header(kDevice).size() + (epoch - 1) * encode_record(grid(1)).size();
  }

  // What the log holds once a daemon has restarted on the damaged segment, and logged epoch 9.
  std::vector<Epoch> after_restart() {
    os::write_file(folder_ / segment_name(1), bytes_);
    FolderDisk disk(folder_.path(), FolderDisk::Access::kWrite);
    const std::vector<Epoch> before = epochs_in(read_log(disk));
    LogWriter writer(disk, kDevice);
    for (const Epoch epoch : {1, 2, 3}) {
      EXPECT_EQ(writer.held_at_open(epoch), std::ranges::count(before, epoch) == 1);
    }
    EXPECT_TRUE(commit(writer, 9));
    return epochs_in(read_log(disk));
  }

  testing::Scratch folder_;
  Bytes bytes_;
};

TEST_F(Damage, None) {
  EXPECT_THAT(after_restart(), ElementsAre(1, 2, 3, 9));
  EXPECT_EQ(read_log(folder_.path()).damaged_bytes, 0);
}

TEST_F(Damage, LastRecordHalfWritten) {
  std::fill(bytes_.begin() + start_of(3) + 100, bytes_.end(), 0);
  EXPECT_THAT(after_restart(), ElementsAre(1, 2, 9));
  EXPECT_GT(read_log(folder_.path()).damaged_bytes, 0);
}

TEST_F(Damage, GarbageAfterTheLastRecord) {
  std::mt19937_64 random(1);
  std::generate(bytes_.begin() + start_of(4), bytes_.end(), random);
  EXPECT_THAT(after_restart(), ElementsAre(1, 2, 3, 9));
}

TEST_F(Damage, FileCutInsideARecord) {
  bytes_.resize(start_of(3) + 5);
  EXPECT_THAT(after_restart(), ElementsAre(1, 2, 9));
}

TEST_F(Damage, FileCutAnywhereKeepsEveryWholeRecord) {
  for (std::size_t size = 0; size <= start_of(4); ++size) {
    const std::size_t whole = (size >= start_of(2)) + (size >= start_of(3)) + (size >= start_of(4));
    EXPECT_EQ(epochs_in(decode_segment(std::span(bytes_).first(size))).size(), whole) << size;
  }
}

TEST_F(Damage, AnyFlippedBitCostsOnlyItsOwnRecord) {
  bytes_.resize(start_of(4));
  for (std::size_t bit = 8 * start_of(2); bit < 8 * start_of(3); ++bit) {
    bytes_[bit / 8] ^= 1 << bit % 8;
    ASSERT_THAT(epochs_in(decode_segment(bytes_)), ElementsAre(1, 3)) << bit;
    bytes_[bit / 8] ^= 1 << bit % 8;
  }
}

TEST_F(Damage, LengthThatPointsPastTheFile) {
  std::fill_n(bytes_.begin() + start_of(1) + 4, 4, 0xFF);
  EXPECT_THAT(after_restart(), ElementsAre(2, 3, 9));
}

TEST_F(Damage, HoleOfZerosInTheMiddle) {
  std::fill(bytes_.begin() + start_of(2), bytes_.begin() + start_of(3), 0);
  EXPECT_THAT(after_restart(), ElementsAre(1, 3, 9));
}

TEST_F(Damage, HeaderDestroyed) {
  std::fill_n(bytes_.begin(), start_of(1), 0x55);
  EXPECT_EQ(decode_segment(bytes_).device, kDevice);
  EXPECT_THAT(after_restart(), ElementsAre(1, 2, 3, 9));
  EXPECT_EQ(read_log(folder_.path()).device, kDevice);
}

TEST_F(Damage, EmptyFile) {
  bytes_.clear();
  EXPECT_THAT(after_restart(), ElementsAre(9));
}

TEST_F(Damage, MissingSegment) {
  after_restart();
  std::filesystem::remove(folder_ / segment_name(1));
  EXPECT_THAT(epochs_in(read_log(folder_.path())), ElementsAre(9));
}

TEST_F(Damage, SegmentDeletedWhileItIsWritten) {
  FolderDisk disk(folder_.path(), FolderDisk::Access::kWrite);
  LogWriter writer(disk, kDevice);
  ASSERT_TRUE(commit(writer, 4));
  std::filesystem::remove(folder_ / segment_name(2));
  EXPECT_FALSE(commit(writer, 5));
  EXPECT_TRUE(commit(writer, 6));
  EXPECT_THAT(epochs_in(read_log(disk)), ElementsAre(1, 2, 3, 6));
}

TEST_F(Damage, SegmentsRestoredUnderARunningWriterAreKept) {
  FolderDisk disk(folder_.path(), FolderDisk::Access::kWrite);
  LogWriter writer(disk, kDevice);
  ASSERT_TRUE(commit(writer, 4));
  for (const std::uint64_t number : {3, 4, 6}) os::write_file(folder_ / segment_name(number), bytes_);
  for (Epoch epoch = 5; epoch < 600; ++epoch) EXPECT_TRUE(commit(writer, epoch)) << epoch;
  for (const std::uint64_t number : {3, 4, 6})
    EXPECT_TRUE(disk.read(segment_name(number)) == bytes_) << number;
  EXPECT_EQ(read_log(disk).grids.back().epoch, 599);
}

TEST_F(Damage, ABackupCopiedIntoAnEmptyFolderHoldsItsEpochsAndItsState) {
  {
    FolderDisk disk(folder_.path(), FolderDisk::Access::kWrite);
    LogWriter writer(disk, kDevice);
    ASSERT_TRUE(writer.write({}, Bytes{7}) && writer.sync());
  }
  const testing::Scratch restored;
  ASSERT_EQ(testing::run_program({"cp", "-a", folder_ / ".", restored.path()}).status, 0);
  FolderDisk disk(restored.path(), FolderDisk::Access::kWrite);
  LogWriter writer(disk, kDevice);
  EXPECT_TRUE(writer.held_at_open(3));
  EXPECT_EQ(writer.state_at_open(), Bytes{7});
  ASSERT_TRUE(commit(writer, 4));
  EXPECT_THAT(epochs_in(read_log(disk)), ElementsAre(1, 2, 3, 4));
}

TEST_F(Damage, ABadSectorCostsOnlyTheGridsInIt) {
  {
    FolderDisk disk(folder_.path(), FolderDisk::Access::kWrite);
    LogWriter writer(disk, kDevice);
    for (Epoch epoch = 4; epoch < 100; ++epoch) ASSERT_TRUE(commit(writer, epoch));
  }
  const BadSector bad(folder_ / segment_name(2), 8192);
  FolderDisk disk(folder_.path(), FolderDisk::Access::kWrite);
  LogWriter writer(disk, kDevice);
  EXPECT_GE(writer.damaged_bytes_at_open(), 4096);
  ASSERT_TRUE(commit(writer, 100));
  const std::size_t in_a_page = 4096 / encode_record(grid(1)).size() + 2;
  EXPECT_THAT(epochs_in(read_log(disk)).size(),
              ::testing::AllOf(::testing::Ge(100 - in_a_page), ::testing::Lt(100)));
}

TEST_F(Damage, ASegmentThatCannotBeReadForAWhileIsKept) {
  {
    const BadSector bad(folder_ / segment_name(1), 0);
    FolderDisk disk(folder_.path(), FolderDisk::Access::kWrite);
    LogWriter writer(disk, kDevice);
    ASSERT_TRUE(commit(writer, 9));
    EXPECT_THAT(epochs_in(read_log(disk)), ElementsAre(9));
  }
  EXPECT_THAT(epochs_in(read_log(folder_.path())), ElementsAre(1, 2, 3, 9));
}

TEST_F(Damage, ARestoredBackupWithHigherNumbersDoesNotEvictNewerGrids) {
  SimulatedDisk backup;
  LogWriter last_week(backup, kDevice);
  for (Epoch epoch = -5000; epoch < -2000; ++epoch) ASSERT_TRUE(commit(last_week, epoch));
  ASSERT_THAT(backup.read(segment_name(1)), IsEmpty());
  backup.dump(folder_.path());
  EXPECT_THAT(after_restart(), ::testing::IsSupersetOf({1, 2, 3, 9}));
}

TEST_F(Damage, ABackupThatHasServedTwoIdsKeepsEachGridUnderItsOwn) {
  SimulatedDisk other;
  LogWriter writer(other, kDevice + 1);
  ASSERT_TRUE(commit(writer, 4));
  os::write_file(folder_ / segment_name(9), other.read(segment_name(1)));
  const std::string printed = testing::run_canopy({"log", folder_.path()}).out;
  EXPECT_THAT(printed, HasSubstr("17/3/a"));
  EXPECT_THAT(printed, HasSubstr("18/4/a"));
  const std::array folders{folder_.path()};
  EXPECT_THAT(refusal([&] { find_payload_in_logs(folders, {kDevice, 3, 'a'}); }), "(accepted)");
  EXPECT_THAT(refusal([&] { find_payload_in_logs(folders, {kDevice + 1, 3, 'a'}); }), HasSubstr("is not in"));
  EXPECT_THAT(refusal([&] { read_log(folder_.path()); }), HasSubstr("devices 17 and 18"));
}

TEST_F(Damage, SegmentOrFolderMovedWhileItIsWritten) {
  FolderDisk disk(folder_ / "log", FolderDisk::Access::kWrite);
  LogWriter writer(disk, kDevice);
  ASSERT_TRUE(commit(writer, 4));
  std::filesystem::rename(folder_ / "log" / segment_name(1), folder_ / "archived");
  EXPECT_FALSE(commit(writer, 5));
  EXPECT_TRUE(commit(writer, 6));
  EXPECT_THAT(epochs_in(read_log(disk)), ElementsAre(6));
  EXPECT_FALSE(disk.is_gone());

  std::filesystem::rename(folder_ / "log", folder_ / "old");
  std::filesystem::create_directory(folder_ / "log");
  for (const Epoch epoch : {7, 8}) EXPECT_FALSE(commit(writer, epoch));
  EXPECT_TRUE(disk.is_gone());
  EXPECT_THAT(epochs_in(read_log(folder_ / "old")), ::testing::Contains(6));
}

TEST_F(Damage, ADiskThatHasGoneReadOnlyIsAFailingDisk) {
  const testing::ReadOnlyDisk read_only;
  FolderDisk disk(folder_.path(), FolderDisk::Access::kWrite);
  EXPECT_TRUE(LogWriter(disk, kDevice).held_at_open(3));
}

TEST_F(Damage, StrayFilesAreLeftAlone) {
  folder_.write("grids-1.log.bak", "mine");
  folder_.write("notes.txt", "mine");
  EXPECT_THAT(after_restart(), ElementsAre(1, 2, 3, 9));
  EXPECT_EQ(testing::read_text(folder_ / "grids-1.log.bak"), "mine");
}

TEST_F(Damage, AnotherDevicesFolderIsRefused) {
  FolderDisk disk(folder_.path(), FolderDisk::Access::kWrite);
  EXPECT_THAT(refusal([&] { LogWriter(disk, 18); }), HasSubstr("log of device 17, not 18"));
}

TEST_F(Damage, LaterFormatIsRefusedAndKept) {
  const Bytes later = encode_frame(Tag::kHeader, Bytes{4, 0, 0, 0, kDevice, 0, 0, 0});
  os::write_file(folder_ / segment_name(2), later);
  FolderDisk disk(folder_.path(), FolderDisk::Access::kWrite);
  EXPECT_THAT(refusal([&] { LogWriter(disk, kDevice); }), HasSubstr("format 4"));
  EXPECT_THAT(refusal([&] { read_log(disk); }), HasSubstr("format 4"));
  EXPECT_EQ(disk.read(segment_name(2)), later);
}

TEST_F(Damage, SecondWriterIsRefusedUntilTheFirstEnds) {
  const auto open = [&] { FolderDisk(folder_ / ".", FolderDisk::Access::kWrite); };
  {
    const FolderDisk first(folder_.path(), FolderDisk::Access::kWrite);
    EXPECT_THAT(refusal(open), HasSubstr("another canopyd is using"));
    EXPECT_EQ(read_log(folder_.path()).grids.size(), 3);
  }
  EXPECT_NO_THROW(open());
}

// These files were written from docs/formats.md by another program. They must never change.
TEST(FormatOne, OpensWholeAndTakesNewGrids) {
  const testing::Scratch folder;
  std::filesystem::copy(CANOPY_SOURCE_DIR "/tests/receiver/store/format-1", folder.path());
  const testing::Outcome log = testing::run_canopy({"log", folder.path()});
  EXPECT_EQ(log.status, 0);
  EXPECT_EQ(log.out, testing::read_text(folder / "expected.jsonl"));
  EXPECT_THAT(log.err, HasSubstr("damaged bytes"));

  FolderDisk disk(folder.path(), FolderDisk::Access::kWrite);
  LogWriter writer(disk, kDevice);
  EXPECT_TRUE(writer.held_at_open(1393315227));
  EXPECT_FALSE(writer.held_at_open(1393315220));
  ASSERT_TRUE(commit(writer, 1393315230));
  EXPECT_EQ(read_log(disk).grids.size(), 5);
}

// Commit e6ce5a8 wrote format-2 in a run with three systems, and printed the lines. Commit 1bf3a5d did the
// same for format-3, which has a stored state. They must never change.
class EarlierLog : public ::testing::TestWithParam<int> {};

TEST_P(EarlierLog, OpensWholeAndTakesNewGrids) {
  const testing::Scratch folder;
  std::filesystem::copy(CANOPY_SOURCE_DIR "/tests/receiver/store/format-" + std::to_string(GetParam()),
                        folder.path());
  const testing::Outcome log = testing::run_canopy({"log", folder.path()});
  EXPECT_EQ(log.status, 0);
  EXPECT_EQ(log.out, testing::read_text(folder / "expected.jsonl"));
  EXPECT_THAT(log.err, IsEmpty());

  FolderDisk disk(folder.path(), FolderDisk::Access::kWrite);
  const std::vector<hal::GridRecord> before = read_log(disk).grids;
  ASSERT_FALSE(before.empty());
  LogWriter writer(disk, kDevice);
  EXPECT_TRUE(writer.held_at_open(before.back().epoch));
  ASSERT_TRUE(commit(writer, before.back().epoch + 1));
  EXPECT_EQ(read_log(disk).grids.size(), before.size() + 1);
  EXPECT_EQ(writer.state_at_open().empty(), GetParam() == 2);
}

INSTANTIATE_TEST_SUITE_P(Format, EarlierLog, ::testing::Values(2, 3));

TEST_F(Damage, OutputThatAFullDiskCutsIsAFailure) {
  const testing::Outcome log = testing::run_program(
      {"sh", "-c", R"("$0" log "$1" > /dev/full)", std::string(CANOPY_BIN_DIR) + "/canopy", folder_.path()});
  EXPECT_EQ(log.status, 3);
  EXPECT_THAT(log.err, HasSubstr("No space left"));
}

TEST(LogCommand, NamesAMissingFolder) {
  const testing::Scratch scratch;
  const testing::Outcome log = testing::run_canopy({"log", scratch / "absent"});
  EXPECT_EQ(log.status, 2);
  EXPECT_THAT(log.out, IsEmpty());
  EXPECT_THAT(log.err, HasSubstr("absent: No such file"));
}

}  // namespace
}  // namespace canopy::store
