// A satellite's code as it looks through an ideal filter of the sampled band.
#pragma once

#include "dsp/kernels/integer_kernels.h"

namespace canopy::dsp {

// Its mean power is kReplicaScale squared.
class CodeReplica {
 public:
  explicit CodeReplica(int prn);
  // Made when first asked for, and shared by all correlators and threads.
  static const CodeReplica& of(int prn);

  // The code is held at this many phases of a sample.
  static constexpr int kPhases = 4;

  // kFrame samples, a whole sample apart, from this many phases into the code.
  const std::int16_t* from(std::int64_t phases) const {
    const std::int64_t wrapped = phases & (kPhases * kFrame - 1);
    return &samples_[wrapped % kPhases][wrapped / kPhases];
  }

  // The conjugate of the Fourier series, in the transform's order.
  const FloatFrame& conjugate_spectrum() const { return conjugate_spectrum_; }

  // The mean noise power in a correlation with a signal that has this autocorrelation.
  float noise_power(const std::array<float, kNoiseLags>& lags) const;

  // The share of a peak's power that shows in noise_power().
  float peak_share_of_noise() const { return peak_share_of_noise_; }
  // The share that shows in the mean power over all lags, which has the code's side lobes too.
  float peak_share_of_lags() const { return peak_share_of_lags_; }

 private:
  FloatFrame conjugate_spectrum_;
  std::array<std::array<std::int16_t, 2 * kFrame>, kPhases> samples_{};
  std::array<float, kNoiseLags> lag_weights_{};
  float peak_share_of_noise_ = 0;
  float peak_share_of_lags_ = 0;
};

// The factors by which a conjugate spectrum changes when its code is advanced by this many samples.
void fill_advance(double samples, FloatFrame& out);

}  // namespace canopy::dsp
