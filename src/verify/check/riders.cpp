#include "check/riders.h"

#include <algorithm>
#include <set>

#include "check/rules/sequence_rules.h"

namespace canopy::check {
namespace {

using Iterator = Seconds::const_iterator;

bool is_counted(const Seconds::value_type& entry) { return entry.second.running && entry.second.signal; }

class Rider {
 public:
  Rider(DeviceId device, const Seconds& seconds, const RunInfo& run, const Span& span, RiderTally& all,
        RiderBreakdown& breakdown)
      : device_(device), seconds_(seconds), run_(run), span_(span), all_(all), breakdown_(breakdown) {
    for (const EventInfo& event : run.events) {
      if (!event.group.empty() && drew(event, device)) groups_.insert(event.group);
    }
  }

  // A stretch is a run of seconds in which the device runs and has signal. Each has one wait.
  void count() {
    for (auto first = seconds_.begin();
         (first = std::find_if(first, seconds_.end(), is_counted)) != seconds_.end();) {
      auto end = first;
      std::string_view wait = name_of_wait(first);
      for (Epoch next = first->first; end != seconds_.end() && end->first == next && is_counted(*end);
           ++next) {
        if (end->second.fix) wait = {};
        count_second(*end++, wait);
      }
      count_wait(first, end);
      first = end;
    }
  }

 private:
  double window_start_s(Epoch epoch) const { return static_cast<double>(epoch - run_.start_epoch); }

  void add(const Second& second, const RiderTally& tally) {
    all_.merge(tally);
    breakdown_.by_venue[run_.without_copy_number(second.venue)].merge(tally);
    for (const std::string& group : groups_) breakdown_.by_group[group].merge(tally);
  }

  std::string_view name_of_wait(Iterator first) const {
    const auto [from_s, cause] = start_of(first);
    if (cause == Start::Cause::kEntry) return from_s > 0 ? "after entry" : "from the start";
    return cause == Start::Cause::kSignal ? "after a tunnel" : "after a fault";
  }

  void count_second(const Seconds::value_type& entry, std::string_view wait) {
    if (!span_.has_window(window_start_s(entry.first))) return;
    RiderTally tally;
    tally.any_age.add(entry.second.good);
    tally.sound.add(entry.second.sound_good);
    tally.lost.charge(entry.second, wait);
    add(entry.second, tally);
  }

  void count_wait(Iterator first, Iterator end) {
    const auto [from_s, cause] = start_of(first);
    if (!span_.has_instant(from_s) || window_start_s(std::prev(end)->first + 1) - from_s < kFairWaitS) return;
    const auto good = std::find_if(first, end, [](const auto& entry) { return entry.second.good; });
    RiderTally tally;
    tally.waits.add(good == end ? kInfinity : window_start_s(good->first + 1) - from_s);
    add(first->second, tally);
    const bool is_later_entry = cause == Start::Cause::kEntry && from_s > 0;
    breakdown_
        .by_start[{is_later_entry ? Start::kLaterEntries : std::llround(1000 * from_s),
                   run_.without_copy_number(first->second.venue), cause}]
        .merge(tally.waits);
  }

  // The truth has whole seconds, and the events say when in its second a wait began.
  std::pair<double, Start::Cause> start_of(Iterator first) const {
    const double window_s = window_start_s(first->first);
    if (first == seconds_.begin())
      return {std::max(0.0, window_s - first->second.age_s), Start::Cause::kEntry};
    const Second& before = std::prev(first)->second;
    // A window has signal if any part of it has. Of several fades that end in it, the first is taken.
    if (!before.signal && std::prev(first)->first + 1 == first->first) {
      const std::set<double> ends_s = ends_of({"fade"});
      const auto found = ends_s.lower_bound(window_s);
      return {found != ends_s.end() && *found < window_s + 1 ? *found : window_s, Start::Cause::kSignal};
    }
    std::set<double> ends_s = ends_of({"kill", "pause"});
    for (const Downtime& down : run_.down) ends_s.insert(window_start_s(down.to));
    // A machine that has come back owes no lines in its first seconds.
    const auto after = ends_s.upper_bound(window_s);
    const bool is_known = after != ends_s.begin() && *std::prev(after) >= window_s - kLineMarginS;
    return {is_known ? *std::prev(after) : window_s, Start::Cause::kReturn};
  }

  std::set<double> ends_of(const std::set<std::string>& kinds) const {
    std::set<double> ends_s;
    for (const EventInfo& event : run_.events) {
      if (kinds.contains(event.kind) && drew(event, device_)) ends_s.insert(event.at_s + event.for_s);
    }
    return ends_s;
  }

  DeviceId device_;
  const Seconds& seconds_;
  const RunInfo& run_;
  const Span& span_;
  RiderTally& all_;
  RiderBreakdown& breakdown_;
  std::set<std::string> groups_;
};

}  // namespace

void RiderBreakdown::merge(const RiderBreakdown& other) {
  for (const auto& [venue, tally] : other.by_venue) by_venue[venue].merge(tally);
  for (const auto& [group, tally] : other.by_group) by_group[group].merge(tally);
  for (const auto& [start, waits] : other.by_start) by_start[start].merge(waits);
}

void count_rider(DeviceId device, const Seconds& seconds, const RunInfo& run, const Span& span,
                 RiderTally& all, RiderBreakdown& breakdown) {
  Rider(device, seconds, run, span, all, breakdown).count();
}

}  // namespace canopy::check
