// The frame is read as 32 rows of 64. Its columns are transformed, it is twiddled and transposed, and its
// columns are transformed again. Every butterfly thus works on whole rows, at any vector width.
#include "dsp/kernels/fft.h"

#include "dsp/kernels/float_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "dsp/kernels/fft.cpp"
#include <hwy/foreach_target.h>
// Must follow foreach_target.h.
#include "dsp/kernels/complex-inl.h"

HWY_BEFORE_NAMESPACE();
namespace canopy::dsp::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)

constexpr int kRows = 32;
constexpr int kColumns = kFrame / kRows;

template <int Size>
constexpr std::array<int, Size> bit_reversal() {
  std::array<int, Size> order{};
  for (int i = 1; i < Size; ++i) order[i] = order[i / 2] / 2 + i % 2 * (Size / 2);
  return order;
}
constexpr std::array<int, kRows> kRowOrder = bit_reversal<kRows>();
constexpr std::array<int, kColumns> kColumnOrder = bit_reversal<kColumns>();

struct Twiddles {
  Twiddles() {
    for (int k = 0; k < kColumns / 2; ++k) roots[k] = phasor(-static_cast<double>(k) / kColumns);
    for (int row = 0; row < kRows; ++row) {
      dsp::fill_phasors(0, -static_cast<double>(kRowOrder[row]) / kFrame, between, row * kColumns,
                        (row + 1) * kColumns);
    }
  }
  FloatFrame between;
  std::array<std::complex<float>, kColumns / 2> roots;
};

// Decimation in frequency, which leaves the rows in bit-reversed order.
void transform_long_rows(const Twiddles& twiddles, FloatFrame& frame) {
  for (int half = kRows / 2; half >= 1; half /= 2) {
    for (int k = 0; k < half; ++k) {
      const Complex root = broadcast(twiddles.roots[k * (kColumns / 2 / half)]);
      for (int row = k; row < kRows; row += 2 * half) {
        for (int at = row * kColumns; at < (row + 1) * kColumns; at += kLanes) {
          const Complex a = load(frame, at);
          const Complex b = load(frame, at + half * kColumns);
          store(plus(a, b), frame, at);
          store(times(minus(a, b), root), frame, at + half * kColumns);
        }
      }
    }
  }
}

// Decimation in time, which takes the rows in bit-reversed order.
void transform_short_rows(const Twiddles& twiddles, FloatFrame& frame) {
  for (int half = 1; half < kColumns; half *= 2) {
    for (int k = 0; k < half; ++k) {
      const Complex root = broadcast(twiddles.roots[k * (kColumns / 2 / half)]);
      for (int row = k; row < kColumns; row += 2 * half) {
        for (int at = row * kRows; at < (row + 1) * kRows; at += kLanes) {
          const Complex a = load(frame, at);
          const Complex b = times(load(frame, at + half * kRows), root);
          store(plus(a, b), frame, at);
          store(minus(a, b), frame, at + half * kRows);
        }
      }
    }
  }
}

// Reads and writes rows in bit-reversed order.
void transpose(const float* in, float* out) {
  const hn::FixedTag<float, 4> d;
  for (int row = 0; row < kRows; row += 4) {
    for (int column = 0; column < kColumns; column += 4) {
      hn::Vec<decltype(d)> v[4];
      for (int k = 0; k < 4; ++k) v[k] = hn::Load(d, in + kRowOrder[row + k] * kColumns + column);
      const auto even_low = hn::InterleaveLower(d, v[0], v[2]);
      const auto odd_low = hn::InterleaveLower(d, v[1], v[3]);
      const auto even_high = hn::InterleaveUpper(d, v[0], v[2]);
      const auto odd_high = hn::InterleaveUpper(d, v[1], v[3]);
      v[0] = hn::InterleaveLower(d, even_low, odd_low);
      v[1] = hn::InterleaveUpper(d, even_low, odd_low);
      v[2] = hn::InterleaveLower(d, even_high, odd_high);
      v[3] = hn::InterleaveUpper(d, even_high, odd_high);
      for (int k = 0; k < 4; ++k) hn::Store(v[k], d, out + kColumnOrder[column + k] * kRows + row);
    }
  }
}

void fft(FloatFrame& in, FloatFrame& out) {
  static const Twiddles twiddles;
  transform_long_rows(twiddles, in);
  dsp::multiply(in, twiddles.between);
  transpose(in.re.data(), out.re.data());
  transpose(in.im.data(), out.im.data());
  transform_short_rows(twiddles, out);
}

}  // namespace canopy::dsp::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace canopy::dsp {

HWY_EXPORT(fft);

void fft(FloatFrame& in, FloatFrame& out) { HWY_DYNAMIC_DISPATCH(fft)(in, out); }

}  // namespace canopy::dsp
#endif
