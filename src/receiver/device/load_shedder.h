// Decides what a device sheds, from how long its steps and its answers have lately taken.
//
// A poor epoch costs more to bound than a good one, and a late answer makes the next epoch poorer. Unless it
// sheds work, a device that is once behind therefore stays behind.
//
// A device can be short of CPU in two ways, and each has its own remedy. If its answer does not fit before
// the deadline, it sheds fine bounds and then peers. If its work does not fit in the second, it sheds
// searches and then signal. Less signal would not shorten an answer, but the last of it can delay its start.
#pragma once

#include <bitset>
#include <random>

#include "base/types.h"
#include "device/shedding.h"

namespace canopy::device {

class LoadShedder {
 public:
  explicit LoadShedder(std::uint64_t entropy) : random_(entropy) {}

  // A step began so long after the time that was asked for.
  void note_wait(LocalNs late_ns);
  // The device has worked, or waited for a core, for so long in one step.
  void note_step(LocalNs length_ns);
  // The answer began `waited_ns` after the time that was set for it, and then took `worked_ns`. It `is_late`
  // if it has missed its deadline, or nearly.
  void note_answer(LocalNs waited_ns, LocalNs worked_ns, bool is_late);
  void note_processor(bool is_slow) { is_processor_slow_ = is_slow; }
  // Ends an epoch, and decides on the next. A device `hears_a_sample` if it has far more neighbours than
  // peers.
  void close_epoch(bool has_searched, bool hears_a_sample);

  const Shedding& shedding() const { return shedding_; }
  // Whether it has lately been short of CPU, so that its answers may begin earlier than usual.
  bool is_hurried() const { return hurried_epochs_ > 0; }
  // Whether the last epoch ended its haste because a slow processor is fast again. How late its answers were
  // then says nothing of the next.
  bool has_recovered() const { return has_recovered_; }
  std::uint64_t epochs_behind() const { return epochs_behind_; }

 private:
  // How much of one kind of work is shed.
  struct Remedy {
    int most_level;
    int patience;  // so many of the last epochs that were behind raise the level
    int level = 0;
    std::bitset<8> were_behind{};  // since the level last changed
    int easy_epochs = 0;           // in a row

    void follow(bool is_behind, bool is_easy);
    void set(int to_level);
  };
  void choose_searches(bool is_behind);
  void follow_haste(bool is_short);

  std::mt19937_64 random_;
  Shedding shedding_;
  double search_chance_ = 1;
  int turn_epochs_ = 0;  // for which it may still search, however far behind
  Remedy bounds_{1, 1};  // they cost less than an earlier answer does, so they go at once
  Remedy signal_{1, 2};
  Remedy own_part_{1, 2};
  Remedy peers_{2, 5};      // they take seconds to win back
  int hurried_epochs_ = 0;  // still to come
  int waiting_epochs_ = 0;  // in a row, whose answers began late
  std::uint64_t epochs_behind_ = 0;
  bool is_processor_slow_ = false;
  bool blames_processor_ = false;  // it has been slow during this haste
  bool has_recovered_ = false;

  // Of the open epoch.
  LocalNs busy_ns_ = 0;  // for which the device wanted a core
  LocalNs longest_step_ns_ = 0;
  LocalNs answer_ns_ = 0;
  bool is_late_ = false;
};

}  // namespace canopy::device
