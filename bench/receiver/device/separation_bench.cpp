// Holds the bounds from satellites against ranges that are drawn directly, which is fast enough for tens of
// millions of fixes. Excess paths are exponential and wander over a minute, and as many satellites as the
// envelope allows turn into reflections of a size that is hard to detect.
#include <fmt/format.h>

#include <random>

#include "fusion/position.h"
#include "integrity/venue_noise.h"

namespace canopy::device {
namespace {

struct Case {
  int satellites = 0;
  int systems = 0;
  double open_sky = 1;  // the share of all azimuths
  double excess_m = 0;
  double noise_m = 0;
  int epochs = 1;  // the most for which the device has watched the venue
};

constexpr double kWanderEpochs = 60;
// The stated variance of noise is up to this many times the true one.
constexpr double kNoiseOverstated = 1.33;

class Trial {
 public:
  explicit Trial(const Case& conditions) : case_(conditions) {}

  // The larger of the two errors over its bound in the last epoch, or nothing if there is no fix.
  std::optional<double> run() {
    const Sky sky = draw_sky();
    const int epochs = 1 + static_cast<int>(random_() % static_cast<unsigned>(case_.epochs));
    std::vector<Path> paths(sky.size());
    for (Path& path : paths) path = draw_path(epochs);
    const double reflection_m = 12 * uniform_(random_) * std::hypot(case_.excess_m, case_.noise_m);
    const integrity::VenueLimits& limits = venue_limits(sky);
    integrity::VenueNoise venue;
    std::vector<integrity::Pseudorange> ranges;
    for (int epoch = 0; epoch + 1 < epochs; ++epoch) {
      ranges.clear();
      for (std::size_t s = 0; s < sky.size(); ++s)
        ranges.push_back(range_of(sky[s], draw_image(paths[s], epoch), limits));
      venue.learn(ranges, 0);
    }
    std::vector<JointImage> images(sky.size());
    for (std::size_t s = 0; s < sky.size(); ++s) images[s] = draw_image(paths[s], epochs - 1);
    for (int i = 0; i < limits.wrong_satellites; ++i)
      images[random_() % images.size()].advance_m -= reflection_m;
    const std::optional<Solution> solution = solve_position(sky, images, {});
    if (!solution) return std::nullopt;
    const Vec3& error_m = solution->position_m;
    const integrity::ProtectionLevels levels =
        integrity::separate(solution->ranges,
                            {error_m, 0, solution->wrong_satellites, {}, venue.earlier(solution->ranges)})
            .levels;
    return std::max(error_m.head<2>().norm() / levels.horizontal.metres,
                    std::abs(error_m.z()) / levels.vertical.metres);
  }

 private:
  // An excess path is half the squared length of a Gaussian vector, which turns from each knot to the next.
  struct Path {
    double phase = 0;
    std::vector<Vec2> knots;
  };

  Path draw_path(int epochs) {
    Path path{uniform_(random_), std::vector<Vec2>(static_cast<std::size_t>(epochs / kWanderEpochs) + 3)};
    for (Vec2& knot : path.knots) knot = {normal_(random_), normal_(random_)};
    return path;
  }

  JointImage draw_image(const Path& path, int epoch) {
    double whole = 0;
    const double angle = std::modf(path.phase + epoch / kWanderEpochs, &whole) * kPi / 2;
    const auto knot = static_cast<std::size_t>(whole);
    const Vec2 now = std::cos(angle) * path.knots[knot] + std::sin(angle) * path.knots[knot + 1];
    JointImage image;
    image.readable = true;
    image.advance_m =
        case_.noise_m * normal_(random_) - case_.excess_m * std::min(5.0, now.squaredNorm() / 2);
    image.noise_m2 = kNoiseOverstated * square(case_.noise_m);
    image.advance_m2 = {image.noise_m2, image.noise_m2};
    image.doppler_hz2 = 1;
    return image;
  }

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
  if (argc != 8) {
    fmt::print(stderr,
               "usage: separation_bench SATELLITES SYSTEMS OPEN_SKY EXCESS_M NOISE_M EPOCHS TRIALS\n");
    return 2;
  }
  canopy::device::hold({std::atoi(argv[1]), std::clamp(std::atoi(argv[2]), 1, 3), std::atof(argv[3]),
                        std::atof(argv[4]), std::atof(argv[5]), std::max(std::atoi(argv[6]), 1)},
                       std::strtoul(argv[7], nullptr, 10));
}
