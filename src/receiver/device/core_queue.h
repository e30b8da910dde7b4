// Finds a device's place among the answers that share its core.
//
// A good answer needs the last grids, so all of a machine's answers want the same tenth of a second. The
// devices cannot see one another, but each sees how long its own answer has waited. They spread their answers
// over a span that grows until those waits are short, or until its start would be too early for a good fix.
// Past the core's capacity the last in the queue rest, and every device has its share of that.
#pragma once

#include <array>
#include <cstdint>

#include "base/types.h"
#include "device/budget.h"

namespace canopy::device {

class CoreQueue {
 public:
  explicit CoreQueue(std::uint64_t entropy);

  // An answer has waited so long for a core, before it began and in between. It took `worked_ns` from its
  // beginning to its end, and `is_late` if it has missed its deadline, or nearly.
  void note_answer(LocalNs waited_ns, LocalNs worked_ns, bool is_late);
  // Whether to leave out an answer that has only `left_ns` until its deadline.
  bool should_rest(LocalNs left_ns) const;
  // In place of note_answer().
  void note_rest();
  // In all its steps, the device has waited so long for a core.
  void close_epoch(LocalNs waited_ns, bool has_searched);

  bool is_crowded() const;
  std::optional<Budget::Slot> slot() const;

 private:
  double place() const;
  void follow_wait(double wait_s, bool has_missed);

  std::array<double, 2> last_waits_s_{};
  double epoch_wait_s_ = 0;  // lately
  double long_wait_s_ = 0;   // the same over ten seconds or so
  double span_s_ = 0;
  double usual_span_s_ = 0;
  double turn_;                // from 0 to 1
  int misses_ = 0;             // in a row
  bool has_queued_ = false;    // its last answer, for longer than usual
  bool was_idle_ = false;      // in the last epoch
  LocalNs usual_work_ns_ = 0;  // of an answer
};

}  // namespace canopy::device
