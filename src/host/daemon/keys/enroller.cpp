#include "daemon/keys/enroller.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sodium.h>
#include <sys/file.h>

#include <sstream>

#include "daemon/keys/ledger_file.h"
#include "daemon/keys/roles.h"
#include "gnss/time.h"
#include "os/file.h"

namespace canopy::daemon {
namespace {

namespace fs = std::filesystem;

constexpr const char* kKeyName = "key";
constexpr const char* kDayName = "day";
constexpr const char* kGrantsName = "granted";
constexpr std::string_view kDayWord = "canopy-enrolment-key-1";
constexpr std::size_t kMaxSmallFileBytes = 1 << 20;
constexpr mode_t kOwnerAlone = 0600;
constexpr mode_t kEveryone = 0644;

std::string day_key_text(const DayKey& key) {
  const std::string line = fmt::format("{} {} {} {}", kDayWord, key.enroller, key.day, to_hex(key.secret));
  return fmt::format("{} {}\n", line, checksum_of(line));
}

os::Descriptor locked(const fs::path& folder) {
  os::Descriptor lock(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock || ::flock(lock.get(), LOCK_EX) != 0) os::fail("cannot open " + folder.string());
  if (!fs::exists(folder / kDayName))
    throw InputError(folder.string() + " is not a service's folder. `canopy keys delegate` makes one");
  if (!fs::exists(folder / kGrantsName)) {
    throw InputError(
        fmt::format("{} is missing. Move it here from the service that has had these ids. If it is lost, "
                    "delegate other ids",
                    (folder / kGrantsName).string()));
  }
  return lock;
}

}  // namespace

void prepare_service(const fs::path& service, bool has_new_ids) {
  if (fs::exists(service / kKeyName) && !fs::exists(service / kDayName) && !fs::exists(service / kGrantsName))
    throw InputError(service.string() + " holds a device's key. The service needs a folder of its own");
  if (has_new_ids) Grants::create(service / kGrantsName);
}

void furnish_service(const fs::path& service, const fs::path& operators_folder, const DayKey& key) {
  Drafts drafts;
  drafts.add(service / kDayName, day_key_text(key), kOwnerAlone, Drafts::Sync::kYes);
  const auto copy = [&](const fs::path& from, const char* name, mode_t mode) {
    drafts.add(service / name, os::read_file(operators_folder / from, link::kMaxMemberListBytes), mode,
               Drafts::Sync::kYes);
  };
  copy(kLedgerName, kLedgerName, kEveryone);
  copy(kMemberListName, kMemberListName, kEveryone);
  copy(fmt::format("devices/{}.key", key.enroller), kKeyName, kOwnerAlone);
  drafts.commit();
}

DayKey parse_day_key(std::string_view text, const fs::path& file) {
  std::istringstream in{std::string(text)};
  std::string word;
  DayKey key;
  in >> word >> key.enroller >> key.day >> word;
  key.secret = one_from_hex(word).value_or(link::Secret{});
  if (day_key_text(key) != text)
    throw InputError(file.string() + " is not a whole enrolment key. `canopy keys delegate` writes it again");
  return key;
}

Enroller::Enroller(fs::path folder, std::size_t per_account, std::uint32_t now_second)
    : folder_(std::move(folder)),
      per_account_(per_account),
      lock_(locked(folder_)),
      grants_(folder_ / kGrantsName) {
  refresh(now_second);
}

void Enroller::load() {
  const auto name = [&](const char* file) { return (folder_ / file).string(); };
  key_ = parse_day_key(os::read_file(name(kDayName), kMaxSmallFileBytes), name(kDayName));
  const KeyFile content = read_key_file(name(kKeyName));
  const auto* own = std::get_if<DeviceKeys>(&content);
  if (own == nullptr || own->keys.back().id != key_.enroller) {
    throw InputError(fmt::format("{} is not the key file of id {}, to which {} belongs", name(kKeyName),
                                 key_.enroller, name(kDayName)));
  }
  const std::string list_text = os::read_file(name(kMemberListName), link::kMaxMemberListBytes);
  const link::MemberList list = parse_member_list(list_text, name(kMemberListName));
  const link::HeldLedger held = read_ledger(name(kLedgerName), own->keys);
  if (held.ledger->cuts().contains(key_.enroller) ||
      std::ranges::binary_search(list.membership().revoked, key_.enroller))
    throw InputError(fmt::format("enrolment key {} is revoked", key_.enroller));
  const link::PublicKey& newest = own->authorities.back().key;
  common_.enrolment.group_keys = list.group_keys(own->keys);
  common_.authorities = own->authorities;
  if (!held.key || !held.ledger->seal().names(newest) || !list.is_issued_by(newest) ||
      common_.enrolment.group_keys.empty()) {
    throw InputError(fmt::format(
        "the files in {} do not belong together. Copy the operator's `members` and `ledger` there, and "
        "devices/{}.key as `key`",
        folder_.string(), key_.enroller));
  }
  common_.ledger_key = *held.key;
  common_.seal = held.ledger->seal();
  ledger_ = held.ledger;
  list_.assign(list_text.begin(), list_text.end());
  list_tag_ = tag_of(list);

  signer_ = link::day_signer(key_.secret);
  const auto delegation = std::ranges::find_if(ledger_->delegations(), [&](const link::Delegation& one) {
    return one.has_day(key_.day) && one.day_keys[key_.day - one.first_day] == signer_.public_key();
  });
  if (delegation == ledger_->delegations().end())
    throw InputError(fmt::format("{} lacks enrolment key {}", name(kLedgerName), key_.enroller));
  delegation_ = *delegation;
  taken_ = {std::vector<bool>(delegation_.receivers.size()), std::vector<bool>(delegation_.guests.size())};
  for (const auto& [id, grant] : grants_.all()) mark_taken(id);
  for (const Ids* ids : {&ledger_->revoked(), &list.membership().members}) {
    for (const DeviceId id : *ids) mark_taken(id);
  }
}

void Enroller::refresh(std::uint32_t now_second) try {
  const auto stamps = [&] {
    std::vector<FileStamp> all;
    for (const char* name : {kKeyName, kDayName, kMemberListName, kLedgerName})
      all.push_back(stamp_of(folder_ / name));
    return all;
  };
  if (const std::vector<FileStamp> found = stamps(); found != stamps_ || !failure_.empty()) {
    load();
    stamps_ = found;
  }
  today_ = link::day_of(now_second);
  // A clock that is far too fast must not destroy the key.
  if (today_ > key_.day && !delegation_.has_day(today_)) {
    const auto end = static_cast<std::int64_t>(delegation_.first_day + delegation_.day_keys.size());
    throw InputError(fmt::format("enrolment key {} ended at {}. `canopy keys delegate` makes another",
                                 key_.enroller, gnss::utc_text({end * link::kDayS, 0})));
  }
  if (today_ > key_.day) {
    key_ = {key_.enroller, today_, link::later_day_secret(key_.secret, today_ - key_.day)};
    signer_ = link::day_signer(key_.secret);
    Drafts drafts;
    drafts.add(folder_ / kDayName, day_key_text(key_), kOwnerAlone, Drafts::Sync::kYes);
    drafts.commit();
  }
  failure_.clear();
} catch (const InputError& error) {
  failure_ = error.what();
  throw;
}

const link::IdRange& Enroller::range_of(link::Role role) const {
  return role == link::Role::kGuest ? delegation_.guests : delegation_.receivers;
}

void Enroller::mark_taken(DeviceId id) {
  if (delegation_.receivers.contains(id)) taken_[0][id - delegation_.receivers.first] = true;
  if (delegation_.guests.contains(id)) taken_[1][id - delegation_.guests.first] = true;
}

// An id gives its rider's place on the ring, and so who samples it. No rider may foresee that.
DeviceId Enroller::draw_id(link::Role role) {
  const std::vector<bool>& taken = taken_[role == link::Role::kGuest ? 1 : 0];
  const std::uint32_t start = ::randombytes_uniform(static_cast<std::uint32_t>(taken.size()));
  for (std::size_t step = 0; step < taken.size(); ++step) {
    const std::size_t place = (start + step) % taken.size();
    if (!taken[place]) return range_of(role).first + static_cast<DeviceId>(place);
  }
  throw InputError(
      fmt::format("enrolment key {} has no id left for a {}", key_.enroller, link::role_name(role)));
}

// A revoked id counts against its account for good, or a liar would simply enrol again.
DeviceId Enroller::id_for(const Grant& wish, link::Role role) {
  std::optional<DeviceId> own;
  std::size_t others = 0;
  for (const Grant& grant : grants_.of_account(wish.account)) {
    const bool is_revoked = std::ranges::binary_search(ledger_->revoked(), grant.id);
    if (grant.key == wish.key && is_revoked) throw InputError(fmt::format("id {} is revoked", grant.id));
    if (grant.key == wish.key && range_of(role).contains(grant.id)) {
      own = grant.id;
      if (grant.end_day > today_) return grant.id;
    } else if (is_revoked || grant.end_day > today_) {
      ++others;
    }
  }
  if (others >= per_account_)
    throw InputError(fmt::format("the account has {} ids that are in use or revoked", others));
  return own ? *own : draw_id(role);
}

Enroller::Granted Enroller::enrol(std::string_view account, link::Role role, std::string_view word) {
  if (!failure_.empty()) throw InputError(failure_);
  const Request request = parse_request(word);
  Grant grant{0, static_cast<link::Day>(delegation_.end_of(key_.day) / link::kDayS),
              grant_digest(bytes_of(account)), grant_digest(request.key)};
  grant.id = id_for(grant, role);
  Answer answer = common_;
  answer.id = grant.id;
  answer.enrolment.card = link::sign_card(signer_, grant.id, key_.day, request.key);
  if (request.list_tag != list_tag_) answer.list = list_;
  answer.offset = ledger_->starts_with(request.ledger) ? request.ledger.length : 0;
  ByteWriter(answer.entries).put_bytes(ledger_->entries().subspan(answer.offset));
  Granted granted{grant.id, answer_word(answer)};
  grants_.add(grant);
  mark_taken(grant.id);
  return granted;
}

}  // namespace canopy::daemon
