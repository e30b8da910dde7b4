// The part of KeyFolder that learns from devices' lists and records.
#include <unistd.h>

#include <algorithm>

#include "daemon/keys/key_folder.h"
#include "daemon/keys/succession.h"

namespace canopy::daemon {
namespace {

namespace fs = std::filesystem;

// Every key file names the lost keys, and a thief's list may have thousands.
constexpr std::size_t kMostLearntKeys = 16;

bool is_far_ahead(const link::Membership& list, const link::Membership& own) {
  return list.revision > std::uint64_t{own.revision} + kMostAhead;
}

}  // namespace

// Whoever signed it held the folder's key, or a later one.
bool KeyFolder::continues_own_key(const Account& account) const {
  if (account.is_replaced || account.list.generations.empty()) return false;
  const link::PublicKey& own = newest_used_key_;
  const auto is_no_earlier = [&](const link::PublicKey& key) {
    return holds(key) && term_of(key) >= term_of(own);
  };
  const std::uint32_t known = term_of(account.signer.key);
  return is_no_earlier(account.signer.key) || is_no_earlier(account.list.generations.back().issuer) ||
         (std::ranges::count(account.signer.after, own) > 0 && (known == 0 || known > term_of(own)));
}

// Whether its key is later than the folder's. If it does not continue that one, it was made from an older
// backup, or by a thief of an older key.
bool KeyFolder::has_later_key(const Account& account) const {
  const std::uint32_t term = term_in(account.list.terms, account.signer.key);
  return !account.is_replaced && !account.list.generations.empty() && term_of(account.signer.key) == 0 &&
         term > term_of(newest_used_key_) &&
         is_credible(term, account.signed_list ? new_term() : kLatestDatedTerm);
}

// If the list is the operator's own, doubt would revoke sound signers for good, or put a generation in force
// that the devices have left or never used.
void KeyFolder::require_no_harm_in_doubting(const link::Membership& list) const {
  const Ids unknown = without(list.members, united(membership_.members, membership_.revoked));
  if (current_generation().number == in_force(list, now_second_).number &&
      std::ranges::none_of(unknown, [&](DeviceId id) { return is_signer(role_of(list.roles, id)); }))
    return;
  throw InputError(
      "a list has a later operator's key that does not follow this folder's. Either it was made from an "
      "older "
      "backup, or it is a thief's. Give the device's record, members.revision, in place of its list, or add "
      "--trust to believe that key");
}

void KeyFolder::learn_term(const link::PublicKey& key, std::uint32_t term) {
  if (term <= term_of(key) || holds(key)) return;
  const auto known = std::ranges::find(membership_.terms, key, &link::Term::key);
  (known == membership_.terms.end() ? membership_.terms.emplace_back() : *known) = {key, term};
  has_new_terms_ = true;
}

// A thief of the folder's key can make a later one too, with any term. But no device has a key file for it,
// and its list lacks the signature of the operator's own successor.
std::vector<const link::Membership*> KeyFolder::of_newest_key(std::span<const Account* const> heirs,
                                                              bool are_trusted) const {
  const auto key_of = [&](const Account* heir) {
    const link::PublicKey& last = heir->list.generations.back().issuer;
    return term_of(last) > term_of(heir->signer.key) ? last : heir->signer.key;
  };
  if (heirs.empty()) return {};
  const link::PublicKey newest =
      key_of(std::ranges::max(heirs, {}, [&](const Account* heir) { return term_of(key_of(heir)); }));
  const auto has_replaced = [&](const link::PublicKey& key) {
    return term_of(key) <= term_of(newest_used_key_) || std::ranges::any_of(heirs, [&](const Account* heir) {
             return heir->signer.key == newest &&
                    (!heir->signed_list || is_signed_by(*heir->signed_list, key));
           });
  };
  std::vector<const link::Membership*> lists;
  for (const Account* heir : heirs) {
    if (key_of(heir) == newest) {
      lists.push_back(&heir->list);
    } else if (!are_trusted && !holds(newest) && !has_replaced(key_of(heir))) {
      throw InputError(
          "the files have two operator's keys that this folder lacks, and either may be a thief's. Give the "
          "devices' records in place of their lists, or add --trust to believe the later key");
    }
  }
  return lists;
}

// Only the newest operator's key has a say. Any other has been replaced, perhaps because it was stolen, or
// was made in a copy of the folder that the operator has left behind.
std::vector<const link::Membership*> KeyFolder::learn_keys(std::span<const Account> accounts,
                                                           bool are_trusted) {
  std::vector<const Account*> heirs;
  for (const Account& account : accounts) {
    // A record has its key from a key file, which no thief can give to a device.
    const bool is_vouched_for = has_later_key(account) && (!account.signed_list || are_trusted);
    if ((continues_own_key(account) || is_vouched_for) && !is_far_ahead(account.list, membership_))
      heirs.push_back(&account);
  }
  for (const Account& account : accounts) {
    const auto has_its_key = [&](const Account* heir) { return heir->signer.key == account.signer.key; };
    if (account.signed_list && has_later_key(account) && !is_far_ahead(account.list, membership_) &&
        std::ranges::none_of(heirs, has_its_key))
      require_no_harm_in_doubting(account.list);
  }
  // A record has its term from a key file, but a list states its own.
  for (const Account& account : accounts) {
    for (const link::Generation& generation : account.list.generations) {
      const std::uint32_t term = term_in(account.list.terms, generation.issuer);
      if (is_credible(term, account.signed_list ? new_term() : kLatestDatedTerm) &&
          (generation.issuer == account.signer.key || term_of(generation.issuer) == 0))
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
  std::vector<const link::Membership*> believed = of_newest_key(heirs, are_trusted);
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
    return !is_believed && is_signer(role);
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
  if (from_second) require_not_past(*from_second);
  const link::Membership own = membership_;
  std::vector<Account> accounts;
  std::vector<link::HeldLedger> ledgers;
  link::Cuts cuts;
  for (const fs::path& file : without_ledgers(files, ledgers, cuts))
    std::ranges::move(read_accounts(file, own.terms, are_trusted), std::back_inserter(accounts));
  std::ranges::stable_sort(accounts, std::greater(),
                           [](const Account& account) { return account.list.revision; });

  const std::vector<const link::Membership*> believed = learn_keys(accounts, are_trusted);
  remember(own);
  membership_.lacks_message_keys = false;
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

  Succession found = succession_of(own, believed, membership_.terms, now_second_);
  learn_ledgers(ledgers, cuts, found.issuer);
  const std::uint32_t roll_second =
      from_second.value_or(std::min(now_second_ + kRollLeadS, found.key_ends_at));
  // Without its list, the folder may not know what is in force. Nor does a key that has not followed the
  // folder's know whether older keys have ended. Each device then keeps what it has until the roll.
  const bool is_continued = std::ranges::any_of(accounts, [&](const Account& account) {
    return std::ranges::count(believed, &account.list) > 0 && continues_own_key(account);
  });
  if (!is_continued && holds(found.current.issuer) && own.generations.back().issuer != newest_used_key_) {
    found.current = {draw_generation(), 0, link::issuer_of(link::random_secret()).public_key()};
    membership_.ends[newest_used_key_] = roll_second;
    for (const Account& account : accounts) membership_.ends[account.signer.key] = roll_second;
  }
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
