// Roles, from the operator's command to a device's keys and back through a restored backup.
#include "keys_fixture.h"

namespace canopy::daemon {
namespace {

using ::testing::HasSubstr;

using Roles = Keys;

TEST_F(Roles, AreCertifiedOnceAndOutlastEveryOtherCommand) {
  keys("certify", {"1-3"});
  ASSERT_EQ(keys("certify", {"4-6", "--role", "guest"}).status, 0);
  const auto before = folder_content();
  EXPECT_THAT(keys("certify", {"3-9", "--role", "guest"}).err, HasSubstr("device 3 has the role receiver"));
  EXPECT_THAT(keys("certify", {"4", "--role", "receiver"}).err, HasSubstr("device 4 has the role guest"));
  EXPECT_THAT(keys("certify", {"9", "--role", "king"}).err, HasSubstr("king"));
  EXPECT_EQ(folder_content(), before);

  ASSERT_EQ(keys("certify", {"1-7"}).status + keys("revoke", {"6"}).status + keys("roll").status +
                keys("migrate").status,
            0);
  EXPECT_THAT(keys("show").out, HasSubstr("with the role guest: 4-5\n"));
  const link::Sealer sealer(1, watcher(1).keyring());
  EXPECT_TRUE(sealer.has_other_role(4));
  EXPECT_FALSE(sealer.has_other_role(7));
  EXPECT_EQ(link::Sealer(4, watcher(4).keyring()).role_of(4), link::Role::kGuest);
  EXPECT_THAT(noted_, HasSubstr("device 4 has the role guest"));
}

TEST_F(Roles, TakeOneEntryOfARecordForEachRunOfIds) {
  Offer offer{{{{1}, 1}}, {1, {{0, 0, {1}}}, ids_in({{1, 160'000}}), {}}, "digest"};
  for (const DeviceId id : offer.membership.members) offer.membership.roles[id] = link::Role::kGuest;
  ListRecord record;
  ASSERT_EQ(record.consider(offer), "");
  EXPECT_EQ(record.last.value_or(Summary{}).roles, (RoleRuns{{link::Role::kGuest, {{1, 160'000}}}}));
}

TEST_F(Roles, ThatARestoredBackupHasForgottenAreRefusedAndTheIdIsRevoked) {
  keys("certify", {"1-3"});
  const std::string backup = testing::read_text(members_);
  keys("certify", {"4", "--role", "guest"});
  ASSERT_FALSE(watcher(1).keyring().empty());

  dir_.write(members_, backup);
  keys("certify", {"4"});
  keys("certify", {"5"});
  EXPECT_TRUE(watcher(1).keyring().empty());
  EXPECT_THAT(noted_, HasSubstr("has forgotten that device 4 has the role guest"));

  ASSERT_EQ(keys("reconcile", {data_of(1) / "members.revision"}).status, 0);
  const link::Keyring keyring = watcher(1).keyring();
  EXPECT_FALSE(keyring.at(0).public_key_of(4));
  EXPECT_TRUE(keyring.at(0).public_key_of(5));
}

}  // namespace
}  // namespace canopy::daemon
