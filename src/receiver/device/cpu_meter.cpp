// journal/system/bounded-epoch.md and levelling-off.md have what each remedy saves and costs.
#include "device/cpu_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "device/timetable.h"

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
// With this much work outside the answer, the last of the signal is in the answer's way.
constexpr LocalNs kCrowdedNs = 70 * kNsPerMs;
// A longer step outlasts the samples that the correlator holds.
constexpr LocalNs kLongestStepNs = 300 * kNsPerMs;

// Devices that share a machine get a core in a random order, so one quick epoch is chance.
constexpr int kEasyEpochs = 2;
// The timetable takes about this long to give up its early answers.
constexpr int kHurriedEpochs = 30;

// Of a large crowd, fewer leave most bounds too wide to be of use, and a poor answer is no quicker.
constexpr std::size_t kSlowProcessorPeers = 48;

// Of a crowded core's slots. Fine bounds cost no good fix, and neither does the own last part in a pool of so
// many peers. That part takes a sync, and two steps at the busiest time of the second.
constexpr double kFreeSheddingSpanS = 0.06;
constexpr int kCarryingPeers = 16;
constexpr int kPooledEpochs = 4;  // an early slot has few peers
constexpr double kSmallPoolSpanS = 0.1;
constexpr double kSwampedSpanS = 0.29;
constexpr double kSwampedMarginS = 0.05;
// In place of 100, these save a third of the answer and of the signatures, for about two good fixes in a
// hundred. A fainter crowd needs all its peers, and shows that by its bound.
constexpr std::size_t kSharedCorePeers = 64;
constexpr double kRoomySoundBoundM = 50;

constexpr int kShortestTurnEpochs = 3;
constexpr double kLeastSearchChance = 1.0 / 32;
constexpr double kSearchChanceFall = 1.0 / 3;
// It rises more slowly than it falls, since every device on the machine raises it at once.
constexpr double kSearchChanceRise = 1.4;
// On a crowded core, for each epoch without a turn.
constexpr double kSearchChanceDrift = 1.15;

}  // namespace

CpuMeter::CpuMeter(std::uint64_t entropy, bool is_guest)
    : is_guest_(is_guest), random_(entropy), queue_(~entropy), lateness_(is_guest) {}

void CpuMeter::Remedy::set(int to_level) {
  level = std::clamp(to_level, 0, most_level);
  were_behind.reset();
}

