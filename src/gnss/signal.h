// The definition of GPS L1 C/A, apart from any pipeline that uses it.
#pragma once

#include <array>
#include <string>

#include "base/types.h"

namespace canopy::gnss {

inline constexpr int kMaxPrn = 32;
inline constexpr int kCodeChips = 1023;
inline constexpr double kChipRateHz = 1.023e6;
inline constexpr double kCarrierHz = 1575.42e6;
inline constexpr double kCodePeriodS = 1e-3;
inline constexpr double kBitS = 20e-3;
inline constexpr int kBitsPerSecond = 50;
inline constexpr int kBitsPerSubframe = 300;
inline constexpr double kChipM = kLightSpeed / kChipRateHz;
inline constexpr double kWavelengthM = kLightSpeed / kCarrierHz;

// Chips as +1 (binary 0) and -1 (binary 1).
const std::array<std::int8_t, kCodeChips>& ca_code(int prn);

// "G07".
std::string satellite_id(int prn);

}  // namespace canopy::gnss
