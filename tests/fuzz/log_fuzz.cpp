// Any bytes in a segment: the log opens, or is refused, and then takes a new grid without losing an old one.
#include <cstdlib>

#include "store/format.h"
#include "store/log_writer.h"
#include "store/simulated_disk.h"

namespace canopy::store {
namespace {

void open_and_append(ByteView segment) {
  SimulatedDisk disk;
  if (!disk.create(segment_name(1)) || !disk.write(0, segment) || !disk.sync()) std::abort();
  const LogContent before = read_log(disk);
  LogWriter writer(disk, 17);
  for (const hal::GridRecord& grid : before.grids) {
    if (!writer.held_at_open(grid.epoch)) std::abort();
  }
  const hal::GridRecord record{5, 'a', gnss::SatelliteSet::of_mask(gnss::System::kGps, 1), 0, 900, {1, 2, 3}};
  if (!writer.write({&record, 1}) || !writer.sync()) std::abort();
  if (read_log(disk).grids.size() != before.grids.size() + 1) std::abort();
}

}  // namespace
}  // namespace canopy::store

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace canopy::store;
  const canopy::ByteView bytes(data, size);
  // A fuzzer seldom finds a checksum, so the bytes are also tried inside whole frames.
  for (const canopy::Bytes& segment : {canopy::Bytes(data, data + size), encode_frame(Tag::kHeader, bytes),
                                       encode_frame(Tag::kGrid, bytes)}) {
    try {
      open_and_append(segment);
    } catch (const canopy::InputError&) {
      continue;
    }
  }
  return 0;
}
