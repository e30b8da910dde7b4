// What reaches one device's antenna, on that device's own clock. Both signal modes are made from this.
#pragma once

#include <array>
#include <vector>

#include "gnss/signal.h"

namespace canopy::generator {

// The channel is described in slots of local time. Within one, every phase is linear.
inline constexpr int kMsPerSlot = 20;
inline constexpr double kSlotS = kMsPerSlot * 1e-3;
inline constexpr int kRays = 4;  // the direct path, then the echoes
inline constexpr double kChipsPerBit = gnss::kBitS * gnss::kChipRateHz;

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
  int prn = 0;
  double power_hz = 0;    // the sum over its rays; 0 if nothing arrives
  double code_chips = 0;  // of the direct path at the slot's start, counted from the start of bits[1]
  double chip_rate_hz = gnss::kChipRateHz;
  std::array<std::int8_t, 4> bits{1, 1, 1, 1};
  std::array<Ray, kRays> rays{};

  double chips_at(double time_s) const { return code_chips + time_s * chip_rate_hz; }
  // The element of `bits` that is on the air at a code position.
  static int bit_index(double chips) { return static_cast<int>(chips / kChipsPerBit + 1); }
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
