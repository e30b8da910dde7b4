// A sheet: the complex prompts of a device's first data bits in an epoch, as coarsely as peers need them.
#pragma once

#include <complex>
#include <optional>

#include "base/types.h"
#include "gnss/signal.h"

namespace canopy::coherent {

// Bits are counted from the start of the epoch on the satellite's clock. These arrive from 7 to 590 ms into
// the window, which leaves just enough time for a sheet to reach the peers before they make their slices.
inline constexpr int kFirstBit = -3;
#ifndef KBITS
#define KBITS 28
#endif
inline constexpr int kBits = KBITS;
inline constexpr double kSheetReadyS = (kFirstBit + kBits) * gnss::kBitS + 0.09;

using Prompts = Eigen::Array<std::complex<float>, kBits, 1>;

// One satellite at one device. Noise has variance 1.
struct Row {
  int prn = 0;
  float level = 0;  // the power expected in one bit, from earlier epochs
  Prompts prompts = Prompts::Zero();
};

struct Sheet {
  double sigma_hz = 0;    // of the frequency at which the prompts still turn
  int still_s = 0;        // for how long the sender has stood, with its rows' phases running on unbroken
  std::vector<Row> rows;  // in order of PRN
};

// Keeps the strongest rows.
Bytes encode_sheet(Sheet sheet);
std::optional<Sheet> decode_sheet(ByteView payload);

}  // namespace canopy::coherent
