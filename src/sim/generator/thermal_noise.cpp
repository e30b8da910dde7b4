#include "generator/thermal_noise.h"

#include "generator/noise.h"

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

}  // namespace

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
