#include "positioning/rides.h"

#include "relative_nav/layout/steadiness.h"

namespace canopy::device {
namespace {

// A block with fewer of its samples than this says nothing of a ride.
constexpr float kLeastFill = 0.75F;
constexpr double kCarrierSigmas = 3;

// The least power that a carrier would give a block if it were on the reference's frequency, as the quarters
// of the blocks show it over a band four times as wide. A long ride lets a level sink to the power of a
// Doppler sidelobe, which would then pass for the usual signal.
double carrier_power(std::span<const Block> track) {
  double excess = 0;
  double blocks = 0;
  for (const Block& block : track) {
    for (const std::complex<float>& quarter : block.quarters) excess += std::norm(quarter);
    excess -= block.fill;
    blocks += block.fill;
  }
  if (blocks < 1) return 0;
  return hal::kQuarters * (excess - kCarrierSigmas * std::sqrt(blocks / hal::kQuarters)) / blocks;
}

// The satellites that an older ride leaves in their cells show where the device was at the middle of their
// signal. If no speed is excluded, the reference's own velocity may point the other way.
double older_reach_m(double older_m_s, const Vec2& reference_m_s) {
  const bool is_open = older_m_s == integrity::kEnvelope.ride_m_s;
  return (older_m_s + (is_open ? reference_m_s.norm() : 0)) * kMiddleToFixS;
}

// The reach counts from the geometry's instant, and a window that begins later shows nothing of the time
// between.
double within_reach_m(const integrity::OwnRide& window) {
  return window.reach_m +
         integrity::most_change_m_s(window.velocity_m_s) * std::max(window.from_s - kMiddleS, 0.0);
}

// A ride began either in the window or before it. What an accelerometer feels may come on top of an older
// one.
double any_ride_m(double within_m, double older_m, double felt_m) {
  return std::min(std::max(within_m, older_m), older_m + felt_m);
}

double older_ride_m_s(const Sum& pool, const Sky& sky) {
  std::vector<Vec2> directions;
  directions.reserve(sky.size());
  for (const Satellite& satellite : sky) directions.emplace_back(satellite.direction.head<2>());
  return integrity::older_pool_ride_m_s(powers_of(pool.joint), directions);
}

// Timestamps carry the peers' clock rates over to this device. The window's rate is therefore right if the
// pool agrees with it, and the pool's own satellites exclude an older ride. The pool may have been solved
// about a reference that was taken from the peers after the window. No peer can confirm an offset of this
// device's tuner.
bool confirms_clock_rate(const Sum& pool, const Setting& setting, const integrity::OwnRide& window) {
  const double apart_rate =
      std::abs(window.clock_rate - setting.reference.clock_rate) + std::abs(pool.solution.clock_rate);
  const double apart_hz = apart_rate * gnss::kCarrierHz + std::abs(window.carrier_offset_hz);
  return are_tied(pool.grids) && apart_hz < integrity::kHiddenHz &&
         older_ride_m_s(pool, setting.sky) <= integrity::kDatingSpeedMS;
}

// The heaviest suspects whose clocks are their own. Where ranging gives a clock, a distant repeater's delay
// takes that grid's peaks out of the sum.
void mark_repeated(const Sum& pool, DeviceId self, const integrity::Suspects& suspects,
                   std::span<integrity::Span> spans) {
  if (are_tied(pool.grids)) return;
  std::vector<integrity::Span*> untied;
  for (std::size_t i = 0; i < spans.size(); ++i) {
    if (pool.grids[i]->id.device == self) spans[i].may_be_repeated = suspects.self;
    if (!pool.grids[i]->alignment.clock_known) untied.push_back(&spans[i]);
  }
  std::ranges::sort(untied, std::greater(), &integrity::Span::share);
  for (std::size_t i = 0; i < std::min(suspects.peers, untied.size()); ++i) untied[i]->may_be_repeated = true;
}

}  // namespace

integrity::OwnRide own_ride(const Grid& grid, std::span<const BlockSeries> tracks, std::size_t parts,
                            const Sky& sky, double offset_hz) {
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
    const std::span<const Block> blocks = track.first_parts(parts);
    const auto sign_of = [&](const Block& block) { return is_pilot ? 1 : track.bits.at(block.bit); };
    // A track without a slice may have been left out as a Doppler sidelobe, and then speaks for a ride.
    if (const auto slice = std::ranges::find(grid.slices, track.id, &Slice::id); slice != grid.slices.end()) {
      // Wiping the bits off spreads a jammer's line, and wrong bits hide power, but the blocks hold both.
      const Taps taps = is_pilot ? slice->taps : mean_power(blocks);
      satellite.floor = std::max(taps.minCoeff(), 0.0F);
      satellite.usual = slice->level;
      satellite.is_coherent |= slice->gain > 1 && std::ranges::all_of(blocks, sign_of);
      satellite.highest = taps[hal::kPromptTap] - satellite.floor;
    }
    satellite.usual = std::max(satellite.usual, carrier_power(blocks));
    satellite.highest = std::max(satellite.highest, satellite.usual);
    satellite.values.reserve(blocks.size());
    for (std::complex<float> unturn = 1; const Block& block : blocks) {
      unturn *= step;
      const auto sign = static_cast<float>(satellite.is_coherent ? sign_of(block) : 1);
      satellite.values.push_back(block.fill >= kLeastFill
                                     ? std::optional(sign * unturn * block.taps[hal::kPromptTap])
                                     : std::nullopt);
    }
  }
  integrity::OwnRide ride = integrity::own_ride(satellites, grid.from_s(), grid.reference.velocity_m_s);
  ride.clock_rate = grid.reference.clock_rate;
  ride.carrier_offset_hz = grid.reference.carrier_offset_hz;
  return ride;
}

