// Works out an epoch's budget, from how long its steps and its answers have lately taken.
//
// A poor epoch costs more to bound than a good one, and a late answer makes the next epoch poorer. Unless it
// sheds work, a device that is once behind therefore stays behind.
//
// A device can be short of CPU in two ways, and each has its own remedy. If its answer does not fit before
// the deadline, it sheds fine bounds and then peers. If its work does not fit in the second, it sheds
// searches and then signal. Less signal would not shorten an answer, but the last of it can delay its start.
//
// Haste costs a whole crowd its good fixes, so only a device's own computing can call for it. One that waits
// for a core keeps the timetable that its peers see, however long it waits, and answers in a slot.
#pragma once

#include <bitset>
#include <random>

#include "base/types.h"
#include "device/core_queue.h"
#include "device/lateness.h"

namespace canopy::device {

class CpuMeter {
 public:
  explicit CpuMeter(std::uint64_t entropy, bool is_guest = false);

  // A step began so long after the time that was asked for.
  void note_wait(LocalNs late_ns);
  // The device has worked, or waited for a core, for so long in one step.
  void note_step(LocalNs length_ns);
  // Of the open epoch's steps, it has computed for so long. Without this call, all its waits count as work.
  void note_computing(LocalNs computed_ns) { computed_ns_ = computed_ns; }
  struct Answer {
    LocalNs waited_ns = 0;                     // from the time that was set for it until it began
    LocalNs worked_ns = 0;                     // from then until it was ready, without a wait for the disk
    bool is_late = false;                      // it has missed its deadline, or nearly
    LocalNs delay_ns = waited_ns + worked_ns;  // all that the margin before the deadline had to hold
    std::optional<LocalNs> computed_ns{};      // of that, if the host can tell
    LocalNs intake_ns = 0;                     // the end of the wait, in which it took in the last messages
    bool has_kept_slot = true;  // and not taken a late one, whose miss says nothing of the span
  };
  void note_answer(const Answer& answer);
  // Whether to leave out an answer that has only `left_ns` until its deadline.
  bool should_rest(LocalNs left_ns) const { return queue_.should_rest(left_ns); }
  // In place of note_answer().
  void note_rest(LocalNs waited_ns);
  // The device has had a turn to search.
  void note_search(bool was_cut_short) { was_cut_short_ = was_cut_short; }
  void note_processor(bool is_slow) { is_processor_slow_ = is_slow; }
  // The answer was a fix with so many peers, and this bound for sound signals.
  void note_fix(int peers, double sound_bound_m);
  // Ends an epoch, and decides on the next. A device `hears_a_sample` if it has far more neighbours than
  // peers.
  void close_epoch(bool has_searched, bool hears_a_sample);

  Budget budget() const;
  // As in Budget.
  bool is_short() const { return short_epochs_ > 0; }
  bool is_hurried() const { return hurried_epochs_ > 0; }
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
  // What an epoch has asked of the processor.
  struct Load {
    LocalNs busy_ns = 0;  // for which the device wanted a core
    LocalNs longest_step_ns = 0;
    LocalNs answer_ns = 0;

    Load scaled(double share) const;
    bool is_busy() const;
  };
  void shed_for_own_load(const Load& own, bool is_late, bool has_searched, bool hears_a_sample);
  void shed_for_crowded_core();
  void choose_searches(bool is_behind);
  void share_searches(std::optional<bool> was_cut_short);
  void follow_haste(bool is_slow, bool is_behind);

  bool is_guest_;
  std::mt19937_64 random_;
  CoreQueue queue_;
  Lateness lateness_;
  Shedding shedding_;
  double search_chance_ = 1;
  int turn_epochs_ = 0;  // for which it may still search, however far behind
  Remedy bounds_{1, 1};  // they cost less than an earlier answer does, so they go at once
  Remedy signal_{1, 2};
  Remedy own_part_{1, 2};
  Remedy swamped_{1, 4};          // signal and peers, on a crowded core
  Remedy peers_{1, 5};            // they take seconds to win back
  int hurried_epochs_ = 0;        // still to come
  int short_epochs_ = 0;          // likewise
  int pooled_epochs_ = 0;         // for which its last large pool still counts
  int small_pool_epochs_ = 0;     // still to come
  bool can_spare_peers_ = false;  // by its last fix
  int waiting_epochs_ = 0;        // in a row, whose answers began late
  std::uint64_t epochs_behind_ = 0;
  bool is_processor_slow_ = false;
  bool blames_processor_ = false;  // it has been slow during this haste

  // Of the open epoch.
  Load load_;
  LocalNs wanted_ns_ = 0;  // its steps and all its waits, even those that may be pauses
  std::optional<LocalNs> computed_ns_;
  bool is_late_ = false;
  std::optional<bool> was_cut_short_;
};

}  // namespace canopy::device
