// What a device remembers of the member lists that it has seen, and the one order by which it takes another.
//
// Lists are ordered by the term of the operator's key that signs them, and then by revision. Terms come from
// the device's key file, which a thief of an operator's key cannot write. No clock has a say. A list of a
// higher term is always taken, so that no thief can keep the next key out. Within a term, a list must also
// hold all that the last one held, which a list from a restored backup does not. The set of revoked ids only
// grows.
#pragma once

#include <map>
#include <string>

#include "daemon/keys/key_file.h"
#include "daemon/keys/roles.h"
#include "link/identity/ledger.h"

namespace canopy::daemon {

// A genuine member list, and the operator's keys that the device's key file names, oldest first.
struct Offer {
  std::vector<Authority> authorities;
  // Without generations under a shared key, which has no list.
  link::Membership membership;
  std::string digest;  // of the list
  bool lacks_notices = false;
};

// What a list has forgotten of an earlier one.
struct Forgotten {
  Ids revocations;  // of ids that it has as members
  Ids members;
  bool roll = false;
  Ids roles{};  // of members to which it gives another
};

// All that a record keeps of a list. A record of an earlier release may lack all but the first two.
struct Summary {
  Authority signer;
  std::uint32_t revision = 0;
  std::string digest{};
  std::vector<link::Generation> generations{};
  link::History past{};
  Runs ids{};  // the revoked included
  Ids revoked{};
  RoleRuns roles{};
  std::vector<std::uint32_t> disputed{};

  Forgotten forgotten_by(const link::Membership& list) const;
  friend bool operator==(const Summary&, const Summary&) = default;
};

// When an operator's key is replaced, by its own notice.
struct End {
  std::uint32_t second = link::kNever;
  std::uint32_t revision = 0;  // a later key's list of this revision or more knows better

  friend bool operator==(const End&, const End&) = default;
};

// record_text.h reads and writes it.
struct ListRecord {
  std::optional<Summary> last;  // of the list that was taken last
  // Of the last list of the term before, with all ids that were known to be revoked when that term ended.
  std::optional<Summary> outgoing;
  Ids revoked;
  std::map<link::PublicKey, End> ends;
  // The generations that the lists of earlier terms had left behind, in increasing order.
  std::vector<std::uint32_t> left_behind{};
  // The generations that had ended by the time of a fix, or before their end was put off, and when. They stay
  // ended under any later list.
  std::map<std::uint32_t, std::uint32_t> outlived{};
  link::Cuts cuts{};  // of every ledger that the device has read

  // Learns the offer's revocations, unless its signer has been replaced. Returns why it is refused, to follow
  // the file's name, or nothing if it is taken. It cannot put off a roll that is over by `now_second`.
  std::string consider(const Offer& offer, std::int64_t now_second = 0);
  // Learns a notice that has come from a neighbour, or in a list that its issuer has not signed. True if it
  // is news.
  bool obey(const link::Notice& notice);
  // Learns which generations of this keyring, as a list gives it, are over by a fix's epoch. True if it is
  // news.
  bool outlive(const link::Keyring& keyring, Epoch epoch);
  // Adds all that another copy knows. Of two lists that have no order, this one's stands.
  void merge(const ListRecord& other);

  // What the last list, which is given, has forgotten of the term before. Its members and its roll count only
  // while the list's first generation is from that time.
  Forgotten forgotten_by(const link::Membership& list) const;
  // Whether the last list, which is given, goes back to such a generation until its own key starts.
  bool is_revived_by(const link::Membership& list) const;
  // The revoked ids that the last list does not have as such.
  Ids unlisted_revocations() const;
  // Whether a list gives these keys a later end than the one that they have had.
  bool is_put_off(const link::Credentials& keys) const;
  // Whether a notice has told of an end that this keyring, as a list gives it, lacks.
  bool ends_early(const link::Keyring& keyring) const;
  // The keyring without any revoked device or outlived generation, and ending when its issuers are known to.
  // Empty if `self` is revoked.
  link::Keyring applied_to(link::Keyring keyring, DeviceId self) const;

  friend bool operator==(const ListRecord&, const ListRecord&) = default;

 private:
  std::optional<Authority> signer_of(const Offer& offer) const;
  std::string objection_to(const Authority& signer) const;
  void take(Summary list);
  void refuse_late_postponement(const link::Membership& list, std::int64_t now_second);
  bool learn_end(const link::PublicKey& issuer, const End& end);
  std::uint32_t end_of(const link::Credentials& keys) const;
};

}  // namespace canopy::daemon
