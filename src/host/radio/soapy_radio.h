// Any SoapySDR device as an unbroken count of samples, through overflows and while it is unplugged.
#pragma once

#include <memory>

#include "standalone/radio.h"

namespace canopy::radio {

// Runs the device for a moment, to measure its delay. Throws InputError. `warn` hears when it goes or
// returns.
std::unique_ptr<standalone::Radio> open_radio(const standalone::RadioSettings& settings,
                                              recording::Warn warn);

}  // namespace canopy::radio
