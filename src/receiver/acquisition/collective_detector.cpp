#include "acquisition/collective_detector.h"

#include <Eigen/Cholesky>
#include <algorithm>

#include "correlation/shape.h"

namespace canopy::device {
namespace {

constexpr double kLatticeStepM = 150;
constexpr float kCompressAbove = 4;
constexpr double kMostRateMS = 850;

int wrapped(long cell) { return static_cast<int>(cell & (kClockCells - 1)); }

// The spread is measured, so whatever a jammer or a strong satellite adds to every lag counts as noise.
Eigen::ArrayXf normalise(const hal::LagProfile& profile) {
  static const auto kBetween = static_cast<float>(1 / std::sqrt(2 + 2 * gps_shape().power(2 * kTapM)));
  Eigen::ArrayXf lags = Eigen::Map<const Eigen::ArrayXf>(profile.data(), hal::kSamplesPerMs);
  lags -= lags.mean();
  lags /= std::sqrt(lags.square().mean() + 1e-12F);
  Eigen::ArrayXf scores(2 * kClockCells);
  for (int k = 0; k < hal::kSamplesPerMs; ++k) {
    scores[2 * k] = compressed_score(lags[k]);
    scores[2 * k + 1] = compressed_score((lags[k] + lags[(k + 1) % hal::kSamplesPerMs]) * kBetween);
  }
  scores.tail(kClockCells) = scores.head(kClockCells);
  return scores;
}

// The cell with the highest score within `reach` of `centre`, not wrapped.
int highest_near(const Eigen::ArrayXf& scores, int centre, int reach) {
  Eigen::Index at = 0;
  scores.segment(wrapped(centre - reach), 2 * reach + 1).maxCoeff(&at);
  return centre - reach + static_cast<int>(at);
}

}  // namespace

float compressed_score(float sigmas) {
  return sigmas > kCompressAbove ? kCompressAbove + std::log1p(sigmas - kCompressAbove) : sigmas;
}

// A sum of powers has a longer tail than a Gaussian. Its cube root does not (Wilson and Hilferty).
double gaussian_sigmas(double sigmas, double looks) {
  const double root = std::sqrt(looks);
  return 3 * root * (std::cbrt(1 + sigmas / root) - 1 + 1 / (9 * looks));
}

Vec2 lattice_point(int index) {
  static constexpr std::array<std::array<int, 2>, kLatticePoints> kSteps{{{0, 0},
                                                                          {1, 0},
                                                                          {0, 1},
                                                                          {-1, 0},
                                                                          {0, -1},
                                                                          {1, 1},
                                                                          {-1, 1},
                                                                          {-1, -1},
                                                                          {1, -1},
                                                                          {2, 0},
                                                                          {0, 2},
                                                                          {-2, 0},
                                                                          {0, -2}}};
  return kLatticeStepM * Vec2(kSteps[index][0], kSteps[index][1]);
}

double clock_of_cell_m(int cell) { return (wrapped(cell + kClockCells / 2) - kClockCells / 2.0) * kTapM; }

CollectiveDetector::CollectiveDetector(const Sky& sky, std::span<const hal::LagProfile> profiles,
                                       double blocks)
    : sky_(sky),
      profiles_(profiles),
      looks_(blocks * static_cast<double>(sky.size())),
      best_(Eigen::ArrayXf::Constant(kClockCells, -1e30F)) {
  for (const hal::LagProfile& profile : profiles) scores_.push_back(normalise(profile));
  Eigen::ArrayXf sum(kClockCells);
  for (int point = 0; point < kLatticePoints; ++point) {
    sum.setZero();
    for (std::size_t s = 0; s < sky.size(); ++s)
      sum += scores_[s].segment(cell(s, at_lattice({0, point})), kClockCells);
    best_ = best_.max(sum);
  }
}

double CollectiveDetector::advance_m(std::size_t satellite, const Detection& detection) const {
  const Satellite& seen = sky_[satellite];
  return seen.direction.head<2>().dot(detection.position_m) + detection.clock_m -
         seen.rate_m_s * detection.time_s;
}

int CollectiveDetector::cell(std::size_t satellite, const Detection& detection) const {
  return wrapped(std::lround(advance_m(satellite, detection) / kTapM));
}

double CollectiveDetector::sum_at(const Detection& detection) const {
  double sum = 0;
  for (std::size_t s = 0; s < sky_.size(); ++s) sum += scores_[s][cell(s, detection)];
  return sum;
}

double CollectiveDetector::sigmas_of(double sum) const {
  return gaussian_sigmas(sum / std::sqrt(static_cast<double>(sky_.size())), looks_);
}

std::pair<int, int> CollectiveDetector::lags_of(std::size_t satellite, const Detection& detection) const {
  const int at = cell(satellite, detection);
  return {at / 2, wrapped(at + 1) / 2};
}

double CollectiveDetector::power(const Detection& detection) const {
  double sum = 0;
  for (std::size_t s = 0; s < sky_.size(); ++s) {
    const auto [early, late] = lags_of(s, detection);
    sum += profiles_[s][early] + profiles_[s][late];
  }
  return sum / (2 * looks_);
}

Detection CollectiveDetector::centred(const Detection& detection, Time time) const {
  constexpr int kReachLags = 2;
  constexpr int kPasses = 5;
  constexpr double kLagM = 2 * kTapM;
  Detection result = detection;
  for (int pass = 0; pass < kPasses; ++pass) {
    Eigen::Matrix4d normal = 1e-3 * Eigen::Matrix4d::Identity();
    Eigen::Vector4d right = Eigen::Vector4d::Zero();
    for (std::size_t s = 0; s < sky_.size(); ++s) {
      const double expected_m = advance_m(s, result);
      const long middle = std::lround(expected_m / kLagM);
      const Eigen::Vector4d gradient(sky_[s].direction.x(), sky_[s].direction.y(), 1,
                                     time == Time::kFree ? -sky_[s].rate_m_s : 0);
      for (long lag = middle - kReachLags; lag <= middle + kReachLags; ++lag) {
        const double power = std::max(profiles_[s][lag & (hal::kSamplesPerMs - 1)], 0.0F);
        normal += power * gradient * gradient.transpose();
        right += power * gradient * (static_cast<double>(lag) * kLagM - expected_m);
      }
    }
    const Eigen::Vector4d step = normal.llt().solve(right);
    result.position_m += step.head<2>();
    result.clock_m += step[2];
    result.time_s += step[3];
  }
  return result;
}

Detection CollectiveDetector::at_lattice(const Candidate& candidate) const {
  return {lattice_point(candidate.point), clock_of_cell_m(candidate.clock_cell)};
}

int CollectiveDetector::best_point(int clock_cell) const {
  std::array<double, kLatticePoints> sums{};
  for (int point = 0; point < kLatticePoints; ++point) sums[point] = sum_at(at_lattice({clock_cell, point}));
  return static_cast<int>(std::ranges::max_element(sums) - sums.begin());
}

// Moves to the weighted mean of the cells around, a few times. Scores are steps, so climbing would stall.
Detection CollectiveDetector::refined(Detection detection, double time_step_s) const {
  constexpr int kPasses = 3;
  constexpr double kStepM = 50;
  const int time_reach = time_step_s > 0 ? 1 : 0;
  for (int pass = 0; pass < kPasses; ++pass) {
    const double centre = sum_at(detection);
    Eigen::Vector4d mean = Eigen::Vector4d::Zero();
    double total = 0;
    for (int index = 0; index < 27; ++index) {
      for (int time = -time_reach; time <= time_reach; ++time) {
        const int north = index / 3 % 3 - 1;
        const int clock = index / 9 - 1;
        const Eigen::Vector4d step((index % 3 - 1) * kStepM, north * kStepM, clock * kStepM,
                                   time * time_step_s);
        const double weight = std::exp(sum_at({detection.position_m + step.head<2>(),
                                               detection.clock_m + step[2], detection.time_s + step[3]}) -
                                       centre);
        mean += weight * step;
        total += weight;
      }
    }
    detection.position_m += mean.head<2>() / total;
    detection.clock_m += mean[2] / total;
    detection.time_s += mean[3] / total;
  }
  return detection;
}

Detection CollectiveDetector::nearby() const {
  Eigen::Index at = 0;
  const double sum = best_.maxCoeff(&at);
  const auto clock_cell = static_cast<int>(at);
  Detection detection = refined(at_lattice({clock_cell, best_point(clock_cell)}), 0);
  detection.sigmas = sigmas_of(sum);
  return detection;
}

std::vector<Candidate> CollectiveDetector::candidates(std::size_t count) const {
  constexpr int kApartCells = 5;
  Eigen::ArrayXf rest = best_;
  std::vector<Candidate> result;
  while (result.size() < count) {
    Eigen::Index at = 0;
    rest.maxCoeff(&at);
    result.push_back({static_cast<int>(at), best_point(static_cast<int>(at))});
    for (int offset = -kApartCells; offset <= kApartCells; ++offset) rest[wrapped(at + offset)] = -1e30F;
  }
  return result;
}

// Finds the stretch of the code in which all satellites have a high score, and returns each one's highest.
std::vector<CollectiveDetector::Peak> CollectiveDetector::likely_peaks(double position_limit_m,
                                                                       double time_limit_s) const {
  constexpr int kBlockCells = 32;
  constexpr int kBlocks = kClockCells / kBlockCells;
  constexpr float kLeastScore = 3;
  std::vector<int> reaches;
  Eigen::ArrayXf sums = Eigen::ArrayXf::Zero(kBlocks);
  for (std::size_t s = 0; s < sky_.size(); ++s) {
    const double reach_m =
        sky_[s].direction.head<2>().norm() * position_limit_m + std::abs(sky_[s].rate_m_s) * time_limit_s;
    const int reach = std::min(static_cast<int>(reach_m / kTapM / kBlockCells) + 1, kBlocks / 2 - 1);
    reaches.push_back(reach * kBlockCells + kBlockCells / 2);
    const Eigen::ArrayXf highs =
        scores_[s].reshaped(kBlockCells, 2 * kBlocks).colwise().maxCoeff().transpose();
    for (int b = 0; b < kBlocks; ++b)
      sums[b] += highs.segment((b - reach + kBlocks) % kBlocks, 2 * reach + 1).maxCoeff();
  }
  Eigen::Index block = 0;
  sums.maxCoeff(&block);
  std::vector<Peak> peaks;
  for (std::size_t s = 0; s < sky_.size(); ++s) {
    const int at =
        highest_near(scores_[s], static_cast<int>(block) * kBlockCells + kBlockCells / 2, reaches[s]);
    if (scores_[s][wrapped(at)] > kLeastScore) peaks.push_back({s, at * kTapM});
  }
  return peaks;
}

std::optional<Detection> CollectiveDetector::faraway(double position_limit_m, double time_limit_s) const {
  constexpr std::size_t kUnknowns = 4;
  constexpr double kPeakSigmaM = 40;
  const std::vector<Peak> peaks = likely_peaks(position_limit_m, time_limit_s);
  std::optional<Detection> best;
  double best_sum = 0;
  // Any four right peaks give the answer, and the other satellites then vouch for it.
  for (unsigned chosen = 0; chosen < 1U << peaks.size(); ++chosen) {
    if (static_cast<std::size_t>(std::popcount(chosen)) != kUnknowns) continue;
    Eigen::Matrix4d normal = Eigen::Vector4d(1e-9, 1e-9, 0, square(kPeakSigmaM)).asDiagonal();
    Eigen::Vector4d right = Eigen::Vector4d::Zero();
    for (std::size_t i = 0; i < peaks.size(); ++i) {
      if ((chosen >> i & 1U) == 0) continue;
      const Satellite& seen = sky_[peaks[i].satellite];
      const Eigen::Vector4d gradient(seen.direction.x(), seen.direction.y(), 1,
                                     -seen.rate_m_s * time_limit_s);
      normal += gradient * gradient.transpose();
      right += gradient * peaks[i].advance_m;
    }
    const Eigen::Vector4d state = normal.llt().solve(right);
    if (!(state.head<2>().norm() <= position_limit_m && std::abs(state[3]) <= 1.2)) continue;
    const Detection detection{state.head<2>(), state[2], state[3] * time_limit_s};
    if (const double sum = sum_at(detection); sum > best_sum) {
      best_sum = sum;
      best = detection;
    }
  }
  if (!best) return std::nullopt;
  best = refined(*best, std::min(kTapM / kMostRateMS, time_limit_s / 4));
  best->clock_m = std::remainder(best->clock_m, kClockCells * kTapM);
  best->sigmas = sigmas_of(sum_at(*best));
  return best;
}

}  // namespace canopy::device
