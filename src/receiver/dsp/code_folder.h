// Takes the carrier off five milliseconds of samples and adds them up into one.
//
// The code repeats every millisecond, so one correlation with the sum equals five with its parts. The code
// slips 0.003 chips in a millisecond at 5 kHz of Doppler, which blurs the sum evenly about its centre.
#pragma once

#include <memory>
#include <optional>

#include "dsp/kernels/integer_kernels.h"

namespace canopy::dsp {

class CodeFolder {
 public:
  struct Coverage {
    int samples = 0;    // delivered, of the quarter's
    double centre = 0;  // their mean index in the block
  };

  explicit CodeFolder(hal::SampleSource& source) : source_(source) {}

  void forget_frames() { seen_.clear(); }
  void begin_block(const hal::Replica& replica);
  // If no sample was delivered, signal() is left as it was.
  Coverage fold_quarter(int quarter);
  const Folded& signal() const { return signal_; }

 private:
  struct Tuned {
    Carrier carrier;
    std::optional<double> hz;
  };

  void tune(const hal::Replica& replica);
  void see_frames(std::int64_t first, std::int64_t end);

  Planes<std::int16_t, 2 * kFrame> sum_;
  Folded signal_;
  hal::SampleSource& source_;
  std::array<std::unique_ptr<Tuned>, gnss::kMaxPrn> tuned_;  // each satellite's last carrier
  const Carrier* carrier_ = nullptr;
  std::int64_t first_seen_ = 0;
  std::vector<const hal::Sample*> seen_;        // frames from that one on; null if lost
  int offset_ = 0;                              // of the block's first sample in its frame
  const hal::Sample* const* frames_ = nullptr;  // the block's, in seen_
  std::array<FoldTerm, hal::kMsPerBlock> terms_{};
};

}  // namespace canopy::dsp
