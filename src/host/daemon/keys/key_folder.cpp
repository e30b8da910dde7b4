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
// A list that is further ahead than this, in revisions or in terms, is a thief's. Going on from its numbers
// could use them up.
constexpr std::uint32_t kMostAhead = 1'000'000;
// No clock gives a higher term, so that there is room to count on.
constexpr std::uint32_t kLatestDatedTerm = link::kNever - 100 * kMostAhead;
// Every key file names the lost keys, and a thief's list may have thousands.
constexpr std::size_t kMostLearntKeys = 16;

void make_private_folder(const fs::path& folder) {
  if (::mkdir(folder.c_str(), 0700) == 0 ? !os::sync_name(fs::canonical(folder)) : errno != EEXIST)
    os::fail("cannot make " + folder.string());
}

link::PublicKey public_key_of(const link::NetworkKey& key) { return link::issuer_of(key).public_key(); }

bool is_far_ahead(const link::Membership& list, const link::Membership& own) {
  return list.revision > std::uint64_t{own.revision} + kMostAhead;
}

// Devices would change over as each got the list, and the next roll would drop the keys that the rest use.
void require_not_past(std::uint32_t from_second, std::uint32_t now_second) {
  if (std::int64_t{from_second} + kTypingS >= now_second) return;
  throw InputError(fmt::format("{} has passed: it is now {}", gnss::utc_text({from_second, 0}),
                               gnss::utc_text({now_second, 0})));
}

}  // namespace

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
  // The list may be of an earlier release, or older than the operator's file.
  const std::vector<std::uint32_t> stated =
      is_key_new_ ? std::vector<std::uint32_t>() : read_operator_terms(operator_file());
  for (std::size_t k = 0; k < keys_.size(); ++k) {
    const link::PublicKey key = public_key_of(keys_[k]);
    const bool is_stated = k < stated.size() && is_credible(stated[k]);
    if (term_of(key) == 0) membership_.terms.push_back({key, is_stated ? stated[k] : next_term()});
  }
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
  for (const link::NetworkKey& key : keys_) {
    if (const std::optional<link::Notice> end = list.end_of(public_key_of(key)))
      membership_.ends[end->issuer] = end->until_second;
  }
  is_of_earlier_release_ = membership_.terms.empty();
  lacks_message_keys_ = list.lacks_message_keys();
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

