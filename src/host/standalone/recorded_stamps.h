// Dates a recording's ranging timestamps, whose count began as the samples' own and may wrap or lead.
//
// A recording cannot echo the requests of a device that runs later. So an exchange whose stamp is not the
// samples' time becomes a distance that states its time.
#pragma once

#include <map>

#include "hal/hardware.h"
#include "standalone/count_offset.h"

namespace canopy::standalone {

// For a log of a live run, whose tokens answer no request of this one.
hal::RangingResult without_token(hal::RangingResult result, LocalNs arrived);

class RecordedStamps {
 public:
  // Call in the order of arrival. Any other kind of result is returned as it is.
  hal::RangingResult dated(hal::RangingResult result, LocalNs arrived);
  // By its timestamps, which it takes in the order of their arrival too.
  double distance_m(const hal::RangingResult& result);

 private:
  struct Peer {
    hal::RangingResult last;
    double rate = 1;  // of its count over this radio's
  };

  std::map<DeviceId, Peer> peers_;
  CountOffset count_;
  // Of the results before the first wrap. Nothing until the count has been the samples' own.
  std::optional<LocalNs> least_lag_ns_;
};

}  // namespace canopy::standalone
