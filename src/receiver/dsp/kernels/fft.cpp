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
    for (int k = 0; k < kColumns; ++k) roots[k] = phasor(-static_cast<double>(k) / kColumns);
    for (int row = 0; row < kRows; ++row) {
      dsp::fill_phasors(0, -static_cast<double>(kRowOrder[row]) / kFrame, between, row * kColumns,
                        (row + 1) * kColumns);
    }
  }
  FloatFrame between;
  std::array<std::complex<float>, kColumns> roots;
};

// The first three powers of a root.
struct Roots {
  HWY_INLINE Roots(const Twiddles& twiddles, int k)
      : first(broadcast(twiddles.roots[k])),
        second(broadcast(twiddles.roots[2 * k])),
        third(broadcast(twiddles.roots[3 * k])) {}
  Complex first;
  Complex second;
  Complex third;
};

HWY_INLINE Complex times_minus_i(const Complex& a) { return {a.im, hn::Neg(a.re)}; }

// Decimation in frequency, which leaves the rows in bit-reversed order. Each pass but the last makes two
// stages, and the last also applies the twiddles between the two transforms.
void transform_long_rows(const Twiddles& twiddles, FloatFrame& frame) {
  for (int quarter = kRows / 4; quarter > 1; quarter /= 4) {
    const int apart = quarter * kColumns;
    for (int k = 0; k < quarter; ++k) {
      const Roots roots(twiddles, k * (kColumns / 4 / quarter));
      for (int row = k; row < kRows; row += 4 * quarter) {
        for (int at = row * kColumns; at < (row + 1) * kColumns; at += kLanes) {
          const Complex a = load(frame, at);
          const Complex b = load(frame, at + apart);
          const Complex c = load(frame, at + 2 * apart);
          const Complex d = load(frame, at + 3 * apart);
          const Complex turned = times_minus_i(minus(b, d));
          store(plus(plus(a, c), plus(b, d)), frame, at);
          store(times(minus(plus(a, c), plus(b, d)), roots.second), frame, at + apart);
          store(times(plus(minus(a, c), turned), roots.first), frame, at + 2 * apart);
          store(times(minus(minus(a, c), turned), roots.third), frame, at + 3 * apart);
        }
      }
    }
  }
  for (int row = 0; row < kRows; row += 2) {
    for (int at = row * kColumns; at < (row + 1) * kColumns; at += kLanes) {
      const Complex a = load(frame, at);
      const Complex b = load(frame, at + kColumns);
      store(times(plus(a, b), load(twiddles.between, at)), frame, at);
      store(times(minus(a, b), load(twiddles.between, at + kColumns)), frame, at + kColumns);
    }
  }
}

// Decimation in time, which takes the rows in bit-reversed order. Each pass makes two stages.
void transform_short_rows(const Twiddles& twiddles, FloatFrame& frame) {
  for (int quarter = 1; quarter < kColumns; quarter *= 4) {
    const int apart = quarter * kRows;
    for (int k = 0; k < quarter; ++k) {
      const Roots roots(twiddles, k * (kColumns / 4 / quarter));
      for (int row = k; row < kColumns; row += 4 * quarter) {
        for (int at = row * kRows; at < (row + 1) * kRows; at += kLanes) {
          const Complex a = load(frame, at);
          const Complex b = times(load(frame, at + apart), roots.second);
          const Complex c = times(load(frame, at + 2 * apart), roots.first);
          const Complex d = times(load(frame, at + 3 * apart), roots.third);
          const Complex turned = times_minus_i(minus(c, d));
          store(plus(plus(a, b), plus(c, d)), frame, at);
          store(plus(minus(a, b), turned), frame, at + apart);
          store(minus(plus(a, b), plus(c, d)), frame, at + 2 * apart);
          store(minus(minus(a, b), turned), frame, at + 3 * apart);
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
