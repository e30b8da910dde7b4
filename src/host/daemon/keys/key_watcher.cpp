#include "daemon/keys/key_watcher.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "daemon/keys/succession.h"
#include "gnss/time.h"
#include "os/file.h"

namespace canopy::daemon {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t kCheckPeriodNs = 2 * kNsPerSecond;

// A shared key gives a device the keys that `canopy keys certify` would.
DeviceKeys device_keys_of(const KeyFile& content, DeviceId id) {
  const auto* shared = std::get_if<link::NetworkKey>(&content);
  if (shared == nullptr) return std::get<DeviceKeys>(content);
  const link::PublicKey issuer = link::issuer_of(*shared).public_key();
  return {{{id, issuer, link::device_secret(*shared, id)}}, {{issuer}}};
}

bool lacks_next_generation(const link::Keyring& keyring) {
  return !keyring.empty() && keyring.back().until_second != link::kNever;
}

// Until the roll, the device goes on as it would have without the list, and so as its peers that lack it do.
link::Keyring with_keys_before_roll(link::Keyring held, link::Keyring offered, const link::Generation& roll) {
  std::erase_if(offered, [&](const link::Credentials& keys) { return keys.number != roll.number; });
  std::erase_if(held, [&](const link::Credentials& keys) {
    return keys.from_second >= roll.from_second || keys.number == roll.number;
  });
  for (link::Credentials& keys : held) keys.until_second = std::min(keys.until_second, roll.from_second);
  held.insert(held.end(), offered.begin(), offered.end());
  return held;
}

std::optional<std::uint32_t> last_disputed(std::span<const link::Generation> held,
                                           const link::Membership& list) {
  std::optional<std::uint32_t> found;
  for (const link::Generation& generation : held) {
    if (std::ranges::binary_search(list.disputed, generation.number)) found = generation.number;
  }
  return found;
}

// Whether the generation in force has come after all that the device holds, so that those have ended.
bool is_behind(std::span<const link::Generation> held, const link::Membership& list) {
  const link::Generation& first = list.generations.front();
  const std::uint32_t first_term = term_in(list.terms, first.issuer);
  // A list that does not know what is in force begins with a generation that no roll has started.
  const bool is_unknown = first_term == 0 || (first.number != 0 && first.from_second == 0);
  if (held.empty() || is_unknown || std::ranges::count(held, first.number, &link::Generation::number) > 0)
    return false;
  const std::uint32_t held_term = term_in(list.terms, held.back().issuer);
  return list.knows_generation(held.back().number) || (held_term != 0 && held_term < first_term);
}

link::Keyring only_generation(link::Keyring held, std::uint32_t number) {
  std::erase_if(held, [&](const link::Credentials& keys) { return keys.number != number; });
  for (link::Credentials& keys : held) keys.until_second = link::kNever;
  return held;
}

// Each generation that was in use before keeps the members that it had. A thief of its operator's key gains
// nothing by that, since it can pose as any member until the generation ends.
link::Keyring with_members_of(const link::Keyring& held, link::Keyring offered) {
  for (link::Credentials& keys : offered) {
    for (const link::Credentials& same : held) {
      if (same.issuer != keys.issuer || same.number != keys.number) continue;
      keys.public_key_of = [listed = std::move(keys.public_key_of), kept = same.public_key_of](DeviceId id) {
        const std::optional<link::PublicKey> key = listed(id);
        return key ? key : kept(id);
      };
      if (!same.roles) continue;
      link::Roles roles = *same.roles;
      if (keys.roles) roles.insert(keys.roles->begin(), keys.roles->end());
      keys.roles = std::make_shared<const link::Roles>(std::move(roles));
    }
  }
  return offered;
}

std::string in_words(const Forgotten& forgotten) {
  std::vector<std::string> parts;
  if (!forgotten.revocations.empty()) {
    parts.push_back(
        fmt::format("has forgotten the revocation of {}, so this device multicasts nothing under it",
                    first_few(forgotten.revocations)));
  }
  if (forgotten.roll) parts.emplace_back("has forgotten a roll");
  if (!forgotten.members.empty())
    parts.push_back("lacks devices that were certified: " + first_few(forgotten.members));
  if (!forgotten.roles.empty()) parts.push_back("has changed the role of " + first_few(forgotten.roles));
  return fmt::format("{}", fmt::join(parts, ". It "));
}

}  // namespace

