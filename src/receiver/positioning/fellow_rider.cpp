#include "positioning/fellow_rider.h"

#include "positioning/elementwise.h"

namespace canopy::device {
namespace {

// A faster ride leaves only the satellites across its way, and those fit the last of these too.
constexpr std::array kOtherSpeedsMS{7.0, 11.0, 18.0};
constexpr int kHeadings = 16;
// Echoes, fading and the step between two headings change a carrier by this share.
constexpr double kCarrierError = 0.35;

struct Carrier {
  Vec2 hz_per_m_s;
  std::complex<double> turn;  // times its expected size over its variance
  double information;
};

// The log-likelihood at the best power and the best shift of all carriers alike, since the levels sink with
// a lost signal and a tuner may be off.
double fit_at(std::span<const Carrier> carriers, const Vec2& velocity_m_s) {
  using Angles = Eigen::Array<double, Eigen::Dynamic, 1, 0, kMaxSatellites>;
  Angles angles(carriers.size());
  for (Eigen::Index i = 0; const Carrier& carrier : carriers)
    angles[i++] = 2 * kPi * kHalfBlockS * carrier.hz_per_m_s.dot(velocity_m_s);
  Angles sines = angles;
  Angles cosines = angles;
  take_sines(sines);
  take_cosines(cosines);
  std::complex<double> sum;
  double information = 1e-12;
  for (Eigen::Index i = 0; const Carrier& carrier : carriers) {
    const double kept = std::abs(angles[i]) > 1e-3 ? 2 * (1 - cosines[i]) / square(angles[i]) : 1;
    sum += kept * std::complex(cosines[i], -sines[i]) * carrier.turn;
    information += square(kept) * carrier.information;
    ++i;
  }
  return std::norm(sum) / information / 2;
}

std::vector<Carrier> carriers_of(const Contribution& own, const Sky& sky) {
  std::vector<Carrier> carriers;
  for (std::size_t s = 0; s < sky.size(); ++s) {
    const ShiftedSlice& slice = own.slices[s];
    if (!slice.usable) continue;
    const double size = slice.level / 2;
    const double weight = size / (slice.turn_variance + square(kCarrierError * size));
    carriers.push_back({sky[s].direction.head<2>() / gnss::kWavelengthM,
                        weight * std::complex<double>(slice.turn), weight * size});
  }
  return carriers;
}

}  // namespace

double fellow_rider_log_odds(const Contribution& own, const Sum& pool, const Sky& sky) {
  const std::vector<Carrier> carriers = carriers_of(own, sky);
  const Vec2& pools_m_s = pool.solution.velocity_m_s;
  double other = 0;
  for (int heading = 0; heading < kHeadings; ++heading) {
    const Vec2 way(std::cos(2 * kPi * heading / kHeadings), std::sin(2 * kPi * heading / kHeadings));
    for (const double speed_m_s : kOtherSpeedsMS)
      other = std::max(other, fit_at(carriers, pools_m_s + speed_m_s * way));
  }
  return fit_at(carriers, pools_m_s) - other;
}

// A few faint carriers always fit some far velocity, so only two are tried: the ground's, and that at which
// the own window looked.
std::optional<Vec2> likelier_velocity_m_s(const Contribution& own, const Sum& pool, const Sky& sky,
                                          const Vec2& aligned_m_s, bool has_parted) {
  // The log odds against each, before the carriers.
  constexpr double kGroundLoss = 2.5;
  constexpr double kWindowLoss = 4;
  // A train that starts gently has about this speed when the layout lets go of those who stay.
  constexpr double kLaggedMS = 12;
  // Carriers that have faded fit every velocity by chance, and pass this and a loss once in 3,000 windows.
  constexpr double kNoiseFit = 5.5;
  // A rider whose signal has faded parts in the same way, and its noise passes this once in 20 windows.
  constexpr double kLeastPartedFit = 3;
  const std::vector<Carrier> carriers = carriers_of(own, sky);
  // Under a part of the sky, the carriers cannot choose among velocities. The ground's is then the likeliest
  // of those that are not the pool's, for as long as the layout may lag a train's start.
  if (has_parted && (aligned_m_s + pool.solution.velocity_m_s).norm() < kLaggedMS &&
      fit_at(carriers, -aligned_m_s) > kLeastPartedFit)
    return Vec2::Zero();
  const double ground =
      fit_at(carriers, -aligned_m_s) - kGroundLoss - square(square(aligned_m_s.norm() / kLaggedMS));
  const double window = fit_at(carriers, -own.alignment.velocity_m_s) - kWindowLoss;
  const double pools = std::max(fit_at(carriers, pool.solution.velocity_m_s), kNoiseFit);
  if (!(std::max(ground, window) > pools)) return std::nullopt;
  return ground > window ? Vec2::Zero() : Vec2(aligned_m_s - own.alignment.velocity_m_s);
}

}  // namespace canopy::device
