// GPS time as a guest has it from its hosts.
#pragma once

#include "base/types.h"
#include "gnss/time.h"

namespace canopy::device {

// A guest's clock reads the earliest that the time can be. Its own ranges then seem no newer than they are,
// and its neighbours' datagrams no later.
struct LentTime {
  std::int64_t offset_ns = 0;  // GPS time less the oscillator's reading, at least
  double lag_s = 0;            // and at most this much more

  gnss::GpsTime earliest_at(LocalNs local) const {
    const std::int64_t ns = local + offset_ns;
    return gnss::GpsTime{ns / kNsPerSecond, 0} + static_cast<double>(ns % kNsPerSecond) * 1e-9;
  }
  LocalNs local_at(gnss::GpsTime time) const {
    return time.seconds * kNsPerSecond + std::llround(time.fraction * 1e9) - offset_ns;
  }
};

}  // namespace canopy::device
