// What reaches one device's antenna, on that device's own clock. Both signal modes are made from this.
#pragma once

#include <array>
#include <vector>

#include "gnss/codes.h"

namespace canopy::generator {

// The channel is described in slots of local time. Within one, every phase is linear.
inline constexpr int kMsPerSlot = 20;
inline constexpr double kSlotS = kMsPerSlot * 1e-3;
inline constexpr int kRays = 4;  // the direct path, then the echoes
// Enough of the shortest symbols for a slot, and for what is read a little before and after it.
inline constexpr int kSymbolsPerSlot = 10;

using Symbols = std::array<std::int8_t, kSymbolsPerSlot>;
inline constexpr Symbols kSteadySymbols{1, 1, 1, 1, 1, 1, 1, 1, 1, 1};

// A symbol of the data channel lasts as long as a chip of the pilot's secondary code.
constexpr int chips_per_symbol(gnss::System system) {
  return gnss::signal_of(system).symbol_ms * gnss::kChipsPerMs;
}

// At t seconds into the slot: amplitude * exp(2 pi i (cycles + t * frequency_hz)).
struct Wave {
  double amplitude = 0;  // the square root of its power over the noise density, in hertz
  double cycles = 0;
  double frequency_hz = 0;
};

struct Ray {
  Wave carrier;
  double delay_chips = 0;  // behind the direct path
};

// One satellite's signal.
struct Arrival {
  gnss::SatelliteId id;
  double power_hz = 0;      // the sum over its rays, data and pilot together; 0 if nothing arrives
  std::int64_t symbol = 0;  // the one on the air at the slot's start, counted in its system's time
  double code_chips = 0;    // of the direct path at the slot's start, counted from the start of that symbol
  double chip_rate_hz = gnss::kChipRateHz;
  Symbols data = kSteadySymbols;  // element 1 is that symbol
  std::array<Ray, kRays> rays{};

  double chips_at(double time_s) const { return code_chips + time_s * chip_rate_hz; }
  // The element of `data` that is on the air at a code position.
  int symbol_index(double chips) const { return static_cast<int>(chips / chips_per_symbol(id.system) + 1); }
};

struct Slot {
  std::vector<Arrival> arrivals{};  // the same satellites in the same order in every slot
  std::vector<Wave> jammers{};      // only those inside the sampled band
  std::uint32_t dropped_ms = 0;     // bit k: the front end loses the slot's millisecond k
};

class Channel {
 public:
  virtual ~Channel() = default;
  // The front end's sample rate, which is also its bandwidth.
  virtual int sample_rate_hz() const = 0;
  // Those of every slot's arrivals, in their order.
  virtual std::vector<gnss::SatelliteId> satellites() const = 0;
  virtual const gnss::CodeBook& codes() const = 0;
  // Slot `index` starts at index * kMsPerSlot local milliseconds. The result depends on nothing else.
  virtual void describe(std::int64_t index, Slot& slot) = 0;
};

// All the power in the sampled band, over that of the thermal noise: what gain control divides by.
inline double power_over_noise(const Slot& slot, int sample_rate_hz) {
  double power_hz = 0;
  for (const Arrival& arrival : slot.arrivals) power_hz += arrival.power_hz;
  for (const Wave& jammer : slot.jammers) power_hz += square(jammer.amplitude);
  return 1 + power_hz / sample_rate_hz;
}

}  // namespace canopy::generator
