// The table of signals. All share one carrier and one chip rate.
#pragma once

#include <array>
#include <cstdint>

#include "base/types.h"
#include "gnss/satellite.h"

namespace canopy::gnss {

inline constexpr double kCarrierHz = 1575.42e6;
inline constexpr double kChipRateHz = 1.023e6;
inline constexpr int kChipsPerMs = 1023;
inline constexpr double kChipM = kLightSpeed / kChipRateHz;
inline constexpr double kWavelengthM = kLightSpeed / kCarrierHz;

enum class Modulation : std::uint8_t {
  kBpsk,   // a chip is one level
  kBoc11,  // a chip is +1 for its first half and -1 for its second
};

struct Signal {
  char letter;  // of the system, in RINEX
  const char* system_name;
  const char* name;
  int max_prn;
  Modulation modulation;
  int code_chips;       // of the primary code
  int symbol_ms;        // of the data channel
  int secondary_chips;  // of the pilot, one for each primary period; zero if there is no pilot
  // Shares of the total power. What they leave is the BOC(6,1) part, which lies outside a front end's band.
  double data_share;
  double pilot_share;
  // GPS time less the system's own, to which its codes and symbols are tied.
  int behind_gps_s;

  constexpr bool has_pilot() const { return secondary_chips > 0; }
  constexpr int code_period_ms() const { return code_chips / kChipsPerMs; }
  // A receiver correlates the pilot where there is one, and otherwise the data channel. These describe that
  // channel: its share of the power, and the period of its code with the secondary code on it.
  constexpr double tracked_share() const { return has_pilot() ? pilot_share : data_share; }
  constexpr int tiered_period_ms() const { return code_period_ms() * (has_pilot() ? secondary_chips : 1); }
};

// From IS-GPS-200, the Galileo OS SIS ICD and BDS-SIS-ICD-B1C, in the order of System.
inline constexpr std::array<Signal, kSystems.size()> kSignals = {{
    {'G', "GPS", "L1 C/A", 32, Modulation::kBpsk, 1023, 20, 0, 1, 0, 0},
    {'E', "Galileo", "E1", 50, Modulation::kBoc11, 4092, 4, 25, 5.0 / 11, 5.0 / 11, 0},
    {'C', "BeiDou", "B1C", 63, Modulation::kBoc11, 10230, 10, 1800, 11.0 / 44, 29.0 / 44, 14},
}};

constexpr const Signal& signal_of(System system) { return kSignals[index_of(system)]; }
constexpr const Signal& signal_of(SatelliteId satellite) { return signal_of(satellite.system); }

// GPS L1 C/A's row, for code that is about that signal alone.
inline constexpr int kMaxPrn = signal_of(System::kGps).max_prn;
inline constexpr int kCodeChips = signal_of(System::kGps).code_chips;
inline constexpr double kCodePeriodS = signal_of(System::kGps).code_period_ms() / 1000.0;
inline constexpr double kBitS = signal_of(System::kGps).symbol_ms / 1000.0;
inline constexpr int kBitsPerSecond = 1000 / signal_of(System::kGps).symbol_ms;
inline constexpr int kBitsPerSubframe = 300;

// The symbols with which Galileo's data channel starts each second (OS SIS ICD, 4.3.2.1), the first in the
// highest bit.
inline constexpr int kPageSyncSymbols = 10;
inline constexpr unsigned kPageSync = 0b0101100000;
constexpr bool page_sync_bit(int symbol) { return (kPageSync >> (kPageSyncSymbols - 1 - symbol) & 1U) != 0; }

// Chips as +1 (binary 0) and -1 (binary 1). gnss/codes.h has every system's codes.
const std::array<std::int8_t, kCodeChips>& ca_code(int prn);

}  // namespace canopy::gnss
