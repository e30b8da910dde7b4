// One venue's anchors, as a bulletin carries them: fixed ranging responders at surveyed places.
#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"

namespace canopy::bulletin {

inline constexpr std::size_t kMostAnchors = 255;  // in one list

struct Anchor {
  DeviceId id = 0;  // by which the ranging radio knows it. No device may have the same
  Vec3 ecef = Vec3::Zero();

  bool operator==(const Anchor&) const = default;
};

struct AnchorList {
  int wrong = 1;  // so many may be misplaced, moved or stolen at one time
  std::vector<Anchor> anchors{};

  bool operator==(const AnchorList&) const = default;
};

// Why the list cannot be signed or used, if so.
std::optional<std::string> fault_of(const AnchorList& list);

// Takes 2 bytes, and 16 for each anchor. Places are rounded to a centimetre. The list must have no fault.
void encode(const AnchorList& list, ByteWriter& out);
// Nothing if the bytes end early or the list has a fault.
std::optional<AnchorList> decode_anchor_list(ByteReader& in);

}  // namespace canopy::bulletin
