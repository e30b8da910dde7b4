#include "acquisition/doppler_fit.h"

#include <Eigen/LU>

#include "acquisition/doppler_search.h"

namespace canopy::device {
namespace {

// A block that straddles a change of bit peaks 37 Hz to one side.
constexpr double kAgreeHz = 50;
// Three fix the unknowns, and the rest vouch for them.
constexpr std::size_t kLeastAgreeing = 5;

struct Peak {
  Vec3 gradient;  // of the oscillator's guess, by the velocity east and north and by the oscillator
  double oscillator_hz;
  double power;
};

struct Consensus {
  Mat3 normal = Mat3::Zero();
  Vec3 right = Vec3::Zero();
  std::size_t count = 0;
  double power = 0;

  void add(const Peak& peak) {
    normal += peak.gradient * peak.gradient.transpose();
    right += peak.gradient * peak.oscillator_hz;
    ++count;
    power += peak.power;
  }
  Vec3 state() const { return normal.inverse() * right; }
};

// Tries the state that each three peaks give, and keeps the peaks that agree with the best.
Consensus largest_consensus(std::span<const Peak> peaks) {
  Consensus best;
  for (std::size_t a = 0; a < peaks.size(); ++a) {
    for (std::size_t b = 0; b < a; ++b) {
      for (std::size_t c = 0; c < b; ++c) {
        Consensus three;
        for (const std::size_t i : {a, b, c}) three.add(peaks[i]);
        const Vec3 state = three.state();
        Consensus all;
        for (const Peak& peak : peaks) {
          if (std::abs(peak.oscillator_hz - peak.gradient.dot(state)) <= kAgreeHz) all.add(peak);
        }
        if (all.power > best.power) best = all;
      }
    }
  }
  return best;
}

}  // namespace

void DopplerPeaks::add(std::span<const hal::LagProfile> profiles, int oscillator_hz) {
  highest_.resize(profiles.size());
  oscillator_hz_.resize(profiles.size());
  for (std::size_t s = 0; s < profiles.size(); ++s)
    keep_highest(profiles[s], static_cast<float>(oscillator_hz), highest_[s], oscillator_hz_[s]);
}

std::optional<DopplerPeaks::Motion> DopplerPeaks::fit(const Sky& sky, const CollectiveDetector& detector,
                                                      const Detection& detection, double blocks) const {
  std::vector<Peak> peaks;
  for (std::size_t s = 0; s < sky.size(); ++s) {
    const auto [early, late] = detector.lags_of(s, detection);
    const int lag = highest_[s][early] > highest_[s][late] ? early : late;
    const Vec2 hz_per_m_s = -sky[s].direction.head<2>() / gnss::kWavelengthM;
    peaks.push_back({{hz_per_m_s.x(), hz_per_m_s.y(), 1}, oscillator_hz_[s][lag], highest_[s][lag]});
  }
  const Consensus consensus = largest_consensus(peaks);
  if (consensus.count < kLeastAgreeing) return std::nullopt;
  const Vec3 state = consensus.state();
  if (!(state.head<2>().norm() <= kMostVelocityStepMS)) return std::nullopt;
  return Motion{state.head<2>(), state.z(), consensus.power / (blocks * static_cast<double>(sky.size()))};
}

}  // namespace canopy::device
