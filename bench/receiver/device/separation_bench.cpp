// Holds the bounds from satellites against ranges that are drawn directly, which is fast enough for tens of
// millions of fixes. Excess paths are exponential, and as many satellites as the envelope allows are
// reflections of a size that is hard to detect.
#include <fmt/format.h>

#include <random>

#include "fusion/accuracy.h"

namespace canopy::device {
namespace {

struct Case {
  int satellites = 0;
  int systems = 0;
  double open_sky = 1;  // the share of all azimuths
  double excess_m = 0;
  double noise_m = 0;
};

class Trial {
 public:
  explicit Trial(const Case& conditions) : case_(conditions) {}

  // The larger of the two errors over its bound, or nothing if there is no fix.
  std::optional<double> run() {
    const Sky sky = draw_sky();
    std::vector<JointImage> images(sky.size());
    for (JointImage& image : images) {
      image.readable = true;
      image.advance_m =
          case_.noise_m * normal_(random_) - case_.excess_m * std::min(5.0, exponential_(random_));
      image.advance_m2 = {square(case_.noise_m), square(case_.noise_m)};
      image.doppler_hz2 = 1;
    }
    const double reflection_m = 12 * uniform_(random_) * std::hypot(case_.excess_m, case_.noise_m);
    for (int i = 0; i < venue_limits(sky).wrong_satellites; ++i)
      images[random_() % images.size()].advance_m -= reflection_m;
    const std::optional<Solution> solution = solve_position(sky, images, {});
    if (!solution) return std::nullopt;
    const Bounds bounds = bound_error(*solution);
    return std::max(solution->position_m.head<2>().norm() / bounds.horizontal_m,
                    std::abs(solution->position_m.z()) / bounds.vertical_m);
  }

 private:
  Sky draw_sky() {
    const double lowest = std::sin(7 * kRadPerDeg);
    Sky sky(static_cast<std::size_t>(case_.satellites));
    for (int i = 0; i < case_.satellites; ++i) {
      const double azimuth = 2 * kPi * case_.open_sky * uniform_(random_);
      const double up = std::lerp(lowest, 1.0, uniform_(random_));
      const double flat = std::sqrt(1 - square(up));
      Satellite& satellite = sky[static_cast<std::size_t>(i)];
      satellite.id = {gnss::kSystems[static_cast<std::size_t>(i * case_.systems / case_.satellites)], i + 1};
      satellite.direction = {flat * std::sin(azimuth), flat * std::cos(azimuth), up};
      satellite.rate_m_s = 800 * flat * (2 * uniform_(random_) - 1);
    }
    return sky;
  }

  Case case_;
  std::mt19937_64 random_{1};
  std::uniform_real_distribution<> uniform_;
  std::normal_distribution<> normal_;
  std::exponential_distribution<> exponential_;
};

void hold(const Case& conditions, std::size_t trials) {
  Trial trial(conditions);
  std::vector<float> ratios;
  for (std::size_t i = 0; i < trials; ++i)
    if (const std::optional<double> ratio = trial.run()) ratios.push_back(static_cast<float>(*ratio));
  std::ranges::sort(ratios, std::greater{});
  fmt::print("{} fixes; error over bound that one in so many passes:", ratios.size());
  for (std::size_t one_in = 100; one_in <= ratios.size(); one_in *= 10)
    fmt::print("  {}: {:.2f}", one_in, ratios[ratios.size() / one_in - 1]);
  fmt::print("\n");
}

}  // namespace
}  // namespace canopy::device

int main(int argc, char** argv) {
  if (argc != 7) {
    fmt::print(stderr, "usage: separation_bench SATELLITES SYSTEMS OPEN_SKY EXCESS_M NOISE_M TRIALS\n");
    return 2;
  }
  canopy::device::hold({std::atoi(argv[1]), std::clamp(std::atoi(argv[2]), 1, 3), std::atof(argv[3]),
                        std::atof(argv[4]), std::atof(argv[5])},
                       std::strtoul(argv[6], nullptr, 10));
}
