// Made-up grids of a cluster whose truth is known.
#pragma once

#include <Eigen/Eigenvalues>
#include <bitset>
#include <random>

#include "correlation/coherent_integration.h"
#include "positioning/fix.h"

namespace canopy::device {

inline constexpr Epoch kEpoch = 1'393'315'300;

inline Reference some_reference() {
  return rounded({kEpoch, 7'000'000'000'000, 1.2e-6, gnss::to_ecef({47.6, -122.3, 20}), Vec2::Zero()});
}

inline Sky some_sky(int count = 10) {
  Sky sky;
  for (int i = 0; i < count; ++i) {
    const double azimuth = 2.4 * i;
    const double elevation = (12 + 70.0 * i / count) * kRadPerDeg;
    sky.push_back({{gnss::System::kGps, 2 + 2 * i},
                   {std::sin(azimuth) * std::cos(elevation), std::cos(azimuth) * std::cos(elevation),
                    std::sin(elevation)},
                   2.2e7 + 1e5 * i,
                   600 * std::sin(1.7 * i),
                   Vec3(0.5, 0, 0)});
  }
  return sky;
}

class Cluster {
 public:
  explicit Cluster(unsigned seed, Sky seen = some_sky())
      : sky(std::move(seen)), excess_m(sky.size()), random_(seed) {
    Eigen::Matrix<double, hal::kTaps, hal::kTaps> kernel;
    for (int a = 0; a < hal::kTaps; ++a) {
      for (int b = 0; b < hal::kTaps; ++b) kernel(a, b) = gps_shape().amplitude((a - b) * kTapM);
    }
    const Eigen::SelfAdjointEigenSolver<decltype(kernel)> solver(kernel);
    colour_ = solver.eigenvectors() * solver.eigenvalues().cwiseMax(0).cwiseSqrt().asDiagonal();
  }

  // A device that is `offset_m` from this one and looks at the reference, but whose signal is that of a point
  // `wrong_m` further. `level` is the power of a 20 ms block over its noise.
  void add(double level, const Vec3& offset_m = Vec3::Zero(), const Vec3& wrong_m = Vec3::Zero()) {
    std::vector<BlockSeries> tracks;
    for (std::size_t s = 0; s < sky.size(); ++s) {
      tracks.push_back(
          track(sky[s].id.prn, s < hidden || walls[s] ? 0 : level,
                sky[s].direction.dot(truth_m + offset_m + wrong_m) + clock_error_m - excess_m[s]));
    }
    Grid grid = slice_tracks(some_reference(), tracks);
    grid.lock_state = LockState::kConfirmed;
    for (Slice& slice : grid.slices)
      slice.level = static_cast<float>(std::max(0.3 * level + 0.7 * powers_[slice.id.prn], 0.05));
    if (knows_bits) CoherentIntegrator().integrate(tracks, grid);
    payloads.push_back(encode_grid(grid));
    Alignment alignment;
    alignment.position_m = offset_m;
    alignment.clock_known = clock_known;
    contributions_.push_back(shift_grid({static_cast<DeviceId>(payloads.size()), kEpoch, 'a'},
                                        decode_grid(payloads.back(), kEpoch).value_or(Grid{}), alignment,
                                        sky));
  }

  void add_scattered(int count, double level) {
    std::uniform_real_distribution<> place(-80, 80);
    for (int i = 0; i < count; ++i) add(level, {place(random_), place(random_), 0});
  }

  std::vector<const Contribution*> all() const {
    std::vector<const Contribution*> pointers;
    pointers.reserve(contributions_.size());
    for (const Contribution& contribution : contributions_) pointers.push_back(&contribution);
    return pointers;
  }

  // For a device that is none of these, among `neighbours`.
  Setting setting(std::size_t neighbours = 0) const {
    Setting setting;
    setting.reference = some_reference();
    setting.sky = sky;
    setting.priors.up_m = truth_m.z();
    setting.wrong_peers = integrity::most_wrong_peers(neighbours, neighbours);
    return setting;
  }

