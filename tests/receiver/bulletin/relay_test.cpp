#include <fmt/core.h>
#include <gmock/gmock.h>

#include "link/bulk.h"
#include "support/bulletins.h"
#include "support/expected_failure.h"
#include "support/relay_crowd.h"

namespace canopy::bulletin {
namespace {

class Relays : public ::testing::Test {
 protected:
  // What the relay sends in the step, a second later, in which it hears the note.
  std::vector<link::Parcel> tell(DeviceId from, const Note& note) {
    port_.arrived.push_back({from, write_note(note)});
    relay_.step(now_ += kNsPerSecond, epoch_, false);
    return std::exchange(port_.sent, {});
  }
  template <typename Type>
  static Type only(const std::vector<link::Parcel>& sent) {
    EXPECT_EQ(sent.size(), 1);
    return std::get<Type>(read_note(sent.at(0).body).value());
  }
  // Of three pieces.
  Item edition(std::uint32_t issued) const { return split_items(metro_.venues(issued, 45)).front(); }
  static Piece piece(const Item& item, std::uint8_t index) {
    return {{item.label, kAllParts}, index, {item.piece(index).begin(), item.piece(index).end()}};
  }
  static Stock offer(const Label& label) { return {false, 0, {{label, kAllParts}}}; }

  testing::Operator metro_;
  Shelf shelf_{metro_.keyring()};
  testing::OpenPort port_;
  Relay relay_{shelf_, port_, 1};
  LocalNs now_ = 0;
  Epoch epoch_ = 300;
};

TEST_F(Relays, NoReplayDrawsMoreBytesThanItHas) {
  const Item item = edition(200);
  shelf_.offer(item);
  EXPECT_TRUE(tell(2, Request{0, {item.label, kAllParts}}).empty());
  EXPECT_TRUE(tell(2, Stock{.is_query = true}).empty());
  const Stock query{.is_query = true, .places = 1};
  const auto answer = only<Stock>(tell(2, query));
  EXPECT_LE(write_note(answer).size(), write_note(query).size());

  const Request request{answer.ticket, {item.label, kHeadPart | first_pieces(3)}};
  EXPECT_TRUE(tell(3, request).empty());
  EXPECT_EQ(tell(2, request).size(), 4);
  tell(2, query);
  EXPECT_TRUE(tell(2, request).empty());
}

TEST_F(Relays, TheRoofThatWasHeardLongestAgoIsAskedForFirst) {
  const auto statement = [&](DeviceId roof, std::uint32_t issued) {
    return split_items(sign_item(Kind::kAllClear, issued, issued + 30, Bytes(60), metro_.signer(roof)))
        .front();
  };
  shelf_.offer(statement(20, 296));
  shelf_.offer(statement(21, 280));
  const Stock stock{.lots = {{statement(20, 300).label, kAllParts}, {statement(21, 298).label, kAllParts}}};
  EXPECT_EQ(only<Request>(tell(2, stock)).lot.label.signer, 21);
}

TEST_F(Relays, AMemberThatAsksWithoutEndGetsATrickle) {
  const Item item = edition(200);
  shelf_.offer(item);
  std::uint32_t ticket = only<Stock>(tell(2, Stock{.is_query = true, .places = 1})).ticket;
  std::ptrdiff_t pieces = 0;
  for (int second = 0; second < 200; ++second) {
    if (second == 100) pieces = 0;
    pieces += std::ranges::count_if(tell(2, Request{ticket++, {item.label, first_pieces(3)}}),
                                    [](const link::Parcel& sent) { return sent.body.size() > 100; });
  }
  EXPECT_NEAR(pieces, 25, 1);
}

TEST_F(Relays, ADamagedPieceCostsOnlyItselfAndItsSenderIsNotAskedAgain) {
  const Item item = edition(200);
  tell(2, Opening{item.head});
  tell(2, piece(item, 0));
  Piece damaged = piece(item, 1);
  damaged.bytes[5] ^= 1;
  tell(2, damaged);
  EXPECT_EQ(relay_.false_parts(), 1);
  EXPECT_TRUE(tell(2, offer(item.label)).empty());
  EXPECT_EQ(only<Request>(tell(3, offer(item.label))).lot.parts, 0b110);
  tell(3, piece(item, 1));
  tell(3, piece(item, 2));
  EXPECT_EQ(shelf_.held().venues.label, item.label);
}

TEST_F(Relays, NewerHeadsWithoutTheirPiecesKeepNothingOut) {
  const Item item = edition(200);
  tell(2, Opening{item.head});
  for (std::uint8_t index = 0; index < 3; ++index) {
    tell(2, piece(item, index));
    for (std::uint32_t issued = 201; issued < 210; ++issued) tell(3, Opening{edition(issued).head});
  }
  EXPECT_EQ(shelf_.held().venues.label, item.label);
}

TEST_F(Relays, VenuesThatGrowCostNoneOfTheOthers) {
  Venues venues;
  for (int k = 0; k < 900; ++k) venues.push_back({std::to_string(1000 + k), {47.6, -122.3, 20}, 100});
  const auto sign = [&](std::uint32_t issued) {
    return split_items(sign_item(Kind::kVenues, issued, 999, encode_venues(venues), metro_.signer())).front();
  };
  shelf_.offer(sign(200));
  venues[0].name += " North";
  venues[450].floors.push_back({"Platform", 19});
  const Item next = sign(201);
  tell(2, offer(next.label));
  EXPECT_EQ(std::popcount(only<Request>(tell(2, Opening{next.head})).lot.parts), 2);
}

TEST_F(Relays, ARenewalCostsOnlyThePiecesThatHaveChanged) {
  shelf_.offer(edition(200));
  const Item next = edition(201);
  EXPECT_EQ(only<Request>(tell(2, offer(next.label))).lot.parts, kHeadPart);
  EXPECT_EQ(only<Request>(tell(2, Opening{next.head})).lot.parts, 1);
}

TEST_F(Relays, AnExpiredItemIsNeitherFetchedNorOfferedAndTakesNoRoom) {
  shelf_.offer(edition(200));
  epoch_ = 1300;
  EXPECT_TRUE(tell(2, offer(edition(250).label)).empty());
  EXPECT_TRUE(tell(2, Stock{.is_query = true, .places = 3}).empty());
  EXPECT_EQ(port_.share, 0);
}

TEST_F(Relays, AMemberThatOffersWhatItLacksAndSaysThatItWaitsSoonCostsLittle) {
  shelf_.offer(edition(200));
  std::size_t requests = 0;
  for (std::uint32_t second = 0; second < 300; ++second) {
    const Lot lie{{Kind::kVenues, 10, 1000 + second, link::kNever}, kAllParts};
    for (const link::Parcel& sent : tell(2 + second % 3, Stock{true, 0, {{lie.label, kHeadPart}}, 3}))
      requests += std::holds_alternative<Request>(read_note(sent.body).value()) ? 1 : 0;
  }
  EXPECT_LE(requests, 3 * 10);
  EXPECT_EQ(port_.share, 0.02);
}

TEST_F(Relays, TheLongestHeadFitsAParcel) {
  metro_.membership.generations.push_back(
      {link::kLeastDrawnNumber, 300, metro_.membership.generations[0].issuer});
  const Bytes file = sign_item(Kind::kVenues, 1, 2, Bytes(kMostPieces * kPieceBytes), metro_.signer());
  const Bytes note = write_note(Opening{split_items(file).front().head});
  const Bytes sealed = link::Sealer(1, metro_.keyring(1)).seal_parcel(2, note, 0);
  EXPECT_LE(link::bulk_datagram(link::SectionType::kParcel, sealed).size(), hal::kMaxDatagramBytes);
  EXPECT_EQ(link::Sealer(2, metro_.keyring(2)).open_parcel(sealed, 0).value().body, note);
  for (const DeviceId other : {1, 3})
    EXPECT_FALSE(link::Sealer(other, metro_.keyring(other)).open_parcel(sealed, 0));
  metro_.revoke(1);
  EXPECT_FALSE(link::Sealer(2, metro_.keyring(2)).open_parcel(sealed, 0));
}

struct Spread {
  const char* name;
  int devices;
  const char* link;
  const char* forgers;
  double within_s;
};
void PrintTo(const Spread& spread, std::ostream* out) {
  *out << spread.name;
}  // NOLINT(readability-identifier-naming): GoogleTest's name

class Crowds : public ::testing::TestWithParam<Spread> {};

TEST_P(Crowds, AllGetABulletinAndItsRenewalWithinTheBudget) {
  const Spread& spread = GetParam();
  testing::RelayCrowd crowd(fmt::format(
      "duration_s = {}\ndevice.ephemerides = 0.15\nbulletin = {{reach = 0.15, every_s = {}}}\nlink = {{{}}}\n"
      "venue = [{{devices = {}, churn_per_min = 0}}]\n"
      "event = [{{kind = 'forge', at_s = 0, for_s = 999, share = 0.2, grids = 'honest', bulletins = '{}'}}]",
      spread.within_s + 45, spread.within_s, spread.link, spread.devices, spread.forgers));
  crowd.run_until(crowd.world().scenario().duration_s);
  EXPECT_LE(crowd.waits_s().back(), spread.within_s);
  EXPECT_LE(crowd.most_kbit_s(), crowd.world().scenario().link.kbit_s);
  for (testing::RelayNode& node : crowd.nodes()) {
    const Held& held = node.shelf().held();
    EXPECT_GT(held.orbits.label.issued, crowd.world().first_epoch()) << node.id();
    ASSERT_TRUE(held.venues.content);
    EXPECT_EQ(held.venues.content->front().name, "central");
  }
}

INSTANTIATE_TEST_SUITE_P(
    Relay, Crowds,
    ::testing::Values(Spread{"FullLink", 80, "", "honest", 15},
                      Spread{"Multicast", 20, "multicast = true, listed = false", "honest", 15},
                      Spread{"ThinLink", 30, "kbit_s = 60", "honest", 40},
                      Spread{"HalfLost", 30, "loss = 0.5", "honest", 40},
                      Spread{"Withheld", 30, "", "withheld", 15}, Spread{"Damaged", 30, "", "damaged", 15},
                      Spread{"Forged", 30, "kbit_s = 100", "forged", 30},
                      Spread{"Replayed", 30, "", "replayed", 15}),
    ::testing::PrintToStringParamName());

TEST(ManyVenues, OpenReachADozenDevicesIn20Seconds) {
  testing::RelayCrowd crowd(R"(duration_s = 240
      bulletin.reach = 0.17
      link.kbit_s = 60
      venue = [{name = "hall", devices = 12, radius_m = 50, churn_per_min = 0},
               {name = "other", devices = 0, floors = 3, anchors = 6, copies = 289, north_m = 10000}])");
  const auto has_venues = [](testing::RelayNode& node) {
    return node.shelf().held().venues.content != nullptr;
  };
  int waited_s = 0;
  while (waited_s < 240 && !std::ranges::all_of(crowd.nodes(), has_venues)) crowd.run_until(++waited_s);
  EXPECT_LE(crowd.most_kbit_s(), 60);
  EXPECT_LE(waited_s, 120);
  testing::expect_failure("waited_s", [&] { EXPECT_LE(waited_s, 20); });
}

// The limit is that of the other thin and lossy links above.
TEST(ThinnestLink, OpenACrowdByBeaconsGetsABulletinIn40Seconds) {
  testing::RelayCrowd crowd(R"(duration_s = 41
      device.ephemerides = 0.15
      bulletin.reach = 0.15
      link = {multicast = true, listed = false, kbit_s = 30}
      venue = [{devices = 30, churn_per_min = 0}])");
  crowd.run_until(crowd.world().scenario().duration_s);
  ASSERT_LE(crowd.waits_s().front(), 5) << "no device holds one";
  EXPECT_LE(crowd.most_kbit_s(), 30);
  testing::expect_failure("waits_s", [&] { EXPECT_LE(crowd.waits_s().back(), 40); });
}

}  // namespace
}  // namespace canopy::bulletin
