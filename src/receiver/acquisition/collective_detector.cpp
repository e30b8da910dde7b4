#include "acquisition/collective_detector.h"

#include <Eigen/Cholesky>
#include <Eigen/LU>
#include <algorithm>
#include <numeric>

#include "correlation/shape.h"

namespace canopy::device {
namespace {

constexpr float kCompressAbove = 4;

// Gives the sum of two neighbouring lags, whose noise is correlated, the variance of one.
float between_lags() {
  static const auto scale = static_cast<float>(1 / std::sqrt(2 + 2 * gps_shape().power(2 * kTapM)));
  return scale;
}

// Two passes, which unlike std::max_element the compiler turns into vector code.
int first_highest(std::span<const std::uint8_t> values) {
  std::uint8_t highest = 0;
  for (const std::uint8_t value : values) highest = std::max(highest, value);
  return static_cast<int>(std::ranges::find(values, highest) - values.begin());
}

Detection stepped(Detection detection, const Eigen::Vector4d& step, const Detection& extra) {
  detection.position_m += step.head<2>();
  detection.clock_m += step[2];
  detection.time_s += step[3] * extra.time_s;
  detection.up_m += step[3] * extra.up_m;
  return detection;
}

}  // namespace

float compressed_score(float sigmas) {
  return sigmas > kCompressAbove ? kCompressAbove + std::log(1 + sigmas - kCompressAbove) : sigmas;
}

// A sum of powers has a longer tail than a Gaussian. Its cube root does not (Wilson and Hilferty).
double gaussian_sigmas(double sigmas, double looks) {
  const double root = std::sqrt(looks);
  return 3 * root * (std::cbrt(1 + sigmas / root) - 1 + 1 / (9 * looks));
}

bool has_witness(std::vector<double> scores, int unknowns) {
  // Each unknown lets the fit choose among more of their noise.
  const double least_sigmas = unknowns - 0.5;
  if (std::ssize(scores) <= unknowns) return false;
  std::ranges::sort(scores, std::greater{});
  const std::span others = std::span(scores).subspan(unknowns);
  // Walls may hide most satellites, so one clear one is enough.
  return others.front() > kCompressAbove || std::reduce(others.begin(), others.end()) >
                                                least_sigmas * std::sqrt(static_cast<double>(others.size()));
}

ProfileScores::ProfileScores(const hal::LagProfile& profile, std::size_t satellites)
    : profile_(&profile), bytes_(std::make_shared<ByteScores>()) {
  score_profile(profile, between_lags(), UINT8_MAX / static_cast<int>(satellites), *bytes_);
}

float ProfileScores::at(int cell) const {
  const auto lag = [&](int at) { return (*profile_)[wrapped_cell(at) / 2] - bytes_->mean; };
  return compressed_score(bytes_->per_sigma *
                          (cell % 2 == 0 ? lag(cell) : (lag(cell) + lag(cell + 1)) * between_lags()));
}

std::vector<ProfileScores> scores_of(std::span<const hal::LagProfile> profiles) {
  std::vector<ProfileScores> scores;
  scores.reserve(profiles.size());
  for (const hal::LagProfile& profile : profiles) scores.emplace_back(profile, profiles.size());
  return scores;
}

CollectiveDetector::CollectiveDetector(const Sky& sky, std::span<const hal::LagProfile> profiles,
                                       double blocks)
    : CollectiveDetector(sky, scores_of(profiles), blocks) {}

CollectiveDetector::CollectiveDetector(const Sky& sky, std::vector<ProfileScores> scores, double blocks)
    : sky_(sky), scores_(std::move(scores)), looks_(blocks * static_cast<double>(sky.size())) {}

double CollectiveDetector::advance_m(std::size_t satellite, const Detection& detection) const {
  const Satellite& seen = sky_[satellite];
  return seen.direction.head<2>().dot(detection.position_m) + seen.direction.z() * detection.up_m +
         detection.clock_m - seen.rate_m_s * detection.time_s;
}

int CollectiveDetector::cell(std::size_t satellite, const Detection& detection) const {
  const double cells = advance_m(satellite, detection) / kTapM;
  return wrapped_cell(static_cast<long>(cells + std::copysign(0.5, cells)));
}

double CollectiveDetector::sum_at(const Detection& detection) const {
  double sum = 0;
  for (std::size_t s = 0; s < sky_.size(); ++s) sum += scores_[s].at(cell(s, detection));
  return sum;
}

double CollectiveDetector::sigmas_of(double sum) const {
  return gaussian_sigmas(sum / std::sqrt(static_cast<double>(sky_.size())), looks_);
}

std::pair<int, int> CollectiveDetector::lags_of(std::size_t satellite, const Detection& detection) const {
  const int at = cell(satellite, detection);
  return {at / 2, wrapped_cell(at + 1) / 2};
}

double CollectiveDetector::power(const Detection& detection) const {
  double sum = 0;
  for (std::size_t s = 0; s < sky_.size(); ++s) {
    const auto [early, late] = lags_of(s, detection);
    sum += scores_[s].profile()[early] + scores_[s].profile()[late];
  }
  return sum / (2 * looks_);
}

bool CollectiveDetector::has_witness(const Detection& detection) const {
  std::vector<double> scores(sky_.size());
  for (std::size_t s = 0; s < sky_.size(); ++s) scores[s] = scores_[s].at(cell(s, detection));
  return device::has_witness(std::move(scores), detection.unknowns());
}

Detection CollectiveDetector::centred(const Detection& detection, Time time) const {
  constexpr int kReachLags = 2;
  constexpr int kPasses = 5;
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
        const double power = std::max(scores_[s].profile()[lag & (hal::kSamplesPerMs - 1)], 0.0F);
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

std::vector<std::uint8_t> CollectiveDetector::highest_by_clock(const Lattice& lattice) const {
  std::vector<const std::uint8_t*> rows(scores_.size());
  std::ranges::transform(scores_, rows.begin(), [](const auto& each) { return each.bytes().cells.data(); });
  std::vector<std::uint8_t> highest(whole_vectors(lattice.clocks()));
  highest_sums(rows, lattice.offsets(), highest);
  highest.resize(lattice.clocks());
  return highest;
}

BestSum CollectiveDetector::best_cell(const Lattice& lattice, int least) const {
  std::vector<const ByteScores*> bytes(scores_.size());
  std::ranges::transform(scores_, bytes.begin(), [](const auto& each) { return &each.bytes(); });
  return best_sum(bytes, lattice.offsets(), lattice.clocks(), least);
}

int CollectiveDetector::best_point(const Lattice& lattice, int clock) const {
  std::vector<std::uint8_t> sums(lattice.points().size());
  for (std::size_t s = 0; s < scores_.size(); ++s) {
    const std::uint8_t* const row = &scores_[s].bytes().cells[clock];
    const std::uint16_t* offset = &lattice.offsets()[s];
    for (std::size_t point = 0, count = scores_.size(); std::uint8_t & sum : sums)
      sum += row[offset[count * point++]];
  }
  return first_highest(sums);
}

// Moves to the weighted mean of the cells around, a few times. Scores are steps, so climbing would stall.
Detection CollectiveDetector::refined(Detection detection, const Detection& extra_step) const {
  constexpr int kPasses = 3;
  constexpr double kStepM = 50;
  const int extra_reach = extra_step.time_s > 0 || extra_step.up_m > 0 ? 1 : 0;
  for (int pass = 0; pass < kPasses; ++pass) {
    const double centre = sum_at(detection);
    Eigen::Vector4d mean = Eigen::Vector4d::Zero();
    double total = 0;
    for (int index = 0; index < 27; ++index) {
      for (int extra = -extra_reach; extra <= extra_reach; ++extra) {
        const int north = index / 3 % 3 - 1;
        const int clock = index / 9 - 1;
        const Eigen::Vector4d step((index % 3 - 1) * kStepM, north * kStepM, clock * kStepM, extra);
        const double weight = std::exp(sum_at(stepped(detection, step, extra_step)) - centre);
        mean += weight * step;
        total += weight;
      }
    }
    detection = stepped(detection, mean / total, extra_step);
  }
  return detection;
}

Detection CollectiveDetector::within(const Lattice& lattice) const {
  const BestSum best = best_cell(lattice, 0);
  Detection detection{lattice.points()[best.place], clock_of_cell_m(lattice.first_clock() + best.clock)};
  detection.sigmas = sigmas_of(sum_at(detection));
  return detection;
}

std::vector<Candidate> CollectiveDetector::candidates(std::size_t count) const {
  constexpr int kApartCells = 5;
  const Lattice lattice(sky_);
  std::vector<std::uint8_t> rest = highest_by_clock(lattice);
  std::vector<Candidate> result;
  while (result.size() < count) {
    const int at = first_highest(rest);
    result.push_back({at, best_point(lattice, at)});
    for (int offset = -kApartCells; offset <= kApartCells; ++offset) rest[wrapped_cell(at + offset)] = 0;
  }
  return result;
}

// Finds the stretch of the code in which all satellites have a high score, and returns each one's highest.
std::vector<CollectiveDetector::Peak> CollectiveDetector::likely_peaks(const FarLimits& limits) const {
  using Stretches = Eigen::Array<float, kStretches, 1>;
  std::vector<int> reaches;
  Stretches sums = Stretches::Zero();
  for (std::size_t s = 0; s < sky_.size(); ++s) {
    const Satellite& seen = sky_[s];
    const double reach_m =
        seen.direction.head<2>().norm() * limits.position_m +
        std::max(std::abs(seen.rate_m_s) * limits.time_s, seen.direction.z() * limits.height_m);
    const int reach =
        static_cast<int>(std::min(reach_m / kTapM / kCellsPerStretch + 1, kStretches / 2.0 - 1));
    reaches.push_back(reach);
    Eigen::Array<float, 2 * kStretches, 1> highs;
    highs.head<kStretches>() = Stretches::Map(scores_[s].bytes().highest_sigmas.data());
    for (float& high : highs.head<kStretches>()) high = compressed_score(high);
    highs.tail<kStretches>() = highs.head<kStretches>();
    Stretches highest = highs.head<kStretches>();
    for (int shift = 1; shift <= reach; ++shift)
      highest =
          highest.max(highs.segment<kStretches>(shift)).max(highs.segment<kStretches>(kStretches - shift));
    sums += highest;
  }
  int middle = 0;
  sums.maxCoeff(&middle);
  std::vector<Peak> peaks;
  for (std::size_t s = 0; s < sky_.size(); ++s) {
    const auto high = [&](int stretch) {
      return scores_[s].bytes().highest_sigmas[stretch & (kStretches - 1)];
    };
    int best = middle;
    for (int stretch = middle - reaches[s]; stretch <= middle + reaches[s]; ++stretch)
      best = high(stretch) > high(best) ? stretch : best;
    Peak& peak = peaks.emplace_back(Peak{s, 0, -INFINITY});
    for (int at = best * kCellsPerStretch; at < (best + 1) * kCellsPerStretch; ++at) {
      if (const float score = scores_[s].at(at); score > peak.score) peak = {s, at * kTapM, score};
    }
  }
  return peaks;
}

// Any four right peaks give the place, the clock and one more unknown, whose limit is `extra_limit`. The
// other satellites then show which four those are.
std::optional<Detection> CollectiveDetector::fit_four(std::span<const Peak> peaks, double position_limit_m,
                                                      const Detection& extra_limit,
                                                      double least_sigmas) const {
  constexpr int kUnknowns = 4;
  constexpr double kPeakSigmaM = 40;
  std::optional<Detection> best;
  double best_sum = 0;
  for (unsigned chosen = 0; chosen < 1U << peaks.size(); ++chosen) {
    if (std::popcount(chosen) != kUnknowns) continue;
    Eigen::Matrix4d normal = Eigen::Vector4d(1e-9, 1e-9, 0, square(kPeakSigmaM)).asDiagonal();
    Eigen::Vector4d right = Eigen::Vector4d::Zero();
    for (std::size_t i = 0; i < peaks.size(); ++i) {
      if ((chosen >> i & 1U) == 0) continue;
      const Vec3& direction = sky_[peaks[i].satellite].direction;
      const Eigen::Vector4d gradient(direction.x(), direction.y(), 1,
                                     advance_m(peaks[i].satellite, extra_limit));
      normal += gradient * gradient.transpose();
      right += gradient * peaks[i].advance_m;
    }
    const Eigen::Vector4d state = normal.inverse() * right;
    if (!(state.head<2>().norm() <= position_limit_m && std::abs(state[3]) <= 1.2)) continue;
    const Detection detection = stepped({}, state, extra_limit);
    if (const double sum = sum_at(detection); sum > best_sum) {
      best_sum = sum;
      best = detection;
    }
  }
  // Refining gains less than this.
  constexpr double kMostGainSigmas = 1.5;
  if (!best || sigmas_of(best_sum) < least_sigmas - kMostGainSigmas) return std::nullopt;
  constexpr double kMostRateMS = 850;
  best = refined(*best, {.time_s = std::min(kTapM / kMostRateMS, extra_limit.time_s / 4),
                         .up_m = std::min(kTapM, extra_limit.up_m / 4)});
  best->clock_m = std::remainder(best->clock_m, kClockCells * kTapM);
  best->sigmas = sigmas_of(sum_at(*best));
  return best;
}

std::optional<Detection> CollectiveDetector::faraway(const FarLimits& limits, double least_sigmas) const {
  constexpr float kLeastScore = 3;
  // True peaks are mostly the higher ones, so four are among these if a detection can succeed.
  constexpr std::size_t kMostPeaks = 8;
  // The height is usually right, and a free one fits the noise a little better.
  constexpr double kHeightLead = 0.5;
  std::vector<Peak> peaks = likely_peaks(limits);
  double most = 0;
  for (const Peak& peak : peaks) most += peak.score;
  if (sigmas_of(most) < least_sigmas) return std::nullopt;
  std::erase_if(peaks, [](const Peak& peak) { return peak.score <= kLeastScore; });
  std::ranges::stable_sort(peaks, std::greater{}, &Peak::score);
  peaks.resize(std::min(peaks.size(), kMostPeaks));
  std::optional<Detection> best = fit_four(peaks, limits.position_m, {.time_s = limits.time_s}, least_sigmas);
  if (limits.height_m > kNearbyM) {
    const std::optional<Detection> raised =
        fit_four(peaks, limits.position_m, {.up_m = limits.height_m}, least_sigmas);
    if (raised && (!best || raised->sigmas > best->sigmas + kHeightLead)) best = raised;
  }
  return best && best->sigmas >= least_sigmas ? best : std::nullopt;
}

}  // namespace canopy::device
