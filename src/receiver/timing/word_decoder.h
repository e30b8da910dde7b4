// Decodes one word of the GPS message that is too weak to read at once, from its repetitions.
#pragma once

#include "correlation/window.h"
#include "gnss/parity.h"

namespace canopy::device {

// The products of nearby bits need no carrier phase, so they add up over satellites and frames. The word is
// the one with valid parity whose signs fit those sums best.
class WordDecoder {
 public:
  // Takes in a satellite of this power in a block. The word starts at `first_bit`, as Block::bit counts.
  void add(std::span<const Block> blocks, int first_bit, double level);
  // The data bits in `given_mask` are those of `given`. The first is the highest of 24.
  void decode(std::uint32_t given, std::uint32_t given_mask);
  // The 24 data bits, if the last decode() found them likely.
  std::optional<std::uint32_t> data() const { return data_; }

 private:
  static constexpr int kLags = 4;

  // For each bit and each of the bits before it, half the log-likelihood ratio by which the two are equal.
  Eigen::Array<float, kLags, gnss::kLnavWordBits> sums_ = decltype(sums_)::Zero();
  std::optional<std::uint32_t> data_;
};

}  // namespace canopy::device