  Sums sums(Contributions contributions) const {
    return {std::nullopt, solve_sum(contributions, sky, setting().priors), {}};
  }

  std::optional<hal::Fix> fix(Contributions contributions, std::size_t neighbours = 0) const {
    const Sums found = sums(contributions);
    return found.pool ? std::optional(make_fix(setting(neighbours), found).fix) : std::nullopt;
  }

  double error_m(const hal::Fix& found) const {
    Reference at = some_reference();
    at.ecef = gnss::to_ecef(found.position);
    return (some_reference().offset_to(at) - truth_m).head<2>().norm();
  }

  Sky sky;
  Vec3 truth_m = Vec3::Zero();  // from the reference
  std::vector<double> excess_m;
  double echo_delay_m = 0;  // if set, the mean delay of standing echoes that are as strong as the direct path
  // Of the devices that are added next.
  double clock_error_m = 0;
  bool clock_known = true;
  bool knows_bits = false;            // and so integrates its steady carriers over the whole window
  std::size_t hidden = 0;             // the first so many satellites have no signal
  std::bitset<kMaxSatellites> walls;  // nor have these
  std::vector<Bytes> payloads;

 private:
  using Signal = Eigen::Matrix<std::complex<double>, hal::kTaps, 1>;

  static Signal ray(double advance_m) {
    Signal signal;
    for (int k = 0; k < hal::kTaps; ++k)
      signal[k] = gps_shape().amplitude((k - hal::kPromptTap) * kTapM - advance_m);
    return signal;
  }

  Signal with_echoes(double advance_m) {
    constexpr int kEchoes = 3;
    Signal signal = std::sqrt(0.5) * ray(advance_m);
    for (int i = 0; i < kEchoes; ++i) {
      const double phase = std::uniform_real_distribution<>(0, 2 * kPi)(random_);
      signal += std::polar(std::sqrt(0.5 / kEchoes), phase) *
                ray(advance_m - echo_delay_m * std::exponential_distribution<>()(random_));
    }
    return std::pow(10, std::normal_distribution<>(0, 2.5)(random_) / 20) * signal;
  }

  BlockSeries track(int prn, double level, double advance_m) {
    std::normal_distribution<> normal(0, std::sqrt(0.5));
    const auto noise = [&] { return std::complex<double>(normal(random_), normal(random_)); };
    const Signal signal = std::sqrt(level) * (echo_delay_m > 0 ? with_echoes(advance_m) : ray(advance_m));
    powers_[prn] = signal.cwiseAbs2().maxCoeff();
    BlockSeries result{{gnss::System::kGps, prn}, std::vector<Block>(42)};
    result.bits.signs.fill(1);
    for (Block& block : result.blocks) {
      Eigen::Matrix<std::complex<double>, hal::kTaps, 1> white;
      // The eigenvalues rise, and the first three are next to nothing.
      white.head<3>().setZero();
      for (auto& value : white.tail<hal::kTaps - 3>()) value = noise();
      const Eigen::Matrix<std::complex<double>, hal::kTaps, 1> taps = colour_ * white + signal;
      for (int k = 0; k < hal::kTaps; ++k) block.taps[k] = taps[k];
      const std::complex<double> split = noise() / 2.0;
      block.quarters = {std::complex<float>(taps[hal::kPromptTap] / 2.0 + split), 0,
                        std::complex<float>(taps[hal::kPromptTap] / 2.0 - split), 0};
      block.fill = 1;
    }
    return result;
  }

  std::mt19937_64 random_;
  Eigen::Matrix<double, hal::kTaps, hal::kTaps> colour_;
  std::array<double, gnss::kMaxPrn + 1> powers_{};
  std::vector<Contribution> contributions_;
};

}  // namespace canopy::device
