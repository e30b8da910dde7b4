// Small fixed-size records of the recent past.
#pragma once

#include <algorithm>
#include <array>
#include <limits>

#include "base/types.h"

namespace canopy::link {

inline constexpr LocalNs kLongAgo = std::numeric_limits<LocalNs>::min() / 2;

// A running device polls its link more often than this.
inline constexpr LocalNs kLongestStepNs = kNsPerSecond;

inline LocalNs to_ns(double seconds) { return static_cast<LocalNs>(seconds * kNsPerSecond); }
inline double to_s(LocalNs time) { return static_cast<double>(time) / kNsPerSecond; }

// Bytes by the time of their use. Past N entries the oldest is merged into the next, which errs on the safe
// side.
template <std::size_t N>
class ByteMeter {
 public:
  void add(LocalNs now, int bytes) {
    if (entries_[newest_].at == now) {
      entries_[newest_].bytes += bytes;
      return;
    }
    newest_ = (newest_ + 1) % N;
    if (now - entries_[newest_].at < kMemoryNs) entries_[(newest_ + 1) % N].bytes += entries_[newest_].bytes;
    entries_[newest_] = {now, bytes};
  }

  int since(LocalNs start) const {
    int sum = 0;
    for (const Entry& entry : entries_) sum += entry.at > start ? entry.bytes : 0;
    return sum;
  }

 private:
  static constexpr LocalNs kMemoryNs = 6 * kNsPerSecond;
  struct Entry {
    LocalNs at = kLongAgo;
    int bytes = 0;
  };
  std::array<Entry, N> entries_{};
  std::size_t newest_ = 0;
};

// The highest value noted in each of the last N local seconds, the present one included.
template <int N>
class RecentPeaks {
 public:
  void note(LocalNs now, int value) {
    const std::int64_t second = now / kNsPerSecond;
    for (std::int64_t old = std::max(second_, second - N) + 1; old <= second; ++old) {
      peaks_[(old + N) % N] = 0;
    }
    second_ = std::max(second_, second);
    peaks_[second_ % N] = std::max(peaks_[second_ % N], value);
  }

  // Of the last `seconds`.
  int highest(LocalNs now, int seconds = N) {
    note(now, 0);
    int peak = 0;
    for (int age = 0; age < seconds; ++age) peak = std::max(peak, peaks_[(second_ + N - age) % N]);
    return peak;
  }

  int sum(LocalNs now) {
    note(now, 0);
    int total = 0;
    for (const int peak : peaks_) total += peak;
    return total;
  }

 private:
  std::array<int, N> peaks_{};
  std::int64_t second_ = 0;
};

class TokenBucket {
 public:
  explicit TokenBucket(double tokens = 0) : tokens_(tokens) {}

  void refill(LocalNs now, double per_second, double depth) {
    const double elapsed_s =
        filled_at_ == kLongAgo ? 0 : static_cast<double>(now - filled_at_) / kNsPerSecond;
    if (tokens_ < depth) tokens_ = std::min(depth, tokens_ + std::max(elapsed_s, 0.0) * per_second);
    filled_at_ = now;
  }
  void set(double tokens) { tokens_ = tokens; }
  int available() const { return static_cast<int>(tokens_); }
  bool take() {
    if (tokens_ < 1) return false;
    tokens_ -= 1;
    return true;
  }

 private:
  double tokens_;
  LocalNs filled_at_ = kLongAgo;
};

}  // namespace canopy::link
