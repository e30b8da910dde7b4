// Turns a rough find of strong pilots into a reference, in one epoch. It first scans them again, for the
// place and the clock within a millisecond. It then tries every frequency and whole millisecond at those code
// phases. Last it fits the place and the clock to the pilots' main peaks.
#pragma once

#include "acquisition/pilot_scan.h"

namespace canopy::device {

class PilotPullIn {
 public:
  // `rough` is within 300 m, 0.3 s and `doubt_hz`, with any clock. `sky` is its own, and of one system. The
  // signal is taken from `from_s` of its window.
  PilotPullIn(const Reference& rough, Sky sky, int doubt_hz, double from_s);

  void advance(hal::Correlator& correlator);
  // Nothing if the signal did not show again, or did not all arrive.
  const std::optional<Reference>& result() const { return result_; }
  // The instant at which the result's code phases were measured.
  LocalNs measured_at() const;
  // A tuner's offset passes for a rate of the clock, at which the code runs out of the pilots' slices within
  // a second. If `rough` had the right code phases at the instant `since`, this is the result with the rate
  // that its code has shown from then on, and the rest of its carrier as the tuner's.
  std::optional<Reference> result_with_tuner(LocalNs since) const;

 private:
  // The whole milliseconds and the frequency by which a reference is off.
  struct Tuning {
    int ms = 0;
    double hz = 0;
    double power = 0;
  };

  Reference moved_to(const Detection& detection, double hz) const;
  std::vector<hal::Replica> blocks_of(Satellite satellite, const Detection& detection, double hz,
                                      std::int64_t end_sample) const;
  Detection on_main_peaks(hal::Correlator& correlator, Detection detection, double hz) const;
  Tuning tune(hal::Correlator& correlator, const Detection& detection, int hz) const;

  Reference rough_;
  Sky sky_;
  int doubt_hz_;
  double from_s_;
  PilotScan scan_;
  double advance_m_ = 0;  // of the mean satellite, from `rough_`
  bool is_done_ = false;
  std::optional<Reference> result_;
};

}  // namespace canopy::device
