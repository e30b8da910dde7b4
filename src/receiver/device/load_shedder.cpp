#include "device/load_shedder.h"

#include <algorithm>
#include <array>

namespace canopy::device {
namespace {

constexpr std::array<Shedding, 5> kLevels{{{},
                                           {.fine_bounds = true},
                                           {.fine_bounds = true, .signal = true},
                                           {.fine_bounds = true, .signal = true, .most_peers = 32},
                                           {.fine_bounds = true, .signal = true, .most_peers = 16}}};

// A longer step outlasts the samples that the correlator holds.
constexpr LocalNs kLongestStepNs = 300 * kNsPerMs;

// The time of an epoch's answer, and that of all its steps.
struct Load {
  LocalNs answer_ns;
  LocalNs busy_ns;
};
// Above either of these, the device sheds a level more. Its answers can begin 300 ms before their deadline.
constexpr Load kBehind{220 * kNsPerMs, 700 * kNsPerMs};
// Under both of these it sheds a level less, which costs up to half as much again.
constexpr Load kEasy{150 * kNsPerMs, 450 * kNsPerMs};
// Under both of these the load has ended, and it sheds nothing.
constexpr Load kIdle{40 * kNsPerMs, 150 * kNsPerMs};
// Devices that share a machine get a core in a random order, so one quick answer is chance.
constexpr int kEasyEpochs = 3;
constexpr int kIdleEpochs = 2;

constexpr double kLeastSearchChance = 1.0 / 32;
// It rises more slowly than it falls, since every device on the machine raises it at once.
constexpr double kSearchChanceRise = 1.4;

}  // namespace

void LoadShedder::note_step(LocalNs length_ns) {
  busy_ns_ += length_ns;
  longest_step_ns_ = std::max(longest_step_ns_, length_ns);
}

// A process that was paused also begins its answer late, so a wait counts only from the second in a row.
void LoadShedder::note_answer(LocalNs waited_ns, LocalNs worked_ns) {
  waiting_epochs_ = waited_ns > kIdle.answer_ns ? waiting_epochs_ + 1 : 0;
  answer_ns_ = worked_ns + (waiting_epochs_ > 1 || is_hurried_ ? waited_ns : 0);
}

void LoadShedder::close_epoch(bool has_searched) {
  const bool is_late = answer_ns_ > kBehind.answer_ns;
  const bool is_behind = is_late || busy_ns_ > kBehind.busy_ns || longest_step_ns_ > kLongestStepNs;
  // Searches are the dearest work, and may be all that it takes to keep up. They end before the answer begins.
  choose_level(is_late || (is_behind && !has_searched));

  // A find takes some epochs to become a fix, so a device keeps its turn for as long as it keeps up.
  search_chance_ = std::clamp(search_chance_ * (is_behind ? 0.5 : kSearchChanceRise), kLeastSearchChance, 1.0);
  const bool sheds_searches =
      (is_behind || shedding_.searches) && !std::bernoulli_distribution(search_chance_)(random_);
  shedding_ = kLevels.at(level_);
  shedding_.searches = sheds_searches;
  epochs_behind_ += is_behind || level_ > 0 ? 1 : 0;
  busy_ns_ = longest_step_ns_ = answer_ns_ = 0;
}

void LoadShedder::choose_level(bool is_behind) {
  const auto is_under = [&](const Load& load) { return answer_ns_ < load.answer_ns && busy_ns_ < load.busy_ns; };
  easy_epochs_ = is_under(kEasy) ? easy_epochs_ + 1 : 0;
  idle_epochs_ = is_under(kIdle) ? std::min(idle_epochs_ + 1, kIdleEpochs) : 0;
  is_hurried_ = is_hurried_ || answer_ns_ > kIdle.answer_ns;
  if (is_behind) {
    level_ = std::min<int>(level_ + 1, kLevels.size() - 1);
  } else if (idle_epochs_ == kIdleEpochs) {
    level_ = easy_epochs_ = 0;
    is_hurried_ = false;
  } else if (easy_epochs_ >= kEasyEpochs) {
    level_ = std::max(level_ - 1, 0);
    easy_epochs_ = 0;
  }
}

}  // namespace canopy::device
