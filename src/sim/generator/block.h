// The 20 ms that a replica covers, and how a wave of the channel adds up over them.
#pragma once

#include <optional>

#include "generator/channel.h"
#include "generator/phasor.h"
#include "hal/correlator.h"

namespace canopy::generator {

inline constexpr double kQuarterS = hal::kMsPerQuarter * 1e-3;

struct Quarter {
  const Slot* slot = nullptr;  // the one that holds its middle
  double start_s = 0;          // from the start of that slot
  double first_ms = 0;         // where in its first frame it starts, in [0, 1)
  std::uint32_t lost = 0;      // bit k: the kth frame that it touches is lost
  float fill = 1;
  float gain = 1;  // of amplitudes, for the noise that rounding and other signals add
  float kept = 1;  // of amplitudes, by the correlator's own arithmetic
};
using Block = std::array<Quarter, hal::kQuarters>;

// A satellite below 26 dB-Hz leaks at most 2 dB-Hz into another code, and typically -4 dB-Hz.
inline constexpr double kLeakFloorHz = 400;

// A stretch of a quarter with no gap and no bit edge, in seconds from the quarter's start.
struct Stretch {
  double middle_s;
  double length_s;
  float sign;
};

class Stretches {
 public:
  // `arrival` is a GPS satellite's, or null for a signal without data.
  Stretches(const Quarter& quarter, const Arrival* arrival) {
    if (arrival != nullptr) {
      const double chips = arrival->chips_at(quarter.start_s + kEdgeSlackS);
      const int bit = arrival->symbol_index(chips);
      edge_s_ = kEdgeSlackS + (bit * chips_per_symbol(gnss::System::kGps) - chips) * (1 / gnss::kChipRateHz);
      before_ = arrival->data[bit];
      after_ = edge_s_ < kQuarterS - kEdgeSlackS ? arrival->data[bit + 1] : before_;
    }
    if (quarter.lost == 0) {
      add(0, kQuarterS);
      return;
    }
    for (int frame = 0; frame <= hal::kMsPerQuarter; ++frame) {
      const double from_s = (frame - quarter.first_ms) * 1e-3;
      if ((quarter.lost >> frame & 1) == 0) add(std::max(0.0, from_s), std::min(kQuarterS, from_s + 1e-3));
    }
  }

  // The quarter's correlation with a wave that is given relative to the replica, from the quarter's start.
  Complex integrate(const Wave& wave) const {
    Complex sum = 0;
    for (const Stretch& stretch : std::span(stretches_.data(), count_)) {
      const auto weight = static_cast<float>(stretch.length_s * wave.amplitude);
      sum += weight * stretch.sign * sinc(wave.frequency_hz * stretch.length_s) *
             phasor(wave.cycles + wave.frequency_hz * stretch.middle_s);
    }
    return sum;
  }

 private:
  // A bit edge this near a quarter's end changes it by under 0.4%.
  static constexpr double kEdgeSlackS = 1e-5;

  void add(double from_s, double to_s) {
    const double split_s = before_ == after_ ? to_s : std::min(std::max(edge_s_, from_s), to_s);
    if (split_s > from_s) stretches_[count_++] = {(from_s + split_s) / 2, split_s - from_s, before_};
    if (to_s > split_s) stretches_[count_++] = {(split_s + to_s) / 2, to_s - split_s, after_};
  }

  double edge_s_ = kQuarterS;
  float before_ = 1;
  float after_ = 1;
  std::array<Stretch, hal::kMsPerQuarter + 2> stretches_;
  std::size_t count_ = 0;
};

inline double replica_chips(const hal::Replica& replica, double time_s) {
  return replica.code_phase_chips +
         time_s * gnss::kChipRateHz * (1 + replica.doppler_hz * (1 / gnss::kCarrierHz));
}

// A wave of quarter q's slot as the replica sees it, scaled so that its integral is in the grid's units.
inline Wave relative(const Wave& wave, const hal::Replica& replica, const Block& block, int q) {
  return {wave.amplitude * block[q].gain * block[q].kept * (1 / std::sqrt(kQuarterS)),
          wave.cycles + wave.frequency_hz * block[q].start_s - replica.carrier_cycles -
              replica.doppler_hz * q * kQuarterS,
          wave.frequency_hz - replica.doppler_hz};
}

// A quarter near the block's middle in which the satellite arrives.
inline std::optional<int> lit_quarter(const Block& block, std::size_t which) {
  for (const int q : {1, 3, 0}) {
    if (block[q].slot->arrivals[which].power_hz > 0) return q;
  }
  return std::nullopt;
}

}  // namespace canopy::generator
