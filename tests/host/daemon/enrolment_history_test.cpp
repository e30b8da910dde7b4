// A seeded simulation of an operator, its service, a thief of the enrolment key, three riders and a listed
// device. It drives the real commands and watchers through revocations, rolls, restores, wrong clocks,
// damaged files and kills. --gtest_random_seed=N runs other histories.
#include <random>
#include <set>

#include "daemon/keys/record_text.h"
#include "kill.h"
#include "riders_fixture.h"

namespace canopy::daemon {
namespace {

using Reached = std::map<std::string, int>;

constexpr link::IdRange kRiders{100'000, 1'099'999};
constexpr DeviceId kListed = 8;

struct Watched : Phone {
  // What it has read under the operator's key that it obeyed then.
  std::set<DeviceId> revoked{};
  link::Cuts cuts{};
  std::vector<std::string> old_ledgers{};
};

// One that will be revoked, or a thief's. It obeys nothing, and keeps every key that it can get.
struct Suspect {
  DeviceId id = 0;
  link::Keyring keyring;
  DeviceId enroller = 0;
  link::Day day = 0;
  std::set<link::Secret> ledger_keys{};
};

class EnrolmentHistory {
 public:
  EnrolmentHistory(std::uint64_t seed, Reached& reached)
      : random_(seed), has_wrong_clocks_(seed % 2 == 1), has_restores_(seed % 4 != 0), reached_(reached) {
    KeyFolder(folder_, KeyFolder::Open::kOrCreate, now_).certify(ids_in({{1, kListed}}));
    delegate();
    for (std::size_t k = 0; k < devices_.size(); ++k) devices_[k].folder = dir_ / fmt::format("device-{}", k);
    devices_[0].id = 1;
    for (Watched& device : devices_) go_online(device);
  }

  const std::string& story() const { return story_; }

  void step() {
    now_ += pick<std::uint32_t>({1, 1, 700, 700, 90'000});
    Watched& device = devices_[random_() % devices_.size()];
    const auto draw = random_() % 16;
    if (draw < 2) {
      add_suspect(service_, service_clock());
    } else if (draw < 6) {
      command();
      if (!chance(3)) hand_out(folder_, enroller_, service_);
    } else if (draw < 8) {
      go_online(device);
    } else if (draw < 11) {
      meet(devices_[random_() % devices_.size()], device);
    } else if (draw < 13) {
      damage(device);
    } else if (draw < 14) {
      theft_day_ ? end_theft() : steal();
    } else if (has_restores_) {
      draw < 15 ? restore() : recover();
    }
    for (Watched& each : devices_) check(each);
  }

  // The manual's steps bring all devices together, whatever has happened.
  void recover() {
    story_ += "recovery\n";
    std::vector<fs::path> files{service_ / "members", service_ / "ledger"};
    for (Watched& device : devices_) {
      device.restart();
      files.push_back(device.data() / "members.revision");
      files.push_back(device.ledger_copies()[random_() % 2]);
    }
    std::ranges::shuffle(files, random_);
    run([&] { KeyFolder(folder_, KeyFolder::Open::kToReconcile, now_).reconcile(files, now_ + 5, true); });
    is_in_order_ = true;
    if (theft_day_) end_theft();
    operate([&](KeyFolder& folder) { folder.certify(std::array<DeviceId, 1>{1}); });
    delegate();
    now_ += link::kDayS + 700;
    for (Watched& device : devices_) go_online(device);
    for (const Watched& device : devices_) {
      ASSERT_FALSE(device.watcher->is_list_old()) << device.noted;
      for (const Watched& other : devices_) {
        EXPECT_TRUE(device.hears(other, now_)) << device.id << " " << other.id;
        EXPECT_TRUE(device.hears(other, now_, false)) << device.id << " " << other.id;
      }
    }
  }

 private:
  template <typename T>
  T pick(const std::vector<T>& options) {
    return options[random_() % options.size()];
  }
  bool chance(int one_in) { return random_() % one_in == 0; }
  std::uint32_t service_clock() {
    return now_ + (has_wrong_clocks_ ? pick<int>({0, 0, -400 * 86400, 2 * 86400, 400 * 86400}) : 0);
  }

  // Whatever is killed is run again.
  void run(const std::function<void()>& work) {
    if (chance(2)) reached_["a kill"] += is_killed_at(1 + static_cast<int>(random_() % 12), work) ? 1 : 0;
    work();
  }
  void operate(const std::function<void(KeyFolder&)>& work) {
    run([&] {
      KeyFolder folder(folder_, KeyFolder::Open::kExisting, now_);
      work(folder);
    });
  }
  void back_up() {
    backups_.push_back(dir_ / fmt::format("backup-{}", backups_.size()));
    copy_over(folder_, backups_.back());
    copy_over(service_, backups_.back() / "service");
  }

  void delegate() {
    story_ += fmt::format("delegate {} at {}\n", ++enroller_, now_);
    operate([&](KeyFolder& folder) { folder.delegate({enroller_, kRiders, {}, 60}, 100, service_); });
    back_up();
  }

  void command() {
    const auto draw = random_() % 6;
    story_ += fmt::format("command {} at {}\n", draw, now_);
    if (draw < 4) {
      const bool is_rider = draw < 3 && !suspects_.empty();
      const Ids ids{is_rider ? pick(suspects_).id : static_cast<DeviceId>(2 + random_() % (kListed - 1))};
      operate([&](KeyFolder& folder) { folder.revoke(ids); });
    } else {
      const std::uint32_t at = now_ + pick<std::uint32_t>({5, 86400});
      operate([&](KeyFolder& folder) { folder.roll(at, draw == 5); });
    }
    back_up();
  }

  void add_suspect(const fs::path& service, std::uint32_t clock) try {
    Phone phone{dir_ / fmt::format("suspect-{}", ++phones_)};
    phone.enrol(service, clock);
    const link::Card card = phone.keyring().at(0).card.value_or(link::Card{});
    const link::HeldLedger held = phone.ledger();
    suspects_.push_back({phone.id,
                         phone.keyring(),
                         held.ledger->grantor_of(phone.id, card, {})->enroller,
                         card.day,
                         {held.key.value_or(link::Secret{})}});
    story_ += fmt::format("suspect {} of day {}\n", phone.id, card.day);
  } catch (const InputError& error) {
    EXPECT_TRUE(clock > now_ + 100 * link::kDayS || !is_in_order_) << error.what();
  }

  // The thief tries to date its cards before the theft too.
  void steal() {
    const fs::path copy = dir_ / "thief";
    { const Enroller running(service_, 2, now_); }
    copy_over(service_, copy);
    theft_day_ = link::day_of(now_);
    story_ += fmt::format("theft of {} on day {}\n", enroller_, *theft_day_);
    for (const int days : {-5, 0, 3}) {
      add_suspect(copy, now_ + days * 86400);
      EXPECT_GE(suspects_.back().day, theft_day_);
    }
    ++reached_["a theft"];
  }

  void end_theft() {
    if (!is_in_order_) return recover();
    const std::uint32_t from = *std::exchange(theft_day_, std::nullopt) * link::kDayS;
    story_ += fmt::format("revoke {}\n", enroller_);
    operate([&](KeyFolder& folder) { folder.revoke({&enroller_, 1}, from); });
    delegate();
  }

  // The operator may go on from the backup without reconciling, under the same enrolment key.
  void restore() {
    const fs::path backup = pick(backups_);
    if (!fs::exists(backup / fmt::format("devices/{}.key", enroller_)) || theft_day_) return;
    if (chance(3)) {
      story_ += "the service is restored from " + backup.filename().string() + "\n";
      if (fs::exists(backup / "service/granted")) copy_over(backup / "service/granted", service_ / "granted");
      return;
    }
    story_ += "restore of " + backup.filename().string() + "\n";
    fs::remove_all(folder_);
    copy_over(backup, folder_);
    is_in_order_ = false;
    ++reached_["a restore"];
  }

  void go_online(Watched& device) {
    story_ += fmt::format("{} is online\n", device.id);
    const DeviceId id = device.id;
    try {
      if (id == 1) {
        hand_out(folder_, 1, device.folder);
      } else {
        std::string answer;
        run([&] { answer = device.ask(service_, now_); });
        run([&] { device.id = accept_enrolment(device.key(), answer).id; });
      }
    } catch (const InputError& error) {
      EXPECT_FALSE(is_in_order_) << error.what();
      return;
    }
    // Under a new id it is a new device, with a new data folder.
    if (device.id != id) device.revoked.clear();
    if (device.id == id && device.watcher && chance(2)) {
      device.reread();
    } else {
      device.watcher.reset();
      run([&] { device.restart(); });
    }
    note_read(device, *read_ledger(device.folder / "ledger").ledger);
  }

  void meet(const Watched& giver, Watched& taker) {
    if (!giver.hears(taker, now_) || !taker.hears(giver, now_)) return;
    story_ += fmt::format("{} meets {}\n", taker.id, giver.id);
    const link::HeldLedger held = giver.ledger();
    const link::HeldLedger before = taker.ledger();
    taker.hear(held);
    reached_["a ledger is passed on"] += taker.ledger() != before ? 1 : 0;
    reached_["two ledgers have gone apart"] +=
        !held.ledger->includes(*before.ledger) && !before.ledger->includes(*held.ledger) ? 1 : 0;
    note_read(taker, *held.ledger);
  }

  static void note_read(Watched& device, const link::Ledger& ledger) {
    const ListRecord record = parse_record(testing::read_text(device.data() / "members.revision"), {});
    if (!record.last || !ledger.seal().names(record.last->signer.key)) return;
    device.revoked.insert(ledger.revoked().begin(), ledger.revoked().end());
    link::merge_cuts(device.cuts, ledger.cuts());
  }

  // One copy is erased, damaged or restored, and the ledger that it was given is an old one or gone.
  void damage(Watched& device) {
    device.watcher.reset();
    const fs::path copy = device.ledger_copies()[random_() % 2];
    story_ += fmt::format("damage to {}\n", copy.string());
    std::string content = testing::read_text(copy);
    device.old_ledgers.push_back(content);
    content[random_() % content.size()] ^= 1;
    dir_.write(copy, chance(2) ? pick(device.old_ledgers) : content);
    if (chance(4)) fs::remove(copy);
    if (chance(3) && copy.parent_path() == device.data()) fs::remove_all(device.data());
    dir_.write(device.folder / "ledger", pick(device.old_ledgers));
    if (chance(4)) fs::remove(device.folder / "ledger");
    run([&] { device.restart(); });
  }

  void check(const Watched& device) {
    SCOPED_TRACE(fmt::format("device {}", device.id));
    for (const link::Credentials& keys : device.keyring()) {
      for (const DeviceId id : device.revoked) EXPECT_FALSE(keys.public_key_of(id)) << id;
    }
    const std::optional<link::Secret> key = device.ledger().key;
    const bool multicasts = device.hears(device, now_, false);
    for (Suspect& suspect : suspects_) {
      const bool is_out =
          device.revoked.contains(suspect.id) || link::is_void(device.cuts, suspect.enroller, suspect.day);
      const bool is_in = is_heard(suspect.id, suspect.keyring, device.keyring(), now_);
      if (is_in && key) suspect.ledger_keys.insert(*key);
      reached_["a card from before a theft counts"] +=
          is_in && device.cuts.contains(suspect.enroller) ? 1 : 0;
      if (!is_out) continue;
      ++reached_["a suspect is kept out"];
      EXPECT_FALSE(is_in) << suspect.id;
      EXPECT_FALSE(multicasts && key && suspect.ledger_keys.contains(*key)) << suspect.id << " can read";
    }
  }

  testing::Scratch dir_;
  const fs::path folder_ = dir_ / "operator";
  const fs::path service_ = dir_ / "service";
  std::mt19937_64 random_;
  const bool has_wrong_clocks_;  // the service's
  const bool has_restores_;
  Reached& reached_;
  std::uint32_t now_ = 1'400'000'000;
  DeviceId enroller_ = 9000;
  int phones_ = 0;
  std::string story_;
  std::vector<fs::path> backups_;
  std::vector<Suspect> suspects_;
  std::optional<link::Day> theft_day_;
  bool is_in_order_ = true;  // no restore since the last recovery
  std::array<Watched, 4> devices_;
};

TEST(EnrolmentHistories, ARevocationIsFinalAndOneReconcileMendsAll) {
  constexpr std::uint64_t kHistories = 4;
  const std::uint64_t first = kHistories * GTEST_FLAG_GET(random_seed);
  Reached reached;
  for (std::uint64_t seed = first; seed < first + kHistories; ++seed) {
    EnrolmentHistory history(seed, reached);
    for (int step = 1; step <= 50; ++step) {
      SCOPED_TRACE(fmt::format("history {}, step {}", seed, step));
      ASSERT_NO_THROW(step < 50 ? history.step() : history.recover()) << history.story();
      ASSERT_FALSE(HasFailure()) << history.story();
    }
  }
  for (const auto& [rare, count] : reached) RecordProperty(rare, count);
  if (first != 0) return;
  for (const char* rare : {"a kill", "a theft", "a restore", "a ledger is passed on", "a suspect is kept out",
                           "a card from before a theft counts"})
    EXPECT_GT(reached[rare], 0) << rare;
}

}  // namespace
}  // namespace canopy::daemon
