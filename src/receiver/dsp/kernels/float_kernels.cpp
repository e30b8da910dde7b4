#include "dsp/kernels/float_kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "dsp/kernels/float_kernels.cpp"
#include <hwy/foreach_target.h>
// Must follow foreach_target.h.
#include "dsp/kernels/complex-inl.h"

HWY_BEFORE_NAMESPACE();
namespace canopy::dsp::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)

using Ints = hn::RebindToSigned<Floats>;
using Shorts = hn::Rebind<std::int16_t, Floats>;

// Each value is one float product of two phasors kept in double, so that errors do not build up.
void fill_phasors(double first_cycles, double step_cycles, FloatFrame& out, int from, int to) {
  const std::complex<double> step = phasor(step_cycles);
  Planes<float, kChunk> within;
  std::complex<double> stride = 1;
  for (int n = 0; n < kChunk; ++n) {
    within.re[n] = static_cast<float>(stride.real());
    within.im[n] = static_cast<float>(stride.imag());
    stride = product(stride, step);
  }
  std::complex<double> start = phasor(first_cycles);
  for (int chunk = from; chunk < to; chunk += kChunk) {
    const Complex first = broadcast(std::complex<float>(start));
    for (int n = 0; n < kChunk; n += kLanes) store(times(first, load(within, n)), out, chunk + n);
    start = product(start, stride);
  }
}

void multiply(FloatFrame& a, const FloatFrame& b) {
  for (int n = 0; n < kFrame; n += kLanes) store(times(load(a, n), load(b, n)), a, n);
}

void sum_products(std::span<const FloatFrame> a, std::span<const FloatFrame> b, FloatFrame& out) {
  for (std::size_t k = 0; k < a.size(); ++k) {
    for (int n = 0; n < kFrame; n += kLanes) {
      const Complex term = times(load(a[k], n), load(b[k], n));
      store(k == 0 ? term : plus(load(out, n), term), out, n);
    }
  }
}

void butterfly(FloatFrame& a, FloatFrame& b, float root_re, float root_im) {
  const Complex root = broadcast({root_re, root_im});
  for (int n = 0; n < kFrame; n += kLanes) {
    const Complex x = load(a, n);
    const Complex y = load(b, n);
    store(plus(x, y), a, n);
    store(times(minus(x, y), root), b, n);
  }
}

void summarise_power(const FloatFrame& frame, PowerSummary& summary) {
  const Floats d;
  auto sum = hn::Zero(d);
  auto peak = hn::Zero(d);
  for (int n = 0; n < kFrame; n += kLanes) {
    const auto value = power(load(frame, n));
    sum = hn::Add(sum, value);
    peak = hn::Max(peak, value);
  }
  summary = {total(sum) / kFrame, hn::GetLane(hn::MaxOfLanes(d, peak))};
}

void add_power(const FloatFrame& frame, float scale, float offset, float* sum) {
  const Floats d;
  for (int n = 0; n < kFrame; n += kLanes) {
    const auto value = hn::MulAdd(power(load(frame, n)), hn::Set(d, scale), hn::Set(d, offset));
    hn::StoreU(hn::Add(hn::LoadU(d, sum + n), value), d, sum + n);
  }
}

void to_floats(const hal::Sample* samples, FloatFrame& out) {
  const Floats d;
  const hn::Repartition<std::int8_t, Shorts> bytes;
  for (int n = 0; n < kFrame; n += kLanes) {
    const auto raw = hn::LoadU(bytes, reinterpret_cast<const std::int8_t*>(samples + n));
    const auto pairs = hn::PromoteTo(Ints(), hn::BitCast(Shorts(), raw));
    const auto i = hn::ShiftRight<24>(hn::ShiftLeft<24>(pairs));
    store({hn::ConvertTo(d, i), hn::ConvertTo(d, hn::ShiftRight<8>(pairs))}, out, n);
  }
}

HWY_INLINE hn::Vec<Ints> clip_to_byte(hn::Vec<Floats> value, float gain) {
  const Floats d;
  return hn::NearestInt(hn::Clamp(hn::Mul(value, hn::Set(d, gain)), hn::Set(d, -127), hn::Set(d, 127)));
}

void to_samples(const FloatFrame& frame, float gain, hal::Sample* out) {
  const hn::Repartition<std::int8_t, Shorts> bytes;
  for (int n = 0; n < kFrame; n += kLanes) {
    const Complex value = load(frame, n);
    const auto pairs = hn::Or(hn::And(clip_to_byte(value.re, gain), hn::Set(Ints(), 255)),
                              hn::ShiftLeft<8>(clip_to_byte(value.im, gain)));
    hn::StoreU(hn::BitCast(bytes, hn::DemoteTo(Shorts(), pairs)), bytes,
               reinterpret_cast<std::int8_t*>(out + n));
  }
}

void to_bytes(const float* values, int count, float gain, std::int8_t* out) {
  const hn::Rebind<std::int8_t, Floats> bytes;
  for (int n = 0; n < count; n += kLanes) {
    hn::StoreU(hn::DemoteTo(bytes, clip_to_byte(hn::LoadU(Floats(), values + n), gain)), bytes, out + n);
  }
}

