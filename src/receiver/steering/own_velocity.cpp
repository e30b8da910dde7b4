#include "steering/own_velocity.h"

#include <Eigen/LU>
#include <utility>

#include "base/statistics.h"
#include "steering/ride_model.h"

namespace canopy::device {
namespace {

// A walker's echoes move a carrier by about this much, differently for each satellite.
constexpr double kEchoHz = 2;
// Keeps the fit regular where few satellites show. No larger error of the velocity leaves them in their
// cells.
constexpr double kMostErrorMS = 10;
constexpr int kIterations = 4;
// The carriers count as found from this share of their expected power, and so many deviations of the noise.
constexpr double kLeastFoundShare = 0.3;
constexpr double kFoundSigmas = 3;
// They contradict a velocity from so many deviations on.
constexpr double kLeastSigmas = 4;
// A smaller error costs a pilot little, and is within what a walker's sensors and echoes explain.
constexpr double kLeastErrorMS = 1.2;
// Beside a platform, a train's velocity comes through ranges that are seconds old. In a vehicle the carriers
// therefore prevail from this share of both limits on.
constexpr double kShareInVehicle = 0.4;
// A vehicle keeps about this near to its expected velocity, where faint GPS alone errs by 1 to 2 m/s.
constexpr double kVehicleSurpriseMS = 0.7;
constexpr double kAccelerationGain = 0.5;
constexpr double kMostAccelerationMS2 = 3;
// After an abrupt start or stop, the carriers are sought in steps of this size, and this many on each side.
// The quarters of a block keep half of their power up to 17 m/s, and some up to 38.
constexpr double kSearchStepMS = 3;
constexpr int kSearchSteps = 11;
// Noise passes this in one search of 10,000.
constexpr double kSearchSigmas = 4.8;

// The products of a carrier's neighbouring pieces, added up. Their phase turns with its frequency offset.
struct Turn {
  std::complex<double> sum;
  Vec3 gradient;        // of the phase, by the velocity east and north, and by the clock's rate in m/s
  double expected = 0;  // length of the sum
  double noise = 0;     // variance of each of its parts without a signal
  double weight = 0;    // of the phase