OwnReach own_reach(const integrity::OwnRide& window, const Setting& setting, const std::optional<Sum>& pool) {
  const integrity::OlderRide& older = window.older;
  const bool is_tuned =
      older.if_tuned_m_s < older.speed_m_s && pool && confirms_clock_rate(*pool, setting, window);
  const double older_m_s = is_tuned ? older.if_tuned_m_s : older.speed_m_s;
  // The window limits the way from its reference's, and the layout or the peers may have given another.
  const double apart_m = (setting.travel_m.head<2>() - window.velocity_m_s * kMiddleToFixS).norm();
  const double felt_m = window.felt.reach_m(setting.velocity_m_s);
  const double within_m = within_reach_m(window);
  return {any_ride_m(within_m, older_reach_m(older_m_s, window.velocity_m_s), felt_m) + apart_m,
          older_m_s <= integrity::kDatingSpeedMS,
          within_m + apart_m,
          window.from_s,
          apart_m,
          felt_m,
          window.felt.jolt_m};
}

std::optional<std::uint8_t> stated_reach_m(const integrity::OwnRide& window) {
  const double reach_m =
      std::ceil(std::max(within_reach_m(window), older_reach_m(window.older.speed_m_s, window.velocity_m_s)));
  if (window.older.speed_m_s > integrity::kDatingSpeedMS || !(reach_m <= UINT8_MAX)) return std::nullopt;
  return static_cast<std::uint8_t>(reach_m);
}

// The window limits the way from its reference's, and this device may have the host at another velocity for
// all of the second.
std::optional<double> hosts_reach_m(const Grid& grid, const Alignment& alignment) {
  if (!grid.ride_reach_m || grid.lock_state != LockState::kConfirmed) return std::nullopt;
  return *grid.ride_reach_m + alignment.velocity_m_s.norm() * (kMiddleS + kMiddleToFixS);
}

// A grid that lost samples is taken to have lost its last ones, which dates a ride earliest.
double pool_ride_m(const Sum& pool, const Setting& setting, const integrity::Suspects& suspects) {
  double own_share = 0;
  std::vector<integrity::Span> spans;
  spans.reserve(pool.grids.size());
  for (std::size_t i = 0; i < pool.grids.size(); ++i) {
    const Contribution& grid = *pool.grids[i];
    if (grid.id.device == setting.self) own_share = pool.joint.shares[i];
    spans.push_back({pool.joint.shares[i], grid.from_s,
                     std::min(grid.from_s + grid.looks * gnss::kBitS, grid.to_s), grid.trend});
  }
  mark_repeated(pool, setting.self, suspects, spans);
  const double reach_m = any_ride_m(integrity::pool_ride_m(powers_of(pool.joint), setting.usual_power, spans,
                                                           setting.velocity_m_s, kMiddleS),
                                    older_reach_m(older_ride_m_s(pool, setting.sky), setting.velocity_m_s),
                                    setting.own_ride.felt_m);
  // The own grid's power cannot show more than the blocks that it is made of.
  return std::max(reach_m, own_share * setting.own_ride.reach_m);
}

// The own window dates any ride of this device, unless it never shows the signal: the ride may then be older.
// The pool's power shows a ride of all, and the ranges one of some. Only the ranges show one that the peers
// made, or that had ended before the signal. A window that finds its signal at another velocity than the
// fix takes shows a ride that goes on, and that adds to whatever the ride had done before the signal.
double ride_reach_m(const OwnReach& own, double by_power_m, const Geometry& geometry) {
  const double by_peers_m = std::max(by_power_m, geometry.ride_m);
  if (!own.is_dated) return std::max(by_peers_m, geometry.peers_ride_m);
  return std::max(std::min(own.reach_m, by_peers_m), geometry.peers_ride_m + own.apart_m);
}

double suspects_ride_m(const Sum& pool, const Setting& setting, std::size_t rung, const Geometry& geometry) {
  const integrity::OwnDoubt& doubt = setting.doubt;
  const integrity::Suspects suspects{
      std::max(setting.wrong_peers.rungs[rung].count, doubt.is_open ? doubt.wrong_peers : 0), doubt.is_open};
  OwnReach own = setting.own_ride;
  own.reach_m = std::max(own.reach_m, geometry.repeated_ride_m);
  return ride_reach_m(own, pool_ride_m(pool, setting, suspects), geometry);
}

std::optional<Geometry> if_calm(Geometry geometry) {
  static_assert(integrity::kGentleRide.hidden_prior * relative_nav::kCalmPairsRisk <=
                integrity::kGentleRide.hidden_risk);
  if (!(geometry.calm_ride_m < geometry.ride_m || geometry.calm_peers_ride_m < geometry.peers_ride_m))
    return std::nullopt;
  geometry.ride_m = std::min(geometry.ride_m, geometry.calm_ride_m);
  geometry.peers_ride_m = std::min(geometry.peers_ride_m, geometry.calm_peers_ride_m);
  return geometry;
}

double signal_to_fix_s(const Sum& sum) {
  double to_fix_s = kMiddleToFixS;
  for (std::size_t i = 0; i < sum.grids.size(); ++i)
    to_fix_s -= sum.joint.shares[i] * (sum.grids[i]->mean_s() - kMiddleS);
  return to_fix_s;
}

}  // namespace canopy::device
