#include "integrity/past_witnesses.h"

#include <algorithm>
#include <set>

#include "integrity/threats.h"

namespace canopy::integrity {
namespace {

using link::Voice;

// Windows begin this far apart, and are as much shorter than a witness's 4 s, so that one lies within those.
constexpr double kStepS = 0.5;
constexpr double kWindowS = kEnvelope.witness_s - kStepS;
// By then a window's timely datagrams have come, and the list has its neighbours.
constexpr double kOldestListS = 2;
// A window that has not been excluded after this long never is. Neighbours find the time sooner.
constexpr double kPatienceS = 60;
// Of a longer pause, only the end is looked at.
constexpr double kLongestPauseS = 3600;

// A neighbour is steady if it is heard for longer than a witness need stay, and never loses two datagrams in
// a row. Its link then hides no others.
constexpr double kSteadyS = 6;
constexpr double kSteadyGapS = 2.5;
// One that is heard for as long, with gaps, may be one of the few that got through.
constexpr double kLossyGapS = 6;
constexpr double kLossyWeight = kNeededWitnesses / 2;
// Any other may be the only one of ten. In 4 s of the worst loss that happens too often for the risk of a
// fix, even if each sends a datagram a second.
constexpr double kBriefWeight = kNeededWitnesses;
// On a late link, datagrams come in time by chance. It takes more than two in a row to show a quick spell.
constexpr double kQuickSpellS = 1.5;

// One that is not known to be late is taken to have come in time.
double sent_s(const Voice& voice) {
  const double unproven_s =
      is_late(voice) ? 0 : std::max(voice.least_transit_s - kEnvelope.witness_delay_s, 0.0);
  return voice.read_s - std::max(voice.age_s - unproven_s, 0.0);
}

// Whether the run of datagrams about `within_s` outlasts a witness's stay. A gap of over `gap_s` ends a run.
bool is_lasting(std::span<const Voice> voices, double within_s, double gap_s) {
  std::vector<double> times_s;
  std::ranges::transform(voices, std::back_inserter(times_s), sent_s);
  std::ranges::sort(times_s);
  double first_s = times_s.front();
  double last_s = first_s;
  for (const double time_s : times_s) {
    if (time_s - last_s > gap_s) {
      if (last_s >= within_s) break;
      first_s = time_s;
    }
    last_s = time_s;
  }
  return last_s - first_s >= kSteadyS;
}

bool is_late_within(std::span<const Voice> voices, double from_s, double to_s) {
  return std::ranges::any_of(voices, [&](const Voice& voice) {
    return is_late(voice) && sent_s(voice) >= from_s && sent_s(voice) <= to_s;
  });
}

// How many witnesses one sender may stand for in a window, where the list may lack some.
double weight(std::span<const Voice> voices, double from_s, bool is_link_late) {
  const double to_s = from_s + kWindowS;
  double first_s = to_s;
  double last_s = from_s;
  bool is_heard = false;
  bool is_late_nearby = false;
  for (const Voice& voice : voices) {
    const double time_s = sent_s(voice);
    const double outside_s = std::max(from_s - time_s, time_s - to_s);
    const bool excludes = is_link_late && is_late(voice);
    if (excludes && outside_s <= 0) return 0;
    is_late_nearby = is_late_nearby || (excludes && outside_s < kEnvelope.witness_s);
    if (outside_s > 0) continue;
    is_heard = true;
    first_s = std::min(first_s, time_s);
    last_s = std::max(last_s, time_s);
  }
  if (!is_heard || (is_late_nearby && last_s - first_s < kQuickSpellS)) return 0;
  if (is_lasting(voices, first_s, kSteadyGapS)) return 1;
  return is_lasting(voices, first_s, kLossyGapS) ? kLossyWeight : kBriefWeight;
}

}  // namespace

bool is_late(const Voice& voice) {
  return voice.is_dated && voice.least_transit_s > kEnvelope.witness_delay_s;
}

void PastWitnesses::hear(const Voice& voice) {
  std::vector<Voice>& voices = voices_[voice.from];
  // A copy tells nothing new.
  if (std::ranges::any_of(voices, [&](const Voice& earlier) {
        return earlier.session == voice.session && earlier.counter == voice.counter;
      }))
    return;
  voices.push_back(voice);
  for (Voice& earlier : voices) {
    earlier.is_dated |=
        voice.dates_earlier && earlier.session == voice.session && earlier.counter <= voice.counter;
  }
  // One that was refused, and not for a wrong clock, is old. Anyone can send those, so they exclude no one.
  std::erase_if(voices, [](const Voice& each) { return is_late(each) && !each.is_fresh; });
}

bool PastWitnesses::may_have_held_ten(double from_s, const LateLink& late_link) const {
  const double to_s = from_s + kWindowS;
  bool is_crowd = false;
  bool was_ever_wide = false;
  bool is_discovered = false;
  std::set<DeviceId> listed;
  std::optional<std::size_t> left_out;
  for (const Span& epoch : epochs_) {
    if (epoch.to_s < from_s || epoch.from_s > to_s + kOldestListS) continue;
    if (epoch.to_s <= to_s && !epoch.is_link_wide) return false;
    is_crowd = is_crowd || epoch.is_crowd;
    was_ever_wide = was_ever_wide || epoch.is_link_wide;
    is_discovered = is_discovered || epoch.is_discovered;
    listed.insert(epoch.listed.begin(), epoch.listed.end());
    if (epoch.to_s <= to_s) left_out = std::min(left_out.value_or(epoch.left_out), epoch.left_out);
  }
  if ((!is_crowd && !is_discovered) || !was_ever_wide) return false;
  // Any 4 s that have ended by now began this early, and the newest late datagrams are still on their way.
  const double began_s = std::min(from_s, epochs_.back().to_s - kEnvelope.witness_s);
  const bool is_link_late = late_link.is_shown(began_s, to_s);
  // Beacons take longer to list ten than those need stay. All that shows of them may be a sender that soon
  // goes.
  if (is_discovered && static_cast<double>(listed.size()) < kNeededWitnesses) {
    return std::ranges::any_of(voices_, [&](const auto& sender) {
      return std::ranges::any_of(sender.second, &Voice::is_fresh) &&
             weight(sender.second, from_s, is_link_late) >= kBriefWeight;
    });
  }
  std::size_t late = 0;
  auto count = static_cast<double>(left_out.value_or(0));
  for (const auto& [id, voices] : voices_) {
    late += is_link_late && is_late_within(voices, began_s, to_s) ? listed.erase(id) : 0;
    count += weight(voices, from_s, is_link_late);
  }
  // All of a witness's datagrams may be lost, so only a late one takes it off the list.
  if (listed.size() >= kEnvelope.sound_neighbours) return true;
  // Beacons may not have listed all, and nor has a list that strangers show to be short.
  return (is_discovered || late == 0) && count >= kNeededWitnesses;
}

void PastWitnesses::forget_before(double time_s) {
  while (epochs_.size() > 1 && epochs_.front().to_s < time_s) epochs_.pop_front();
  for (auto& [id, voices] : voices_)
    std::erase_if(voices, [&](const Voice& voice) { return voice.read_s < time_s; });
  erase_if(voices_, [](const auto& entry) { return entry.second.empty(); });
}

PastWitnesses::Verdict PastWitnesses::add(const link::Sample& sample, bool is_crowd, bool is_link_wide,
                                          std::vector<DeviceId> listed, const LateLink& late_link) {
  if (is_possible_) return Verdict::kPossible;
  for (const Voice& voice : sample.voices) hear(voice);
  const double now_s = sample.age_s;
  epochs_.push_back({epochs_.empty() ? 0 : epochs_.back().to_s, now_s, is_crowd, is_link_wide,
                     sample.left_out, sample.is_discovered, std::move(listed)});
  // A step of the oscillator can make any interval.
  if (!may_have_held_ten(excluded_s_, late_link))
    excluded_s_ = std::min(std::max(excluded_s_, now_s - kLongestPauseS), std::max(now_s, 0.0));
  for (int step = 0; excluded_s_ + step * kStepS + kWindowS <= now_s;) {
    const double from_s = excluded_s_ + step * kStepS;
    if (may_have_held_ten(from_s, late_link)) {
      is_possible_ = now_s - from_s > kPatienceS;
      return is_possible_ ? Verdict::kPossible : Verdict::kUndecided;
    }
    if (from_s + kWindowS + kOldestListS < now_s) {
      excluded_s_ += kStepS;
    } else {
      ++step;
    }
  }
  forget_before(excluded_s_ - kSteadyS - kLossyGapS);
  return Verdict::kExcluded;
}

}  // namespace canopy::integrity