  std::complex<double> without(const Vec3& error_m_s) const {
    return sum * std::polar(1.0, -gradient.dot(error_m_s));
  }
};

// GPS has data bits between its blocks, so its pieces are the halves of a block. A pilot's are whole blocks.
Turn turn_of(const BlockSeries& track, const Vec2& direction, double level) {
  const bool is_pilot = gnss::signal_of(track.id).has_pilot();
  Turn turn;
  double pairs = 0;
  for (std::size_t b = 1; b < track.blocks.size(); ++b) {
    const Block& block = track.blocks[b];
    const Block& before = track.blocks[b - 1];
    turn.sum += is_pilot ? std::conj(before.taps[hal::kPromptTap]) * block.taps[hal::kPromptTap]
                         : 2.0F * std::conj(block.quarters[0] + block.quarters[1]) *
                               (block.quarters[2] + block.quarters[3]);
    pairs += block.fill * (is_pilot ? before.fill : block.fill);
  }
  const double power = is_pilot ? level : level / 2;
  const double rad_per_hz = 2 * kPi * (is_pilot ? gnss::kBitS : gnss::kBitS / 2);
  turn.gradient = Vec3(direction.x(), direction.y(), 1) * rad_per_hz / gnss::kWavelengthM;
  turn.expected = pairs * power;
  turn.noise = pairs / 2;
  turn.weight = 1 / (turn.noise * (1 + 2 * power) / square(turn.expected) + square(rad_per_hz * kEchoHz));
  return turn;
}

std::vector<Turn> turns_of(const Grid& grid, std::span<const BlockSeries> tracks, const Sky& sky) {
  std::vector<Turn> turns;
  turns.reserve(tracks.size());
  for (const BlockSeries& track : tracks) {
    const auto seen = std::ranges::find(sky, track.id, &Satellite::id);
    const auto slice = std::ranges::find(grid.slices, track.id, &Slice::id);
    if (seen == sky.end() || slice == grid.slices.end()) continue;
    const Turn turn = turn_of(track, seen->direction.head<2>(), slice->level);
    if (turn.expected > 0) turns.push_back(turn);
  }
  return turns;
}

// A carrier that is gone has no phase, and so seems to confirm any velocity. After an abrupt start, only the
// satellites across the way remain. The carriers must therefore be there in each direction, weighed by how
// much they say of the velocity in it.
bool are_found(std::span<const Turn> turns, const Vec3& error_m_s, const Mat3& covariance) {
  using ByDirection = Eigen::Array4d;
  const double half = std::sqrt(0.5);
  const Eigen::Matrix<double, 4, 3> responses =
      Eigen::Matrix<double, 4, 2>{{1, 0}, {half, half}, {0, 1}, {-half, half}} * covariance.topRows<2>();
  ByDirection expected = ByDirection::Zero();
  ByDirection found = ByDirection::Zero();
  ByDirection variance = ByDirection::Zero();
  for (const Turn& turn : turns) {
    const ByDirection weights = turn.weight * (responses * turn.gradient).array().square();
    expected += weights;
    found += weights * turn.without(error_m_s).real() / turn.expected;
    variance += (weights / turn.expected).square() * turn.noise;
  }
  return (found > (kLeastFoundShare * expected).max(kFoundSigmas * variance.sqrt())).all();
}

// The error of the velocity at which the quarters of the blocks show most signal, if that is clearly more
// than they show at any one offset for all satellites, as after a step of the oscillator.
std::optional<Vec2> search_m_s(const Grid& grid, std::span<const BlockSeries> tracks, const Sky& sky) {
  constexpr int kSide = 2 * kSearchSteps + 1;
  constexpr double kRadPerMS = 2 * kPi * gnss::kBitS / hal::kQuarters / gnss::kWavelengthM;
  using Axis = Eigen::Matrix<std::complex<float>, kSide, 1>;
  const auto unturns = [](double closing) {
    const auto step_rad = static_cast<float>(kRadPerMS * kSearchStepMS * closing);
    return Axis::NullaryExpr([=](Eigen::Index i) {
             return std::polar(1.0F, step_rad * static_cast<float>(kSearchSteps - i));
           })
        .eval();
  };
  Eigen::Matrix<float, kSide, kSide> sums = Eigen::Matrix<float, kSide, kSide>::Zero();
  std::complex<float> common;
  double variance = 0;
  for (const BlockSeries& track : tracks) {
    const auto seen = std::ranges::find(sky, track.id, &Satellite::id);
    // A track that is far off in frequency has no slice, so only a pilot needs one to show that it is aimed.
    const bool is_aimed = !gnss::signal_of(track.id).has_pilot() ||
                          std::ranges::find(grid.slices, track.id, &Slice::id) != grid.slices.end();
    if (seen == sky.end() || !is_aimed) continue;
    const QuarterTurn turn = quarter_turn({&track, 1});
    if (!(turn.variance > 0)) continue;
    // No one satellite may decide, however strong it is.
    const double scale = 1 / std::max(std::sqrt(turn.variance), std::abs(turn.sum) / kSearchSigmas);
    const std::complex<float> scaled(scale * turn.sum);
    common += scaled;
    // Eigen's product with a complex scalar loads it as a double, for which it need not be aligned.
    const Axis eastward =
        unturns(seen->direction.x()).unaryExpr([&](std::complex<float> unturn) { return scaled * unturn; });
    const Axis northward = unturns(seen->direction.y());
    sums += eastward.real() * northward.real().transpose() - eastward.imag() * northward.imag().transpose();
    ++variance;
  }
  Eigen::Index east = 0;
  Eigen::Index north = 0;
  const float lead = sums.maxCoeff(&east, &north) - std::abs(common);
  if (!(lead > kSearchSigmas * std::sqrt(variance))) return std::nullopt;
  return kSearchStepMS * Vec2(east - kSearchSteps, north - kSearchSteps);
}

}  // namespace

void OwnVelocity::observe(const Grid& grid, std::span<const BlockSeries> tracks, const Sky& sky) {
  const std::vector<Turn> turns = turns_of(grid, tracks, sky);
  Mat3 normal = Mat3::Identity() / square(kMostErrorMS);
  for (const Turn& turn : turns) normal += turn.weight * turn.gradient * turn.gradient.transpose();
  const Mat3 covariance = normal.inverse();
  Vec3 error_m_s = Vec3::Zero();
  for (int iteration = 0; iteration < kIterations; ++iteration) {
    Vec3 right = Vec3::Zero();
    for (const Turn& turn : turns) {
      const std::complex<double> rest = turn.without(error_m_s);
      right += turn.weight * turn.gradient * rest.imag() / std::max(std::abs(rest), turn.expected);
    }
    error_m_s += covariance * right;
  }
  measured_.reset();
  has_pilots_ = !grid.slices.empty() && gnss::signal_of(grid.slices.back().id).has_pilot();
  if (are_found(turns, error_m_s, covariance)) {
    measured_ = {grid.reference.velocity_m_s + error_m_s.head<2>(),
                 covariance.topLeftCorner<2, 2>().inverse()};
  } else if (const std::optional<Vec2> step_m_s = search_m_s(grid, tracks, sky)) {
    measured_ = {grid.reference.velocity_m_s + *step_m_s, Mat2::Identity() * 12 / square(kSearchStepMS)};
    // A step says nothing of an acceleration.
    last_m_s_.reset();
    acceleration_m_s2_.setZero();
  }
}

void OwnVelocity::join_riders(const Vec2& own_m_s, std::span<const Vec2> others_m_s) {
  constexpr std::size_t kLeastRiders = 3;
  if (measured_ && has_pilots_) return;
  const Vec2 near_m_s = measured_ ? measured_->velocity_m_s : own_m_s;
  std::vector<double> east_m_s;
  std::vector<double> north_m_s;
  for (const Vec2& m_s : others_m_s) {
    if (m_s.norm() <= kLeastVehicleMS || (m_s - near_m_s).norm() > kLeastVehicleMS) continue;
    east_m_s.push_back(m_s.x());
    north_m_s.push_back(m_s.y());
  }
  if (east_m_s.size() < kLeastRiders) return;
  const Measurement own = measured_.value_or(Measurement{own_m_s, Mat2::Zero()});
  const Mat2 information = own.information + Mat2::Identity() / square(kVehicleSurpriseMS);
  const Vec2 riders_m_s(median(east_m_s), median(north_m_s));
  measured_ = {riders_m_s + information.inverse() * own.information * (own.velocity_m_s - riders_m_s),
               information};
}

void OwnVelocity::restart(const Vec2& expected_m_s, const Vec2& expected_m_s2) {
  *this = {};
  if (expected_m_s.norm() > kLeastVehicleMS) last_m_s_ = expected_m_s - expected_m_s2;
  acceleration_m_s2_ = expected_m_s2;
}

Vec2 OwnVelocity::next_correction_m_s(const Vec2& believed_m_s, const Vec2& believed_m_s2) {
  const std::optional<Measurement> measured = std::exchange(measured_, std::nullopt);
  const std::optional<Vec2> last_m_s = std::exchange(last_m_s_, std::nullopt);
  const Vec2 acceleration_m_s2 = std::exchange(acceleration_m_s2_, Vec2::Zero());
  if (!measured) return Vec2::Zero();
  last_m_s_ = measured->velocity_m_s;
  acceleration_m_s2_ = acceleration_m_s2;
  if (last_m_s) {
    const Vec2 expected_m_s = *last_m_s + acceleration_m_s2;
    Vec2 surprise_m_s = measured->velocity_m_s - expected_m_s;
    if (expected_m_s.norm() > kLeastVehicleMS && surprise_m_s.norm() < 2 * kMostAccelerationMS2) {
      const Mat2& information = measured->information;
      surprise_m_s = (information + Mat2::Identity() / square(kVehicleSurpriseMS)).inverse() * information *
                     surprise_m_s;
    }
    last_m_s_ = expected_m_s + surprise_m_s;
    acceleration_m_s2_ += kAccelerationGain * surprise_m_s;
    acceleration_m_s2_ /= std::max(1.0, acceleration_m_s2_.norm() / kMostAccelerationMS2);
  }
  const auto exceeds = [&](const Vec2& m_s, double share) {
    return m_s.norm() > share * kLeastErrorMS &&
           m_s.dot(measured->information * m_s) > square(share * kLeastSigmas);
  };
  const Vec2 error_m_s = *last_m_s_ - believed_m_s;
  const Vec2 next_error_m_s = error_m_s + acceleration_m_s2_ - believed_m_s2;
  // A faint walker's carriers now and then read as fast as a vehicle, so one reading does not show one.
  const double otherwise_m_s = std::max(believed_m_s.norm(), last_m_s ? last_m_s->norm() : 0);
  const bool is_in_vehicle = std::min(last_m_s_->norm(), otherwise_m_s) > kLeastVehicleMS;
  const bool is_clear = is_in_vehicle ? exceeds(next_error_m_s, kShareInVehicle) : exceeds(error_m_s, 1);
  return is_clear ? next_error_m_s : Vec2::Zero();
}

}  // namespace canopy::device
