// Tells a faded signal from the code sidelobes of a strong one that the aim has lost. A C/A code has
// sidelobes 24 dB down at a quarter of its lags, so some always lie near the aim, and most may agree on a
// place. Peaks that have dimmed so far are believed only once a search has had time to find the strong signal
// elsewhere, and only if nearly every satellite is still there.
#pragma once

#include "device/position.h"

namespace canopy::device {

// The power of each satellite that a solution used, by PRN, and zero for the rest.
using Powers = std::array<float, gnss::kMaxPrn + 1>;

Powers powers_of(const Sky& sky, std::span<const JointImage> images, const Solution& solution);

class SidelobeGuard {
 public:
  bool could_be_sidelobes(Epoch epoch, const Powers& powers) const;
  // Each epoch with a solution ends with one of these two.
  void accept(Epoch epoch, const Powers& powers);
  void refuse() { refusals_ = std::min(refusals_ + 1, kSearchEpochs); }

 private:
  static constexpr int kSearchEpochs = 4;
  struct Peak {
    float power = 0;
    Epoch epoch = 0;
  };

  float peak(std::size_t prn, Epoch epoch) const;
  bool dimmed(Epoch epoch, const Powers& powers) const;

  int refusals_ = 0;
  std::array<Peak, gnss::kMaxPrn + 1> peaks_{};  // the highest of late
};

}  // namespace canopy::device
