#include <Eigen/QR>
#include <unsupported/Eigen/FFT>

#include "dsp/kernels/fft.h"
#include "dsp/kernels/float_kernels.h"
#include "dsp/kernels/rate_kernels.h"
#include "kernel_case.h"

namespace canopy::synthetic {
namespace {

using dsp::kFrame;
using Complex = std::complex<double>;

// Inputs in each form that the kernels take. `turns` has unit size, so that a benchmark's values stay finite.
struct Buffers {
  dsp::FloatFrame frame;
  dsp::FloatFrame turns;
  dsp::FloatFrame out;
  alignas(64) std::array<std::int16_t, kFrame> taps{};  // the filter loads them as aligned vectors
  std::array<float, kFrame> sum{};
  std::vector<std::complex<float>> series;
  std::vector<std::complex<float>> series_turns;
  std::vector<hal::Sample> samples;
};

class OnBuffers final : public KernelCase {
 public:
  using Run = void (*)(Buffers&);
  using Read = Values (*)(const Buffers&);

  OnBuffers(Run fast, Read read, Read expected) : run_(fast), result_(read), plain_(expected) {
    draw(buffers_.frame);
    for (int n = 0; n < kFrame; ++n) {
      buffers_.series.emplace_back(at(buffers_.frame, n));
      const std::complex<float> turn = buffers_.series_turns.emplace_back(std::polar(1.0, normal(10)));
      buffers_.turns.re[n] = turn.real();
      buffers_.turns.im[n] = turn.imag();
      buffers_.sum[n] = static_cast<float>(normal());
      buffers_.taps[n] = static_cast<std::int16_t>(normal(dsp::kTapScale / 16.0));
    }
    buffers_.samples = samples(kFrame);
  }
  void run() override { run_(buffers_); }
  Values result() const override { return result_(buffers_); }
  Values plain() const override { return plain_(buffers_); }

