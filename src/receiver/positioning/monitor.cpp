#include "positioning/monitor.h"

namespace canopy::device {
namespace {

// The mean C/N0 that a grid holds where its sender looked, and the deviation of that from noise.
struct Strength {
  double cn0_hz = 0;
  double sigma_hz = 0;
};

Strength strength_of(const Grid& grid) {
  // One satellite through a window must not make a witness.
  static const double most_hz = 4 * std::pow(10, integrity::kEnvelope.witness_cn0_dbhz / 10);
  double sum = 0;
  double weights = 0;
  for (const Slice& slice : grid.slices) {
    const double hz_per_power = 1 / (gnss::kBitS * gnss::signal_of(slice.id).tracked_share());
    const double weight = slice.looks / square(hz_per_power);
    sum += weight * std::min(slice.taps[hal::kPromptTap] * hz_per_power, most_hz);
    weights += weight;
  }
  return weights > 0 ? Strength{sum / weights, 1 / std::sqrt(weights)} : Strength{0, most_hz};
}

double unseen_ride_s(const Grid& grid, std::span<const Track> tracks) {
  std::vector<integrity::BlockPowers> satellites;
  satellites.reserve(grid.slices.size());
  for (const Slice& slice : grid.slices) {
    const auto track = std::ranges::find(tracks, slice.id, &Track::id);
    if (track == tracks.end()) continue;
    integrity::BlockPowers& satellite = satellites.emplace_back();
    satellite.usual = std::max(slice.level, slice.taps[hal::kPromptTap]);
    for (const Block& block : track->blocks) {
      satellite.powers.push_back(std::norm(block.taps[hal::kPromptTap]));
      satellite.fills.push_back(block.fill);
    }
  }
  return integrity::unseen_ride_s(satellites, gnss::kBitS);
}

}  // namespace

bool Monitor::is_witness(const Grid& grid) {
  const Strength strength = strength_of(grid);
  return strength.cn0_hz > 2 * strength.sigma_hz;
}

void Monitor::hear(const link::Received& received) {
  census_.hear(received.from, received.message.withholds_grid);
}

void Monitor::begin(Epoch epoch, std::span<const NamedGrid* const> peers, const Link& link,
                    const Vec2& velocity_m_s) {
  for (const NamedGrid* peer : peers) {
    const Strength strength = strength_of(peer->grid);
    census_.measure(peer->id.device, strength.cn0_hz, strength.sigma_hz);
  }
  witnesses_ = census_.count(link.kbit_s, link.list_is_late);
  own_signal_.advance(static_cast<double>(std::max<Epoch>(epoch - epoch_, 1)), velocity_m_s);
  epoch_ = epoch;
  own_.reset();
  own_unseen_s_ = 1;
  own_ranges_.clear();
}

void Monitor::observe(const NamedGrid& own, std::span<const Track> tracks, const Sky& sky,
                      double time_limit_s) {
  own_unseen_s_ = unseen_ride_s(own.grid, tracks);
  const Contribution contribution = shift_grid(own.id, own.grid, {}, sky);
  const Contribution* const only = &contribution;
  const std::optional<Sum> sum = solve_sum({&only, 1}, sky, {std::nullopt, time_limit_s});
  if (!sum) return;
  const Solution& solution = sum->solution;
  own_ranges_ = solution.ranges;
  const integrity::Question question{
      solution.position_m, time_limit_s, solution.wrong_satellites, {}, own_harshness_.earlier(own_ranges_)};
  const double level_m = integrity::separate(own_ranges_, question).levels.horizontal.metres;
  if (!proves_lock(*sum) || !(level_m < kWidestBoundM)) return;
  const Reference& reference = own.grid.reference;
  own_ = {reference.moved(sum->solution.position_m).ecef, level_m,
          (reference.velocity_m_s + sum->solution.velocity_m_s).norm()};
  own_signal_.observe(*own_, witnesses_);
}

void Monitor::brief(Setting& setting, const Sums& sums) const {
  setting.wrong_peers = witnesses_.wrong_peers;
  setting.doubt = own_signal_.doubt(witnesses_);
  setting.usual_power = power_.usual();
  setting.own_unseen_s = own_unseen_s_;
  if (sums.pool) setting.earlier = harshness_.earlier(sums.pool->solution.ranges);
  if (sums.own) setting.own_earlier = own_harshness_.earlier(sums.own->solution.ranges);
  if (!own_) return;
  Reference place = setting.reference;
  place.ecef = own_->ecef;
  setting.own_place_m = setting.reference.offset_to(place);
  setting.own_level_m = own_->level_m;
}

bool Monitor::trusts_own_signal() const { return !own_signal_.doubt(witnesses_).is_open; }

void Monitor::learn(const Findings& findings) {
  if (findings.by_peers) own_signal_.compare(*findings.by_peers, own_);
  if (!findings.powers.empty()) power_.learn(findings.powers);
  if (!findings.ranges.empty()) harshness_.learn(findings.ranges, findings.time_limit_s);
  if (!own_ranges_.empty()) own_harshness_.learn(own_ranges_, findings.time_limit_s);
}

}  // namespace canopy::device
