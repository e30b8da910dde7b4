#include <gtest/gtest.h>

#include "device/epoch_guard.h"
#include "device/output_sequencer.h"
#include "sharing/grid_writer.h"
#include "sharing/inbox.h"
#include "support/cluster.h"

namespace canopy::device {
namespace {

link::Received grid_from(DeviceId sender, Epoch epoch) {
  Cluster cluster(sender);
  cluster.add(1);
  return {sender, {link::SharedGrid{epoch, 'a', cluster.payloads[0]}, {}, {}}};
}

TEST(Inbox, HoldsAGridOnceHoweverOftenItComes) {
  Inbox inbox(1);
  for (const DeviceId sender : {2, 3, 2, 2, 1}) inbox.add(grid_from(sender, kEpoch));
  EXPECT_EQ(inbox.grids_of(kEpoch).size(), 2U);
}

TEST(Inbox, GivesOnlyTheEpochsOwnGrids) {
  Inbox inbox(1);
  inbox.add(grid_from(2, kEpoch - 1));
  inbox.add(grid_from(3, kEpoch + 1));
  inbox.add(grid_from(4, kEpoch));
  inbox.add(grid_from(4, kEpoch - 1));
  ASSERT_EQ(inbox.grids_of(kEpoch).size(), 1U);
  EXPECT_EQ(inbox.grids_of(kEpoch)[0]->id, (hal::GridId{4, kEpoch, 'a'}));
}

TEST(Inbox, IsBounded) {
  Inbox inbox(1);
  link::Received received = grid_from(2, kEpoch);
  for (; received.from < 1000; ++received.from) inbox.add(received);
  EXPECT_EQ(inbox.all_grids().size(), Inbox::kMostSenders);
}

TEST(Inbox, AFullOneStillTakesAHeldSendersNewerGrid) {
  Inbox inbox(1);
  link::Received received = grid_from(2, kEpoch - 1);
  for (; received.from < 1000; ++received.from) inbox.add(received);
  inbox.add(grid_from(2, kEpoch));
  EXPECT_EQ(inbox.grids_of(kEpoch).size(), 1U);
}

struct FakeLog : hal::GridLog {
  Ticket append(const hal::GridRecord& record) override {
    epochs.push_back(record.epoch);
    return epochs.size();
  }
  hal::Durability durability(Ticket ticket) override {
    return ticket <= synced ? hal::Durability::kDurable : state;
  }
  bool held_at_open(Epoch epoch) const override { return epoch == 12; }
  void keep_state(ByteView /*state*/) override {}
  Bytes state_at_open() const override { return {}; }

