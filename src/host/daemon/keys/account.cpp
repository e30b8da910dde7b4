#include "daemon/keys/account.h"

#include <algorithm>

#include "daemon/keys/record_text.h"
#include "os/file.h"

namespace canopy::daemon {
namespace {

link::Membership membership_of(const Summary& list, const Ids& revoked) {
  link::Membership membership{list.revision, list.generations, without(ids_in(list.ids), list.revoked),
                              revoked, list.past};
  membership.roles = roles_in(list.roles);
  if (list.signer.term == 0) return membership;
  membership.terms = {{list.signer.key, list.signer.term}};
  // The record has no term for the key that the signer replaces, but it is a lower one.
  if (!list.generations.empty() && list.generations.front().issuer != list.signer.key)
    membership.terms.push_back({list.generations.front().issuer, std::max(list.signer.term - 1, 1U)});
  return membership;
}

// That release recorded a list's last generation, and the one in force when that was ordered. It numbered
// them in increasing order.
void supplement(link::Membership& list, const link::Generation& in_force) {
  const link::Generation last = list.generations.back();
  if (last.number >= link::kLeastDrawnNumber) return;
  if (list.generations.size() == 1) list.past.up_to = std::max(list.past.up_to, last.number);
  if (in_force.number < last.number &&
      (list.generations.size() == 1 || list.generations.front().number < in_force.number))
    list.generations = {in_force, last};
}

std::vector<Account> accounts_of(const ListRecord& record) {
  std::vector<Account> accounts;
  const Summary last = record.last.value_or(Summary{});
  // In the record of an earlier release, this only holds what the last list may have forgotten.
  const bool is_supplement = record.outgoing && record.outgoing->revision == 0;
  if (record.outgoing) {
    accounts.push_back({membership_of(*record.outgoing, record.revoked), record.outgoing->signer, true});
    if (is_supplement) accounts.back().list.generations.clear();
  }
  accounts.push_back({membership_of(last, record.revoked), last.signer});
  if (is_supplement && !record.outgoing->generations.empty() && !last.generations.empty())
    supplement(accounts.back().list, record.outgoing->generations.back());
  for (const auto& [key, end] : record.ends) accounts.back().list.ends[key] = end.second;
  return accounts;
}

}  // namespace

std::vector<Account> read_accounts(const std::filesystem::path& file, std::span<const link::Term> keys,
                                   bool is_trusted) {
  const auto require_link = [&](const std::function<bool(const link::PublicKey&)>& names) {
    if (is_trusted || std::ranges::any_of(keys, names, &link::Term::key)) return;
    throw InputError(file.string() +
                     " names none of this folder's keys. If it is from one of this network's devices all the "
                     "same, add --trust");
  };
  const std::string content = os::read_file(file, link::kMaxMemberListBytes);
  if (content.starts_with("CNPYMEM")) {
    const link::MemberList list = parse_member_list(content, file);
    const auto names = [&](const link::PublicKey& key) { return is_signed_by(list, key); };
    require_link(names);
    Account account{list.membership(), {list.membership().generations.back().issuer}};
    const bool is_on_trust = std::ranges::none_of(keys, names, &link::Term::key);
    for (const link::Term& term : keys) {
      if (term.key != account.signer.key && (is_on_trust || names(term.key)))
        account.signer.after.push_back(term.key);
    }
    // Release 0.2.0 left revoked devices the keys of its rolls, as if they were members.
    if (list.lacks_notices()) account.list.members = united(account.list.members, account.list.revoked);
    account.signed_list = std::make_shared<const link::MemberList>(list);
    return {account};
  }
  ListRecord record;
  try {
    record = parse_record(content, {});
  } catch (const InputError&) {
    throw InputError(file.string() + " is neither a whole member list nor a device's whole record");
  }
  const auto names = [&](const link::PublicKey& key) {
    return record.last &&
           (record.last->signer.key == key || std::ranges::count(record.last->signer.after, key) > 0);
  };
  require_link(names);
  if (record.last && std::ranges::none_of(keys, names, &link::Term::key))
    std::ranges::transform(keys, std::back_inserter(record.last->signer.after), &link::Term::key);
  return accounts_of(record);
}

}  // namespace canopy::daemon
