#include "positioning/monitor.h"

#include "base/statistics.h"
#include "positioning/sightings.h"

namespace canopy::device {
namespace {

// Noise passes this in one grid of 30,000.
constexpr double kSureSigmas = 4;

// Peaks that prove a lock all lie within their slices, which places the signal well enough to see a jump.
constexpr double kLockedM = 1.5 * gnss::kChipM;
// The level of what a second's error in the time does to a position.
constexpr double kTimeCouplingMS = 3000;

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

double unseen_ride_s(const Grid& grid, std::span<const BlockSeries> tracks) {
  std::vector<integrity::Prompts> satellites;
  satellites.reserve(tracks.size());
  std::vector<double> levels;
  levels.reserve(grid.slices.size());
  for (const Slice& slice : grid.slices) levels.push_back(slice.level);
  const double typical = median(levels);
  for (const BlockSeries& track : tracks) {
    // A slice that was left out may have been on a Doppler sidelobe, and counts as lost.
    const auto slice = std::ranges::find(grid.slices, track.id, &Slice::id);
    const bool is_lost = slice == grid.slices.end();
    integrity::Prompts& satellite = satellites.emplace_back();
    satellite.usual = is_lost ? typical : std::max(slice->level, slice->taps[hal::kPromptTap]);
    satellite.is_coherent = gnss::signal_of(track.id).has_pilot();
    for (const Block& block : track.blocks) {
      satellite.values.push_back(block.taps[hal::kPromptTap]);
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

void Monitor::update(const Observation& observation) {
  // By the oscillator, since the epoch's number can leap when the device finds the time.
  const double elapsed_s = middle_ ? std::max(-observation.reference.since_middle_s(*middle_), 1.0) : 1;
  middle_ = observation.reference.middle;
  epoch_ = observation.reference.epoch;
  own_.reset();
  own_unseen_s_ = 1;
  own_ranges_.clear();
  assisted_ = {gnss::to_ecef(observation.assistance.position), observation.assistance.position_limit_m};
  count_witnesses(observation);
  const Vec2 velocity_m_s = observation.neighbourhood.own_motion().velocity_m_s + observation.carried_m_s;
  own_signal_.advance(elapsed_s, velocity_m_s * elapsed_s, witnesses_);
  watch_for_repeater(observation);
  if (observation.own) observe(*observation.own);
}

void Monitor::count_witnesses(const Observation& observation) {
  const std::span<const NamedGrid* const> peers = observation.peers;
  const relative_nav::Neighbourhood& neighbourhood = observation.neighbourhood;
  for (const NamedGrid* peer : peers) {
    const Strength strength = strength_of(peer->grid);
    census_.measure(peer->id.device, strength.cn0_hz, strength.sigma_hz);
  }
  for (const DeviceId id : census_.neighbours()) {
    const std::optional<relative_nav::Relative> relative = neighbourhood.relative(id);
    const auto is_locked = [&](const NamedGrid* peer) {
      return peer->id.device == id && peer->grid.lock_state == LockState::kConfirmed;
    };
    if (relative && !relative->clock_known && std::ranges::none_of(peers, is_locked)) census_.lacks_clock(id);
  }
  witnesses_ = census_.count(observation.assistance.link_kbit_s, observation.list_is_late);
}

integrity::SignalPosition Monitor::place_of(const Solution& own, const Reference& reference) const {
  const integrity::SeparationInput question{
      own.position_m, own.time_limit_s, own.wrong_satellites, {}, own_harshness_.earlier(own.ranges)};
  const integrity::ProtectionLevels levels = integrity::separate(own.ranges, question).levels;
  return {.ecef = reference.moved(own.position_m).ecef,
          .level_m = levels.horizontal.metres,
          .speed_m_s = (reference.velocity_m_s + own.velocity_m_s).norm(),
          .vertical_m = levels.vertical.metres};
}

void Monitor::observe(const Own& seen) {
  const auto& [own, tracks, sky, time_limit_s, knows_time] = seen;
  own_unseen_s_ = unseen_ride_s(own.grid, tracks);
  const Contribution contribution = shift_grid(own.id, own.grid, {}, sky);
  const Contribution* const only = &contribution;
  const std::optional<Sum> sum = solve_sum({&only, 1}, sky, {std::nullopt, time_limit_s});
  if (!sum) return;
  if (knows_time) own_ranges_ = sum->solution.ranges;
  if (!proves_lock(*sum)) return;
  const Reference& reference = own.grid.reference;
  // A place that was found at a wrong time is wrong by the satellites' motion.
  if (untimed_) {
    const double late_s = untimed_->for_epoch(reference.epoch).since_middle_s(reference.middle);
    own_signal_.blur(kTimeCouplingMS * std::abs(late_s));
  }
  untimed_ = knows_time ? std::nullopt : std::optional(reference);
  integrity::SignalPosition place = place_of(sum->solution, reference);
  place.is_strong = is_strong(own);
  place.is_timed = knows_time;
  if (knows_time && place.level_m < kWidestBoundM) own_ = place;
  place.level_m = std::min(place.level_m, kLockedM + kTimeCouplingMS * time_limit_s);
  own_signal_.observe(place, witnesses_);
}

void Monitor::brief(Setting& setting, const Sums& sums) const {
  setting.wrong_peers = witnesses_.wrong_peers;
  // The bound may rest on a solution that is sharper than the remembered one, and must then show its jumps.
  integrity::OwnSignal own_signal = own_signal_;
  std::optional<integrity::SignalPosition> own = own_;
  if (sums.own && !(own && own->level_m < kLockedM)) {
    own = place_of(sums.own->solution, setting.reference);
    if (own->level_m < kWidestBoundM) own_signal.observe(*own, witnesses_);
  }
  setting.doubt = doubt(own_signal, own);
  setting.usual_power = power_.usual();
  setting.own_unseen_s = own_unseen_s_;
  if (sums.pool) setting.earlier = venue_noise_.earlier(sums.pool->solution.ranges);
  if (sums.own) setting.own_earlier = own_harshness_.earlier(sums.own->solution.ranges);
  const auto region_of = [&](const integrity::SignalPosition& place) {
    Reference there = setting.reference;
    there.ecef = place.ecef;
    return Region{setting.reference.offset_to(there), place.level_m, place.vertical_m};
  };
  // Peers who have jumped with the signal must first acquit it.
  if (own_signal.anchor())
    setting.lately.push_back({region_of(*own_signal.anchor()).centre_m, own_signal.anchor()->level_m});
  // Without witnesses the pool may rest on the own signal, and show a jump that the own grid is too vague
  // for.
  if (const auto track = own_signal.sharper_track(); track && witnesses_.is_crowd && !setting.doubt.is_open)
    setting.lately.push_back({region_of(*track).centre_m, track->level_m});
  if (own_) setting.own_place = region_of(*own_);
  for (const integrity::SignalPosition& place : recent_.places(setting.reference.epoch))
    setting.lately.push_back(region_of(place));
}

// Only a signal that is strong, and elsewhere than a known repeater's, is surely not that repeater's.
integrity::OwnDoubt Monitor::doubt(const integrity::OwnSignal& own_signal,
                                   const std::optional<integrity::SignalPosition>& own) const {
  if (repeater_.state() == integrity::Repeater::kSeen && may_be_repeated_)
    return {.is_open = true, .is_displaced = true};
  // While a repeater is possible, only the assistance limits how far off its antenna is.
  if (repeater_.state() == integrity::Repeater::kPossible)
    return {.is_open = true, .ranged_m = own ? assisted_m(own->ecef) : integrity::kUnbounded};
  integrity::OwnDoubt doubt = own_signal.doubt(witnesses_, assisted_);
  if (own && doubt.spare_witnesses < integrity::kUnbounded) doubt.ranged_m = ranged_m(own->ecef);
  return doubt;
}

double Monitor::assisted_m(const Vec3& own_ecef) const {
  return (own_ecef - assisted_.ecef).norm() + integrity::kEnvelope.assistance_m;
}

// A sound witness has its signal within a chip of where it looks, and this device is no further from it than
// their range. Those whose distance contradicts the own signal give no limit.
double Monitor::ranged_m(const Vec3& own_ecef) const {
  std::vector<double> limits_m;
  for (const auto& [ecef, distance_m] : ranged_) {
    const double apart_m = (ecef - own_ecef).norm();
    if (std::abs(apart_m - distance_m) < gnss::kChipM)
      limits_m.push_back(apart_m + distance_m + gnss::kChipM);
  }
  const std::size_t wrong =
      std::min(witnesses_.wrong_peers.most(), static_cast<std::size_t>(std::max(witnesses_.spare(), 0.0)));
  if (limits_m.size() > wrong) return ranked(limits_m, wrong);
  // Witnesses that cannot be ranged neither confirm nor contradict, and leave only the assistance's own
  // limit. A device that has just started waits for a better one.
  const bool is_waiting = (witnesses_.is_first_inquiry && witnesses_.undecided >= witnesses_.needed) ||
                          witnesses_.withholding >= witnesses_.needed;
  return is_waiting ? integrity::kUnbounded : assisted_m(own_ecef);
}

void Monitor::watch_for_repeater(const Observation& observation) {
  const relative_nav::Neighbourhood& neighbourhood = observation.neighbourhood;
  const Reference& origin = observation.reference;
  const Sky& sky = observation.sky;
  std::vector<const NamedGrid*> grids(observation.peers.begin(), observation.peers.end());
  if (observation.own) grids.push_back(&observation.own->grid);
  repeater_.set_link(observation.assistance.link_kbit_s);
  ranged_.clear();
  for (const NamedGrid* named : grids) {
    const std::optional<relative_nav::Relative> relative = neighbourhood.relative(named->id.device);
    if (!relative || !relative->layout_m || named->provisional || named->id.epoch != epoch_) continue;
    const Strength strength = strength_of(named->grid);
    if (strength.cn0_hz > kSureSigmas * strength.sigma_hz)
      ranged_.emplace_back(named->grid.reference.ecef, relative->layout_m->norm());
  }
  std::vector<integrity::Sighting> sightings = sightings_of(grids, origin, sky, false);
  repeater_.observe(sightings, ranged_places(self_, census_.neighbours(), neighbourhood));
  if (repeater_.state() == integrity::Repeater::kSeen) sightings = sightings_of(grids, origin, sky, true);
  // Those under a repeater that shows itself come on top of the fifth.
  may_be_repeated_ = repeater_.state() != integrity::Repeater::kExcluded;
  std::size_t suspects = 0;
  for (const integrity::Sighting& sighting : sightings) {
    const bool is_suspect = repeater_.may_be_under(sighting);
    if (sighting.device == self_) may_be_repeated_ = is_suspect;
    suspects += is_suspect && sighting.device != self_ ? 1 : 0;
  }
  integrity::WrongPeers& wrong = witnesses_.wrong_peers;
  wrong = wrong.plus(suspects, std::max(wrong.most(), witnesses_.neighbours));
}

void Monitor::claim(hal::Claims& claims) const {
  if (repeater_.state() == integrity::Repeater::kExcluded)
    claims.limit("no_repeater", hal::Quantity::kWrongBeyondFifth, 0);
  if (!witnesses_.can_object()) {
    const double under_ten = std::nextafter(static_cast<double>(integrity::kEnvelope.sound_neighbours), 0.0);
    claims.limit("witnesses", hal::Quantity::kWitnesses, under_ten);
  }
}

void Monitor::learn(const Findings& findings) {
  if (findings.by_peers) own_signal_.compare(*findings.by_peers, assisted_);
  if (!findings.powers.empty()) power_.learn(findings.powers);
  if (!findings.ranges.empty()) venue_noise_.learn(findings.ranges, findings.time_limit_s);
  if (!own_ranges_.empty()) own_harshness_.learn(own_ranges_, findings.time_limit_s);
}

}  // namespace canopy::device
