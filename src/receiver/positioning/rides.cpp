#include "positioning/rides.h"

namespace canopy::device {
namespace {

// A block with fewer of its samples than this says nothing of a ride.
constexpr float kLeastFill = 0.75F;
constexpr double kCarrierSigmas = 3;

// The least power that a carrier would give a block if it were on the reference's frequency, as the quarters
// of the blocks show it over a band four times as wide. A long ride lets a level sink to the power of a
// Doppler sidelobe, which would then pass for the usual signal.
double carrier_power(const BlockSeries& track) {
  double excess = 0;
  double blocks = 0;
  for (const Block& block : track.blocks) {
    for (const std::complex<float>& quarter : block.quarters) excess += std::norm(quarter);
    excess -= block.fill;
    blocks += block.fill;
  }
  if (blocks < 1) return 0;
  return hal::kQuarters * (excess - kCarrierSigmas * std::sqrt(blocks / hal::kQuarters)) / blocks;
}

}  // namespace

integrity::OwnRide own_ride(const Grid& grid, std::span<const BlockSeries> tracks, const Sky& sky,
                            double offset_hz) {
  const auto step = std::polar(1.0F, static_cast<float>(-2 * kPi * offset_hz * gnss::kBitS));
  std::vector<integrity::Prompts> satellites;
  satellites.reserve(tracks.size());
  const bool has_pilots = !grid.slices.empty() && gnss::signal_of(grid.slices.back().id).has_pilot();
  for (const BlockSeries& track : tracks) {
    const bool is_pilot = gnss::signal_of(track.id).has_pilot();
    const auto seen = std::ranges::find(sky, track.id, &Satellite::id);
    if (seen == sky.end() || (is_pilot && !has_pilots)) continue;
    integrity::Prompts& satellite = satellites.emplace_back();
    satellite.direction = seen->direction.head<2>();
    satellite.is_coherent = is_pilot;
    // A track without a slice may have been left out as a Doppler sidelobe, and then speaks for a ride.
    if (const auto slice = std::ranges::find(grid.slices, track.id, &Slice::id); slice != grid.slices.end()) {
      satellite.floor = std::max(slice->taps.minCoeff(), 0.0F);
      satellite.usual = slice->level;
      satellite.highest = slice->taps[hal::kPromptTap] - satellite.floor;
    }
    satellite.usual = std::max(satellite.usual, carrier_power(track));
    satellite.highest = std::max(satellite.highest, satellite.usual);
    satellite.values.reserve(track.blocks.size());
    for (std::complex<float> unturn = 1; const Block& block : track.blocks) {
      unturn *= step;
      satellite.values.push_back(
          block.fill >= kLeastFill ? std::optional(unturn * block.taps[hal::kPromptTap]) : std::nullopt);
    }
  }
  integrity::OwnRide ride = integrity::own_ride(satellites, grid.from_s());
  ride.velocity_m_s = grid.reference.velocity_m_s;
  return ride;
}

// A grid that lost samples is taken to have lost its last ones, which dates a ride earliest.
double pool_ride_m(const Sum& pool, const Setting& setting) {
  double own_share = 0;
  std::vector<integrity::Span> spans;
  spans.reserve(pool.grids.size());
  for (std::size_t i = 0; i < pool.grids.size(); ++i) {
    const Contribution& grid = *pool.grids[i];
    if (grid.id.device == setting.self) own_share = pool.joint.shares[i];
    spans.push_back({pool.joint.shares[i], grid.from_s,
                     std::min(grid.from_s + grid.looks * gnss::kBitS, grid.to_s), grid.trend});
  }
  // The own grid's power cannot show more than the blocks that it is made of.
  return std::max(integrity::pool_ride_m(powers_of(pool.joint), setting.usual_power, spans),
                  own_share * setting.own_ride.reach_m);
}

// The own window dates any ride of this device, unless it never shows the signal: the ride may then be older.
// The pool's power shows a ride of all, and the ranges one of some. Only the ranges show one that the peers
// made, or that had ended before the signal.
double ride_reach_m(const integrity::OwnRide& own, double by_power_m, const Geometry& geometry) {
  const double by_peers_m = std::max(by_power_m, geometry.ride_m);
  return std::max(own.is_dated ? std::min(own.reach_m, by_peers_m) : by_peers_m, geometry.peers_ride_m);
}

double signal_to_fix_s(const Sum& sum) {
  double to_fix_s = kMiddleToFixS;
  for (std::size_t i = 0; i < sum.grids.size(); ++i)
    to_fix_s -= sum.joint.shares[i] * (sum.grids[i]->mean_s() - kMiddleS);
  return to_fix_s;
}

}  // namespace canopy::device
