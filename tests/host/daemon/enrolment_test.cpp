// The commands that enrol riders, and daemons that use what they write.
#include <deque>
#include <set>

#include "kill.h"
#include "riders_fixture.h"
#include "standalone/assistant.h"

namespace canopy::daemon {
namespace {

using ::testing::HasSubstr;
using ::testing::StartsWith;
using ::testing::ThrowsMessage;

class Enrolment : public Keys {
 protected:
  static constexpr std::uint32_t kNow = 1'400'000'000;
  static constexpr DeviceId kEnroller = 9000;

  void delegate(DeviceId enroller = kEnroller, link::IdRange receivers = {1000, 1999}) const {
    KeyFolder(folder_, KeyFolder::Open::kOrCreate, kNow)
        .delegate({enroller, receivers, {2000, 2099}, 30}, 90, service_);
  }
  Phone& rider(const std::string& name, std::uint32_t second = kNow,
               link::Role role = link::Role::kReceiver) {
    Phone& phone = phones_.emplace_back(Phone{dir_ / name});
    phone.enrol(service_, second, role);
    return phone;
  }
  Phone& listed(DeviceId id) {
    Phone& device = phones_.emplace_back(Phone{dir_ / std::to_string(id), id});
    hand_out(folder_, id, device.folder);
    device.restart();
    return device;
  }
  void revoke(DeviceId id, std::optional<std::uint32_t> from = {}, std::uint32_t now = kNow) const {
    at(now).revoke({&id, 1}, from);
    for (const char* name : {"members", "ledger"}) copy_over(folder_ / name, service_ / name);
  }
  testing::Outcome piped(const std::string& input, const Words& words) const {
    return testing::run_program(
        Words{"sh", "-c", R"(exec "$@" < "$0")", dir_.write("input", input), kCanopy, "keys"} + words);
  }
  static auto refuses(const std::string& cause) { return ThrowsMessage<InputError>(HasSubstr(cause)); }

