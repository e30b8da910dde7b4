// A network of riders for a mock cluster, with the part of their hosts that takes ledgers.
#pragma once

#include "link/identity/ledger.h"
#include "mock_cluster.h"

namespace canopy::link::testing {

class EnrolledNetwork {
 public:
  static constexpr DeviceId kEnroller = 2'000'000;
  static constexpr Day kToday = day_of(kStartSecond);
  static constexpr Day kFirstDay = kToday - 40;
  static constexpr std::uint16_t kValidDays = 30;

  // Ids up to `listed` are in the member list. Those from `first_guest` to a million are guests.
  explicit EnrolledNetwork(MockCluster& cluster, DeviceId listed = 0, DeviceId first_guest = 1'000'000)
      : cluster_(cluster), listed_(listed), list_(sign_member_list(membership_of(listed), {&kKey, 1})) {
    Delegation delegation{
        kEnroller, {listed + 1, first_guest - 1}, {first_guest, 1'000'000}, kValidDays, kFirstDay};
    for (Day day = kFirstDay; day < kFirstDay + 90; ++day)
      delegation.day_keys.push_back(signer_of(day).public_key());
    draft.delegate(delegation);
    sign();
    cluster.keyring_of = [this](DeviceId id) { return keyring_of(id); };
  }

  static Signer signer_of(Day day) {
    return day_signer(later_day_secret(first_day_secret(kKey, kEnroller, kFirstDay), day - kFirstDay));
  }
  // Devices that start from now on have it.
  const HeldLedger& sign() { return latest = draft.sign({&kKey, 1}); }
  const HeldLedger& revoke(const std::vector<DeviceId>& ids) {
    draft.revoke(ids);
    return sign();
  }

  Keyring keyring_of(DeviceId id) {
    const HeldLedger& own = held.try_emplace(id, latest).first->second;
    if (id <= listed_) return with_ledger(list_.keyring(std::array{device_key(id)}), id, own);
    // The operator cannot derive it.
    const DeviceKey key{id, issuer_of(kKey).public_key(), device_secret({9, 9}, id)};
    const Day day = card_days.try_emplace(id, kToday).first->second;
    const Card card = sign_card(signer_of(day), id, day, identity_of(key.secret, 0).public_key());
    return with_ledger(list_.keyring({&key, 1}, Enrolment{card, {{0, group_key(kKey, 0)}}}), id, own);
  }
  void give(DeviceId id, const HeldLedger& ledger) {
    held[id] = ledger;
    cluster_.node(id).link->set_keyring(keyring_of(id));
  }

  void run(double seconds) {
    for (auto ticks = std::lround(10 * seconds); ticks > 0; --ticks) {
      cluster_.run(0.1);
      for (MockCluster::Node* node : cluster_.running()) {
        for (const Notice& notice : node->link->take_notices()) {
          if (!notice.ledger.ledger) continue;
          const HeldLedger& own = held.at(node->id);
          if (!own.ledger || notice.ledger.ledger->includes(*own.ledger)) give(node->id, notice.ledger);
        }
      }
    }
  }
  // The running devices that have the latest ledger and its key.
  std::size_t up_to_date() {
    return std::ranges::count_if(cluster_.running(), [&](const MockCluster::Node* node) {
      return held.at(node->id).key == latest.key;
    });
  }

  LedgerDraft draft;
  HeldLedger latest;
  std::map<DeviceId, HeldLedger> held;
  std::map<DeviceId, Day> card_days;

 private:
  MockCluster& cluster_;
  DeviceId listed_;
  MemberList list_;
};

}  // namespace canopy::link::testing
