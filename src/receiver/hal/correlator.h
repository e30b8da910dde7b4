// The satellite signal as the device core sees it: correlations with replicas that it chooses.
#pragma once

#include <array>
#include <complex>

#include "base/types.h"
#include "gnss/signal.h"
#include "hal/sleep.h"

namespace canopy::hal {

// The core's sample rate, on the device's oscillator. Sample k is taken at k / kSampleRateHz local seconds.
inline constexpr int kSamplesPerMs = 2048;
inline constexpr double kSampleRateHz = kSamplesPerMs * 1000.0;
inline constexpr int kMsPerQuarter = 5;
inline constexpr int kQuarters = 4;
inline constexpr int kMsPerBlock = kMsPerQuarter * kQuarters;
inline constexpr int kSamplesPerBlock = kSamplesPerMs * kMsPerBlock;
inline constexpr int kTaps = 9;
inline constexpr int kPromptTap = kTaps / 2;
inline constexpr double kLagChips = static_cast<double>(gnss::kCodeChips) / kSamplesPerMs;
inline constexpr double kTapChips = kLagChips / 2;
// A pilot's peak is three times as sharp, so it has fewer taps, closer together.
inline constexpr int kPilotTaps = 5;
inline constexpr int kFirstPilotTap = kPromptTap - kPilotTaps / 2;
inline constexpr double kPilotTapChips = 0.2;

// A sample lasts 15625/32 ns.
constexpr std::int64_t sample_at_or_before(LocalNs time) {
  return time / 15625 * 32 + time % 15625 * 32 / 15625;
}
// Rounded down: the exact instant is (sample * 15625 % 32) / 32 ns later.
constexpr LocalNs time_of_sample(std::int64_t sample) {
  return sample / 32 * 15625 + sample % 32 * 15625 / 32;
}

enum class Channel : std::uint8_t {
  kTracked,   // the pilot, or GPS's only channel
  kPageSync,  // Galileo's data channel, correlated like a pilot whose secondary code is
              // gnss::page_sync_code()
};

// The signal expected in one block of 20 ms. At t local seconds after the first sample it is
// code(code_phase_chips + t * chip rate * (1 + doppler_hz / carrier)) * exp(2 pi i (carrier_cycles + t *
// doppler_hz)). For a signal with a pilot, the code is the pilot's, with its subcarrier and secondary code.
struct Replica {
  int prn = 0;
  std::int64_t first_sample = 0;
  double code_phase_chips = 0;  // within the signal's tiered period, so through the secondary code
  double doppler_hz = 0;        // the oscillator's offset included
  double carrier_cycles = 0;
  gnss::System system = gnss::System::kGps;
  Channel channel = Channel::kTracked;

  gnss::SatelliteId id() const { return {system, prn}; }
};

// With its code advanced by whole milliseconds, which are not negative.
Replica shifted(Replica replica, int ms);

// Whether it names a satellite, and its numbers are finite and its Doppler inside the band.
bool is_well_formed(const Replica& replica);

// cells[q][k] correlates quarter q with the replica's code advanced by (k - kPromptTap) * kTapChips.
// A pilot fills only the middle kPilotTaps, and they are kPilotTapChips apart.
// The noise in it has variance fill[q]: the share of the quarter's samples that the front end delivered.
// A matched signal in a full quarter has its channel's C/N0 * 5 ms, less the front end's losses.
struct BlockGrid {
  std::array<std::array<std::complex<float>, kTaps>, kQuarters> cells{};
  std::array<float, kQuarters> fill{};
};

// Element k is for the replica's code advanced by k * kLagChips.
using LagProfile = std::array<float, kSamplesPerMs>;

// The band that a pilot is correlated in. GPS is always correlated in the narrow one.
enum class Band : std::uint8_t { kNarrow, kWide };
constexpr int samples_per_ms(Band band) { return band == Band::kWide ? 2 * kSamplesPerMs : kSamplesPerMs; }
constexpr double width_hz(Band band) { return samples_per_ms(band) * 1000.0; }

// The core's band that is nearer to a front end's, which is this wide around L1.
constexpr Band nearest_band(double front_end_hz) {
  const double between_hz = (width_hz(Band::kNarrow) + width_hz(Band::kWide)) / 2;
  return front_end_hz < between_hz ? Band::kNarrow : Band::kWide;
}

struct Capabilities {
  gnss::SystemSet systems{gnss::System::kGps};  // those that it has codes for
  Band band = Band::kNarrow;
};

class Correlator {
 public:
  virtual ~Correlator() = default;

  virtual Capabilities capabilities() const { return {}; }

  // Samples before this one have been delivered or lost. At least the last 300 ms are held; older ones may
  // count as lost.
  virtual std::int64_t end_sample() = 0;

  // The core will not ask for these samples, so the front end may sleep through them. Each call replaces the
  // last.
  virtual void allow_sleep(const SleepPlan& /*samples*/) {}

  // One grid for each replica. Every block ends at or before end_sample().
  // A pilot's block may be moved back to the start of its first sample's millisecond, which changes no phase.
  // Pilots that share a call and their milliseconds share much of the work.
  virtual void correlate(std::span<const Replica> replicas, std::span<BlockGrid> grids) = 0;

  // For a search over whole milliseconds of time. prompts[r * shifts + k] is the prompt of pilot r's whole
  // block, with the code advanced by k milliseconds. Its noise has variance fills[r], which is 1 in a full
  // block. The default calls correlate() for every shift.
  virtual void correlate_shifts(std::span<const Replica> pilots, int shifts,
                                std::span<std::complex<float>> prompts, std::span<float> fills);

  // For each GPS replica, adds the power of the whole block's coherent correlation at every lag to `sum`.
  // Power is in units of a full block's mean noise power, and the noise's mean is taken out.
  virtual void scan(std::span<const Replica> replicas, LagProfile& sum) = 0;

  // The same for pilots, in sums[k] with the code advanced by k milliseconds more. Each lag has the mean
  // power of two quarter chips, so a peak shows at 0.35 to 0.7 of its power, or more in the narrow band,
  // wherever it lies, and side peaks show too. The default adds nothing, and such a device needs GPS to
  // start.
  virtual void scan_shifts(std::span<const Replica> /*pilots*/, std::span<LagProfile> /*sums*/) {}
};

}  // namespace canopy::hal
