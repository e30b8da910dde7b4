// Takes strong GPS satellites' cross-correlation out of weak ones' correlations.
//
// The product of two C/A codes repeats each millisecond, so its spectrum has lines 1 kHz apart. A strong
// satellite leaks into a weak one's replica through the line n that lies nearest to their difference in
// Doppler shift. With the weak code x chips ahead of the strong one, the leak is
//
//   leak(x) = sum over whole chips m of c[m] * probe(x - m),
//
// where c[m] is the two codes' correlation on that line, and the probe is the strong satellite's own
// correlation over the same samples, on the weak replica's carrier moved by n kHz. The probe measures the
// strong signal's phase, data bits and echoes, so none of them needs a model.
#pragma once

#include <map>

#include "hal/correlator.h"

namespace canopy::device {

// Under this power in a block, which is 26 dB-Hz, a satellite's leak is lost in the noise of any pool.
inline constexpr double kLeastLeakingPower = 8;
// The share of a leak's power that may remain after it has been cancelled. On samples 0.07 does.
inline constexpr double kUncancelledShare = 0.1;

// The share of its power in a block that a satellite leaks into the replica of another of its system, if
// their Doppler shifts are `apart_hz` apart.
double leaked_share(const gnss::Signal& signal, double apart_hz);

// For the blocks of one window, in order of time.
class LeakCanceller {
 public:
  // `grids` are the correlations of `replicas`, whose samples the correlator must still hold.
  void cancel(hal::Correlator& correlator, std::span<const hal::Replica> replicas,
              std::span<hal::BlockGrid> grids);

 private:
  struct Track {
    hal::Replica latest;
    double energy = 0;  // at the middle tap, less the noise's
    double blocks = 0;

    double power() const { return energy / std::max(blocks, 1.0); }
  };

  void subtract(const hal::Replica& weak, const hal::Replica& probe, const hal::BlockGrid& probed,
                hal::BlockGrid& grid);
  std::complex<float> code_correlation(int strong_prn, int weak_prn, int line, int chips);

  std::map<int, Track> tracks_;                                          // by PRN
  std::map<std::array<int, 4>, std::complex<float>> code_correlations_;  // by that function's arguments
};

}  // namespace canopy::device