bool KeyFolder::is_credible(std::uint32_t term) const {
  return term > 0 && term <= std::uint64_t{std::max(next_term(), kLatestDatedTerm)} + kMostAhead;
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
void KeyFolder::order_roll(link::Generation current, std::uint32_t from_second,
                           const link::PublicKey& issuer) {
  // A fast clock may have dated the keys in force, and must not hold up the next.
  current.from_second = std::min(current.from_second, std::max(now_second_, 1U) - 1);
  remember(link::Membership(membership_));
  std::uint32_t number = 0;
  while (membership_.knows_generation(number))
    number = ByteReader(link::random_secret()).get<std::uint32_t>() | link::kLeastDrawnNumber;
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
  has_migrated_ |= std::exchange(is_of_earlier_release_, false);
  for (link::Generation& generation : membership_.generations) generation.is_lost = !holds(generation.issuer);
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
  if (const Ids revoked = common(ids, membership_.revoked); !revoked.empty()) {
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
  }
  if (role && role != link::Role::kReceiver) {
    for (const DeviceId id : ids) membership_.roles[id] = *role;
  }
  admit(ids);
}

void KeyFolder::admit(std::span<const DeviceId> ids) {
  Ids members = united(membership_.members, ids);
  Drafts drafts;
  if (std::exchange(lacks_message_keys_, false) || is_of_earlier_release_ || members != membership_.members) {
    membership_.members = std::move(members);
    draft_list(drafts);
  }
  // A new key is there before its list, and is marked as having one only after it.
  if (is_key_new_) draft_keys(drafts);
  draft_device_files(drafts, ids);
  if (std::exchange(is_key_new_, false)) write_key_file(operator_file(), keys_.front());
  drafts.commit();
  sync();
}

void KeyFolder::migrate() { admit(Ids(membership_.members)); }

void KeyFolder::revoke(std::span<const DeviceId> ids) {
  if (const Ids unknown = without(without(ids, membership_.members), membership_.revoked); !unknown.empty())
    throw InputError(fmt::format("device {} was never certified", unknown.front()));
  if (!common(ids, membership_.members).empty()) renew_pending_roll();
  membership_.revoked = united(membership_.revoked, ids);
  membership_.members = without(membership_.members, ids);
  save({});
  for (const DeviceId id : ids) ::unlink(device_file(id).c_str());
}

void KeyFolder::roll(std::uint32_t from_second, bool new_operator_key) {
  require_not_past(from_second, now_second_);
  // Devices that have seen the pending key's signature take no list without it.
  const link::PublicKey issuer = new_operator_key && !has_pending_operator_key()
                                     ? make_operator_key()
                                     : membership_.generations.back().issuer;
  order_roll(current_generation(), from_second, issuer);
  save(new_operator_key ? std::span<const DeviceId>(membership_.members) : std::span<const DeviceId>());
}

// Whoever signed it held the folder's key, or a later one.
bool KeyFolder::continues_own_key(const Account& account) const {
  if (account.is_replaced || account.list.generations.empty()) return false;
  const link::PublicKey& own = membership_.generations.back().issuer;
  const auto is_no_earlier = [&](const link::PublicKey& key) {
    return holds(key) && term_of(key) >= term_of(own);
  };
  const std::uint32_t known = term_of(account.signer.key);
  return is_no_earlier(account.signer.key) || is_no_earlier(account.list.generations.back().issuer) ||
         (std::ranges::count(account.signer.after, own) > 0 && (known == 0 || known > term_of(own)));
}

void KeyFolder::learn_term(const link::PublicKey& key, std::uint32_t term) {
  if (term <= term_of(key) || holds(key)) return;
  const auto known = std::ranges::find(membership_.terms, key, &link::Term::key);
  (known == membership_.terms.end() ? membership_.terms.emplace_back() : *known) = {key, term};
  has_new_terms_ = true;
}

// Only the newest operator's key has a say. Any other has been replaced, perhaps because it was stolen, or
// was made in a copy of the folder that the operator has left behind.
std::vector<const link::Membership*> KeyFolder::learn_keys(std::span<const Account> accounts) {
  std::vector<const Account*> heirs;
  for (const Account& account : accounts) {
    if (continues_own_key(account) && !is_far_ahead(account.list, membership_)) heirs.push_back(&account);
  }
  for (const Account& account : accounts) {
    for (const link::Generation& generation : account.list.generations) {
      const std::uint32_t term = term_in(account.list.terms, generation.issuer);
      if (is_credible(term) && (generation.issuer == account.signer.key || term_of(generation.issuer) == 0))
        learn_term(generation.issuer, term);
    }
  }
  const auto learn_unknown = [&](const link::PublicKey& key, std::uint32_t term) {
    if (term_of(key) == 0) learn_term(key, term);
  };
  // Earlier releases had no terms.
  std::for_each(heirs.rbegin(), heirs.rend(), [&](const Account* heir) {
    learn_unknown(heir->list.generations.front().issuer, next_term());
    learn_unknown(heir->signer.key, next_term());
  });
  const auto rank = [&](const Account* heir) {
    return std::max(term_of(heir->signer.key), term_of(heir->list.generations.back().issuer));
  };
  const std::uint32_t highest = heirs.empty() ? 0 : rank(std::ranges::max(heirs, {}, rank));
  std::vector<const link::Membership*> believed;
  for (const Account* heir : heirs) {
    if (rank(heir) == highest) believed.push_back(&heir->list);
  }
  for (const link::Membership* list : believed) learn_unknown(list->generations.back().issuer, next_term());
  // A device with a key file of an earlier release leaves its key only for one that names it.
  for (const Account& account : accounts) {
    for (const link::Generation& generation : account.list.generations) learn_unknown(generation.issuer, 1);
    for (const link::PublicKey& key : account.signer.after) learn_unknown(key, 1);
  }
  for (const link::Membership* list : believed) {
    for (const link::Term& term : std::span(list->terms).first(std::min(list->terms.size(), kMostLearntKeys)))
      learn_unknown(term.key, 1);
  }
  return believed;
}

// An id's key is the same in every list. So one that has had two roles may have two holders, and either could
// use the other's role. A signer moves every fix, so none is taken on the word of a key that has no say.
void KeyFolder::learn_ids(const link::Membership& list, bool is_believed) {
  Ids doubtful;
  std::ranges::copy_if(list.members, std::back_inserter(doubtful), [&](DeviceId id) {
    const link::Role role = role_of(list.roles, id);
    if (std::ranges::binary_search(membership_.members, id)) return role != role_of(membership_.roles, id);
    return !is_believed && (role == link::Role::kBulletin || role == link::Role::kAllClear);
  });
  membership_.revoked = united(membership_.revoked, list.revoked);
  revoked_for_role_ = united(revoked_for_role_, without(doubtful, membership_.revoked));
  membership_.revoked = united(membership_.revoked, doubtful);
  membership_.members = without(united(membership_.members, list.members), membership_.revoked);
  membership_.roles.insert(list.roles.begin(), list.roles.end());
}

// The rolls of a key that has no say are a thief's, or true ones that a backup has forgotten. One that has
// started is therefore neither adopted nor undone. Call once the list has its generations.
void KeyFolder::dispute(std::span<const link::Membership* const> lists) {
  const std::uint32_t first_term = term_of(membership_.generations.front().issuer);
  link::Membership heard_of;
  for (const link::Membership* list : lists) {
    if (list->generations.empty()) continue;
    const link::Generation& current = in_force(*list, now_second_);
    if (!membership_.knows_generation(current.number) && term_of(current.issuer) >= first_term)
      membership_.disputed = united(membership_.disputed, {&current.number, 1});
    heard_of.generations.insert(heard_of.generations.end(), {current, list->generations.back()});
  }
  remember(heard_of);
}

// Some device would refuse a list of that key, or has heard of its end and never uses it again.
bool KeyFolder::must_replace(const link::PublicKey& key, std::span<const Account> accounts) const {
  const auto outranks = [&](const link::Term& term) {
    return term.key != key && term.number >= std::max(term_of(key), 2U);
  };
  const auto objects = [&](const Account& account) {
    return account.list.ends.contains(key) || std::ranges::count(account.signer.after, key) > 0 ||
           (is_far_ahead(account.list, membership_) &&
            std::ranges::count(account.list.generations, key, &link::Generation::issuer) > 0);
  };
  return !holds(key) || std::ranges::any_of(membership_.terms, outranks) ||
         std::ranges::any_of(accounts, objects);
}

void KeyFolder::reconcile(std::span<const fs::path> files, std::optional<std::uint32_t> from_second,
                          bool are_trusted) {
  if (from_second) require_not_past(*from_second, now_second_);
  const link::Membership own = membership_;
  std::vector<Account> accounts;
  for (const fs::path& file : files)
    std::ranges::move(read_accounts(file, own.terms, are_trusted), std::back_inserter(accounts));
  std::ranges::stable_sort(accounts, std::greater(),
                           [](const Account& account) { return account.list.revision; });

  const std::vector<const link::Membership*> believed = learn_keys(accounts);
  remember(own);
  for (const link::Membership* list : believed) {
    learn_ids(*list, true);
    remember(*list);
  }
  std::vector<const link::Membership*> others;
  for (const Account& account : accounts) {
    if (!is_far_ahead(account.list, own))
      membership_.revision = std::max(membership_.revision, account.list.revision);
    if (std::ranges::count(believed, &account.list) > 0) continue;
    learn_ids(account.list, false);
    others.push_back(&account.list);
  }

  const Succession found = succession_of(own, believed, membership_.terms, now_second_);
  const std::uint32_t roll_second =
      from_second.value_or(std::min(now_second_ + kRollLeadS, found.key_ends_at));
  if (must_replace(found.issuer, accounts)) {
    order_roll(found.current, roll_second, make_operator_key());
  } else if (found.latest == nullptr) {
    order_roll(found.current, roll_second, found.issuer);
  } else {
    membership_.generations = found.latest->generations;
    // That list has given its keys to devices that only another has revoked.
    if (!common(found.latest->members, membership_.revoked).empty())
      has_pending_roll() ? renew_pending_roll() : order_roll(found.current, roll_second, found.issuer);
  }
  if (membership_.generations.front().number != own.generations.front().number) membership_.disputed.clear();
  for (const link::Membership* list : believed) {
    if (list->generations.front().number == membership_.generations.front().number)
      membership_.disputed = united(membership_.disputed, list->disputed);
  }
  dispute(others);
  // A run that was killed may have made the change, and never asked for the files.
  has_new_terms_ = has_new_terms_ || changes_operator_key() || found.issuer != own.generations.back().issuer;
  save(has_new_terms_ ? membership_.members : without(membership_.members, own.members));
  for (const DeviceId id : without(own.members, membership_.members)) ::unlink(device_file(id).c_str());
}

}  // namespace canopy::daemon
