// The command-line options that say how samples are stored, for every program that reads them.
#pragma once

#include <CLI/App.hpp>

#include "recording/description.h"

namespace canopy::recording {

inline void add_format_options(CLI::App& app, FormatOptions& options) {
  const char* group = "Sample format (a SigMF file gives its own)";
  app.add_option("--format", options.type,
                 "ci8, cu8, ci16_le, cf32_le and the like; r in place of c for real samples; "
                 "i1, u1, i2, u2, s2, i4, u4 or s4 for packed bits")
      ->group(group);
  app.add_option("--rate", options.rate_hz, "Samples a second, such as 4e6")->group(group);
  app.add_option("--if", options.if_hz, "Where L1 lies in the samples, in Hz (default 0)")->group(group);
  app.add_flag("--invert-q", options.invert_q, "The samples are I - jQ, or a real spectrum is upside down")
      ->group(group);
  app.add_option("--header-bytes", options.header_bytes, "Bytes before the first sample")->group(group);
}

}  // namespace canopy::recording
