#include "generator/correlator/correlator_noise.h"

#include "generator/correlator/peak_shape.h"
#include "generator/noise.h"

namespace canopy::generator {
namespace {

constexpr int kComponents = PeakShape::NoiseMixing::RowsAtCompileTime;
constexpr int kParts = 2 * hal::kQuarters;  // real and imaginary
// From this many blocks on, their summed noise power is drawn at once.
constexpr int kManyBlocks = 4;
constexpr int kLags = hal::kSamplesPerMs;

using Field = Eigen::Array<float, kLags, 1>;
using Filter = std::array<float, 3>;  // the centre tap, then those on both sides

// The symmetric filter that gives white noise the correlation `wanted` at 0, 1 and 2 lags.
Filter filter_for(const Vec3& wanted) {
  double centre = 1;
  double near = 0;
  double far = 0;
  for (int pass = 0; pass < 50; ++pass) {
    near = wanted[1] / (2 * (centre + far));
    far = (wanted[2] - near * near) / (2 * centre);
    centre = std::sqrt(wanted[0] - 2 * near * near - 2 * far * far);
  }
  return {static_cast<float>(centre), static_cast<float>(near), static_cast<float>(far)};
}

Vec3 lag_correlation() {
  const PeakShape& shape = PeakShape::of_gps();
  return {1, shape.noise_correlation(hal::kLagChips), shape.noise_correlation(2 * hal::kLagChips)};
}

// Normal values of unit variance around the circle of lags.
Field draw_field(world::Key key, const Filter& filter) {
  Eigen::Array<float, kLags + 4, 1> white;
  fill_normal(key, {white.data(), kLags});
  white.tail<4>() = white.head<4>();
  return filter[0] * white.segment<kLags>(2) +
         filter[1] * (white.segment<kLags>(1) + white.segment<kLags>(3)) +
         filter[2] * (white.segment<kLags>(0) + white.segment<kLags>(4));
}

// |amplitude + noise|^2, with complex noise of this variance.
Field draw_power(world::Key key, const Field& amplitude, float variance) {
  static const Filter kFilter = filter_for(lag_correlation());
  const float sigma = std::sqrt(variance / 2);
  return (amplitude + sigma * draw_field(key.with(0), kFilter)).square() +
         (sigma * draw_field(key.with(1), kFilter)).square();
}

// The gamma distribution, as the cube of a normal value (Wilson and Hilferty).
Field draw_summed_power(world::Key key, int blocks, float variance) {
  static const Filter kFilter = filter_for(lag_correlation().cwiseAbs2());
  const float spread = 1.0F / (9.0F * blocks);
  return blocks * variance * (1 - spread + std::sqrt(spread) * draw_field(key, kFilter)).max(0).cube();
}

}  // namespace

void draw_grid_noise(world::Key key, const PeakShape& shape, const Block& block, hal::BlockGrid& grid) {
  Eigen::Matrix<float, kParts, kComponents> white;
  fill_normal(key, {white.data(), kParts * kComponents});
  const Eigen::Matrix<float, kParts, hal::kTaps> parts = white.lazyProduct(shape.noise_mixing());
  for (int q = 0; q < hal::kQuarters; ++q) {
    const float sigma = std::sqrt(block[q].fill);
    grid.fill[q] = block[q].fill;
    for (int tap = 0; tap < hal::kTaps; ++tap) {
      grid.cells[q][tap] = sigma * Complex(parts(2 * q, tap), parts(2 * q + 1, tap));
    }
  }
}

// The noise looks the same in every direction, so the signal's energy can all be put in one block.
void add_noisy_power(world::Key key, const hal::LagProfile& energy, int blocks, float variance,
                     hal::LagProfile& sum) {
  Eigen::Map<Field> total(sum.data());
  total += draw_power(key.with(0), Eigen::Map<const Field>(energy.data()).sqrt(), variance);
  if (blocks >= kManyBlocks) {
    total += draw_summed_power(key.with(1), blocks - 1, variance);
    return;
  }
  for (int block = 1; block < blocks; ++block) total += draw_power(key.with(block), Field::Zero(), variance);
}

}  // namespace canopy::generator
