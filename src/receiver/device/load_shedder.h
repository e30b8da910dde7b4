// Decides what a device sheds, from how long its steps and its answers have lately taken.
//
// A worse epoch costs more to bound than a good one, and a late answer makes the next epoch worse. Unless it
// sheds work, a device that is once behind therefore stays behind.
//
// Searches go by lot, since a search that loses its samples finds nothing: each device halves its chance when
// it is behind, and devices that share a machine then find the signal a few at a time. The rest goes by
// levels.
#pragma once

#include <bitset>
#include <random>

#include "base/types.h"
#include "device/shedding.h"

namespace canopy::device {

class LoadShedder {
 public:
  explicit LoadShedder(std::uint64_t entropy) : random_(entropy) {}

  // The device has worked, or waited for a core, for so long in one step.
  void note_step(LocalNs length_ns);
  // The answer began `waited_ns` after the time that was set for it, and then took `worked_ns`.
  void note_answer(LocalNs waited_ns, LocalNs worked_ns);
  // Ends an epoch, and decides on the next.
  void close_epoch(bool has_searched);

  const Shedding& shedding() const { return shedding_; }
  // Whether its answers have lately been slow for lack of CPU, so that they should begin earlier than usual.
  bool is_hurried() const { return level_ > 0; }
  std::uint64_t epochs_behind() const { return epochs_behind_; }

 private:
  void choose_level(bool is_behind);

  std::mt19937_64 random_;
  Shedding shedding_;
  double search_chance_ = 1;
  int level_ = 0;
  std::bitset<8> were_behind_;  // the last epochs, since the level last rose
  // In a row.
  int waiting_epochs_ = 0;
  int easy_epochs_ = 0;
  int idle_epochs_ = 0;
  std::uint64_t epochs_behind_ = 0;

  // Of the open epoch.
  LocalNs busy_ns_ = 0;
  LocalNs longest_step_ns_ = 0;
  LocalNs answer_ns_ = 0;
};

}  // namespace canopy::device
