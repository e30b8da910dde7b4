// Inner loops for the pilots, raced on data in the first cache: one millisecond of one satellite, at five
// taps. Each is called for an epoch of 18 pilots, so the times compare with those of dsp_bench's
// `epoch/pilots`.
#if defined(__x86_64__)
#include <benchmark/benchmark.h>
#include <immintrin.h>

#include <random>

#include "dsp/kernels/chip_kernels.h"

namespace canopy::dsp {
namespace {

constexpr int kCalls = 18 * 860;
constexpr int kTaps = 5;

struct Data {
  Data() {
    std::mt19937 random(1);
    for (ChipFrame::Phase& phase : frame.phases) {
      for (std::int8_t& value : phase.re) value = static_cast<std::int8_t>(random() % 17 - 8);
      for (std::int8_t& value : phase.im) value = static_cast<std::int8_t>(random() % 17 - 8);
    }
    for (std::int8_t& chip : code) chip = random() % 2 == 0 ? 0 : kNegativeChip;
  }
  const std::int8_t* tap(int first, int k) const {
    return &frame.phases[(first + k) & 3].re[ChipFrame::kMargin + ((first + k) >> 2)];
  }

  ChipFrame frame;
  ChipCarrier carrier;
  std::array<std::int8_t, 5200> code{};
};
constexpr int kIm = offsetof(ChipFrame::Phase, im);

float chosen(const Data& data, int first, const std::int8_t* code) {
  return correlate_chips<kTaps>(data.frame, first, code, data.carrier)[0].real();
}

#define VNNI __attribute__((target("avx512f,avx512bw,avx512vnni,avx512vpopcntdq")))

VNNI inline __m512i load(const void* from) {
  __m512i value = _mm512_loadu_si512(from);
  asm("" : "+v"(value));
  return value;
}

VNNI inline void dot(__m512i& sum, __m512i a, __m512i b) {
  asm("vpdpbusd %2, %1, %0" : "+v"(sum) : "v"(a), "v"(b));
}

// A stand-in for the totals, with about their cost.
template <int Count>
VNNI inline float total(const __m512i (&sums)[Count]) {
  __m512i all = sums[0];
#pragma GCC unroll 16
  for (int k = 1; k < Count; ++k)
    all = _mm512_add_epi32(_mm512_unpacklo_epi32(all, sums[k]), _mm512_unpackhi_epi32(all, sums[k]));
  return static_cast<float>(_mm512_reduce_add_epi32(all));
}

VNNI float vnni(const Data& data, int first, const std::int8_t* code) {
  __m512i sums[2 * kTaps] = {};
#pragma GCC unroll 1
  for (int n = 0; n < kFirLength; n += 64) {
    const __m512i chips = load(code + n);
    const __m512i cos = chips ^ load(&data.carrier.re[n]);
    const __m512i sin = chips ^ load(&data.carrier.im[n]);
    const __m512i minus_sin = sin ^ _mm512_set1_epi8(kNegativeChip);
#pragma GCC unroll 8
    for (int k = 0; k < kTaps; ++k) {
      const __m512i x = load(data.tap(first, k) + n);
      const __m512i y = load(data.tap(first, k) + kIm + n);
      dot(sums[2 * k], cos, x);
      dot(sums[2 * k + 1], cos, y);
      dot(sums[2 * k], sin, y);
      dot(sums[2 * k + 1], minus_sin, x);
    }
  }
  return total(sums);
}

// Gauss's three products for a complex one.
VNNI float vnni_three_products(const Data& data, int first, const std::int8_t* code) {
  __m512i sums[3 * kTaps] = {};
#pragma GCC unroll 1
  for (int n = 0; n < kFirLength; n += 64) {
    const __m512i chips = load(code + n);
    const __m512i cos = chips ^ load(&data.carrier.re[n]);
    const __m512i sin = chips ^ load(&data.carrier.im[n]);
    const __m512i both = _mm512_add_epi8(cos, sin);
#pragma GCC unroll 8
    for (int k = 0; k < kTaps; ++k) {
      const __m512i x = load(data.tap(first, k) + n);
      const __m512i y = load(data.tap(first, k) + kIm + n);
      dot(sums[3 * k], cos, x);
      dot(sums[3 * k + 1], sin, y);
      dot(sums[3 * k + 2], both, _mm512_sub_epi8(y, x));
    }
  }
  return total(sums);
}

// Samples as a sign and a size, and a carrier of three levels.
VNNI float popcount(const Data& data, int first, const std::int8_t* code) {
  __m512i sums[2 * kTaps] = {};
#pragma GCC unroll 1
  for (int n = 0; n < kFirLength / 8; n += 64) {
    const __m512i chips = _mm512_srli_epi64(load(code + n), 3) | _mm512_slli_epi64(load(code + n + 8), 61);
    const __m512i signs[2] = {chips ^ load(&data.carrier.re[n]), chips ^ load(&data.carrier.im[n])};
    const __m512i masks[2] = {load(&data.carrier.re[n + 128]), load(&data.carrier.im[n + 128])};
#pragma GCC unroll 32
    for (int term = 0; term < 4 * kTaps; ++term) {
      const std::int8_t* plane = data.tap(0, (first + term / 4) & 3) + term % 2 * kIm + n;
      const int part = term / 2 % 2;
      const __m512i differ = (load(plane) ^ signs[part]) & masks[part];
      const __m512i large = _mm512_popcnt_epi64(differ & load(plane + 128));
      __m512i& sum = sums[term / 4 * 2 + (term % 2 ^ part)];
      sum += _mm512_popcnt_epi64(differ) + large + large;
    }
  }
  return total(sums);
}

// No shared filter: four samples a chip.
float unfiltered(const Data& data, int first, const std::int8_t* code) {
  float sum = 0;
  for (int part = 0; part < 4; ++part) sum += chosen(data, first, code + part * kFirLength);
  return sum;
}

void race(benchmark::State& state, float (*loop)(const Data&, int, const std::int8_t*)) {
  if (!__builtin_cpu_supports("avx512vnni") || !__builtin_cpu_supports("avx512vpopcntdq")) {
    return state.SkipWithError("this CPU lacks AVX-512 VNNI");
  }
  const Data data;
  while (state.KeepRunning()) {
    for (int call = 0; call < kCalls; ++call)
      benchmark::DoNotOptimize(loop(data, call % 4 - 4, &data.code[call % 1000]));
  }
}
BENCHMARK_CAPTURE(race, chosen, chosen)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(race, vnni, vnni)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(race, vnni_three_products, vnni_three_products)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(race, popcount, popcount)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(race, unfiltered, unfiltered)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace canopy::dsp
#endif
