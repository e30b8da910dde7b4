#include "dsp/sample_correlator.h"

#include <algorithm>

#include "dsp/code_replica.h"
#include "dsp/fft.h"
#include "dsp/float_kernels.h"
#include "dsp/folder.h"
#include "dsp/jammer_filter.h"
#include "dsp/resampler.h"
#include "dsp/tap_interpolator.h"

namespace canopy::dsp {
namespace {

constexpr float kSamplesPerQuarter = hal::kSamplesPerMs * hal::kMsPerQuarter;
constexpr double kMaxDopplerHz = hal::kSampleRateHz / 2;

// The noise is measured in the very signal that is correlated, which follows gain, gaps, colour and other
// satellites. A strong peak adds to that measure, and is taken out again as far as it exceeds any noise peak.
float noise_without_peak(float measured, float peak, float peak_share) {
  constexpr float kNoisePeak = 16;
  constexpr float kLeastShare = 0.05F;
  const float excess = std::max(0.0F, peak - kNoisePeak * measured);
  return std::max(measured - peak_share * excess, kLeastShare * measured);
}

// How far the code is into its period at the block's first sample, in samples, if it then ran at the nominal
// rate to be in the right place at `centre`.
double code_advance(const hal::Replica& replica, double centre) {
  return std::fmod(replica.code_phase_chips, gnss::kCodeChips) / hal::kLagChips +
         centre * replica.doppler_hz / gnss::kCarrierHz;
}

void validate(const hal::Replica& replica) {
  if (replica.prn < 1 || replica.prn > gnss::kMaxPrn || !std::isfinite(replica.code_phase_chips) ||
      !std::isfinite(replica.carrier_cycles) || !(std::abs(replica.doppler_hz) <= kMaxDopplerHz)) {
    throw std::invalid_argument("a replica has no such satellite, phase or Doppler");
  }
}

std::unique_ptr<Resampler> resampler_if_needed(hal::SampleSource& source) {
  return source.samples_per_frame() == kFrame ? nullptr : std::make_unique<Resampler>(source);
}

}  // namespace

class SampleCorrelator::State {
 public:
  explicit State(hal::SampleSource& source)
      : resampler_(resampler_if_needed(source)), clean_(resampler_ ? *resampler_ : source), folder_(clean_) {}

  std::int64_t end_sample() { return clean_.end_frame() * kFrame; }
  hal::BlockGrid correlate(const hal::Replica& replica);
  void scan(const hal::Replica& replica, hal::LagProfile& sum);

 private:
  const CodeReplica& begin_block(const hal::Replica& replica);
  Taps correlate_folded(const CodeReplica& code, double advance) const;

  std::unique_ptr<Resampler> resampler_;
  JammerFilter clean_;
  Folder folder_;
  FloatFrame lags_;
  FloatFrame spectrum_;
  std::array<std::unique_ptr<CodeReplica>, gnss::kMaxPrn> codes_;  // made when first used
};

const CodeReplica& SampleCorrelator::State::begin_block(const hal::Replica& replica) {
  validate(replica);
  folder_.begin_block(replica);
  std::unique_ptr<CodeReplica>& code = codes_[replica.prn - 1];
  if (!code) code = std::make_unique<CodeReplica>(replica.prn);
  return *code;
}

Taps SampleCorrelator::State::correlate_folded(const CodeReplica& code, double advance) const {
  const double whole = std::floor(2 * advance);
  const std::int64_t first = static_cast<std::int64_t>(whole) - kLatticePrompt;
  LatticeTaps lattice;
  for (int half = 0; half < 2; ++half) {
    const auto taps = correlate_taps(folder_.signal(), code.from_half_sample(first + half));
    for (int k = 0; k < kTapsPerPass; ++k) lattice[2 * k + half] = taps[k];
  }
  return interpolate_taps(lattice, 2 * advance - whole);
}

hal::BlockGrid SampleCorrelator::State::correlate(const hal::Replica& replica) {
  const CodeReplica& code = begin_block(replica);
  hal::BlockGrid grid;
  for (int quarter = 0; quarter < hal::kQuarters; ++quarter) {
    const Folder::Coverage coverage = folder_.fold_quarter(quarter);
    if (coverage.samples == 0) continue;
    const float measured = code.noise_power(autocorrelate(folder_.signal()));
    if (measured <= 0) continue;
    const Taps taps = correlate_folded(code, code_advance(replica, coverage.centre));
    float peak = 0;
    for (const std::complex<float>& tap : taps) peak = std::max(peak, std::norm(tap));
    grid.fill[quarter] = static_cast<float>(coverage.samples) / kSamplesPerQuarter;
    const float scale =
        std::sqrt(grid.fill[quarter] / noise_without_peak(measured, peak, code.peak_share_of_noise()));
    for (int tap = 0; tap < hal::kTaps; ++tap) grid.cells[quarter][tap] = scale * taps[tap];
  }
  return grid;
}

void SampleCorrelator::State::scan(const hal::Replica& replica, hal::LagProfile& sum) {
  const CodeReplica& code = begin_block(replica);
  lags_.re.fill(0);
  lags_.im.fill(0);
  Folder::Coverage block;
  for (int quarter = 0; quarter < hal::kQuarters; ++quarter) {
    const Folder::Coverage coverage = folder_.fold_quarter(quarter);
    if (coverage.samples == 0) continue;
    accumulate(folder_.signal(), lags_);
    block.samples += coverage.samples;
    block.centre += coverage.samples * coverage.centre;
  }
  if (block.samples == 0) return;
  fft(lags_, spectrum_);
  fill_advance(code_advance(replica, block.centre / block.samples), lags_);
  multiply(spectrum_, lags_);
  multiply(spectrum_, code.conjugate_spectrum());
  fft(spectrum_, lags_);

  const PowerSummary power = summarise_power(lags_);
  if (power.mean <= 0) return;
  const float fill = static_cast<float>(block.samples) / hal::kSamplesPerBlock;
  add_power(lags_, fill / noise_without_peak(power.mean, power.peak, code.peak_share_of_lags()), -fill, sum);
}

SampleCorrelator::SampleCorrelator(hal::SampleSource& source) : state_(std::make_unique<State>(source)) {}

SampleCorrelator::~SampleCorrelator() = default;

std::int64_t SampleCorrelator::end_sample() { return state_->end_sample(); }

void SampleCorrelator::correlate(std::span<const hal::Replica> replicas, std::span<hal::BlockGrid> grids) {
  if (grids.size() < replicas.size()) throw std::invalid_argument("there are more replicas than grids");
  for (std::size_t k = 0; k < replicas.size(); ++k) grids[k] = state_->correlate(replicas[k]);
}

void SampleCorrelator::scan(std::span<const hal::Replica> replicas, hal::LagProfile& sum) {
  for (const hal::Replica& replica : replicas) state_->scan(replica, sum);
}

}  // namespace canopy::dsp
