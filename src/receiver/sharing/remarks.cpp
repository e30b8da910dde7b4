#include "sharing/remarks.h"

namespace canopy::device {

link::Message remarks_of(const Grid& grid) {
  link::Message message;
  BitWriter out(message.time_vote);
  write_time_vote(out, grid.time);
  message.requests.head_start_blocks = saturate<std::uint8_t>(grid.head_start_s / gnss::kBitS);
  return message;
}

void take_remarks(Grid& grid, const link::Message& message) {
  BitReader in(message.time_vote);
  grid.time = read_time_vote(in);
  // A sender that gives no vote has said nothing of its timestamps either.
  if (!in.ok()) grid.time = {.stamps = kAnyTime};
  grid.head_start_s = message.requests.head_start_blocks * gnss::kBitS;
  grid.ride_reach_m = message.ride_reach_m;
}

}  // namespace canopy::device
