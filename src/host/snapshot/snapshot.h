// A short stretch of a recording, held whole and free of interfering carriers.
#pragma once

#include "dsp/kernels/fir_kernels.h"
#include "recording/reader.h"
#include "snapshot/spectrum.h"

namespace canopy::snapshot {

inline constexpr int kLeastMs = 4;
// Over longer, a receiver's motion and its oscillator change the Doppler.
inline constexpr int kMostMs = 300;

// One satellite's signal, as it is at a snapshot's first sample. Samples count at hal::kSampleRateHz.
struct Signal {
  gnss::SatelliteId id;
  double code_phase_chips = 0;
  double doppler_hz = 0;

  // The phase at a later sample, within the primary code.
  double code_phase_at(double sample) const;
  void advance(double metres);
  hal::Replica replica(std::int64_t first_sample) const;
};

// Frames in memory. A block may reach past the last one, and those that are missing count as lost.
class HeldFrames final : public hal::SampleSource {
 public:
  explicit HeldFrames(int samples_per_frame) : samples_per_frame_(samples_per_frame) {}

  // `most_ms` milliseconds, or as many as are left.
  static HeldFrames read(recording::Reader& reader, int most_ms);
  // Copies `ms` frames of a source. A lost one becomes zeros.
  static HeldFrames copy(hal::SampleSource& source, int ms, std::int64_t first_frame = 0);

  HeldFrames part(int from_ms, int ms) const;

  int ms() const { return static_cast<int>(samples.size()) / samples_per_frame_; }
  int samples_per_frame() const override { return samples_per_frame_; }
  std::int64_t end_frame() override { return ms() + hal::kMsPerBlock; }
  std::span<const hal::Sample> frame(std::int64_t index) override;

  std::vector<hal::Sample> samples;

 private:
  int samples_per_frame_;
};

class Snapshot {
 public:
  // Reads `most_ms` milliseconds, or as many as are left.
  Snapshot(recording::Reader& reader, int most_ms);
  // From frames at the rate of one of the core's bands, that were made from samples of this format.
  explicit Snapshot(HeldFrames frames, const recording::Format& format = {});
  // The `ms` milliseconds of `whole` from `from_ms` on.
  Snapshot(const Snapshot& whole, int from_ms, int ms);

  int ms() const { return frames_.ms(); }
  std::int64_t samples() const { return std::int64_t{ms()} * hal::kSamplesPerMs; }
  bool is_silent() const;
  const recording::Format& format() const { return format_; }
  hal::Band band() const { return band_; }

  // At the band's rate.
  std::span<const hal::Sample> values() const { return frames_.samples; }
  // Each millisecond after the matched filter of a chip.
  std::span<const dsp::ChipFrame> chips(gnss::Modulation modulation) const;
  // The same for GPS from before lines were cut out of the spectrum. Empty if there were none.
  std::span<const dsp::ChipFrame> uncut_chips() const { return uncut_chips_; }
  // The mean square bandwidth of such a signal, in radians a metre, behind the filter that the noise shows.
  double sharpness(gnss::Modulation modulation) const;
  // How many times its usual power the noise's peaks have in a sum this long. Real samples with L1 on its own
  // image put all their noise into one phase near zero Doppler.
  double noise_gain(double doppler_hz, double coherent_s) const;
  // The samples in the narrow band, for GPS's scans.
  hal::SampleSource& narrow() { return narrow_; }

 private:
  recording::Format format_;
  hal::Band band_;
  HeldFrames frames_;
  HeldFrames narrow_;
  NoiseShape noise_{};
  std::array<std::vector<dsp::ChipFrame>, 2> chips_;  // by modulation
  std::vector<dsp::ChipFrame> uncut_chips_;
};

}  // namespace canopy::snapshot
