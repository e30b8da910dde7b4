#include "integrity/repeater.h"

#include <algorithm>
#include <set>

#include "gnss/signal.h"
#include "integrity/layout_fit.h"
#include "integrity/threats.h"

namespace canopy::integrity {
namespace {

// Log odds. The hypothesis opens on less evidence than it takes to close it, or to name a repeater.
constexpr double kDecisiveOdds = 6;
constexpr double kTellingOdds = 3;
// One antenna's echoes reach the decisive odds in about one epoch of a hundred, and a repeater may last for
// any time. So a hypothesis that has been open closes at once only at the odds that the threat table's risk
// asks of five devices. Lesser odds must hold for this many epochs in a row.
const double kProvingOdds = least_log_odds(kEnvelope.repeater_devices, kEnvelope.repeater_devices, kRareRisk);
constexpr int kRefutationsInARow = 3;
// Fewer can be misplaced by one wrong range.
constexpr std::size_t kLeastApart = 3;

using Group = std::vector<StrongDevice>;

// What the signals of a group say of one antenna, from the least to the most.
enum class Evidence : std::uint8_t {
  kRefuted,    // too few can stand apart, or the signals follow the ranges
  kUndecided,  // it keeps an open hypothesis open
  kLeaning,    // it opens a closed one
  kShown,
};

Group those_of(std::span<const StrongDevice> devices, const auto& is_wanted) {
  Group group;
  std::ranges::copy_if(devices, std::back_inserter(group), is_wanted);
  return group;
}

bool is_placed(const StrongDevice& device) { return device.signal.has_value(); }
bool is_testable(const StrongDevice& device) { return device.signal && is_firm(device.ranged); }

bool contains(std::span<const StrongDevice> group, DeviceId id) {
  return std::ranges::any_of(group, [&](const StrongDevice& device) { return device.ranged.device == id; });
}

// The candidates of one epoch, and what it takes for some of them to expose a repeater.
struct Candidates {
  Group all;
  Group unplaced;  // those of them who count as agreeing with anybody
  std::size_t needed = 0;
  bool are_many_unplaced = false;  // more than may be wrong, and the silent could complete their count
  double refuting_odds = kDecisiveOdds;
};

// `agreeing` are the candidates whose signals agree with one place.
Evidence weigh(const Group& agreeing, const Candidates& strong) {
  Group group = agreeing;
  group.insert(group.end(), strong.unplaced.begin(), strong.unplaced.end());
  // In a crowd some always agree by chance. A fifth of the strong ones have the rest as witnesses.
  if (group.size() < std::min(strong.needed, kLeastApart) || group.size() <= fifth_of(strong.all.size()))
    return Evidence::kRefuted;
  const double odds = log_odds_of_sound(agreeing);
  if (odds >= strong.refuting_odds) return Evidence::kRefuted;
  Group testable = those_of(agreeing, is_testable);
  const double firm_odds = log_odds_of_sound(testable);
  if (!may_stand_apart(group, strong.needed)) {
    // A layout can be too small, so the count refutes nothing while the signals speak for one antenna.
    if (firm_odds >= -kTellingOdds || !may_stand_apart(testable, 2)) return Evidence::kRefuted;
    // If the repeater has only just begun, those who are placed by earlier grids may complete the count.
    const Group with_earlier = those_of(strong.all, [&](const StrongDevice& device) {
      return device.age > 0 || contains(group, device.ranged.device);
    });
    return firm_odds < -kDecisiveOdds && may_stand_apart(with_earlier, strong.needed) ? Evidence::kLeaning
                                                                                      : Evidence::kUndecided;
  }
  // The odds are of horizontal places, and a tower's horizontal layout is mostly noise.
  for (StrongDevice& device : testable) device.ranged.up_m = 0;
  if (firm_odds < -kDecisiveOdds && may_stand_apart(testable, std::max(strong.needed - 1, kLeastApart)))
    return Evidence::kShown;
  // An earlier exclusion says nothing of a group that the ranges cannot test. Silent devices only lose their
  // ranges.
  const Group heard =
      those_of(agreeing, [](const StrongDevice& device) { return device.age < kEnvelope.witness_s; });
  const bool is_untested = 2 * agreeing.size() > strong.all.size() && 2 * heard.size() > agreeing.size() &&
                           2 * testable.size() < heard.size();
  const bool is_telling =
      odds < -kTellingOdds &&
      agreeing.size() > fifth_of(static_cast<std::size_t>(std::ranges::count_if(strong.all, is_placed)));
  return is_telling || is_untested ? Evidence::kLeaning : Evidence::kUndecided;
}

// Echoes and side peaks can scatter one antenna's places by more than their fits admit. So signals that
// merely differ exclude nothing where ranges are at hand, or where most have no place. They must follow
// those: all of them, or else those within half a chip of one, which leaves out peers who are far wrong.
bool may_be_scattered(const Candidates& strong) {
  const Group testable = those_of(strong.all, is_testable);
  const bool are_few_placed = 2 * those_of(strong.all, is_placed).size() < strong.all.size();
  if (!(are_few_placed || may_stand_apart(testable, std::max(strong.needed - 1, kLeastApart))) ||
      !may_stand_apart(strong.all, strong.needed) || log_odds_of_sound(testable) >= strong.refuting_odds)
    return false;
  return std::ranges::none_of(testable, [&](const StrongDevice& centre) {
    return log_odds_of_sound(those_of(testable, [&](const StrongDevice& device) {
             return (device.signal->ecef - centre.signal->ecef).norm() < gnss::kChipM / 2;
           })) >= strong.refuting_odds;
  });
}

Candidates candidates_of(const StrongSignals& signals, std::span<const RangedPlace> devices,
                         std::size_t heard, double witnesses) {
  Candidates strong{signals.candidates(devices, witnesses), {}};
  strong.unplaced = those_of(strong.all, std::not_fn(is_placed));
  // While the unplaced are few, the hypothesis of wrong peers covers them.
  if (strong.unplaced.size() > 1 && strong.unplaced.size() <= fifth_of(devices.size()) &&
      strong.unplaced.size() <= fifth_of(strong.all.size()))
    strong.unplaced.resize(1);
  // A link that carries a sample of the neighbours carries a sample of those who expose the repeater.
  const std::size_t sampled = kEnvelope.repeater_devices * signals.heard() + devices.size() - 1;
  const std::size_t least = signals.heard() > 2 * kLeastApart ? kLeastApart : 2;
  strong.needed = std::clamp(sampled / devices.size(), least, kEnvelope.repeater_devices);
  // That is the usual sample. Signals without a place can refute nothing later, so they get the worst one.
  const std::size_t silent = devices.size() - std::min(heard, devices.size());
  const std::size_t at_worst =
      kEnvelope.repeater_devices - std::min(silent, kEnvelope.repeater_devices - least);
  strong.are_many_unplaced =
      strong.unplaced.size() > fifth_of(devices.size()) && may_stand_apart(strong.unplaced, at_worst);
  return strong;
}

// What all the groups say together.
struct Findings {
  Evidence evidence = Evidence::kRefuted;  // the strongest
  Group suspects;                          // the placed members of the groups that are not refuted
  bool may_be_anybody = false;             // no place clears its device
};

Findings weigh_all(const Candidates& strong) {
  Findings findings{weigh({}, strong), {}};
  findings.may_be_anybody =
      findings.evidence != Evidence::kRefuted || strong.are_many_unplaced || may_be_scattered(strong);
  if (findings.may_be_anybody) findings.evidence = Evidence::kUndecided;
  // In a huddle every device is the centre of the same group.
  std::set<std::vector<DeviceId>> weighed;
  for (const StrongDevice& centre : those_of(strong.all, is_placed)) {
    const Group agreeing = those_of(strong.all, [&](const StrongDevice& device) {
      return device.signal && agree(*device.signal, *centre.signal);
    });
    std::vector<DeviceId> ids;
    for (const StrongDevice& device : agreeing) ids.push_back(device.ranged.device);
    if (!weighed.insert(std::move(ids)).second) continue;
    const Evidence evidence = weigh(agreeing, strong);
    findings.evidence = std::max(findings.evidence, evidence);
    if (evidence == Evidence::kRefuted) continue;
    for (const StrongDevice& device : agreeing) {
      if (!contains(findings.suspects, device.ranged.device)) findings.suspects.push_back(device);
    }
  }
  return findings;
}

// The state table, by the evidence and by whether the hypothesis was open or has met a change.
Repeater next_state(Evidence evidence, bool is_open) {
  switch (evidence) {
    case Evidence::kRefuted:
      return Repeater::kExcluded;
    case Evidence::kUndecided:
      return is_open ? Repeater::kPossible : Repeater::kExcluded;
    case Evidence::kLeaning:
      return Repeater::kPossible;
    case Evidence::kShown:
      break;
  }
  return Repeater::kSeen;
}

// A repeater that was seen is there until its devices' signals follow their ranges, or no two of them are
// still strong and surely apart.
bool is_still_shared(const Group& seen) {
  const Group firm = those_of(seen, [](const StrongDevice& device) { return is_firm(device.ranged); });
  return may_stand_apart(firm, 2) && log_odds_of_sound(firm) < kDecisiveOdds;
}

// A crowd whose signals follow its ranges is not under one antenna, whatever its silent neighbours hear. That
// leaves the signals that are off the layout, and the strong ones that cannot be compared with it. Returns
// none if the crowd's signals do not show this.
std::optional<std::vector<DeviceId>> find_unvouched(std::span<const Sighting> sightings,
                                                    std::span<const RangedPlace> devices,
                                                    const StrongSignals& signals) {
  if (signals.is_mixed()) return std::nullopt;
  Group compared;
  std::vector<DeviceId> uncompared;
  for (const Sighting& sighting : sightings) {
    if (sighting.age > 0) continue;
    const auto ranged = std::ranges::find(devices, sighting.device, &RangedPlace::device);
    if (sighting.place && ranged != devices.end() && is_firm(*ranged) && !signals.has_risen(sighting.device))
      compared.push_back({*ranged, sighting.place});
    else if (is_strong(sighting.cn0_hz) || sighting.may_be_mistuned())
      uncompared.push_back(sighting.device);
  }
  std::optional<std::vector<DeviceId>> unvouched = find_off_layout(compared);
  if (unvouched) unvouched->insert(unvouched->end(), uncompared.begin(), uncompared.end());
  return unvouched;
}

}  // namespace

void RepeaterWatch::observe(std::span<const Sighting> sightings, std::span<const RangedPlace> devices,
                            const Witnesses& witnesses) {
  is_link_wide_ = witnesses.is_link_wide;
  const bool is_open = signals_.add(sightings) || state_ != Repeater::kExcluded;
  Candidates strong = candidates_of(signals_, devices, sightings.size(), witnesses.known);
  // No group can open the hypothesis unless the candidates together could expose a repeater.
  const bool can_expose =
      devices.size() >= kEnvelope.repeater_devices && (is_open || may_stand_apart(strong.all, strong.needed));
  Findings findings = can_expose ? weigh_all(strong) : Findings{};
  const bool is_refuted = findings.evidence == Evidence::kRefuted;
  const bool speaks_against =
      is_refuted || log_odds_of_sound(those_of(strong.all, is_testable)) >= kDecisiveOdds;
  refutations_ = speaks_against ? std::min(refutations_ + 1, kRefutationsInARow) : 0;
  if (can_expose && is_refuted && state_ != Repeater::kExcluded && refutations_ < kRefutationsInARow) {
    strong.refuting_odds = kProvingOdds;
    findings = weigh_all(strong);
    findings.evidence = std::min(findings.evidence, Evidence::kUndecided);
  }
  if (state_ == Repeater::kSeen && findings.evidence != Evidence::kShown) {
    under_ = those_of(strong.all,
                      [&](const StrongDevice& device) { return contains(under_, device.ranged.device); });
    if (is_still_shared(under_)) return;
  }
  state_ = next_state(findings.evidence, is_open);
  unvouched_ = state_ != Repeater::kExcluded ? find_unvouched(sightings, devices, signals_) : std::nullopt;
  // A few wrong signals that land among sound ones make that group look like one antenna's. Devices that are
  // spread widely enough to expose an antenna are mostly off the layout, so the fifth covers the rest if few
  // are off.
  if (unvouched_ && findings.evidence >= Evidence::kLeaning && unvouched_->size() > fifth_of(devices.size()))
    unvouched_.reset();
  if (unvouched_) state_ = Repeater::kPossible;
  clear_ = those_of(strong.all, [&](const StrongDevice& device) {
    return device.signal && !contains(findings.suspects, device.ranged.device);
  });
  may_be_anybody_ = findings.may_be_anybody && state_ == Repeater::kPossible;
  under_ = std::move(findings.suspects);
}

bool RepeaterWatch::may_be_under(const Sighting& sighting) const {
  if (state() == Repeater::kExcluded) return false;
  if (unvouched_ && std::ranges::find(*unvouched_, sighting.device) == unvouched_->end()) return false;
  if (!sighting.place || may_be_anybody_) return true;
  const bool is_seen = state_ == Repeater::kSeen;
  // A wrong height or the relay's delay can scatter one antenna's places, even into the shape of the layout.
  if (is_strong(sighting.cn0_hz)) return is_seen || !contains(clear_, sighting.device);
  return std::ranges::none_of(under_, is_placed) ||
         std::ranges::any_of(under_, [&](const StrongDevice& suspect) {
           return suspect.signal && (is_seen ? !are_far_apart(*sighting.place, *suspect.signal)
                                             : agree(*sighting.place, *suspect.signal));
         });
}

}  // namespace canopy::integrity
