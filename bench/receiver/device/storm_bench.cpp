// Holds the bounds against the steepest storms that a scenario can have, on ranges that are drawn directly,
// and gives what the allowance for storms costs under a calm sky. A second table has storms at any phase of
// their fastest rise, and a surveyed receiver's statement of any age.
#include <fmt/format.h>

#include <random>

#include "fusion/position.h"
#include "gnss/atmosphere.h"
#include "integrity/separation.h"
#include "surveyed/ionosphere.h"

namespace canopy::device {
namespace {

struct Case {
  int satellites = 0;
  int systems = 0;
  double mask_deg = 0;
  double excess_m = 0;
  double noise_m = 0;
};

struct Outcome {
  double bound_m = 0;
  double error_over_bound = 0;
  bool looks_calm = false;
};

class Trial {
 public:
  explicit Trial(const Case& conditions) : case_(conditions) {}

  std::optional<Outcome> run(bool has_storm, bool has_reflections) {
    const Sky sky = draw_sky();
    const double bearing = 2 * kPi * uniform_(random_);
    const double slope = std::lerp(5.0, 7.1, uniform_(random_));
    const Vec3 storm(3.7 * uniform_(random_), slope * std::sin(bearing), slope * std::cos(bearing));
    std::vector<JointImage> images;
    for (const Satellite& satellite : sky) {
      const double delay_m = std::max(gnss::storm_errors_m(satellite.direction).dot(storm), 0.0);
      images.push_back(draw_image(has_storm ? delay_m : 0));
    }
    return bound(sky, std::move(images), has_reflections, std::nullopt);
  }

  // The storm is on its way from one extreme to the opposite one. Half of the trials are near its calm
  // middle. Nothing unless the device has a statement to use, or if it has no solution.
  std::optional<Outcome> run_watched(bool has_reflections, bool uses_statement) {
    const Sky sky = draw_sky();
    const auto either_way = [&] { return std::clamp(4 * uniform_(random_) - 2, -1.0, 1.0); };
    const Vec3 peak{50 * either_way(), 5 * either_way(), 5 * either_way()};
    const double share = uniform_(random_) * (random_() % 2 == 0 ? 1 : 0.3);
    const double age_s = bulletin::kAllClearLifeS * uniform_(random_);
    const double modelled_m = std::lerp(1.5, 9.0, uniform_(random_));
    const auto delay_m = [&](const Satellite& satellite, double ago_s) {
      const Vec3 gradient = gnss::plane_gradient(satellite.direction);
      return std::max((share - 2 * ago_s / 600) * gradient.dot(peak), -modelled_m * gradient[0]);
    };
    std::vector<surveyed::Excess> roof;
    std::vector<JointImage> images;
    for (const Satellite& satellite : sky) {
      const double sigma_m = satellite.id.system == gnss::System::kGps ? 3 : 1.35;
      roof.push_back(
          {satellite.id.system, satellite.direction, delay_m(satellite, age_s) + sigma_m * normal_(random_)});
      images.push_back(draw_image(delay_m(satellite, 0)));
    }
    if (has_reflections && random_() % 2 == 0) roof[random_() % roof.size()].metres += 40 * uniform_(random_);
    const std::optional<bulletin::AllClear> stated = surveyed::fit_ionosphere(roof, true);
    if (!stated) return std::nullopt;
    const integrity::MeasuredIonosphere then{stated->plane, stated->sigma, stated->bias, stated->bend_m_deg,
                                             stated->is_clear};
    return bound(sky, std::move(images), has_reflections,
                 uses_statement ? std::optional(then.after(age_s, 0)) : std::nullopt);
  }

 private:
  std::optional<Outcome> bound(const Sky& sky, std::vector<JointImage> images, bool has_reflections,
                               const std::optional<integrity::MeasuredIonosphere>& measured) {
    for (int i = 0; has_reflections && i < venue_limits(sky).wrong_satellites; ++i)
      images[random_() % images.size()].advance_m -= 120 * uniform_(random_);

    const std::optional<Solution> solution = solve_position(sky, images, {});
    if (!solution) return std::nullopt;
    const Vec3& error_m = solution->position_m;
    integrity::SeparationInput question{error_m, 0, solution->wrong_satellites, {}};
    question.earlier.storm = solution->storm;
    question.earlier.ionosphere = measured;
    const integrity::ProtectionLevels levels = integrity::separate(solution->ranges, question).levels;
    const double ratio = std::max(error_m.head<2>().norm() / levels.horizontal.metres,
                                  std::abs(error_m.z()) / levels.vertical.metres);
    return Outcome{levels.horizontal.metres, ratio, ratio > 1 && looks_calm(sky, images)};
  }

