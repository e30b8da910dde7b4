// A daemon's keys, read again when their files change.
#pragma once

#include <future>

#include "daemon/keys/file_stamp.h"
#include "daemon/keys/ledger_keeper.h"

namespace canopy::daemon {

class KeyWatcher {
 public:
  using Note = RecordKeeper::Note;
  using Clock = std::function<std::int64_t()>;  // the GPS second by the wall clock

  // With no `key` the device has no keys. With no `members` the list is beside the key. The ListRecord is
  // kept in the folder `data`, and again in `second_record`, by default beside the key, so that it outlasts
  // either. If it or the list is damaged, or it refuses the list, the device has no keys. Throws InputError
  // if the key is unusable or the list is absent. The clock only says whether a postponement comes too late.
  KeyWatcher(DeviceId id, std::filesystem::path key, std::filesystem::path members,
             const std::filesystem::path& data, Note note, const std::filesystem::path& second_record = {},
             Clock clock = {});

  const link::Keyring& keyring() const { return keyring_; }
  // For checking bulletins. A device that has started beside an unusable list does that by its last good one.
  link::Keyring signers() const;
  // A name for a file of this device's beside the record's second copy, which several devices may share.
  std::filesystem::path beside_record(std::string_view ending) const;
  // Of the newest member list that has been used. Zero under a shared key.
  std::uint32_t revision() const { return keeper_.record().last ? keeper_.record().last->revision : 0; }
  // Whether the operator has to act: the files cannot be read or are refused, neighbours have shown them to
  // be old, a new key file is due, or a new operator's key has forgotten something.
  bool is_list_old() const {
    return is_refused_ || !reported_error_.empty() || needs_key_file_ || is_outdated_ ||
           !forgotten_.empty() || !ledger_trouble().empty();
  }
  // Takes the notices that neighbours have passed on. True if keyring() may have changed.
  bool obey(std::span<const link::Notice> notices);
  // Takes the epoch of a fix, which no wrong clock has moved. True if keyring() may have changed.
  bool note_fix(Epoch epoch);
  // Call at every step. True if keyring() may have changed. A disk may stall, so another thread looks at the
  // files. Files that cannot be used are reported, and the keys in use stay.
  bool poll(std::int64_t now_ns);
  // Makes the next poll() read the files whether or not they seem changed.
  void reload() {
    is_reload_due_ = true;
    checked_ns_.reset();
  }
  // Returns once the other threads are done, so that the next poll() has their results.
  void wait() const;

 private:
  // The last list that needed nothing from the one before it. A list of a new term may have forgotten the
  // generation in force or some of its members, and this one then serves until that list's roll.
  struct Earlier {
    link::Keyring keyring;
    std::vector<link::Generation> generations;
  };
  struct Loaded {
    link::Keyring keyring;
    Offer offer;
    std::string description;
    bool needs_saying = false;                  // even at the start
    std::shared_ptr<const std::string> list{};  // the file's content
    std::optional<link::Secret> locker{};
    Earlier earlier{};  // as it was kept, if that was asked for
    Earlier interim{};  // likewise, if this list has lost its generation in force
  };
  // Of the key file, the list and the ledger.
  using Stamps = std::array<FileStamp, 3>;
  struct Look {
    Stamps stamps;
    std::optional<Loaded> loaded;  // if the files have changed, and can be read
    std::string error;
    std::optional<KeyFile> own_key{};  // if the key file has been read
    std::vector<link::Notice> ends{};  // of the device's keys, from a list that none of them has signed
    link::HeldLedger ledger{};
    std::optional<std::string>
        ledger_error{};  // empty if the ledger is sound or absent, and nothing if unread
  };
  // The key file that the keys in use came from, and the stamps of the files that went with it.
  struct LastRead {
    KeyFile own_key;
    FileStamp list_stamp;
    FileStamp ledger_stamp;
  };

  // These run on another thread.
  KeyFile read_own_key() const;
  static Earlier load_kept(const std::filesystem::path& file, std::span<const link::DeviceKey> keys,
                           const std::optional<link::Enrolment>& enrolment, const Loaded& loaded);
  Loaded load(const KeyFile& content, std::vector<link::Notice>& ends, bool needs_earlier) const;
  Look look(const std::optional<Stamps>& seen, bool needs_earlier,
            const std::optional<LastRead>& last = {}) const;

  // Why the files are refused, or nothing.
  std::string take(const Look& found);
  void use(const Loaded& taken);
  void recall_revocations();
  void recall_last_good();
  void lock_keys_in_use(const link::Secret& locker);
  std::string describe(const Loaded& taken) const;
  std::string outdated_text() const;
  // What the operator or the rider has to mend, or nothing.
  std::string ledger_trouble() const;
  void note_ledger_trouble();
  void follow_record();

  const DeviceId id_;
  const std::filesystem::path key_;
  const std::filesystem::path members_;
  const std::filesystem::path ledger_file_;
  const Note note_;
  const Clock clock_;
  RecordKeeper keeper_;
  LedgerKeeper ledger_;
  const std::filesystem::path earlier_list_file_;
  // The last list that did need something. The operator may lose the key of its roll too.
  const std::filesystem::path interim_list_file_;
  const std::filesystem::path earlier_keys_file_;
  std::optional<Stamps> seen_;
  std::optional<LastRead> last_read_;
  std::string reported_error_;
  std::string record_damage_;  // empty if a copy could be read, or there was none
  std::string ledger_error_;
  std::string noted_trouble_;
  std::optional<std::int64_t> card_end_;  // of a rider, as a GPS second
  Epoch fix_epoch_ = 0;                   // the latest
  bool is_reload_due_ = false;
  std::optional<std::int64_t> checked_ns_;
  Earlier earlier_;
  link::Keyring listed_;  // as the list in use gives it
  link::Keyring keyring_;
  link::Keyring last_good_;    // until a list is taken
  std::string forgotten_;      // what that list lacks of the term before, in words
  bool starts_early_ = false;  // on the keys of its roll, for want of those in force
  bool is_refused_ = false;
  bool needs_key_file_ = false;
  bool is_outdated_ = false;
  std::future<Look> looking_;
  Worker looker_;  // last, since its thread reads the members above
};

}  // namespace canopy::daemon
