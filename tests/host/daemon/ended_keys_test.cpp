// Keys that a device has seen end stay ended, whatever the operator's clock says.
#include <csignal>

#include "gnss/time.h"
#include "keys_fixture.h"
#include "support/expected_failure.h"

namespace canopy::daemon {
namespace {

using ::testing::HasSubstr;
using EndedKeys = Keys;

constexpr std::uint32_t kNow = 1'300'000'000;  // before any recording
constexpr std::uint32_t kRoll = kNow + 10;
constexpr std::uint32_t kLater = 2'000'000'000;

TEST_F(EndedKeys, StayEndedWhenARollIsPutOffTooLate) {
  for (const bool has_new_operator_key : {false, true}) {
    for (const fs::path& folder : {folder_, data_of(1), data_of(2)}) fs::remove_all(folder);
    keys("certify", {"1-2"});
    at(kNow).roll(kRoll, has_new_operator_key);
    {
      KeyWatcher device = watcher(1);
      EXPECT_FALSE(device.note_fix(kRoll + link::kGraceS));
      EXPECT_TRUE(device.note_fix(kRoll + link::kGraceS + 1));
      EXPECT_EQ(device.keyring().size(), 2);
      at(kNow + 5).roll(kLater, false);
      EXPECT_THAT(next_note(device), HasSubstr("Check the operator's clock"));
      EXPECT_NE(device.keyring().at(0).number, 0);
    }
    fs::remove_all(data_of(1));
    const link::Keyring restarted = watcher(1).keyring();
    ASSERT_EQ(restarted.size(), 1);
    EXPECT_EQ(restarted[0].group_key, watcher(2).keyring().at(1).group_key);
  }
}

TEST_F(EndedKeys, StayEndedOnADeviceThatLacksItsNewKeyFile) {
  keys("certify", {"1"});
  const std::string old_key = testing::read_text(key_of(1));
  at(kNow).roll(kRoll, true);
  dir_.write(key_of(1), old_key);
  watcher(1).note_fix(kRoll + 3600);
  at(kNow + 5).roll(kLater, false);
  dir_.write(key_of(1), old_key);
  EXPECT_EQ(watcher(1).keyring().at(0).until_second, kRoll);
}

// Device 2 is switched off through a roll, and the operator then loses the key in force.
TEST_F(EndedKeys, DoNotStandInForALostGenerationThatCameAfterThem) {
  for (const bool misses_operator_key : {true, false}) {
    for (const fs::path& folder : {folder_, data_of(1), data_of(2)}) fs::remove_all(folder);
    keys("certify", {"1-2"});
    const auto backup = folder_content();
    watcher(2);
    at(kNow).roll(kRoll, true);
    if (!misses_operator_key) watcher(2);
    at(kRoll + 3600).roll(kRoll + 3610, false);
    watcher(1);
    for (const fs::path& file : {members_, folder_ / "operator.key"}) dir_.write(file, backup.at(file));
    reconcile(kRoll + 90'000, kLater);
    EXPECT_EQ(watcher(1).keyring().size(), 3);
    for (int start = 0; start < 2; ++start) EXPECT_EQ(watcher(2).keyring().at(0).from_second, kLater);
  }
}

TEST_F(EndedKeys, OfAThiefsRollGiveWayToThoseOfALaterOperatorsKey) {
  keys("certify", {"1-2"});
  const std::string true_list = testing::read_text(members_);
  at(kNow).roll(kRoll, false);
  watcher(2);
  dir_.write(members_, true_list);
  at(kRoll + 3600).roll(kRoll + 3610, true);
  at(kRoll + 90'000).roll(kLater, true);
  for (int start = 0; start < 2; ++start)
    EXPECT_EQ(watcher(2).keyring().at(0).number, watcher(1).keyring().at(0).number);
}

TEST_F(EndedKeys, AKilledRollCanBeRepeatedLongAfterItsTime) {
  keys("certify", {"1"});
  at(kNow).roll(kRoll, false);
  const std::string list = testing::read_text(members_);
  EXPECT_THROW(at(kRoll + 300).roll(kRoll - 3600, false), InputError);
  at(kRoll + 300).roll(kRoll, false);
  EXPECT_EQ(testing::read_text(members_), list);
}

TEST_F(EndedKeys, OpenALostGenerationOutlastsAnEmptiedDataFolder) {
  keys("certify", {"1"});
  const auto backup = folder_content();
  at(kNow).roll(kRoll, true);
  watcher(1);
  for (const fs::path& file : {members_, folder_ / "operator.key"}) dir_.write(file, backup.at(file));
  reconcile(kRoll + 90'000, kLater);
  ASSERT_LT(watcher(1).keyring().at(0).from_second, kLater);
  fs::remove_all(data_of(1));
  const link::Keyring keyring = watcher(1).keyring();
  testing::expect_failure("kLater", [&] { EXPECT_LT(keyring.at(0).from_second, kLater); });
}

TEST_F(EndedKeys, UnlockNoFileOfASignersThatOthersCanRead) {
  keys("certify", {"9", "--role", "bulletin"});
  read_signing_key(key_of(9), members_);
  EXPECT_EQ(fs::status(key_of(9).string() + ".earlier").permissions(),
            fs::perms::owner_read | fs::perms::owner_write);
}

// The second backup has a key whose roll was cancelled by a restore of the first.
TEST_F(EndedKeys, OpenASecondRestoreStartsNoCancelledGeneration) {
  const auto restore = [&](const auto& backup) {
    for (const fs::path& file : {members_, folder_ / "operator.key"}) dir_.write(file, backup.at(file));
  };
  keys("certify", {"1"});
  const auto first = folder_content();
  at(kNow).roll(kNow + 90'000, true);
  const auto second = folder_content();
  restore(first);
  at(kNow + 3600).roll(kNow + 3610, true);
  keys("certify", {"9", "--role", "bulletin"});
  const std::uint32_t in_use = watcher(1).keyring().back().number;
  fs::copy(members_, dir_ / "latest");
  const auto keeps_the_fleets_keys = [&](const std::vector<fs::path>& accounts, bool are_trusted = false) {
    restore(second);
    at(kNow + 200'000).reconcile(accounts, kLater, are_trusted);
    const link::Membership list = read_member_list(members_).membership();
    return list.generations.front().number == in_use && list.revoked.empty();
  };
  EXPECT_TRUE(keeps_the_fleets_keys({data_of(1) / "members.revision"}));
  EXPECT_TRUE(keeps_the_fleets_keys({dir_ / "latest", data_of(1) / "members.revision"}));
  EXPECT_TRUE(keeps_the_fleets_keys({dir_ / "latest"}, true));
  // A thief of the first key can sign the same list, as in Reconcile.NeitherAdoptsNorCancelsAThiefsRoll.
  restore(second);
  const auto restored = folder_content();
  EXPECT_THAT(keys("reconcile", {dir_ / "latest"}).err, HasSubstr("Give the device's record"));
  EXPECT_EQ(folder_content(), restored);
  testing::expect_failure("Give the device's record", [&] {
    std::string refusal;
    try {
      EXPECT_TRUE(keeps_the_fleets_keys({dir_ / "latest"}));
    } catch (const InputError& error) {
      refusal = error.what();
    }
    EXPECT_EQ(refusal, "");
  });
}

// As before, but the second backup's own roll is still to come.
TEST_F(EndedKeys, ASecondRestoreBringsNoEndedGenerationBack) {
  keys("certify", {"1"});
  const auto first = folder_content();
  at(kNow).roll(kLater, true);
  const auto second = folder_content();
  for (const fs::path& file : {members_, folder_ / "operator.key"}) dir_.write(file, first.at(file));
  at(kNow + 3600).roll(kNow + 3610, true);
  const std::uint32_t in_use = watcher(1).keyring().back().number;
  fs::copy(members_, dir_ / "latest");
  for (const fs::path& file : {members_, folder_ / "operator.key"}) dir_.write(file, second.at(file));
  EXPECT_THROW(at(kNow + 9000).reconcile(std::array{dir_ / "latest"}, kLater), InputError);
  reconcile(kNow + 9000, kLater);
  EXPECT_EQ(read_member_list(members_).membership().generations.front().number, in_use);
}

// The device is switched off at the time of the roll, and so has had no fix since.
TEST_F(EndedKeys, StayEndedByTheClockOfADeviceThatGetsAPostponementLate) {
  for (const std::uint32_t clock : {kRoll + link::kGraceS, kRoll + link::kGraceS + 1}) {
    for (const fs::path& folder : {folder_, data_of(1)}) fs::remove_all(folder);
    keys("certify", {"1-2"});
    const auto first_generation = [&](std::uint32_t now) {
      return KeyWatcher(
                 1, key_of(1), members_, data_of(1), [](const std::string&) {}, {}, [now] { return now; })
          .keyring()
          .at(0)
          .number;
    };
    at(kNow).roll(kRoll, false);
    EXPECT_EQ(first_generation(kNow), 0);
    // A fast clock ends no keys unless a list puts their end off.
    at(kNow + 1).revoke(Ids{2});
    EXPECT_EQ(first_generation(kLater), 0);
    at(kNow + 5).roll(kLater, false);
    for (const std::uint32_t now : {clock, kNow})
      EXPECT_EQ(first_generation(now) == 0, clock == kRoll + link::kGraceS);
  }
}

TEST_F(EndedKeys, AreLearntFromADaemonsClock) {
  keys("certify", {"1"});
  const auto start = [&] {
    Running daemon({kCanopyd, "--id", "1", "--key", key_of(1), "--members", members_, "--data", data_of(1),
                    "--frontend", dir_ / "absent"});
    daemon.ending();
  };
  at(kNow).roll(kRoll, false);
  start();
  at(kNow + 5).roll(kLater, false);
  start();
  EXPECT_NE(watcher(1).keyring().at(0).number, 0);
}

TEST_F(EndedKeys, AreLearntFromADaemonsFixes) {
  generate(1, 20, 42);
  keys("certify", {"1"});
  at(kNow).roll(kRoll, false);
  Running daemon(playing(1) +
                 Words{"--key", key_of(1), "--members", members_, "--peers", "2=" + own_address(4702)});
  EXPECT_TRUE(eventually([&] {
    return testing::read_text(data_of(1) / "members.revision").find("outlived") != std::string::npos;
  }));
  daemon.signal(SIGTERM);
  ASSERT_EQ(daemon.ending(), "exit code 0") << daemon.printed();
  at(kNow + 5).roll(kLater, false);
  EXPECT_NE(watcher(1).keyring().at(0).number, 0);
}

TEST_F(EndedKeys, SignNoBulletinAndShortenTheLifeOfTheLastOnes) {
  generate(1, 1);
  keys("certify", {"9", "--role", "bulletin"});
  fs::copy(key_of(9), dir_ / "old.key");
  at(kNow).roll(gnss::parse_utc("2024-03-01T08:00:00Z").seconds, true);
  const auto sign = [&](const fs::path& key, const char* time) {
    return testing::run_canopy({"bulletin", "sign", dir_ / "bulletin", "--key", key, "--members", members_,
                                "--navigation", file(1, ".rnx"), "--at", time});
  };
  const testing::Outcome before = sign(dir_ / "old.key", "2024-03-01T07:50:00Z");
  EXPECT_THAT(before.out, HasSubstr("08:10:00"));
  EXPECT_THAT(before.err, HasSubstr("needs its new key file"));
  const testing::Outcome after = sign(dir_ / "old.key", "2024-03-01T08:10:00Z");
  EXPECT_EQ(after.status, 2);
  EXPECT_THAT(after.err, HasSubstr("needs its new key file"));
  EXPECT_EQ(sign(key_of(9), "2024-03-01T08:10:00Z").err, "");
}

}  // namespace
}  // namespace canopy::daemon
