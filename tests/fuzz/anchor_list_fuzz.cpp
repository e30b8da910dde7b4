// Any list of anchors that decodes must encode to the same bytes, and be safe to hold a fix to. The bytes
// after it give the ranges.
#include <cstdlib>

#include "bulletin/anchor_list.h"
#include "positioning/anchored_fix.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace canopy;
  ByteReader in({data, size});
  const std::optional<bulletin::AnchorList> list = bulletin::decode_anchor_list(in);
  if (!list) return 0;
  Bytes again;
  ByteWriter out(again);
  encode(*list, out);
  if (!std::ranges::equal(again, ByteView(data, size - in.remaining()))) std::abort();
  if (list->anchors.empty()) return 0;

  device::AnchorEvidence evidence{.stands_alone = true};
  for (const bulletin::Anchor& anchor : list->anchors)
    evidence.discs.push_back(
        {.ecef = anchor.ecef, .range_m = in.get<std::uint16_t>() - 24.0, .wrong = list->wrong});
  hal::Fix fix;
  fix.position = gnss::to_geodetic(list->anchors.back().ecef);
  fix.bound_h_m = fix.bound_v_m = 30;
  hold_to_anchors(evidence, fix);
  if (!std::isfinite(fix.bound_h_m + fix.bound_v_m) || fix.bound_h_m < 0 || fix.bound_v_m < 0) std::abort();
  return 0;
}
