#include "device/load_shedder.h"

#include <algorithm>
#include <array>
#include <utility>

namespace canopy::device {
namespace {

struct Level {
  Shedding sheds;
  int easy_ms;    // a few answers in a row that are quicker than this take the device down a level
  int behind_ms;  // a slower answer is behind. From the second level on, it has all but missed its deadline
  int patience;   // so many recent epochs that were behind take the device up a level
};
// Coarser bounds cost less than an earlier answer, which has less of the peers' signal, so they come early.
// Peers take seconds to win back, so they go only once deadlines are being missed.
// journal/system/bounded-epoch.md has what each level saves and costs.
constexpr std::array<Level, 5> kLevels{{
    {{}, 0, 100, 1},
    {{.fine_bounds = true}, 60, 400, 3},
    {{.fine_bounds = true, .signal = true}, 200, 290, 3},
    {{.fine_bounds = true, .signal = true, .most_peers = 32}, 230, 290, 3},
    {{.fine_bounds = true, .signal = true, .most_peers = 16}, 200, 290, 3},
}};
// A longer step outlasts the samples that the correlator holds.
constexpr LocalNs kLongestStepNs = 300 * kNsPerMs;
// Like a level's two times, for all the steps of an epoch.
constexpr LocalNs kEasyBusyNs = 450 * kNsPerMs;
constexpr LocalNs kMostBusyNs = 700 * kNsPerMs;
// Under both of these the load has ended, and the device sheds nothing.
constexpr LocalNs kIdleAnswerNs = 40 * kNsPerMs;
constexpr LocalNs kIdleBusyNs = 150 * kNsPerMs;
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
  waiting_epochs_ = waited_ns > kIdleAnswerNs ? waiting_epochs_ + 1 : 0;
  answer_ns_ = worked_ns + (waiting_epochs_ > 1 || is_hurried() ? waited_ns : 0);
}

void LoadShedder::close_epoch(bool has_searched) {
  const bool is_late = answer_ns_ > kLevels.at(level_).behind_ms * kNsPerMs;
  const bool is_behind = is_late || busy_ns_ > kMostBusyNs || longest_step_ns_ > kLongestStepNs;
  // Searches are the dearest work, and may be all that it takes to keep up. They end before the answer
  // begins.
  choose_level(is_late || (is_behind && !has_searched));

  // A find takes some epochs to become a fix, so a device keeps its turn for as long as it keeps up.
  search_chance_ =
      std::clamp(search_chance_ * (is_behind ? 0.5 : kSearchChanceRise), kLeastSearchChance, 1.0);
  const bool sheds_searches =
      (is_behind || shedding_.searches) && !std::bernoulli_distribution(search_chance_)(random_);
  shedding_ = kLevels.at(level_).sheds;
  shedding_.searches = sheds_searches;
  epochs_behind_ += is_behind || level_ > 0 ? 1 : 0;
  busy_ns_ = longest_step_ns_ = answer_ns_ = 0;
}

void LoadShedder::choose_level(bool is_behind) {
  const bool is_easy = answer_ns_ < kLevels.at(level_).easy_ms * kNsPerMs && busy_ns_ < kEasyBusyNs;
  const bool is_idle = answer_ns_ < kIdleAnswerNs && busy_ns_ < kIdleBusyNs;
  easy_epochs_ = is_easy ? easy_epochs_ + 1 : 0;
  idle_epochs_ = is_idle ? std::min(idle_epochs_ + 1, kIdleEpochs) : 0;
  were_behind_ <<= 1;
  were_behind_[0] = is_behind;
  if (std::cmp_greater_equal(were_behind_.count(), kLevels.at(level_).patience)) {
    were_behind_.reset();
    level_ = std::min<int>(level_ + 1, kLevels.size() - 1);
  } else if (idle_epochs_ == kIdleEpochs) {
    level_ = easy_epochs_ = 0;
    were_behind_.reset();
  } else if (easy_epochs_ >= kEasyEpochs) {
    level_ = std::max(level_ - 1, 0);
    easy_epochs_ = 0;
  }
}

}  // namespace canopy::device