  // Whether a calm sky in the envelope's harshest venue gives such a misfit in one epoch of 100 or more.
  static bool looks_calm(const Sky& sky, std::span<const JointImage> images) {
    std::vector<integrity::Pseudorange> ranges;
    for (std::size_t s = 0; s < sky.size(); ++s)
      ranges.push_back(range_of(sky[s], images[s], venue_limits(sky)));
    for (int wrong = 0; wrong < venue_limits(sky).wrong_satellites; ++wrong) {
      const integrity::BestFit fit = integrity::best_fit(ranges, 0);
      ranges.erase(std::ranges::min_element(ranges, {}, [&](const integrity::Pseudorange& range) {
        return fit.residual_m(range) / std::sqrt(range.expected_m2() - fit.fitted_m2(range));
      }));
    }
    const integrity::Misfit misfit = integrity::misfit_of(ranges, 0);
    return std::sqrt(2 * misfit.chi2) < std::sqrt(2 * misfit.freedom - 1) + 2.5;
  }

  JointImage draw_image(double delay_m) {
    JointImage image;
    image.readable = true;
    image.deflection = 100;
    image.advance_m =
        case_.noise_m * normal_(random_) - case_.excess_m * std::min(5.0, exponential_(random_)) - delay_m;
    image.noise_m2 = square(case_.noise_m);
    image.advance_m2 = {image.noise_m2, image.noise_m2};
    image.doppler_hz2 = 1;
    return image;
  }

  Sky draw_sky() {
    Sky sky(static_cast<std::size_t>(case_.satellites));
    for (int i = 0; i < case_.satellites; ++i) {
      // Real orbits spread over the azimuths more evenly than by chance.
      const double azimuth = 2 * kPi * (i + 2 * uniform_(random_)) / case_.satellites;
      const double up =
          std::lerp(std::sin(case_.mask_deg * kRadPerDeg), 1.0, std::pow(uniform_(random_), 1.3));
      const double flat = std::sqrt(1 - square(up));
      Satellite& satellite = sky[static_cast<std::size_t>(i)];
      satellite.id = {gnss::kSystems[static_cast<std::size_t>(i % case_.systems)], i + 1};
      satellite.direction = {flat * std::sin(azimuth), flat * std::cos(azimuth), up};
    }
    std::ranges::stable_sort(sky, {}, [](const Satellite& satellite) { return satellite.id.system; });
    return sky;
  }

  Case case_;
  std::mt19937_64 random_{1};
  std::uniform_real_distribution<> uniform_;
  std::normal_distribution<> normal_;
  std::exponential_distribution<> exponential_;
};

void print_case(const Case& conditions) {
  fmt::print("{:>10}{:>8}{:>5}{:>7}{:>6}", conditions.satellites, conditions.systems, conditions.mask_deg,
             conditions.excess_m, conditions.noise_m);
}

void report(const Case& conditions, int trials) {
  print_case(conditions);
  for (const bool has_reflections : {false, true}) {
    Trial calm(conditions);
    Trial stormy(conditions);
    int good = 0;
    int wrong = 0;
    int visible = 0;
    double worst = 0;
    for (int i = 0; i < trials; ++i) {
      if (const auto outcome = calm.run(false, has_reflections)) good += outcome->bound_m <= 75 ? 1 : 0;
      const std::optional<Outcome> outcome = stormy.run(true, has_reflections);
      if (!outcome || outcome->error_over_bound <= 1) continue;
      ++wrong;
      worst = std::max(worst, outcome->error_over_bound);
      visible += outcome->looks_calm ? 0 : 1;
    }
    fmt::print(" |{:>11.1f}%{:>7}{:>9}{:>7.2f}", 100.0 * good / trials, wrong, visible, worst);
  }
  fmt::print("\n");
}

void report_watched(const Case& conditions, int trials) {
  print_case(conditions);
  for (const bool uses_statement : {false, true}) {
    Trial trial(conditions);
    int wrong = 0;
    double worst = 0;
    for (int i = 0; i < trials; ++i) {
      const double ratio = trial.run_watched(i % 2 == 0, uses_statement).value_or(Outcome{}).error_over_bound;
      wrong += ratio > 1 ? 1 : 0;
      worst = std::max(worst, ratio);
    }
    fmt::print(" |{:>15}{:>7.2f}", wrong, worst);
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace canopy::device

int main(int argc, char** argv) {
  using canopy::device::Case;
  const int trials = argc > 1 ? std::atoi(argv[1]) : 20'000;
  fmt::print("{} skies each, without reflections and with them\n", trials);
  fmt::print("satellites systems mask excess noise{0}{0}\n", " | calm <= 75 m  wrong  visible  worst");
  const std::array cases{Case{11, 1, 7, 3, 2},   Case{9, 1, 15, 1, 3},  Case{7, 1, 25, 1, 3},
                         Case{10, 1, 10, 3, 10}, Case{28, 3, 7, 3, 3},  Case{28, 3, 7, 10, 3},
                         Case{22, 3, 15, 3, 3},  Case{16, 3, 30, 3, 3}, Case{14, 2, 7, 3, 10},
                         Case{14, 2, 7, 3, 2},   Case{18, 2, 7, 10, 3}, Case{36, 3, 5, 10, 3}};
  for (const Case& conditions : cases) canopy::device::report(conditions, trials);
  fmt::print("satellites systems mask excess noise | wrong: without  worst | with statement  worst\n");
  for (const Case& conditions : cases) canopy::device::report_watched(conditions, trials);
}
