#include "bulletin/anchor_list.h"

#include <fmt/format.h>

#include <set>

namespace canopy::bulletin {
namespace {

constexpr double kStepsPerM = 100;
// From the Earth's centre: 15 km under a pole, and as far over the equator.
constexpr double kLeastRadiusM = 6341e3;
constexpr double kMostRadiusM = 6394e3;

}  // namespace

std::optional<std::string> fault_of(const AnchorList& list) {
  if (list.anchors.size() > kMostAnchors)
    return fmt::format("it has {} anchors, and a venue may have {}", list.anchors.size(), kMostAnchors);
  if (list.wrong < 0 || list.wrong > static_cast<int>(kMostAnchors))
    return fmt::format("anchors_wrong is {}, and must be from 0 to {}", list.wrong, kMostAnchors);
  std::set<DeviceId> ids;
  for (const Anchor& anchor : list.anchors) {
    if (anchor.id == 0) return "an anchor has the id 0";
    if (!ids.insert(anchor.id).second) return fmt::format("two anchors have the id {}", anchor.id);
    if (const double radius_m = anchor.ecef.norm(); !(radius_m >= kLeastRadiusM && radius_m <= kMostRadiusM))
      return fmt::format("anchor {} is not near the Earth's surface", anchor.id);
  }
  return std::nullopt;
}

void encode(const AnchorList& list, ByteWriter& out) {
  out.put(static_cast<std::uint8_t>(list.wrong));
  out.put(static_cast<std::uint8_t>(list.anchors.size()));
  for (const Anchor& anchor : list.anchors) {
    out.put(anchor.id);
    for (const double axis_m : anchor.ecef) out.put(saturate<std::int32_t>(axis_m * kStepsPerM));
  }
}

std::optional<AnchorList> decode_anchor_list(ByteReader& in) {
  AnchorList list;
  list.wrong = in.get<std::uint8_t>();
  list.anchors.resize(in.get<std::uint8_t>());
  for (Anchor& anchor : list.anchors) {
    anchor.id = in.get<DeviceId>();
    for (double& axis_m : anchor.ecef) axis_m = in.get<std::int32_t>() / kStepsPerM;
  }
  if (!in.ok() || fault_of(list)) return std::nullopt;
  return list;
}

}  // namespace canopy::bulletin
