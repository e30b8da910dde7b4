#include "daemon/keys/key_folder.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "base/invariant.h"
#include "daemon/keys/succession.h"
#include "gnss/time.h"
#include "os/file.h"

namespace canopy::daemon {
namespace {

namespace fs = std::filesystem;

// A generation that was replaced this long ago is left out of the next list.
constexpr std::uint32_t kReplacedKeptS = 86400;
// A time that has passed by less than this means "now".
constexpr std::uint32_t kTypingS = 60;

link::PublicKey public_key_of(const link::NetworkKey& key) { return link::issuer_of(key).public_key(); }

}  // namespace

void KeyFolder::make_private_folder(const fs::path& folder) {
  if (::mkdir(folder.c_str(), 0700) == 0 ? !os::sync_name(fs::canonical(folder)) : errno != EEXIST)
    os::fail("cannot make " + folder.string());
}

KeyFolder::KeyFolder(fs::path folder, Open open, std::uint32_t now_second)
    : folder_(std::move(folder)), now_second_(now_second) {
  if (open == Open::kOrCreate) make_private_folder(folder_);
  lock_ = os::Descriptor(::open(folder_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock_ || ::flock(lock_.get(), LOCK_EX) != 0) os::fail("cannot open " + folder_.string());
  const bool has_list = fs::exists(member_list());
  if (!has_list && open == Open::kExisting) {
    throw InputError(folder_.string() + " holds no member list. `canopy keys certify` makes one");
  }
  if (!has_list && open == Open::kOrCreate) {
    is_key_new_ = !fs::exists(operator_file());
    adopts_key_ = !is_key_new_;
    // A list made afresh would forget who was revoked, and running daemons would refuse it.
    if (fs::exists(devices()) || (adopts_key_ && has_signed_a_list(operator_file()))) {
      throw InputError(member_list().string() +
                       " is missing. `canopy keys reconcile` makes it again from a device's list or record");
    }
  }
  keys_ = is_key_new_ ? std::vector{link::random_secret()} : read_operator_keys(operator_file());
  if (has_list) {
    read_list();
  } else {
    membership_.generations = {
        {.issuer = public_key_of(keys_[open == Open::kToReconcile ? 0 : keys_.size() - 1])}};
  }
  // A command that was killed before its list had a name may have left a key that nothing uses.
  newest_used_key_ = has_list || has_draft(member_list()) ? membership_.generations.back().issuer
                                                          : public_key_of(keys_.back());
  // The list may be of an earlier release, or older than the operator's file.
  const std::vector<std::uint32_t> stated =
      is_key_new_ ? std::vector<std::uint32_t>() : read_operator_terms(operator_file());
  for (std::size_t k = 0; k < keys_.size(); ++k) {
    const link::PublicKey key = public_key_of(keys_[k]);
    const bool is_stated = k < stated.size() && is_credible(stated[k], kLatestDatedTerm);
    if (term_of(key) == 0) membership_.terms.push_back({key, is_stated ? stated[k] : next_term()});
  }
  read_ledger();
}

void KeyFolder::read_list() {
  const link::MemberList list = read_member_list(member_list());
  if (list.has_unknown_sections())
    throw InputError(member_list().string() +
                     " is from a later release, and this one would lose a part of it");
  membership_ = list.membership();
  std::vector<link::Generation>& generations = membership_.generations;
  if (!holds(generations.back().issuer)) {
    throw InputError(fmt::format(
        "{} was signed with another operator's key than those in {}. If that key is lost, move the "
        "list elsewhere, put back the list of the same backup, and run `canopy keys reconcile` with "
        "the one that you moved",
        member_list().string(), operator_file().string()));
  }
  // A list names every key that the file had.
  for (std::size_t k = 0; !membership_.terms.empty() && public_key_of(keys_[k]) != generations.back().issuer;
       ++k) {
    if (term_of(public_key_of(keys_[k])) == 0)
      throw InputError(fmt::format("key {} in {} is damaged, or is not this network's. Restore that file",
                                   k + 1, operator_file().string()));
  }
  is_roll_last_ = generations.size() > 1 && !membership_.terms.empty() &&
                  !std::ranges::binary_search(membership_.past.numbers, generations.back().number);
  for (const link::NetworkKey& key : keys_) {
    if (const std::optional<link::Notice> end = list.end_of(public_key_of(key)))
      membership_.ends[end->issuer] = end->until_second;
  }
  is_of_earlier_release_ = membership_.terms.empty();
  had_message_keys_ = membership_.has_message_keys();
  if (is_of_earlier_release_) membership_.lacks_message_keys = false;
  remember(list.membership());
  if (generations.size() > 1 && generations.back().from_second + std::int64_t{kReplacedKeptS} < now_second_)
    generations.erase(generations.begin());
  // Release 0.2.0 left a revoked device the keys of a pending roll.
  if (list.lacks_notices()) renew_pending_roll();
}

bool KeyFolder::holds(const link::PublicKey& key) const {
  return std::ranges::count(keys_, key, public_key_of) > 0;
}

std::uint32_t KeyFolder::term_of(const link::PublicKey& key) const { return term_in(membership_.terms, key); }

std::uint32_t KeyFolder::next_term() const {
  return membership_.terms.empty() ? 1
                                   : std::ranges::max(membership_.terms, {}, &link::Term::number).number + 1;
}

// Two copies of a folder may not know of each other's keys. The date then makes the later key the higher one,
// and the count does so under a wrong clock.
std::uint32_t KeyFolder::new_term() const {
  return std::max(next_term(), std::min(now_second_, kLatestDatedTerm));
}

bool KeyFolder::is_credible(std::uint32_t term, std::uint32_t latest_date) const {
  return term > 0 && term <= std::uint64_t{std::max(next_term(), latest_date)} + kMostAhead;
}

Authority KeyFolder::authority_of(const link::PublicKey& key) const {
  Authority authority{key, term_of(key)};
  for (const link::Term& term : membership_.terms) {
    if (term.number < authority.term) authority.after.push_back(term.key);
  }
  return authority;
}

// A device that has had one of a list's generations can then tell that the next list knows of it.
void KeyFolder::remember(const link::Membership& list) {
  link::History& past = membership_.past;
  past.up_to = std::max(past.up_to, list.past.up_to);
  // Only a thief's list has so many.
  if (past.numbers.size() + list.past.numbers.size() <= link::kMaxPastGenerations / 2)
    past.numbers = united(past.numbers, list.past.numbers);
  for (const link::Generation& generation : list.generations) {
    past.numbers = united(past.numbers, {&generation.number, 1});
    if (generation.from_second > now_second_)
      first_roll_second_ = std::min(first_roll_second_, generation.from_second);
  }
  std::erase_if(past.numbers, [&](std::uint32_t number) { return number <= past.up_to; });
}

bool KeyFolder::has_pending_roll() const {
  return membership_.generations.size() > 1 && membership_.generations.back().from_second > now_second_;
}

std::uint32_t KeyFolder::needed_by_second() const {
  return std::min(first_roll_second_, membership_.generations.back().from_second);
}

link::Generation KeyFolder::current_generation() const { return in_force(membership_, now_second_); }

bool KeyFolder::changes_operator_key() const {
  return membership_.generations.front().issuer != membership_.generations.back().issuer;
}

// Keys follow from the number. A count or a date could give a restored list, or a wrong clock, the keys of a
// roll that it has forgotten.
std::uint32_t KeyFolder::draw_generation() const {
  std::uint32_t number = 0;
  while (membership_.knows_generation(number))
    number = ByteReader(link::random_secret()).get<std::uint32_t>() | link::kLeastDrawnNumber;
  return number;
}

void KeyFolder::order_roll(link::Generation current, std::uint32_t from_second,
                           const link::PublicKey& issuer) {
  // A fast clock may have dated the keys in force, and must not hold up the next.
  current.from_second = std::min(current.from_second, std::max(now_second_, 1U) - 1);
  remember(link::Membership(membership_));
  const std::uint32_t number = draw_generation();
  if (current.number != membership_.generations.front().number) membership_.disputed.clear();
  membership_.generations = {current, {number, std::max(from_second, now_second_), issuer}};
  has_renewed_roll_ = true;
}

// The lists so far have given newly revoked devices the keys of the generation that is to come.
void KeyFolder::renew_pending_roll() {
  if (!has_pending_roll()) return;
  const link::Generation next = membership_.generations.back();
  order_roll(membership_.generations.front(), next.from_second, next.issuer);
}

// No key is ever dropped from the file, since the list may be an old copy.
link::PublicKey KeyFolder::make_operator_key() {
  keys_.push_back(link::random_secret());
  membership_.terms.push_back({public_key_of(keys_.back()), new_term()});
  has_new_operator_key_ = has_new_terms_ = true;
  return membership_.terms.back().key;
}

void KeyFolder::draft_device_files(Drafts& drafts, std::span<const DeviceId> ids) const {
  DeviceKeys content;
  std::vector<link::NetworkKey> used;
  for (const link::Generation& generation : membership_.generations) {
    if (!holds(generation.issuer) || (!used.empty() && content.authorities.back().key == generation.issuer))
      continue;
    used.push_back(link::key_of(generation, keys_));
    content.authorities.push_back(authority_of(generation.issuer));
  }
  const fs::path folder = drafts.add_folder(devices());
  for (const DeviceId id : ids) {
    content.keys.clear();
    for (std::size_t k = 0; k < used.size(); ++k)
      content.keys.push_back({id, content.authorities[k].key, link::device_secret(used[k], id)});
    content.locker = link::locker_secret(keys_.front(), id);
    draft_device_keys(drafts, folder / device_file(id).filename(), content);
  }
  drafts.close_folder();
  sync();
}

// One call for all the devices' files, which may be a million.
void KeyFolder::sync() const {
  if (::syncfs(lock_.get()) != 0) os::fail("cannot write " + devices().string());
}

void KeyFolder::draft_keys(Drafts& drafts) const {
  std::vector<std::uint32_t> terms;
  terms.reserve(keys_.size());
  for (const link::NetworkKey& key : keys_) terms.push_back(term_of(public_key_of(key)));
  draft_operator_keys(drafts, operator_file(), keys_, terms);
}

void KeyFolder::draft_list(Drafts& drafts) {
  CANOPY_INVARIANT(common(membership_.members, membership_.revoked).empty());
  CANOPY_INVARIANT(holds(membership_.generations.back().issuer));
  require_room_for(membership_.members.size() + membership_.revoked.size());
  if (membership_.terms.size() > link::kMaxOperatorKeys ||
      std::max(membership_.past.numbers.size(), membership_.disputed.size()) > link::kMaxPastGenerations)
    throw InputError("the member list has no room for another roll");
  std::erase_if(membership_.roles, [&](const auto& entry) {
    return !std::ranges::binary_search(membership_.members, entry.first);
  });
  if (!changes_operator_key()) membership_.disputed.clear();
  ++membership_.revision;
  is_roll_last_ = false;
  has_migrated_ |= std::exchange(is_of_earlier_release_, false);
  for (link::Generation& generation : membership_.generations) generation.is_lost = !holds(generation.issuer);
  draft_ledger(drafts);
  draft_member_list(drafts, member_list(), link::sign_member_list(membership_, keys_));
}

// A new operator's key is there before the files that need it.
void KeyFolder::save(std::span<const DeviceId> with_key_files) {
  Drafts drafts;
  if (has_new_operator_key_) draft_keys(drafts);
  if (!with_key_files.empty()) draft_device_files(drafts, with_key_files);
  draft_list(drafts);
  drafts.commit();
  if (!with_key_files.empty()) sync();
}

void KeyFolder::certify(std::span<const DeviceId> ids, std::optional<link::Role> role) {
  for (const DeviceId id : without(ids, membership_.members)) {
    if (is_riders(id)) throw InputError(fmt::format("an enrolment key may grant id {}. Choose another", id));
  }
  const Ids all_revoked = united(membership_.revoked, signed_ledger_ ? signed_ledger_->revoked() : Ids());
  if (const Ids revoked = common(ids, all_revoked); !revoked.empty()) {
    throw InputError(fmt::format(
        "device {} is revoked, and its key would be the same again. Give it a new id", revoked.front()));
  }
  for (const DeviceId id : common(ids, membership_.members)) {
    // An anchor needs no key file, so whoever names its id without the role means a new receiver.
    const link::Role held = role_of(membership_.roles, id);
    if (held != role.value_or(held == link::Role::kAnchor ? link::Role::kReceiver : held)) {
      throw InputError(fmt::format("device {} has the role {}, and a role never changes. Give it a new id",
                                   id, role_name(held)));
    }
    const auto has_other_role = [&](DeviceId other) { return role_of(membership_.roles, other) != held; };
    if (!role && is_signer(held) && std::ranges::any_of(ids, has_other_role)) {
      throw InputError(fmt::format(
          "id {} has the role {}, and its key file must not be handed out with devices'. Leave it out", id,
          role_name(held)));
    }
  }
  if (role && role != link::Role::kReceiver) {
    for (const DeviceId id : ids) membership_.roles[id] = *role;
  }
  admit(ids);
}

void KeyFolder::admit(std::span<const DeviceId> ids) {
  Ids members = united(membership_.members, ids);
  Drafts drafts;
  if (has_new_message_keys() || is_of_earlier_release_ || members != membership_.members) {
    membership_.members = std::move(members);
    draft_list(drafts);
  } else if (is_ledger_due_) {
    draft_ledger(drafts);
  }
  // A new key is there before its list, and is marked as having one only after it.
  if (is_key_new_) draft_keys(drafts);
  draft_device_files(drafts, ids);
  if (std::exchange(is_key_new_, false)) write_key_file(operator_file(), keys_.front());
  drafts.commit();
  sync();
}

void KeyFolder::migrate() {
  membership_.lacks_message_keys = false;
  admit(Ids(membership_.members));
}

void KeyFolder::revoke(std::span<const DeviceId> all_ids, std::optional<std::uint32_t> from_second) {
  const Ids unlisted = without(without(all_ids, membership_.members), membership_.revoked);
  for (const DeviceId id : unlisted) {
    // A restored list may lack an enrolment key that the ledger has.
    const bool is_enroller = signed_ledger_ && std::ranges::count(signed_ledger_->delegations(), id,
                                                                  &link::Delegation::enroller) > 0;
    if (!is_riders(id) && !is_enroller) throw InputError(fmt::format("device {} was never certified", id));
  }
  cut_enrollers(all_ids, from_second);
  if (ledger_) ledger_->revoke(all_ids);
  const Ids ids = without(all_ids, unlisted);
  if (ids.empty() && ledger_) {
    Drafts drafts;
    draft_ledger(drafts);
    return drafts.commit();
  }
  if (!common(ids, membership_.members).empty()) renew_pending_roll();
  membership_.revoked = united(membership_.revoked, ids);
  membership_.lacks_message_keys = false;
  membership_.members = without(membership_.members, ids);
  save({});
  for (const DeviceId id : ids) ::unlink(device_file(id).c_str());
}

// Devices would change over as each got the list, and the next roll would drop the keys that the rest use.
void KeyFolder::require_not_past(std::uint32_t from_second) const {
  if (std::int64_t{from_second} + kTypingS >= now_second_) return;
  throw InputError(fmt::format("{} has passed: it is now {}", gnss::utc_text({from_second, 0}),
                               gnss::utc_text({now_second_, 0})));
}

void KeyFolder::roll(std::optional<std::uint32_t> from_second, bool new_operator_key) {
  const link::Generation last = membership_.generations.back();
  const std::uint32_t second = from_second.value_or(
      std::min(now_second_ + kRollLeadS, has_pending_operator_key() ? last.from_second : link::kNever));
  // A run that was killed has ordered this very roll. Another would drop the keys that every device still
  // uses.
  const bool is_repeated = is_roll_last_ && second <= last.from_second &&
                           last.from_second - second <= kTypingS && !has_pending_roll() &&
                           (changes_operator_key() || !new_operator_key);
  if (is_repeated) return admit(changes_operator_key() ? membership_.members : Ids());
  require_not_past(second);
  // Devices that have seen the pending key's signature take no list without it.
  order_roll(current_generation(), second,
             new_operator_key && !has_pending_operator_key() ? make_operator_key() : last.issuer);
  save(changes_operator_key() ? std::span<const DeviceId>(membership_.members) : std::span<const DeviceId>());
}

}  // namespace canopy::daemon