KeyWatcher::KeyWatcher(DeviceId id, fs::path key, fs::path members, const fs::path& data, Note note,
                       const fs::path& second_record, Clock clock)
    : id_(id),
      key_(std::move(key)),
      members_(members.empty() ? key_.parent_path() / kMemberListName : std::move(members)),
      ledger_file_(members_.parent_path() / kLedgerName),
      note_(std::move(note)),
      clock_(std::move(clock)),
      keeper_(id,
              {data / "members.revision",
               second_record.empty() ? fs::path(key_.string() + ".revision") : second_record},
              note_),
      ledger_(keeper_, {data / "members.ledger", beside_record("ledger")}),
      earlier_list_file_(data / "members.earlier"),
      interim_list_file_(data / "members.interim"),
      // Not in the data folder, which is copied for audits.
      earlier_keys_file_(beside_record("locked")) {
  if (key_.empty()) return;
  const DeviceKeys own = device_keys_of(read_own_key(), id_);
  record_damage_ = keeper_.read(own.authorities);
  if (record_damage_.empty()) record_damage_ = ledger_.read(own);
  if (record_damage_.empty() && !keeper_.record().last) recall_revocations();
  const Look found = look(std::nullopt, true);
  if (found.stamps[1][0] < 0 && !found.loaded) throw InputError(found.error);
  reported_error_ = found.error;
  if (const std::string refusal = take(found); !refusal.empty()) {
    std::string text = refusal + ". This device has no peers until that is mended";
    if (found.loaded && record_damage_.empty()) {
      text += fmt::format(
          ". Its record is {}. If it has moved to another network, stop it and delete that and {}",
          keeper_.files()[0].string(), keeper_.files()[1].string());
    }
    note_(text);
    recall_last_good();
  } else if (found.loaded &&
             (found.loaded->needs_saying || keyring_.empty() || starts_early_ || is_list_old())) {
    note_(describe(*found.loaded));
  }
  note_ledger_trouble();
}

// The spare list may have outlasted both copies of the record.
void KeyWatcher::recall_revocations() try {
  const link::MemberList list = read_member_list(earlier_list_file_);
  if (list.is_issued_by(device_keys_of(read_own_key(), id_).authorities.back().key))
    keeper_.record().revoked = united(keeper_.record().revoked, list.membership().revoked);
} catch (const InputError&) {
  return;
}

void KeyWatcher::recall_last_good() try {
  const link::MemberList list = read_member_list(earlier_list_file_);
  const DeviceKeys own = device_keys_of(read_own_key(), id_);
  if (record_damage_.empty() && list.membership().revision == revision())
    last_good_ = list.keyring(own.keys, own.enrolment);
} catch (const InputError&) {
  last_good_.clear();
}

link::Keyring KeyWatcher::signers() const {
  if (last_good_.empty()) return keyring_;
  const ListRecord& record = keeper_.record();
  return link::with_ledger(record.applied_to(last_good_, id_), id_, ledger_.held(), record.cuts);
}

KeyFile KeyWatcher::read_own_key() const {
  KeyFile content = read_key_file(key_);
  for (const link::DeviceKey& key : device_keys_of(content, id_).keys) {
    if (key.id == id_) continue;
    throw InputError(fmt::format("{} is the key of device {}, but --id is {}", key_.string(), key.id, id_));
  }
  return content;
}

// The file may be lost, damaged or old. The record says whether it still counts.
KeyWatcher::Earlier KeyWatcher::load_kept(const fs::path& file, std::span<const link::DeviceKey> keys,
                                          const std::optional<link::Enrolment>& enrolment,
                                          const Loaded& loaded) {
  const std::string bytes = content_or_nothing(file, link::kMaxMemberListBytes);
  if (bytes == *loaded.list) return {loaded.keyring, loaded.offer.membership.generations};
  try {
    const link::MemberList list = parse_member_list(bytes, file);
    return {list.keyring(keys, enrolment), list.membership().generations};
  } catch (const InputError&) {
    return {};
  }
}

