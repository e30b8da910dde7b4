#include "library/mailbox.h"

#include <gtest/gtest.h>

#include <thread>

#include "support/outputs.h"

namespace canopy::library {
namespace {

constexpr std::chrono::milliseconds kNoWait{0};

std::string fix_line(Epoch epoch, std::int64_t due_ns) {
  std::string line;
  client::append_json(line, testing::some_fix(epoch), {}, due_ns, due_ns, 0);
  return line;
}

hal::Output next_of(Mailbox& mailbox) {
  return mailbox.next_output(std::nullopt).value_or(client::Line{}).output;
}

TEST(Mailbox, AFixThatHasWaitedPastItsDeadlineIsMissed) {
  Mailbox mailbox(7);
  mailbox.add_lines(fix_line(10, os::boottime_ns() + 50 * kNsPerMs));
  std::this_thread::sleep_for(std::chrono::milliseconds(60));
  const hal::Output output = next_of(mailbox);
  EXPECT_EQ(output.epoch, 10);
  EXPECT_EQ(output.reason_code, hal::Reason::kLate);
  EXPECT_TRUE(output.fix.satellites.empty());
}

TEST(Mailbox, SaysThatADeviceIsStartingOnlyBeforeItsEpochsBegin) {
  Mailbox mailbox(7);
  const std::int64_t due_ns = os::boottime_ns() + 600 * kNsPerSecond;
  mailbox.add_lines(client::starting_line(7, hal::Reason::kSearching) + fix_line(10, due_ns) +
                    client::starting_line(7, hal::Reason::kSearching) + fix_line(10, due_ns) +
                    fix_line(12, due_ns + 2 * kNsPerSecond));
  EXPECT_EQ(next_of(mailbox).reason_code, hal::Reason::kSearching);
  EXPECT_EQ(next_of(mailbox).status, hal::Status::kFix);
  EXPECT_EQ(next_of(mailbox).reason_code, hal::Reason::kSkipped);
  EXPECT_EQ(next_of(mailbox).epoch, 12);
  EXPECT_FALSE(mailbox.next_output(kNoWait));
}

TEST(Mailbox, AFailureEndsAWaitWithoutLimit) {
  Mailbox mailbox(7);
  const std::jthread device([&] { mailbox.note_stop(std::make_exception_ptr(InputError("gone"))); });
  EXPECT_THROW(mailbox.next_request(std::nullopt), InputError);
  EXPECT_THROW(mailbox.next_output(std::nullopt), InputError);
  mailbox.note_start();
  EXPECT_FALSE(mailbox.next_request(kNoWait));
}

}  // namespace
}  // namespace canopy::library
