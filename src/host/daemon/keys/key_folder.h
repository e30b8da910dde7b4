// The operator's folder: its key, the member list, and a key file for each device. docs/keys.md describes it.
#pragma once

#include "daemon/keys/account.h"
#include "daemon/keys/ledger_file.h"
#include "daemon/keys/roles.h"
#include "os/descriptor.h"

namespace canopy::daemon {

// Time for a new list to reach every device.
inline constexpr std::uint32_t kRollLeadS = 86400;
// A list that is further ahead than this, in revisions or in terms, is a thief's. Going on from its numbers
// could use them up.
inline constexpr std::uint32_t kMostAhead = 1'000'000;
// No clock gives a higher term, so that there is room to count on.
inline constexpr std::uint32_t kLatestDatedTerm = link::kNever - 100 * kMostAhead;

// Every method throws InputError, and then has changed no file unless the error says so. Times are GPS
// seconds. The clock says whether a roll has started, and orders only such keys as do not know of each other.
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
  // A roll that has not started gets keys that these devices have never had, unless they are all riders. An
  // enrolment key's cards are void from the day of `from_second` on, or else all of them.
  void revoke(std::span<const DeviceId> ids, std::optional<std::uint32_t> from_second = std::nullopt);
  // Makes an enrolment key with these ids and `valid_days`, for so many days from today, and writes its
  // service's folder. A second call only writes that again.
  void delegate(link::Delegation wish, std::size_t days, const std::filesystem::path& service);
  // Starts a new generation at that time, in place of any that has not started. With `new_operator_key` every
  // member needs its key file again. A new operator's key that has not started stays the same.
  // The default time is as below.
  void roll(std::optional<std::uint32_t> from_second, bool new_operator_key);
  // Signs a list that follows both the folder's and those in the files, which are devices' lists, records or
  // ledgers. Where that takes a roll, it is at `from_second`. The default is after kRollLeadS, or when an
  // operator's key was to end if that is sooner. Where the devices obey a key that the folder lacks, the roll
  // replaces it. No member's role changes, and no generation is taken from a key that has been replaced.
  void reconcile(std::span<const std::filesystem::path> files, std::optional<std::uint32_t> from_second,
                 bool are_trusted = false);
  // Writes the list of an earlier release, and every member's key file, in today's formats.
  void migrate();

  bool has_pending_roll() const;
  // Whether the list's roll, started or not, is to another operator's key.
  bool changes_operator_key() const;
  bool has_pending_operator_key() const { return has_pending_roll() && changes_operator_key(); }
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
  // Whether a command has given the list its first, which daemons of earlier releases cannot use.
  bool has_new_message_keys() const { return membership_.has_message_keys() && !had_message_keys_; }
  // The ids that reconcile() has revoked because their roles are in doubt.
  const Ids& revoked_for_role() const { return revoked_for_role_; }
  const link::Membership& membership() const { return membership_; }
  std::filesystem::path member_list() const { return folder_ / kMemberListName; }
  // Null until an enrolment key has been made.
  const link::Ledger* ledger() const { return signed_ledger_.get(); }
  std::filesystem::path ledger_file() const { return folder_ / kLedgerName; }
  std::filesystem::path devices() const { return folder_ / "devices"; }

 private:
  std::filesystem::path operator_file() const { return folder_ / "operator.key"; }
  std::filesystem::path device_file(DeviceId id) const { return devices() / (std::to_string(id) + ".key"); }
  static void make_private_folder(const std::filesystem::path& folder);
  void read_list();
  void read_ledger();
  bool is_riders(DeviceId id) const;
  void draft_ledger(Drafts& drafts);
  void cut_enrollers(std::span<const DeviceId> ids, std::optional<std::uint32_t> from_second);
  // Reads the files that are ledgers, and the cuts in those that are records.
  static std::vector<std::filesystem::path> without_ledgers(std::span<const std::filesystem::path> files,
                                                            std::vector<link::HeldLedger>& ledgers,
                                                            link::Cuts& cuts);
  void learn_ledgers(std::span<const link::HeldLedger> ledgers, link::Cuts cuts,
                     const link::PublicKey& newest);
  // Makes them members, and writes their key files.
  void admit(std::span<const DeviceId> ids);
  link::Generation current_generation() const;
  bool holds(const link::PublicKey& key) const;
  // Zero for an unknown key.
  std::uint32_t term_of(const link::PublicKey& key) const;
  std::uint32_t next_term() const;
  std::uint32_t new_term() const;
  bool is_credible(std::uint32_t term, std::uint32_t latest_date) const;
  void require_not_past(std::uint32_t from_second) const;
  Authority authority_of(const link::PublicKey& key) const;
  void remember(const link::Membership& list);
  std::uint32_t draw_generation() const;
  void order_roll(link::Generation current, std::uint32_t from_second, const link::PublicKey& issuer);
  void renew_pending_roll();
  link::PublicKey make_operator_key();
  bool continues_own_key(const Account& account) const;
  bool has_later_key(const Account& account) const;
  void require_no_harm_in_doubting(const link::Membership& list) const;
  void learn_term(const link::PublicKey& key, std::uint32_t term);
  // Returns the lists that have a say in which generation is in force, in the accounts' order.
  std::vector<const link::Membership*> learn_keys(std::span<const Account> accounts, bool are_trusted);
  std::vector<const link::Membership*> of_newest_key(std::span<const Account* const> heirs,
                                                     bool are_trusted) const;
  void learn_ids(const link::Membership& list, bool is_believed);
  void dispute(std::span<const link::Membership* const> lists);
  bool must_replace(const link::PublicKey& key, std::span<const Account> accounts) const;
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
  bool had_message_keys_ = false;
  bool has_migrated_ = false;
  bool has_renewed_roll_ = false;
  bool has_new_terms_ = false;
  bool has_new_operator_key_ = false;
  bool is_roll_last_ = false;          // the list was signed by the command that ordered its roll
  link::PublicKey newest_used_key_{};  // when the folder was opened
  Ids revoked_for_role_;
  std::vector<link::NetworkKey> keys_;
  link::Membership membership_;
  std::shared_ptr<const link::Ledger> signed_ledger_;
  std::optional<link::LedgerDraft> ledger_;
  bool is_ledger_due_ = false;
};

}  // namespace canopy::daemon
