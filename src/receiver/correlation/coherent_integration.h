// Integrates pilots, and GPS where its bits are known, coherently over the whole window.
//
// A satellite's power is a weighted sum of the products of its blocks at each lag. The weights come from
// earlier epochs and from the device's other satellites, which share its oscillator and its motion, and never
// from the blocks that they weigh. So noise alone has a mean of zero and a known variance. All taps have the
// same weights, so neither the fit nor a wrong bit can make a peak or move one.
//
// The weights allow for a TCXO's flicker, so under a much steadier oscillator the powers read up to 0.7 dB
// high.
#pragma once

#include "correlation/carrier_paths.h"
#include "correlation/window.h"

namespace canopy::device {

class CoherentIntegrator {
 public:
  // Replaces the taps, looks and gain of the present part's slices, where that gains. The slices have their
  // levels.
  void integrate(std::span<const BlockSeries> tracks, Grid& grid);
  // How far the carriers were above the reference's frequency, by the window that was last integrated.
  double offset_hz() const { return offset_hz_; }

  // What earlier windows have shown.
  struct Memory {
    FadingOdds fadings = FadingOdds::Constant(1.0F / static_cast<float>(kFadings));
    // By PRN, the log of the odds that the signal has given against the predicted bits.
    std::array<float, gnss::kMaxPrn + 1> doubts{};
    float common_doubt = 0;  // the same against those of all satellites together

    bool trusts_bits(int prn) const;
  };

 private:
  Memory remembered_;  // from earlier epochs
  Memory latest_;      // with the open epoch's parts
  double offset_hz_ = 0;
};

}  // namespace canopy::device
