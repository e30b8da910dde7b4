// journal/system/bounded-epoch.md has what each remedy saves and costs.
#include "device/load_shedder.h"

#include <algorithm>
#include <array>
#include <utility>

namespace canopy::device {
namespace {

// The time from when an answer should begin until it is ready. It can begin 300 to 380 ms before its
// deadline.
constexpr LocalNs kQuickAnswerNs = 60 * kNsPerMs;  // even with its fine bounds it would not be slow
constexpr LocalNs kSlowAnswerNs = 100 * kNsPerMs;
constexpr LocalNs kRoomyAnswerNs = 170 * kNsPerMs;   // even beside whole windows it would not be late
constexpr LocalNs kTimelyAnswerNs = 230 * kNsPerMs;  // even with more peers it would not be late

constexpr LocalNs kLateStartNs = 40 * kNsPerMs;  // of an answer

// The time in an epoch for which the device wants a core.
constexpr LocalNs kEasyBusyNs = 380 * kNsPerMs;   // a whole window would fit
constexpr LocalNs kTightBusyNs = 550 * kNsPerMs;  // more peers would fit
constexpr LocalNs kMostBusyNs = 700 * kNsPerMs;
// A wait this long outside the answer shows that the machine is busy all through the second, so that other
// devices' signal is in the answers' way. Where only the answers crowd, it is about half as long.
constexpr LocalNs kCrowdedNs = 70 * kNsPerMs;
// A longer step outlasts the samples that the correlator holds.
constexpr LocalNs kLongestStepNs = 300 * kNsPerMs;

// Devices that share a machine get a core in a random order, so one quick epoch is chance.
constexpr int kEasyEpochs = 2;
// The timetable takes about this long to give up its early answers.
constexpr int kHurriedEpochs = 30;

// With fewer, the bound is mostly too wide to be of use, and the answer is hardly quicker.
constexpr std::array<std::optional<std::size_t>, 3> kMostPeers{std::nullopt, 48, 32};

constexpr int kShortestTurnEpochs = 3;
constexpr double kLeastSearchChance = 1.0 / 32;
constexpr double kSearchChanceFall = 1.0 / 3;
// It rises more slowly than it falls, since every device on the machine raises it at once.
constexpr double kSearchChanceRise = 1.4;

}  // namespace

void LoadShedder::Remedy::set(int to_level) {
  level = std::clamp(to_level, 0, most_level);
  were_behind.reset();
}

// The level goes on falling in each further easy epoch.
void LoadShedder::Remedy::follow(bool is_behind, bool is_easy) {
  were_behind <<= 1;
  were_behind[0] = is_behind;
  easy_epochs = is_easy ? std::min(easy_epochs + 1, kEasyEpochs) : 0;
  if (std::cmp_greater_equal(were_behind.count(), patience)) {
    set(level + 1);
  } else if (easy_epochs == kEasyEpochs) {
    set(level - 1);
  }
}

// A process that was paused also wakes late. So a wait counts only in a device that is known to be short of
// CPU, or that begins its second answer in a row late.
void LoadShedder::note_wait(LocalNs late_ns) { busy_ns_ += is_hurried() ? std::max<LocalNs>(late_ns, 0) : 0; }

void LoadShedder::note_answer(LocalNs waited_ns, LocalNs worked_ns, bool is_late) {
  waiting_epochs_ = waited_ns > kLateStartNs ? waiting_epochs_ + 1 : 0;
  answer_ns_ = worked_ns + (waiting_epochs_ > 1 || is_hurried() ? waited_ns : 0);
  is_late_ = is_late && answer_ns_ > kSlowAnswerNs;
}

void LoadShedder::note_step(LocalNs length_ns) {
  busy_ns_ += length_ns;
  longest_step_ns_ = std::max(longest_step_ns_, length_ns);
}

void LoadShedder::close_epoch(bool has_searched, bool hears_a_sample) {
  const bool is_late = std::exchange(is_late_, false);
  const bool is_busy = busy_ns_ > kMostBusyNs || longest_step_ns_ > kLongestStepNs;
  // Searches are the dearest work, and may be all that it takes to keep up.
  const bool is_swamped = is_busy && !has_searched;
  const bool has_room = busy_ns_ < kEasyBusyNs;

  peers_.follow(is_late || (is_swamped && shedding_.signal),
                answer_ns_ < kTimelyAnswerNs && busy_ns_ < kTightBusyNs);
  // A device that only waits for a core would lose its limit on rides for nothing.
  own_part_.follow(is_late && is_processor_slow_ && !has_searched, has_room);
  const bool is_crowded = answer_ns_ > kTimelyAnswerNs && busy_ns_ - answer_ns_ > kCrowdedNs && !has_searched;
  // Over half of a sample of a crowd may be wrong, so its bound has no signal to give for a quicker answer.
  signal_.follow(is_swamped || (is_crowded && !hears_a_sample),
                 has_room && (hears_a_sample || answer_ns_ < kRoomyAnswerNs));
  bounds_.follow(answer_ns_ > kSlowAnswerNs || is_swamped,
                 answer_ns_ < kQuickAnswerNs && has_room && signal_.level + peers_.level == 0);
  choose_searches(is_busy || is_late);

  shedding_.fine_bounds = bounds_.level > 0;
  shedding_.signal = signal_.level > 0;
  shedding_.own_part = own_part_.level > 0;
  shedding_.most_peers = kMostPeers.at(peers_.level);
  follow_haste(is_busy || shedding_.fine_bounds);
  busy_ns_ = longest_step_ns_ = answer_ns_ = 0;
}

// Nothing shows whether other programs will want the cores again, but a processor's speed can be measured.
void LoadShedder::follow_haste(bool is_short) {
  has_recovered_ = blames_processor_ && !is_processor_slow_ && !is_short;
  hurried_epochs_ = is_short ? kHurriedEpochs : has_recovered_ ? 0 : std::max(hurried_epochs_ - 1, 0);
  blames_processor_ = is_hurried() && (blames_processor_ || is_processor_slow_);
  epochs_behind_ += is_short ? 1 : 0;
}

// A search that loses its samples finds nothing, so devices that share a machine would keep one another
// searching for good. Each lowers its chance to search when it is behind, and they then find the signal a few
// at a time. A find takes some epochs to confirm, so a turn lasts that long, and then for as long as the
// device keeps up.
void LoadShedder::choose_searches(bool is_behind) {
  if (turn_epochs_ > 0 && --turn_epochs_ > 0) return;
  search_chance_ = std::clamp(search_chance_ * (is_behind ? kSearchChanceFall : kSearchChanceRise),
                              kLeastSearchChance, 1.0);
  const bool was_waiting = shedding_.searches;
  shedding_.searches = (is_behind || was_waiting) && !std::bernoulli_distribution(search_chance_)(random_);
  if (was_waiting && !shedding_.searches) turn_epochs_ = kShortestTurnEpochs;
}

}  // namespace canopy::device
