// The operator's commands, and daemons that follow its files.
#include <sys/stat.h>

#include <csignal>
#include <deque>
#include <fstream>

#include "gnss/time.h"
#include "keys_fixture.h"
#include "standalone/assistant.h"
#include "store/folder_disk.h"
#include "store/log_writer.h"
#include "support/bad_sector.h"
#include "support/expected_failure.h"
#include "support/refusal.h"

namespace canopy::daemon {
namespace {

using ::testing::HasSubstr;
using testing::refusal;

TEST_F(Keys, OneCommandCertifiesFortyThousand) {
  EXPECT_THAT(keys("certify", {"1-40000"}).out, HasSubstr("40000 members"));
  const link::Keyring first = watcher(1).keyring();
  const link::Keyring last = watcher(40000).keyring();
  EXPECT_EQ(first.at(0).public_key_of(40000), last.at(0).identity.public_key());
  EXPECT_NE(first.at(0).identity.public_key(), last.at(0).identity.public_key());
  EXPECT_FALSE(first.at(0).public_key_of(40001));
  for (const fs::path& secret : {key_of(77), folder_ / "operator.key"}) {
    EXPECT_EQ(fs::status(secret).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  }
}

TEST_F(Keys, BadRequestsAreRefusedAndChangeNothing) {
  EXPECT_THAT(keys("revoke", {"1"}).err, HasSubstr("cannot open"));
  ASSERT_EQ(keys("certify", {"1-3,010"}).status, 0);
  EXPECT_TRUE(fs::exists(key_of(10)));
  ASSERT_EQ(keys("revoke", {"2"}).status, 0);
  const std::string before = testing::read_text(members_);
  const std::tuple<const char*, Words, const char*> cases[] = {
      {"certify", {"0"}, "is not an id"},
      {"certify", {"5-4"}, "is not an id"},
      {"certify", {"4294967296"}, "is not an id"},
      {"certify", {"1-4294967295"}, "at most 1000000"},
      {"certify", {"1-5"}, "device 2 is revoked"},
      {"revoke", {"1", "4"}, "device 4 was never certified"},
      {"roll", {"--at", "soon"}, "soon"},
      {"roll", {"--at", "2200-01-01T00:00:00Z"}, "2116"},
      {"roll", {"--at", "2024-03-01T00:00:00Z"}, "has passed"}};
  for (const auto& [command, words, cause] : cases) {
    const testing::Outcome outcome = keys(command, words);
    EXPECT_EQ(outcome.status, 2) << cause;
    EXPECT_THAT(outcome.err, HasSubstr(cause));
  }
  EXPECT_EQ(testing::read_text(members_), before);
  fs::remove(members_);
  EXPECT_THAT(keys("certify", {"4"}).err, HasSubstr("is missing"));
}

TEST_F(Keys, ACommandThatCannotWriteOneOfItsFilesChangesNone) {
  keys("certify", {"1-3"});
  fs::remove(key_of(3));
  for (const fs::path& blocked : {key_of(3), folder_ / "members.canopy-draft"}) {
    fs::create_directory(blocked);
    const auto before = folder_content();
    EXPECT_EQ(keys("certify", {"1-4"}).status, 2) << blocked;
    EXPECT_EQ(keys("roll", {"--operator-key"}).status, 2) << blocked;
    EXPECT_EQ(folder_content(), before) << blocked;
    fs::remove(blocked);
  }
  fs::remove_all(folder_);
  fs::create_directories(folder_ / "members.canopy-draft");
  EXPECT_EQ(keys("certify", {"1-4"}).status, 2);
  EXPECT_EQ(folder_content().size(), 1);
}

TEST_F(Keys, TheDocumentedStepsRestoreABackupThatLacksAnOperatorsKey) {
  constexpr std::uint32_t kNow = 1'400'000'000;
  keys("certify", {"1-3"});
  const auto backup = folder_content();
  at(kNow).roll(kNow + 10, true);
  keys("certify", {"4-6", "9"});
  keys("revoke", {"3", "5"});
  KeyWatcher device = watcher(1);

  dir_.write(folder_ / "operator.key", backup.at(folder_ / "operator.key"));
  const auto with_devices_list = folder_content();
  for (const auto& [command, word] :
       {std::pair("roll", "--operator-key"), std::pair("certify", "7"), std::pair("revoke", "2")}) {
    EXPECT_THAT(keys(command, {word}).err, HasSubstr("put back the list of the same backup")) << command;
    EXPECT_EQ(folder_content(), with_devices_list) << command;
  }
  EXPECT_THAT(keys("show").out, HasSubstr("term 1400000000\nmembers 1-2,4,6,9\nrevoked 3,5\n"));

  fs::rename(members_, dir_ / "devices-list");
  dir_.write(members_, backup.at(members_));
  EXPECT_THAT(keys("reconcile", {dir_ / "devices-list"}).out,
              HasSubstr("newly certified 4,6,9\nnewly revoked 3,5\n"));
  EXPECT_EQ(read_member_list(members_).membership().terms.size(), 3);
  EXPECT_THAT(next_note(device), HasSubstr("using revision 5"));
  EXPECT_FALSE(device.is_list_old());
  EXPECT_EQ(device.keyring().at(0).from_second, kNow + 10);
  EXPECT_TRUE(device.keyring().at(1).public_key_of(9));
}

TEST_F(Keys, ReconcilingAnOlderBackupKeepsTheDevicesKeysAndTheirPendingRoll) {
  keys("certify", {"1-3"});
  const std::string backup = testing::read_text(members_);
  keys("revoke", {"3"});
  keys("certify", {"4"});
  keys("roll");
  const link::Membership latest = read_member_list(members_).membership();
  fs::copy(members_, dir_ / "devices-list");
  watcher(1);
  for (const fs::path& account : {dir_ / "devices-list", data_of(1) / "members.revision"}) {
    for (const bool has_list : {true, false}) {
      dir_.write(members_, backup);
      if (!has_list) fs::remove(members_);
      ASSERT_EQ(keys("reconcile", {account}).status, 0) << account;
      const link::Membership made = read_member_list(members_).membership();
      EXPECT_EQ(std::tie(made.generations, made.members, made.revoked),
                std::tie(latest.generations, latest.members, latest.revoked));
      EXPECT_EQ(made.revision, latest.revision + 1);
    }
  }
  EXPECT_FALSE(watcher(1).is_list_old());
}

TEST_F(Keys, ReconcilingRefusesWhatIsNotThisNetworksAndChangesNothing) {
  keys("certify", {"1-3"});
  testing::run_canopy({"keys", "certify", dir_ / "other", "1-9"});
  const auto before = folder_content();
  const std::pair<Words, const char*> cases[] = {
      {{dir_ / "other/members"}, "names none of this folder's keys"},
      {{members_, key_of(1)}, "neither a whole member list nor a device's whole record"},
      {{dir_.write("cut", testing::read_text(members_).substr(0, 90))}, "not a whole member list"},
      {{dir_ / "absent"}, "absent"},
      {{members_, "--at", "2024-03-01T00:00:00Z"}, "has passed"}};
  for (const auto& [words, cause] : cases) EXPECT_THAT(keys("reconcile", words).err, HasSubstr(cause));
  EXPECT_EQ(folder_content(), before);
}

TEST_F(Keys, AThiefsNumbersAreNotGoneOnFrom) {
  keys("certify", {"1-3"});
  const std::string true_list = testing::read_text(members_);
  link::Membership forged = read_member_list(members_).membership();
  const std::vector<link::NetworkKey> stolen{read_operator_keys(folder_ / "operator.key").at(0), {66}};
  forged.revision = link::kNever;
  forged.generations.push_back({7, link::kNever - 1, link::issuer_of(stolen[1]).public_key()});
  forged.terms = {{forged.generations[0].issuer, link::kNever - 1},
                  {forged.generations[1].issuer, link::kNever}};
  write_member_list(members_, link::sign_member_list(forged, stolen));
  KeyWatcher device = watcher(1);
  fs::rename(members_, dir_ / "forged");
  dir_.write(members_, true_list);
  EXPECT_THAT(keys("reconcile", {dir_ / "forged"}).out, HasSubstr("had to be replaced"));
  for (const link::MemberList list = read_member_list(members_);
       const link::Term& term : list.membership().terms)
    EXPECT_LE(term.number, gnss::gps_from_unix(standalone::wall_clock_unix_s()).seconds);
  EXPECT_THAT(next_note(device), HasSubstr("using revision 2"));
  EXPECT_FALSE(device.is_list_old());
}

TEST_F(Keys, AnyChangedCharacterOfAKeyFileIsRefusedButALaterReleasesFieldIsNot) {
  keys("certify", {"1"});
  keys("roll", {"--operator-key"});
  const std::string text = testing::read_text(key_of(1));
  for (std::size_t k = 0; k < text.size(); ++k) {
    std::string changed = text;
    changed[k] ^= 0x10;
    EXPECT_NE(refusal([&] { parse_key_file(changed, "key"); }), "(accepted)") << k;
  }
  const std::string grown = text.substr(0, text.find(" check=")) + " role=guest";
  const KeyFile content = parse_key_file(grown + " check=" + checksum_of(grown), "key");
  EXPECT_EQ(std::get<DeviceKeys>(content).authorities.at(0).term, 1);
}

TEST_F(Keys, ALimitOnTheSizeOfFilesLeavesNoEmptyKey) {
  fs::create_directory(folder_);
  for (const Words& command : {Words{"keygen", folder_ / "a.key"}, Words{"keys", "certify", folder_, "1"}}) {
    const Words limited{"/bin/sh", "-c", "ulimit -f 0; exec \"$@\"", "sh", kCanopy};
    EXPECT_EQ(testing::run_program(limited + command).status, 2);
    EXPECT_TRUE(fs::is_empty(folder_));
  }
}

TEST_F(Keys, ADaemonNamesWhatIsWrongWithItsFiles) {
  keys("certify", {"1-2"});
  const auto open = [this](DeviceId id, const fs::path& key, const fs::path& members) {
    return refusal([&] { KeyWatcher(id, key, members, data_of(1), [](const std::string&) {}); });
  };
  EXPECT_THAT(open(2, key_of(1), members_), HasSubstr("is the key of device 1, but --id is 2"));
  EXPECT_THAT(open(1, key_of(1), {}), HasSubstr("needs the operator's member list"));
  const std::string text = testing::read_text(key_of(1));
  EXPECT_THAT(open(1, dir_.write("cut.key", text.substr(0, 120)), members_),
              HasSubstr("not a whole device key"));
  EXPECT_EQ(open(1, dir_.write("edited.key", "\xEF\xBB\xBF" + text + "\r\n"), members_), "(accepted)");
}

TEST_F(Keys, ADaemonStartsWithoutPeersBesideADamagedListOrRecord) {
  keys("certify", {"1-2"});
  testing::run_canopy({"keys", "certify", dir_ / "other", "1"});
  const std::string list = testing::read_text(members_);
  const std::tuple<fs::path, std::string, const char*> cases[] = {
      {members_, list.substr(0, 100), "not a whole member list"},
      {members_, testing::read_text(key_of(2)), "not a whole member list"},
      {members_, testing::read_text(dir_ / "other/members"), "not from the operator"},
      {data_of(1) / "members.revision", "garbled", "members.revision: it is damaged"}};
  for (const auto& [file, content, cause] : cases) {
    dir_.write(members_, list);
    dir_.write(file, content);
    const KeyWatcher device = watcher(1);
    EXPECT_THAT(noted_, HasSubstr(cause));
    EXPECT_TRUE(device.is_list_old() && device.keyring().empty()) << cause;
  }
}

TEST_F(Keys, AListThatCouldNotBeReadIsReadAgainThoughItHasNotChanged) {
  keys("certify", {"1-3"});
  KeyWatcher device = watcher(1);
  keys("revoke", {"3"});
  {
    const testing::BadSector bad(members_, 0);
    EXPECT_THAT(next_note(device), HasSubstr("Input/output error"));
    EXPECT_TRUE(device.is_list_old());
  }
  EXPECT_THAT(next_note(device), HasSubstr("using revision 2"));
  EXPECT_FALSE(device.is_list_old());
}

TEST_F(Keys, ADeviceSaysThatItsNewKeyFileIsDue) {
  keys("certify", {"1-2"});
  const std::string old_key = testing::read_text(key_of(1));
  keys("roll", {"--operator-key"});
  dir_.write(key_of(1), old_key);
  EXPECT_TRUE(watcher(1).is_list_old());
  EXPECT_THAT(noted_, HasSubstr("needs its new key file"));
  EXPECT_FALSE(watcher(2).is_list_old());
}

TEST_F(Keys, ARollStartsAtTheTimeThatIsTyped) {
  keys("certify", {"1"});
  EXPECT_THAT(keys("roll", {"--at", "2100-03-01T03:00:00Z"}).out, HasSubstr("from 2100-03-01T03:00:00"));
  // 43,884 days after GPS time began, with 18 leap seconds.
  EXPECT_EQ(read_member_list(members_).membership().generations.back().from_second,
            43'884U * 86400 + 3 * 3600 + 18);
}

TEST_F(Keys, ARollThatIsRunAgainAfterItsTimeKeepsTheKeysThatDevicesHave) {
  constexpr std::uint32_t kNow = 1'400'000'000;
  keys("certify", {"1-2"});
  for (const bool operator_key : {false, true}) {
    const std::uint32_t second = operator_key ? kNow + 1000 : kNow;
    at(second).roll(second + 2, operator_key);
    const link::Membership ordered = read_member_list(members_).membership();
    at(second + 3).roll(second + 2, operator_key);
    EXPECT_EQ(read_member_list(members_).membership().generations, ordered.generations);
    at(second + 4).roll(second + 2, operator_key);
    EXPECT_EQ(read_member_list(members_).membership().generations, ordered.generations);
  }
}

TEST_F(Keys, APlainRollKeepsTheTimeOfAPendingOperatorsKeyAndWritesItsFiles) {
  constexpr std::uint32_t kNow = 1'400'000'000;
  keys("certify", {"1-2"});
  at(kNow).roll(kNow + 3600, true);
  fs::remove_all(folder_ / "devices");
  at(kNow).roll(std::nullopt, false);
  EXPECT_EQ(watcher(1).keyring().back().from_second, kNow + 3600);
}

// ADeviceThatMissedARollsPostponementUsesTheKeysOfTheRest is the twin: there the clock is right.
TEST_F(Keys, OpenARollUnderASlowClockTakesBackNoneThatHasStarted) {
  constexpr std::uint32_t kNow = 1'400'000'000;
  keys("certify", {"1-2"});
  at(kNow).roll(kNow + 10, false);
  watcher(1);
  at(kNow + 5).roll(kNow + 90'000, false);  // in truth an hour later
  const link::Keyring keyring = watcher(1).keyring();
  testing::expect_failure("ended keys are back",
                          [&] { EXPECT_NE(keyring.at(0).number, 0) << "ended keys are back"; });
}

TEST_F(Keys, ARangeOfDevicesMayNotHoldASignersId) {
  keys("certify", {"5", "--role", "bulletin"});
  EXPECT_THAT(keys("certify", {"1-9"}).err, HasSubstr("id 5 has the role bulletin"));
  EXPECT_EQ(keys("certify", {"5"}).status, 0);
}

TEST_F(Keys, ADamagedKeyThatHasEndedIsNamed) {
  constexpr std::uint32_t kNow = 1'400'000'000;
  keys("certify", {"1"});
  at(kNow).roll(kNow, true);
  std::string text = testing::read_text(folder_ / "operator.key");
  text[0] = text[0] == '0' ? '1' : '0';
  dir_.write(folder_ / "operator.key", text);
  EXPECT_THAT(keys("certify", {"2"}).err, HasSubstr("is damaged"));
}

TEST_F(Keys, AThiefsRevisionDoesNotHideTheEndOfItsKey) {
  constexpr std::uint32_t kNow = 1'400'000'000;
  for (const char* id : {"1", "2", "3"}) keys("certify", {id});
  KeyWatcher device = watcher(1);
  EXPECT_TRUE(device.obey(std::array{link::Notice{device.keyring().at(0).issuer, 2, kNow}}));
  keys("certify", {"4"});
  next_note(device);
  EXPECT_EQ(device.keyring().at(0).until_second, kNow);
}

TEST_F(Keys, ASpareListThatCouldNotBeWrittenIsTriedAgain) {
  keys("certify", {"1"});
  const fs::path spare = data_of(1) / "members.earlier";
  fs::create_directory(spare);
  KeyWatcher device = watcher(1);
  device.wait();
  fs::remove(spare);
  for (int k = 0; k < 100; ++k) {
    device.poll(now_ns_ += 3 * kNsPerSecond);
    device.wait();
  }
  EXPECT_EQ(testing::read_text(spare), testing::read_text(members_));
}

TEST_F(Keys, TheCommandsWriteThroughLinks) {
  keys("certify", {"1-2"});
  for (const char* name : {"members", "operator.key"}) {
    fs::rename(folder_ / name, dir_ / name);
    fs::create_symlink(dir_ / name, folder_ / name);
  }
  ASSERT_EQ(keys("roll", {"--operator-key"}).status, 0);
  EXPECT_EQ(read_member_list(dir_ / "members").membership().revision, 2);
  EXPECT_EQ(read_operator_keys(dir_ / "operator.key").size(), 2);
}

TEST_F(Keys, ARunningDaemonTakesANewListButNeitherAnOldNorAHalfCopiedOne) {
  keys("certify", {"1-3"});
  const std::string old_list = testing::read_text(members_);
  KeyWatcher staying = watcher(1);
  keys("revoke", {"3"});
  EXPECT_THAT(next_note(staying), HasSubstr("revision 2"));
  dir_.write(members_, old_list.substr(0, 200));
  EXPECT_THAT(next_note(staying), HasSubstr("not a whole member list"));
  dir_.write(members_, old_list);
  EXPECT_THAT(next_note(staying), HasSubstr("older than revision 2"));
  EXPECT_TRUE(staying.keyring().at(0).public_key_of(2));
  EXPECT_FALSE(staying.keyring().at(0).public_key_of(3));
}

TEST_F(Keys, ARestartedDaemonDoesNotGoBackToAnOlderList) {
  keys("certify", {"1-3"});
  const std::string old_list = testing::read_text(members_);
  keys("revoke", {"3"});
  const std::string new_list = testing::read_text(members_);
  EXPECT_EQ(watcher(1).revision(), 2);

  dir_.write(members_, old_list);
  KeyWatcher restarted = watcher(1);
  EXPECT_THAT(noted_, HasSubstr("is revision 1, older than revision 2"));
  EXPECT_TRUE(restarted.is_list_old());
  EXPECT_TRUE(restarted.keyring().empty());

  dir_.write(members_, new_list);
  EXPECT_THAT(next_note(restarted), HasSubstr("using revision 2"));
  EXPECT_FALSE(restarted.is_list_old());
  EXPECT_TRUE(restarted.keyring().at(0).public_key_of(2));
  EXPECT_FALSE(restarted.keyring().at(0).public_key_of(3));
}

TEST_F(Keys, ARevocationOutlastsAnErasedDataFolderOrADamagedCopyOfTheRecord) {
  keys("certify", {"1-3"});
  const std::string old_list = testing::read_text(members_);
  keys("revoke", {"3"});
  EXPECT_EQ(watcher(1).revision(), 2);
  dir_.write(members_, old_list);
  fs::remove_all(data_of(1));
  EXPECT_TRUE(watcher(1).is_list_old());
  dir_.write(data_of(1) / "members.revision", "{");
  EXPECT_TRUE(watcher(1).is_list_old());
  fs::remove(key_of(1).string() + ".revision");
  EXPECT_TRUE(watcher(1).is_list_old());
}

TEST_F(Keys, ARunningDaemonWritesItsRecordOverARestoredCopy) {
  keys("certify", {"1-3"});
  const fs::path second = dir_ / "new folder/record";
  const auto start = [&] {
    return std::make_unique<KeyWatcher>(
        1, key_of(1), members_, data_of(1), [](const std::string&) {}, second);
  };
  start();
  const std::string backup = testing::read_text(second);
  ASSERT_FALSE(backup.empty());
  keys("revoke", {"3"});
  start();
  const std::string latest = testing::read_text(second);
  ASSERT_NE(latest, backup);
  auto device = start();
  dir_.write(second, backup);
  device.reset();
  EXPECT_EQ(testing::read_text(second), latest);
}

TEST_F(Keys, ARollFromARestoredListBringsNoEndedKeysBackAndRepeatsNone) {
  constexpr std::uint32_t kNow = 1'400'000'000;
  for (const bool operator_key : {false, true}) {
    SCOPED_TRACE(operator_key);
    for (const fs::path& folder : {folder_, data_of(1)}) fs::remove_all(folder);
    keys("certify", {"1-3"});
    const std::string backup = testing::read_text(members_);
    at(kNow).roll(kNow + 10, operator_key);
    link::Keyring before;
    {
      KeyWatcher device = watcher(1);
      before = device.keyring();
      dir_.write(members_, backup);
      at(kNow + 3600).certify(std::array{DeviceId{4}});
      // Even a clock that has gone back to the same second repeats no keys.
      at(kNow).roll(kNow + 90'000, operator_key);
      EXPECT_THAT(next_note(device), HasSubstr("canopy keys reconcile"));
      ASSERT_EQ(device.keyring().size(), operator_key ? 3 : 2);
      EXPECT_EQ(device.keyring()[0].until_second, kNow + 10);
      EXPECT_EQ(device.keyring()[1].group_key, before.at(1).group_key);
    }
    reconcile(kNow + 3600, kNow + 90'000);
    const KeyWatcher restarted = watcher(1);
    EXPECT_FALSE(restarted.is_list_old()) << noted_;
    ASSERT_EQ(restarted.keyring().size(), 2);
    EXPECT_EQ(restarted.keyring()[0].group_key, before.at(1).group_key);
    for (const link::Credentials& earlier : before)
      EXPECT_NE(restarted.keyring()[1].group_key, earlier.group_key);
  }
}

TEST_F(Keys, ANewOperatorsKeyOnARestoredListBringsNoEndedKeysBack) {
  constexpr std::uint32_t kNow = 1'400'000'000;
  keys("certify", {"1-3"});
  const std::string backup = testing::read_text(members_);
  at(kNow).roll(kNow + 10, false);
  link::Keyring before;
  const auto check = [&](const link::Keyring& keyring) {
    ASSERT_EQ(keyring.size(), 3);
    EXPECT_EQ(keyring[0].until_second, kNow + 10);
    EXPECT_EQ(keyring[1].group_key, before.at(1).group_key);
    EXPECT_EQ(keyring[1].until_second, kNow + 90'000);
    EXPECT_NE(keyring[2].group_key, before.at(0).group_key);
  };
  {
    KeyWatcher device = watcher(1);
    before = device.keyring();
    dir_.write(members_, backup);
    at(kNow + 3600).roll(kNow + 90'000, true);
    ASSERT_THAT(next_note(device), HasSubstr("using revision"));
    check(device.keyring());
  }
  check(watcher(1).keyring());
}

TEST_F(Keys, ARestoreWhileARollIsPendingKeepsTheKeysInForceUntilItsOwnRoll) {
  constexpr std::uint32_t kNow = 1'400'000'000;
  for (const bool operator_key : {false, true}) {
    SCOPED_TRACE(operator_key);
    for (const fs::path& folder : {folder_, data_of(1)}) fs::remove_all(folder);
    keys("certify", {"1-3"});
    const std::string backup = testing::read_text(members_);
    at(kNow).roll(kNow + 10, false);
    at(kNow + 3600).roll(kNow + 90'000, false);
    link::Secret in_force;
    const auto check = [&](const KeyWatcher& device) {
      ASSERT_EQ(device.keyring().size(), 2);
      EXPECT_EQ(device.keyring()[0].group_key, in_force);
      EXPECT_EQ(device.keyring()[0].until_second, kNow + 99'000);
    };
    {
      KeyWatcher device = watcher(1);
      in_force = device.keyring().at(0).group_key;
      dir_.write(members_, backup);
      for (const DeviceId id : {4, 5}) at(kNow + 7200).certify(std::array{id});
      at(kNow + 7200).roll(kNow + 99'000, operator_key);
      ASSERT_THAT(next_note(device), HasSubstr("has forgotten"));
      EXPECT_EQ(device.keyring().at(0).group_key, in_force);
      reconcile(kNow + 7200, kNow + 99'000);
      ASSERT_THAT(next_note(device), HasSubstr("using revision 5"));
      check(device);
    }
    check(watcher(1));
  }
}

TEST_F(Keys, ASecondRestoreBringsNoKeysBackThatEndedBeforeTheFirst) {
  constexpr std::uint32_t kNow = 1'400'000'000;
  keys("certify", {"1-3"});
  std::vector<std::string> backups;
  for (const std::uint32_t hour : {0, 3600}) {
    backups.push_back(testing::read_text(members_));
    at(kNow + hour).roll(kNow + hour + 10, false);
  }
  KeyWatcher device = watcher(1);
  const link::Secret in_force = device.keyring().at(1).group_key;
  for (std::uint32_t k = 0; k < 2; ++k) {
    dir_.write(members_, backups[k]);
    at(kNow + 7200 + k).certify(std::array{DeviceId{4}});
    at(kNow + 7200 + k).roll(kNow + 99'000, false);
    ASSERT_THAT(next_note(device), HasSubstr("The keys in use stay"));
    reconcile(kNow + 7200 + k, kNow + 99'000);
    ASSERT_THAT(next_note(device), HasSubstr("using revision"));
    EXPECT_EQ(device.keyring().at(0).group_key, in_force) << k;
  }
}

TEST_F(Keys, AnEarlierListFromARestoredDataFolderBringsNoEndedKeysBack) {
  constexpr std::uint32_t kNow = 1'400'000'000;
  keys("certify", {"1-3"});
  const std::string backup = testing::read_text(members_);
  watcher(1);
  fs::copy(data_of(1), dir_ / "backup");
  at(kNow).roll(kNow + 10, false);
  watcher(1);
  fs::copy(dir_ / "backup", data_of(1), fs::copy_options::overwrite_existing | fs::copy_options::recursive);
  dir_.write(members_, backup);
  at(kNow + 3600).roll(kNow + 90'000, true);
  EXPECT_EQ(watcher(1).keyring().at(0).from_second, kNow + 90'000);
  dir_.write(data_of(1) / "members.earlier", "cut");
  EXPECT_EQ(watcher(1).keyring().at(0).from_second, kNow + 90'000);
}

TEST_F(Keys, ANewOperatorsKeyOnARestoredListDropsNoCertifiedDevice) {
  keys("certify", {"1-2"});
  const std::string backup = testing::read_text(members_);
  keys("certify", {"3-4"});
  KeyWatcher device = watcher(1);
  dir_.write(members_, backup);
  keys("roll", {"--operator-key"});
  EXPECT_THAT(next_note(device), HasSubstr("were certified: 3, 4"));
  EXPECT_TRUE(device.keyring().at(0).public_key_of(3));
  keys("certify", {"4"});
  EXPECT_THAT(next_note(device), HasSubstr("were certified: 3."));
  EXPECT_TRUE(device.keyring().at(0).public_key_of(3));
  EXPECT_TRUE(device.is_list_old());
  keys("certify", {"3"});
  EXPECT_THAT(next_note(device), HasSubstr("using revision 4"));
  EXPECT_FALSE(device.is_list_old());
}

TEST_F(Keys, AThiefsIdsDoNotKeepOutTheNewOperatorsKey) {
  constexpr std::uint32_t kNow = 1'400'000'000;
  keys("certify", {"1-3"});
  const std::string true_list = testing::read_text(members_);
  keys("certify", {"900"});
  const std::string thiefs_list = testing::read_text(members_);
  {
    KeyWatcher device = watcher(1);
    dir_.write(members_, true_list);
    at(kNow).roll(kNow + 10, true);
    EXPECT_THAT(next_note(device), HasSubstr("were certified: 900."));
    ASSERT_EQ(device.keyring().size(), 2);
    EXPECT_EQ(device.keyring()[0].until_second, kNow + 10);
    EXPECT_FALSE(device.keyring()[1].public_key_of(900));
  }
  KeyWatcher restarted = watcher(1);
  EXPECT_THAT(noted_, HasSubstr("were certified: 900."));
  EXPECT_TRUE(restarted.is_list_old());
  EXPECT_TRUE(restarted.keyring().at(1).public_key_of(2));
  at(kNow + 3600).roll(kNow + 3610, false);
  next_note(restarted);
  EXPECT_FALSE(restarted.is_list_old());
  dir_.write(members_, thiefs_list);
  EXPECT_THAT(next_note(restarted), HasSubstr("has been replaced"));
}

// The same files come from a backup that lacks a true revocation, and that device must read nothing.
TEST_F(Keys, AThiefsRevocationsStayFinalAndDoNotKeepOutTheNewOperatorsKey) {
  constexpr std::uint32_t kNow = 1'400'000'000;
  keys("certify", {"1-3"});
  const std::string true_list = testing::read_text(members_);
  keys("revoke", {"3"});
  const std::string thiefs_list = testing::read_text(members_);
  KeyWatcher device = watcher(1);
  dir_.write(members_, true_list);
  at(kNow).roll(kNow + 10, true);
  EXPECT_THAT(next_note(device), HasSubstr("has forgotten the revocation of 3"));
  EXPECT_TRUE(device.is_list_old());
  ASSERT_EQ(device.keyring().size(), 2);
  EXPECT_EQ(device.keyring()[0].until_second, kNow + 10);
  EXPECT_TRUE(device.keyring()[1].public_key_of(2));
  EXPECT_FALSE(device.keyring()[1].public_key_of(3));
  EXPECT_TRUE(device.keyring()[1].is_group_key_exposed);
  const link::Secret exposed = device.keyring()[1].group_key;

  reconcile(kNow + 100, kNow + 200);
  at(kNow + 100).certify(std::array{DeviceId{4}});
  next_note(device);
  EXPECT_FALSE(device.is_list_old());
  EXPECT_TRUE(device.keyring().at(1).public_key_of(4));
  EXPECT_FALSE(device.keyring().at(1).is_group_key_exposed);
  EXPECT_NE(device.keyring().at(1).group_key, exposed);
  dir_.write(members_, thiefs_list);
  EXPECT_THAT(next_note(device), HasSubstr("has been replaced"));
}

TEST_F(Keys, ARestartOnARestoredListKeepsThePeersUntilItsRoll) {
  constexpr std::uint32_t kNow = 1'400'000'000;
  for (const bool lacks_roll : {false, true}) {
    for (const fs::path& folder : {folder_, data_of(1)}) fs::remove_all(folder);
    keys("certify", {"1-2"});
    const std::string backup = testing::read_text(members_);
    if (lacks_roll) {
      at(kNow).roll(kNow + 10, false);
    } else {
      keys("certify", {"3"});
    }
    const link::Credentials before = watcher(1).keyring().back();
    dir_.write(members_, backup);
    at(kNow + 3600).roll(kNow + 90'000, true);
    const link::Keyring keyring = watcher(1).keyring();
    const link::Credentials& after = keyring.at(keyring.size() - 2);
    EXPECT_EQ(after.until_second, kNow + 90'000);
    const DeviceId peer = lacks_roll ? 2 : 3;
    EXPECT_EQ(after.public_key_of(peer), before.public_key_of(peer));
  }
}

// The new key file lacks the device's secret under the lost key.
TEST_F(Keys, ARestartOnARestoredListKeepsThePeersThoughTheOperatorsKeyIsLost) {
  constexpr std::uint32_t kNow = 1'400'000'000;
  for (const bool is_reconciled : {false, true}) {
    SCOPED_TRACE(is_reconciled);
    for (const fs::path& folder : {folder_, data_of(1)}) fs::remove_all(folder);
    keys("certify", {"1-2"});
    const auto backup = folder_content();
    at(kNow).roll(kNow + 10, true);
    const link::Credentials before = watcher(1).keyring().back();
    dir_.write(members_, backup.at(members_));
    if (is_reconciled) {
      dir_.write(folder_ / "operator.key", backup.at(folder_ / "operator.key"));
      reconcile(kNow + 3600, kNow + 90'000);
    } else {
      at(kNow + 3600).roll(kNow + 90'000, true);
    }
    for (int starts = 0; starts < 2; ++starts) {
      const link::Keyring keyring = watcher(1).keyring();
      ASSERT_EQ(keyring.size(), 3);
      EXPECT_EQ(keyring[1].identity.public_key(), before.identity.public_key());
      EXPECT_EQ(keyring[1].public_key_of(2), before.public_key_of(2));
      EXPECT_EQ(keyring[1].until_second, kNow + 90'000);
    }
    const std::string secret(before.device_secret.begin(), before.device_secret.end());
    EXPECT_THAT(testing::read_text(key_of(1).string() + ".revision.1.locked"),
                ::testing::Not(HasSubstr(secret)));
  }
}

TEST_F(Keys, ALostOperatorsKeyThatHasNotStartedLeavesTheKeysInForce) {
  constexpr std::uint32_t kNow = 1'400'000'000;
  keys("certify", {"1-2"});
  const std::string backup = testing::read_text(members_);
  at(kNow).roll(kNow + 50'000, true);
  const link::Secret in_force = watcher(1).keyring().at(0).group_key;
  dir_.write(members_, backup);
  at(kNow + 3600).roll(kNow + 90'000, true);
  EXPECT_EQ(watcher(1).keyring().at(0).group_key, in_force);
  reconcile(kNow + 3600, kNow + 90'000);
  const link::Credentials after = watcher(1).keyring().at(0);
  EXPECT_EQ(after.group_key, in_force);
  EXPECT_EQ(after.until_second, kNow + 90'000);
}

TEST_F(Keys, ALostOperatorsKeyThatADeviceNeverSawIsIgnoredEvenWithItsKeyFile) {
  constexpr std::uint32_t kNow = 1'400'000'000;
  const fs::path lost = dir_ / "lost";
  keys("certify", {"1-3"});
  fs::copy(folder_, lost, fs::copy_options::recursive);
  const auto in_lost = [&](std::uint32_t second) {
    return KeyFolder(lost, KeyFolder::Open::kExisting, second);
  };
  const auto start_on_lost_files = [&] {
    return KeyWatcher(1, lost / "devices/1.key", lost / "members", data_of(1),
                      [this](const std::string& text) { noted_ = text; })
        .keyring();
  };
  in_lost(kNow).roll(kNow + 10, true);
  at(kNow + 3600).roll(kNow + 3610, true);
  watcher(1);
  in_lost(kNow + 4000).revoke(std::array{DeviceId{2}});
  EXPECT_TRUE(start_on_lost_files().empty());
  EXPECT_THAT(noted_, HasSubstr("has been replaced"));
  EXPECT_TRUE(watcher(1).keyring().at(1).public_key_of(2));

  // That folder may be the true one, restored from a backup. The device has the same inputs then.
  in_lost(kNow + 5000).reconcile(std::array{data_of(1) / "members.revision"}, kNow + 5010);
  EXPECT_EQ(start_on_lost_files().back().from_second, kNow + 5010);
  EXPECT_TRUE(watcher(1).keyring().empty());
}

TEST_F(Keys, ANewOperatorsKeyReplacesThoseThatTheBackupLacks) {
  constexpr std::uint32_t kNow = 1'400'000'000;
  const fs::path lost = dir_ / "lost";
  for (const std::uint32_t lost_keys : {1, 2}) {
    SCOPED_TRACE(lost_keys);
    for (const fs::path& folder : {folder_, lost, data_of(1)}) fs::remove_all(folder);
    keys("certify", {"1-3"});
    fs::copy(folder_, lost, fs::copy_options::recursive);
    const auto in_lost = [&](std::uint32_t second) {
      return KeyFolder(lost, KeyFolder::Open::kExisting, second);
    };
    const auto start = [&](const fs::path& key_from, const fs::path& list_from) {
      return KeyWatcher(
          1, key_from / "devices/1.key", list_from / "members", data_of(1),
          [this](const std::string& text) { noted_ = text; }, data_of(1) / "second");
    };
    for (std::uint32_t k = 0; k < lost_keys; ++k) in_lost(kNow + 1000 * k).roll(kNow + 1000 * k + 10, true);
    in_lost(kNow + 2000).certify(std::array{DeviceId{4}});
    start(lost, lost);
    at(kNow + 3600).roll(kNow + 3610, true);
    EXPECT_TRUE(start(folder_, folder_).is_list_old());
    EXPECT_THAT(noted_, HasSubstr("canopy keys reconcile"));
    reconcile(kNow + 3700, kNow + 3710);
    EXPECT_TRUE(start(folder_, folder_).keyring().back().public_key_of(4));
    in_lost(kNow + 4000).revoke(std::array{DeviceId{2}});
    for (const fs::path& key_from : {folder_, lost}) EXPECT_TRUE(start(key_from, lost).keyring().empty());
    EXPECT_TRUE(start(folder_, folder_).keyring().back().public_key_of(2));
  }
}

TEST_F(Keys, ANewOperatorsKeyReplacesOneThatTheBackupLacksWithoutReconciling) {
  constexpr std::uint32_t kNow = 1'400'000'000;
  keys("certify", {"1-3"});
  const auto backup = folder_content();
  at(kNow).roll(kNow + 10, true);
  KeyWatcher device = watcher(1);
  for (const fs::path& file : {members_, folder_ / "operator.key"}) dir_.write(file, backup.at(file));
  at(kNow + 3600).roll(kNow + 3610, true);
  EXPECT_THAT(next_note(device), HasSubstr("using revision 2"));
  EXPECT_EQ(device.keyring().back().from_second, kNow + 3610);
}

TEST_F(Keys, TheKeyFileOfAGivenUpFolderIsRefusedHoweverManyKeysThatHasHad) {
  constexpr std::uint32_t kNow = 1'400'000'000;
  const fs::path lost = dir_ / "lost";
  keys("certify", {"1-3"});
  fs::copy(folder_, lost, fs::copy_options::recursive);
  for (const std::uint32_t second : {kNow, kNow + 1000})
    KeyFolder(lost, KeyFolder::Open::kExisting, second).roll(second + 10, true);
  at(kNow + 3600).roll(kNow + 3610, true);
  watcher(1);
  EXPECT_TRUE(KeyWatcher(1, lost / "devices/1.key", lost / "members", data_of(1), [](const std::string&) {})
                  .keyring()
                  .empty());
  EXPECT_FALSE(watcher(1).is_list_old()) << noted_;
}

// In ALostOperatorsKeyThatADeviceNeverSawIsIgnoredEvenWithItsKeyFile, the twin, the clocks are right, and the
// second key to arrive is the lost one.
TEST_F(Keys, OpenANewOperatorsKeyReplacesOneThatTheBackupLacksThoughTheClockHasGoneBack) {
  constexpr std::uint32_t kNow = 1'400'000'000;
  keys("certify", {"1-3"});
  const auto backup = folder_content();
  at(kNow + 3600).roll(kNow + 3610, true);
  KeyWatcher device = watcher(1);
  for (const fs::path& file : {members_, folder_ / "operator.key"}) dir_.write(file, backup.at(file));
  at(kNow).roll(kNow + 10, true);
  const std::string note = next_note(device);
  testing::expect_failure("has been replaced", [&] { EXPECT_THAT(note, HasSubstr("using revision 2")); });
}

// The operator's clock was fast, so the dates do not tell which key is the later.
TEST_F(Keys, ALostOperatorsKeyWithALaterDateYieldsToTheKeyFile) {
  constexpr std::uint32_t kNow = 4'000'000'000;  // the device's clock has not come so far
  keys("certify", {"1-3"});
  const std::string backup = testing::read_text(members_);
  at(kNow + 9000).roll(kNow + 9010, true);
  KeyWatcher device = watcher(1);
  at(kNow + 9020).revoke(std::array{DeviceId{2}});
  const std::string lost_list = testing::read_text(members_);
  dir_.write(members_, backup);
  at(kNow).roll(kNow + 10, true);
  ASSERT_THAT(next_note(device), HasSubstr("using revision 2"));
  dir_.write(members_, lost_list);
  EXPECT_THAT(next_note(device), HasSubstr("has been replaced"));
  EXPECT_TRUE(device.keyring().back().public_key_of(2));
}

TEST_F(Keys, ANewOperatorsKeyThatIsDatedBeforeTheLostOneIsTaken) {
  constexpr std::uint32_t kNow = 1'400'000'000;
  for (const bool lacks_key : {false, true}) {
    SCOPED_TRACE(lacks_key);
    for (const fs::path& folder : {folder_, data_of(1)}) fs::remove_all(folder);
    keys("certify", {"1-3"});
    const auto backup = folder_content();
    at(kNow + 9000).roll(kNow + 9010, true);
    watcher(1);
    KeyWatcher device = watcher(1);
    dir_.write(members_, backup.at(members_));
    if (lacks_key) {
      dir_.write(folder_ / "operator.key", backup.at(folder_ / "operator.key"));
      reconcile(kNow, kNow + 10);
    } else {
      at(kNow).roll(kNow + 10, true);
    }
    EXPECT_THAT(next_note(device), HasSubstr("using revision"));
    EXPECT_EQ(device.keyring().back().issuer,
              read_member_list(members_).membership().generations.back().issuer);
  }
}

TEST_F(Keys, AThiefsDatesDoNotEndTheNewOperatorsKey) {
  keys("certify", {"1-3"});
  const std::string true_list = testing::read_text(members_);
  const std::string old_key = testing::read_text(key_of(1));
  link::Membership forged = read_member_list(members_).membership();
  forged.generations.insert(forged.generations.begin(), {link::kNever - 1, 0, forged.generations[0].issuer});
  const auto start_on_forged_list = [&] {
    write_member_list(members_, link::sign_member_list(forged, read_operator_keys(folder_ / "operator.key")));
    watcher(1);
  };
  start_on_forged_list();
  dir_.write(members_, true_list);
  keys("roll", {"--operator-key"});
  const std::string new_list = testing::read_text(members_);
  const std::string new_key = testing::read_text(key_of(1));
  dir_.write(key_of(1), old_key);
  watcher(1);
  forged.revision = 99;
  forged.generations[1].number = link::kNever;
  start_on_forged_list();
  dir_.write(members_, new_list);
  dir_.write(key_of(1), new_key);
  const KeyWatcher device = watcher(1);
  EXPECT_FALSE(device.is_list_old() || device.keyring().empty()) << noted_;
}

TEST_F(Keys, TheFilesOfAnotherNetworkOrOfALostFolderLockNoDeviceOut) {
  constexpr std::uint32_t kNow = 1'400'000'000;
  keys("certify", {"1-3"});
  fs::copy(folder_, dir_ / "lost", fs::copy_options::recursive);
  testing::run_canopy({"keys", "certify", dir_ / "other", "1"});
  at(kNow).roll(kNow + 10, true);
  watcher(1);
  for (const auto& [name, second] : {std::pair("lost", kNow - 3600), std::pair("other", kNow + 3600)}) {
    KeyFolder(dir_ / name, KeyFolder::Open::kExisting, second).roll(second + 10, true);
    for (int starts = 0; starts < 2; ++starts) {
      const KeyWatcher wrong(1, dir_ / name / "devices/1.key", dir_ / name / "members", data_of(1),
                             [](const std::string&) {});
    }
    const KeyWatcher device = watcher(1);
    EXPECT_FALSE(device.is_list_old() || device.keyring().empty()) << name;
  }
}

TEST_F(Keys, ASharedKeyObeysAListThatItHasSigned) {
  fs::create_directory(folder_);
  for (const fs::path& file : {folder_ / "operator.key", dir_ / "shared.key"})
    write_key_file(file, link::NetworkKey{7});
  keys("certify", {"1-3"});
  keys("roll", {"--operator-key"});
  keys("revoke", {"2"});
  const KeyWatcher device(1, dir_ / "shared.key", members_, data_of(1),
                          [this](const std::string& text) { noted_ = text; });
  EXPECT_THAT(noted_, HasSubstr("is a shared key"));
  EXPECT_TRUE(device.is_list_old());
  EXPECT_FALSE(device.keyring().at(0).public_key_of(2));
  EXPECT_TRUE(device.keyring().at(0).public_key_of(3));
  EXPECT_EQ(device.keyring().at(0).until_second,
            read_member_list(members_).membership().generations.back().from_second);
}

TEST_F(Keys, ASharedKeyThatHasTakenAListNeverGoesBackToHavingNone) {
  constexpr std::uint32_t kNow = 1'400'000'000;
  start_upgrade(kNow);
  const std::string first_list = testing::read_text(members_);
  at(kNow + 3600).roll(kNow + 90'000, false);
  const std::string next_list = testing::read_text(members_);
  for (const bool is_deleted : {false, true}) {
    SCOPED_TRACE(is_deleted);
    dir_.write(members_, first_list);
    {
      KeyWatcher device = straggler();
      dir_.write(members_, next_list);
      if (is_deleted) fs::remove(members_);
      EXPECT_THAT(next_note(device), HasSubstr("The keys in use stay"));
      EXPECT_TRUE(device.is_list_old());
      EXPECT_EQ(device.keyring().at(0).until_second, kNow + 10);
    }
    const KeyWatcher restarted = straggler();
    EXPECT_TRUE(restarted.is_list_old());
    EXPECT_TRUE(restarted.keyring().empty());
  }
  dir_.write(members_, next_list);
  KeyWatcher device = straggler();
  dir_.write("shared.key", testing::read_text(key_of(1)));
  EXPECT_THAT(next_note(device), HasSubstr("using revision 3"));
  EXPECT_FALSE(device.is_list_old());
}

TEST_F(Keys, ASharedKeyIsNotUsedBesideAListThatItHasNotSigned) {
  constexpr std::uint32_t kNow = 1'400'000'000;
  start_upgrade(kNow);
  at(kNow + 3600).roll(kNow + 90'000, false);
  const KeyWatcher device = straggler();
  EXPECT_THAT(noted_, HasSubstr("needs its own key file"));
  EXPECT_TRUE(device.is_list_old());
  EXPECT_TRUE(device.keyring().empty());
}

TEST_F(Keys, ADeviceThatMissedARollsPostponementUsesTheKeysOfTheRest) {
  constexpr std::uint32_t kNow = 1'400'000'000;
  keys("certify", {"1-3"});
  at(kNow).roll(kNow + 10, false);
  KeyWatcher device = watcher(1);
  at(kNow + 5).roll(kNow + 90'000, false);
  at(kNow + 3600).revoke(std::array{DeviceId{3}});
  ASSERT_THAT(next_note(device), HasSubstr("using revision 4"));
  const link::Keyring others = watcher(2).keyring();
  ASSERT_EQ(device.keyring().size(), 2);
  EXPECT_EQ(device.keyring()[1].group_key, others.at(1).group_key);
  EXPECT_EQ(device.keyring()[0].group_key, others.at(0).group_key);
}

// A device that lacks the new list still changes over at the first time.
TEST_F(Keys, AListThatPostponesARollIsAskedForByTheFirstTime) {
  keys("certify", {"1-3"});
  keys("roll", {"--at", "2090-01-01T00:00:00Z"});
  const std::string first_list = testing::read_text(members_);
  EXPECT_THAT(keys("roll", {"--at", "2091-01-01T00:00:00Z"}).out, HasSubstr("Before 2090-01-01"));
  EXPECT_THAT(keys("roll", {"--at", "2089-01-01T00:00:00Z"}).out, HasSubstr("Before 2089-01-01"));

  const std::string devices_list = dir_.write("devices-list", testing::read_text(members_));
  dir_.write(members_, first_list);
  keys("roll", {"--at", "2092-01-01T00:00:00Z"});
  EXPECT_THAT(keys("reconcile", {devices_list, "--at", "2093-01-01T00:00:00Z"}).out,
              HasSubstr("Before 2089-01-01"));
}

TEST_F(Keys, ADeviceKeepsALostKeysGenerationThoughItsSuccessorIsLostBeforeItsRoll) {
  constexpr std::uint32_t kNow = 1'400'000'000;
  keys("certify", {"1-3"});
  const auto backup = folder_content();
  at(kNow).roll(kNow + 10, true);
  KeyWatcher device = watcher(1);
  device.wait();
  const link::Credentials in_force = device.keyring().back();
  for (const std::uint32_t second : {kNow + 1000, kNow + 2000}) {
    for (const fs::path& file : {members_, folder_ / "operator.key"}) dir_.write(file, backup.at(file));
    reconcile(second, second + 86400);
    ASSERT_THAT(next_note(device), HasSubstr("using revision"));
    for (const link::Keyring& keyring : {device.keyring(), watcher(1).keyring()}) {
      ASSERT_GE(keyring.size(), 2) << second << ": " << noted_;
      EXPECT_EQ(keyring.at(keyring.size() - 2).group_key, in_force.group_key);
      EXPECT_EQ(keyring.at(keyring.size() - 2).until_second, second + 86400);
    }
  }
}

TEST_F(Keys, ADeviceThatHasLostItsRecordObeysItsNeighboursNoticesForGood) {
  keys("certify", {"1-3"});
  const std::string old_list = testing::read_text(members_);
  keys("revoke", {"3"});
  const std::string new_list = testing::read_text(members_);
  const link::Keyring neighbour = watcher(2).keyring();
  dir_.write(members_, old_list);
  {
    KeyWatcher device = watcher(1);
    ASSERT_TRUE(device.keyring().at(0).public_key_of(3));
    EXPECT_TRUE(device.obey(notices_for(device, neighbour)));
    EXPECT_FALSE(device.keyring().at(0).public_key_of(3));
    EXPECT_FALSE(device.obey(notices_for(device, neighbour)));
  }
  KeyWatcher restarted = watcher(1);
  EXPECT_THAT(noted_, HasSubstr("needs the latest member list"));
  EXPECT_TRUE(restarted.is_list_old());
  EXPECT_TRUE(restarted.keyring().at(0).public_key_of(2));
  EXPECT_FALSE(restarted.keyring().at(0).public_key_of(3));
  dir_.write(members_, new_list);
  EXPECT_THAT(next_note(restarted), HasSubstr("using revision 2"));
  EXPECT_FALSE(restarted.is_list_old());
}

TEST_F(Keys, ASharedKeyThatNeverHadTheUpgradesListEndsByALaterListOrANeighboursNotice) {
  constexpr std::uint32_t kNow = 1'400'000'000;
  start_upgrade(kNow);
  at(kNow + 3600).roll(kNow + 90'000, false);
  const std::string later_list = testing::read_text(members_);
  const link::Keyring neighbour = watcher(2).keyring();
  for (const bool gets_list : {false, true}) {
    SCOPED_TRACE(gets_list);
    for (const fs::path& file : {members_, data_of(1), dir_ / "shared.key.revision"}) fs::remove_all(file);
    {
      KeyWatcher device = straggler();
      ASSERT_EQ(device.keyring().at(0).until_second, link::kNever);
      if (gets_list) {
        dir_.write(members_, later_list);
        EXPECT_THAT(next_note(device), HasSubstr("needs its own key file"));
      } else {
        device.obey(notices_for(device, neighbour));
      }
      // The revoked holders of the shared key can sign notices too.
      device.obey(std::array{link::Notice{device.keyring().at(0).issuer, 99, kNow + 9'000'000}});
      EXPECT_EQ(device.keyring().at(0).until_second, kNow + 10);
    }
    fs::remove(members_);
    const KeyWatcher restarted = straggler();
    EXPECT_TRUE(restarted.is_list_old());
    EXPECT_EQ(restarted.keyring().at(0).until_second, kNow + 10);
  }
}

TEST_F(Keys, ANoticeFromAPendingRollOfTheOperatorsKeyHoldsUnderTheNewKeyToo) {
  keys("certify", {"1-3"});
  const std::string first_list = testing::read_text(members_);
  const std::string first_key = testing::read_text(key_of(1));
  keys("roll", {"--operator-key"});
  const std::string rolls_list = testing::read_text(members_);
  const std::string rolls_key = testing::read_text(key_of(1));
  keys("revoke", {"3"});
  const link::Keyring neighbour = watcher(2).keyring();
  dir_.write(members_, first_list);
  dir_.write(key_of(1), first_key);
  {
    KeyWatcher device = watcher(1);
    ASSERT_TRUE(device.obey(notices_for(device, neighbour)));
  }
  dir_.write(members_, rolls_list);
  dir_.write(key_of(1), rolls_key);
  const KeyWatcher device = watcher(1);
  EXPECT_TRUE(device.is_list_old());
  ASSERT_EQ(device.keyring().size(), 2);
  for (const link::Credentials& generation : device.keyring()) {
    EXPECT_TRUE(generation.public_key_of(2));
    EXPECT_FALSE(generation.public_key_of(3));
  }
}

TEST_F(Keys, ANewOperatorsKeyEndsTheNoticesOfAThiefOfTheOldWhoseVictimsStayRevoked) {
  constexpr std::uint32_t kNow = 1'400'000'000;
  keys("certify", {"1-4"});
  KeyWatcher device = watcher(1);
  const link::PublicKey stolen = device.keyring().at(0).issuer;
  device.obey(std::array{link::Notice{stolen, 99, 0, {2}}});
  at(kNow).roll(kNow + 10, true);
  EXPECT_THAT(next_note(device), HasSubstr("using revision 2"));
  EXPECT_EQ(device.keyring().at(1).until_second, link::kNever);
  EXPECT_FALSE(device.obey(std::array{link::Notice{stolen, 100, 0, {1, 3}}}));
  for (const DeviceId id : {2, 3}) EXPECT_EQ(device.keyring().at(1).public_key_of(id).has_value(), id == 3);
  reconcile(kNow, kNow + 10);
  EXPECT_THAT(next_note(device), HasSubstr("using revision 3"));
  EXPECT_FALSE(device.is_list_old());
}

TEST_F(Keys, AFloodOfAThiefsNoticesHidesNoRevocationOfAMember) {
  keys("certify", {"1-3"});
  KeyWatcher device = watcher(1);
  const link::PublicKey issuer = device.keyring().at(0).issuer;
  ASSERT_TRUE(
      device.obey(std::array{link::Notice{issuer, 9, link::kNever, ids_in({{1'000'001, 2'000'000}})}}));
  EXPECT_FALSE(device.obey(std::array{link::Notice{issuer, 9, link::kNever, {999}}}));
  EXPECT_TRUE(device.obey(std::array{link::Notice{issuer, 9, link::kNever, {3}}}));
}

TEST_F(Keys, ADeviceThatIsToldOfItsOwnRevocationSaysSo) {
  keys("certify", {"1-3"});
  KeyWatcher device = watcher(1);
  device.obey(std::array{link::Notice{device.keyring().at(0).issuer, 9, link::kNever, {1}}});
  EXPECT_TRUE(device.keyring().empty());
  EXPECT_THAT(noted_, HasSubstr("learnt that it is revoked"));
}

TEST_F(Keys, ARunningDaemonWithAnOldListLearnsOfARevocationFromItsPeer) {
  generate(2, 40);
  keys("certify", {"1-3"});
  fs::copy_file(members_, file(1, ".members"));
  keys("revoke", {"3"});
  fs::copy_file(members_, file(2, ".members"));
  std::deque<Running> daemons;
  for (int id = 1; id <= 2; ++id) {
    fs::copy_file(key_of(id), file(id, ".key"));
    daemons.emplace_back(playing(id) + Words{"--key", file(id, ".key"), "--members", file(id, ".members"),
                                             "--peers",
                                             fmt::format("{}={}", 3 - id, own_address(4703 - id))});
  }
  EXPECT_TRUE(daemons[0].prints("needs the latest member list"));
}

TEST_F(Keys, AFlippedBitInOneCopyOfTheRecordBansNoOne) {
  keys("certify", {"1-3"});
  keys("revoke", {"3"});
  watcher(1);
  for (const fs::path& copy : {data_of(1) / "members.revision", fs::path(key_of(1).string() + ".revision")}) {
    const std::string sound = testing::read_text(copy);
    dir_.write(copy, std::string(sound).replace(sound.find("[3]"), 3, "[2]"));
    EXPECT_TRUE(watcher(1).keyring().at(0).public_key_of(2));
    EXPECT_EQ(testing::read_text(copy), sound);
  }
}

TEST_F(Keys, ASecondCopyThatCannotBeWrittenIsReported) {
  keys("certify", {"1"});
  ASSERT_EQ(::mkfifo((dir_ / "pipe").c_str(), 0600), 0);
  KeyWatcher device(
      1, key_of(1), members_, data_of(1), [this](const std::string& text) { noted_ = text; }, dir_ / "pipe");
  EXPECT_THAT(next_note(device), HasSubstr("has one copy only"));
  EXPECT_TRUE(fs::is_fifo(dir_ / "pipe"));
}

TEST_F(Keys, ASecondCopyThatWasDamagedIsWrittenAnewButAnotherFileIsNot) {
  keys("certify", {"1-3"});
  watcher(1);
  const std::string record = testing::read_text(data_of(1) / "members.revision");
  const std::tuple<const char*, std::string, bool> cases[] = {{"1.key.revision", "garbled", true},
                                                              {"record", std::string(300, '\0'), true},
                                                              {"notes.txt", "my notes", false}};
  for (const auto& [name, content, is_mended] : cases) {
    const fs::path second = dir_.write(name, content);
    {
      KeyWatcher device(
          1, key_of(1), members_, data_of(1), [this](const std::string& text) { noted_ = text; }, second);
      if (!is_mended) {
        EXPECT_THAT(next_note(device), HasSubstr("has one copy only"));
      }
    }
    EXPECT_EQ(testing::read_text(second), is_mended ? record : content) << name;
  }
}

TEST_F(Keys, RevocationsThatAreReadOnAFullDiskAreFinal) {
  keys("certify", {"1-4"});
  const fs::path var = data_of(1);
  const bool is_mounted = with_small_disk(var, [&] {
    const auto start = [&] {
      return KeyWatcher(
          1, key_of(1), members_, var, [](const std::string&) {}, var / "second");
    };
    start();
    for (const DeviceId id : {3, 4}) {
      const std::string old_list = testing::read_text(members_);
      std::ofstream(var / "filler", std::ios::app) << std::string(256 << 10, 'x');
      ASSERT_EQ(fs::space(var).available, 0);
      at(0).revoke(std::array{id});
      const std::string new_list = testing::read_text(members_);
      start();
      dir_.write(members_, old_list);
      EXPECT_TRUE(start().keyring().empty()) << id;
      dir_.write(members_, new_list);
    }
  });
  if (!is_mounted) GTEST_SKIP() << "this user may not make a mount namespace";
}

TEST_F(Keys, AListThatHasForgottenAMemberIsRefusedUntilThatIsCertifiedAgain) {
  keys("certify", {"1", "3"});
  const std::string backup = testing::read_text(members_);
  keys("certify", {"2"});
  KeyWatcher device = watcher(1);
  fs::create_directory(dir_ / "restored");
  dir_.write("restored/members", backup);
  fs::copy(folder_ / "operator.key", dir_ / "restored");
  const auto hand_over = [&](const char* command, const char* id) {
    testing::run_canopy({"keys", command, dir_ / "restored", id});
    dir_.write(members_, testing::read_text(dir_ / "restored/members"));
    return next_note(device);
  };
  EXPECT_THAT(hand_over("revoke", "3"), HasSubstr("has forgotten devices"));
  EXPECT_THAT(hand_over("certify", "4"), HasSubstr("has forgotten devices"));
  EXPECT_THAT(hand_over("certify", "10-20"), HasSubstr("has forgotten devices that were certified: 2."));
  EXPECT_TRUE(device.keyring().at(0).public_key_of(2));
  EXPECT_FALSE(device.keyring().at(0).public_key_of(3));
  EXPECT_THAT(hand_over("certify", "2"), HasSubstr("using revision 5"));
}

TEST_F(Keys, ARestartedDaemonKnowsEveryIdThatWasCertified) {
  keys("certify", {"1", "4294967295"});
  const std::string backup = testing::read_text(members_);
  keys("certify", {"5-7", "9", "4294967294"});
  watcher(1);
  dir_.write(members_, backup);
  keys("certify", {"6", "100-200"});
  EXPECT_TRUE(watcher(1).is_list_old());
  EXPECT_THAT(noted_, HasSubstr("certified: 5, 7, 9, 4294967294."));
}

TEST_F(Keys, AStartThatIsRefusedForAnothersFolderWritesNothingThere) {
  generate(1, 0.1);
  keys("certify", {"1"});
  {
    store::FolderDisk disk(data_of(1), store::FolderDisk::Access::kWrite);
    store::LogWriter writer(disk, 9);
    ASSERT_TRUE(writer.write({}, Bytes{1}) && writer.sync());
  }
  EXPECT_THAT(testing::run_program(playing(1) + Words{"--key", key_of(1), "--members", members_}).err,
              HasSubstr("log of device 9"));
  EXPECT_FALSE(fs::exists(data_of(1) / "members.revision"));
}

TEST_F(Keys, TheFoldersOfVersion02KeepTheirRevision) {
  fs::create_directory(folder_);
  write_key_file(folder_ / "operator.key", link::NetworkKey{7});
  keys("certify", {"1-3"});
  const std::string issuer = to_hex(link::issuer_of(link::NetworkKey{7}).public_key());
  dir_.write(data_of(1) / "members.revision", issuer + " 1 2\n");
  // Its key file had a newer operator's key, which had signed no list yet.
  dir_.write(data_of(2) / "members.revision", to_hex({9}) + " 0 2\n");
  for (const int id : {1, 2}) EXPECT_TRUE(watcher(id).is_list_old()) << id;
  keys("revoke", {"3"});
  for (const int id : {1, 2}) EXPECT_FALSE(watcher(id).keyring().empty()) << id;
}

TEST_F(Keys, TheSpareListKeepsARevocationThatBothCopiesOfTheRecordHaveLost) {
  keys("certify", {"1-3"});
  const std::string old_list = testing::read_text(members_);
  keys("revoke", {"3"});
  watcher(1);
  for (const fs::path& file : {data_of(1) / "members.revision", fs::path(key_of(1).string() + ".revision")})
    ASSERT_TRUE(fs::remove(file));
  dir_.write(members_, old_list);
  for (int start = 0; start < 2; ++start) {
    const KeyWatcher device = watcher(1);
    EXPECT_FALSE(device.keyring().at(0).public_key_of(3));
    EXPECT_TRUE(device.keyring().at(0).public_key_of(2));
    EXPECT_TRUE(device.is_list_old());
  }
}

// Until a neighbour speaks, it has the files of a new device from before the revocation, which must pool.
TEST_F(Keys, OpenARevocationOutlastsTheLossOfBothCopiesOfTheRecord) {
  keys("certify", {"1-3"});
  const std::string old_list = testing::read_text(members_);
  keys("revoke", {"3"});
  ASSERT_FALSE(watcher(1).keyring().at(0).public_key_of(3));
  for (const fs::path& file : {data_of(1), fs::path(key_of(1).string() + ".revision")}) fs::remove_all(file);
  dir_.write(members_, old_list);
  const link::Keyring keyring = watcher(1).keyring();
  testing::expect_failure("it hears the revoked device", [&] {
    EXPECT_TRUE(keyring.empty() || !keyring[0].public_key_of(3)) << "it hears the revoked device";
  });
}

// The twin of that test. Every file of the device is the same, byte for byte, and here it must hear device 3.
TEST_F(Keys, ADeviceFromBeforeARevocationHasTheSameFilesAsOneThatHasLostItsRecord) {
  keys("certify", {"1-3"});
  const std::string old_list = testing::read_text(members_);
  const auto erase_record = [&] {
    fs::remove_all(data_of(1));
    for (const char* ending : {".revision", ".revision.spare"}) fs::remove(key_of(1).string() + ending);
  };
  const auto files = [&] {
    std::map<fs::path, std::string> content;
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(dir_ / "")) {
      if (entry.is_regular_file() && entry.path() != key_of(3))
        content[entry.path()] = testing::read_text(entry.path());
    }
    return content;
  };
  EXPECT_TRUE(watcher(1).keyring().at(0).public_key_of(3));
  erase_record();
  const auto of_sound_device = files();
  keys("revoke", {"3"});
  ASSERT_FALSE(watcher(1).keyring().at(0).public_key_of(3));
  erase_record();
  dir_.write(members_, old_list);
  EXPECT_EQ(files(), of_sound_device);
}

TEST_F(Keys, ADeviceThatNeverSawAKeyBeingReplacedDoesNotGoBackToIt) {
  constexpr std::uint32_t kNow = 1'400'000'000;
  fs::create_directory(folder_);
  for (const fs::path& file : {folder_ / "operator.key", dir_ / "shared.key"})
    write_key_file(file, link::NetworkKey{7});
  keys("certify", {"1-3"});
  fs::copy(members_, dir_ / "old.members");
  fs::copy(key_of(1), dir_ / "old.key");
  at(kNow).roll(kNow + 10, true);
  at(kNow + 200'000).certify(std::array<DeviceId, 2>{1, 4});
  ASSERT_FALSE(watcher(1).keyring().empty());
  for (const auto& [key, list] : {std::pair("shared.key", "none"), std::pair("old.key", "old.members")}) {
    const KeyWatcher restored(1, dir_ / key, dir_ / list, data_of(1),
                              [this](const std::string& text) { noted_ = text; });
    EXPECT_TRUE(restored.keyring().empty()) << key;
    EXPECT_THAT(noted_, HasSubstr("has been replaced")) << key;
  }
  EXPECT_FALSE(watcher(1).keyring().empty());
}

TEST_F(Keys, LaterRollsDoNotMoveTheEndOfAReplacedOperatorsKey) {
  constexpr std::uint32_t kNow = 1'400'000'000;
  start_upgrade(kNow);
  for (const std::uint32_t hours : {1, 2, 3}) at(kNow + 3600 * hours).roll(kNow + 3600 * hours + 10, false);
  const auto end = read_member_list(members_).end_of(link::issuer_of(link::NetworkKey{7}).public_key());
  EXPECT_EQ(end.value_or(link::Notice{}).until_second, kNow + 10);
}

TEST_F(Keys, ACopyOfTheRecordThatCouldNotBeReadAtTheStartIsObeyedOnceItCan) {
  keys("certify", {"1-3"});
  const std::string old_list = testing::read_text(members_);
  const fs::path second = key_of(1).string() + ".revision";
  watcher(1);
  fs::copy(data_of(1), dir_ / "backup");
  keys("revoke", {"3"});
  watcher(1);
  fs::copy(dir_ / "backup", data_of(1), fs::copy_options::overwrite_existing | fs::copy_options::recursive);
  dir_.write(members_, old_list);
  auto bad = std::make_unique<testing::BadSector>(second, 0);
  KeyWatcher device(1, key_of(1), members_, data_of(1), [&](const std::string&) { bad.reset(); });
  ASSERT_FALSE(bad);
  EXPECT_TRUE(eventually([&] {
    device.poll(now_ns_ += 3 * kNsPerSecond);
    return !device.keyring().at(0).public_key_of(3);
  }));
  EXPECT_THAT(testing::read_text(second), HasSubstr("[3]"));
}

TEST_F(Keys, WhatASharedCopyAddsIsObeyedThoughTheListCannotBeRead) {
  keys("certify", {"1-3"});
  fs::copy(members_, dir_ / "own");
  const auto quiet = [](const std::string&) {};
  KeyWatcher device(1, key_of(1), dir_ / "own", data_of(1), quiet, dir_ / "both.revision");
  ASSERT_TRUE(eventually([&] { return fs::exists(dir_ / "both.revision"); }));
  dir_.write("own", "cut");
  keys("revoke", {"3"});
  { const KeyWatcher other(2, key_of(2), members_, data_of(2), quiet, dir_ / "both.revision"); }
  EXPECT_TRUE(eventually(
      [&] { return device.poll(now_ns_ += 3 * kNsPerSecond) && !device.keyring().at(0).public_key_of(3); }));
}

TEST_F(Keys, DaemonsThatShareTheSecondCopyKeepAllThatEachKnowsInIt) {
  start_upgrade(1'400'000'000);
  const auto start = [&](DeviceId id) {
    return std::make_unique<KeyWatcher>(id, dir_ / "shared.key", members_, data_of(static_cast<int>(id)),
                                        [](const std::string&) {});
  };
  auto told = start(1);
  auto other = start(2);
  ASSERT_TRUE(told->obey(std::array{link::Notice{told->keyring().at(0).issuer, 9, link::kNever, {3}}}));
  told.reset();
  other.reset();
  fs::remove_all(data_of(1));
  EXPECT_FALSE(start(1)->keyring().at(0).public_key_of(3));
}

TEST_F(Keys, TheDocumentedBackupRestoresTheFolderAndTheKeyAloneIsRefused) {
  keys("certify", {"1-4"});
  fs::copy(folder_ / "operator.key", dir_ / "backup.key");
  keys("revoke", {"4"});
  const std::string list = testing::read_text(members_);
  const std::string key_file = testing::read_text(key_of(1));
  fs::remove_all(folder_);
  fs::create_directory(folder_);
  fs::copy(dir_ / "backup.key", folder_ / "operator.key");
  EXPECT_THAT(keys("certify", {"1-4"}).err, HasSubstr("members is missing"));
  EXPECT_FALSE(fs::exists(members_));

  dir_.write(members_, list);
  EXPECT_THAT(keys("certify", {"1-4"}).err, HasSubstr("device 4 is revoked"));
  EXPECT_THAT(keys("certify", {"1-3"}).out, HasSubstr("revision 2"));
  EXPECT_EQ(testing::read_text(key_of(1)), key_file);
}

TEST_F(Keys, AListThatHasForgottenARevocationIsRefusedButItsOwnCounts) {
  keys("certify", {"1-4"});
  const std::string old_list = testing::read_text(members_);
  keys("revoke", {"4"});
  KeyWatcher device = watcher(1);
  dir_.write(members_, old_list);
  keys("revoke", {"3"});
  EXPECT_THAT(next_note(device), HasSubstr("has forgotten the revocation of 4"));
  for (const DeviceId id : {2, 3, 4})
    EXPECT_EQ(device.keyring().at(0).public_key_of(id).has_value(), id == 2);
  keys("revoke", {"4"});
  EXPECT_THAT(next_note(device), HasSubstr("using revision 3"));
}

TEST_F(Keys, TheUpgradeFromASharedKeyEndsWithKeysThatItCannotGive) {
  fs::create_directory(folder_);
  ASSERT_EQ(testing::run_canopy({"keygen", folder_ / "operator.key"}).status, 0);
  const link::NetworkKey shared = read_operator_keys(folder_ / "operator.key").at(0);
  keys("certify", {"1-2"});
  KeyWatcher device = watcher(1);
  EXPECT_EQ(device.keyring().at(0).identity.public_key(),
            link::shared_keyring(shared, 2).at(0).public_key_of(1));

  fs::copy(folder_, dir_ / "stolen", fs::copy_options::recursive);
  ASSERT_EQ(keys("roll", {"--operator-key"}).status, 0);
  EXPECT_THAT(next_note(device), HasSubstr("revision 2"));
  ASSERT_EQ(device.keyring().size(), 2);
  EXPECT_EQ(device.keyring()[0].group_key, link::group_key(shared, 0));
  EXPECT_NE(device.keyring()[1].group_key,
            link::group_key(shared, read_member_list(members_).membership().generations.back().number));

  const std::string true_list = testing::read_text(members_);
  for (const char* id : {"8", "9"}) testing::run_canopy({"keys", "certify", dir_ / "stolen", id});
  dir_.write(members_, testing::read_text(dir_ / "stolen/members"));
  EXPECT_THAT(next_note(device), HasSubstr("has been replaced"));
  dir_.write(members_, true_list);

  // A roll that has not started is replaced, and the keys in force stay.
  const std::uint32_t first_roll = read_member_list(members_).membership().generations.back().number;
  ASSERT_EQ(keys("roll").status, 0);
  EXPECT_THAT(keys("show").out, ::testing::AllOf(HasSubstr("generation 0\n"), HasSubstr(" from ")));
  EXPECT_NE(read_member_list(members_).membership().generations.back().number, first_roll);
  const std::uint32_t much_later = device.keyring()[1].from_second + 3 * 86400;
  KeyFolder(folder_, KeyFolder::Open::kExisting, much_later).revoke(std::array{DeviceId{2}});
  EXPECT_FALSE(read_member_list(members_).is_issued_by(link::issuer_of(shared).public_key()));
}

// `canopy keys revoke` deletes the key files, which daemons on the operator's machine may be using.
TEST_F(Keys, ADaemonWhoseKeyFileIsGoneOrDamagedStillObeysANewList) {
  keys("certify", {"1-4"});
  KeyWatcher sound = watcher(1);
  KeyWatcher revoked = watcher(3);
  const std::string key = testing::read_text(key_of(1));
  dir_.write(key_of(1), "damaged");
  EXPECT_THAT(next_note(sound), HasSubstr("The keys in use stay"));
  EXPECT_THAT(keys("revoke", {"3-4"}).out, HasSubstr("are deleted"));

  EXPECT_THAT(next_note(revoked), HasSubstr("device 3 is revoked"));
  EXPECT_THAT(revoked.keyring(), ::testing::IsEmpty());
  EXPECT_THAT(next_note(sound), ::testing::AllOf(HasSubstr("revision 2"), HasSubstr("1.key")));
  EXPECT_TRUE(sound.keyring().at(0).public_key_of(2));
  EXPECT_FALSE(sound.keyring().at(0).public_key_of(4));
  EXPECT_TRUE(sound.is_list_old());
  dir_.write(key_of(1), key);
  next_note(sound);
  EXPECT_FALSE(sound.is_list_old());
}

TEST_F(Keys, RunningDaemonsLoseNoFixToARevocationOrARoll) {
  // The command takes no time that has passed.
  generate(4, 40, 28, "start = 2079-03-01T08:00:00Z\n");
  keys("certify", {"1-4"});
  Words shared{"--start-at", std::to_string(standalone::wall_clock_unix_s() + 1), "--members", members_,
               "--peers"};
  for (int id = 1; id <= 4; ++id) shared.push_back(fmt::format("{}={}", id, own_address(4700 + id)));
  std::deque<Running> daemons;
  for (int id = 1; id <= 4; ++id) {
    fs::copy_file(key_of(id), file(id, ".key"));
    daemons.emplace_back(playing(id) +
                         Words{"--key", file(id, ".key"), "--sensors", file(id, ".sensors.jsonl")} + shared);
    watch(id);
  }
  for (int id = 1; id <= 3; ++id) ASSERT_TRUE(await(id, 1, is_fix)) << id;
  const Epoch from = outputs_[3].back().epoch;

  keys("revoke", {"4"});
  const Epoch roll = from + 7;
  ASSERT_EQ(keys("roll", {"--at", gnss::utc_text({roll, 0})}).status, 0);
  for (int id = 1; id <= 3; ++id) {
    ASSERT_TRUE(await(id, 1, [&](const hal::Output& output) { return output.epoch > roll + 1; }));
    for (const hal::Output& output : outputs_[id]) {
      const bool is_slow = testing::kInstrumented && output.status == hal::Status::kMissed;
      EXPECT_TRUE(output.epoch <= from || is_fix(output) || is_slow)
          << id << " " << output.epoch - from << " " << output.reason;
      EXPECT_TRUE(output.epoch < roll || std::ranges::count(output.fix.grids, 4, &hal::GridId::device) == 0);
    }
  }
  // A fix may leave out peers that would widen its bound, so the link's own counts show that it went on. They
  // are asked for last, since the client would call every output late that came while it was not reading.
  for (int id = 1; id <= 3; ++id) {
    const int accepted = status(id).value("accepted_total", -1);
    EXPECT_TRUE(eventually([&] { return status(id).value("accepted_total", -1) >= accepted + 2; }, 10)) << id;
    EXPECT_EQ(status(id).value("unauthentic_total", -1), 0) << id;
    EXPECT_TRUE(daemons[id - 1].prints("revision 3")) << id;
  }
  EXPECT_TRUE(daemons[3].prints("device 4 is revoked"));
  EXPECT_THAT(status(4).dump(), HasSubstr("not_certified"));
}

}  // namespace
}  // namespace canopy::daemon
