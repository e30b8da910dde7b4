#include "generator/correlator/correlator_noise.h"

#include "generator/correlator/field_kernels.h"
#include "generator/correlator/peak_shape.h"
#include "generator/noise.h"

namespace canopy::generator {
namespace {

constexpr int kComponents = PeakShape::NoiseMixing::RowsAtCompileTime;
constexpr int kParts = 2 * hal::kQuarters;  // real and imaginary
// From this many blocks on, their summed noise power is drawn at once.
constexpr int kManyBlocks = 4;
constexpr int kLags = hal::kSamplesPerMs;

using Lags = Eigen::Array<float, kLags, 1>;
using Filter = decltype(Field::filter);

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
  Field field;
  field.filter = filter;
  fill_normal(key, std::span(field.white).first(kLags));
  std::copy_n(field.white.begin(), field.white.size() - kLags, &field.white[kLags]);
  return field;
}

// Adds |amplitude + noise|^2, with complex noise of this variance.
void add_power(world::Key key, const hal::LagProfile& amplitude, float variance, hal::LagProfile& sum) {
  static const Filter kFilter = filter_for(lag_correlation());
  add_squares(draw_field(key.with(0), kFilter), draw_field(key.with(1), kFilter), std::sqrt(variance / 2),
              amplitude, sum);
}

// The gamma distribution, as the cube of a normal value (Wilson and Hilferty).
void add_summed_power(world::Key key, int blocks, float variance, hal::LagProfile& sum) {
  static const Filter kFilter = filter_for(lag_correlation().cwiseAbs2());
  const float spread = 1.0F / (9.0F * blocks);
  add_cubes(draw_field(key, kFilter), 1 - spread, std::sqrt(spread), blocks * variance, sum);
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
  static constexpr hal::LagProfile kNoSignal{};
  alignas(Lags) hal::LagProfile amplitude;
  Eigen::Map<Lags, Eigen::Aligned16>(amplitude.data()) = Lags::Map(energy.data()).sqrt();
  add_power(key.with(0), amplitude, variance, sum);
  if (blocks >= kManyBlocks) return add_summed_power(key.with(1), blocks - 1, variance, sum);
  for (int block = 1; block < blocks; ++block) add_power(key.with(block), kNoSignal, variance, sum);
}

}  // namespace canopy::generator
