// journal/system/bounded-epoch.md and waiting-for-a-core.md have what each remedy saves and costs.
#include "device/load_shedder.h"

#include <algorithm>
#include <cmath>
#include <numbers>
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
// With this much work outside the answer, the last of the signal is in the answer's way.
constexpr LocalNs kCrowdedNs = 70 * kNsPerMs;
// A longer step outlasts the samples that the correlator holds.
constexpr LocalNs kLongestStepNs = 300 * kNsPerMs;

// Devices that share a machine get a core in a random order, so one quick epoch is chance.
constexpr int kEasyEpochs = 2;
// The timetable takes about this long to give up its early answers.
constexpr int kHurriedEpochs = 30;

// Only an answer steers the reference and shows the monitor its witnesses, so even a late one is then made.
constexpr int kMostRestedEpochs = 2;
// The devices that are last in a core's queue need this long to say, before the deadline, that they rest.
constexpr LocalNs kRestLeadNs = 8 * kNsPerMs;
constexpr int kWorkMemoryEpochs = 4;
constexpr LocalNs kFreeCoreAnswerNs = 50 * kNsPerMs;
constexpr double kPressurePerMiss = 0.2;
constexpr double kMarginPerPressureS = 0.2;
// It takes four misses in a row, or about one in four for longer.
constexpr double kOverrunPressure = 0.55;
// An overrun device goes back to the usual timetable after so many answers that this would have held.
constexpr LocalNs kUsualMarginNs = 160 * kNsPerMs;
constexpr int kOverrunEpochs = 8;
constexpr double kTimelyMemory = 0.97;
constexpr double kFreeCoreMemory = 0.92;
constexpr double kIdleMemory = 0.7;
// In a whole epoch. A machine on which a device waits for less has room for all its answers.
constexpr LocalNs kIdleWaitNs = 60 * kNsPerMs;
constexpr double kEarlySlots = 0.25;

// Of a large crowd, fewer leave most bounds too wide to be of use, and a poor answer is no quicker.
constexpr std::size_t kSlowProcessorPeers = 48;

// In place of 100, these save a third of the answer and of the signatures, for about two good fixes in a
// hundred. A fainter crowd needs all its peers, and shows that by its bound.
constexpr std::size_t kSharedCorePeers = 64;
constexpr double kRoomySoundBoundM = 50;

constexpr int kShortestTurnEpochs = 3;
constexpr double kLeastSearchChance = 1.0 / 32;
constexpr double kSearchChanceFall = 1.0 / 3;
// It rises more slowly than it falls, since every device on the machine raises it at once.
constexpr double kSearchChanceRise = 1.4;

}  // namespace

LoadShedder::LoadShedder(std::uint64_t entropy)
    : random_(entropy), turn_(std::ldexp(static_cast<double>(std::mt19937_64(~entropy)()), -64)) {}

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
void LoadShedder::note_wait(LocalNs late_ns) {
  late_ns = std::max<LocalNs>(late_ns, 0);
  wanted_ns_ += late_ns;
  load_.busy_ns += is_short() ? late_ns : 0;
}

void LoadShedder::note_answer(LocalNs waited_ns, LocalNs worked_ns, bool is_late) {
  waiting_epochs_ = waited_ns > kLateStartNs ? waiting_epochs_ + 1 : 0;
  load_.answer_ns = worked_ns + (waiting_epochs_ > 1 || is_short() ? waited_ns : 0);
  is_late_ = is_late;
  usual_work_ns_ += (std::min(worked_ns, kTimelyAnswerNs) - usual_work_ns_) / kWorkMemoryEpochs;
  rested_epochs_ = 0;
}

bool LoadShedder::should_rest(LocalNs left_ns) const {
  return mostly_waits_ && (is_short() || slot_ > 0) && rested_epochs_ < kMostRestedEpochs &&
         left_ns < usual_work_ns_ / 2 + kRestLeadNs;
}

// A rest counts as an answer that took no work, so that a few slow answers do not keep the device resting.
void LoadShedder::note_rest(LocalNs waited_ns) {
  const int rested = rested_epochs_;
  note_answer(waited_ns, 0, true);
  rested_epochs_ = rested + 1;
}

void LoadShedder::note_fix(int peers, double sound_bound_m) {
  can_spare_peers_ = sound_bound_m < kRoomySoundBoundM &&
                     (small_pool_epochs_ > 0 || std::cmp_greater(peers, kSharedCorePeers));
}

void LoadShedder::note_step(LocalNs length_ns) {
  wanted_ns_ += length_ns;
  load_.busy_ns += length_ns;
  load_.longest_step_ns = std::max(load_.longest_step_ns, length_ns);
}

LoadShedder::Load LoadShedder::Load::scaled(double share) const {
  const auto part = [share](LocalNs whole_ns) { return std::llround(share * static_cast<double>(whole_ns)); };
  return {part(busy_ns), part(longest_step_ns), part(answer_ns)};
}

