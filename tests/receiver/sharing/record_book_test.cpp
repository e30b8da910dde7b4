#include "sharing/record_book.h"

#include <gtest/gtest.h>

#include "correlation/sky.h"
#include "world/world.h"

namespace canopy::device {
namespace {

// Two devices that begin with the same file.
class RecordBookTest : public ::testing::Test {
 protected:
  RecordBookTest() {
    sender_.receive(file_);
    reader_.receive(file_);
    pass(RecordBook::kMemoryEpochs + 1);
  }

  void pass(int epochs) {
    for (int i = 0; i < epochs; ++i) {
      sender_.begin(++epoch_);
      reader_.begin(epoch_);
    }
  }

  // A grid of the open epoch, as it is read on the other side of the link.
  Grid send(const RecordBook& from, RecordBook& to) const {
    Grid grid{rounded({epoch_, 1'000'000, 0, gnss::to_ecef(world_.scenario().origin)}),
              LockState::kFound,
              {},
              42,
              {}};
    for (const Satellite& satellite : sky_at(from.navigation(), grid.reference, gnss::SystemSet::all()))
      grid.slices.push_back({satellite.id, Taps::Zero(), {}, 1, 0, 42});
    from.state_basis(grid);
    Grid read = decode_grid(encode_grid(grid), epoch_).value_or(Grid{});
    EXPECT_GT(read.slices.size(), 20);
    to.compare(read);
    if (from.needs_predictions()) to.note_request();
    return read;
  }

  // Every satellite then seems 30 m nearer.
  gnss::NavigationData with_fast_clocks() const {
    gnss::NavigationData file = file_;
    for (gnss::Ephemeris& record : file.ephemerides) record.af0 += 30 / kLightSpeed;
    return file;
  }

  static void expect_offsets(const Grid& grid, double offset_m) {
    for (const Slice& slice : grid.slices) EXPECT_NEAR(grid.record_offset_m(slice), offset_m, 0.26);
  }

  const world::World world_{world::parse_scenario("[[venue]]\n")};
  const gnss::NavigationData file_ = *world_.broadcast_navigation();
  Epoch epoch_ = world_.first_epoch();
  RecordBook sender_;
  RecordBook reader_;
};

TEST_F(RecordBookTest, OneFileNeedsNoPredictions) {
  send(reader_, sender_);
  const Grid grid = send(sender_, reader_);
  EXPECT_FALSE(grid.basis.has_predictions);
  EXPECT_TRUE(grid.record_offsets_m.empty());
}

TEST_F(RecordBookTest, AGridOfUnknownRecordsIsUnreadableUntilItStatesItsPredictions) {
  sender_.receive(with_fast_clocks());
  pass(RecordBook::kMemoryEpochs + 1);
  const Grid first = send(sender_, reader_);
  for (const Slice& slice : first.slices) EXPECT_TRUE(std::isinf(first.record_offset_m(slice)));
  expect_offsets(send(reader_, sender_), 30);
  expect_offsets(send(sender_, reader_), -30);
}

TEST_F(RecordBookTest, ANewFileWaitsForTheNextEpochAndThenLosesNoGrid) {
  sender_.receive(with_fast_clocks());
  expect_offsets(send(sender_, reader_), 0);
  pass(1);
  EXPECT_TRUE(send(sender_, reader_).basis.has_predictions);
  RecordBook unaware;
  unaware.receive(file_);
  unaware.begin(epoch_);
  const Grid grid = send(unaware, sender_);
  EXPECT_FALSE(grid.basis.has_predictions);
  expect_offsets(grid, 30);
}

TEST_F(RecordBookTest, ANewFileThatAddsASatelliteLosesNoGrid) {
  const gnss::SatelliteId added = send(sender_, reader_).slices.front().id;
  gnss::NavigationData fewer = file_;
  std::erase_if(fewer.ephemerides, [&](const gnss::Ephemeris& record) { return record.id() == added; });
  sender_.receive(fewer);
  reader_.receive(fewer);
  pass(RecordBook::kMemoryEpochs + 1);
  sender_.receive(file_);
  pass(1);
  const Grid grid = send(sender_, reader_);
  for (const Slice& slice : grid.slices)
    EXPECT_EQ(grid.record_offset_m(slice), slice.id == added ? INFINITY : 0);
}

TEST_F(RecordBookTest, PredictionsEndOnceTheFilesAgree) {
  sender_.receive(with_fast_clocks());
  pass(1);
  send(sender_, reader_);
  reader_.receive(with_fast_clocks());
  for (int i = 0; i < 2 * RecordBook::kMemoryEpochs; ++i) {
    pass(1);
    expect_offsets(send(reader_, sender_), 0);
    expect_offsets(send(sender_, reader_), 0);
  }
  EXPECT_FALSE(send(sender_, reader_).basis.has_predictions);
  EXPECT_FALSE(send(reader_, sender_).basis.has_predictions);
}

TEST_F(RecordBookTest, AReaderThatLacksASatelliteReadsTheRest) {
  const gnss::SatelliteId lacking = send(sender_, reader_).slices.front().id;
  gnss::NavigationData fewer = file_;
  std::erase_if(fewer.ephemerides, [&](const gnss::Ephemeris& record) { return record.id() == lacking; });
  reader_.receive(fewer);
  pass(RecordBook::kMemoryEpochs + 1);
  send(sender_, reader_);
  send(reader_, sender_);
  const Grid grid = send(sender_, reader_);
  for (const Slice& slice : grid.slices)
    EXPECT_EQ(grid.record_offset_m(slice), slice.id == lacking ? INFINITY : 0);
}

}  // namespace
}  // namespace canopy::device
