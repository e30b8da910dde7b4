#include "gnss/navigation.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <set>

#include "gnss/orbit.h"
#include "gnss/signal.h"

namespace canopy::gnss {
namespace {

// How a system's records are fitted and sent.
struct RecordRules {
  double early_s;       // a record fits the orbit from this long before its toe,
  double late_s;        // to this long after it
  double sent_ahead_s;  // it is on the air from this long before its toe
  double usual_accuracy_m;
  // The largest values that its message can carry.
  double af0, af1, af2, tgd;
};
// GPS centres its fits on toe. Against precise orbits, Galileo's are 2 m off an hour before it and 11 m two
// hours before, and BeiDou's 4 m at two hours.
constexpr std::array<RecordRules, kSystems.size()> kRules = {{
    {kEphemerisValidS, kEphemerisValidS, 7200, 2, 1e-3, 3.8e-9, 3.6e-15, 6e-8},
    {1800, kEphemerisValidS, 0, 3.12, 0.0625, 1.5e-8, 5.6e-17, 1.2e-7},
    {3600, kEphemerisValidS, 0, 2, 1e-3, 1.9e-9, 1.4e-17, 1.2e-7},
}};

constexpr const RecordRules& rules_of(const Ephemeris& record) { return kRules[index_of(record.system)]; }

// Sound records whose fits overlap agree to a few metres.
constexpr double kOverlapToleranceM = 30;
// Records farther apart are extrapolated, so they only reveal another satellite's orbit or clock.
constexpr double kDistantS = 24 * 3600;
constexpr double kDistantToleranceM = 20e3;
constexpr std::ptrdiff_t kMostWitnesses = 16;  // on each side

bool within(double limit, std::initializer_list<double> values) {
  return std::ranges::all_of(values, [limit](double value) { return std::abs(value) <= limit; });
}

bool has_signal(const Ephemeris& record) {
  return record.system <= kSystems.back() && record.prn >= 1 &&
         record.prn <= signal_of(record.id()).max_prn && record.health != kSendsNoSignal;
}

bool has_size_of_its_system(const Ephemeris& eph) {
  constexpr double kToleranceRootM = 60;
  const auto near = [&](double sqrt_a) { return within(kToleranceRootM, {eph.sqrt_a - sqrt_a}); };
  if (eph.system == System::kGps) return near(5153.6);
  return eph.system == System::kGalileo ? near(5440.6) : near(5282.6) || near(6493.4);
}

// The ranges that the broadcast message can carry, narrowed to orbits that the system uses. False for
// not-a-number.
bool is_orbit(const Ephemeris& eph) {
  const RecordRules& rules = rules_of(eph);
  return eph.e >= 0 && eph.e <= 0.05 && has_size_of_its_system(eph) &&
         within(15 * kRadPerDeg, {eph.i0 - 55 * kRadPerDeg}) &&
         within(1e3, {eph.omega0, eph.omega, eph.m0}) && within(2048, {eph.crc, eph.crs}) &&
         within(6.2e-5, {eph.cuc, eph.cus, eph.cic, eph.cis}) && within(3e-6, {eph.omega_dot}) &&
         within(1.2e-8, {eph.delta_n, eph.idot}) && within(8, {eph.a_dot}) &&
         within(1e-10, {eph.delta_n_dot}) && within(rules.af0, {eph.af0}) && within(rules.af1, {eph.af1}) &&
         within(rules.af2, {eph.af2}) && within(rules.tgd, {eph.tgd}) &&
         within(kDistantS, {eph.toc - eph.toe});
}

double disagreement_m(const Ephemeris& a, const Ephemeris& b) {
  // The middle of the stretch that both fit.
  const GpsTime midway = a.toe + (b.toe - a.toe + rules_of(a).late_s - rules_of(a).early_s) / 2;
  const SatelliteState state_a = satellite_state(a, midway);
  const SatelliteState state_b = satellite_state(b, midway);
  return (state_a.position - state_b.position).norm() +
         kLightSpeed * std::abs(state_a.clock_s - state_b.clock_s);
}

// Merged files repeat a record once for each station that heard it, and copies must not outvote anything.
bool is_copy(const Ephemeris& a, const Ephemeris& b) {
  return a.toe == b.toe && a.iode == b.iode && usable(a) == usable(b) && disagreement_m(a, b) < 0.1;
}

// Copies need not stand side by side: a satellite's messages and uploads can share a toe.
std::vector<Ephemeris> without_copies(std::vector<Ephemeris> records) {
  std::ranges::stable_sort(records, {}, &Ephemeris::toe);
  std::vector<Ephemeris> distinct;
  for (const Ephemeris& record : records) {
    const auto latest = std::span(distinct).last(std::min(std::ssize(distinct), kMostWitnesses));
    if (std::ranges::none_of(latest, [&](const Ephemeris& kept) { return is_copy(kept, record); }))
      distinct.push_back(record);
  }
  return distinct;
}

struct Votes {
  int agree = 0;
  int disagree = 0;
};

// `records` is sorted by toe. Unhealthy ones vote too: they still describe the satellite's orbit.
Votes poll_records(const Ephemeris& eph, std::span<const Ephemeris> records, double span_s,
                   double tolerance_m) {
  Votes votes;
  const std::ptrdiff_t at = &eph - records.data();
  records = records.first(std::min(at + kMostWitnesses + 1, std::ssize(records)))
                .subspan(std::max<std::ptrdiff_t>(at - kMostWitnesses, 0));
  const auto first = std::ranges::lower_bound(records, eph.toe - span_s, {}, &Ephemeris::toe);
  const auto last = std::ranges::upper_bound(records, eph.toe + span_s, {}, &Ephemeris::toe);
  for (const Ephemeris& other : std::span(first, last)) {
    if (&other == &eph) continue;
    ++(disagreement_m(eph, other) <= tolerance_m ? votes.agree : votes.disagree);
  }
  return votes;
}

// A record counts as its own witness, and loses a tie.
bool is_contradicted(const Ephemeris& eph, std::span<const Ephemeris> records) {
  constexpr double kMarginS = 1140;  // keeps the comparison inside both fits
  const double overlap_s = rules_of(eph).early_s + rules_of(eph).late_s - kMarginS;
  Votes votes = poll_records(eph, records, overlap_s, kOverlapToleranceM);
  if (votes.agree + votes.disagree == 0) votes = poll_records(eph, records, kDistantS, kDistantToleranceM);
  return votes.disagree > votes.agree;
}

// Stations date a message by its start or by its end.
constexpr double kSentSlackS = 60;

Ephemeris redated(Ephemeris warning, GpsTime toe) {
  warning.toe = toe;
  warning.sqrt_a = 0;  // It is no orbit, so it has no vote.
  return warning;
}

void withdraw(Ephemeris& record, const Ephemeris& warning) {
  record.health = warning.health;
  record.accuracy_m = warning.accuracy_m;
}

// Selection counts a warning from when its toe is usually first sent. One that came sooner gets a second toe.
void date_early_warnings(std::vector<Ephemeris>& records) {
  for (std::size_t index = records.size(); index-- > 0;) {
    const Ephemeris record = records[index];
    if (usable(record) || !record.sent) continue;
    const GpsTime usual_toe = *record.sent + rules_of(record).sent_ahead_s;
    if (record.toe - usual_toe > kSentSlackS) records.push_back(redated(record, usual_toe));
  }
}

// Of one satellite. A warning ends every record that was sent before it, whatever their toes.
void withdraw_overtaken(std::vector<Ephemeris>& records) {
  std::ranges::stable_sort(records, {}, &Ephemeris::toe);
  const Ephemeris* last_by_toe = nullptr;
  const Ephemeris* last_sent = nullptr;
  for (Ephemeris& record : records) {
    if (!usable(record)) {
      if (last_by_toe == nullptr || recency(record) > recency(*last_by_toe)) last_by_toe = &record;
      if (last_sent == nullptr || record.sent > last_sent->sent) last_sent = &record;
    } else if (last_by_toe != nullptr && recency(*last_by_toe) > recency(record)) {
      withdraw(record, *last_by_toe);
    } else if (last_sent != nullptr && record.sent && last_sent->sent > record.sent) {
      withdraw(record, *last_sent);
    }
  }
}

// Of one satellite, in order of toe. A warning lasts until a usable record is first sent, but selection turns
// to that record halfway between their toes. So the warning gets a second toe that puts the halfway point at
// the sending. No toe can do that for a record that was sent after its own, which is therefore withdrawn.
void prolong_warnings(std::vector<Ephemeris>& records) {
  const auto sent = [](const Ephemeris& record) {
    return record.sent.value_or(record.toe - rules_of(record).sent_ahead_s);
  };
  std::vector<Ephemeris> added;
  for (auto end = std::ranges::find_if_not(records, usable); end != records.end();) {
    const auto first = std::find_if(end, records.end(), usable);
    end = std::find_if_not(first, records.end(), usable);
    if (first == end) break;
    const Ephemeris& warning = *std::prev(first);
    const GpsTime lifted = sent(*std::ranges::min_element(first, end, {}, sent));
    auto next = first;
    for (; next != end && lifted - next->toe > kSentSlackS; ++next) withdraw(*next, warning);
    if (next == end) continue;
    const GpsTime toe = next->toe - std::max(2 * (next->toe - lifted), 1.0);
    if (toe > std::prev(next)->toe) added.push_back(redated(warning, toe));
  }
  records.insert(records.end(), added.begin(), added.end());
}

// One satellite's record for one instant.
class Selection {
 public:
  void offer(const Ephemeris& record, GpsTime time) {
    const double age_s = time - record.toe;
    const RecordRules& rules = rules_of(record);
    if (age_s < -rules.early_s || age_s > rules.late_s) return;
    if (usable(record) && (nearest_ == nullptr || std::abs(age_s) <= std::abs(time - nearest_->toe))) {
      nearest_ = &record;
    }
    if (usable(record)) return;
    warning_s_ = std::min(warning_s_, std::abs(age_s));
    if (age_s >= -rules.sent_ahead_s) latest_warning_ = std::max(latest_warning_, record.toe);
  }

