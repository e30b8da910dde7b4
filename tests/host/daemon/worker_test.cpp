#include "daemon/worker.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace canopy::daemon {
namespace {

TEST(Worker, RunsAllItsTasksOnOneOtherThreadAndFinishesThemBeforeItEnds) {
  int done = 0;
  {
    Worker worker;
    const pid_t first = worker.run(::gettid).get();
    EXPECT_NE(first, ::gettid());
    EXPECT_THROW(worker.run([] { throw std::runtime_error("failed"); }).get(), std::runtime_error);
    EXPECT_EQ(worker.run(::gettid).get(), first);
    for (int task = 0; task < 100; ++task) worker.run([&] { ++done; });
  }
  EXPECT_EQ(done, 100);
}

}  // namespace
}  // namespace canopy::daemon
