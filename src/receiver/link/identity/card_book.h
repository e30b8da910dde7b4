// The cards of the riders that a device has lately met. Each is verified once.
#pragma once

#include <unordered_map>

#include "link/identity/ledger.h"

namespace canopy::link {

class CardBook {
 public:
  // Drops the cards that no longer count.
  void set_keyring(const Keyring& keyring);
  // True if cards may have expired. A time that is not the signal's counts only up to the day of the latest
  // card that the device has seen, so that no single wrong clock keeps anyone out.
  bool set_time(std::uint32_t second, bool is_from_signal);
  // True if the card counts, and is later than any that was known. Counts its verifications.
  bool learn(DeviceId id, const Card& card, std::uint64_t& verifications);
  std::optional<PublicKey> key_of(DeviceId id);
  // A notice has revoked its enrolment key, and only the next ledger will say whether its card is void.
  bool is_in_doubt(DeviceId id) const;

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
  Day today_ = 0;
  Day latest_card_day_ = 0;
  std::unordered_map<DeviceId, Entry> entries_;
  std::uint64_t uses_ = 0;
  std::vector<DeviceId> missed_;
};

}  // namespace canopy::link
