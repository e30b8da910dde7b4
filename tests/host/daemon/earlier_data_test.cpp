// Whole data folders that the daemons of earlier releases left. earlier_data/README.md gives their history.
#include "keys_fixture.h"

namespace canopy::daemon {
namespace {

using ::testing::HasSubstr;
using testing::read_text;
using testing::run_canopy;

class EarlierData : public Daemons, public ::testing::WithParamInterface<std::string> {
 protected:
  EarlierData() {
    fs::copy(stored_ / "device", device_, fs::copy_options::recursive);
    fs::permissions(key_, fs::perms::owner_read | fs::perms::owner_write);
  }

  // It has no navigation file, so its orbits are those of the stored bulletin.
  Words daemon_from(int second) const {
    EXPECT_EQ(run_canopy({"generate", stored_.parent_path() / "hall.toml", "--out", file(1, ""), "--from",
                          std::to_string(second), "--seconds", "30", "--rate", "2048000"})
                  .status,
              0);
    const auto config = dir_.write("canopyd.toml",
                                   "systems = ['G']\nposition_limit_m = 300\ntime_limit_s = 0.021\n"
                                   "frequency_limit_ppm = 0.05\n");
    return Words{kCanopyd, "--config", config, "--id", "1", "--data", data_, "--key", key_} +
           Words{"--listen", file(1, ".socket"), "--udp", own_address(4701)} +
           Words{"--samples", file(1, ".sigmf-meta")};
  }

  const fs::path stored_ = fs::path(CANOPY_SOURCE_DIR) / "tests/host/daemon/earlier_data" / GetParam();
  const fs::path device_ = dir_ / "device";
  const fs::path data_ = device_ / "data";
  const fs::path key_ = device_ / "network.key";
};

TEST_P(EarlierData, TheLogAndTheBulletinReadAsTheyDid) {
  const testing::Outcome log = run_canopy({"log", data_});
  EXPECT_EQ(log.out, read_text(stored_ / "log.jsonl"));
  EXPECT_EQ(log.err, "");
  EXPECT_EQ(run_canopy({"bulletin", "show", data_ / "bulletin", "--members", device_ / "members"}).out,
            read_text(stored_ / "bulletin.txt"));
}

TEST_P(EarlierData, ARevocationOutlastsAnOlderList) {
  const auto hears = [&](DeviceId id) {
    return std::ranges::any_of(
        KeyWatcher(1, key_, "", data_, [](const std::string&) {}).keyring(),
        [&](const link::Credentials& keys) { return keys.public_key_of(id).has_value(); });
  };
  dir_.write(device_ / "members", read_text(stored_ / "members.before"));
  EXPECT_FALSE(hears(3));
  dir_.write(device_ / "members", read_text(stored_ / "device/members"));
  EXPECT_TRUE(hears(2));
  EXPECT_FALSE(hears(3));
}

TEST_P(EarlierData, ADaemonGoesOnWithItsBulletinAndItsGrids) {
  {
    const Running daemon(daemon_from(30));
    watch(1);
    ASSERT_TRUE(await(1, 1, is_fix)) << daemon.printed();
  }
  EXPECT_THAT(run_canopy({"log", data_}).out, ::testing::StartsWith(read_text(stored_ / "log.jsonl")));
}

TEST_P(EarlierData, ADaemonRefusesTheEpochsThatItHasAnswered) {
  Running daemon(daemon_from(0));
  EXPECT_EQ(daemon.ending(), "exit code 2");
  EXPECT_THAT(daemon.printed(), HasSubstr("already"));
}

INSTANTIATE_TEST_SUITE_P(EachRelease, EarlierData, ::testing::Values("ef1c6463", "2a8cfd6a"),
                         [](const auto& release) { return release.param; });

}  // namespace
}  // namespace canopy::daemon
