#include "daemon/deadline_record.h"

#include <gtest/gtest.h>

#include "os/file.h"
#include "support.h"

namespace canopy::daemon {
namespace {

TEST(DeadlineRecord, IsReadOnlyWholeAndInItsOwnBoot) {
  const testing::Scratch dir;
  DeadlineRecord(dir / "", "boot-a").keep(DeadlineRecord::Held{7, {100, 200}, {0, 3, -4}});
  const auto held = DeadlineRecord(dir / "", "boot-a").read().value_or(DeadlineRecord::Held{});
  EXPECT_EQ(std::tuple(held.epoch, held.due.least_ns, held.due.most_ns, held.host.suspended_ns,
                       held.host.slewed_ns),
            std::tuple(7, 100, 200, 3, -4));
  EXPECT_FALSE(DeadlineRecord(dir / "", "boot-b").read());
  const std::string whole = os::read_file(dir / "deadline.txt", 1024);
  for (std::size_t size = 0; size + 1 < whole.size(); ++size) {
    dir.write("deadline.txt", whole.substr(0, size));
    EXPECT_FALSE(DeadlineRecord(dir / "", "boot-a").read()) << size;
  }
}

TEST(DeadlineRecord, IsWrittenAgainAtOnceAfterASuspend) {
  const testing::Scratch dir;
  DeadlineRecord record(dir / "", "boot");
  record.keep(DeadlineRecord::Held{7, {100, 200}, {}});
  EXPECT_TRUE(eventually([&] {
    record.keep(DeadlineRecord::Held{12, {100, 200}, {0, 4 * kNsPerSecond}});
    return record.read().value_or(DeadlineRecord::Held{}).epoch == 12;
  }));
}

}  // namespace
}  // namespace canopy::daemon