KeyWatcher::Loaded KeyWatcher::load(const KeyFile& content, std::vector<link::Notice>& ends,
                                    bool needs_earlier) const {
  const auto* shared = std::get_if<link::NetworkKey>(&content);
  const DeviceKeys own = device_keys_of(content, id_);
  const std::string warning = key_.string() +
                              " is a shared key: any device that has it can pose as any other. `canopy keys "
                              "certify` gives each its own";
  // A shared key obeys a list like any other key, or it would outlast its revocations and its roll.
  if (stamp_of(members_).front() < 0) {
    if (shared != nullptr)
      return {link::shared_keyring(*shared, id_), {own.authorities, {}, ""}, warning, true};
    throw InputError(
        fmt::format("a device's key needs the operator's member list. Copy it to {}, or name it with "
                    "--members",
                    members_.string()));
  }
  const auto bytes = std::make_shared<const std::string>(os::read_file(members_, link::kMaxMemberListBytes));
  const link::MemberList list = parse_member_list(*bytes, members_);
  // An operator who has lost the key in force cannot put the device's secret under it in a new key file.
  std::vector<link::DeviceKey> keys = own.keys;
  if (own.locker) {
    for (const link::DeviceKey& key :
         unlock_keys(content_or_nothing(earlier_keys_file_, kMaxLockedBytes), *own.locker)) {
      if (std::ranges::count(keys, key.issuer, &link::DeviceKey::issuer) == 0) keys.push_back(key);
    }
  }
  std::vector<link::DeviceKey> used;
  std::ranges::copy_if(keys, std::back_inserter(used),
                       [&](const link::DeviceKey& key) { return list.is_issued_by(key.issuer); });
  if (used.empty()) {
    for (const link::DeviceKey& key : own.keys) {
      if (std::optional<link::Notice> end = list.end_of(key.issuer)) ends.push_back(std::move(*end));
    }
    if (shared != nullptr) {
      throw InputError(
          fmt::format("{} is not signed with the shared key {}, so this device needs its own key file",
                      members_.string(), key_.string()));
    }
    throw InputError(
        fmt::format("{} is not from the operator that certified {}, or one of the two is from a key that has "
                    "been replaced",
                    members_.string(), key_.string()));
  }
  const link::Membership& membership = list.membership();
  Loaded loaded{list.keyring(used, own.enrolment),
                {own.authorities, membership, to_hex(list.digest()), list.lacks_notices()},
                fmt::format("using revision {} of the member list, with {} members", membership.revision,
                            membership.members.size()),
                shared != nullptr,
                bytes};
  loaded.locker = own.locker;
  if (needs_earlier) loaded.earlier = load_kept(earlier_list_file_, keys, own.enrolment, loaded);
  if (membership.generations.front().is_lost)
    loaded.interim = load_kept(interim_list_file_, keys, own.enrolment, loaded);
  if (role_of(membership.roles, id_) == link::Role::kGuest) {
    loaded.needs_saying = true;
    loaded.description +=
        fmt::format(". There device {} has the role guest, which is the role for --guest", id_);
  }
  if (role_of(membership.roles, id_) > link::Role::kGuest) {
    loaded.description =
        fmt::format("device {} has the role {} in {}. Only receivers and guests pool, so it has no peers",
                    id_, role_name(role_of(membership.roles, id_)), members_.string());
  } else if (own.enrolment && (loaded.keyring.empty() || lacks_next_generation(loaded.keyring))) {
    loaded.description += ". The keys are being rolled, and this device needs to enrol again";
  } else if (loaded.keyring.empty()) {
    const bool revoked = std::ranges::binary_search(membership.revoked, id_);
    loaded.description = fmt::format("device {} is {} in {}, so it has no peers", id_,
                                     revoked ? "revoked" : "not listed", members_.string());
  } else if (lacks_next_generation(loaded.keyring)) {
    loaded.description += ". The operator's key is being replaced, and this device needs its new key file";
  }
  if (shared != nullptr) loaded.description += ". " + warning;
  return loaded;
}