 private:
  Buffers buffers_;
  Run run_;
  Read result_;
  Read plain_;
};

Kernel on_buffers(std::string name, double tolerance, OnBuffers::Run run, OnBuffers::Read result,
                  OnBuffers::Read plain) {
  return kernel<OnBuffers>(std::move(name), tolerance, run, result, plain);
}

// Makes a plain version from that of one value.
template <typename Value>
OnBuffers::Read each(Value /*value*/) {
  return [](const Buffers& b) { return values(kFrame, [&](int n) { return Value()(b, n); }); };
}

Values frame_of(const Buffers& b) { return values(b.frame); }
Values out_of(const Buffers& b) { return values(b.out); }
Values sum_of(const Buffers& b) { return {b.sum.begin(), b.sum.end()}; }
Values series_of(const Buffers& b) { return {b.series.begin(), b.series.end()}; }
Values samples_of(const Buffers& b) {
  return values(kFrame, [&](int n) { return at(b.samples, n); });
}

Values plain_transform(const Buffers& b) {
  Values spectrum;
  Eigen::FFT<double>().fwd(spectrum, values(b.frame));
  return spectrum;
}

Values plain_powers(const Buffers& b) {
  const Eigen::ArrayXd power = Eigen::ArrayXcf::Map(b.series.data(), kFrame).abs2().cast<double>();
  return {power.mean(), power.maxCoeff(), power.mean()};
}

Values plain_residual(const Buffers& b) {
  Eigen::MatrixXcd basis(kFrame, 3);
  for (int n = 0; n < kFrame; ++n) basis.row(n) = at(b.turns, n) * Eigen::RowVector3d(1, n, n * n);
  Values all = values(b.frame);
  Eigen::Map<Eigen::VectorXcd> frame(all.data(), kFrame);
  frame -= basis * basis.householderQr().solve(frame);
  return all;
}

constexpr int kResampled = 1024;
constexpr int kPhases = 16;
constexpr double kStep = 1.4375;

Values plain_resampled(const Buffers& b) {
  return values(kResampled, [&](int k) {
    const int place = static_cast<int>(k * kStep * kPhases);
    Complex sum;
    for (int j = 0; j < dsp::kTapsPerVector; ++j)
      sum +=
          Complex(b.series[place / kPhases + j]) * double(b.taps[place % kPhases * dsp::kTapsPerVector + j]);
    return sum / double{dsp::kTapScale};
  });
}

constexpr std::complex<float> kRoot(0.6F, -0.8F);

}  // namespace

std::vector<Kernel> float_kernels() {
  constexpr double kFloat = 1e-5;
  constexpr double kByte = 0.03;
  const auto product = each([](const Buffers& b, int n) { return at(b.frame, n) * at(b.turns, n); });
  const auto louder = each([](const Buffers& b, int n) { return at(b.frame, n) * 20.0; });
  return {
      on_buffers(
          "fft", kFloat, [](Buffers& b) { dsp::fft(b.turns = b.frame, b.out); }, out_of, plain_transform),
      on_buffers(
          "fill_phasors", 1e-4, [](Buffers& b) { dsp::fill_phasors(0.3, 0.0123, b.out); }, out_of,
          each([](const Buffers&, int n) { return std::polar(1.0, 2 * kPi * (0.3 + 0.0123 * n)); })),
      on_buffers(
          "multiply", kFloat, [](Buffers& b) { dsp::multiply(b.frame, b.turns); }, frame_of, product),
      on_buffers(
          "sum_products", kFloat,
          [](Buffers& b) {
            dsp::sum_products({&b.frame, 1}, {&b.turns, 1}, b.out);
          },
          out_of, product),
      on_buffers(
          "butterfly", kFloat, [](Buffers& b) { dsp::butterfly(b.out = b.turns, b.frame, kRoot); },
          [](const Buffers& b) {
            return values(kFrame, [&](int n) { return at(b.out, n) + at(b.frame, n); });
          },
          each([](const Buffers& b, int n) {
            return at(b.turns, n) + at(b.frame, n) + (at(b.turns, n) - at(b.frame, n)) * Complex(kRoot);
          })),
      on_buffers(
          "powers", kFloat,
          [](Buffers& b) {
            const dsp::PowerSummary power = dsp::summarise_power(b.frame);
            std::ranges::copy(std::array{power.mean, power.peak, dsp::mean_power(b.series)}, b.sum.begin());
          },
          [](const Buffers& b) { return Values(b.sum.begin(), b.sum.begin() + 3); }, plain_powers),
      on_buffers(
          "add_power", kFloat, [](Buffers& b) { dsp::add_power(b.frame, 3, -2, b.sum); }, sum_of,
          each([](const Buffers& b, int n) { return b.sum[n] + 3 * std::norm(at(b.frame, n)) - 2; })),
      on_buffers(
          "to_floats", 0, [](Buffers& b) { dsp::to_floats(std::span(b.samples).first<kFrame>(), b.out); },
          out_of, samples_of),
      on_buffers(
          "to_samples", kByte,
          [](Buffers& b) { dsp::to_samples(b.frame, 20, std::span(b.samples).first<kFrame>()); }, samples_of,
          louder),
      on_buffers(
          "series_to_samples", kByte, [](Buffers& b) { dsp::to_samples(b.series, 20, b.samples); },
          samples_of, louder),
      on_buffers(
          "remove_envelope", 1e-4, [](Buffers& b) { dsp::remove_envelope(b.turns, b.frame, false); },
          frame_of, plain_residual),
      on_buffers(
          "mix", kFloat, [](Buffers& b) { dsp::mix(b.series, 1, b.series_turns.data()); }, series_of,
          product),
      on_buffers(
          "centre", kFloat, [](Buffers& b) { dsp::centre(b.sum, 0, b.series.data()); }, series_of,
          each([](const Buffers& b, int n) {
            return b.sum[n] - Eigen::ArrayXf::Map(b.sum.data(), kFrame).mean();
          })),
      on_buffers(
          "resample", 1e-3,
          [](Buffers& b) {
            dsp::filter({b.taps.data(), dsp::kTapsPerVector, kPhases}, b.series.data(), 0, kStep,
                        std::span(b.series_turns).first(kResampled));
          },
          [](const Buffers& b) {
            return Values(b.series_turns.begin(), b.series_turns.begin() + kResampled);
          },
          plain_resampled)};
}

}  // namespace canopy::synthetic
