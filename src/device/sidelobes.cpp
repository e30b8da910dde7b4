#include "device/sidelobes.h"

namespace canopy::device {
namespace {

// 16 dB: the sidelobes' 24, less what shadowing and echoes can add.
constexpr float kDimmedRatio = 40;
// A search finds a strong signal long before this.
constexpr Epoch kMemoryEpochs = 60;
constexpr double kLeastShare = 0.85;

}  // namespace

Powers powers_of(const Sky& sky, std::span<const JointImage> images, const Solution& solution) {
  Powers powers{};
  for (const std::size_t s : solution.used) powers.at(sky[s].prn) = static_cast<float>(images[s].power);
  return powers;
}

float SidelobeGuard::peak(std::size_t prn, Epoch epoch) const {
  return epoch > peaks_[prn].epoch + kMemoryEpochs ? 0 : peaks_[prn].power;
}

bool SidelobeGuard::dimmed(Epoch epoch, const Powers& powers) const {
  std::size_t dim = 0;
  std::size_t bright = 0;
  for (std::size_t prn = 0; prn < powers.size(); ++prn) {
    if (powers[prn] > 0) ++(kDimmedRatio * powers[prn] < peak(prn, epoch) ? dim : bright);
  }
  return dim >= 2 && bright < kLeastSatellites;
}

bool SidelobeGuard::could_be_sidelobes(Epoch epoch, const Powers& powers) const {
  if (!dimmed(epoch, powers)) return false;
  std::size_t known = 0;
  for (std::size_t prn = 0; prn < powers.size(); ++prn) known += peak(prn, epoch) > 0 ? 1 : 0;
  const auto used = static_cast<double>(std::ranges::count_if(powers, [](float power) { return power > 0; }));
  return refusals_ < kSearchEpochs ||
         used < kLeastShare * static_cast<double>(std::min(known, kMaxSatellites));
}

void SidelobeGuard::accept(Epoch epoch, const Powers& powers) {
  if (!dimmed(epoch, powers)) refusals_ = 0;
  for (std::size_t prn = 0; prn < powers.size(); ++prn) {
    if (2 * powers[prn] > peak(prn, epoch)) peaks_[prn] = {powers[prn], epoch};
  }
}

}  // namespace canopy::device
