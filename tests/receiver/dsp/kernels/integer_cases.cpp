#include "dsp/chip_filter.h"
#include "dsp/chip_replica.h"
#include "dsp/kernels/integer_kernels.h"
#include "dsp/kernels/rate_kernels.h"
#include "dsp/kernels/shift_kernels.h"
#include "kernel_case.h"

namespace canopy::synthetic {
namespace {

using dsp::kFrame;
using Complex = std::complex<double>;

class Fold final : public KernelCase {
 public:
  Fold() {
    for (std::size_t k = 0; k < terms_.size(); ++k) terms_[k] = {&frames_[k * kFrame], byte(12), byte(12)};
  }
  void run() override { dsp::fold(terms_, 0, kFrame, sum_.re.data(), sum_.im.data()); }
  Values result() const override { return values(sum_); }
  Values plain() const override {
    return values(kFrame, [&](int n) {
      Complex sum;
      for (const dsp::FoldTerm& term : terms_)
        sum += at({term.frame, kFrame}, n) * Complex(term.cos, -term.sin);
      return sum;
    });
  }

 private:
  dsp::Planes<std::int16_t> sum_;
  std::vector<hal::Sample> frames_ = samples(hal::kMsPerQuarter * kFrame);
  dsp::FoldTerms terms_;
};

// For the kernels that read a folded signal, and another of the same size.
class OnFolded : public KernelCase {
 protected:
  OnFolded() {
    draw(signal_, 100, kFrame);
    draw(other_, 1000);
  }
  dsp::Folded signal_;
  dsp::Planes<std::int16_t, 2 * kFrame> other_;
};

class Wipe final : public OnFolded {
 public:
  Wipe() { draw(carrier_, dsp::kCarrierScale); }
  void run() override { dsp::wipe(&other_.re[1], &other_.im[1], carrier_, signal_); }
  Values result() const override { return values(signal_, kFrame); }
  Values plain() const override {
    return values(kFrame, [&](int n) { return at(other_, n + 1) * std::conj(at(carrier_, n)) / 32768.0; });
  }

 private:
  dsp::Carrier carrier_;
};

class CorrelateTaps final : public OnFolded {
 public:
  void run() override {
    std::array<const std::int16_t*, dsp::kLatticeTaps> replicas{};
    for (std::size_t k = 0; k < replicas.size(); ++k) replicas[k] = &other_.re[k];
    sums_ = dsp::correlate_taps(signal_, replicas);
  }
  Values result() const override {
    return values(dsp::kLatticeTaps + 1,
                  [&](int k) { return k < dsp::kLatticeTaps ? sums_.taps[k] : sums_.energy; });
  }
  Values plain() const override {
    return values(dsp::kLatticeTaps + 1, [&](int k) {
      Complex sum;
      for (int n = 0; n < kFrame; ++n)
        sum += at(signal_, n) * (k < dsp::kLatticeTaps ? other_.re[n + k] : std::conj(at(signal_, n)));
      return sum;
    });
  }

 private:
  dsp::FoldedSums sums_;
};

class Autocorrelate final : public OnFolded {
 public:
  void run() override { lags_ = dsp::autocorrelate(signal_); }
  Values result() const override { return {lags_.begin(), lags_.end()}; }
  Values plain() const override {
    return values(dsp::kNoiseLags, [&](int k) {
      double sum = 0;
      for (int n = 0; n < kFrame; ++n) sum += std::real(at(signal_, n) * std::conj(at(signal_, n + k)));
      return sum;
    });
  }

 private:
  std::array<float, dsp::kNoiseLags> lags_{};
};

class ToCarrier final : public KernelCase {
 public:
  ToCarrier() { draw(phasors_); }
  void run() override { dsp::to_carrier(phasors_, carrier_); }
  Values result() const override { return values(carrier_); }
  Values plain() const override {
    return values(kFrame, [&](int n) { return at(phasors_, n) * double{dsp::kCarrierScale}; });
  }

 private:
  dsp::FloatFrame phasors_;
  dsp::Carrier carrier_;
};

class HalveRate final : public KernelCase {
 public:
  void run() override { dsp::halve_rate(std::span(wide_).first<dsp::kWideFrame>(), narrow_); }
  Values result() const override {
    return values(kFrame, [&](int n) { return at(narrow_, n); });
  }
  Values plain() const override {
    const Eigen::VectorXd taps =
        Eigen::Vector<double, 11>(4, 0, -11, 0, 39, 64, 39, 0, -11, 0, 4).normalized();
    return values(kFrame, [&](int n) {
      Complex sum;
      for (int k = 0; k < taps.size(); ++k) sum += taps[k] * at(wide_, 2 * n + k - 5);
      return sum;
    });
  }

