#include "run/folder.h"

#include <gmock/gmock.h>

#include "run/manifest.h"
#include "support/scratch.h"

namespace canopy::run {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

TEST(Folder, RefusesAFolderWithOtherContent) {
  const testing::Scratch scratch;
  scratch.write("run.json", R"({"mine": true})");
  EXPECT_THAT([&] { Folder(scratch.path()).clear(); }, ThrowsMessage<InputError>(HasSubstr("is not empty")));
  EXPECT_EQ(testing::read_text(scratch / "run.json"), R"({"mine": true})");
}

TEST(Folder, RefusesASecondWriter) {
  const testing::Scratch scratch;
  const Folder first(scratch.path());
  EXPECT_THAT([&] { Folder(scratch.path()).clear(); }, ThrowsMessage<InputError>(HasSubstr("another run")));
}

TEST(Folder, ReplacesAnEarlierRunButNotTheUsersFiles) {
  const testing::Scratch scratch;
  const world::World world(world::parse_scenario("venue = [{devices = 1}]"));
  {
    const Folder folder(scratch.path());
    folder.write_run(Manifest(world, {}, "one", "commit").to_json());
    append_to_file(folder.outputs(1), "line\n");
  }
  scratch.write("notes.txt", "keep");
  scratch.write("outputs/1.nmea", "keep");
  Folder folder(scratch.path());
  EXPECT_EQ(folder.earlier_run().value_or(nlohmann::json())["commit"], "commit");
  folder.clear();
  EXPECT_FALSE(std::filesystem::exists(folder.outputs(1)));
  EXPECT_EQ(testing::read_text(scratch / "notes.txt"), "keep");
  EXPECT_EQ(testing::read_text(scratch / "outputs/1.nmea"), "keep");
}

}  // namespace
}  // namespace canopy::run
