// The cold start of a device without GPS. Sweeps for a strong signal take turns with the search for a weak
// one, and a strong find of either is pulled in.
#pragma once

#include "acquisition/pilot_cold_search.h"
#include "acquisition/pilot_pull_in.h"
#include "acquisition/pilot_sweep.h"
#include "hal/hardware.h"

namespace canopy::device {

class PilotStart {
 public:
  PilotStart(std::uint64_t entropy, bool in_cluster) : search_(entropy, in_cluster) {}

  struct Setting {
    const gnss::NavigationData& navigation;
    gnss::SystemSet systems;  // at least one
    const hal::Assistance& assistance;
    FarLimits limits;  // of a strong signal
    Reference centre;  // the assistance's, on a clock that has run on since the last epoch
    double from_s;     // the signal is taken from here to `to_s` of the centre's window
    double to_s;
  };

  void begin(const Setting& setting);
  void advance(hal::Correlator& correlator);
  // Ends the epoch.
  std::optional<Reference> finish();

 private:
  gnss::System next_system(gnss::SystemSet systems);

  PilotColdSearch search_;
  std::optional<PilotSweep> sweep_;
  std::optional<int> epochs_to_sweep_;
  std::size_t turn_ = 0;
  std::optional<Reference> rough_;       // a strong find, which the next epoch pulls in
  std::optional<LocalNs> pulled_in_at_;  // if that find is of a first pull-in, which leaves the tuner unknown
  bool has_tuner_ = false;
  gnss::System pulled_system_{};
  std::optional<PilotPullIn> pull_in_;
};

}  // namespace canopy::device
