// A device finds no signal if its assistance's time is over 20 s wrong. While it has found none, this
// searches a snapshot of its samples for every GPS satellite, so that the status can name that cause.
#pragma once

#include <future>

#include "gnss/navigation.h"
#include "hal/hardware.h"
#include "hal/samples.h"

namespace canopy::daemon {

class TimeCheck {
 public:
  // Call every second or two while the device finds nothing. Another thread does the work. The samples are at
  // the rate of one of the core's bands.
  void poll(hal::SampleSource& samples, const hal::Assistance& assistance,
            std::shared_ptr<const gnss::NavigationData> navigation);
  // The assistance's time less the signal's, if the last check found it too far off for the device's search.
  std::optional<double> error_s() const { return error_s_; }

 private:
  std::optional<double> error_s_;
  std::optional<LocalNs> next_at_;
  std::future<std::optional<double>> running_;
};

}  // namespace canopy::daemon
