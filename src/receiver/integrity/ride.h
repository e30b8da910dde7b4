// A vehicle that starts or stops moves most satellites out of their Doppler cells, and their power is missing
// from then on. So the share of the usual power that a window holds is the share of it that came before.
#pragma once

#include <complex>
#include <span>
#include <vector>

namespace canopy::integrity {

// One satellite's peak.
struct Power {
  double found = 0;
  double expected = 0;  // from earlier epochs
  double sigma = 0;     // of the noise
};

class PowerMonitor {
 public:
  // The found power over the expected, which hidden satellites keep under 1.
  // The expectation lags a recovery, so the last epoch counts in full if it was higher. In the first epochs
  // it is only the window's own power, which can show no loss.
  double usual() const;
  void learn(std::span<const Power> powers);

 private:
  double usual_ = 1;
  double last_ = 0;
  double epochs_ = 0;
};

// For how long before the fix a ride can have gone unseen. The images hold the first `window_s` of the epoch,
// from this many devices. If a gap of `gap_s` lies in their middle, they reach that much further.
double unseen_ride_s(std::span<const Power> powers, double usual, double window_s, double devices,
                     double gap_s = 0);

// One satellite's prompt in each block of the own window. Noise has a variance equal to the block's fill.
struct Prompts {
  double usual = 0;          // power in a full block
  bool is_coherent = false;  // from one block to the next, as a pilot is
  std::vector<std::complex<float>> values;
  std::vector<float> fills;  // the share of each block that held samples
};

// The same from one device's blocks, which show when the signal was last there. They are `block_s` long.
double unseen_ride_s(std::span<const Prompts> satellites, double block_s);

}  // namespace canopy::integrity
