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

TEST(Folder, KeepsTheUsersFilesInsideEveryFolderOfTheRun) {
  const testing::Scratch scratch;
  const world::World world(world::parse_scenario("venue = [{devices = 1}]"));
  Folder(scratch.path()).write_run(Manifest(world, {}, "one", "commit").to_json());
  const std::array mine{"devices/1/notes.txt",
                        "devices/1/grids-0000000001.log.bak",
                        "devices/1/old/grids-0000000001.log",
                        "archive/1/0/notes.txt",
                        "archive/1/best/grids-0000000001.log",
                        "runner/notes.txt",
                        "devices/3"};
  const std::array runs{"devices/1/grids-0000000001.log",
                        "devices/1/members.revision.77.part",
                        "devices/2/grids-0000000004.log",
                        "archive/1/0/grids-0000000001.log",
                        "runner/keys/1.key",
                        "runner/canopyd.log"};
  for (const char* file : mine) append_to_file(scratch / file, "keep");
  for (const char* file : runs) append_to_file(scratch / file, "old");
  Folder(scratch.path()).clear();
  for (const char* file : mine) EXPECT_EQ(testing::read_text(scratch / file), "keep") << file;
  for (const char* file : runs) EXPECT_FALSE(std::filesystem::exists(scratch / file)) << file;
  EXPECT_FALSE(std::filesystem::exists(scratch / "devices/2"));
}

}  // namespace
}  // namespace canopy::run
