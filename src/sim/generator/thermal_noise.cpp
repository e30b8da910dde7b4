#include "generator/thermal_noise.h"

#include "generator/noise.h"
#include "generator/sparse_kernels.h"

namespace canopy::generator {
namespace {

constexpr int kMagnitudes = 16384;  // the largest is 4.2 sigma
constexpr int kRunSamples = kMaxChunksInRun * kChunkSamples;
constexpr double kTableSigma = 4096;

// Evenly spaced quantiles of a normal value's magnitude, shuffled, and then the first run's worth again.
std::vector<std::int16_t> make_magnitudes() {
  std::vector<std::int16_t> table;
  world::Random random(world::Key().with("magnitudes"));
  double x = 0;
  for (int k = 0; k < kMagnitudes; ++k) {
    // Newton's method, from the quantile before.
    for (int step = 0; step < 5; ++step) {
      x +=
          ((k + 0.5) / kMagnitudes - std::erf(x / std::sqrt(2.0))) * std::sqrt(kPi / 2) * std::exp(x * x / 2);
    }
    table.push_back(static_cast<std::int16_t>(std::lround(x * kTableSigma)));
    std::swap(table.back(), table[random.integer(0, k)]);
  }
  for (int k = 0; k < kRunSamples; ++k) table.push_back(table[k]);
  return table;
}

std::vector<std::int8_t> make_byte_magnitudes() {
  std::vector<std::int8_t> table;
  for (const std::int16_t magnitude : make_magnitudes()) {
    // Half the ties round down.
    table.push_back(static_cast<std::int8_t>(std::lrint(magnitude * hal::kSampleRms / kTableSigma)));
  }
  return table;
}

}  // namespace

void add_thermal_noise(world::Key key, const hal::Sample* signal, std::span<hal::Sample> out, Write write) {
  static const std::vector<std::int8_t> kTable = make_byte_magnitudes();
  constexpr std::size_t kStretchSamples = kRunSamples / sizeof(hal::Sample);
  constexpr std::size_t kStretches = 4;
  alignas(64) std::array<std::uint64_t, kStretches * kRunSamples / 64> signs;
  std::uint64_t places = 0;
  for (std::size_t at = 0, k = 0; at < out.size(); at += kStretchSamples, ++k, places >>= 16) {
    if (k % kStretches == 0) {
      fill_random_bits(key.with(k), signs);
      places = key.with("places").with(k).bits();
    }
    add_byte_noise(&kTable[places % kMagnitudes], &signs[k % kStretches * kRunSamples / 64], signal + at,
                   out.subspan(at, std::min(kStretchSamples, out.size() - at)), write);
  }
}

void set_thermal_noise(world::Key key, double sigma, std::span<Chunk> chunks) {
  static const std::vector<std::int16_t> kTable = make_magnitudes();
  alignas(64) std::array<std::uint64_t, 2 * kRunSamples / 64> signs;
  fill_random_bits(key, signs);
  const std::uint64_t places = key.with("places").bits();
  // I and Q never share a magnitude.
  const std::uint64_t i_place = places % kMagnitudes;
  const std::uint64_t q_place = (i_place + 1 + (places >> 32) % (kMagnitudes - 1)) % kMagnitudes;
  set_noise({&kTable[i_place], &kTable[q_place], signs.data(),
             static_cast<std::int16_t>(std::lround(sigma / kTableSigma * 32768))},
            chunks);
}

}  // namespace canopy::generator
