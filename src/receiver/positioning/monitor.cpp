#include "positioning/monitor.h"

#include <numbers>

#include "base/statistics.h"
#include "fusion/sky_position.h"
#include "positioning/sightings.h"

namespace canopy::device {
namespace {

// The level of what a second's error in the time does to a position.
constexpr double kTimeCouplingMS = 3000;
// Assistance is renewed about once a second, so it is at most this old at the instant of a fix.
constexpr double kAssistanceAgeS = 2;

// In single epochs, a sound signal near a repeater agrees with its antenna, or cannot be compared with it.
constexpr int kRepeatedInARow = 3;
// Lost grids can hide a repeater that has been shown, so the row outlasts this many epochs that show nothing.
constexpr int kShownForEpochs = integrity::kEnvelope.witness_s;
// Anchors that agree with a fix to within this end the doubt that they had raised.
constexpr double kClearingLevelM = 100;
// A former crowd's credit that is wider than this leaves no room for a good fix's bound of 75 m.
constexpr double kRenewAboveM = 65;
// A pool still gives a narrow level if its wrong peers outnumber the sound ones by less than this.
constexpr std::size_t kRenewalSlack = 4;

// The mean C/N0 that a grid holds where its sender looked, and the deviation of that from noise.
struct Strength {
  double cn0_hz = 0;
  double sigma_hz = 0;
  double gain_s = 0;  // what each hertz of signal adds to the variance, as a share, by coherent integration

