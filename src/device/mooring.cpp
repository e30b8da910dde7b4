#include "device/mooring.h"

#include "device/statistics.h"

namespace canopy::device {
namespace {

// In a signal too weak for any one grid to show, the geometry gets this long to settle.
constexpr int kAdriftEpochs = 15;

// The cap keeps one or two strong satellites from standing for the rest.
double sigmas_at_peaks(const Contribution& contribution, const Joint& joint) {
  constexpr double kMostSigmas = 3;
  double sum = 0;
  double count = 0;
  for (std::size_t s = 0; s < joint.images.size(); ++s) {
    if (!joint.images[s].readable) continue;
    ++count;
    const ShiftedSlice& slice = contribution.slices[s];
    if (!slice.usable) continue;
    sum += std::min(kMostSigmas,
                    joint.images[s].shape->value_weights(joint.images[s].advance_m).dot(slice.taps) *
                        std::sqrt(static_cast<double>(slice.looks)));
  }
  return count > 0 ? sum / std::sqrt(count) : 0;
}

}  // namespace

Sighting sight(const Gated& gated, DeviceId self) {
  constexpr double kSeenSigmas = 4.5;
  constexpr double kClearSigmas = 6.5;
  Sighting sighting;
  std::vector<double> peers;
  for (const Contribution* contribution : gated.kept) {
    const double sigmas = sigmas_at_peaks(*contribution, gated.joint);
    if (contribution->id.device == self) {
      sighting.by_self = sigmas >= kSeenSigmas;
    } else {
      peers.push_back(sigmas);
    }
  }
  sighting.by_most_peers = median(peers) >= kClearSigmas;
  return sighting;
}

void Mooring::begin(double speed_m_s) {
  age_epochs_ = std::min(age_epochs_, kNewEpochs) + 1;
  if (speed_m_s > kFasterThanWalkingMS) adrift_epochs_ = kAdriftEpochs;
}

void Mooring::end(const Sighting& sighting) {
  if (is_adrift() && (sighting.by_self || !sighting.by_most_peers)) --adrift_epochs_;
  if (sighting.parting) adrift_epochs_ = kAdriftEpochs;
}

}  // namespace canopy::device
