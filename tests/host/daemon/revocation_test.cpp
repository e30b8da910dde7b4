// A seeded simulation of an operator, a thief and three devices. It drives the real commands and the real
// watchers through rolls, revocations, restores, lost keys, wrong clocks, restarts and damaged files.
// --gtest_random_seed=N runs other histories.
#include <random>
#include <set>

#include "daemon/keys/succession.h"
#include "keys_fixture.h"
#include "support/expected_failure.h"

namespace canopy::daemon {
namespace {

// These run watchers. The other ids are only revoked.
constexpr DeviceId kWatched = 3;
constexpr DeviceId kFirstIds = 14;
constexpr std::uint32_t kDayS = 86400;

// What a folder had after one command.
struct Edition {
  std::string list;
  std::string operator_file;
  std::map<DeviceId, std::string> key_files;
};

struct Device {
  DeviceId id = 0;
  fs::path folder;
  std::unique_ptr<KeyWatcher> watcher{};
  std::string noted{};
  std::vector<std::string> old_records{};
  // What the simulation has seen it do.
  link::Membership list{};  // the last that it took
  std::string list_bytes{};
  std::optional<link::PublicKey> obeyed{};
  std::set<link::PublicKey> left{};
  std::set<DeviceId> revoked{};
  std::map<std::uint32_t, std::uint32_t> ended_by{};  // of generations
  bool has_spare_files = true;                        // the earlier list and the locked keys
};

// How often the histories have come to each rare case.
using Reached = std::map<std::string, int>;

class Simulation {
 public:
  Simulation(std::uint64_t seed, Reached& reached)
      : random_(seed), has_mishaps_(seed % 4 != 0), has_wrong_clocks_(seed % 2 == 1), reached_(reached) {
    KeyFolder(folder_, KeyFolder::Open::kOrCreate, now_).certify(ids_in({{1, kFirstIds}}));
    editions_.push_back(edition_of(folder_));
    for (DeviceId id = 1; id <= kWatched; ++id) {
      Device& device = devices_[id - 1];
      device.id = id;
      device.folder = dir_ / std::to_string(id);
      fs::create_directories(device.folder / "data");
      put(device, editions_.back(), true);
      restart(device);
    }
  }