  // A warning counts if it is the nearest record, or if it was sent after that.
  const Ephemeris* record(GpsTime time) const {
    if (nearest_ == nullptr) return nullptr;
    return warning_s_ <= std::abs(time - nearest_->toe) || latest_warning_ >= nearest_->toe ? nullptr
                                                                                            : nearest_;
  }

 private:
  const Ephemeris* nearest_ = nullptr;       // of the usable ones
  double warning_s_ = 2 * kEphemerisValidS;  // from the nearest record that is not usable
  GpsTime latest_warning_;
};

}  // namespace

// Each term is a signed byte with a scale of its own. Files round the terms to four digits.
bool can_be_sent(const Klobuchar& terms) {
  constexpr double kMostSteps = 128.1;
  constexpr Klobuchar kSteps{{0x1p-30, 0x1p-27, 0x1p-24, 0x1p-24}, {0x1p11, 0x1p14, 0x1p16, 0x1p16}};
  for (std::size_t k = 0; k < terms.alpha.size(); ++k) {
    if (!within(kMostSteps, {terms.alpha[k] / kSteps.alpha[k], terms.beta[k] / kSteps.beta[k]})) return false;
  }
  return true;
}

double usual_accuracy_m(System system) { return kRules[index_of(system)].usual_accuracy_m; }

double excess_sigma_m(const Ephemeris& record) {
  return std::sqrt(std::max(0.0, square(record.accuracy_m) - square(rules_of(record).usual_accuracy_m)));
}

// Of two records that could be on the air, the one with the later toe is the newer. But an upload of GPS also
// replaces a record by one whose toe is a step or two of 16 s before the same hour.
std::int64_t recency(const Ephemeris& record) {
  constexpr std::int64_t kHourS = 3600;
  constexpr std::int64_t kMostOffsetS = 64;
  const std::int64_t offset_s = kHourS - record.toe.seconds % kHourS;
  return record.toe.seconds + (record.system == System::kGps && offset_s <= kMostOffsetS ? 2 * offset_s : 0);
}

NavigationData vetted(const NavigationData& data) {
  NavigationData result = data;
  result.ephemerides.clear();
  if (!can_be_sent(data.ionosphere)) result.ionosphere = {};
  std::map<SatelliteId, std::vector<Ephemeris>> by_satellite;
  for (const Ephemeris& eph : data.ephemerides) {
    if (has_signal(eph) && (is_orbit(eph) || !usable(eph))) by_satellite[eph.id()].push_back(eph);
  }
  for (auto& [satellite, records] : by_satellite) {
    date_early_warnings(records);
    withdraw_overtaken(records);
    prolong_warnings(records);
    for (Ephemeris& eph : records) eph.sent.reset();
    std::ranges::remove_copy_if(records, std::back_inserter(result.ephemerides), is_orbit);
    std::erase_if(records, std::not_fn(is_orbit));
    records = without_copies(std::move(records));
    for (const Ephemeris& eph : records) {
      if (!usable(eph) || !is_contradicted(eph, records)) result.ephemerides.push_back(eph);
    }
  }
  return result;
}

const Ephemeris* select_ephemeris(const NavigationData& data, SatelliteId satellite, GpsTime time) {
  Selection selection;
  for (const Ephemeris& eph : data.ephemerides) {
    if (eph.id() == satellite && has_signal(eph)) selection.offer(eph, time);
  }
  return selection.record(time);
}

const Ephemeris* select_ephemeris(const NavigationData& data, int prn, GpsTime time) {
  return select_ephemeris(data, {System::kGps, prn}, time);
}

std::vector<const Ephemeris*> select_ephemerides(const NavigationData& data, GpsTime time) {
  std::array<Selection, kSatelliteIndices> selections;
  for (const Ephemeris& eph : data.ephemerides) {
    if (has_signal(eph)) selections[eph.id().index()].offer(eph, time);
  }
  std::vector<const Ephemeris*> records;
  for (const Selection& selection : selections) {
    if (const Ephemeris* record = selection.record(time)) records.push_back(record);
  }
  return records;
}

SystemSet navigated_systems(const NavigationData& data, GpsTime time) {
  const std::vector<const Ephemeris*> records = select_ephemerides(data, time);
  SystemSet systems;
  for (const Ephemeris* record : records) systems.insert(record->system);
  if (std::ranges::count(records, System::kGps, &Ephemeris::system) < kLeastValidSatellites)
    systems.erase(System::kGps);
  return systems;
}

NavigationData records_near(const NavigationData& data, GpsTime time, std::size_t most) {
  // It takes in the neighbouring records, by which a device vets each one.
  constexpr double kSpanS = 6 * 3600;
  // Galileo has a record every ten minutes, which must not crowd out the other systems.
  constexpr std::size_t kMostOfSatellite = 7;
  NavigationData near = data;
  const auto distance_s = [&](const Ephemeris& record) { return std::abs(record.toe - time); };
  std::erase_if(near.ephemerides, [&](const Ephemeris& record) { return distance_s(record) > kSpanS; });
  std::ranges::stable_sort(near.ephemerides, {}, distance_s);
  // Warnings are counted apart, and once for each toe, so that no number of other records hides one.
  std::map<SatelliteId, std::size_t> usable_kept;
  std::map<SatelliteId, std::set<GpsTime>> warnings_kept;
  std::erase_if(near.ephemerides, [&](const Ephemeris& record) {
    if (usable(record)) return ++usable_kept[record.id()] > kMostOfSatellite;
    std::set<GpsTime>& toes = warnings_kept[record.id()];
    return toes.size() == kMostOfSatellite || !toes.insert(record.toe).second;
  });
  near.ephemerides.resize(std::min(near.ephemerides.size(), most));
  return near;
}

// A count below the table's is a stale header, unless the file announces the step down.
int claimed_leap_seconds(const NavigationData& data, GpsTime time) {
  const int listed = leap_seconds_at(time);
  if (time < last_listed_leap()) return 0;
  if (data.next_leap && *data.next_leap > last_listed_leap() && time >= *data.next_leap)
    return data.next_leap_seconds - listed;
  return std::max(0, data.leap_seconds - listed);
}

int unlisted_leap_seconds(const NavigationData& data, GpsTime time) {
  const int claimed = claimed_leap_seconds(data, time);
  return std::abs(claimed) <= most_unlisted_leap_seconds(time) ? claimed : 0;
}

}  // namespace canopy::gnss