// The level goes on falling in each further easy epoch.
void CpuMeter::Remedy::follow(bool is_behind, bool is_easy) {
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
void CpuMeter::note_wait(LocalNs late_ns) {
  late_ns = std::max<LocalNs>(late_ns, 0);
  wanted_ns_ += late_ns;
  load_.busy_ns += is_short() ? late_ns : 0;
}

void CpuMeter::note_answer(const Answer& answer) {
  waiting_epochs_ = answer.waited_ns > kLateStartNs ? waiting_epochs_ + 1 : 0;
  load_.answer_ns = answer.worked_ns + (waiting_epochs_ > 1 || is_short() ? answer.waited_ns : 0);
  is_late_ = answer.is_late;
  // On a crowded core the slot allows for the waits, and the margin only for the device's own work.
  const LocalNs own_ns = std::min(answer.computed_ns.value_or(answer.delay_ns), answer.delay_ns);
  const bool is_queued = queue_.is_crowded() && !is_hurried();
  queue_.note_answer(answer.delay_ns - own_ns, answer.intake_ns + answer.worked_ns,
                     answer.is_late && answer.has_kept_slot);
  lateness_.add(std::min(1e-9 * static_cast<double>(is_queued ? own_ns : answer.delay_ns),
                         most_lateness_s(is_hurried(), is_guest_)),
                is_hurried() || is_guest_ ? Lateness::kMemory : Lateness::kFreeMemory);
}

void CpuMeter::note_rest(LocalNs waited_ns) {
  load_.answer_ns = waited_ns;
  is_late_ = true;
  queue_.note_rest();
}

Budget CpuMeter::budget() const {
  return {shedding_, is_short(), is_hurried(), lateness_.worst_s(), queue_.slot()};
}

void CpuMeter::note_fix(int peers, double sound_bound_m) {
  if (peers >= kCarryingPeers) pooled_epochs_ = kPooledEpochs;
  can_spare_peers_ = sound_bound_m < kRoomySoundBoundM &&
                     (small_pool_epochs_ > 0 || std::cmp_greater(peers, kSharedCorePeers));
}

void CpuMeter::note_step(LocalNs length_ns) {
  wanted_ns_ += length_ns;
  load_.busy_ns += length_ns;
  load_.longest_step_ns = std::max(load_.longest_step_ns, length_ns);
}

CpuMeter::Load CpuMeter::Load::scaled(double share) const {
  const auto part = [share](LocalNs whole_ns) { return std::llround(share * static_cast<double>(whole_ns)); };
  return {part(busy_ns), part(longest_step_ns), part(answer_ns)};
}

bool CpuMeter::Load::is_busy() const { return busy_ns > kMostBusyNs || longest_step_ns > kLongestStepNs; }

void CpuMeter::close_epoch(bool has_searched, bool hears_a_sample) {
  const Load all = std::exchange(load_, {});
  const auto wanted_ns = static_cast<double>(std::max<LocalNs>(std::exchange(wanted_ns_, 0), 1));
  const std::optional<LocalNs> computed_ns = std::exchange(computed_ns_, std::nullopt);
  const double own_share = computed_ns ? std::min(static_cast<double>(*computed_ns) / wanted_ns, 1.0) : 1;
  const bool is_late = std::exchange(is_late_, false) && all.answer_ns > kSlowAnswerNs;
  const Load own = all.scaled(own_share);
  queue_.close_epoch(std::llround((1 - own_share) * wanted_ns), has_searched);

  shed_for_own_load(own, is_late && own.answer_ns > kSlowAnswerNs, has_searched, hears_a_sample);
  bounds_.follow(
      all.answer_ns > kSlowAnswerNs || (all.is_busy() && !has_searched),
      all.answer_ns < kQuickAnswerNs && all.busy_ns < kEasyBusyNs && signal_.level + peers_.level == 0);
  shedding_.fine_bounds = bounds_.level > 0;
  const std::optional<bool> was_cut_short = std::exchange(was_cut_short_, std::nullopt);
  if (queue_.is_crowded() && !is_hurried()) {
    share_searches(was_cut_short);
  } else {
    choose_searches(all.is_busy() || is_late);
  }
  // A peer ranges with its own peers, so a smaller sample of a large crowd loses nearly all the ranges.
  can_spare_peers_ &= !hears_a_sample;
  shed_for_crowded_core();

  // Searches are dear on any processor, and end by themselves. Haste would outlast them by half a minute.
  const bool is_slow =
      (own.is_busy() || (bounds_.level > 0 && own.answer_ns >= kQuickAnswerNs) || signal_.level > 0) &&
      (!has_searched || is_processor_slow_);
  follow_haste(is_slow, all.is_busy() || bounds_.level > 0);
}

void CpuMeter::shed_for_own_load(const Load& own, bool is_late, bool has_searched, bool hears_a_sample) {
  // Searches are the dearest work, and may be all that it takes to keep up.
  const bool is_swamped = own.is_busy() && !has_searched;
  const bool has_room = own.busy_ns < kEasyBusyNs;
  peers_.follow(is_late || (is_swamped && signal_.level > 0),
                own.answer_ns < kTimelyAnswerNs && own.busy_ns < kTightBusyNs);
  own_part_.follow(is_late && is_processor_slow_ && !has_searched, has_room);
  const bool is_crowded =
      own.answer_ns > kTimelyAnswerNs && own.busy_ns - own.answer_ns > kCrowdedNs && !has_searched;
  // Over half of a sample of a crowd may be wrong, so its bound has no signal to give for a quicker answer.
  signal_.follow(is_swamped || (is_crowded && !hears_a_sample),
                 has_room && (hears_a_sample || own.answer_ns < kRoomyAnswerNs));
  shedding_.signal = signal_.level > 0;
  shedding_.own_part = own_part_.level > 0;
  shedding_.most_peers = peers_.level > 0 ? std::optional(kSlowProcessorPeers) : std::nullopt;
}

// Nothing shows whether other programs will want the cores again, but a processor's speed can be measured.
void CpuMeter::follow_haste(bool is_slow, bool is_behind) {
  // How late a slow processor's answers were says nothing of the next, once it is fast again.
  const bool has_recovered = blames_processor_ && !is_processor_slow_ && !is_behind;
  if (has_recovered) lateness_.forget();
  const auto follow = [&](int& epochs, bool is_so) {
    epochs = is_so ? kHurriedEpochs : has_recovered ? 0 : std::max(epochs - 1, 0);
  };
  follow(hurried_epochs_, is_slow && is_behind);
  follow(short_epochs_, is_behind);
  blames_processor_ = is_hurried() && (blames_processor_ || is_processor_slow_);
  epochs_behind_ += is_behind ? 1 : 0;
}

// In the order of the good fixes that each costs. Peers take seconds to win back, so the pool stays small
// until the queue has long been short.
void CpuMeter::shed_for_crowded_core() {
  const Budget::Slot slot = queue_.slot().value_or(Budget::Slot{});
  if (slot.usual_span_s > kFreeSheddingSpanS) {
    shedding_.fine_bounds = true;
    shedding_.own_part = shedding_.own_part || pooled_epochs_ > 0;
  }
  pooled_epochs_ = std::max(pooled_epochs_ - 1, 0);
  // The longest span still leaves deadlines missed, so the second has too much work for any order of it.
  swamped_.follow(slot.span_s > kSwampedSpanS, slot.span_s < kSwampedSpanS - kSwampedMarginS);
  if (swamped_.level > 0) {
    shedding_.signal = true;
    shedding_.most_peers = kSlowProcessorPeers;
  }
  const bool is_called_for = slot.span_s > kSmallPoolSpanS && can_spare_peers_;
  small_pool_epochs_ = is_called_for ? kHurriedEpochs : std::max(small_pool_epochs_ - 1, 0);
  if (small_pool_epochs_ > 0 && !shedding_.most_peers) shedding_.most_peers = kSharedCorePeers;
}

// A search that loses its samples finds nothing, so devices that share a machine would keep one another
// searching for good. Each lowers its chance to search when it is behind, and they then find the signal a few
// at a time. A find takes some epochs to confirm, so a turn lasts that long, and then for as long as the
// device keeps up.
void CpuMeter::choose_searches(bool is_behind) {
  if (turn_epochs_ > 0 && --turn_epochs_ > 0) return;
  search_chance_ = std::clamp(search_chance_ * (is_behind ? kSearchChanceFall : kSearchChanceRise),
                              kLeastSearchChance, 1.0);
  const bool was_waiting = shedding_.searches;
  shedding_.searches = (is_behind || was_waiting) && !std::bernoulli_distribution(search_chance_)(random_);
  if (was_waiting && !shedding_.searches) turn_epochs_ = kShortestTurnEpochs;
}

// On a crowded core searches give way to all else, so only a turn shows whether there is room for one. It
// lasts one epoch, since a find is followed up without a turn.
void CpuMeter::share_searches(std::optional<bool> was_cut_short) {
  const double factor = !was_cut_short   ? kSearchChanceDrift
                        : *was_cut_short ? kSearchChanceFall
                                         : 1 / kSearchChanceFall;
  search_chance_ = std::clamp(search_chance_ * factor, kLeastSearchChance, 1.0);
  shedding_.searches = !std::bernoulli_distribution(search_chance_)(random_);
  turn_epochs_ = 0;
}

}  // namespace canopy::device