KeyWatcher::Look KeyWatcher::look(const std::optional<Stamps>& seen, bool needs_earlier,
                                  const std::optional<LastRead>& last) const {
  Look found{{stamp_of(key_), stamp_of(members_), stamp_of(ledger_file_)}, std::nullopt, ""};
  if (found.stamps == seen) return found;
  try {
    found.own_key = read_own_key();
  } catch (const InputError& error) {
    found.error = error.what();
    // The keys in use stay, so a new list must still be able to revoke them, and those of other devices.
    if (!last || (last->list_stamp == found.stamps[1] && last->ledger_stamp == found.stamps[2])) return found;
    found.own_key = last->own_key;
  }
  try {
    found.ledger_error = "";
    if (found.stamps[2][0] >= 0)
      found.ledger = read_ledger(ledger_file_, device_keys_of(*found.own_key, id_).keys);
  } catch (const InputError& error) {
    found.ledger_error = error.what();
  }
  try {
    found.loaded = load(*found.own_key, found.ends, needs_earlier);
    if (!found.error.empty())
      found.loaded->description += ". That is by the key as last read: " + found.error;
  } catch (const InputError& error) {
    if (found.error.empty()) found.error = error.what();
  }
  return found;
}

std::string KeyWatcher::take(const Look& found) {
  // A file that could not be read is read again, changed or not.
  seen_ = found.error.empty() ? std::optional(found.stamps) : std::nullopt;
  if (!found.loaded && found.error.empty()) return {};
  is_refused_ = true;
  if (!record_damage_.empty()) return record_damage_;
  bool has_learnt = false;
  for (const link::Notice& end : found.ends) has_learnt |= keeper_.record().obey(end);
  ledger_error_ = found.ledger_error.value_or(ledger_error_);
  if (found.own_key) ledger_.set_keys(device_keys_of(*found.own_key, id_).keys);
  if (!found.loaded) has_learnt |= ledger_.consider(found.ledger);
  if (has_learnt) follow_record();
  if (!found.loaded) return found.error;
  const Loaded& loaded = *found.loaded;
  const std::string refusal = keeper_.record().consider(loaded.offer, clock_ ? clock_() : 0);
  is_refused_ = !refusal.empty();
  if (!is_refused_) use(loaded);
  if (found.own_key && !is_refused_) last_read_ = {*found.own_key, found.stamps[1], found.stamps[2]};
  ledger_.consider(found.ledger);
  follow_record();
  if (!is_refused_) return {};
  return fmt::format("{} {}", (loaded.list ? members_ : key_).string(), refusal);
}

void KeyWatcher::use(const Loaded& taken) {
  listed_ = taken.keyring;
  last_good_.clear();
  needs_key_file_ = lacks_next_generation(listed_);
  if (!taken.list) return;
  const std::vector<link::Generation>& generations = taken.offer.membership.generations;
  const ListRecord& record = keeper_.record();
  const Forgotten forgotten = record.forgotten_by(taken.offer.membership);
  forgotten_ = in_words(forgotten);
  for (link::Credentials& keys : listed_)
    keys.is_group_key_exposed = !forgotten.revocations.empty() && keys.issuer == generations.back().issuer;

  if (earlier_.generations.empty()) earlier_ = taken.earlier;
  std::optional<std::uint32_t> disputed;
  if (record.outgoing && !forgotten.roll) {
    disputed = last_disputed(record.outgoing->generations, taken.offer.membership);
    if (!disputed) disputed = last_disputed(earlier_.generations, taken.offer.membership);
  }
  const bool is_revived = record.is_revived_by(taken.offer.membership);
  if (!disputed && !is_revived && is_behind(earlier_.generations, taken.offer.membership))
    earlier_.keyring.clear();
  const bool lacks_keys_in_force = forgotten.roll || generations.front().is_lost || is_revived;
  const link::Keyring of_interim = forgotten.roll || is_revived
                                       ? link::Keyring()
                                       : only_generation(taken.interim.keyring, generations.front().number);
  if (disputed) {
    const bool is_left = std::ranges::binary_search(record.left_behind, *disputed);
    listed_ = with_keys_before_roll(is_left ? link::Keyring() : only_generation(earlier_.keyring, *disputed),
                                    listed_, generations.back());
  } else if (lacks_keys_in_force) {
    // An older list than the last of the term before would bring back keys that have ended. A new list that
    // has forgotten no roll says itself which are in force.
    const bool is_latest =
        (record.outgoing && !record.outgoing->generations.empty() &&
         std::ranges::count(earlier_.generations, record.outgoing->generations.back().number,
                            &link::Generation::number) > 0) ||
        (!forgotten.roll && !earlier_.generations.empty() &&
         earlier_.generations.back().number == generations.front().number);
    listed_ = with_keys_before_roll(is_latest ? earlier_.keyring : of_interim, listed_, generations.back());
  } else if (!forgotten.members.empty()) {
    listed_ = with_members_of(earlier_.keyring, listed_);
  } else {
    earlier_ = {taken.keyring, generations};
    keeper_.keep_beside(earlier_list_file_, taken.list);
  }
  if (earlier_.generations != generations && of_interim.empty())
    keeper_.keep_beside(interim_list_file_, taken.list);
  starts_early_ = listed_.size() == 1 && (disputed || lacks_keys_in_force);
  if (taken.locker) lock_keys_in_use(*taken.locker);
}

