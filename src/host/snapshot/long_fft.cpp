#include "snapshot/long_fft.h"

#include "dsp/kernels/fft.h"
#include "dsp/kernels/float_kernels.h"

namespace canopy::snapshot {

LongFft::LongFft(std::size_t frames) : order_(frames), twiddles_(frames) {
  for (std::size_t frame = 0; frame < frames; ++frame) {
    order_[frame] = order_[frame / 2] / 2 + frame % 2 * (frames / 2);
    roots_.emplace_back(dsp::phasor(-static_cast<double>(frame) / static_cast<double>(frames)));
    dsp::fill_phasors(0, -static_cast<double>(order_[frame]) / static_cast<double>(size()), twiddles_[frame]);
  }
}

// Decimation in frequency, across the frames.
void LongFft::spread(std::span<dsp::FloatFrame> values) const {
  for (std::size_t half = frames() / 2; half >= 1; half /= 2) {
    for (std::size_t frame = 0; frame < frames(); ++frame) {
      if ((frame & half) != 0) continue;
      dsp::butterfly(values[frame], values[frame + half], roots_[frame % half * (frames() / 2 / half)]);
    }
  }
}

void LongFft::transform(std::span<std::complex<float>> values) const {
  std::vector<dsp::FloatFrame> work(frames());
  for (std::size_t n = 0; n < size(); ++n) {
    work[n / dsp::kFrame].re[n % dsp::kFrame] = values[n].real();
    work[n / dsp::kFrame].im[n % dsp::kFrame] = values[n].imag();
  }
  spread(work);
  dsp::FloatFrame part;
  for (std::size_t frame = 0; frame < frames(); ++frame) {
    dsp::multiply(work[frame], twiddles_[frame]);
    dsp::fft(work[frame], part);
    for (std::size_t k = 0; k < dsp::kFrame; ++k)
      values[k * frames() + order_[frame]] = {part.re[k], part.im[k]};
  }
}

}  // namespace canopy::snapshot
