#include "standalone/line_source.h"

#include <gtest/gtest.h>

#include <fstream>

#include "support/program.h"

namespace canopy::standalone {
namespace {

// A driver that does not append keeps its offset when its file is trimmed.
TEST(LineSource, SkipsTheHoleThatATrimLeaves) {
  const testing::Scratch dir;
  std::ofstream driver(dir / "sensors");
  driver << "{before}" << '\n' << std::flush;
  LineSource lines(dir / "sensors", 1 << 16, true);
  EXPECT_EQ(lines.next().value_or(LineSource::Line{}).text, "{before}");
  std::filesystem::resize_file(dir / "sensors", 0);
  driver.seekp(64 << 20);
  driver << "{after}" << '\n' << std::flush;
  EXPECT_EQ(lines.next().value_or(LineSource::Line{}).text, "{after}");
  EXPECT_FALSE(lines.next());
}

}  // namespace
}  // namespace canopy::standalone
