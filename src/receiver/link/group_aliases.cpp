#include "link/group_aliases.h"

#include <sodium.h>

#include <utility>

#include "hal/call_guard.h"

namespace canopy::link {
namespace {

// A listener has both aliases for this long on either side of a change. That covers a slow switch, and the
// step of a sender's clock when it takes the time from the signal.
constexpr std::uint32_t kOverlapS = 25;
// Twice the devices that the link remembers.
constexpr std::size_t kMostClocks = 8192;

// The low bits of an alias are the period's parity, and below it the id's place in a permutation.
constexpr unsigned kPlaceBits = hal::kLeastGroupBits - 1;
// At either end, for the discovery group, the pips and the cells.
constexpr std::uint32_t kReserved = hal::kCells;
constexpr std::uint32_t kPlaces = (1U << kPlaceBits) - 2 * kReserved;
constexpr std::uint32_t kRounds = 8;

std::uint32_t whole_seconds(LocalNs time) { return static_cast<std::uint32_t>(time / kNsPerSecond); }

}  // namespace

// Two devices that shared a group would cost each other's listeners budget, so this is a permutation and no
// hash: a Feistel network, repeated until its result is a place.
hal::GroupId group_alias(const Secret& key, DeviceId id, std::uint32_t second) {
  const std::uint32_t period = second / kAliasPeriodS;
  const auto hash = [&](std::uint32_t round, std::uint32_t value, unsigned bits) {
    const auto input =
        std::bit_cast<std::array<std::uint8_t, 16>>(std::array{period, id / kPlaces, round, value});
    std::array<std::uint8_t, crypto_shorthash_BYTES> output;
    crypto_shorthash(output.data(), input.data(), input.size(), key.data());
    return ByteReader(output).get<std::uint32_t>() % (1U << bits);
  };
  constexpr unsigned kLowBits = kPlaceBits / 2;
  std::uint32_t place = id % kPlaces;
  do {
    for (std::uint32_t round = 0; round < kRounds; round += 2) {
      place ^= hash(round, place >> kLowBits, kLowBits);
      place ^= hash(round + 1, place % (1U << kLowBits), kPlaceBits - kLowBits) << kLowBits;
    }
  } while (place >= kPlaces);
  const std::uint32_t high = hash(kRounds, id, 32 - hal::kLeastGroupBits);
  return high << hal::kLeastGroupBits | period % 2 << kPlaceBits | (kReserved + place);
}

void GroupAliases::note_clock(const Header& header, LocalNs now) {
  if (!is_public_) return;
  if (clocks_.size() >= kMostClocks)
    std::erase_if(clocks_,
                  [&](const auto& clock) { return !std::ranges::binary_search(wanted_, clock.first); });
  clocks_[header.from] = header.second - whole_seconds(now);
}

void GroupAliases::set_time(std::uint32_t second, LocalNs now) {
  own_second_ = second;
  if (std::exchange(local_second_, whole_seconds(now)) != whole_seconds(now)) join();
}

hal::LinkOffer GroupAliases::offer() {
  const hal::LinkOffer offer = port_.offer();
  is_public_ = offer.groups_are_public;
  return offer;
}

hal::GroupId GroupAliases::alias_of(hal::GroupId group, std::uint32_t second) {
  if (!is_public_ || group == hal::kDiscoveryGroup || hal::is_called(group)) return group;
  const Secret* const key = sealer_.alias_key(second);
  // Without keys the device can neither send to a group nor read one.
  return key != nullptr ? group_alias(*key, group, second) : hal::kDiscoveryGroup;
}

void GroupAliases::send_to_group(hal::GroupId group, ByteView datagram) {
  port_.send_to_group(alias_of(group, own_second_), datagram);
}

void GroupAliases::set_groups(std::span<const hal::GroupId> groups) {
  wanted_.assign(groups.begin(), groups.end());
  join();
}

void GroupAliases::join() {
  std::vector<hal::GroupId> aliases;
  for (const hal::GroupId group : wanted_) {
    const auto clock = clocks_.find(group);
    const std::uint32_t second = clock != clocks_.end() ? local_second_ + clock->second : own_second_;
    aliases.push_back(alias_of(group, second - kOverlapS));
    aliases.push_back(alias_of(group, second + kOverlapS));
  }
  std::ranges::sort(aliases);
  aliases.erase(std::unique(aliases.begin(), aliases.end()), aliases.end());
  if (aliases == joined_) return;
  joined_ = std::move(aliases);
  port_.set_groups(joined_);
}

}  // namespace canopy::link
