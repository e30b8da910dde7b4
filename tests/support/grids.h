// Grids to put in a log, whose content follows from their epoch.
#pragma once

#include <gmock/gmock.h>

#include "store/format.h"
#include "store/log_writer.h"
#include "store/simulated_disk.h"

namespace canopy::store {

inline constexpr DeviceId kDevice = 17;

inline hal::GridRecord grid(Epoch epoch, std::size_t bytes = 200) {
  hal::GridRecord record{epoch, 'a', gnss::SatelliteSet::of_mask(gnss::System::kGps, 0x41),
                         0,     920, Bytes(bytes)};
  for (std::size_t k = 0; k < bytes; ++k)
    record.payload[k] = static_cast<std::uint8_t>(1 + (epoch + k) % 255);
  return record;
}

inline bool commit(LogWriter& writer, Epoch epoch) {
  const hal::GridRecord record = grid(epoch);
  return writer.write({&record, 1}) && writer.sync();
}

// Also checks that every grid is exactly what was written.
inline std::vector<Epoch> epochs_in(const LogContent& log) {
  std::vector<Epoch> epochs;
  for (const hal::GridRecord& record : log.grids) {
    EXPECT_EQ(encode_record(record), encode_record(grid(record.epoch)));
    epochs.push_back(record.epoch);
  }
  return epochs;
}

}  // namespace canopy::store
