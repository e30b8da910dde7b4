// Whatever files it is given, `reconcile` grants nothing. revocation_test.cpp tries random histories.
#include <gmock/gmock.h>

#include "keys_fixture.h"

namespace canopy::daemon {
namespace {

using ::testing::HasSubstr;

constexpr std::uint32_t kNow = 1'400'000'000;

class Reconcile : public Keys {
 protected:
  void back_up() const {
    fs::remove_all(copy_);
    fs::create_directory(copy_);
    for (const char* name : {"operator.key", "members"}) fs::copy(folder_ / name, copy_);
  }
  void restore() const {
    fs::remove_all(folder_);
    fs::copy(copy_, folder_);
  }
  KeyFolder thief(std::uint32_t second) const { return {copy_, KeyFolder::Open::kExisting, second}; }
  // Device 1 takes the copy's list.
  void mislead() const {
    const KeyWatcher device(1, key_of(1), copy_ / "members", data_of(1), [](const std::string&) {});
    ASSERT_FALSE(device.keyring().empty());
  }
  link::Membership list() const { return read_member_list(members_).membership(); }
  fs::path record() const { return data_of(1) / "members.revision"; }
  void start_afresh() const {
    for (const fs::path& folder : {folder_, data_of(1), data_of(2)}) fs::remove_all(folder);
    keys("certify", {"1-2"});
  }

