// Finds the causes of trouble in what the counters have done lately.
#pragma once

#include <deque>

#include "daemon/status.h"

namespace canopy::daemon {

struct ProblemText {
  Problem problem;
  std::string_view code;
  std::string_view sentence;
};

// In the order of Problem.
std::span<const ProblemText> problem_texts();

class Diagnosis {
 public:
  // A cause shows for this long after its last sign. Neighbours greet and range several times within it.
  static constexpr double kWindowS = 10;

  // Call every second or two, with the time since the daemon started.
  void record(const Status& status, double age_s);
  std::vector<Problem> problems(const Status& now) const;

 private:
  std::deque<std::pair<double, Status>>
      history_;  // the first is the newest that is a window old, once one is
};

}  // namespace canopy::daemon
