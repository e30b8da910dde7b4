#include "dsp/code_folder.h"

#include "dsp/kernels/float_kernels.h"

namespace canopy::dsp {
namespace {

// The carrier within a millisecond is tuned in these steps, which lose at most 0.001 dB.
constexpr double kCarrierStepHz = 16;
constexpr double kFrameCentre = (kFrame - 1) / 2.0;
constexpr std::array<hal::Sample, kFrame> kSilence{};

std::int8_t to_phasor_scale(double value) {
  // Truncation rounds down once the value is positive, and is much quicker than lround.
  return static_cast<std::int8_t>(static_cast<int>(value * kPhasorScale + 128.5) - 128);
}

}  // namespace

void CodeFolder::tune(const hal::Replica& replica) {
  std::unique_ptr<Tuned>& tuned = tuned_[replica.prn - 1];
  if (!tuned) tuned = std::make_unique<Tuned>();
  carrier_ = &tuned->carrier;
  const double carrier_hz = std::rint(replica.doppler_hz / kCarrierStepHz) * kCarrierStepHz;
  if (tuned->hz == carrier_hz) return;
  tuned->hz = carrier_hz;
  const double step_cycles = carrier_hz / hal::kSampleRateHz;
  FloatFrame phasors;
  fill_phasors(-kFrameCentre * step_cycles, step_cycles, phasors);
  to_carrier(phasors, tuned->carrier);
}

void CodeFolder::see_frames(std::int64_t first, std::int64_t end) {
  const auto seen_end = [&] { return first_seen_ + std::ssize(seen_); };
  if (first < first_seen_ || first > seen_end() || end - first_seen_ > hal::kViewedFrames) {
    seen_.clear();
    first_seen_ = first;
  }
  while (seen_end() < end) {
    const std::span<const hal::Sample> frame = source_.frame(seen_end());
    seen_.push_back(frame.size() == kFrame ? frame.data() : nullptr);
  }
  frames_ = &seen_[first - first_seen_];
}

void CodeFolder::begin_block(const hal::Replica& replica) {
  tune(replica);
  offset_ = static_cast<int>(replica.first_sample & (kFrame - 1));
  const std::int64_t first_frame = (replica.first_sample - offset_) / kFrame;
  see_frames(first_frame, first_frame + hal::kMsPerBlock + (offset_ > 0 ? 1 : 0));
  const std::complex<double> turn = phasor(replica.doppler_hz * gnss::kCodePeriodS);
  std::complex<double> carrier =
      phasor(replica.carrier_cycles + replica.doppler_hz * kFrameCentre / hal::kSampleRateHz);
  for (FoldTerm& term : terms_) {
    term.cos = to_phasor_scale(carrier.real());
    term.sin = to_phasor_scale(carrier.imag());
    carrier = product(carrier, turn);
  }
}

CodeFolder::Coverage CodeFolder::fold_quarter(int quarter) {
  Coverage coverage;
  // Each millisecond of the block is the end of one frame and then the start of the next.
  for (int next = 0; next < (offset_ > 0 ? 2 : 1); ++next) {
    const int from = next == 0 ? offset_ : 0;
    const int to = next == 0 ? kFrame : offset_;
    FoldTerms terms;
    for (int k = 0; k < hal::kMsPerQuarter; ++k) {
      const int ms = quarter * hal::kMsPerQuarter + k;
      const hal::Sample* frame = frames_[ms + next];
      terms[k] = terms_[ms];
      terms[k].frame = frame != nullptr ? frame : kSilence.data();
      if (frame == nullptr) continue;
      coverage.samples += to - from;
      coverage.centre += (to - from) * ((ms + next) * kFrame + (from + to - 1) / 2.0 - offset_);
    }
    fold(terms, from / kChunk * kChunk, (to + kChunk - 1) / kChunk * kChunk, &sum_.re[next * kFrame],
         &sum_.im[next * kFrame]);
  }
  if (coverage.samples == 0) return coverage;
  coverage.centre /= coverage.samples;
  wipe(&sum_.re[offset_], &sum_.im[offset_], *carrier_, signal_);
  return coverage;
}

}  // namespace canopy::dsp
