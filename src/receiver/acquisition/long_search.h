// The search of a device that has no clocks from ranging, and so can neither follow its peers nor pool its
// search with theirs. It adds up many seconds at every frequency and bit edge that the assistance allows.
// That either finds a faint signal or puts a limit on it, which the neighbours' census of witnesses needs.
#pragma once

#include <limits>

#include "acquisition/cold_search.h"
#include "hal/hardware.h"

namespace canopy::device {

class LongSearch {
 public:
  struct Window {
    const gnss::NavigationData& navigation;
    const hal::Assistance& assistance;
    Reference centre;        // on a clock that runs on from epoch to epoch
    LocalNs stepped_at = 0;  // of that clock's last step
    double from_s = 0;
    double to_s = 0;
  };

  // Starts an epoch's scans. False if the search rests, or the assistance allows more than it can cover.
  bool begin(const Window& window);
  void advance(hal::Correlator& correlator);
  // Where the sums so far show a signal, if they do.
  std::optional<Reference> finish();

 private:
  struct Sum {
    Guess guess;
    std::vector<hal::LagProfile> profiles;  // in the order of sky_
    double blocks = 0;
    Reference reference;  // of the open epoch
    std::optional<ProfileScan> scan;
  };

  bool keep_satellites(Sky sky);

  std::vector<Sum> sums_;
  Sky sky_;
  Epoch first_epoch_ = 0;
  Epoch epochs_ = 0;  // since then
  LocalNs stepped_at_ = 0;
  std::optional<Epoch> rested_at_;
};

}  // namespace canopy::device