  const fs::path copy_ = dir_ / "copy";
};

// Both holders of such an id have the same key.
TEST_F(Reconcile, RevokesAnIdThatHasHadTwoRoles) {
  for (const std::string first : link::kRoleNames) {
    for (const std::string second : link::kRoleNames) {
      SCOPED_TRACE(fmt::format("{}, then {}", first, second));
      start_afresh();
      back_up();
      keys("certify", {"3", "--role", first});
      watcher(1);
      dir_.write(members_, testing::read_text(copy_ / "members"));
      keys("certify", {"3", "--role", second});
      keys("certify", {"4"});
      EXPECT_EQ(watcher(1).keyring().empty(), first != second);
      EXPECT_EQ(keys("reconcile", {record()}).out.find("need new ids: 3\n") != std::string::npos,
                first != second);
      EXPECT_EQ(list().revoked, first == second ? Ids() : Ids{3});
      EXPECT_FALSE(watcher(1).is_list_old()) << noted_;
    }
  }
}

TEST_F(Reconcile, TakesNoSignerFromAThief) {
  start_afresh();
  back_up();
  keys("certify", {"3"});
  thief(kNow).certify(Ids{3, 99}, link::Role::kBulletin);
  mislead();
  keys("roll", {"--operator-key"});
  EXPECT_TRUE(watcher(1).is_list_old());
  EXPECT_THAT(noted_, HasSubstr("has changed the role of 3"));
  keys("reconcile", {record()});
  EXPECT_EQ(list().members, Ids({1, 2}));
  EXPECT_FALSE(watcher(1).is_list_old()) << noted_;
}

TEST_F(Reconcile, NamesTheRolesOfTheIdsThatABackupLacked) {
  start_afresh();
  back_up();
  keys("certify", {"3", "--role", "bulletin"});
  watcher(1);
  restore();
  EXPECT_THAT(keys("reconcile", {record()}).out, HasSubstr("with the role bulletin: 3\n"));
}

// A backup that has forgotten a true roll gives the same files, so the misled device must not go back either.
TEST_F(Reconcile, NeitherAdoptsNorCancelsAThiefsRollAndKeepsTheStolenKeysEnd) {
  for (const bool makes_a_key : {false, true}) {
    for (const fs::path& account : {record(), copy_ / "members"}) {
      SCOPED_TRACE(fmt::format("{}, {}", makes_a_key, account.string()));
      start_afresh();
      back_up();
      at(kNow).roll(kNow + 3600, true);
      const link::Membership before = list();
      thief(kNow + 10).roll(kNow + 10, makes_a_key);
      mislead();
      ASSERT_TRUE(watcher(1).is_list_old());
      // The operator's own key from an older backup gives the same list, so the command asks for the record.
      const bool is_in_doubt = makes_a_key && account != record();
      if (is_in_doubt) {
        EXPECT_THROW(at(kNow + 20).reconcile(std::array{account}, std::nullopt), InputError);
      }
      at(kNow + 20).reconcile(std::array{is_in_doubt ? record() : account}, std::nullopt);
      EXPECT_EQ(list().generations.front(), before.generations.front());
      EXPECT_EQ(list().generations.back().from_second, kNow + 3600);
      EXPECT_EQ(watcher(2).keyring().at(0).until_second, kNow + 3600);
      const KeyWatcher misled = watcher(1);
      EXPECT_FALSE(misled.is_list_old()) << noted_;
      // A thief can give it no key file.
      EXPECT_EQ(misled.keyring().at(0).from_second, kNow + (makes_a_key ? 3600 : 10));
      EXPECT_EQ(misled.keyring().back().number, list().generations.back().number);
    }
  }
}

TEST_F(Reconcile, StartsNoCancelledRollAndPutsOffNoKeysEnd) {
  start_afresh();
  at(kNow).roll(kNow + 10, false);
  back_up();
  at(kNow + 5).roll(kNow + 3600, true);
  watcher(1);
  for (const fs::path& account : {record(), dir_.write("list", testing::read_text(members_))}) {
    restore();
    at(kNow + 20).reconcile(std::array{account}, std::nullopt);
    EXPECT_EQ(list().generations.front().number, 0);
    EXPECT_EQ(list().generations.back().from_second, kNow + 3600);
  }
}

TEST_F(Reconcile, EndsAKeyThatTheOperatorsFileShowsToBeReplaced) {
  start_afresh();
  watcher(1);
  const link::PublicKey replaced = list().generations.back().issuer;
  at(kNow).roll(kNow + 10, true);
  fs::remove(members_);
  ASSERT_EQ(keys("reconcile", {record()}).status, 0);
  EXPECT_NE(list().generations.back().issuer, replaced);
}

// These are the states in which a kill can leave the folder, since the files get their names in this order.
TEST_F(Reconcile, RunAgainAfterAKillWritesAndNamesEveryKeyFile) {
  const std::array written{"operator.key", "devices", "members"};
  for (std::size_t done = 0; done <= written.size(); ++done) {
    SCOPED_TRACE(done);
    start_afresh();
    back_up();
    keys("roll", {"--operator-key"});
    watcher(1);
    restore();
    keys("reconcile", {record()});
    for (const char* name : std::span(written).subspan(done)) {
      fs::remove_all(folder_ / name);
      if (fs::exists(copy_ / name)) fs::copy(copy_ / name, folder_);
    }
    EXPECT_THAT(keys("reconcile", {record()}).out,
                ::testing::AllOf(HasSubstr("with its new file from"), HasSubstr("operator.key")));
    EXPECT_FALSE(watcher(1).is_list_old()) << noted_;
  }
}

TEST_F(Reconcile, ANewFolderHasItsNameBeforeTheListThatNeedsIt) {
  Drafts drafts;
  drafts.add(drafts.add_folder(dir_ / "devices") / "1.key", "key", 0600, Drafts::Sync::kNo);
  drafts.close_folder();
  drafts.add(dir_ / "members", "list", 0600, Drafts::Sync::kNo);
  fs::create_directory(dir_ / "members");
  EXPECT_THROW(drafts.commit(), InputError);
  EXPECT_TRUE(fs::exists(dir_ / "devices/1.key"));
}

TEST_F(Reconcile, BelievesNoReplacedKeyThoughTheListIsLost) {
  start_afresh();
  back_up();
  thief(kNow).certify(Ids{99}, link::Role::kBulletin);
  thief(kNow).roll(kNow, false);
  mislead();
  keys("roll", {"--operator-key"});
  fs::remove(members_);
  keys("reconcile", {record()});
  EXPECT_EQ(list().revoked, Ids{99});
  EXPECT_EQ(watcher(2).keyring().size(), 1);
  EXPECT_EQ(watcher(1).keyring().at(0).from_second, kNow);
}

// The folder does not know what is in force, and so its list begins with a generation that no device has.
TEST_F(Reconcile, RunAgainAfterALostListLeavesDevicesTheirKeys) {
  start_afresh();
  watcher(1);
  at(kNow).roll(kNow + 10, true);
  fs::remove(members_);
  for (int run = 0; run < 2; ++run) {
    ASSERT_EQ(keys("reconcile", {record()}).status, 0);
    EXPECT_EQ(watcher(1).keyring().at(0).number, 0) << run;
  }
}

TEST_F(Reconcile, TakesTheKeyOfAKilledRunForUnusedThoughTheListIsLost) {
  start_afresh();
  back_up();
  keys("certify", {"3", "--role", "bulletin"});
  keys("roll", {"--operator-key"});
  watcher(1);
  restore();
  keys("reconcile", {record()});
  fs::rename(members_, folder_ / "members.canopy-draft");
  keys("reconcile", {record()});
  EXPECT_EQ(list().members, Ids({1, 2, 3}));
}

TEST_F(Reconcile, AsksForRecordsWhereListsHaveRivalKeys) {
  start_afresh();
  back_up();
  const auto backup = folder_content();
  thief(kNow + 60).roll(kNow + 60, true);
  at(kNow).roll(kNow, true);
  watcher(1);
  const fs::path true_list = dir_.write("list", testing::read_text(members_));
  at(kNow + 100).roll(kNow + 100, true);
  const fs::path next_list = dir_.write("next", testing::read_text(members_));
  for (const fs::path& file : {members_, folder_ / "operator.key"}) dir_.write(file, backup.at(file));
  for (const fs::path& account : {true_list, record()})
    EXPECT_THAT(keys("reconcile", {account, copy_ / "members"}).err, HasSubstr("may be a thief's"));
  EXPECT_EQ(keys("reconcile", {true_list, next_list}).status, 0);
}

TEST_F(Reconcile, DoesNotGoOnFromAListsTermInTheFuture) {
  start_afresh();
  back_up();
  thief(2 * kNow).roll(2 * kNow, true);
  at(kNow).roll(kNow + 10, true);
  at(kNow).reconcile(std::array{copy_ / "members"}, std::nullopt);
  EXPECT_EQ(std::ranges::max(list().terms, {}, &link::Term::number).number, kNow);
}

// The device's last complete list is that of its disputed generation.
TEST_F(Reconcile, ADeviceKeepsItsKeysThroughASecondRestoreAfterADispute) {
  start_afresh();
  back_up();
  at(kNow).roll(kNow, false);
  watcher(1);
  restore();
  at(kNow + 1000).roll(kNow + 2000, true);
  watcher(1);
  reconcile(kNow + 1000, kNow + 2000);
  ASSERT_FALSE(watcher(1).is_list_old());
  // The device's own files lie in the folder too, and the operator's loss does not take them.
  for (const char* name : {"operator.key", "members"})
    dir_.write(folder_ / name, testing::read_text(copy_ / name));
  reconcile(kNow + 3000, kNow + 4000);
  for (int start = 0; start < 3; ++start) {
    const link::Keyring keyring = watcher(1).keyring();
    EXPECT_LE(keyring.at(0).from_second, kNow + 3000) << "no keys until the roll";
    EXPECT_EQ(keyring.at(0).number, list().generations.front().number);
  }
}

}  // namespace
}  // namespace canopy::daemon
