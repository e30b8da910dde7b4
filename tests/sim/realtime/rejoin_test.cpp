#include "realtime/network/rejoin.h"

#include <gtest/gtest.h>

#include "support/scratch.h"

namespace canopy::realtime {
namespace {

using namespace std::string_literals;

TEST(Rejoin, KeepsTheWholeLinesBeforeAnyDamage) {
  const testing::Scratch scratch;
  const run::Folder folder(scratch.path());
  run::append_to_file(folder.outputs(1), "one\ntwo\nthr");
  run::append_to_file(folder.truth(1), "one\ntw\0\0\0ee\nfour\n"s);
  run::append_to_file(folder.audit(1), "one\ntwo\n");
  repair_records(folder);
  EXPECT_EQ(testing::read_text(folder.outputs(1)), "one\ntwo\n");
  EXPECT_EQ(testing::read_text(folder.truth(1)), "one\n");
  EXPECT_EQ(testing::read_text(folder.audit(1)), "one\ntwo\n");
}

}  // namespace
}  // namespace canopy::realtime
