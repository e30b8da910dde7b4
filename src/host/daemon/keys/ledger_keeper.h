// A device's ledger, and the one rule by which it takes another: the operator's key that it obeys has signed
// that one, and it has all that the last one had under that key. No clock and no number has a say. Whatever
// the ledger in use lacks of the revocations that the device has read goes into its record.
#pragma once

#include "daemon/keys/ledger_file.h"
#include "daemon/keys/record_keeper.h"

namespace canopy::daemon {

class LedgerKeeper {
 public:
  // It keeps a copy in each of `files`, and either is enough.
  LedgerKeeper(RecordKeeper& keeper, RecordKeeper::Files files) : keeper_(keeper), files_(std::move(files)) {}

  // Call once, after the record has been read. Returns what is damaged if no copy is sound.
  std::string read(const DeviceKeys& own);
  // For the copies of the ledger's key.
  void set_keys(std::vector<link::DeviceKey> keys) { keys_ = std::move(keys); }
  // True if the ledger or the record has changed. Then call RecordKeeper::keep().
  bool consider(const link::HeldLedger& offer);
  // The record has room set aside, and takes over the revocations while neither copy can be written. True if
  // it has changed.
  bool guard_against_full_disk();

  const link::HeldLedger& held() const { return held_; }
  const std::filesystem::path& file() const { return files_[0]; }
  // Those of `ids` that the ledger does not revoke.
  Ids lacking(Ids ids) const;
  // Whether the device has read a genuine ledger that it could not merge with its own.
  bool is_split() const;

 private:
  bool consider(const link::HeldLedger& offer, const link::PublicKey& obeyed);
  bool learn(const link::Ledger& ledger, const link::Ledger* except);

  RecordKeeper& keeper_;
  const RecordKeeper::Files files_;
  std::vector<link::DeviceKey> keys_;
  link::HeldLedger held_;
  std::shared_ptr<const link::Ledger> stored_;  // a copy or the record is known to have its revocations
  std::shared_ptr<const link::Ledger> refused_;
};

}  // namespace canopy::daemon