void KeyWatcher::lock_keys_in_use(const link::Secret& locker) {
  std::vector<link::DeviceKey> keys;
  for (const link::Keyring* keyring : {&earlier_.keyring, &listed_}) {
    for (const link::Credentials& held : *keyring) {
      if (std::ranges::count(keys, held.issuer, &link::DeviceKey::issuer) == 0)
        keys.push_back({id_, held.issuer, held.device_secret});
    }
  }
  if (!keys.empty())
    keeper_.keep_beside(earlier_keys_file_, std::make_shared<const std::string>(lock_keys(keys, locker)));
}

std::string KeyWatcher::describe(const Loaded& taken) const {
  std::string text = taken.description;
  if (starts_early_) {
    text += fmt::format(
        ". This device lacks the keys that are in force until {}. Until then it has no peers but "
        "those that have this list too, and those only by unicast",
        gnss::utc_text({listed_.front().from_second, 0}));
  }
  if (!listed_.empty() && keeper_.record().is_put_off(listed_.front())) {
    text +=
        ". It puts off a roll that has taken place here, and this device does not go back to the keys that "
        "ended. Check the operator's clock, and order a roll for an early time";
  }
  if (!forgotten_.empty()) {
    text += fmt::format(". The new operator's key {}. Give `canopy keys reconcile` this device's record, {}",
                        forgotten_, keeper_.files()[0].string());
  } else if (is_outdated_) {
    text += ". But " + outdated_text();
  }
  return text;
}

std::string KeyWatcher::outdated_text() const {
  const Ids ids = ledger_.lacking(keeper_.record().unlisted_revocations());
  if (std::ranges::binary_search(ids, id_))
    return "this device has learnt that it is revoked. It has no peers until the operator certifies a new id "
           "for it";
  if (!ids.empty() && !listed_.empty() && listed_.back().card) {
    return fmt::format(
        "this device has learnt of the revocation of {}, and obeys that. Unless a peer brings the ledger, it "
        "needs to enrol again",
        first_few(ids));
  }
  return fmt::format(
      "this device has learnt {}, and obeys that. It needs the latest member list, and its key file if that "
      "has "
      "changed. If it has them, give `canopy keys reconcile` its record, {}",
      ids.empty() ? "that its operator's key has ended" : "of the revocation of " + first_few(ids),
      keeper_.files()[0].string());
}

