#include "survey/course.h"

#include "survey/playback.h"

namespace canopy::survey {
namespace {

device::Reference stamped(const Site& site) {
  const gnss::GpsTime start = *site.samples.start;
  device::Reference reference{.epoch = start.seconds,
                              .clock_rate = site.frequency_ppm * 1e-6,
                              .ecef = gnss::to_ecef(*site.samples.position)};
  reference.middle = kFirstFrame * kNsPerMs + std::llround((reference.middle_time() - start) * kNsPerSecond);
  return reference;
}

}  // namespace

Second::Second(const Site& site, int number, const State& state, int whole_ms) {
  const device::Reference first = stamped(site);
  sky_ = device::sky_at(site.navigation, first, site.systems);
  reference_ = first.for_epoch(first.epoch + number).moved(state.head<3>());
  reference_.advance_clock(state[kClockM] / kLightSpeed + whole_ms * 1e-3);
  reference_.clock_rate -= (state[kCarrierHz] - state[kTunerHz]) / gnss::kCarrierHz;
  reference_.carrier_offset_hz = state[kTunerHz];
  reference_.clock_ramp = -state[kRampHzS] / gnss::kCarrierHz;
  const device::Viewpoint viewpoint(reference_);
  for (device::Satellite& satellite : sky_) {
    // One record serves throughout, since a change of records would step the range.
    const auto seen =
        viewpoint.see(*gnss::select_ephemeris(site.navigation, satellite.id, first.middle_time()),
                      site.navigation.ionosphere);
    is_up_.push_back(seen.has_value());
    satellite = seen.value_or(satellite);
    satellite.pseudorange_m += satellite.rate_m_s * (state[kLateS] - whole_ms * 1e-3);
  }
}

std::vector<hal::Replica> Second::blocks(std::size_t satellite, int piece) const {
  constexpr double kPieceS = 1.0 / kPieces;
  // Just under a block, so that the last one may begin in this piece and end in the next.
  constexpr double kOverS = gnss::kBitS - 1e-6;
  std::vector<hal::Replica> replicas;
  if (!is_up_[satellite]) return replicas;
  for (const device::BitBlock& block :
       device::bit_blocks(sky_[satellite], reference_, piece * kPieceS, (piece + 1) * kPieceS + kOverS))
    replicas.push_back(block.replica);
  return replicas;
}

}  // namespace canopy::survey
