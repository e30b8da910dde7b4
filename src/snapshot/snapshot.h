// A short stretch of a recording, held whole, with the device's correlator on it.
#pragma once

#include "dsp/sample_correlator.h"
#include "recording/reader.h"

namespace canopy::snapshot {

inline constexpr int kLeastMs = 4;
// What the correlator can look back over.
inline constexpr int kMostMs = 300;

// One satellite's signal, as it is at a snapshot's first sample.
struct Signal {
  int prn = 0;
  double code_phase_chips = 0;
  double doppler_hz = 0;

  // The code phase at a later sample, in [0, 1023).
  double code_phase_at(double sample) const;
  void advance(double metres);
  hal::Replica replica(std::int64_t first_sample) const;
};

class Snapshot : private hal::SampleSource {
 public:
  // Reads `most_ms` milliseconds, or as many as are left.
  Snapshot(recording::Reader& reader, int most_ms);

  int ms() const { return static_cast<int>(frames_.size()); }
  std::int64_t samples() const { return std::int64_t{ms()} * hal::kSamplesPerMs; }
  bool is_silent() const;
  const recording::Wideband& wideband() const { return wideband_; }
  // It takes the samples before and after the snapshot as lost.
  hal::Correlator& correlator() { return correlator_; }

 private:
  int samples_per_frame() const override { return hal::kSamplesPerMs; }
  std::int64_t end_frame() override;
  std::span<const hal::Sample> frame(std::int64_t index) override;

  std::vector<std::array<hal::Sample, hal::kSamplesPerMs>> frames_;
  recording::Wideband wideband_;
  dsp::SampleCorrelator correlator_;
};

}  // namespace canopy::snapshot
