// How the solvers index devices.
#pragma once

#include <array>
#include <bitset>

#include "base/types.h"

namespace canopy::relative_nav {

// Each device holds a slot while it is heard from. There are a few more than peers, for those that just left.
inline constexpr int kSlots = 132;
inline constexpr int kSelf = 0;
template <typename T>
using BySlot = std::array<T, kSlots>;
using SlotSet = std::bitset<kSlots>;

inline constexpr LocalNs kLongAgo = -(LocalNs{1} << 61);

}  // namespace canopy::relative_nav
