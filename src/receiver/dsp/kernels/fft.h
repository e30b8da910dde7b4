// The Fourier transform of one frame.
#pragma once

#include "dsp/kernels/buffers.h"

namespace canopy::dsp {

// out[k] = the sum of in[n] * exp(-2 pi i k n / kFrame). It uses `in` as working space.
void fft(FloatFrame& in, FloatFrame& out);

}  // namespace canopy::dsp
