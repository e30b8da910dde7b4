// What a device's member list or record tells the operator, whose own list may be from an old backup.
#pragma once

#include "daemon/keys/key_file.h"

namespace canopy::daemon {

struct Account {
  // From a record, its revoked ids are all that the device knows, and may be among its members.
  // Its ends are those that neighbours have told of.
  // From a record of an earlier release, it may lack the generations, and has no terms.
  link::Membership list;
  // From a list, its earlier keys are those of the folder's that have signed something in it.
  Authority signer;
  bool is_replaced = false;                               // the device has gone on to a later operator's key
  std::shared_ptr<const link::MemberList> signed_list{};  // null for a record
};

// Whether that key has signed the list, or a notice in it.
inline bool is_signed_by(const link::MemberList& list, const link::PublicKey& key) {
  return list.is_issued_by(key) || list.end_of(key);
}

// Oldest first. `keys` are the operator's keys that the folder knows of. A file that shows no link to one of
// them is refused, unless `is_trusted`. Throws InputError.
std::vector<Account> read_accounts(const std::filesystem::path& file, std::span<const link::Term> keys,
                                   bool is_trusted);

}  // namespace canopy::daemon