 private:
  std::vector<hal::Sample> wide_ = samples(dsp::kWideFrame);
  std::array<hal::Sample, kFrame> narrow_;
};

class FilterChips : public KernelCase {
 public:
  explicit FilterChips(hal::Band band)
      : band_(band),
        taps_(dsp::chip_taps(gnss::Modulation::kBoc11, band)),
        frame_(samples(hal::samples_per_ms(band))) {}

  void run() override { dsp::filter_chips(frame_, taps_, chips_); }
  Values result() const override {
    return values(kCount, [&](int n) { return quarter_chip(n); });
  }
  Values plain() const override {
    return values(kCount, [&](int n) {
      const int chip = n / dsp::kChipPhases;
      const dsp::FirTaps& chunk = taps_.chunks[chip / dsp::kChunk];
      const int first = chip * hal::samples_per_ms(band_) / dsp::kFirLength + 2 * chunk.first_pair;
      Complex sum;
      for (int k = 0; k < 2 * dsp::tap_pairs(band_); ++k) {
        const auto tap =
            static_cast<std::int8_t>(chunk.weights[k / 4][n % dsp::kChipPhases].all >> k % 4 * 8);
        sum += at(frame_, first + k) * (tap * taps_.gain / 32768.0);
      }
      constexpr double kMost = dsp::ChipFrame::kMostValue;
      return Complex(std::clamp(sum.real(), -kMost, kMost), std::clamp(sum.imag(), -kMost, kMost));
    });
  }

 protected:
  Complex quarter_chip(int n) const {
    const dsp::ChipFrame::Phase& phase = chips_.phases[n & (dsp::kChipPhases - 1)];
    const int chip = (dsp::ChipFrame::kMargin * dsp::kChipPhases + n) / dsp::kChipPhases;
    return Complex(phase.re[chip], phase.im[chip]);
  }
  dsp::ChipFrame chips_;

 private:
  static constexpr int kCount = gnss::kChipsPerMs * dsp::kChipPhases;
  hal::Band band_;
  const dsp::ChipTaps& taps_;
  std::vector<hal::Sample> frame_;
};

class CorrelateChips final : public FilterChips {
 public:
  CorrelateChips() : FilterChips(hal::Band::kWide) {
    FilterChips::run();
    for (std::int8_t& chip : code_) chip = random_() % 2 == 0 ? 0 : dsp::kNegativeChip;
  }
  void run() override {
    taps_ = dsp::correlate_chips<hal::kPilotTaps>(chips_, kFirst, code_.data(), carrier_.values);
  }
  Values result() const override { return {taps_.begin(), taps_.end()}; }
  Values plain() const override {
    return values(hal::kPilotTaps, [&](int k) {
      Complex sum;
      for (int n = 0; n < dsp::kFirLength; ++n) {
        const Complex carrier = at(carrier_.values, n) - Complex(dsp::kCarrierMiddle, dsp::kCarrierMiddle);
        sum +=
            quarter_chip(kFirst + k + dsp::kChipPhases * n) * std::conj(code_[n] == 0 ? carrier : -carrier);
      }
      return sum;
    });
  }

 private:
  static constexpr int kFirst = -3;
  dsp::TunedCarrier carrier_{3210};
  std::array<std::int8_t, dsp::kFirLength> code_{};
  std::array<std::complex<float>, hal::kPilotTaps> taps_;
};

class CorrelateStretches final : public FilterChips {
 public:
  CorrelateStretches() : FilterChips(hal::Band::kWide) {
    FilterChips::run();
    for (std::int8_t& chip : code_) chip = random_() % 2 == 0 ? 0 : dsp::kNegativeChip;
    for (int k = 0; k < kStretches; ++k) stretches_[k] = &code_[k * gnss::kChipsPerMs];
  }
  void run() override { dsp::correlate_stretches(chips_, kFirst, kWeights, carrier_, stretches_, sums_); }
  Values result() const override { return {sums_.begin(), sums_.end()}; }
  Values plain() const override {
    return values(kStretches, [&](int k) {
      Complex sum;
      for (int n = 0; n < dsp::kFirLength; ++n) {
        const int early = kFirst + dsp::kChipPhases * n;
        const double cycles = (n - (dsp::kFirLength - 1) / 2.0) * kHz / gnss::kChipRateHz;
        sum += (double{kWeights[0]} * quarter_chip(early) + double{kWeights[1]} * quarter_chip(early + 1)) *
               std::polar(1.0, -2 * kPi * cycles) * (stretches_[k][n] == 0 ? 1.0 : -1.0);
      }
      return sum;
    });
  }