bool LoadShedder::Load::is_busy() const { return busy_ns > kMostBusyNs || longest_step_ns > kLongestStepNs; }

void LoadShedder::close_epoch(bool has_searched, bool hears_a_sample) {
  const Load all = std::exchange(load_, {});
  const auto wanted_ns = static_cast<double>(std::max<LocalNs>(std::exchange(wanted_ns_, 0), 1));
  const std::optional<LocalNs> computed_ns = std::exchange(computed_ns_, std::nullopt);
  const double own_share = computed_ns ? std::min(static_cast<double>(*computed_ns) / wanted_ns, 1.0) : 1;
  mostly_waits_ = own_share < 0.5;
  const bool has_missed = std::exchange(is_late_, false);
  const bool is_late = has_missed && all.answer_ns > kSlowAnswerNs;
  const bool was_overrun = overrun_epochs_ > 0;
  follow_pressure(has_missed, all.answer_ns, std::llround((1 - own_share) * wanted_ns));
  const bool is_overrun = overrun_epochs_ > 0;
  const Load own = is_overrun ? all : all.scaled(own_share);

  shed_for_own_load(own, is_late && own.answer_ns > kSlowAnswerNs, has_searched, hears_a_sample);
  bounds_.follow(
      all.answer_ns > kSlowAnswerNs || (all.is_busy() && !has_searched),
      all.answer_ns < kQuickAnswerNs && all.busy_ns < kEasyBusyNs && signal_.level + peers_.level == 0);
  shedding_.fine_bounds = bounds_.level > 0;
  choose_searches(all.is_busy() || is_late);
  choose_slot(has_missed);
  choose_pool();

  // Searches are dear on any processor, and end by themselves. Haste would outlast them by half a minute.
  const bool is_slow =
      (own.is_busy() || (shedding_.fine_bounds && own.answer_ns >= kQuickAnswerNs) || shedding_.signal) &&
      (!has_searched || is_processor_slow_);
  if (was_overrun && !is_overrun) hurried_epochs_ = 0;
  follow_haste(is_slow || is_overrun, all.is_busy() || shedding_.fine_bounds);
}

void LoadShedder::shed_for_own_load(const Load& own, bool is_late, bool has_searched, bool hears_a_sample) {
  // Searches are the dearest work, and may be all that it takes to keep up.
  const bool is_swamped = own.is_busy() && !has_searched;
  const bool has_room = own.busy_ns < kEasyBusyNs;
  peers_.follow(is_late || (is_swamped && shedding_.signal),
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
void LoadShedder::follow_haste(bool is_slow, bool is_behind) {
  has_recovered_ = blames_processor_ && !is_processor_slow_ && !is_behind;
  const auto follow = [this](int& epochs, bool is_so) {
    epochs = is_so ? kHurriedEpochs : has_recovered_ ? 0 : std::max(epochs - 1, 0);
  };
  follow(hurried_epochs_, is_slow && is_behind);
  follow(short_epochs_, is_behind);
  blames_processor_ = is_hurried() && (blames_processor_ || is_processor_slow_);
  epochs_behind_ += is_behind ? 1 : 0;
}

// Each miss raises a pressure, and each timely answer lowers it.
void LoadShedder::follow_pressure(bool has_missed, LocalNs answer_ns, LocalNs waited_ns) {
  const bool is_idle = !mostly_waits_ || (!has_missed && waited_ns < kIdleWaitNs);
  if (is_idle) {
    pressure_ *= kIdleMemory;
  } else if (has_missed) {
    pressure_ += kPressurePerMiss * (1 - pressure_);
  } else {
    pressure_ *= answer_ns < kFreeCoreAnswerNs ? kFreeCoreMemory : kTimelyMemory;
  }
  const bool is_overrun =
      overrun_epochs_ > 0 ? answer_ns > kUsualMarginNs : has_missed && pressure_ > kOverrunPressure;
  overrun_epochs_ = is_overrun ? kOverrunEpochs : std::max(overrun_epochs_ - (is_idle ? 2 : 1), 0);
}

// Steps of the golden ratio give each device early and late slots evenly. Under pressure it leaves out the
// last.
void LoadShedder::choose_slot(bool has_missed) {
  turn_ = std::fmod(turn_ + std::numbers::phi, 1);
  slot_ = mostly_waits_ ? turn_ * (has_missed ? kEarlySlots : 1 - pressure_) : 0;
}

double LoadShedder::extra_margin_s() const {
  return slot_ > 0 && overrun_epochs_ == 0 ? kMarginPerPressureS * pressure_ : 0;
}

// Peers take seconds to win back, so the pool stays small until the misses have long been over.
void LoadShedder::choose_pool() {
  const bool is_called_for = mostly_waits_ && pressure_ >= kPressurePerMiss && can_spare_peers_;
  small_pool_epochs_ = is_called_for ? kHurriedEpochs : std::max(small_pool_epochs_ - 1, 0);
  if (small_pool_epochs_ > 0 && !shedding_.most_peers) shedding_.most_peers = kSharedCorePeers;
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
