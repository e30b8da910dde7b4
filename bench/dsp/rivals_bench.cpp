// The designs that the folding correlator and its transform were raced against.
#include <benchmark/benchmark.h>
#include <fftw3.h>
#include <hwy/targets.h>
#include <kissfft/kiss_fft.h>

#include "dsp/code_replica.h"
#include "dsp/fft.h"
#include "dsp/float_kernels.h"
#include "dsp/tap_interpolator.h"
#include "synthetic.h"

namespace canopy::dsp {
namespace {

// A complex grid for each millisecond, from the same kernels. Unpacking the samples, and the phasor for each
// grid, are left out, which favours this design.
void epoch_of_millisecond_grids(benchmark::State& state) {
  hwy::SetSupportedTargetsForTest(0);
  const CodeReplica code(1);
  Planes<std::int16_t, 2 * kFrame> samples;
  Carrier carrier;
  Folded wiped;
  while (state.KeepRunning()) {
    for (int ms = 0; ms < 12 * 43 * 20; ++ms) {
      wipe(&samples.re[77], &samples.im[77], carrier, wiped);
      benchmark::DoNotOptimize(correlate_taps(wiped, code.from_half_sample(100)));
      benchmark::DoNotOptimize(correlate_taps(wiped, code.from_half_sample(101)));
    }
  }
}
BENCHMARK(epoch_of_millisecond_grids)->Unit(benchmark::kMillisecond);

void fft_own(benchmark::State& state) {
  hwy::SetSupportedTargetsForTest(state.range(0) != 0 ? HWY_AVX2 : 0);
  FloatFrame in;
  FloatFrame out;
  while (state.KeepRunning()) fft(in, out);
}
BENCHMARK(fft_own)->Arg(0)->Arg(1);

void fft_fftw(benchmark::State& state) {
  fftwf_complex* data = fftwf_alloc_complex(2 * kFrame);
  fftwf_plan plan = fftwf_plan_dft_1d(kFrame, data, data + kFrame, FFTW_FORWARD,
                                      state.range(0) != 0 ? FFTW_MEASURE : FFTW_ESTIMATE);
  std::fill_n(&data[0][0], 2 * kFrame, 0.0F);
  while (state.KeepRunning()) fftwf_execute(plan);
  fftwf_destroy_plan(plan);
  fftwf_free(data);
}
BENCHMARK(fft_fftw)->Arg(0)->Arg(1);

void fft_kiss(benchmark::State& state) {
  std::vector<kiss_fft_cpx> data(2 * kFrame);
  kiss_fft_cfg plan = kiss_fft_alloc(kFrame, 0, nullptr, nullptr);
  while (state.KeepRunning()) kiss_fft(plan, data.data(), data.data() + kFrame);
  kiss_fft_free(plan);
}
BENCHMARK(fft_kiss);

void fft_eigen(benchmark::State& state) {
  std::vector<std::complex<float>> data(2 * kFrame);
  Eigen::FFT<float> plan;
  while (state.KeepRunning()) plan.fwd(data.data() + kFrame, data.data(), kFrame);
}
BENCHMARK(fft_eigen);

}  // namespace
}  // namespace canopy::dsp
