#include "integrity/repeater.h"

#include <algorithm>
#include <array>
#include <utility>

#include "gnss/signal.h"
#include "integrity/threats.h"

namespace canopy::integrity {
namespace {

// The envelope's witnesses have been in reach for this long, so one who is silent for longer is none.
constexpr int kWitnessEpochs = 4;
// Fading moves a typical satellite's power by less than this from one grid to the next.
constexpr double kRiseRatio = 2.5;
// Log odds. The hypothesis opens on less evidence than it takes to close it, or to name a repeater.
constexpr double kDecisiveOdds = 6;
constexpr double kTellingOdds = 3;
// Fewer can be misplaced by one wrong range.
constexpr std::size_t kLeastApart = 3;

// Those whose signals agree with the centre's, and up to `unplaced` of those whose signals may.
std::vector<StrongDevice> group_about(const StrongDevice& centre, std::span<const StrongDevice> receivers,
                                      std::size_t unplaced) {
  std::vector<StrongDevice> group;
  for (const StrongDevice& receiver : receivers) {
    if (receiver.signal ? !(centre.signal && agree(*receiver.signal, *centre.signal)) : unplaced == 0)
      continue;
    unplaced -= receiver.signal ? 0 : 1;
    group.push_back(receiver);
  }
  return group;
}

// An earlier exclusion says nothing of a group in which most strong signals now agree, if the ranges cannot
// test it.
bool is_untested(std::span<const StrongDevice> group, std::size_t strong) {
  std::size_t placed = 0;
  std::size_t ranged = 0;
  for (const StrongDevice& receiver : group) {
    placed += receiver.signal ? 1 : 0;
    ranged += receiver.signal && is_firm(receiver.ranged) ? 1 : 0;
  }
  return 2 * placed > strong && 2 * ranged < placed;
}

// Echoes and side peaks can scatter one antenna's places by more than their fits admit. So signals that
// merely differ exclude nothing where ranges are at hand. They must follow those: all of them, or else those
// within half a chip of one, which leaves out peers who are far wrong.
bool follow_their_ranges(std::span<const StrongDevice> receivers, std::size_t needed) {
  std::vector<StrongDevice> known;
  std::ranges::copy_if(receivers, std::back_inserter(known), [](const StrongDevice& receiver) {
    return receiver.signal && receiver.ranged.layout_m;
  });
  if (!may_stand_apart(known, std::max(needed - 1, kLeastApart)) || log_odds_of_sound(known) >= kDecisiveOdds)
    return true;
  return std::ranges::any_of(known, [&](const StrongDevice& centre) {
    std::vector<StrongDevice> near;
    std::ranges::copy_if(known, std::back_inserter(near), [&](const StrongDevice& receiver) {
      return (receiver.signal->ecef - centre.signal->ecef).norm() < gnss::kChipM / 2;
    });
    return log_odds_of_sound(near) >= kDecisiveOdds;
  });
}

// Those who expose a repeater may lose its signal or fall silent for a while, and the count then misses them.
// So the count excludes nothing while the others' signals tell of one antenna.
bool tell_of_one_antenna(std::span<const StrongDevice> receivers) {
  std::vector<StrongDevice> known;
  std::ranges::copy_if(receivers, std::back_inserter(known), [](const StrongDevice& receiver) {
    return receiver.signal && is_firm(receiver.ranged);
  });
  return may_stand_apart(known, 2) && log_odds_of_sound(known) < -kTellingOdds;
}

}  // namespace

// Half of the envelope's power, for shadowing and fading.
bool RepeaterWatch::is_strong(double cn0_hz) {
  static const double least_hz = std::pow(10, kEnvelope.repeater_cn0_dbhz / 10) / 2;
  return cn0_hz >= least_hz;
}

// A repeater that begins raises the power, or moves the signal so far that it is lost and comes back, or
// moves it off the middle of the slices. A smaller move leaves the places to be compared.
bool RepeaterWatch::shows_change(std::span<const Sighting> sightings) const {
  const bool had_strong_peer = std::ranges::any_of(
      records_, [&](const auto& entry) { return entry.first != self_ && is_strong(entry.second.cn0_hz); });
  int balance = 0;
  for (const Sighting& sighting : sightings) {
    if (!is_strong(sighting.cn0_hz)) continue;
    const auto found = records_.find(sighting.device);
    const bool is_new = found == records_.end();
    if (!is_new && epoch_ - sighting.age <= found->second.epoch) continue;
    const bool has_risen = is_new || sighting.cn0_hz > kRiseRatio * found->second.cn0_hz;
    if (has_risen && sighting.device == self_) return true;
    if (is_new && had_strong_peer) continue;
    balance += has_risen || (found->second.place && !sighting.place) ? 1 : -1;
  }
  return balance > 1;
}

// The window of a change may hold each device's earlier signal beside the antenna's. Its places then lie
// between the two, and follow the ranges in part. Places that stay where they were have taken no such share.
bool RepeaterWatch::may_be_mixed(std::span<const Sighting> sightings) const {
  if (std::ranges::none_of(records_, [](const auto& entry) { return entry.second.was_strong; })) return false;
  std::size_t strong = 0;
  std::size_t unmoved = 0;
  for (const Sighting& sighting : sightings) {
    if (sighting.age > 0 || !is_strong(sighting.cn0_hz)) continue;
    ++strong;
    const auto found = records_.find(sighting.device);
    if (found == records_.end() || !found->second.place || !sighting.place) continue;
    unmoved += agree(*found->second.place, *sighting.place) ? 1 : 0;
  }
  return unmoved < kLeastApart || strong - unmoved > fifth_of(strong);
}

void RepeaterWatch::record(const Sighting& sighting) {
  const int epoch = epoch_ - sighting.age;
  const auto [entry, is_new] = records_.try_emplace(sighting.device);
  Record& record = entry->second;
  if (!is_new && epoch <= record.epoch) return;
  record.epoch = epoch;
  record.cn0_hz = sighting.cn0_hz;
  if (epoch < changed_epoch_) return;
  if (is_strong(sighting.cn0_hz)) {
    record.faint_grids = 0;
    record.was_strong = true;
    if (!sighting.place) return;
    record.place = sighting.place;
    record.placed_epoch = epoch;
  } else {
    // One who has lost a strong signal finds it again, or follows a peer to it, within the inquiry.
    const bool is_surely_faint = sighting.is_confirmed && !record.was_strong;
    record.faint_grids = is_surely_faint ? kEnvelope.later_inquiry_s : record.faint_grids + 1;
    record.was_strong = record.was_strong && record.faint_grids < kEnvelope.later_inquiry_s;
  }
}

// Those who are strong, and those who have yet to show since the last change that they are not.
std::vector<StrongDevice> RepeaterWatch::candidates(std::span<const RangedPlace> devices) const {
  const bool is_recent = epoch_ - changed_epoch_ < kWitnessEpochs;
  std::vector<StrongDevice> receivers;
  for (const RangedPlace& device : devices) {
    const auto found = records_.find(device.device);
    const Record record = found == records_.end() ? Record{} : found->second;
    if (is_strong(record.cn0_hz) || record.was_strong ||
        (is_recent && record.faint_grids < kEnvelope.later_inquiry_s))
      receivers.push_back({device, record.place});
  }
  return receivers;
}

void RepeaterWatch::observe(std::span<const Sighting> sightings, std::span<const RangedPlace> devices) {
  ++epoch_;
  const bool has_changed = shows_change(sightings);
  const bool is_mixed = has_changed && may_be_mixed(sightings);
  if (has_changed) changed_epoch_ = epoch_;
  if (has_changed && state_ == Repeater::kExcluded) state_ = Repeater::kPossible;
  for (auto& [device, record] : records_) {
    if (has_changed) record.faint_grids = 0;
    if (has_changed || epoch_ - record.placed_epoch >= kWitnessEpochs) record.place.reset();
  }
  for (const Sighting& sighting : sightings) record(sighting);
  std::erase_if(records_, [&](const auto& entry) { return epoch_ - entry.second.epoch > kWitnessEpochs; });

  const std::vector<StrongDevice> receivers = candidates(devices);
  if (state_ == Repeater::kSeen) review(receivers);
  search(receivers, devices.size(), is_mixed);
  compare_pairs(devices);
}

// A starved link carries too few grids at a time to make a group. One neighbour who is apart and whose signal
// was last seen at this device's own place then keeps the hypothesis open.
void RepeaterWatch::compare_pairs(std::span<const RangedPlace> devices) {
  const auto own = records_.find(self_);
  std::map<DeviceId, double> kept_m;
  bool is_shared = false;
  for (const RangedPlace& device : devices) {
    if (device.device == self_ || own == records_.end() || !own->second.was_strong) continue;
    const auto last = agreeing_m_.find(device.device);
    std::optional<double> gap_m = last == agreeing_m_.end() ? std::nullopt : std::optional(last->second);
    if (const auto peer = records_.find(device.device); peer != records_.end()) {
      const std::optional<SignalPlace>& here = own->second.place;
      const std::optional<SignalPlace>& there = peer->second.place;
      if (here && there) gap_m = (here->ecef - there->ecef).norm();
      if (!peer->second.was_strong || (here && there && !agree(*here, *there))) gap_m.reset();
    }
    if (!gap_m) continue;
    kept_m[device.device] = *gap_m;
    const std::array<StrongDevice, 2> pair{{{{self_, Vec2::Zero()}, std::nullopt}, {device, std::nullopt}}};
    is_shared =
        is_shared || (may_stand_apart(pair, 2) && (!device.layout_m || 2 * *gap_m < device.layout_m->norm()));
  }
  agreeing_m_ = std::move(kept_m);
  const std::size_t heard = records_.size();
  is_shared_unheard_ = is_shared && devices.size() > kEnvelope.repeater_devices && heard > 1 &&
                       heard <= 2 * kLeastApart && 4 * heard < 3 * devices.size();
}

// A repeater that was seen is there until its devices' signals follow their ranges, or no two of them
// are still strong and surely apart.
void RepeaterWatch::review(std::span<const StrongDevice> receivers) {
  std::vector<StrongDevice> group;
  std::ranges::copy_if(receivers, std::back_inserter(group), [&](const StrongDevice& receiver) {
    return is_firm(receiver.ranged) && std::ranges::count(under_, receiver.ranged.device) > 0;
  });
  if (may_stand_apart(group, 2) && log_odds_of_sound(group) < kDecisiveOdds) return;
  under_.clear();
  state_ = Repeater::kPossible;
}

void RepeaterWatch::search(std::span<const StrongDevice> receivers, std::size_t devices, bool is_mixed) {
  // A link that carries a sample of the neighbours carries a sample of those who expose the repeater.
  const std::size_t needed = std::clamp(
      (kEnvelope.repeater_devices * records_.size() + devices - 1) / std::max<std::size_t>(devices, 1),
      kLeastApart, kEnvelope.repeater_devices);
  const bool is_held =
      state_ == Repeater::kPossible && receivers.size() >= needed && tell_of_one_antenna(receivers);
  if (!may_stand_apart(receivers, needed)) {
    if (state_ == Repeater::kPossible && !is_held) state_ = Repeater::kExcluded;
    return;
  }
  // While the unplaced are few, the hypothesis of wrong peers covers them.
  auto unplaced = static_cast<std::size_t>(
      std::ranges::count_if(receivers, [](const StrongDevice& receiver) { return !receiver.signal; }));
  if (unplaced <= fifth_of(devices)) unplaced = std::min<std::size_t>(unplaced, 1);

  bool is_open =
      state_ == Repeater::kPossible && (is_held || is_mixed || !follow_their_ranges(receivers, needed));
  bool has_unplaced_centre = false;
  for (const StrongDevice& centre : receivers) {
    if (!centre.signal && std::exchange(has_unplaced_centre, true)) continue;
    std::vector<StrongDevice> group = group_about(centre, receivers, unplaced);
    // In a crowd some always agree by chance. A fifth of the strong ones have the rest as witnesses.
    if (group.size() < needed || group.size() <= fifth_of(receivers.size())) continue;
    const double odds = log_odds_of_sound(group);
    const bool was_excluded = state_ == Repeater::kExcluded && !is_untested(group, receivers.size());
    const double open_below = was_excluded ? -kTellingOdds : kDecisiveOdds;
    if (odds >= (is_open ? -kDecisiveOdds : open_below) || !may_stand_apart(group, needed)) continue;
    is_open = true;
    std::erase_if(group,
                  [](const StrongDevice& receiver) { return !receiver.signal || !is_firm(receiver.ranged); });
    // The odds are of horizontal places, and a tower's horizontal layout is mostly noise.
    for (StrongDevice& receiver : group) receiver.ranged.up_m = 0;
    if (log_odds_of_sound(group) > -kDecisiveOdds ||
        !may_stand_apart(group, std::max(needed - 1, kLeastApart)))
      continue;
    under_.clear();
    for (const StrongDevice& receiver : group) under_.push_back(receiver.ranged.device);
    state_ = Repeater::kSeen;
    return;
  }
  if (state_ != Repeater::kSeen) state_ = is_open ? Repeater::kPossible : Repeater::kExcluded;
}

Repeater RepeaterWatch::state() const {
  if (state_ == Repeater::kSeen) return state_;
  const bool is_open = state_ == Repeater::kPossible || is_shared_unheard_;
  return is_open && link_kbit_s_ >= kEnvelope.witness_kbit_s ? Repeater::kPossible : Repeater::kExcluded;
}

bool RepeaterWatch::may_be_under(const Sighting& sighting) const {
  if (state() != Repeater::kSeen) return state() == Repeater::kPossible;
  if (!sighting.place) return true;
  bool is_compared = false;
  for (const DeviceId device : under_) {
    const auto other = records_.find(device);
    if (other == records_.end() || !other->second.place) continue;
    // Two who agree with a third can be twice as far apart.
    SignalPlace halfway = *sighting.place;
    halfway.ecef = (halfway.ecef + other->second.place->ecef) / 2;
    if (agree(halfway, *other->second.place)) return true;
    is_compared = true;
  }
  return !is_compared;
}

}  // namespace canopy::integrity
