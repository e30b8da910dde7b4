// A rider makes its own secret, and an enrolment key certifies the public half with a card. That key has a
// secret for each day, and forgets the earlier ones, so a thief can sign nothing for a day before the theft.
#pragma once

#include <utility>

#include "base/bytes.h"
#include "link/identity/keys.h"

namespace canopy::link {

inline constexpr std::uint32_t kDayS = 86400;
inline constexpr std::size_t kMostDays = 366;  // of an enrolment key, and of a card
constexpr Day day_of(std::uint32_t gps_second) { return static_cast<Day>(gps_second / kDayS); }

struct IdRange {
  DeviceId first = 0;  // 0 if it is empty
  DeviceId last = 0;

  bool contains(DeviceId id) const { return first != 0 && first <= id && id <= last; }
  bool overlaps(const IdRange& other) const { return contains(other.first) || other.contains(first); }
  std::uint32_t size() const { return first == 0 ? 0 : last - first + 1; }
  friend bool operator==(const IdRange&, const IdRange&) = default;
};

// What the operator lets one enrolment key grant. A rider's id gives its role.
struct Delegation {
  DeviceId enroller = 0;  // the key's own id in the member list
  IdRange receivers{};
  IdRange guests{};
  std::uint16_t valid_days = 0;  // of a card, after the day on which it was signed
  Day first_day = 0;
  std::vector<PublicKey> day_keys{};

  bool covers(DeviceId id) const { return receivers.contains(id) || guests.contains(id); }
  bool has_day(Day day) const { return day >= first_day && std::cmp_less(day - first_day, day_keys.size()); }
  // The first GPS second at which a card of that day no longer counts.
  std::int64_t end_of(Day day) const { return (std::int64_t{day} + 1 + valid_days) * kDayS; }
  friend bool operator==(const Delegation&, const Delegation&) = default;
};

Secret first_day_secret(const NetworkKey& key, DeviceId enroller, Day first_day);
Secret later_day_secret(Secret secret, std::size_t days);
Signer day_signer(const Secret& day_secret);

Card sign_card(const Signer& day_signer, DeviceId id, Day day, const PublicKey& key);
// By the signature alone. The delegation must have the card's day.
bool is_signed(const Delegation& delegation, DeviceId id, const Card& card);

inline constexpr std::size_t kCardBytes = sizeof(Day) + sizeof(PublicKey) + sizeof(Signature);
void put_card(ByteWriter& out, const Card& card);
Card get_card(ByteReader& in);

// Zeros if the reader has too few.
template <std::size_t N>
std::array<std::uint8_t, N> get_fixed(ByteReader& in) {
  std::array<std::uint8_t, N> bytes{};
  std::ranges::copy(in.get_bytes(N), bytes.begin());
  return bytes;
}

}  // namespace canopy::link