 private:
  static constexpr int kFirst = -1;
  static constexpr int kStretches = 10;
  static constexpr double kHz = 3210;
  static constexpr std::array kWeights{0.8F, 0.4F};
  dsp::ShiftCarrier carrier_{kHz};
  std::array<std::int8_t, kStretches * dsp::kFirLength> code_{};
  std::array<const std::int8_t*, kStretches> stretches_{};
  std::array<std::complex<float>, kStretches> sums_;
};

class Rescale final : public KernelCase {
 public:
  void run() override {
    const dsp::BytePairs pairs{{reinterpret_cast<const std::uint8_t*>(in_.data()), 2 * in_.size()}};
    const dsp::Moments moments = dsp::moments_of(pairs);
    const float gain = 30 / std::sqrt(moments.variance);
    dsp::rescale(pairs, moments.mean, gain, -gain, out_);
  }
  Values result() const override {
    return values(kFrame, [&](int n) { return at(out_, n); });
  }
  Values plain() const override {
    Values all = values(kFrame, [&](int n) { return std::conj(at(in_, n)); });
    Eigen::Map<Eigen::VectorXcd> each(all.data(), kFrame);
    each.array() -= each.mean();
    each *= 30 * std::sqrt(kFrame) / each.norm();
    return all;
  }

 private:
  std::vector<hal::Sample> in_ = samples(kFrame);
  std::array<hal::Sample, kFrame> out_;
};

class MixSamples final : public KernelCase {
 public:
  explicit MixSamples(float gain) : gain_(gain) {
    for (int n = 0; n < dsp::kFrame; ++n) {
      turns_.re[n] = static_cast<std::int16_t>(32000 * std::cos(0.37 * n));
      turns_.im[n] = static_cast<std::int16_t>(32000 * std::sin(0.37 * n));
    }
    std::fill_n(frame_.begin(), 20, hal::Sample{-128, -128});
  }
  void run() override { dsp::mix_samples(std::span(frame_).first<dsp::kFrame>(), turns_, gain_, out_); }
  Values result() const override {
    return values(dsp::kFrame, [&](int n) { return at(out_, n); });
  }
  Values plain() const override {
    return values(dsp::kFrame, [&](int n) {
      const std::complex<double> value = at(frame_, n) * at(turns_, n) * (gain_ / 32768.0);
      return std::complex(std::clamp(value.real(), -128.0, 127.0), std::clamp(value.imag(), -128.0, 127.0));
    });
  }

 private:
  dsp::Planes<std::int16_t> turns_;
  std::vector<hal::Sample> frame_ = samples(dsp::kFrame);
  std::array<hal::Sample, dsp::kFrame> out_{};
  float gain_;
};

}  // namespace

// Where a tolerance is over 1e-5, it is for the rounding of the result.
std::vector<Kernel> integer_kernels() {
  return {kernel<MixSamples>("mix_samples", 0.035, 1.0F),
          kernel<MixSamples>("mix_samples_and_clip", 0.01, 5.25F),
          kernel<Fold>("fold", 0),
          kernel<Wipe>("wipe", 0.015),
          kernel<CorrelateTaps>("correlate_taps", 1e-5),
          kernel<Autocorrelate>("autocorrelate", 1e-5),
          kernel<ToCarrier>("to_carrier", 3e-4),
          kernel<HalveRate>("halve_rate", 0.04),
          kernel<FilterChips>("filter_chips_wide", 0.07, hal::Band::kWide),
          kernel<FilterChips>("filter_chips_narrow", 0.07, hal::Band::kNarrow),
          kernel<CorrelateChips>("correlate_chips", 1e-5),
          kernel<CorrelateStretches>("correlate_stretches", 0.07),
          kernel<Rescale>("moments_and_rescale", 0.04)};
}

}  // namespace canopy::synthetic
