// Keeps a device's ledger level with its neighbours', and passes on its key. That goes only to a member,
// under the pair's key, and only from a device that has the whole ledger and so knows who is revoked.
//
// A device tells one neighbour a second how far its ledger goes, and several at once when it has news. Each
// note is a parcel that starts with its type (1 byte):
//
// - 0, a report: the mark of the sender's ledger (12), and whether it has the key (1).
// - 1, a request: the mark of the bytes that the sender has so far (12), and 1.
// - 2, a piece: the seal, the key (32) or zeros, an offset (4), and entries from there on.
//
// A device without a ledger speaks only when it is spoken to, so a network without one pays nothing.
#pragma once

#include <random>
#include <set>

#include "link/bulk.h"
#include "link/guest_desk.h"

namespace canopy::link {

class Courier {
 public:
  Courier(Endpoint& endpoint, Bulk& bulk, const GuestDesk& desk)
      : end_(endpoint), bulk_(bulk), desk_(desk), random_(endpoint.session) {}

  void set_keyring(const Keyring& keyring);
  void hear_bulk(ByteView datagram, const LinkTime& now);
  // Call at every step. A guest tells only its `hosts`.
  void tell(std::span<const DeviceId> hosts, const LinkTime& now);
  // The genuine ones that have come since the last call.
  std::vector<HeldLedger> take_ledgers() { return std::exchange(heard_, {}); }
  // Bytes a second, both directions together.
  int load() const;

 private:
  // Of a ledger that takes several pieces. All come from one neighbour, who is to blame if they do not fit.
  struct Draft {
    DeviceId from = 0;
    Bytes entries{};
    bool may_be_unasked = false;  // and so may continue another ledger than this device's
    LocalNs grown_at = kLongAgo;
  };

  ByteView own_entries() const;
  bool is_drafting(LocalNs now) const;
  bool wants(const LedgerMark& mark) const;
  void hear_mark(DeviceId from, bool is_request, ByteReader& in, const LinkTime& now);
  void hear_piece(DeviceId from, ByteReader& in, const LinkTime& now);
  void finish(Draft draft, Seal seal, const Secret& key, const LinkTime& now);
  void request(DeviceId from, ByteView entries, const LinkTime& now);
  bool send_piece(DeviceId to, std::size_t offset, const LinkTime& now);
  bool send_report(DeviceId to, const LinkTime& now);
  bool send(DeviceId to, ByteView note, const LinkTime& now);
  std::vector<DeviceId> partners(std::span<const DeviceId> hosts, LocalNs now) const;

  Endpoint& end_;
  Bulk& bulk_;
  const GuestDesk& desk_;
  std::minstd_rand random_;
  std::vector<PublicKey> issuers_;
  HeldLedger own_;
  std::vector<HeldLedger> heard_;
  std::set<LedgerMark> seen_;  // that the host has been given, and has not taken
  std::set<DeviceId> liars_;
  Draft draft_;
  int news_turns_ = 0;
  std::size_t news_offset_ = 0;
  LocalNs forgiven_at_ = kLongAgo;
  LocalNs told_at_ = kLongAgo;
  LocalNs asked_at_ = kLongAgo;
  ByteMeter<32> used_;
};

}  // namespace canopy::link
