// A score for each time error within reach, in whole milliseconds.
#pragma once

#include <algorithm>
#include <vector>

#include "correlation/time_vote.h"

namespace canopy::device {

class TimeScores {
 public:
  struct Best {
    int error_ms = 0;
    double score = 0;
    double runner_up = 0;
  };

  static bool reaches(std::int64_t error_ms) { return std::abs(error_ms) <= kTimeReachMs; }

  // Empty scores hold no memory, which is the usual state of a device that knows the time.
  bool empty() const { return scores_.empty(); }
  void clear() { scores_ = {}; }
  double at(std::int64_t error_ms) const {
    return !empty() && reaches(error_ms) ? scores_[error_ms + kTimeReachMs] : 0;
  }
  void add(std::int64_t error_ms, double score) {
    scores_.resize(2 * kTimeReachMs + 1);
    if (reaches(error_ms)) scores_[error_ms + kTimeReachMs] += static_cast<float>(score);
  }
  void scale(float factor) {
    for (float& score : scores_) score *= factor;
  }

  // The reference's time has been advanced by this much.
  void shift(std::int64_t ms) {
    if (empty()) return;
    TimeScores shifted;
    for (int error_ms = -kTimeReachMs; error_ms <= kTimeReachMs; ++error_ms)
      shifted.add(error_ms, at(error_ms + ms));
    *this = std::move(shifted);
  }

  // The highest score, and the highest that is at least `apart_ms` from it. A tie goes to the smaller error.
  Best best(int apart_ms) const {
    Best best{0, at(0), -1e30};
    for (int size_ms = 1; size_ms <= kTimeReachMs; ++size_ms) {
      for (const int error_ms : {-size_ms, size_ms}) {
        if (at(error_ms) > best.score) best = {error_ms, at(error_ms), best.runner_up};
      }
    }
    for (int error_ms = -kTimeReachMs; error_ms <= kTimeReachMs; ++error_ms) {
      if (std::abs(error_ms - best.error_ms) >= apart_ms)
        best.runner_up = std::max(best.runner_up, at(error_ms));
    }
    return best;
  }

 private:
  std::vector<float> scores_;
};

}  // namespace canopy::device
