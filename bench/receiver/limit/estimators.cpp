#include "estimators.h"

#include <Eigen/Cholesky>
#include <Eigen/Geometry>

#include "fusion/gate.h"
#include "positioning/sum.h"

namespace canopy::limit {
namespace {

using State = Eigen::Vector4d;  // east, north, up, clock

// The world's own figures: the shared excess path with the orbit's error, and the venue's barometric bias.
constexpr double kSharedM2 = 3 * 3 + 0.6 * 0.6;
constexpr double kBarometerM2 = 8 * 8;
constexpr double kReachM = 3 * device::kTapM;
constexpr int kMostSteps = 200;

// What a satellite says at a trial advance: the inverse variance, and that times the step that it asks for.
struct Pull {
  double information = 0;
  double weighted_step_m = 0;
};

double information(const device::Contribution& contribution, std::size_t satellite) {
  const device::ShiftedSlice& slice = contribution.slices[satellite];
  return device::information(device::gps_shape(), slice.level, slice.looks,
                             device::kTypicalScatterM2 + square(contribution.alignment.sigma_m), slice.gain);
}

// Fisher scoring from the reference, with `pull(satellite, advance_m)`.
template <typename PullAt>
Estimate climb(const View& view, const PullAt& pull_at) {
  constexpr double kMostStepM = 30;
  constexpr double kDamping = 0.7;
  State state = State::Zero();
  for (int pass = 0; pass < kMostSteps; ++pass) {
    Eigen::Matrix4d normal = State(1e-9, 1e-9, 1 / kBarometerM2, 1e-9).asDiagonal();
    State right(0, 0, (view.priors.up_m.value_or(0) - state.z()) / kBarometerM2, 0);
    for (std::size_t s = 0; s < view.sky.size(); ++s) {
      const State gradient = view.sky[s].direction.homogeneous();
      const Pull pull = pull_at(s, gradient.dot(state));
      const double kept = 1 / (1 + pull.information * kSharedM2);
      normal += kept * pull.information * gradient * gradient.transpose();
      right += kept * pull.weighted_step_m * gradient;
    }
    const State step = normal.llt().solve(right);
    state += std::min(kDamping, kMostStepM / step.norm()) * step;
    if (step.norm() < 0.02) break;
  }
  const Vec2 miss_m = view.right_answer_m.head<2>();
  return {.error_m = (state.head<2>() - miss_m).norm(),
          .followed = state.head<2>().dot(miss_m) / miss_m.squaredNorm()};
}

struct Measurement {
  double advance_m;
  double information;
};

// A peak is read where the sender's own slice has it, and is worth less the lower it stands.
std::vector<Measurement> solo_measurements(const View& view, std::size_t satellite) {
  std::vector<Measurement> measurements;
  for (std::size_t i = 0; i < view.contributions.size(); ++i) {
    const device::Contribution& contribution = view.contributions[i];
    const device::ShiftedSlice& shifted = contribution.slices[satellite];
    if (!shifted.usable) continue;
    const device::Taps& taps =
        std::ranges::find(view.grids[i]->slices, view.sky[satellite].id, &device::Slice::id)->taps;
    const double advance_m = device::gps_shape().find_peak_m(taps, kReachM);
    const double power = device::gps_shape().value_weights(advance_m).dot(taps);
    if (power <= 0) continue;
    measurements.push_back(
        {advance_m - shifted.shift_m,
         device::information(device::gps_shape(), std::sqrt(power * shifted.level), contribution.looks,
                             device::kTypicalScatterM2 + square(contribution.alignment.sigma_m))});
  }
  return measurements;
}

}  // namespace

Estimate likeliest(const View& view) {
  std::vector<device::Taps> images(view.sky.size(), device::Taps::Zero());
  std::vector<double> informations(view.sky.size());
  for (const device::Contribution& contribution : view.contributions) {
    for (std::size_t s = 0; s < view.sky.size(); ++s) {
      const device::ShiftedSlice& slice = contribution.slices[s];
      if (!slice.usable) continue;
      const double weight = information(contribution, s);
      images[s] +=
          static_cast<float>(weight / (2 * device::gps_shape().sharpness() * slice.level)) * slice.taps;
      informations[s] += weight;
    }
  }
  return climb(view, [&](std::size_t s, double advance_m) {
    return Pull{informations[s], device::gps_shape().slope_weights(advance_m).dot(images[s])};
  });
}

Estimate from_solo_measurements(const View& view) {
  // Student's t, since a weak slice's highest point is often noise.
  constexpr double kFreedom = 2;
  std::vector<std::vector<Measurement>> measurements(view.sky.size());
  for (std::size_t s = 0; s < view.sky.size(); ++s) measurements[s] = solo_measurements(view, s);
  return climb(view, [&](std::size_t s, double advance_m) {
    Pull pull;
    for (const Measurement& each : measurements[s]) {
      const double step_m = each.advance_m - advance_m;
      const double weight =
          each.information * (kFreedom + 1) / (kFreedom + each.information * square(step_m));
      pull.information += weight;
      pull.weighted_step_m += weight * step_m;
    }
    return pull;
  });
}

std::vector<const device::Contribution*> pointers_to(const std::vector<device::Contribution>& contributions) {
  std::vector<const device::Contribution*> pointers;
  pointers.reserve(contributions.size());
  for (const device::Contribution& contribution : contributions) pointers.push_back(&contribution);
  return pointers;
}

Estimate solve(const View& view, const device::Joint& joint) {
  if (!device::has_signal(joint)) return {};
  const std::optional<device::Solution> solution =
      device::solve_position(view.sky, joint.images, view.priors);
  if (!solution) return {};
  return {(solution->position_m - view.right_answer_m).head<2>().norm(),
          device::bound_error(*solution).horizontal_m};
}

Estimate as_device(const View& view) {
  return solve(view, device::gate(pointers_to(view.contributions), view.sky).joint);
}

}  // namespace canopy::limit