std::string KeyWatcher::ledger_trouble() const {
  if (!ledger_error_.empty()) return ledger_error_;
  if (listed_.empty()) return {};
  const link::Credentials& own = listed_.back();
  const link::Ledger* const ledger = ledger_.held().ledger.get();
  if (ledger == nullptr) {
    const auto is_enroller = [](const auto& entry) { return entry.second == link::Role::kEnroller; };
    if (!own.card && !(own.roles && std::ranges::any_of(*own.roles, is_enroller))) return {};
    return fmt::format("this device hears no rider without the operator's ledger. Copy it to {}",
                       ledger_file_.string());
  }
  if (std::ranges::binary_search(ledger->revoked(), id_))
    return "the ledger revokes this device, so it has no peers";
  if (own.card && !card_end_) return "this device's card is void, so it has no peers until it enrols again";
  if (card_end_ && (fix_epoch_ == 0 && clock_ ? clock_() : fix_epoch_) >= *card_end_)
    return fmt::format("this device's card ended at {}, and it needs to enrol again",
                       gnss::utc_text({*card_end_, 0}));
  if (ledger_.is_split()) {
    return fmt::format(
        "this device has read two ledgers, each with something that the other lacks. Give `canopy keys "
        "reconcile` {} and {}",
        keeper_.files()[0].string(), ledger_.file().string());
  }
  if (keyring_.empty() || keyring_.back().riders->is_key_safe) return {};
  return "the ledger lacks a revocation that this device has read, so it pools only by unicast until it has "
         "the latest";
}

void KeyWatcher::note_ledger_trouble() {
  const std::string trouble = ledger_trouble();
  if (std::exchange(noted_trouble_, trouble) != trouble && !trouble.empty()) note_(trouble);
}

void KeyWatcher::follow_record() {
  const ListRecord& record = keeper_.record();
  const link::HeldLedger& held = ledger_.held();
  keyring_ = link::with_ledger(record.applied_to(listed_, id_), id_, held, record.cuts);
  is_outdated_ = !listed_.empty() &&
                 (record.ends_early(listed_) || !ledger_.lacking(record.unlisted_revocations()).empty());
  card_end_.reset();
  if (const std::optional<link::Card> card = keyring_.empty() ? std::nullopt : keyring_.back().card) {
    if (const link::Delegation* grantor = held.ledger->grantor_of(id_, *card, record.cuts))
      card_end_ = grantor->end_of(card->day);
  }
  keeper_.keep();
}

bool KeyWatcher::obey(std::span<const link::Notice> notices) {
  bool has_learnt = false;
  for (const link::Notice& notice : notices)
    has_learnt |= notice.ledger.ledger ? ledger_.consider(notice.ledger) : keeper_.record().obey(notice);
  if (!has_learnt) return false;
  const bool was_outdated = is_outdated_;
  follow_record();
  if (is_outdated_ && !was_outdated) note_("from a neighbour, " + outdated_text());
  return true;
}

bool KeyWatcher::note_fix(Epoch epoch) {
  fix_epoch_ = epoch;
  if (!keeper_.record().outlive(listed_, epoch)) return false;
  follow_record();
  return true;
}

fs::path KeyWatcher::beside_record(std::string_view ending) const {
  return fmt::format("{}.{}.{}", keeper_.files()[1].string(), id_, ending);
}

bool KeyWatcher::poll(std::int64_t now_ns) {
  if (keeper_.poll()) {
    // The list in use may now be an old one.
    is_reload_due_ = true;
    follow_record();
    return true;
  }
  if (ledger_.guard_against_full_disk()) keeper_.keep();
  if (looking_.valid()) {
    if (looking_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return false;
    const Look found = looking_.get();
    const std::string refusal = take(found);
    const bool is_repeated = std::exchange(reported_error_, found.error) == found.error && !found.loaded;
    if (!refusal.empty() && !is_repeated) {
      note_(refusal + ". The keys in use stay" +
            (found.loaded ? ". The record is " + keeper_.files()[0].string() : ""));
    }
    if (refusal.empty() && found.loaded) note_(describe(*found.loaded));
    note_ledger_trouble();
    return found.loaded || !found.ends.empty() || found.ledger.ledger;
  }
  if (key_.empty() || (checked_ns_ && now_ns - *checked_ns_ < kCheckPeriodNs)) return false;
  if (std::exchange(is_reload_due_, false)) {
    seen_.reset();
    reported_error_.clear();
  }
  checked_ns_ = now_ns;
  keeper_.keep();
  looking_ =
      looker_.run(std::bind_front(&KeyWatcher::look, this, seen_, earlier_.generations.empty(), last_read_));
  return false;
}

void KeyWatcher::wait() const {
  if (looking_.valid()) looking_.wait();
  keeper_.wait();
}

}  // namespace canopy::daemon
