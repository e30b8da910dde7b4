// How a burst's samples are dealt in turn to some twenty combs, as in a polyphase filter.
#pragma once

#include "generator/mix_kernels.h"

namespace canopy::generator {

// Over a burst each code is held at its nominal rate, and is right in the middle.
inline constexpr int kBurstFrames = 5;

// Whether the aliases of a signal on every `stride`th sample stay this far from the multiples of the chip
// rate, near which they would look like the signal at another Doppler shift. The stride is a prime.
bool keeps_aliases_clear(int samples_per_frame, int stride, double clear_hz);

class Combs {
 public:
  // A stretch of one comb: the burst's samples first, first + count(), and so on.
  struct Run {
    int first = 0;
    int chunks = 0;  // at most kMaxChunksInRun
    int place = 0;   // of its first sample, with one comb stored after another
  };

  // Picks a count that keeps the aliases clear by 30 kHz.
  explicit Combs(int samples_per_frame);

  int count() const { return count_; }
  // By comb, then by time.
  const std::vector<Run>& runs() const { return runs_; }
  // A burst's samples, and some spare ones after them.
  std::size_t room() const;
  // Puts the samples in the order of time. Both have room().
  void interleave(std::span<const hal::Sample> by_comb, std::span<hal::Sample> by_time) const;

 private:
  int count_;
  int comb_samples_;  // whole chunks
  std::vector<Run> runs_;
};

}  // namespace canopy::generator
