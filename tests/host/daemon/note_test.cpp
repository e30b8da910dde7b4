#include "daemon/note.h"

#include "support.h"

namespace canopy::daemon {
namespace {

// Holding the stream's lock stalls a write to it as a frozen disk does.
TEST(Note, DoesNotWaitForAStalledStandardErrorAndIsWrittenLater) {
  ::testing::internal::CaptureStderr();
  bool went_on = false;
  {
    const NoteWriter writer;
    ::flockfile(stderr);
    std::atomic<bool> noted = false;
    const std::jthread device([&] {
      for (int k = 0; k < 1000; ++k) note(std::to_string(k));
      noted = true;
    });
    went_on = eventually([&] { return noted.load(); });
    ::funlockfile(stderr);
  }
  EXPECT_THAT(::testing::internal::GetCapturedStderr(), ::testing::StartsWith("canopyd: 0\ncanopyd: 1\n"));
  EXPECT_TRUE(went_on);
}

}  // namespace
}  // namespace canopy::daemon