  void step() {
    now_ += pick<std::uint32_t>({1, 1, 1, 700, 90'000});
    Device& device = devices_[random_() % kWatched];
    const auto draw = random_() % 16;
    if (draw < 4) {
      command(folder_);
      editions_.push_back(edition_of(folder_));
      if (chance(2)) hand_over_the_latest(device);
    } else if (draw < 6) {
      hand_over_the_latest(device);
    } else if (draw < 8) {
      if (chance(2)) dir_.write(device.folder / "network.key", pick(editions_).key_files.at(device.id));
      put(device, pick(editions_), chance(3));
      chance(2) ? restart(device) : reread(device);
    } else if (draw < 9) {
      expect_a_restart_to_change_nothing(device);
    } else if (draw < 11) {
      damage(device);
    } else if (draw < 12) {
      tell(device, devices_[random_() % kWatched].watcher->keyring());
    } else if (has_mishaps_ && draw < 14) {
      restore();
      if (!chance(3)) return;
      overtake(device);
      editions_.push_back(edition_of(folder_));
      hand_over_the_latest(device);
    } else if (has_mishaps_ && draw < 15) {
      steal(device);
    } else if (has_mishaps_) {
      if (chance(2)) lose_a_new_key();
      recover();
    }
  }

  // Of the lists that were signed, and of what the devices did with them.
  const std::string& story() const { return story_; }

  // Whatever has happened, one `reconcile` with the devices' records brings them all together.
  void recover() {
    story_ += "recovery\n";
    std::vector<fs::path> records;
    for (Device& device : devices_) {
      restart(device);
      settle(device);
      records.push_back(device.folder / (chance(2) ? "data/members.revision" : "network.key.revision"));
    }
    if (chance(4)) fs::remove(folder_ / "members");
    std::ranges::shuffle(records, random_);
    {
      KeyFolder folder(folder_, KeyFolder::Open::kToReconcile, now_);
      std::vector<link::Generation> known = folder.membership().generations;
      for (const Device& device : devices_) known.push_back(device.list.generations.back());
      const link::Membership before = folder.membership();
      const auto at = pick<std::optional<std::uint32_t>>({now_ + 5, std::nullopt});
      folder.reconcile(records, at);
      expect_nothing_granted(before, folder.membership(), at.has_value());
      note_replaced_rolls(known, folder.membership(), now_);
      reached_["a lost key is replaced"] += folder.has_new_operator_key() ? 1 : 0;
    }
    if (stolen_ && stolen_ == list_in(folder_).generations.back().issuer) replace_key();
    editions_.push_back(edition_of(folder_));
    const link::Membership list = list_in(folder_);
    expect_a_pending_roll_to_leave_out(list, list.revoked, now_);
    for (Device& device : devices_) {
      SCOPED_TRACE(fmt::format("recovery of device {}", device.id));
      ASSERT_TRUE(give(device, editions_.back(), true)) << device.noted;
      ASSERT_FALSE(device.watcher->is_list_old()) << device.noted;
      const link::Credentials keys = device.watcher->keyring().back();
      EXPECT_FALSE(keys.is_group_key_exposed);
      EXPECT_NE(keys.issuer, stolen_);
      const link::Credentials first = devices_.front().watcher->keyring().back();
      EXPECT_EQ(keys.group_key, first.group_key);
      EXPECT_EQ(first.public_key_of(device.id), keys.identity.public_key());
      for (const DeviceId id : list.members) EXPECT_TRUE(keys.public_key_of(id)) << id;
    }
    is_in_order_ = true;
  }

 private:
  template <typename T>
  T pick(const std::vector<T>& options) {
    return options[random_() % options.size()];
  }
  bool chance(int one_in) { return random_() % one_in == 0; }
  static link::Membership list_in(const fs::path& folder) {
    return read_member_list(folder / "members").membership();
  }

  void relate(const std::string& event, const link::Membership& list) {
    story_ += fmt::format("{} at {}: revision {}", event, now_, list.revision);
    for (const link::Generation& generation : list.generations) {
      story_ += fmt::format(", {} by {:.4}{} from {}", generation.number, to_hex(generation.issuer),
                            generation.is_lost ? " (lost)" : "", generation.from_second);
    }
    story_ += fmt::format(", revoked {}\n", ids_text(list.revoked));
  }

  Edition edition_of(const fs::path& folder) {
    KeyFolder(folder, KeyFolder::Open::kExisting, now_).certify(ids_in({{1, kWatched}}));
    Edition edition{testing::read_text(folder / "members"), testing::read_text(folder / "operator.key"), {}};
    for (DeviceId id = 1; id <= kWatched; ++id)
      edition.key_files[id] = testing::read_text(folder / fmt::format("devices/{}.key", id));
    const link::Membership list = list_in(folder);
    relate(folder.filename(), list);
    for (const link::Generation& generation : list.generations)
      holders_[generation.number].insert(list.members.begin(), list.members.end());
    return edition;
  }

  // Only a roll that had not started, by the clock of whoever replaced it, may be taken back.
  void note_replaced_rolls(std::span<const link::Generation> before, const link::Membership& after,
                           std::uint32_t clock) {
    for (const link::Generation& generation : before) {
      if (generation.from_second > clock && generation.number != after.generations.back().number)
        replaced_rolls_.insert(generation.number);
    }
  }

  void expect_a_pending_roll_to_leave_out(const link::Membership& list, const Ids& ids, std::uint32_t clock) {
    if (list.generations.size() < 2 || list.generations.back().from_second <= clock) return;
    for (const DeviceId id : ids) EXPECT_FALSE(holders_[list.generations.back().number].contains(id)) << id;
  }

  // Whether a key file from the operator's folder has named it. A thief's editions are not among those.
  bool is_the_operators(const link::PublicKey& key) const {
    return std::ranges::any_of(editions_, [&](const Edition& edition) {
      return edition.key_files.at(1).find("operator=" + to_hex(key)) != std::string::npos;
    });
  }

  void expect_nothing_granted(const link::Membership& before, const link::Membership& after, bool is_timed) {
    const auto expect_same_roles = [&](const link::Membership& list) {
      for (const DeviceId id : common(list.members, after.members))
        EXPECT_EQ(role_of(after.roles, id), role_of(list.roles, id)) << id;
    };
    expect_same_roles(before);
    const link::Generation& own = before.generations.back();
    const link::Generation& current = in_force(after, now_);
    bool is_vouched_for = current.number == in_force(before, now_).number;
    link::PublicKey own_key = own.issuer;
    if (before.revision == 0) {
      own_key = before.terms.back().key;
      is_vouched_for = current.is_lost && !holders_.contains(current.number);
    }
    bool has_gone_on = false;
    for (const Device& device : devices_) {
      const link::Membership& list = device.list;
      expect_same_roles(list);
      for (const DeviceId id : common(list.members, before.members))
        reached_["an id has had two roles"] += role_of(list.roles, id) != role_of(before.roles, id) ? 1 : 0;
      // Nor has a later key been replaced, which the operator made from an older backup and handed out.
      is_vouched_for =
          is_vouched_for || (current.is_lost && device.obeyed && is_the_operators(*device.obeyed) &&
                             current.number == in_force(list, now_).number &&
                             term_in(list.terms, *device.obeyed) > term_in(before.terms, own_key));
      // No thief of an earlier key knows the folder's.
      if (term_in(list.terms, own_key) == 0) continue;
      is_vouched_for = is_vouched_for || in_force(list, now_).number == current.number;
      has_gone_on = has_gone_on || !before.knows_generation(list.generations.back().number);
      const auto is_known = [&](const Device& other) {
        return list.knows_generation(other.list.generations.back().number);
      };
      if (list.knows_generation(own.number) && std::ranges::all_of(devices_, is_known) &&
          !has_wrong_clocks_) {
        EXPECT_EQ(current.number, in_force(list, now_).number)
            << "an ended or cancelled generation is in force";
      }
    }
    EXPECT_TRUE(is_vouched_for) << "a replaced key's generation is in force";
    reached_["a roll is disputed"] += after.disputed.empty() ? 0 : 1;
    if (own.issuer != before.generations.front().issuer && !is_timed && !has_gone_on) {
      EXPECT_NE(in_force(after, std::max(own.from_second, now_)).issuer, before.generations.front().issuer)
          << "a key's end is put off";
    }
  }

  void command(const fs::path& where) {
    const std::uint32_t clock =
        now_ + (has_wrong_clocks_ ? pick<int>({0, 0, -700, -400 * 86400, 3 * 86400, 400 * 86400}) : 0);
    KeyFolder folder(where, KeyFolder::Open::kExisting, clock);
    const link::Membership before = folder.membership();
    const auto draw = random_() % 5;
    if (draw == 0) {
      // A restored folder, or a thief's, may give an id out again.
      const DeviceId unused = united(before.members, before.revoked).back() + 1;
      ++last_id_;
      folder.certify(std::array{last_id_ % 4 == 0 ? last_id_ : unused},
                     static_cast<link::Role>(last_id_ % link::kRoleNames.size()));
    } else if (draw < 3) {
      const Ids ids = without(united(before.members, before.revoked), ids_in({{1, kWatched}}));
      const Ids one{pick(ids)};
      folder.revoke(one);
      expect_a_pending_roll_to_leave_out(folder.membership(), common(one, before.members), clock);
      // By a fast clock the roll has started. The command then says that the device has its keys.
      if (clock > now_ && !folder.has_pending_roll())
        holders_[before.generations.back().number].erase(one.front());
    } else {
      // The keys in force stay in the list, whatever time is typed.
      const link::Generation in_force = before.generations.back().from_second <= clock
                                            ? before.generations.back()
                                            : before.generations.front();
      const int lead_s = pick<int>({-4000, 5, 5, 86400, 7 * 86400});
      try {
        folder.roll(clock + lead_s, chance(2));
        EXPECT_GT(lead_s, 0);
        EXPECT_FALSE(holders_.contains(folder.membership().generations.back().number));
      } catch (const InputError&) {
        EXPECT_LT(lead_s, 0);
      }
      EXPECT_GT(std::ranges::count(list_in(where).generations, in_force.number, &link::Generation::number),
                0);
    }
    note_replaced_rolls(before.generations, folder.membership(), clock);
  }

  // The backup may lack operator's keys, and so may be of another branch than the lists that devices have.
  void restore() {
    const Edition backup = pick(editions_);
    const bool has_its_keys =
        testing::read_text(folder_ / "operator.key")
            .starts_with(backup.operator_file.substr(0, backup.operator_file.find(" #")));
    go_back_to(backup, !has_its_keys || chance(2));
  }

  void go_back_to(const Edition& backup, bool with_operator_file) {
    story_ += "restore\n";
    if (with_operator_file) dir_.write(folder_ / "operator.key", backup.operator_file);
    dir_.write(folder_ / "members", backup.list);
    fs::remove_all(folder_ / "devices");
    restored_at_ = editions_.size();
    editions_.push_back(edition_of(folder_));
    is_in_order_ = false;
  }

  // The operator's disk fails after a change of key, and before the next backup.
  void lose_a_new_key() {
    const Edition backup = editions_.back();
    replace_key();
    editions_.push_back(edition_of(folder_));
    now_ += kDayS + 700;
    for (Device& device : devices_) hand_over_the_latest(device);
    go_back_to(backup, true);
    if (!has_wrong_clocks_ || !chance(2)) return;
    // A clock that has gone back gives another key the same term.
    KeyFolder(folder_, KeyFolder::Open::kExisting, now_ - kDayS - 700).roll(now_ + 5, true);
    editions_.push_back(edition_of(folder_));
    hand_over_the_latest(devices_.front());
  }

  // The operator goes on from the backup, and repeats all but the rolls, until its revision is the higher
  // one.
  void overtake(Device& device) {
    KeyFolder folder(folder_, KeyFolder::Open::kExisting, now_);
    const link::Membership before = folder.membership();
    for (const DeviceId id :
         without(united(device.list.members, device.list.revoked), united(before.members, before.revoked)))
      folder.certify(std::array{id}, role_of(device.list.roles, id));
    do {
      folder.revoke(device.list.revoked);
    } while (folder.membership().revision <= device.list.revision);
    note_replaced_rolls(before.generations, folder.membership(), now_);
  }

  // A thief has a copy of the folder. It can give a device lists and notices, but no key file.
  void steal(Device& device) {
    const fs::path copy = dir_ / "thief";
    if (!stolen_ || chance(3)) {
      fs::remove_all(copy);
      fs::copy(folder_, copy, fs::copy_options::recursive);
      stolen_ = list_in(copy).generations.back().issuer;
    }
    for (auto commands = 1 + random_() % 3; commands > 0; --commands) command(copy);
    if (chance(2)) {
      const Ids id{++last_id_};
      KeyFolder(copy, KeyFolder::Open::kExisting, now_).certify(id, link::Role::kBulletin);
      KeyFolder(folder_, KeyFolder::Open::kExisting, now_).certify(id);
      editions_.push_back(edition_of(folder_));
    }
    const Edition forged = edition_of(copy);
    const Ids lie{static_cast<DeviceId>(kWatched + 1 + random_() % (kFirstIds - kWatched))};
    if (chance(2)) {
      put(device, forged, false);
      reached_["a thief's list is taken"] += reread(device) ? 1 : 0;
    } else {
      obey(device, {{*stolen_, list_in(copy).revision, link::kNever, lie}});
    }
    is_in_order_ = false;
    if (device.list_bytes != forged.list || chance(3)) return;
    // The manual's steps.
    replace_key();
    editions_.push_back(edition_of(folder_));
    if (chance(3)) hand_over_the_latest(device);
    recover();
  }

  // A new key that is pending would stay the same.
  void replace_key() {
    while (KeyFolder(folder_, KeyFolder::Open::kExisting, now_).has_pending_operator_key()) {
      KeyFolder folder(folder_, KeyFolder::Open::kExisting, now_);
      const link::Membership before = folder.membership();
      folder.roll(now_, false);
      note_replaced_rolls(before.generations, folder.membership(), now_);
    }
    KeyFolder folder(folder_, KeyFolder::Open::kExisting, now_);
    const link::Membership before = folder.membership();
    folder.roll(now_ + pick<std::uint32_t>({5, kDayS}), true);
    note_replaced_rolls(before.generations, folder.membership(), now_);
  }

  void put(const Device& device, const Edition& edition, bool with_key_file) {
    if (with_key_file) dir_.write(device.folder / "network.key", edition.key_files.at(device.id));
    dir_.write(device.folder / "members", edition.list);
  }

  static bool has_keys_at(const link::Keyring& keyring, std::uint32_t second) {
    return std::ranges::any_of(keyring, [&](const link::Credentials& keys) {
      return keys.from_second <= second && second < keys.until_second;
    });
  }

  // Beside any other list, a device's spare copy is of an earlier one.
  static bool is_self_contained(const link::Membership& list) { return !list.generations.front().is_lost; }

  // Whether the device takes it. One that was in order is not left without keys until the list's roll.
  bool give(Device& device, const Edition& edition, bool with_key_file) {
    const bool was_in_order = !device.watcher->is_list_old() &&
                              has_keys_at(device.watcher->keyring(), now_) &&
                              is_self_contained(device.list) && device.has_spare_files;
    const bool was_disputed = !device.list.disputed.empty();
    put(device, edition, with_key_file);
    const bool is_restarted = chance(2);
    const bool is_taken = is_restarted ? restart(device) : reread(device);
    if (is_taken && was_in_order && with_key_file && !has_wrong_clocks_) {
      EXPECT_TRUE(has_keys_at(device.watcher->keyring(), now_));
      reached_["a list follows a disputed one"] += was_disputed ? 1 : 0;
      reached_["a restart while the key in force is lost"] +=
          is_restarted && device.list.generations.front().is_lost ? 1 : 0;
    }
    return is_taken;
  }

  // An operator who has had no mishap is always obeyed. Only another operator's key needs a new key file.
  void hand_over_the_latest(Device& device) {
    const link::Membership list = list_in(folder_);
    const std::string key_file = testing::read_text(device.folder / "network.key");
    const bool with_key_file =
        chance(2) || !is_in_order_ ||
        key_file.find("operator=" + to_hex(list.generations.front().issuer)) == std::string::npos ||
        key_file.find("operator=" + to_hex(list.generations.back().issuer)) == std::string::npos;
    const bool is_taken = give(device, editions_.back(), with_key_file);
    if (!is_in_order_ || (!with_key_file && has_mishaps_)) return;
    ASSERT_TRUE(is_taken) << device.noted;
    for (const DeviceId id : list.members)
      EXPECT_NE(device.watcher->keyring().back().public_key_of(id).has_value(), device.revoked.contains(id))
          << id;
  }

  void expect_a_restart_to_change_nothing(Device& device) {
    const auto essence = [&] {
      std::vector<std::tuple<link::Secret, std::uint32_t, std::uint32_t, bool>> keys;
      for (const link::Credentials& k : device.watcher->keyring())
        keys.emplace_back(k.group_key, k.from_second, k.until_second, k.is_group_key_exposed);
      return keys;
    };
    if (!reread(device) || !device.has_spare_files) return;
    const auto before = essence();
    EXPECT_TRUE(restart(device)) << device.noted;
    EXPECT_EQ(essence(), before);
  }

  std::string spoilt(std::string content) {
    if (content.size() < 2 || chance(3)) return std::string(content.size(), '\0');
    if (chance(2)) return content.substr(0, random_() % (content.size() - 1));
    content[random_() % content.size()] ^= 1;
    return content;
  }

  // One file at a time: a half-copied list, or a copy of the record that is erased, damaged or restored.
  void damage(Device& device) {
    const fs::path file =
        device.folder / pick<std::string>({"members", "data/members.revision", "network.key.revision",
                                           "data/members.revision", "data/members.earlier",
                                           fmt::format("network.key.revision.{}.locked", device.id)});
    const std::string content = testing::read_text(file);
    if (file.filename() == "members") {
      dir_.write(file, spoilt(content));
      EXPECT_FALSE(chance(2) ? restart(device) : reread(device));
      dir_.write(file, content);
      reread(device);
      return;
    }
    const bool is_running = chance(2);
    if (!is_running) device.watcher.reset();
    if (file.extension() == ".revision") {
      device.old_records.push_back(content);
      dir_.write(file, chance(2) ? pick(device.old_records) : spoilt(content));
    } else {
      dir_.write(file, spoilt(content));
      device.has_spare_files = false;
    }
    if (chance(4)) fs::remove(file);
    is_running ? reread(device) : restart(device);
  }

  void tell(Device& device, const link::Keyring& neighbour) {
    if (neighbour.empty() || !neighbour.back().notices) return;
    link::Sealer sealer(device.id, device.watcher->keyring());
    std::vector<link::Notice> notices;
    for (const Bytes& datagram : neighbour.back().notices->all()) {
      std::optional<link::Notice> notice = sealer.open_notice(datagram);
      if (notice && notice->until_second > now_) notice->until_second = link::kNever;
      if (notice) notices.push_back(*notice);
    }
    obey(device, notices);
  }

  void obey(Device& device, const std::vector<link::Notice>& notices) {
    const link::Keyring before = device.watcher->keyring();
    reached_["a notice is news"] += device.watcher->obey(notices) ? 1 : 0;
    for (const link::Notice& notice : notices) {
      if (notice.issuer == device.obeyed) device.revoked.insert(notice.revoked.begin(), notice.revoked.end());
      // A thief of a key that the device has left has no say.
      for (const DeviceId id : notice.revoked) {
        if (notices.size() > 1 || notice.successor || !device.left.contains(notice.issuer) || before.empty())
          break;
        EXPECT_EQ(device.watcher->keyring().back().public_key_of(id), before.back().public_key_of(id));
      }
    }
    settle(device);
    expect_revocations_to_hold(device);
  }

  // Lets every read and write end, so that a history does not depend on the threads.
  static void settle(Device& device) {
    for (int round = 0; round < 4; ++round) {
      device.watcher->wait();
      device.watcher->poll(0);
    }
    device.watcher->wait();
  }

  // Each returns whether the device has taken its files.
  bool restart(Device& device) {
    device.watcher.reset();
    device.noted.clear();
    device.watcher =
        std::make_unique<KeyWatcher>(device.id, device.folder / "network.key", "", device.folder / "data",
                                     [&device](const std::string& text) { device.noted += text + "\n"; });
    settle(device);
    return observe(device, device.noted.find("no peers until") == std::string::npos);
  }
  bool reread(Device& device) {
    device.noted.clear();
    device.watcher->reload();
    settle(device);
    return observe(device, device.noted.find("using revision") != std::string::npos);
  }

  static void expect_revocations_to_hold(const Device& device) {
    for (const link::Credentials& keys : device.watcher->keyring()) {
      for (const DeviceId id : device.revoked) EXPECT_FALSE(keys.public_key_of(id)) << id;
    }
  }

  void expect_one_order(Device& device, const link::Membership& list, const std::string& bytes) {
    const link::Keyring& keyring = device.watcher->keyring();
    const link::PublicKey& signer = list.generations.back().issuer;
    EXPECT_FALSE(device.left.contains(signer));
    if (signer == device.obeyed && bytes != device.list_bytes) {
      EXPECT_GT(list.revision, device.list.revision);
      EXPECT_TRUE(list.knows_generation(device.list.generations.back().number));
      EXPECT_EQ(without(device.list.members, united(list.members, list.revoked)), Ids());
    }
    const bool names_obeyed = std::ranges::any_of(list.generations, [&](const link::Generation& generation) {
      return generation.issuer == device.obeyed && !generation.is_lost;
    });
    if (device.obeyed && !names_obeyed) device.left.insert(*device.obeyed);
    if (keyring.empty() || keyring.back().issuer == device.obeyed) return;
    if (keyring.back().issuer != signer) {
      if (!names_obeyed) device.obeyed = keyring.back().issuer;
      return;
    }
    // A new operator's key. Under it, no device that is known to be revoked may read a multicast.
    if (device.obeyed) device.left.insert(*device.obeyed);
    device.obeyed = signer;
    if (std::ranges::none_of(list.members, [&](DeviceId id) { return device.revoked.contains(id); })) return;
    EXPECT_TRUE(keyring.back().is_group_key_exposed);
    ++reached_["a new key has forgotten a revocation"];
  }

  // A revoked device may have the keys of any generation that has ended.
  void expect_no_ended_keys(Device& device) {
    const link::Keyring& keyring = device.watcher->keyring();
    for (std::size_t k = 0; k < keyring.size(); ++k) {
      const auto ended = device.ended_by.find(keyring[k].number);
      if (ended != device.ended_by.end() && keyring[k].until_second > now_ && !has_wrong_clocks_) {
        EXPECT_TRUE(replaced_rolls_.contains(ended->second)) << keyring[k].number;
      }
      if (k + 1 < keyring.size() && keyring[k + 1].from_second <= now_)
        device.ended_by[keyring[k].number] = keyring[k + 1].number;
    }
    reached_["three generations"] += keyring.size() > 2 ? 1 : 0;
  }

  bool observe(Device& device, bool is_taken) {
    const bool is_behind = device.noted.find("older than revision") != std::string::npos ||
                           device.noted.find("is not the list of revision") != std::string::npos ||
                           device.noted.find("members has forgotten") != std::string::npos;
    reached_["a rival key is refused"] +=
        device.noted.find("another operator's key of term") != std::string::npos ? 1 : 0;
    reached_["a list has forgotten a roll"] +=
        device.noted.find("forgotten the roll") != std::string::npos ? 1 : 0;
    if (is_taken || is_behind) {
      const link::Membership list = list_in(device.folder);
      if (is_taken) {
        const std::string bytes = testing::read_text(device.folder / "members");
        if (bytes != device.list_bytes) relate(fmt::format("device {} takes", device.id), list);
        expect_one_order(device, list, bytes);
        // The files of a folder that was given up are a mishap too, if no device had them at the recovery.
        if (std::ranges::count(std::span(editions_).subspan(restored_at_), bytes, &Edition::list) == 0)
          is_in_order_ = false;
        device.list = list;
        device.list_bytes = bytes;
        if (!device.watcher->is_list_old() && is_self_contained(list)) device.has_spare_files = true;
      }
      device.revoked.insert(list.revoked.begin(), list.revoked.end());
    }
    expect_revocations_to_hold(device);
    expect_no_ended_keys(device);
    return is_taken;
  }

  testing::Scratch dir_;
  const fs::path folder_ = dir_ / "operator";
  std::mt19937_64 random_;
  const bool has_mishaps_;
  const bool has_wrong_clocks_;  // the operator's and the thief's. A watcher reads none
  Reached& reached_;
  std::uint32_t now_ = 1'400'000'000;
  DeviceId last_id_ = kFirstIds;
  std::string story_;
  std::vector<Edition> editions_;
  std::size_t restored_at_ = 0;                          // the first edition since the last restore
  std::map<std::uint32_t, std::set<DeviceId>> holders_;  // of each generation's keys
  std::set<std::uint32_t> replaced_rolls_;
  std::optional<link::PublicKey> stolen_;
  bool is_in_order_ = true;  // no mishap since the last recovery
  std::array<Device, kWatched> devices_;
};

TEST(Revocation, IsFinalAndListsKeepOneOrderInAnyHistory) {
  constexpr std::uint64_t kHistories = 16;
  const std::uint64_t first = kHistories * GTEST_FLAG_GET(random_seed);
  Reached reached;
  for (std::uint64_t seed = first; seed < first + kHistories; ++seed) {
    Simulation simulation(seed, reached);
    for (int step = 1; step <= 100; ++step) {
      SCOPED_TRACE(fmt::format("history {}, step {}", seed, step));
      step < 100 ? simulation.step() : simulation.recover();
      ASSERT_FALSE(HasFailure()) << simulation.story();
    }
  }
  for (const auto& [rare, count] : reached) RecordProperty(rare, count);
  if (first != 0) return;
  for (const char* rare : {"a lost key is replaced", "a thief's list is taken", "a notice is news",
                           "three generations", "a restart while the key in force is lost",
                           "a new key has forgotten a revocation", "a rival key is refused",
                           "a list has forgotten a roll", "an id has had two roles", "a roll is disputed"})
    EXPECT_GT(reached[rare], 0) << rare;
}

// Returns how often a device that was in order took a list after one that disputes a generation. Few
// histories come to that, and none of the first sixteen.
int lists_after_a_dispute(std::uint64_t history, int steps) {
  Reached reached;
  Simulation simulation(history, reached);
  for (int step = 0; step < steps; ++step) simulation.step();
  return reached["a list follows a disputed one"];
}

TEST(Revocation, ADeviceWithADisputedListKeepsItsKeys) {
  for (const std::uint64_t history : {218, 242, 510, 634})
    EXPECT_GT(lists_after_a_dispute(history, 99), 0) << history;
}

// It then takes a thief's list, and the operator recovers from an old backup.
TEST(Revocation, OpenADeviceWithADisputedListKeepsItsKeysThroughATheftAndARestore) {
  testing::expect_failure("has_keys_at", [] { EXPECT_GT(lists_after_a_dispute(450, 61), 0); });
}

}  // namespace
}  // namespace canopy::daemon
