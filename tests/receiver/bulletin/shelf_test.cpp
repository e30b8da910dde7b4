#include <gmock/gmock.h>

#include "support/bulletins.h"
#include "support/expected_failure.h"
#include "support/refusal.h"

namespace canopy::bulletin {
namespace {

using enum Shelf::Verdict;
using ::testing::HasSubstr;

class Shelves : public ::testing::Test {
 protected:
  Shelf::Verdict offer(const Bytes& file) { return shelf_.offer_file(file).at(0).verdict; }
  std::string venue_in(Epoch epoch) const {
    const auto venues = shelf_.held().venues_in(epoch);
    return venues ? venues->front().name : "none";
  }
  Bytes all_clear(DeviceId signer, std::uint32_t issued) const {
    return sign_item(Kind::kAllClear, issued, issued + 30, Bytes(60), metro_.signer(signer));
  }
  // With nothing but the state of its log.
  void restart() {
    Bytes state{1, 2, 3};
    shelf_.append_to(state);
    shelf_ = Shelf(metro_.keyring());
    EXPECT_THAT(shelf_.restore(state).size(), 3);
  }

  testing::Operator metro_;
  Shelf shelf_{metro_.keyring()};
};

TEST_F(Shelves, TakesOnlyANewerItemAndUsesItUntilItExpires) {
  EXPECT_EQ(offer(metro_.venues(200)), kTaken);
  EXPECT_EQ(offer(metro_.venues(200)), kHeld);
  EXPECT_EQ(offer(metro_.venues(199)), kOlder);
  EXPECT_EQ(offer(metro_.venues(199, 1, 11)), kOlder);
  EXPECT_EQ(venue_in(1199), "200");
  EXPECT_EQ(venue_in(1200), "none");
  EXPECT_EQ(offer(metro_.venues(201, 1, 11)), kTaken);
  EXPECT_EQ(venue_in(1200), "201");
}

TEST_F(Shelves, AnOlderItemThatOutlivesANewerOneDoesNotComeBack) {
  EXPECT_EQ(offer(sign_item(Kind::kVenues, 200, 210, {}, metro_.signer())), kTaken);
  EXPECT_EQ(offer(metro_.venues(100)), kOlder);
  EXPECT_EQ(venue_in(300), "none");
}

TEST_F(Shelves, OpenAWarningOutlastsARestart) {
  offer(all_clear(20, 200));  // its first byte is zero, as a warning's is
  const Bytes kept = shelf_.lasting_items();
  restart();
  if (!kept.empty()) shelf_.offer_file(kept);
  testing::expect_failure("all_clears", [&] { EXPECT_EQ(shelf_.held().all_clears.size(), 1); });
}

TEST_F(Shelves, RemembersTheNewestOverARestartThatLosesTheItem) {
  offer(metro_.venues(200));
  offer(all_clear(20, 200));
  for (int restarts = 0; restarts < 2; ++restarts) {
    restart();
    EXPECT_EQ(offer(metro_.venues(199)), kOlder);
    EXPECT_EQ(offer(all_clear(20, 199)), kOlder);
  }
  EXPECT_EQ(offer(metro_.venues(200)), kTaken);
}

TEST_F(Shelves, GenuineHeadsKeepAnOlderItemOutAfterTheLogIsLost) {
  offer(metro_.venues(200));
  const Bytes heads = shelf_.lasting_heads();
  shelf_ = Shelf(metro_.keyring());
  shelf_.recall(split_items(testing::Operator(2).venues(300)).front().head.bytes());
  EXPECT_EQ(offer(metro_.venues(199)), kTaken);
  shelf_.recall(heads);
  EXPECT_EQ(venue_in(200), "none");
  EXPECT_EQ(offer(metro_.venues(199)), kOlder);
  EXPECT_EQ(offer(metro_.venues(200)), kTaken);
}

TEST_F(Shelves, LeavesTheStateOfADeviceWithoutBulletinsAsItWas) {
  for (const Bytes& state : {Bytes(), Bytes(3, 0xFF), Bytes(200, 1)}) {
    EXPECT_EQ(shelf_.restore(state).size(), state.size());
    Bytes kept = state;
    shelf_.append_to(kept);
    EXPECT_EQ(kept, state);
  }
}

TEST_F(Shelves, RefusesEveryChangedBitAndEveryCut) {
  const Bytes sound = metro_.venues(200);
  for (std::size_t bit = 0; bit < 8 * sound.size(); ++bit) {
    Bytes changed = sound;
    changed[bit / 8] ^= 1U << bit % 8;
    testing::refusal([&] { shelf_.offer_file(changed); });
    testing::refusal([&] { shelf_.offer_file(ByteView(sound).first(bit / 8)); });
    ASSERT_TRUE(shelf_.items().empty()) << bit;
  }
  EXPECT_EQ(offer(sound), kTaken);
}

TEST_F(Shelves, OnlyAKeyThatIsCertifiedForTheKindMaySignIt) {
  EXPECT_EQ(offer(testing::Operator(2).venues(200)), kForged);
  for (const DeviceId id : {2, 20}) {
    link::SigningKey key = metro_.signer(id);
    EXPECT_THAT(testing::refusal([&] { sign_item(Kind::kVenues, 1, 2, {}, key); }),
                HasSubstr("--role bulletin"));
    key.role = link::Role::kBulletin;
    EXPECT_EQ(offer(sign_item(Kind::kVenues, 1, 2, {}, key)), kUncertified);
    key.id = 10;
    EXPECT_EQ(offer(sign_item(Kind::kVenues, 1, 2, {}, key)), kForged);
  }
}

TEST_F(Shelves, RevokingAThiefsSignerEndsItsItemAndLetsEarlierTimesIn) {
  const Bytes thiefs = metro_.venues(4'000'000'000);
  offer(thiefs);
  metro_.revoke(10);
  shelf_.set_keyring(metro_.keyring());
  EXPECT_EQ(venue_in(200), "none");
  restart();
  EXPECT_EQ(offer(thiefs), kUncertified);
  EXPECT_EQ(offer(metro_.venues(200, 1, 11)), kTaken);
}

TEST_F(Shelves, RevokingOneSignerLetsNoReplacedItemOfAnotherBack) {
  for (const bool keeps_log : {true, false}) {
    shelf_ = Shelf(testing::Operator().keyring());
    for (const auto& [issued, signer] : {std::pair(200, 10), {300, 11}, {400, 11}})
      offer(testing::Operator().venues(issued, 1, signer));
    const Bytes heads = shelf_.lasting_heads();
    if (keeps_log) {
      metro_.revoke(11);
      restart();
    } else {
      shelf_ = Shelf(metro_.keyring());
      shelf_.recall(heads);
    }
    EXPECT_EQ(offer(metro_.venues(199)), kOlder);
    EXPECT_EQ(offer(metro_.venues(200)), kTaken);
  }
}

TEST_F(Shelves, MarksOfAnotherNetworkKeepNothingOut) {
  offer(metro_.venues(200));
  metro_ = testing::Operator(2);
  restart();
  EXPECT_EQ(offer(metro_.venues(199)), kTaken);
}

TEST_F(Shelves, ASpellWithoutKeysForgetsNothing) {
  offer(metro_.venues(200));
  shelf_.set_keyring({});
  shelf_.set_keyring(metro_.keyring());
  EXPECT_EQ(offer(metro_.venues(199)), kOlder);
}

TEST_F(Shelves, AnItemEndsWithTheKeysThatSignedIt) {
  offer(metro_.venues(200));
  metro_.membership.generations.push_back(
      {link::kLeastDrawnNumber, 300, metro_.membership.generations[0].issuer});
  const Bytes by_both = metro_.venues(201);
  EXPECT_EQ(Shelf(shelf_.keyring()).offer_file(by_both).at(0).verdict, kTaken);
  shelf_.set_keyring(metro_.keyring());
  EXPECT_EQ(venue_in(299 + link::kGraceS), "200");
  EXPECT_EQ(venue_in(300 + link::kGraceS), "none");

  Bytes spoilt = by_both;
  spoilt[split_items(by_both).front().head.bytes().size() - 10] ^= 1;
  EXPECT_EQ(offer(spoilt), kForged);
  EXPECT_EQ(offer(by_both), kTaken);
  EXPECT_EQ(venue_in(1200), "201");
}

TEST_F(Shelves, AKeyThatHasEndedReplacesNothing) {
  const testing::Operator leaked = metro_;
  metro_.membership.generations.push_back(
      {link::kLeastDrawnNumber, 300, metro_.membership.generations[0].issuer});
  shelf_.set_keyring(metro_.keyring());
  offer(metro_.venues(800));
  EXPECT_EQ(offer(leaked.venues(4'000'000'000)), kEnded);
  EXPECT_EQ(offer(sign_item(Kind::kAllClear, 5000, 5030, Bytes(60), leaked.signer(20))), kEnded);
  shelf_.set_present(1000, false);
  EXPECT_EQ(offer(leaked.venues(899)), kEnded);
  EXPECT_EQ(venue_in(1000), "800");
}

TEST_F(Shelves, NoDateKeepsOutWhatIsSignedLaterOrLetsAnOlderItemBack) {
  offer(metro_.venues(200));
  offer(metro_.venues(3800));
  offer(all_clear(20, 3800));
  restart();
  shelf_.set_present(300, true);
  EXPECT_EQ(offer(metro_.venues(199)), kOlder);
  EXPECT_EQ(offer(metro_.venues(290, 1, 11)), kTaken);
  EXPECT_EQ(offer(all_clear(20, 299)), kTaken);
  EXPECT_EQ(offer(metro_.venues(3800)), kAhead);
  EXPECT_EQ(venue_in(300), "290");
}

TEST_F(Shelves, AClockThatIsBehindLetsNoOlderItemBack) {
  offer(metro_.venues(900));
  shelf_.set_present(300, false);
  EXPECT_EQ(offer(metro_.venues(200)), kOlder);
  EXPECT_EQ(offer(metro_.venues(950)), kTaken);
}

TEST_F(Shelves, NothingThatLosesUnderAnUnsureTimeIsLost) {
  // An old download beside a clock that is behind, and one dated ahead beside a right clock.
  for (const auto& [clock, issued] : {std::pair(300, 200), {5100, 5800}}) {
    shelf_ = Shelf(metro_.keyring());
    offer(metro_.venues(5000));
    shelf_.set_present(clock, false);
    EXPECT_EQ(offer(metro_.venues(issued)), kTaken);
    const Bytes kept = shelf_.lasting_items();
    restart();
    shelf_.set_present(clock, false);
    offer(kept);
    shelf_.set_present(5100, true);
    EXPECT_EQ(offer(metro_.venues(4900)), kOlder);
    EXPECT_EQ(venue_in(5100), "5000");
    EXPECT_EQ(shelf_.lasting_items(), metro_.venues(5000));
  }
}

TEST_F(Shelves, AHostCanKeepANewItemOutOfUseUntilItIsDurable) {
  offer(metro_.venues(200));
  shelf_.set_present(300, true);
  shelf_.hold_back();
  offer(metro_.venues(201));
  EXPECT_EQ(shelf_.lasting_items(), metro_.venues(201));
  EXPECT_EQ(venue_in(300), "200");
  shelf_.use_latest();
  EXPECT_EQ(venue_in(300), "201");
}

TEST_F(Shelves, NoMemberCountsAsAnAnchor) {
  Venue venue{"Central", {47.6, -122.3, 20}, 100};
  for (const DeviceId id : {2, 30, 31, 32, 33})
    venue.anchors.anchors.push_back({id, gnss::to_ecef(venue.place)});
  offer(sign_item(Kind::kVenues, 200, 300, encode_venues({venue}), metro_.signer()));
  metro_.membership.members.insert(metro_.membership.members.end(), {30, 31, 32});
  metro_.membership.roles.insert({{31, link::Role::kAnchor}, {32, link::Role::kGuest}});
  link::Keyring keyring = metro_.keyring();
  keyring.back().revoked = std::make_shared<const std::vector<DeviceId>>(1, 33);
  shelf_.set_keyring(keyring);
  EXPECT_THAT(shelf_.held().venues_in(200)->front().anchors.anchors,
              ::testing::ElementsAre(::testing::Field(&Anchor::id, 31)));
}

TEST_F(Shelves, KeepsTheAllClearsOfTheFourLatestSigners) {
  for (DeviceId id = 20; id < 25; ++id) EXPECT_EQ(offer(all_clear(id, 100 + id)), kTaken);
  EXPECT_EQ(offer(all_clear(20, 120)), kOlder);
  EXPECT_EQ(offer(all_clear(21, 130)), kTaken);
  std::vector<std::uint32_t> issued;
  for (const auto& item : shelf_.held().all_clears) issued.push_back(item->label.issued);
  EXPECT_THAT(issued, ::testing::UnorderedElementsAre(122, 123, 124, 130));
  EXPECT_TRUE(shelf_.lasting_items().empty());
}

}  // namespace
}  // namespace canopy::bulletin