  std::vector<Epoch> epochs;
  Ticket synced = 0;
  hal::Durability state = hal::Durability::kPending;  // of later tickets
};

hal::GridRecord record_of(Epoch epoch, char part = 'a', Bytes sum = {}) {
  return {epoch, part, gnss::SatelliteSet::of_mask(gnss::System::kGps, 1), 0, 860, {1, 2, 3}, std::move(sum)};
}

TEST(GridWriter, GivesAGridOnlyOnceItIsDurable) {
  for (const auto outcome :
       {hal::Durability::kPending, hal::Durability::kFailed, hal::Durability::kDurable}) {
    FakeLog log;
    GridWriter writer(log);
    writer.submit(record_of(10), 0, 0);
    writer.poll(0);
    EXPECT_FALSE(writer.durable());
    log.state = outcome;
    writer.poll(0);
    EXPECT_EQ(writer.durable().has_value(), outcome == hal::Durability::kDurable);
    writer.begin();
    EXPECT_FALSE(writer.durable());
  }
}

TEST(GridWriter, GivesTheSumOfTheDurablePartsAndTimesEachSyncByItself) {
  FakeLog log;
  GridWriter writer(log);
  ASSERT_TRUE(writer.submit(record_of(10), 0, 0));
  EXPECT_FALSE(writer.submit(record_of(10, 'c'), 0, 0));
  ASSERT_TRUE(writer.submit(record_of(10, 'b', {4}), 0, 0));
  ASSERT_TRUE(writer.submit(record_of(10, 'c', {5}), 0, 0));
  for (log.synced = 1; log.synced <= 2; ++log.synced)
    writer.poll(static_cast<LocalNs>(log.synced) * 300 * kNsPerMs);
  const link::SharedGrid sum = writer.durable().value_or(link::SharedGrid{});
  EXPECT_EQ(sum.part, 'b');
  EXPECT_EQ(sum.payload, Bytes{4});
  EXPECT_NEAR(writer.lag_s(), 0.3, 1e-9);
}

TEST(GridWriter, TimesASyncThatOutlastsItsEpochToItsEnd) {
  FakeLog log;
  GridWriter writer(log);
  writer.submit(record_of(10), 0, 0);
  writer.poll(20 * kNsPerMs);
  writer.begin();
  writer.poll(25 * kNsPerMs);
  log.state = hal::Durability::kDurable;
  for (const LocalNs ms : {300, 600}) writer.poll(ms * kNsPerMs);
  EXPECT_NEAR(writer.lag_s(), 0.3, 1e-9);
  EXPECT_FALSE(writer.durable());
}

TEST(GridWriter, GivesNoPartAfterOneThatFailed) {
  FakeLog log;
  GridWriter writer(log);
  writer.submit(record_of(10), 0, 0);
  writer.submit(record_of(10, 'b'), 0, 0);
  log.state = hal::Durability::kFailed;
  writer.poll(0);
  log.state = hal::Durability::kDurable;
  writer.poll(0);
  EXPECT_FALSE(writer.durable());
  EXPECT_FALSE(writer.submit(record_of(10, 'c'), 0, 0));
}

TEST(GridWriter, NeverUsesAnEpochAgain) {
  FakeLog log;
  GridWriter writer(log);
  for (const Epoch epoch : {9, 10, 10, 11, 12, 14, 13, 15}) {
    writer.begin();
    writer.submit(record_of(epoch, 'b'), 10, 0);
    writer.submit(record_of(epoch), 10, 0);
  }
  EXPECT_EQ(log.epochs, (std::vector<Epoch>{10, 11, 14, 15}));
}

TEST(GridWriter, AProvisionalGridWaitsForTheLogAndUsesUpNoEpoch) {
  FakeLog log;
  GridWriter writer(log);
  writer.submit_provisional(record_of(5000), 0);
  writer.poll(0);
  EXPECT_FALSE(writer.durable());
  log.state = hal::Durability::kDurable;
  writer.poll(0);
  EXPECT_EQ(writer.durable().value_or(link::SharedGrid{}).part, hal::kProvisionalPart);
  writer.begin();
  EXPECT_TRUE(writer.submit(record_of(10), 10, 0));
  writer.submit_provisional(record_of(3), 0);
  writer.begin();
  EXPECT_FALSE(writer.submit(record_of(10), 10, 0));
}

TEST(EpochGuard, NoticesALeapDuringAStepUntilNewerAssistanceComes) {
  Tracker tracker;
  hal::Assistance assistance;
  assistance.time.seconds = kEpoch;
  assistance.at = kNsPerSecond;
  tracker.assist(assistance);
  EpochGuard guard(tracker, 0);
  guard.watch(guard.plan(kNsPerSecond));
  EXPECT_EQ(guard.objection(kEpoch), hal::Reason::kNone);
  guard.watch(3 * kNsPerSecond);
  guard.watch(guard.plan(3100 * kNsPerMs));
  EXPECT_EQ(guard.objection(kEpoch), hal::Reason::kClockJump);
  assistance.at = 4 * kNsPerSecond;
  tracker.assist(assistance);
  EXPECT_EQ(guard.objection(kEpoch), hal::Reason::kNone);
}

struct FakeSink : hal::OutputSink {
  void emit(const hal::Output& output, LocalNs /*due*/) override {
    seen.emplace_back(output.epoch, output.status);
    reasons.push_back(output.reason_code);
  }
  void keep_alignment(Epoch /*epoch*/, ByteView /*alignment*/) override {}
  std::vector<std::pair<Epoch, hal::Status>> seen;
  std::vector<hal::Reason> reasons;
};

TEST(OutputSequencer, DoesNotBlameTheCpuForEpochsWhoseDeadlineTheDeviceCouldNotPlace) {
  using enum hal::Reason;
  FakeSink sink;
  const Tracker tracker;
  const EpochGuard guard(tracker, 0);
  OutputSequencer outlet(1, guard, sink);
  for (const Epoch epoch : {5, 7, 9}) {
    if (epoch == 7) outlet.withhold();
    outlet.emit({1, epoch, hal::Status::kFix, "", {}}, 0, 100);
  }
  EXPECT_EQ(sink.reasons, (std::vector{kNone, kSilent, kNone, kLate, kNone}));
}

TEST(OutputSequencer, KeepsOrderAndReportsSkippedAndLateEpochsAsMissed) {
  using enum hal::Status;
  FakeSink sink;
  const Tracker tracker;
  const EpochGuard guard(tracker, 0);
  OutputSequencer outlet(1, guard, sink);
  const auto emit = [&](Epoch epoch, LocalNs now) { return outlet.emit({1, epoch, kFix, "", {}}, now, 100); };
  EXPECT_TRUE(emit(5, 100));
  EXPECT_FALSE(emit(5, 0));
  EXPECT_FALSE(emit(4, 0));
  EXPECT_TRUE(emit(8, 0));
  EXPECT_FALSE(emit(9, 101));
  EXPECT_EQ(sink.seen, (decltype(sink.seen){{5, kFix}, {6, kMissed}, {7, kMissed}, {8, kFix}, {9, kMissed}}));
}

}  // namespace
}  // namespace canopy::device