  const fs::path service_ = dir_ / "service";
  std::deque<Phone> phones_;
};

TEST_F(Enrolment, ADeviceThatHasBeenOfflineHearsANewRiderAndNoFileOfItsChanges) {
  keys("certify", {"1"});
  delegate();
  const Phone& station = listed(1);
  const Phone& early = rider("early");
  const auto before = folder_content();
  const std::uint32_t later = kNow + 20 * link::kDayS;
  const Phone& late = rider("late", later);
  for (const Phone* offline : {&station, &early}) {
    EXPECT_TRUE(offline->hears(late, later));
    EXPECT_TRUE(late.hears(*offline, later));
    EXPECT_FALSE(offline->watcher->is_list_old());
    EXPECT_EQ(offline->noted, "");
  }
  EXPECT_EQ(folder_content(), before);
  const std::string secret = to_hex(late.keyring().at(0).device_secret);
  for (const fs::path& file : fs::directory_iterator(service_))
    EXPECT_EQ(testing::read_text(file).find(secret), std::string::npos) << file;
}

TEST_F(Enrolment, AnAccountHoldsOnlySoManyIdsAndARevokedOneCountsForGood) {
  delegate();
  const auto enrol = [&](const char* phone, std::uint32_t second) {
    Enroller enroller(service_, 2, second);
    const DeviceId id =
        enroller.enrol("ann", link::Role::kReceiver, enrolment_request(dir_ / phone / "key")).id;
    enroller.commit();
    return id;
  };
  const DeviceId first = enrol("a", kNow);
  const DeviceId second = enrol("b", kNow);
  EXPECT_NE(first, second);
  EXPECT_THAT([&] { enrol("c", kNow); }, refuses("has 2 ids"));
  EXPECT_EQ(enrol("a", kNow), first);
  revoke(first);
  EXPECT_THAT([&] { enrol("a", kNow); }, refuses("is revoked"));
  EXPECT_THAT([&] { enrol("c", kNow + 30 * link::kDayS); }, refuses("has 2 ids"));
  EXPECT_NE(enrol("c", kNow + 31 * link::kDayS), second);
  EXPECT_THAT([&] { enrol("b", kNow + 31 * link::kDayS); }, refuses("has 2 ids"));
}

TEST_F(Enrolment, AKeyGrantsEachOfItsIdsOnceInNoOrderAndOnlyInItsDays) {
  delegate(kEnroller, {1000, 1019});
  const std::string request = enrolment_request(dir_ / "phone/key");
  Ids ids;
  for (int k = 0; k < 20; ++k) {
    Enroller enroller(service_, 1, kNow);
    ids.push_back(enroller.enrol(std::to_string(k), link::Role::kReceiver, request).id);
    enroller.commit();
    // As a kill leaves it.
    std::ofstream(service_ / "granted", std::ios::app) << "torn";
  }
  EXPECT_FALSE(std::ranges::is_sorted(ids));
  std::ranges::sort(ids);
  EXPECT_EQ(ids_text(ids), "1000-1019");
  EXPECT_THAT([&] { rider("more"); }, refuses("no id left"));
  EXPECT_THAT([&] { rider("more", kNow + 90 * link::kDayS, link::Role::kGuest); }, refuses("ended at"));
  const Phone& guest = rider("more", kNow, link::Role::kGuest);
  EXPECT_EQ(link::role_of(guest.keyring().at(0), guest.id), link::Role::kGuest);
}

TEST_F(Enrolment, NoServiceStartsItsGrantsAfreshOrTakesADevicesFolder) {
  delegate();
  const Phone& phone = rider("phone");
  const std::string key = testing::read_text(phone.key());
  EXPECT_THAT(
      [&] {
        at(kNow).delegate({9001, {5000, 5999}, {}, 30}, 90, phone.folder);
      },
      refuses("of its own"));
  EXPECT_EQ(testing::read_text(phone.key()), key);
  for (const DeviceId enroller : {kEnroller, kEnroller + 1}) {
    fs::remove_all(service_);
    delegate(enroller);
    EXPECT_THAT([&] { rider("more"); }, refuses("delegate other ids"));
  }
}

TEST_F(Enrolment, AServiceThatIsBehindLeavesARiderItsLedger) {
  delegate();
  Phone& phone = rider("phone");
  const std::string old = testing::read_text(service_ / "ledger");
  revoke(2000);
  phone.enrol(service_, kNow);
  dir_.write(service_ / "ledger", old);
  phone.enrol(service_, kNow);
  EXPECT_EQ(read_ledger(phone.folder / "ledger").ledger->revoked(), Ids{2000});
}

TEST_F(Enrolment, AFixShowsARiderThatItsCardHasEnded) {
  delegate();
  Phone& phone = rider("phone");
  phone.watcher->note_fix(kNow + 30 * link::kDayS);
  EXPECT_FALSE(phone.watcher->is_list_old());
  phone.watcher->note_fix(kNow + 31 * link::kDayS);
  phone.reread();
  EXPECT_TRUE(phone.watcher->is_list_old());
  EXPECT_THAT(phone.noted, HasSubstr("needs to enrol again"));
}

TEST_F(Enrolment, AStolenKeyIsRevokedFromItsDayAndItsRidersKeepTheirIds) {
  keys("certify", {"1"});
  delegate();
  Phone& station = listed(1);
  const Phone& before = rider("before");
  const std::uint32_t theft = kNow + 5 * link::kDayS;
  Phone& sound = rider("sound", theft);
  copy_over(service_, dir_ / "thief");
  Phone forged{dir_ / "forged"};
  forged.enrol(dir_ / "thief", kNow);
  ASSERT_TRUE(station.hears(forged, theft));

  EXPECT_THAT([&] { revoke(kEnroller, theft + 1, theft); }, refuses("future"));
  revoke(kEnroller, theft, theft);
  EXPECT_THAT([&] { rider("more", theft); }, refuses("is revoked"));
  at(theft).delegate({kEnroller + 1, {1000, 1999}, {}, 30}, 90, service_);
  hand_out(folder_, 1, station.folder);
  station.reread();
  EXPECT_FALSE(station.hears(forged, theft));
  EXPECT_FALSE(forged.hears(station, theft, false));
  EXPECT_TRUE(station.hears(before, theft));
  EXPECT_FALSE(station.hears(sound, theft));
  sound.hear(station.ledger());
  sound.reread();
  EXPECT_THAT(sound.noted, HasSubstr("until it enrols again"));
  const DeviceId id = sound.id;
  sound.enrol(service_, theft);
  EXPECT_EQ(sound.id, id);
  EXPECT_TRUE(station.hears(sound, theft, false));
}

TEST_F(Enrolment, ARevocationFromAPeerOutlastsAnOldFileAndTheLossOfEitherCopy) {
  delegate();
  Phone& phone = rider("phone");
  const Phone& revoked = rider("revoked");
  const std::string old = testing::read_text(phone.ledger_copies()[0]);
  revoke(revoked.id);
  phone.hear(rider("news").ledger());
  for (const fs::path& copy : phone.ledger_copies()) {
    for (const std::string& content : {old, std::string(), old.substr(0, 100)}) {
      phone.watcher.reset();
      dir_.write(copy, content);
      phone.restart();
      EXPECT_FALSE(phone.hears(revoked, kNow));
      EXPECT_FALSE(revoked.hears(phone, kNow, false));
      EXPECT_TRUE(phone.hears(phone, kNow, false));
    }
  }
  phone.watcher.reset();
  for (const fs::path& copy : phone.ledger_copies()) dir_.write(copy, "damaged");
  phone.restart();
  EXPECT_TRUE(phone.keyring().empty());
  EXPECT_THAT(phone.noted, HasSubstr("not a whole ledger"));
}

TEST_F(Enrolment, TheRecordHoldsARevocationWhileNoCopyOfTheLedgerCanBeWritten) {
  delegate();
  Phone& phone = rider("phone");
  const Phone& revoked = rider("revoked");
  revoke(revoked.id);
  for (const fs::path& copy : phone.ledger_copies())
    fs::create_directory(fmt::format("{}.canopy-draft{}", copy.string(), phone.id));
  phone.hear(rider("news").ledger());
  phone.restart();
  EXPECT_FALSE(phone.hears(revoked, kNow));
  EXPECT_FALSE(revoked.hears(phone, kNow, false));
}

TEST_F(Enrolment, ARestoredOperatorIsToldToReconcileAndForgetsNothing) {
  delegate();
  Phone& phone = rider("phone");
  const Phone& first = rider("first");
  const Phone& second = rider("second");
  const std::string backup = testing::read_text(folder_ / "ledger");
  revoke(first.id);
  phone.enrol(service_, kNow);
  dir_.write(folder_ / "ledger", backup);
  revoke(second.id);
  phone.enrol(service_, kNow);
  EXPECT_THAT(phone.noted, HasSubstr("canopy keys reconcile"));
  for (const Phone* revoked : {&first, &second}) {
    EXPECT_FALSE(phone.hears(*revoked, kNow));
    EXPECT_FALSE(revoked->hears(phone, kNow, false));
  }
  fs::remove(folder_ / "ledger");
  EXPECT_THAT([&] { at(kNow).roll(kNow + 5, false); }, refuses("ledger is missing"));
  at(kNow).reconcile(std::array{service_ / "ledger", phone.ledger_copies()[0]}, std::nullopt);
  hand_out(folder_, kEnroller, service_);
  phone.enrol(service_, kNow);
  EXPECT_FALSE(phone.watcher->is_list_old()) << phone.noted;
  EXPECT_EQ(phone.ledger().ledger->revoked().size(), 2U);
  EXPECT_TRUE(phone.hears(phone, kNow, false));
}

TEST_F(Enrolment, ANewOperatorsKeyEndsTheEnrolmentKeysOfItsThief) {
  delegate();
  Phone& phone = rider("phone");
  copy_over(folder_, dir_ / "stolen");
  KeyFolder(dir_ / "stolen", KeyFolder::Open::kExisting, kNow)
      .delegate({6666, {5000, 5999}, {}, 30}, 90, dir_ / "thief");
  Phone forged{dir_ / "forged"};
  forged.enrol(dir_ / "thief", kNow);
  phone.hear(forged.ledger());
  ASSERT_TRUE(phone.hears(forged, kNow));
  at(kNow).roll(kNow + 100, true);
  at(kNow).reconcile(std::array{phone.ledger_copies()[0]}, std::nullopt);
  copy_over(folder_ / "members", service_ / "members");
  copy_over(folder_ / "ledger", service_ / "ledger");
  EXPECT_THAT([&] { phone.ask(service_, kNow); }, refuses("devices/9000.key"));
  hand_out(folder_, kEnroller, service_);
  phone.enrol(service_, kNow);
  phone.hear(forged.ledger());
  EXPECT_FALSE(phone.hears(forged, kNow));
  EXPECT_TRUE(phone.hears(rider("after", kNow + 1000), kNow + 1000, false));
}

TEST_F(Enrolment, EachCommandCanBeKilledAtEachWriteAndRunAgain) {
  keys("certify", {"1-2"});
  Phone phone{dir_ / "all/phone"};
  const fs::path operators = dir_ / "all/operator";
  const fs::path service = dir_ / "all/service";
  fs::create_directory(dir_ / "all");
  copy_over(folder_, operators);
  const auto folder = [&] { return KeyFolder(operators, KeyFolder::Open::kExisting, kNow + link::kDayS); };
  const std::vector<std::function<void()>> works{
      [&] {
        folder().delegate({kEnroller, {1000, 1999}, {}, 30}, 90, service);
      },
      [&] { phone.id = accept_enrolment(phone.key(), phone.ask(service, kNow + 2 * link::kDayS)).id; },
      [&] {
        folder().revoke(Ids{2, phone.id == 1000 ? 1001U : 1000U});
      },
      [&] { folder().roll(kNow + 2 * link::kDayS, true); },
      [&] { hand_out(operators, kEnroller, service); },
      [&] { phone.enrol(service, kNow + 3 * link::kDayS); }};
  int kills = 0;
  for (std::size_t k = 0; k < works.size(); ++k) {
    fs::remove_all(dir_ / "saved");
    copy_over(dir_ / "all", dir_ / "saved");
    const auto put_back = [&] {
      phone.watcher.reset();
      fs::remove_all(dir_ / "all");
      copy_over(dir_ / "saved", dir_ / "all");
    };
    const DeviceId id = phone.id;
    for (int step = 1; is_killed_at(step, works[k]); ++step, ++kills) {
      SCOPED_TRACE(fmt::format("work {}, step {}", k, step));
      for (const auto& work : std::span(works).subspan(k)) work();
      EXPECT_FALSE(phone.watcher->is_list_old()) << phone.noted;
      EXPECT_EQ(phone.ledger().ledger->revoked().size(), 2U);
      EXPECT_TRUE(phone.hears(phone, kNow + 3 * link::kDayS, false));
      EXPECT_EQ(Grants(service / "granted").all().size(), 1U);
      put_back();
      phone.id = id;
    }
    put_back();
    works[k]();
  }
  EXPECT_GT(kills, 50);
}

TEST_F(Enrolment, ANetworkOfAnyEarlierReleaseTakesRidersAndKeepsItsRevocations) {
  const fs::path stored = fs::path(CANOPY_SOURCE_DIR) / "tests/host/daemon/earlier_keys";
  for (const std::string name : {"0.2.0/latest-", "format-1/latest-", "format-2/", "0.3.0/"}) {
    SCOPED_TRACE(name);
    phones_.clear();
    for (const char* folder : {"operator", "service", "device", "phone"}) fs::remove_all(dir_ / folder);
    copy_over(stored / (name + "folder"), folder_);
    Phone device{dir_ / "device", 1};
    copy_over(stored / (name + "device"), device.folder);
    fs::rename(device.folder / "data", device.data());
    fs::rename(device.folder / "network.key", device.key());
    const Ids revoked = read_member_list(members_).membership().revoked;
    const auto now = static_cast<std::uint32_t>(gnss::parse_utc("2090-01-01T00:00:00Z").seconds);
    at(now).delegate({kEnroller, {1000, 1999}, {}, 30}, 90, service_);
    // Its key file stays.
    for (const char* file : {"members", "ledger"}) copy_over(folder_ / file, device.folder / file);
    device.restart();
    const Phone& phone = rider("phone", now);
    EXPECT_FALSE(device.watcher->is_list_old()) << device.noted;
    EXPECT_TRUE(device.hears(phone, now));
    EXPECT_TRUE(phone.hears(device, now, false));
    EXPECT_EQ(phone.ledger().ledger->revoked(), revoked);
  }
}

TEST_F(Enrolment, TheOperatorsBadInputNamesItsCauseAndChangesNothing) {
  keys("certify", {"1-3"});
  ASSERT_EQ(keys("delegate", {"9000", service_, "--receivers", "1000-1999"}).status, 0);
  const auto before = folder_content();
  const std::vector<std::pair<Words, std::string>> cases{
      {{"delegate", "9001", service_}, "--receivers or --guests"},
      {{"delegate", "9001", service_, "--receivers", "3-9"}, "id 3 is in the member list"},
      {{"delegate", "9001", service_, "--guests", "1999-2500"}, "a role never changes"},
      {{"delegate", "9001", service_, "--guests", "9001-9500"}, "must all differ"},
      {{"delegate", "9001", service_, "--guests", "100000-99999999"}, "at most"},
      {{"delegate", "9001", service_, "--guests", "5000-5001", "--days", "400"}, "366 days"},
      {{"delegate", "9001", folder_, "--guests", "5000-5001"}, "a folder of its own"},
      {{"delegate", "9000", service_, "--receivers", "1000-2999"}, "Use a new id"},
      {{"delegate", "2", service_, "--receivers", "1000-1999"}, "a role never changes"},
      {{"certify", "1500"}, "an enrolment key may grant"},
      {{"revoke", "2000"}, "never certified"},
      {{"revoke", "1500", "--from", "2020-01-01T00:00:00Z"}, "only for an enrolment key"}};
  for (const auto& [words, cause] : cases) {
    const testing::Outcome outcome = keys(words[0].c_str(), {words.begin() + 1, words.end()});
    EXPECT_EQ(outcome.status, 2) << cause;
    EXPECT_THAT(outcome.err, HasSubstr(cause));
  }
  EXPECT_EQ(folder_content(), before);
  EXPECT_THAT(keys("show").out, HasSubstr("receivers 1000-1999, guests none, cards of 30 days"));
}

TEST_F(Enrolment, TheServiceAnswersEveryLineAndARiderTakesOnlyItsOwnWholeAnswer) {
  keys("delegate", {"9000", service_, "--receivers", "1000-1999"});
  const fs::path key = dir_ / "phone/key";
  const std::string request = testing::run_canopy({"keys", "request", key}).out;
  std::string damaged = request;
  damaged[20] ^= 1;
  std::istringstream lines(piped("\nann anchor " + request + "ann receiver " + damaged +
                                     std::string(100'000, 'x') + "\nann guest " + request + "ann receiver " +
                                     request,
                                 {"enrol", service_})
                               .out);
  std::string line;
  for (const char* cause : {"three words", "three words", "not a whole request", "at most", "no id left"}) {
    std::getline(lines, line);
    EXPECT_THAT(line, ::testing::AllOf(StartsWith("refused "), HasSubstr(cause)));
  }
  std::string id;
  std::string answer;
  lines >> line >> id >> answer;
  ASSERT_EQ(line, "ok");
  const std::string waiting = testing::read_text(key);
  EXPECT_THAT([&] { read_key_file(key); }, refuses("not enrolled yet"));
  for (std::size_t at = 0; at < answer.size() - 1; at += 37) {
    std::string changed = answer;
    changed[at] = changed[at] == 'A' ? 'B' : 'A';
    EXPECT_THROW(accept_enrolment(key, changed), InputError) << at;
    EXPECT_THROW(accept_enrolment(key, answer.substr(0, at)), InputError) << at;
  }
  EXPECT_EQ(testing::read_text(key), waiting);
  enrolment_request(dir_ / "other/key");
  EXPECT_THAT(piped(answer, {"accept", dir_ / "other/key"}).err, HasSubstr("another device's"));
  EXPECT_THAT([&] { enrolment_request(service_ / "key"); }, refuses("Name a new file"));
  EXPECT_THAT(piped(answer + "\n", {"accept", key}).out, StartsWith(id + " receiver "));
  // A renewal brings only what is new.
  const std::string again = "ann receiver " + testing::run_canopy({"keys", "request", key}).out;
  EXPECT_LT(piped(again, {"enrol", service_}).out.size(), 1000U);
}

TEST_F(Enrolment, DaemonsPoolWithRidersAndPassARevocationOn) {
  generate(3, 60);
  keys("certify", {"1"});
  // With one id for each service, the riders get those of the recordings.
  for (const std::string id : {"2", "3"})
    ASSERT_EQ(keys("delegate", {"900" + id, dir_ / ("service" + id), "--receivers", id}).status, 0);
  hand_out(folder_, 1, dir_ / "keys1");
  for (const std::string id : {"2", "3"}) {
    hand_out(folder_, std::stoul("900" + id), dir_ / ("service" + id));
    const fs::path key = dir_ / ("keys" + id) / "key";
    std::istringstream line(
        piped("ann receiver " + enrolment_request(key), {"enrol", dir_ / ("service" + id)}).out);
    std::string answer;
    line >> answer >> answer >> answer;
    ASSERT_EQ(piped(answer, {"accept", key}).status, 0);
  }
  Words shared{"--start-at", std::to_string(standalone::wall_clock_unix_s() + 1), "--peers"};
  for (int id = 1; id <= 3; ++id) shared.push_back(fmt::format("{}={}", id, own_address(4700 + id)));
  std::deque<Running> daemons;
  for (int id = 1; id <= 3; ++id) {
    daemons.emplace_back(playing(id) + Words{"--key", dir_ / fmt::format("keys{}/key", id)} + shared);
  }
  const auto accepted = [&](int id) { return status(id).value("accepted_total", 0); };
  const auto takes_more = [&](int id) {
    const int from = accepted(id);
    return eventually([&] { return accepted(id) >= from + 3; }, 25);
  };
  for (int id = 1; id <= 3; ++id) ASSERT_TRUE(takes_more(id)) << status(id);

  ASSERT_EQ(keys("revoke", {"3"}).status, 0);
  copy_over(folder_ / "ledger", dir_ / "keys1/ledger");
  ASSERT_TRUE(
      eventually([&] { return read_ledger(file(2, ".data/members.ledger")).ledger->revoked() == Ids{3}; }));
  ASSERT_TRUE(takes_more(1));
  const int last = accepted(3);
  for (int id = 1; id <= 2; ++id) {
    EXPECT_TRUE(takes_more(id)) << status(id);
    EXPECT_THAT(status(id)["problems"].dump(), ::testing::Not(HasSubstr("members_old")));
  }
  EXPECT_EQ(accepted(3), last);
}

}  // namespace
}  // namespace canopy::daemon
