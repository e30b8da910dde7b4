#include "dsp/code_scanner.h"

#include <mutex>

#include "dsp/code_replica.h"
#include "dsp/normalise.h"
#include "hal/shared_spectrum.h"

namespace canopy::dsp {
namespace {

static_assert(hal::kMostSharedBins <= kMostBinShift);
// A second has no more. A longer call shares only so many.
constexpr std::size_t kMostKeptBlocks = 50;
// The code is advanced in these steps of a lag.
constexpr int kPhases = 16;
// The carrier within a millisecond may be this far off, which loses 0.001 dB.
constexpr double kNearCarrierHz = 8;

const ShortFrame& advance_by(int phase) {
  static const std::vector<ShortFrame> all = [] {
    std::vector<ShortFrame> advances(kPhases);
    FloatFrame factors;
    for (int each = 0; each < kPhases; ++each) {
      fill_advance(static_cast<double>(each) / kPhases, factors);
      to_fractions(factors, 1, advances[each]);
    }
    return advances;
  }();
  return all[phase];
}

const ShortFrame& conjugate_spectrum_of(int prn) {
  static std::array<std::once_flag, gnss::kMaxPrn> made;
  static std::array<std::unique_ptr<ShortFrame>, gnss::kMaxPrn> all;
  std::call_once(made.at(prn - 1), [prn] {
    all[prn - 1] = std::make_unique<ShortFrame>();
    to_fractions(CodeReplica::of(prn).conjugate_spectrum(),
                 kCodeSpectrumRms * std::sqrt(kFrame) / kReplicaScale, *all[prn - 1]);
  });
  return *all[prn - 1];
}

// Truncation rounds down once the value is positive, and is much quicker than lround.
int nearest(double value) { return static_cast<int>(value + 128.5) - 128; }

}  // namespace

// The block's ends are rounded to whole chunks, by at most 8 microseconds. Returns the fold's energy.
float CodeScanner::fold(Block& block) {
  const std::int64_t first = (block.replica.first_sample + kChunk / 2) & -kChunk;
  const int edge = static_cast<int>(first & (kFrame - 1));
  const std::int64_t first_frame = (first - edge) / kFrame;
  const int frames = hal::kMsPerBlock + (edge > 0 ? 1 : 0);
  const int skipped = static_cast<int>(first_frame & 1);  // of the first pair
  BlockTerms terms{};
  std::uint32_t delivered = 0;  // a bit for each frame of the pairs
  const std::uint32_t wanted = ((1U << frames) - 1) << skipped;
  for (int pair = 0; pair < std::ssize(terms.pairs); ++pair) {
    const unsigned halves = wanted >> 2 * pair & 3;
    const FramePairs::View view =
        halves != 0 ? frames_.at((first_frame >> 1) + pair, halves) : FramePairs::View{terms.pairs[0]};
    terms.pairs[pair] = view.samples;
    delivered |= view.delivered << 2 * pair;
  }
  const auto weigh = [&](int ms, std::complex<double> weight) {
    if ((delivered >> (ms + skipped) & 1) == 0) return;
    terms.cos[ms + skipped] = nearest(weight.real());
    terms.sin[ms + skipped] = nearest(weight.imag());
  };
  const std::complex<double> turn = phasor(block.replica.doppler_hz * gnss::kCodePeriodS);
  std::complex<double> carrier = kBlockPhasorScale;
  double index_sum = 0;
  block.samples = 0;
  for (int ms = 0; ms < frames; ++ms) {
    if (ms < hal::kMsPerBlock) {
      weigh(ms, carrier);
      carrier = product(carrier, turn);
    }
    if ((delivered >> (ms + skipped) & 1) == 0) continue;
    const int from = ms == 0 ? edge : 0;
    const int to = ms == hal::kMsPerBlock ? edge : kFrame;
    block.samples += to - from;
    index_sum += (to - from) * (ms * kFrame + (from + to - 1) / 2.0);
  }
  if (block.samples == 0) return 0;
  block.centre = index_sum / block.samples - static_cast<double>(block.replica.first_sample - first + edge);
  const float energy = fold_block(terms, skipped, edge, kFrame, work_);
  if (edge == 0) return energy;
  // The samples before the edge are those of the next frames.
  weigh(0, 0);
  weigh(hal::kMsPerBlock, carrier);
  return energy + fold_block(terms, skipped + 1, 0, edge, work_);
}

const CodeScanner::Block& CodeScanner::make(const hal::Replica& replica) {
  kept_ = std::min(kept_ + 1, kMostKeptBlocks);
  if (blocks_.size() < kept_) blocks_.push_back(std::make_unique<Block>());
  Block& block = *blocks_[kept_ - 1];
  block.replica = replica;
  const float energy = fold(block);
  if (energy == 0) {
    block.samples = 0;
    return block;
  }
  if (std::abs(replica.doppler_hz - carrier_hz_) > kNearCarrierHz) {
    carrier_hz_ = replica.doppler_hz;
    fill_carrier(-carrier_hz_ / hal::kSampleRateHz, carrier_);
  }
  fill_spectrum(work_, energy, carrier_, block.spectrum);
  return block;
}

const CodeScanner::Block* CodeScanner::find(const hal::Replica& replica) const {
  for (const std::unique_ptr<Block>& block : std::span(blocks_).first(kept_)) {
    if (hal::bins_apart(block->replica, replica)) return block.get();
  }
  return nullptr;
}

void CodeScanner::add_powers(const Block& block, const hal::Replica& replica, hal::LagProfile& sum) {
  if (block.samples == 0) return;
  // How far the code is into its period at the start of a frame, if it ran at the nominal rate to be in the
  // right place at the block's centre.
  const double centre = block.centre + static_cast<double>(block.replica.first_sample - replica.first_sample);
  const double advance = std::fmod(replica.code_phase_chips, gnss::kCodeChips) / hal::kLagChips +
                         centre * replica.doppler_hz / gnss::kCarrierHz -
                         static_cast<double>(replica.first_sample & (kFrame - 1));
  const auto phases = static_cast<int>(std::llrint(kPhases * advance) & (kPhases * kFrame - 1));
  const float mean =
      correlate_lags(block.spectrum, hal::bins_apart(block.replica, replica).value_or(0),
                     conjugate_spectrum_of(replica.prn), advance_by(phases % kPhases), work_, lags_);
  if (mean <= 0) return;
  const float fill = static_cast<float>(block.samples) / hal::kSamplesPerBlock;
  const float peak = add_lag_powers(lags_, phases / kPhases, fill / mean, -fill, sum);
  // Only a strong signal has raised the mean, and needs this second pass.
  const float noise = noise_without_peak(mean, peak, CodeReplica::of(replica.prn).peak_share_of_lags());
  if (noise < mean) add_lag_powers(lags_, phases / kPhases, fill / noise - fill / mean, 0, sum);
}

void CodeScanner::scan(std::span<const hal::Replica> replicas, hal::LagProfile& sum) {
  // A call that shares nothing takes the same memory again, which is still in the cache.
  if (std::ranges::none_of(replicas, [&](const hal::Replica& each) { return find(each) != nullptr; }))
    forget_spectra();
  for (const hal::Replica& replica : replicas) {
    const Block* const kept = find(replica);
    add_powers(kept != nullptr ? *kept : make(replica), replica, sum);
  }
}

}  // namespace canopy::dsp
