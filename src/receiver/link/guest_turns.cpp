#include "link/guest_turns.h"

#include <algorithm>

namespace canopy::link {

void GuestTurns::set_guests(std::span<const DeviceId> guests) {
  if (std::ranges::equal(guests, guests_)) return;
  guests_.assign(guests.begin(), guests.end());
  std::erase_if(waits_, [&](const auto& entry) { return !std::ranges::binary_search(guests, entry.first); });
  for (const DeviceId guest : guests) waits_.try_emplace(guest, std::uniform_real_distribution<>()(random_));
}

std::optional<DeviceId> GuestTurns::next(std::size_t hosts) {
  for (auto& [guest, wait] : waits_) wait -= 1 / static_cast<double>(hosts);
  const auto first = std::ranges::min_element(waits_, {}, [](const auto& entry) { return entry.second; });
  if (first == waits_.end() || first->second > 0) return std::nullopt;
  first->second = 1;
  return first->first;
}

}  // namespace canopy::link
