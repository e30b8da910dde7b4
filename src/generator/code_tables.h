// The spreading codes as a band-limited front end sees them. Tables are shared by all devices and threads.
#pragma once

#include <memory>
#include <vector>

#include "generator/phasor.h"
#include "gnss/signal.h"

namespace canopy::generator {

// The unfiltered code at x chips is the sum over all lines of code_line * exp(2 pi i line x / 1023).
Complex code_line(int prn, int line);

using CodeCorrelation = std::array<Complex, gnss::kCodeChips>;

// Element m is the mean over x of signal(x) * replica(x + m) * exp(2 pi i line x / 1023). The main peak of a
// code against itself is left out.
std::shared_ptr<const CodeCorrelation> code_leak(int signal_prn, int replica_prn, int line);

// One period of a code, cut off at half the sample rate, sampled at several fractions of a sample.
class SampledCode {
 public:
  static constexpr int kPhases = 16;
  static constexpr int kPadding = 32;     // samples of the next period at the end of each row
  static constexpr float kFullScale = 2;  // the value that 32768 stands for

  // Built on first use, and kept.
  static const SampledCode& of(int prn, int samples_per_period);

  SampledCode(int prn, int samples_per_period);
  // Element k is the code at k + phase / kPhases samples.
  const std::int16_t* row(int phase) const { return values_.data() + phase * stride_; }

 private:
  std::ptrdiff_t stride_;
  std::vector<std::int16_t> values_;
};

}  // namespace canopy::generator
