#include "device/monitor.h"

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
  own_powers_.clear();
}

void Monitor::observe(const NamedGrid& own, const Sky& sky, double time_limit_s) {
  const Contribution contribution = shift_grid(own.id, own.grid, {}, sky);
  const Contribution* const only = &contribution;
  const std::optional<Sum> sum = solve_sum({&only, 1}, sky, {std::nullopt, time_limit_s});
  if (!sum) return;
  own_powers_ = powers_of(sum->joint);
  const double level_m = bound_error(sum->solution).horizontal_m;
  if (!proves_lock(*sum) || !(level_m < kWidestBoundM)) return;
  const Reference& reference = own.grid.reference;
  own_ = {reference.moved(sum->solution.position_m).ecef, level_m,
          (reference.velocity_m_s + sum->solution.velocity_m_s).norm()};
  own_signal_.observe(*own_, witnesses_);
}

void Monitor::brief(Setting& setting) const {
  setting.wrong_peers = witnesses_.wrong_peers;
  setting.doubt = own_signal_.doubt(witnesses_);
  setting.usual_power = power_.usual();
  setting.own_usual_power = own_power_.usual();
  if (!own_) return;
  Reference place = setting.reference;
  place.ecef = own_->ecef;
  setting.own_place_m = setting.reference.offset_to(place);
  setting.own_level_m = own_->level_m;
}

bool Monitor::trusts_own_signal() const { return !own_signal_.doubt(witnesses_).is_open; }

void Monitor::learn(const std::optional<integrity::Place>& by_peers,
                    std::span<const integrity::Power> powers) {
  if (by_peers) own_signal_.compare(*by_peers, own_);
  if (!powers.empty()) power_.learn(powers);
  if (!own_powers_.empty()) own_power_.learn(own_powers_);
}

}  // namespace canopy::device
