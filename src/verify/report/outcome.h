// A device's truth and output, paired second by second.
#pragma once

#include "check/folder.h"
#include "check/rules/fix_error.h"

namespace canopy::report {

// page/run.js names them in this order.
enum class Grade { kNoFix, kGood, kPoor, kWrongOutsideEnvelope, kViolation };

// Points into the records that it was made from.
struct Outcome {
  Epoch epoch = 0;
  check::Place truth;
  bool covered = false;
  const check::OutputLine* line = nullptr;
  std::optional<check::FixError> error;  // of a fix
  bool breaks_sound_bounds = false;      // of a covered fix

  Grade grade() const;
  bool is_wrong() const { return error && (!error->inside_bounds || breaks_sound_bounds); }
  // Each is of a fix. One that breaks only a sound bound is measured against those.
  double bound_h_m() const { return breaks_sound_bounds ? line->sound_bound_h_m : line->bound_h_m; }
  double bound_v_m() const { return breaks_sound_bounds ? line->sound_bound_v_m : line->bound_v_m; }
  bool breaks_horizontal() const { return !(error.value().horizontal_m <= bound_h_m()); }
  bool breaks_vertical() const { return !(error.value().vertical_m <= bound_v_m()); }
  // The larger of the two ratios, or zero without a fix.
  double error_over_bound() const;
};

// In order: each epoch with a truth line, and the fixes of the windows in which the device enters and leaves.
std::vector<Outcome> outcomes_of(const check::DeviceRecords& records, const check::RunInfo& run);

// The fix with the largest error over its bound or, in a run without truth, the widest bound. Null if none.
const Outcome* worst_fix(std::span<const Outcome> outcomes, const check::RunInfo& run);

// Keeps every `stride_s`-th second, the worst fix, and the seconds in which outages and wrong fixes begin and
// end.
std::vector<Outcome> thin(std::span<const Outcome> outcomes, const check::RunInfo& run, int stride_s);

}  // namespace canopy::report
