// A vector kernel beside a plain version of it. kernels_test.cpp compares the two on each instruction set,
// and dsp_bench times the first.
#pragma once

#include <complex>
#include <functional>
#include <memory>
#include <random>
#include <string>

#include "dsp/kernels/buffers.h"
#include "hal/samples.h"

namespace canopy::synthetic {

using Values = std::vector<std::complex<double>>;

// Its constructor draws the input.
class KernelCase {
 public:
  virtual ~KernelCase() = default;

  // The kernel alone. It may be called again and again.
  virtual void run() = 0;
  // After one run.
  virtual Values result() const = 0;
  // Before any run.
  virtual Values plain() const = 0;

 protected:
  double normal(double rms = 1) { return rms * std::normal_distribution<double>()(random_); }
  std::int8_t byte(double rms) {
    return static_cast<std::int8_t>(std::clamp(std::lround(normal(rms)), -128L, 127L));
  }
  std::vector<hal::Sample> samples(int count) {
    std::vector<hal::Sample> all(count);
    for (hal::Sample& sample : all) sample = {byte(hal::kSampleRms), byte(hal::kSampleRms)};
    return all;
  }
  template <typename T, int Size>
  void draw(dsp::Planes<T, Size>& planes, double rms = 1, int count = Size) {
    for (int n = 0; n < count; ++n) {
      planes.re[n] = static_cast<T>(normal(rms));
      planes.im[n] = static_cast<T>(normal(rms));
    }
  }

  std::mt19937_64 random_{1};
};

struct Kernel {
  std::string name;
  // The most that any value may be off, against the RMS of the plain ones.
  double tolerance = 0;
  std::function<std::unique_ptr<KernelCase>()> make;
};

template <typename Case, typename... Arguments>
Kernel kernel(std::string name, double tolerance, Arguments... arguments) {
  return {std::move(name), tolerance, [=] { return std::make_unique<Case>(arguments...); }};
}

template <typename Value>
Values values(int count, const Value& value) {
  Values all;
  for (int n = 0; n < count; ++n) all.emplace_back(value(n));
  return all;
}

template <typename T, int Size>
std::complex<double> at(const dsp::Planes<T, Size>& planes, int n) {
  return {static_cast<double>(planes.re[n]), static_cast<double>(planes.im[n])};
}

// Zero outside the samples.
inline std::complex<double> at(std::span<const hal::Sample> samples, int n) {
  return n < 0 || n >= std::ssize(samples) ? 0 : std::complex<double>(samples[n].i, samples[n].q);
}

template <typename T, int Size>
Values values(const dsp::Planes<T, Size>& planes, int count = Size) {
  return values(count, [&](int n) { return at(planes, n); });
}

std::vector<Kernel> lane_kernels();
std::vector<Kernel> integer_kernels();
std::vector<Kernel> float_kernels();

inline std::vector<Kernel> all_kernels() {
  std::vector<Kernel> all;
  for (const auto& some : {lane_kernels(), integer_kernels(), float_kernels()})
    all.insert(all.end(), some.begin(), some.end());
  return all;
}

}  // namespace canopy::synthetic
