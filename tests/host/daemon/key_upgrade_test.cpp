// Key folders, lists, key files and records that the programs of earlier releases wrote.
// earlier_keys/README.md gives their history.
#include "daemon/keys/record_text.h"
#include "keys_fixture.h"

namespace canopy::daemon {
namespace {

using ::testing::HasSubstr;

class KeyUpgrade : public Keys {
 protected:
  static fs::path stored(const std::string& name) {
    return fs::path(CANOPY_SOURCE_DIR) / "tests/host/daemon/earlier_keys" / name;
  }
  static void put(const std::string& name, const fs::path& folder) {
    fs::remove_all(folder);
    fs::copy(stored(name), folder, fs::copy_options::recursive);
  }
  KeyWatcher start() {
    noted_.clear();
    return {1, device_ / "network.key", "", device_ / "data",
            [this](const std::string& text) { noted_ = text; }};
  }
  void give(const fs::path& list, const fs::path& key = {}) const {
    dir_.write(device_ / "members", testing::read_text(list));
    if (!key.empty()) dir_.write(device_ / "network.key", testing::read_text(key));
  }
  Ids heard() {
    const link::Keyring keyring = start().keyring();
    Ids ids;
    for (DeviceId id = 1; id <= 9; ++id) {
      if (std::ranges::any_of(
              keyring, [&](const link::Credentials& keys) { return keys.public_key_of(id).has_value(); }))
        ids.push_back(id);
    }
    return ids;
  }