float sum_of_squares(const float* values, int count) {
  const Floats d;
  hn::Vec<Floats> sums[4] = {hn::Zero(d), hn::Zero(d), hn::Zero(d), hn::Zero(d)};
  for (int n = 0; n < count; n += 4 * kLanes) {
    for (int k = 0; k < 4; ++k) {
      const auto value = hn::LoadU(d, values + n + k * kLanes);
      sums[k] = hn::MulAdd(value, value, sums[k]);
    }
  }
  return total(hn::Add(hn::Add(sums[0], sums[1]), hn::Add(sums[2], sums[3])));
}

void remove_envelope(const FloatFrame& carrier, FloatFrame& frame, float shaping, ToneEnvelope& envelope) {
  const Floats d;
  const auto first_time = hn::Mul(hn::Iota(d, 0.5F - kFrame / 2.0F), hn::Set(d, 2.0F / kFrame));
  const auto time_step = hn::Set(d, 2.0F * kLanes / kFrame);
  Complex level = broadcast(0);
  Complex slope = broadcast(0);
  Complex bend = broadcast(0);
  const auto bow = [&](auto t) { return hn::MulSub(t, t, hn::Set(d, 1.0F / 3)); };
  auto time = first_time;
  for (int n = 0; n < kFrame; n += kLanes, time = hn::Add(time, time_step)) {
    const Complex still = times_conjugate(load(frame, n), load(carrier, n));
    level = plus(level, still);
    slope = scale_add(still, time, slope);
    bend = scale_add(still, bow(time), bend);
  }
  // The three shapes are orthogonal, with mean squares of 1, 1/3 and 4/45.
  envelope.level = std::complex(total(level.re), total(level.im)) * (1.0F / kFrame);
  envelope.slope = std::complex(total(slope.re), total(slope.im)) * (shaping * 3 / kFrame);
  bend = broadcast(std::complex(total(bend.re), total(bend.im)) * (shaping * 11.25F / kFrame));
  level = broadcast(envelope.level);
  slope = broadcast(envelope.slope);
  time = first_time;
  for (int n = 0; n < kFrame; n += kLanes, time = hn::Add(time, time_step)) {
    const Complex fit = scale_add(bend, bow(time), scale_add(slope, time, level));
    store(minus(load(frame, n), times(fit, load(carrier, n))), frame, n);
  }
}

}  // namespace canopy::dsp::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace canopy::dsp {

HWY_EXPORT(fill_phasors);
HWY_EXPORT(multiply);
HWY_EXPORT(sum_products);
HWY_EXPORT(butterfly);
HWY_EXPORT(summarise_power);
HWY_EXPORT(add_power);
HWY_EXPORT(to_floats);
HWY_EXPORT(to_samples);
HWY_EXPORT(to_bytes);
HWY_EXPORT(sum_of_squares);
HWY_EXPORT(remove_envelope);

void fill_phasors(double first_cycles, double step_cycles, FloatFrame& out, int from, int to) {
  HWY_DYNAMIC_DISPATCH(fill_phasors)(first_cycles, step_cycles, out, from, to);
}

void multiply(FloatFrame& a, const FloatFrame& b) { HWY_DYNAMIC_DISPATCH(multiply)(a, b); }

void sum_products(std::span<const FloatFrame> a, std::span<const FloatFrame> b, FloatFrame& out) {
  HWY_DYNAMIC_DISPATCH(sum_products)(a, b, out);
}

void butterfly(FloatFrame& a, FloatFrame& b, std::complex<float> root) {
  HWY_DYNAMIC_DISPATCH(butterfly)(a, b, root.real(), root.imag());
}

PowerSummary summarise_power(const FloatFrame& frame) {
  PowerSummary summary;
  HWY_DYNAMIC_DISPATCH(summarise_power)(frame, summary);
  return summary;
}

void add_power(const FloatFrame& frame, float scale, float offset, std::span<float, kFrame> sum) {
  HWY_DYNAMIC_DISPATCH(add_power)(frame, scale, offset, sum.data());
}

void to_floats(std::span<const hal::Sample, kFrame> samples, FloatFrame& out) {
  HWY_DYNAMIC_DISPATCH(to_floats)(samples.data(), out);
}

void to_samples(const FloatFrame& frame, float gain, std::span<hal::Sample, kFrame> out) {
  HWY_DYNAMIC_DISPATCH(to_samples)(frame, gain, out.data());
}

void to_samples(std::span<const std::complex<float>> values, float gain, std::span<hal::Sample> out) {
  HWY_DYNAMIC_DISPATCH(to_bytes)
  (reinterpret_cast<const float*>(values.data()), 2 * static_cast<int>(values.size()), gain,
   reinterpret_cast<std::int8_t*>(out.data()));
}

float mean_power(std::span<const std::complex<float>> values) {
  const auto count = static_cast<int>(values.size());
  return HWY_DYNAMIC_DISPATCH(sum_of_squares)(reinterpret_cast<const float*>(values.data()), 2 * count) /
         static_cast<float>(count);
}

ToneEnvelope remove_envelope(const FloatFrame& carrier, FloatFrame& frame, bool flat) {
  ToneEnvelope envelope;
  HWY_DYNAMIC_DISPATCH(remove_envelope)(carrier, frame, flat ? 0.0F : 1.0F, envelope);
  return envelope;
}

}  // namespace canopy::dsp
#endif