  double sigma_with_signal_hz() const { return sigma_hz * std::sqrt(1 + gain_s * std::max(cn0_hz, 0.0)); }
};

Strength strength_of(const Grid& grid) {
  // One satellite through a window must not make a witness.
  static const double most_hz = 4 * std::pow(10, integrity::kEnvelope.witness_cn0_dbhz / 10);
  double sum = 0;
  double weights = 0;
  double gains_s = 0;
  for (const Slice& slice : grid.slices) {
    const double power_per_hz = gnss::kBitS * gnss::signal_of(slice.id).tracked_share();
    const double weight = slice.looks * square(power_per_hz);
    sum += slice.looks * power_per_hz * std::min<double>(slice.taps[hal::kPromptTap], most_hz * power_per_hz);
    weights += weight;
    gains_s += weight * 2 * (slice.gain - 1) * power_per_hz;
  }
  return weights > 0 ? Strength{sum / weights, 1 / std::sqrt(weights), gains_s / weights}
                     : Strength{0, most_hz};
}

// The share of a horizontal level that remains at the risk of the threat of a ride.
double share_beside_ride() {
  const integrity::ThreatRow& ride = integrity::row_of(integrity::Threat::kRide);
  return std::sqrt(std::log(ride.risk / ride.prior) / std::log(integrity::kLastingRisk));
}

Region region_about(const Reference& reference, const integrity::Place& place) {
  Reference there = reference;
  there.ecef = place.ecef;
  return {reference.offset_to(there), place.level_m, place.vertical_m};
}

// From the device that is farthest from this one, to the one that is farthest from that.
double span_of(std::span<const integrity::Observed> devices) {
  const auto farthest_from = [&](const Vec2& from_m) {
    Vec2 farthest_m = from_m;
    for (const integrity::Observed& device : devices) {
      const Vec2 place_m = device.ranged.layout_m.value_or(Vec2::Zero());
      if ((place_m - from_m).squaredNorm() > (farthest_m - from_m).squaredNorm()) farthest_m = place_m;
    }
    return farthest_m;
  };
  const Vec2 end_m = farthest_from(Vec2::Zero());
  return (farthest_from(end_m) - end_m).norm();
}

}  // namespace

bool Monitor::is_witness(const Grid& grid) {
  const Strength strength = strength_of(grid);
  return strength.cn0_hz > 2 * strength.sigma_hz;
}

void Monitor::assist(const hal::Assistance& assistance) {
  assistance_ = assistance;
  census_.note_link(assistance.link_kbit_s);
}

void Monitor::hear(const link::Received& received) { census_.hear(received); }

void Monitor::update(const Observation& observation) {
  epoch_ = observation.reference.epoch;
  own_.reset();
  own_ranges_.clear();
  count_witnesses(observation);

  // By the oscillator, since the epoch's number can leap when the device finds the time.
  const auto seconds = [](LocalNs at) { return static_cast<double>(at) / kNsPerSecond; };
  integrity::OwnSignal::Input input{
      .now_s = seconds(observation.reference.middle),
      .gps_s = assistance_.time - gnss::GpsTime{} +
               (seconds(observation.reference.middle) - seconds(assistance_.at)),
      .assisted = {gnss::to_ecef(assistance_.position), assistance_.position_limit_m},
      .assisted_at_s = seconds(assistance_.at),
      .sensed_m_s = observation.neighbourhood.own_motion().velocity_m_s,
      .carried_m_s = observation.carried_m_s,
      .witnesses = witnesses_,
      .list_is_late = observation.sample.list_is_late};
  // A step of the oscillator can make any interval.
  if (last_s_) age_s_ += std::max(std::round(input.now_s - *last_s_), 1.0);
  last_s_ = input.now_s;
  input.is_finding_out = age_s_ < integrity::kEnvelope.first_inquiry_s;
  if (observation.own && shows_most(observation.own->grid.grid))
    input.window_m_s = observation.own->grid.grid.reference.velocity_m_s;
  input.assistance_follows = assistance_.position_follows;
  input.list_may_lag = !list_is_exact_ || witnesses_.is_discovered;
  if (observation.own && observation.own->knows_time) input.signal_s = static_cast<double>(epoch_);
  if (observation.own) input.sighting = sight(*observation.own);
  sighted_m_s_.reset();
  if (own_ && input.sighting && input.sighting->shows_most) sighted_m_s_ = input.sighting->velocity_m_s;
  own_signal_.update(input);
  test_for_repeater(observation);
  test_for_split(observation);
  const auto set_aside = static_cast<std::size_t>(std::ranges::count_if(
      observation.peers, [&](const NamedGrid* peer) { return sets_aside(peer->id.device); }));
  const std::size_t wrong = std::max(wrong_peers().most(), hypothesis(own_).wrong_peers) + set_aside;
  in_reach_ = place_in_reach(observation.peers, observation.reference, assistance_.link_range_m, wrong);
}

void Monitor::count_witnesses(const Observation& observation) {
  for (const NamedGrid* peer : observation.peers) {
    const Strength strength = strength_of(peer->grid);
    const bool knows_time = !peer->provisional && peer->grid.time.status != TimeStatus::kDoubted;
    census_.measure(peer->id.device, strength.cn0_hz, strength.sigma_with_signal_hz(), knows_time);
  }
  witnesses_ = census_.count(assistance_.link_kbit_s, observation.sample,
                             observation.own && observation.own->knows_time);
}

integrity::Place Monitor::place_of(const Solution& own, const Reference& reference) const {
  const integrity::SeparationInput question{own.position_m,
                                            own.time_limit_s,
                                            own.wrong_satellites,
                                            {},
                                            storm_.added_to(own_harshness_.earlier(own.ranges), own.storm)};
  const integrity::ProtectionLevels levels = integrity::separate(own.ranges, question).levels;
  return {reference.moved(own.position_m).ecef, levels.horizontal.metres, levels.vertical.metres};
}

std::optional<integrity::OwnSighting> Monitor::sight(const Own& seen) {
  const auto& [own, sky, time_limit_s, knows_time] = seen;
  const Contribution contribution = shift_grid(own.id, own.grid, {}, sky);
  const Contribution* const only = &contribution;
  const std::optional<Sum> sum = solve_sum({&only, 1}, sky, {std::nullopt, time_limit_s});
  if (!sum) return std::nullopt;
  if (knows_time) own_ranges_ = sum->solution.ranges;
  if (!proves_lock(*sum)) return std::nullopt;
  const Reference& reference = own.grid.reference;
  // A place that was found at a wrong time is wrong by the satellites' motion.
  double blur_m = 0;
  if (untimed_) {
    const double late_s = untimed_->for_epoch(reference.epoch).since_middle_s(reference.middle);
    blur_m = kTimeCouplingMS * std::abs(late_s);
  }
  untimed_ = knows_time ? std::nullopt : std::optional(reference);
  integrity::Place place = place_of(sum->solution, reference);
  if (knows_time && place.level_m < kWidestBoundM) own_ = place;
  place.level_m = std::min(place.level_m, kLockedM + kTimeCouplingMS * time_limit_s);
  last_lock_ = place;
  last_lock_s_ = age_s_;
  return integrity::OwnSighting{place,
                                reference.velocity_m_s + sum->solution.velocity_m_s,
                                is_strong(own),
                                blur_m,
                                shows_most(own.grid),
                                sum->solution.ignored_m_s,
                                integrity::horizontal_level_m({.plane_m2 = sum->solution.velocity_m2_s2})};
}

void Monitor::follow_unlogged(const Own& own) {
  if (const std::optional<integrity::OwnSighting> sighting = sight(own)) {
    own_signal_.observe(*sighting);
  } else if (shows_most(own.grid.grid)) {
    own_signal_.glimpse(own.grid.grid.reference.velocity_m_s);
  }
}

void Monitor::brief(Setting& setting, const Sums& sums, bool trusts_no_peer) const {
  setting.wrong_peers = trusts_no_peer ? witnesses_.wrong_peers : wrong_peers();
  if (sums.pool && !trusts_no_peer) rest_on_former_crowd(setting, sums.pool->solution);
  setting.usual_power = power_.usual();
  const double storm = sums.storm();
  if (sums.pool) setting.earlier = storm_.added_to(venue_noise_.earlier(sums.pool->solution.ranges), storm);
  if (sums.own)
    setting.own_earlier = storm_.added_to(own_harshness_.earlier(sums.own->solution.ranges), storm);

  // The bound may rest on a solution that is sharper than the sighting, and must then show its jumps.
  std::optional<integrity::Place> own = own_;
  if (sums.own && !(own && own->level_m < kLockedM)) own = place_of(sums.own->solution, setting.reference);
  const auto region_of = [&](const integrity::Place& place) {
    return region_about(setting.reference, place);
  };
  integrity::OwnSignal::Hypothesis moved = hypothesis_for_bound(own);
  if (trusts_no_peer) moved.wrong_peers = std::max(moved.wrong_peers, witnesses_.neighbours);
  // The fix goes on from the signal's instant at its own velocity, which a repeater's signal does not share
  // with the device.
  double slip_m_s = 0;
  for (const std::optional<Sum>* sum : {&sums.own, &sums.pool}) {
    if (*sum)
      slip_m_s = std::max(slip_m_s,
                          (setting.velocity_m_s + (*sum)->solution.velocity_m_s - moved.device_m_s).norm());
  }
  if (moved.device) {
    // A ride that has just begun is not yet in the assistance. It is rare, so fewer deviations stand beside
    // it.
    for (double* level_m : {&moved.device->level_m, &moved.device->vertical_m})
      *level_m = std::max(*level_m, share_beside_ride() * *level_m + setting.own_ride.reach_m);
    moved.device->level_m += slip_m_s * kMiddleToFixS;
  }
  setting.doubt = {moved.is_open, moved.is_displaced, moved.wrong_peers};
  for (const Fallback& fallback : fallbacks(moved, own))
    setting.doubt.regions.push_back(region_of(fallback.place));
  for (const integrity::Place& place : moved.left) setting.lately.push_back(region_of(place));
  std::optional<Vec3> pool_ecef;
  if (sums.pool) pool_ecef = setting.reference.moved(sums.pool->solution.position_m).ecef;
  if (const auto left = own_signal_.before_shared_jump(own, pool_ecef))
    setting.lately.push_back(region_of(*left));
  setting.earlier_m_s = recent_.velocities_m_s();
  if (sighted_m_s_ && !moved.is_displaced) setting.sighted_m_s = *sighted_m_s_;
  if (own_) setting.own_place = region_of(*own_);
  for (const integrity::Place& place : recent_.places(setting.reference.epoch))
    setting.lately.push_back(region_of(place));
}

void Monitor::note_suspend() {
  vouched_ = {};
  if (pool_check_.has_begun()) pool_check_.contradict();
}

integrity::VouchedPool::Sighting Monitor::sighting_of(const Setting& setting, const Solution& pool) const {
  return {age_s_, setting.reference.moved(pool.position_m).ecef, setting.velocity_m_s + pool.velocity_m_s,
          std::sqrt(pool.expected_m2.topLeftCorner<2, 2>().trace())};
}

// Some peers can turn wrong without moving the pool, so a quarter of them still count. A small group gets no
// such credit, since none of its members can check another.
void Monitor::rest_on_former_crowd(Setting& setting, const Solution& pool) const {
  const auto heard = static_cast<std::size_t>(std::lround(witnesses_.heard()));
  // The credit was earned beside the former crowd's whole fifth, whatever made those wrong. Peers near an
  // antenna count on top where they would be more, or where the sound ones might no longer be a majority.
  const std::size_t with_near = integrity::fifth_of(heard) + repeater_.near_antenna;
  const bool is_within_credit = with_near <= witnesses_.listed_fifth && 2 * with_near < heard;
  const std::size_t wrong = std::max(heard / 4, is_within_credit ? 0 : with_near);
  const bool has_crowd_gone = witnesses_.has_room && 3 * witnesses_.listed_fifth > heard;
  if (!has_crowd_gone || heard < integrity::kEnvelope.sound_neighbours || repeater_.is_shown ||
      setting.wrong_peers.most() <= wrong)
    return;
  const auto levels = vouched_.levels(sighting_of(setting, pool), witnesses_.listed_fifth);
  if (!levels) return;
  // A fix that uses the credit cannot renew it, so the level of one poor epoch would last for a whole stop.
  // Peers who can bound the pool beside the former crowd's whole fifth therefore do without a wide credit.
  const bool can_renew = 2 * setting.wrong_peers.most() < heard + kRenewalSlack;
  if (levels->level_m > kRenewAboveM && can_renew) return;
  setting.wrong_peers = integrity::WrongPeers::exactly(wrong);
  setting.vouched = {pool.position_m, levels->level_m, levels->vertical_m};
}

void Monitor::follow_pool(const Findings& findings) {
  const integrity::VouchedPool::Sighting& pool = *findings.pool;
  vouched_.follow(pool);
  // A faint signal has no place of its own, and only the check shows where it lies.
  if (pool_check_.times_elsewhere() >= integrity::VouchedPool::kApartInARow) vouched_.take_back();
  if (!findings.by_peers) return;
  const integrity::Place& place = *findings.by_peers;
  integrity::VouchedPool::Levels levels{integrity::horizontal_m(pool.ecef, place.ecef) + place.level_m,
                                        integrity::vertical_m(pool.ecef, place.ecef) + place.vertical_m};
  if (own_) vouched_.compare(pool, levels, *own_, !findings.is_vouched);
  if (findings.is_vouched || !std::isfinite(pool_check_.reach_m())) return;
  // A list can grow while its crowd leaves. Witnesses who outnumber the wrong by far would show a few more.
  std::size_t wrong = witnesses_.allowed_fifth;
  if (witnesses_.known > 2.5 * static_cast<double>(witnesses_.wrong_peers.likely())) wrong += wrong / 4;
  // The own signal may lie so far from the pool now, and the pool as far from it later.
  levels.level_m = std::max(levels.level_m, std::numbers::sqrt2 * pool_check_.reach_m());
  vouched_.vouch(pool, wrong, levels);
}

PoolCheck Monitor::pool_check_after(const PoolCheck::Sighting& sighting) const {
  constexpr double kPoolSigmas = 5;
  PoolCheck check = pool_check_;
  check.add(sighting);
  // The device may have left that lock for the peers, and so not see it again.
  if (last_lock_ && integrity::horizontal_m(last_lock_->ecef, sighting.solved.ecef) >
                        last_lock_->level_m + integrity::kEnvelope.ride_m_s * (age_s_ - last_lock_s_) +
                            kPoolSigmas * sighting.sigma_m)
    check.contradict();
  return check;
}

void Monitor::doubt_pool(Setting& setting, const Solution& pool, const PoolCheck& check) const {
  const Region sure = region_about(setting.reference, own_.value_or(assisted_place()));
  setting.without_peers = {sure};
  // One neighbour that goes unheard can double a small group's fifth, and the check is not at the fix's risk.
  setting.doubts_all_peers = witnesses_.neighbours < integrity::kEnvelope.sound_neighbours;
  if (setting.doubts_all_peers) return;
  if (const double reach_m = check.reach_m(); std::isfinite(reach_m))
    setting.without_peers.push_back({pool.position_m, reach_m, check.vertical_m()});
  setting.doubts_all_peers = !check.is_settled();
  if (!setting.vouched) return;
  for (Region& region : setting.without_peers) {
    region.level_m = std::max(region.level_m, setting.vouched->level_m);
    region.vertical_m = std::max(region.vertical_m, setting.vouched->vertical_m);
  }
}

// The pool then only gives the place, and the levels of a sound signal.
void Monitor::rest_on_assistance(Setting& setting, std::size_t peers) const {
  setting.wrong_peers = {};
  setting.doubt.is_open = true;
  setting.doubt.wrong_peers = peers;
  setting.doubt.regions = {region_about(setting.reference, assisted_place())};
}

integrity::Place Monitor::assisted_place() const {
  const double limit_m = assistance_.position_limit_m + integrity::kEnvelope.assistance_m +
                         integrity::kEnvelope.ride_m_s * kAssistanceAgeS;
  return {gnss::to_ecef(assistance_.position), limit_m, limit_m};
}

integrity::OwnSignal::Hypothesis Monitor::hypothesis(const std::optional<integrity::Place>& own) const {
  integrity::OwnSignal::Hypothesis moved = own_signal_.hypothesis(own);
  moved.is_open = moved.is_open || may_be_repeated();
  // The track holds the device only if a jump is all that can have moved its signal.
  if (may_be_repeated()) moved.before_jump.reset();
  // Those who placed the device earlier may have been under the repeater before its five came.
  if (repeater_.trusts_no_peer() || unshown_epochs_ > 0 || split_.is_split()) {
    moved.wrong_peers = std::max(moved.wrong_peers, witnesses_.neighbours);
    moved.device.reset();
  }
  moved.is_displaced = moved.is_displaced || repeated_epochs_ > 0;
  // The peers did not show what the anchors have shown, so they may have been moved too.
  if (age_s_ - moved_by_anchors_s_ < integrity::kEnvelope.first_inquiry_s) {
    moved = {.is_open = true,
             .is_displaced = true,
             .is_refused = moved.is_refused,
             .wrong_peers = std::max(moved.wrong_peers, witnesses_.neighbours),
             .left = moved.left};
  }
  moved.is_refused = moved.is_refused || repeated_epochs_ == kRepeatedInARow;
  return moved;
}

// A device without a link has no other signal to steer by, so a crowd that it cannot hear changes only its
// bound.
integrity::OwnSignal::Hypothesis Monitor::hypothesis_for_bound(
    const std::optional<integrity::Place>& own) const {
  integrity::OwnSignal::Hypothesis moved = hypothesis(own);
  moved.is_open = moved.is_open || may_have_jumped_unheard(own);
  return moved;
}

std::vector<Monitor::Fallback> Monitor::fallbacks(const integrity::OwnSignal::Hypothesis& moved,
                                                  const std::optional<integrity::Place>& own) const {
  std::vector<Fallback> places;
  // Without an own place the fix is the peers', and needs no other region unless more of them are in doubt.
  if (!moved.is_open || (!own && moved.wrong_peers == 0)) return places;
  // A signal that is known to be elsewhere gives no fix by itself, whatever its bound.
  const auto is_near = [&](const integrity::Place& place) {
    return own && integrity::horizontal_m(place.ecef, own->ecef) < gnss::kChipM;
  };
  if (moved.device && (!moved.is_refused || is_near(*moved.device)))
    places.push_back({"witnessed_place", *moved.device});
  if (moved.is_refused) return places;
  if (moved.before_jump) places.push_back({"signal_track", *moved.before_jump});
  if (in_reach_) places.push_back({"link_reach", *in_reach_});
  // A device waits for a better limit than the assistance's if it has just started, or the witnesses' logs
  // fail. A small group that beacons list can give none.
  const bool may_be_placed = witnesses_.is_discovered
                                 ? witnesses_.neighbours >= integrity::kEnvelope.sound_neighbours
                                 : witnesses_.is_crowd;
  const bool is_waiting =
      (may_be_placed && witnesses_.is_first_inquiry && witnesses_.undecided >= witnesses_.needed) ||
      witnesses_.withholding >= witnesses_.needed;
  if (!is_waiting || may_be_repeated()) places.push_back({"assistance", assisted_place()});
  return places;
}

void Monitor::test_for_repeater(const Observation& observation) {
  std::vector<const NamedGrid*> grids(observation.peers.begin(), observation.peers.end());
  if (observation.own) grids.push_back(&observation.own->grid);
  // On a link that is too thin for witnesses, the envelope covers no wide repeater.
  const bool is_wide = witnesses_.is_link_wide;
  const std::vector<DeviceId> exposing = is_wide ? witnesses_.present : std::vector<DeviceId>();
  std::vector<integrity::Observed> devices =
      ranged_devices(self_, census_.neighbours(), exposing, observation.neighbourhood);
  span_m_ = span_of(devices);
  add_signals(devices, grids, observation.reference, observation.sky, observation.places);
  repeater_ = integrity::test_for_repeater(devices, is_wide ? witnesses_.unlisted : 0, witnesses_.silence);

  follow_shown_repeater();
  if (repeater_.is_shown) own_signal_.forget_peers();
  strong_peers_.clear();
  for (const integrity::Observed& peer : std::span(devices).subspan(1)) {
    if (peer.is_strong && !peer.is_late) strong_peers_.push_back(peer.ranged.device);
  }
}

void Monitor::test_for_split(const Observation& observation) {
  if (own_ && witnesses_.is_discovered) {
    const Vec2 own_m = region_about(observation.reference, *own_).centre_m.head<2>();
    std::vector<const NamedGrid*> timely;
    std::ranges::copy_if(observation.peers, std::back_inserter(timely), [&](const NamedGrid* peer) {
      return !peer->provisional && peer->id.epoch == epoch_;
    });
    for (const auto& [peer, region] :
         regions_by_peers(self_, timely, observation.reference, observation.neighbourhood)) {
      const double beyond_m = (region.centre_m.head<2>() - own_m).norm() - region.level_m;
      split_.note(peer, beyond_m > own_->level_m, age_s_);
    }
  }
  split_.count(age_s_, witnesses_.neighbours);
  if (split_.is_split()) own_signal_.forget_peers();
}

// Whether the test for a repeater is a large part of why the peers give no narrow bound.
bool Monitor::repeater_costs_peers() const {
  return repeater_.is_possible() &&
         (repeater_.trusts_no_peer() || !witnesses_.is_crowd ||
          repeater_.near_antenna + repeater_.strays > witnesses_.wrong_peers.most() / 2);
}

// This memory only ever widens a bound or refuses a fix.
void Monitor::follow_shown_repeater() {
  const bool shows_nothing = !repeater_.is_shown && !repeater_.follows_layout();
  if (repeated_epochs_ > 0 && shows_nothing && ++unshown_epochs_ <= kShownForEpochs) return;
  unshown_epochs_ = 0;
  repeated_epochs_ = repeater_.is_own_shown ? std::min(repeated_epochs_ + 1, kRepeatedInARow) : 0;
}

// A repeater that is merely possible leaves the pool its count, so that the pool may still say where to look.
// The hypothesis of the own signal then allows for all peers.
integrity::WrongPeers Monitor::wrong_peers() const {
  const bool is_pool_false = repeater_.is_shown && repeater_.trusts_no_peer();
  const integrity::WrongPeers& wrong = witnesses_.wrong_peers;
  return wrong.plus(is_pool_false ? witnesses_.neighbours : repeater_.near_antenna,
                    std::max(wrong.most(), witnesses_.neighbours));
}

void Monitor::claim(hal::Claims& claims, bool counts_peers) const {
  using hal::Premise;
  for (const auto& [kind, place] : fallbacks(hypothesis_for_bound(own_), own_)) {
    const Premise premise{.own_signal = Premise::OwnSignal::kMoved};
    claims.region(kind, place.ecef, place.level_m, place.vertical_m, premise).places = {{.at_s = kMiddleS}};
  }
  census_.claim(claims);
  // A device under a repeater that has not found the antenna's signal shows nothing, and misleads nobody.
  if (counts_peers && !repeater_.is_possible() && !strong_peers_.empty()) {
    const std::size_t most =
        std::max(witnesses_.wrong_peers.most(), integrity::fifth_of(witnesses_.neighbours));
    claims.limit("no_repeater", hal::Quantity::kWrongPeers, static_cast<double>(most), premise_of_count())
        .peers = strong_peers_;
  }
  if (!witnesses_.can_object()) {
    const double under_ten = std::nextafter(static_cast<double>(integrity::kEnvelope.sound_neighbours), 0.0);
    claims.limit("witnesses", hal::Quantity::kWitnesses, under_ten);
  }
}

void Monitor::note(const hal::Fix& fix, const AnchorFinding& anchors) {
  recent_.add(epoch_, fix, anchors.plain_bound_m);
  if (anchors.state == AnchorState::kSignalMoved) moved_by_anchors_s_ = age_s_;
  if (anchors.state == AnchorState::kAgree && anchors.level_m < kClearingLevelM)
    moved_by_anchors_s_ = -integrity::kUnbounded;
  const integrity::OwnSignal::Hypothesis moved = own_signal_.hypothesis(own_);
  const bool is_clear = own_signal_.latch() == integrity::OwnSignal::Latch::kClear;
  bound_cause_ =
      cause_of_bound(fix, {.is_repeater_shown = repeater_.is_shown || repeated_epochs_ > 0,
                           .is_displaced = moved.is_displaced,
                           .is_finding_out = is_clear && age_s_ < integrity::kEnvelope.first_inquiry_s,
                           .is_repeater_possible = repeater_costs_peers(),
                           .hears_crowd = witnesses_.is_crowd && witnesses_.heard() >= witnesses_.needed,
                           .is_open_without_repeater = moved.is_open || may_have_jumped_unheard(own_),
                           .is_storm_shown = storm_.is_shown(),
                           .is_pool_unchecked = is_pool_unchecked()});
}

void Monitor::learn(const Findings& findings) {
  if (findings.is_loose) recent_.forget_velocity();
  if (findings.pool_ecef) own_signal_.follow_pool(*findings.pool_ecef);
  if (findings.by_peers) own_signal_.compare(*findings.by_peers);
  if (findings.pool_check) pool_check_ = *findings.pool_check;
  if (findings.pool) {
    follow_pool(findings);
  } else if (own_ && sighted_m_s_) {
    // The own signal keeps the pool's track while the links are out, and the pool must come back on it.
    vouched_.follow({age_s_, own_->ecef, *sighted_m_s_, own_->level_m});
  }
  if (!findings.powers.empty()) power_.learn(findings.powers);
  if (!findings.ranges.empty()) venue_noise_.learn(findings.ranges, findings.time_limit_s);
  if (!own_ranges_.empty()) own_harshness_.learn(own_ranges_, findings.time_limit_s);
  storm_.learn(findings.ranges.empty() ? own_ranges_ : findings.ranges, findings.time_limit_s,
               findings.storm);
}

}  // namespace canopy::device
