// The ranging requests that await a result. A result's token dates it, so a token that this process did not
// give out for that peer, or that has been answered already, must not pass.
#pragma once

#include <deque>

#include "hal/hardware.h"

namespace canopy::device {

class OpenRequests {
 public:
  hal::RangingToken open(DeviceId peer, LocalNs now);
  // Closes the requests that `results` answer, and takes out the results whose tokens are of no open one.
  void close(std::vector<hal::RangingResult>& results, LocalNs now);
  // After a suspend, their tokens would make old results seem new.
  void drop_all() { requests_.clear(); }
  // A third of the last results came back within this. Nothing until there have been enough.
  std::optional<double> quick_delay_s() const;
  // Nearly all did within this. It is that of the usual link until there have been enough.
  double slow_delay_s() const;
  // The results so far that were taken out.
  std::uint64_t refused() const { return refused_; }

 private:
  std::deque<std::pair<DeviceId, hal::RangingToken>> requests_;
  std::uint64_t refused_ = 0;
  LocalNs closed_at_ = std::numeric_limits<LocalNs>::min();
  std::deque<double> delays_s_;
};

}  // namespace canopy::device
