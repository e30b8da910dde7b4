// The cards of the riders that a device has lately met. Each is verified once.
#pragma once

#include <unordered_map>

#include "link/identity/ledger.h"

namespace canopy::link {

class CardBook {
 public:
  // Drops the cards that no longer count.
  void set_keyring(const Keyring& keyring);
  // True if cards may have expired. Until a device has the time from the signal, it goes by the day of its own
  // card, so that a wrong clock keeps no one out.
  bool set_true_second(std::uint32_t second);
  // True if the card counts, and is later than any that was known. Counts its verifications.
  bool learn(DeviceId id, const Card& card, std::uint64_t& verifications);
  std::optional<PublicKey> key_of(DeviceId id);

  void note_missed(DeviceId id);
  std::vector<DeviceId> take_missed() { return std::exchange(missed_, {}); }

 private:
  struct Entry {
    Day day = 0;
    PublicKey key{};
    DeviceId enroller = 0;
    std::int64_t end_second = 0;
    std::uint64_t used = 0;
  };

  bool may_be_rider(DeviceId id) const;
  bool counts(DeviceId id, const Entry& entry) const;
  void drop_lapsed();

  std::optional<Credentials> keys_;  // nothing without a ledger
  std::optional<Day> true_day_;
  std::unordered_map<DeviceId, Entry> entries_;
  std::uint64_t uses_ = 0;
  std::vector<DeviceId> missed_;
};

}  // namespace canopy::link