  const fs::path device_ = dir_ / "device";
  const fs::path record_ = device_ / "data/members.revision";
};

class KeyUpgradeFrom : public KeyUpgrade, public ::testing::WithParamInterface<std::string> {
 protected:
  static std::string name(const char* folder) { return GetParam() + "/" + folder; }
};

TEST_P(KeyUpgradeFrom, ADaemonGoesOnWithItsFilesAndTakesTheMigratedOnesInEitherOrder) {
  for (const bool is_list_first : {false, true}) {
    put(name("first-device"), device_);
    put(name("first-folder"), folder_);
    const link::Credentials before = start().keyring().at(0);
    EXPECT_EQ(noted_, "");
    EXPECT_THAT(keys("show").out, HasSubstr("canopy keys migrate"));
    ASSERT_EQ(keys("migrate").status, 0);
    give(is_list_first ? members_ : device_ / "members", is_list_first ? "" : key_of(1));
    EXPECT_FALSE(start().is_list_old()) << noted_;
    give(members_, key_of(1));
    const link::Credentials after = start().keyring().at(0);
    EXPECT_EQ(after.group_key, before.group_key);
    EXPECT_EQ(after.public_key_of(6), before.public_key_of(6));
    EXPECT_EQ(after.revision, 2);
    const auto migrated = folder_content();
    keys("migrate");
    EXPECT_EQ(folder_content(), migrated);
  }
}

TEST_P(KeyUpgradeFrom, MigrationKeepsEveryRevocationAndTheKeysInForce) {
  put(name("latest-device"), device_);
  put(name("latest-folder"), folder_);
  const link::Membership before = read_member_list(members_).membership();
  ASSERT_EQ(keys("migrate").status, 0);
  EXPECT_THAT(keys("show").out, HasSubstr("term 2\nmembers 1-4\nrevoked 5-6\n"));
  const link::Membership after = read_member_list(members_).membership();
  EXPECT_EQ(after.generations.front(), before.generations.front());
  EXPECT_EQ(after.generations.back().from_second, before.generations.back().from_second);
  // Release 0.2.0 left device 5 the keys of the pending roll.
  EXPECT_EQ(after.generations.back().number != before.generations.back().number, GetParam() == "0.2.0");
  give(members_);
  EXPECT_EQ(heard(), Ids({1, 2, 3, 4}));
  EXPECT_FALSE(start().is_list_old()) << noted_;
}

TEST_P(KeyUpgradeFrom, ANeighbourWithTheMigratedListTellsOfEveryRevocation) {
  put(name("first-device"), device_);
  put(name("first-folder"), folder_);
  EXPECT_THAT(keys("revoke", {"6"}).out, HasSubstr("Upgrade every daemon"));
  EXPECT_THAT(keys("certify", {"7"}).out, ::testing::Not(HasSubstr("Upgrade every daemon")));
  keys("roll", {"--operator-key"});
  {
    KeyWatcher device = start();
    EXPECT_TRUE(device.obey(notices_for(device, watcher(2).keyring())));
  }
  EXPECT_EQ(heard(), Ids({1, 2, 3, 4, 5}));
}

TEST_P(KeyUpgradeFrom, AnOldRecordRefusesOlderFilesEvenOnceThoseAreMigrated) {
  put(name("first-folder"), folder_);
  keys("migrate");
  for (const auto& [list, key] :
       {std::pair(stored(name("first-device/members")), stored(name("first-device/network.key"))),
        std::pair(members_, key_of(1)), std::pair(members_, fs::path())}) {
    put(name("latest-device"), device_);
    give(list, key);
    EXPECT_EQ(heard(), Ids());
    EXPECT_THAT(noted_, HasSubstr("canopy keys reconcile"));
  }
}

TEST_P(KeyUpgradeFrom, AnOldBackupThatLacksTheOperatorsKeyIsReconciledWithAnOldList) {
  put(name("latest-device"), device_);
  put(name("first-folder"), folder_);
  // Nothing in a list of release 0.2.0 names an earlier key.
  const Words trust = GetParam() == "0.2.0" ? Words{"--trust"} : Words{};
  ASSERT_EQ(keys("reconcile", Words{device_ / "members"} + trust).status, 0);
  give(members_, key_of(1));
  EXPECT_EQ(heard(), Ids({1, 2, 3, 4}));
  EXPECT_FALSE(start().is_list_old()) << noted_;
}

TEST_P(KeyUpgradeFrom, ADeviceThatMissedAChangeOfKeyNamesTheCommandAndGoesOnAfterIt) {
  put(name("first-device"), device_);
  put(name("latest-folder"), folder_);
  keys("certify", {"1"});
  const std::string old_key_file = testing::read_text(stored(name("latest-device/network.key")));
  give(members_, dir_.write("only-the-new.key", old_key_file.substr(old_key_file.find('\n') + 1)));
  EXPECT_EQ(heard(), Ids());
  EXPECT_THAT(noted_, HasSubstr("canopy keys migrate"));
  give(members_, key_of(1));
  EXPECT_EQ(heard(), Ids({1, 2, 3, 4}));
}

INSTANTIATE_TEST_SUITE_P(EachRelease, KeyUpgradeFrom, ::testing::Values("0.2.0", "format-1"),
                         [](const auto& release) { return release.index == 0 ? "Release020" : "Format1"; });

TEST_F(KeyUpgrade, AListWithoutNoticesIsNotUsedButItsRevocationsAreFinal) {
  put("0.2.0/latest-device", device_);
  EXPECT_EQ(heard(), Ids());
  EXPECT_THAT(noted_, HasSubstr("`canopy keys migrate FOLDER` signs it anew"));
  EXPECT_EQ(parse_record(testing::read_text(record_), {}).revoked, Ids({5, 6}));
}

TEST_F(KeyUpgrade, AnyCommandGivesAPendingRollOfRelease020NewKeysOnce) {
  for (const auto& [command, id] : {std::pair("revoke", "5"), std::pair("certify", "1")}) {
    put("0.2.0/latest-folder", folder_);
    const link::Generation before = read_member_list(members_).membership().generations.back();
    EXPECT_THAT(keys(command, {id}).out, HasSubstr("the roll at that time has new keys")) << command;
    const link::Generation roll = read_member_list(members_).membership().generations.back();
    EXPECT_NE(roll.number, before.number) << command;
    EXPECT_EQ(roll.from_second, before.from_second);
    keys(command, {id});
    EXPECT_EQ(read_member_list(members_).membership().generations.back(), roll) << command;
  }
}

TEST_F(KeyUpgrade, ReconcilingGivesAPendingRollOfRelease020KeysThatItsRevokedDevicesNeverHad) {
  put("0.2.0/latest-folder", folder_);
  fs::rename(members_, dir_ / "devices-list");
  const link::Generation before = read_member_list(dir_ / "devices-list").membership().generations.back();
  ASSERT_EQ(keys("reconcile", {dir_ / "devices-list"}).status, 0);
  const link::Generation after = read_member_list(members_).membership().generations.back();
  EXPECT_NE(after.number, before.number);
  EXPECT_EQ(after.from_second, before.from_second);
}

// That release counted its rolls, and kept no record of those that it replaced.
TEST_F(KeyUpgrade, AListOfRelease020KnowsOfEveryRollBeforeItsLast) {
  put("0.2.0/latest-folder", folder_);
  keys("migrate");
  const link::Membership list = read_member_list(members_).membership();
  for (const std::uint32_t number : {0, 1, 2, 3}) EXPECT_EQ(list.knows_generation(number), number < 3);
}

TEST_F(KeyUpgrade, ADaemonGoesOnWithRevocationsFromListsAndFromNotices) {
  for (const char* name : {"format-1/latest-device", "format-1/told-device"}) {
    for (const char* lost : {"data/members.revision", "network.key.revision"}) {
      put(name, device_);
      fs::remove(device_ / lost);
      // The second start reads the record as the first has rewritten it.
      for (int starts = 0; starts < 2; ++starts) EXPECT_EQ(heard(), Ids({1, 2, 3, 4})) << name << " " << lost;
      EXPECT_THAT(testing::read_text(device_ / lost), HasSubstr("\"format\":2"));
    }
  }
}

TEST_F(KeyUpgrade, ADaemonThatHasTakenARestoredListKeepsTheKeysInForce) {
  put("format-1/restored-device", device_);
  const std::uint32_t in_force =
      read_member_list(device_ / "data/members.earlier").membership().generations.back().number;
  for (int starts = 0; starts < 2; ++starts) {
    const link::Keyring keyring = start().keyring();
    ASSERT_EQ(keyring.size(), 3);
    EXPECT_EQ(keyring[1].number, in_force);
    EXPECT_EQ(keyring[0].until_second, keyring[1].from_second);
  }
  put("format-1/first-folder", folder_);
  ASSERT_EQ(keys("reconcile", {device_ / "data/members.earlier", device_ / "members"}).status, 0);
  give(members_);
  const KeyWatcher device = start();
  EXPECT_FALSE(device.is_list_old()) << noted_;
  EXPECT_EQ(device.keyring().at(0).number, in_force);
}

// An old key file has no locker, so the device can keep its secret only if it is running when the new one
// comes.
TEST_F(KeyUpgrade, ADeviceOnAnOldKeyFileKeepsTheLostKeysGenerationOrSaysThatItLacksIt) {
  put("format-1/first-folder", folder_);
  ASSERT_EQ(keys("reconcile", {stored("format-1/latest-device/members")}).status, 0);
  for (const bool is_running : {false, true}) {
    put("format-1/latest-device", device_);
    {
      KeyWatcher device = start();
      device.wait();
      give(members_, key_of(1));
      if (is_running) next_note(device);
    }
    EXPECT_EQ(start().keyring().size(), is_running ? 2 : 1);
    EXPECT_EQ(noted_.find("lacks the keys that are in force") == std::string::npos, is_running) << noted_;
  }
}

TEST_F(KeyUpgrade, AnOldRecordAloneReconcilesAnOldBackup) {
  put("format-1/told-device", device_);
  put("format-1/first-folder", folder_);
  EXPECT_THAT(keys("reconcile", {record_}).out, HasSubstr("newly revoked 5-6"));
  give(members_, key_of(1));
  EXPECT_EQ(heard(), Ids({1, 2, 3, 4}));
  EXPECT_FALSE(start().is_list_old()) << noted_;
}

TEST_F(KeyUpgrade, AnOldRecordWithAPendingRollTellsWhichGenerationIsInForce) {
  for (const std::string device : {"format-1/latest-device", "format-1/restored-device"}) {
    put(device, device_);
    put("format-1/first-folder", folder_);
    ASSERT_EQ(keys("reconcile", {record_}).status, 0);
    const link::Keyring held = start().keyring();
    const link::Generation first = read_member_list(members_).membership().generations.front();
    EXPECT_EQ(first.number, held.at(held.size() - 2).number) << device;
    EXPECT_EQ(first.issuer, held.at(held.size() - 2).issuer) << device;
  }
}

// Under an earlier release, the second key was lost, and the third was made from a backup that lacked it.
TEST_F(KeyUpgrade, AMigratedKeyFileLeavesARecordTheLostKeyThatItHasReplaced) {
  const link::PublicKey first{1};
  const link::PublicKey lost{2};
  const link::PublicKey third{3};
  ListRecord record;
  record.last = Summary{{third, 0, {lost, first}}, 3};
  ASSERT_EQ(record.consider({{{third, 2, {first}}}, {4, {{7, 0, third}}, {1}, {}}, "migrated"}), "");
  ListRecord restored;
  restored.last = Summary{{lost, 0, {first}}, 2};
  restored.merge(record);
  EXPECT_EQ(restored.last, record.last);
}

TEST_F(KeyUpgrade, FilesWithCountedTermsGoOnAndMigrationGivesThemMessageKeys) {
  put("format-2/device", device_);
  put("format-2/folder", folder_);
  const link::Keyring before = start().keyring();
  EXPECT_EQ(noted_, "");
  // Daemons of that release may still be running.
  keys("certify", {"10"});
  EXPECT_FALSE(read_member_list(members_).membership().has_message_keys());
  ASSERT_EQ(keys("migrate").status, 0);
  give(members_);
  EXPECT_EQ(heard(), Ids({1, 2, 3, 5}));
  const link::Keyring after = start().keyring();
  EXPECT_EQ(noted_, "");
  for (std::size_t k = 0; k < 2; ++k) {
    EXPECT_EQ(after.at(k).group_key, before.at(k).group_key);
    EXPECT_TRUE(after.at(k).message_key);
  }
}

TEST_F(KeyUpgrade, AnOldRecordWithAPendingRollHasNotLeftTheKeysInForceBehind) {
  const link::PublicKey first{1};
  const link::PublicKey second{2};
  ListRecord record;
  record.last = Summary{{first}, 2, "old", {{5, 100, second}}};
  const link::Membership list{3, {{0, 0, first}, {5, 100, second}}, {1}, {}};
  ASSERT_EQ(record.consider({{{first, 1}, {second, 2, {first}}}, list, "migrated"}), "");
  EXPECT_FALSE(record.is_revived_by(list));
}

}  // namespace
}  // namespace canopy::daemon
