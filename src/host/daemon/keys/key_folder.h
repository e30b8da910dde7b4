// The operator's folder: its key, the member list, and a key file for each device. docs/keys.md describes it.
#pragma once

#include "daemon/keys/account.h"
#include "daemon/keys/roles.h"
#include "os/descriptor.h"

namespace canopy::daemon {

// Every method throws InputError, and then has changed no file. Times are GPS seconds. The clock only says
// whether a roll has started, and never which list or key is the later.
class KeyFolder {
 public:
  enum class Open {
    kExisting,
    kOrCreate,
    kToReconcile  // the list may be lost
  };

  // Holds the folder's lock until it is destroyed. An operator's key that is already there is used.
  KeyFolder(std::filesystem::path folder, Open open, std::uint32_t now_second);

  // `ids` are in increasing order. The key file of one that is a member already is written again, the same.
  // New ids get the role, or else are receivers. It is an error to name a role that a member does not have.
  void certify(std::span<const DeviceId> ids, std::optional<link::Role> role = std::nullopt);
  // A roll that has not started gets keys that these devices have never had.
  void revoke(std::span<const DeviceId> ids);
  // Starts a new generation at that time, in place of any that has not started. With `new_operator_key` every
  // member needs its key file again. A new operator's key that has not started stays the same.
  void roll(std::uint32_t from_second, bool new_operator_key);
  // Signs a list that follows both the folder's and those in the files, which are devices' lists or records.
  // Where that takes a roll, it is at `from_second`. Where the devices obey an operator's key that the folder
  // lacks, the roll replaces it.
  void reconcile(std::span<const std::filesystem::path> files, std::uint32_t from_second,
                 bool are_trusted = false);
  // Writes the list of an earlier release, and every member's key file, in today's formats.
  void migrate();

  bool has_pending_roll() const;
  bool has_pending_operator_key() const;
  // When devices need the list of a pending roll. One that lacks it changes over at the time of its own list.
  std::uint32_t needed_by_second() const;
  // Whether a command has given the pending roll other keys, which every device needs by its time.
  bool has_renewed_roll() const { return has_renewed_roll_; }
  // Whether a command has changed what every member's key file says.
  bool has_new_terms() const { return has_new_terms_; }
  bool has_new_operator_key() const { return has_new_operator_key_; }
  // Whether it starts a list for a key that was there before, as in the upgrade from a shared key.
  bool adopts_key() const { return adopts_key_; }
  // Whether a command has put the list in a format that the release which wrote it cannot read.
  bool has_migrated() const { return has_migrated_; }
  // Whether release 0.2.0 may have left a revoked device the keys that are in force.
  bool may_need_roll() const { return may_need_roll_; }
  const link::Membership& membership() const { return membership_; }
  std::filesystem::path member_list() const { return folder_ / kMemberListName; }
  std::filesystem::path devices() const { return folder_ / "devices"; }

 private:
  std::filesystem::path operator_file() const { return folder_ / "operator.key"; }
  std::filesystem::path device_file(DeviceId id) const { return devices() / (std::to_string(id) + ".key"); }
  void read_list();
  // Makes them members, and writes their key files.
  void admit(std::span<const DeviceId> ids);
  link::Generation current_generation() const;
  bool holds(const link::PublicKey& key) const;
  // Zero for an unknown key.
  std::uint32_t term_of(const link::PublicKey& key) const;
  std::uint32_t next_term() const;
  Authority authority_of(const link::PublicKey& key) const;
  void remember(const link::Membership& list);
  void order_roll(link::Generation current, std::uint32_t from_second, const link::PublicKey& issuer);
  void renew_pending_roll();
  link::PublicKey make_operator_key();
  bool learn_terms(const Account& account);
  link::PublicKey outrank_all_keys();
  void merge(const Account& account, std::uint32_t from_second);
  void draft_device_files(Drafts& drafts, std::span<const DeviceId> ids) const;
  void draft_keys(Drafts& drafts) const;
  void draft_list(Drafts& drafts);
  void save(std::span<const DeviceId> with_key_files);
  void sync() const;

  std::filesystem::path folder_;
  std::uint32_t now_second_;
  os::Descriptor lock_;
  std::uint32_t first_roll_second_ = link::kNever;  // of those still to come in the lists that it has read
  bool is_key_new_ = false;
  bool adopts_key_ = false;
  bool is_of_earlier_release_ = false;
  bool has_migrated_ = false;
  bool may_need_roll_ = false;
  bool has_renewed_roll_ = false;
  bool has_new_terms_ = false;
  bool has_new_operator_key_ = false;
  std::vector<link::NetworkKey> keys_;
  link::Membership membership_;
};

}  // namespace canopy::daemon
