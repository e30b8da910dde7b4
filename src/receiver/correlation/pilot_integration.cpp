#include "correlation/pilot_integration.h"

#include "base/statistics.h"

namespace canopy::device {
namespace {

// The longest lag, in blocks. An oscillator's flicker has taken most of the phase by then.
constexpr int kLags = 12;
// The frequency offsets that are tried. Past the last, a block itself loses 1.5 dB.
constexpr int kOffsets = 32;
constexpr float kOffsetStepHz = 1;
// The error of a reference's frequency, as the scale of Student's distribution with 4 degrees of freedom.
constexpr float kReferenceHz = 2.5;
// The spread of the carrier's frequency within a window. An Allan deviation of 5e-10 is 0.8 Hz, and what is
// left of the ramp adds to it. A walker's direct path is also off by the error of dead reckoning, and its
// echoes by up to twice its speed.
constexpr float kStandingHz = 1;
constexpr float kWalkingHz = 1.5;
constexpr float kEchoHz = 5;
constexpr float kEchoShare = 1.0F / 3;
constexpr float kUnsteadyHz = 4;
// People stop and start every few seconds.
constexpr float kModelMemory = 0.8F;
// Dropouts and shadowing spread this much of any carrier over all frequencies.
constexpr float kWhiteShare = 0.03F;
// Spectra are sampled at this many frequencies from zero to half the block rate.
constexpr int kBins = 100;
// A window holds at most a second.
constexpr int kMostBlocks = gnss::kBitsPerSecond;

constexpr int kModels = PilotIntegrator::kFadingModels;
using Lags = Eigen::Array<float, kLags, 1>;  // element d is for a lag of d + 1 blocks
using Table = Eigen::Array<float, kOffsets, kModels>;
using Series = Eigen::Array<float, kMostBlocks + kLags, 1>;

using Spectrum = Eigen::Array<float, kBins, 1>;
using ModelLags = Eigen::Array<float, kLags, kModels>;
using ModelRow = PilotIntegrator::ModelOdds;

constexpr auto kRadPerHz = static_cast<float>(2 * kPi * gnss::kBitS);

Lags lag_blocks() { return Lags::LinSpaced(1, kLags); }
Spectrum bins_hz() {
  return (Spectrum::LinSpaced(0, kBins - 1) + 0.5F) * (gnss::kBitsPerSecond / 2.0F / kBins);
}

// Of a carrier whose frequency has this spread. Its mean is 1.
Spectrum spread(float sigma_hz) {
  const Spectrum density = (-(bins_hz() / sigma_hz).square() / 2).max(-30.0F).exp();
  return (1 - kWhiteShare) * density / density.mean() + kWhiteShare;
}

struct Models {
  Models() {
    spectra << spread(kStandingHz), (1 - kEchoShare) * spread(kWalkingHz) + kEchoShare * spread(kEchoHz),
        spread(kUnsteadyHz), Spectrum::Ones();
    to_lags = (lag_blocks().matrix() * bins_hz().matrix().transpose() * kRadPerHz).array().cos() / kBins;
    correlation = to_lags * spectra.matrix();
    for (int f = 0; f < kOffsets; ++f) {
      const float offset_hz = (static_cast<float>(f) - (kOffsets - 1) / 2.0F) * kOffsetStepHz;
      offsets_hz[f] = offset_hz;
      cos.row(f) = (lag_blocks() * kRadPerHz * offset_hz).cos();
      sin.row(f) = (lag_blocks() * kRadPerHz * offset_hz).sin();
      prior[f] = -2.5F * std::log1p(offset_hz * offset_hz / (4 * kReferenceHz * kReferenceHz));
    }
  }

  Eigen::Array<float, kBins, kModels> spectra;
  Eigen::Matrix<float, kLags, kBins> to_lags;
  ModelLags correlation;
  Eigen::Matrix<float, kOffsets, kLags> cos;
  Eigen::Matrix<float, kOffsets, kLags> sin;
  Eigen::Array<float, kOffsets, 1> offsets_hz;
  Eigen::Array<float, kOffsets, 1> prior;
};

const Models& models() {
  static const Models instance;
  return instance;
}

// Each model's Wiener filter for a signal of this level, as weights on the lags. They are also the weights of
// Whittle's likelihood, whose other term is `log_volume` for each block.
struct Filters {
  explicit Filters(float level) {
    const Eigen::Array<float, kBins, kModels> snr = level * models().spectra;
    const Eigen::Array<float, kBins, kModels> gain = snr / (1 + snr);
    zero = gain.colwise().mean();
    lags = models().to_lags.lazyProduct(gain.matrix());
    log_volume = snr.log1p().colwise().mean();
  }

  ModelRow zero;
  ModelLags lags;
  ModelRow log_volume;
};

// The sums of conj(block[b - lag]) * block[b], over the blocks b from `first` on. The parts of a window thus
// divide its products among them, and their sum integrates across their edges.
struct Autocorrelation {
  Autocorrelation() = default;
  Autocorrelation(const Series& re, const Series& im, int first) {
    const Series is_taken =
        (Series::LinSpaced(0, Series::SizeAtCompileTime - 1) > static_cast<float>(first) - 0.5F)
            .cast<float>();
    const Series later_re = re * is_taken;
    const Series later_im = im * is_taken;
    zero = later_re.square().sum() + later_im.square().sum();
    const auto at = [](const Series& series, int lag) { return series.segment<kMostBlocks>(lag); };
    for (int d = 0; d < kLags; ++d) {
      real[d] = (at(re, 0) * at(later_re, d + 1) + at(im, 0) * at(later_im, d + 1)).sum();
      imag[d] = (at(re, 0) * at(later_im, d + 1) - at(im, 0) * at(later_re, d + 1)).sum();
    }
  }

  float zero = 0;
  Lags real = Lags::Zero();
  Lags imag = Lags::Zero();
};

struct Pilot {
  Pilot(const BlockSeries& track, Slice& its_slice) : slice(&its_slice) {
    const auto blocks =
        std::span(track.blocks).first(std::min<std::size_t>(track.blocks.size(), kMostBlocks));
    Series re = Series::Zero();
    Series im = Series::Zero();
    for (std::size_t b = 0; b < blocks.size(); ++b) re[static_cast<int>(b)] = blocks[b].fill;
    const auto first = static_cast<int>(std::min(track.part_from, blocks.size()));
    window_fill = re.sum();
    fill = window_fill - re.head(first).sum();
    pairs = {re, im, first};
    for (int k = 0; k < hal::kPilotTaps; ++k) {
      for (std::size_t b = 0; b < blocks.size(); ++b) {
        re[static_cast<int>(b)] = blocks[b].taps[hal::kFirstPilotTap + k].real();
        im[static_cast<int>(b)] = blocks[b].taps[hal::kFirstPilotTap + k].imag();
      }
      taps[k] = {re, im, first};
      if (k == hal::kPilotTaps / 2) prompt = first == 0 ? taps[k] : Autocorrelation(re, im, 0);
    }
  }

  // Of each offset and model.
  Table log_likelihood(const Filters& filters) const {
    const Eigen::Matrix<float, kLags, kModels> real = filters.lags.colwise() * prompt.real;
    const Eigen::Matrix<float, kLags, kModels> imag = filters.lags.colwise() * prompt.imag;
    const Table form = 2 * (models().cos.lazyProduct(real) + models().sin.lazyProduct(imag)).array();
    return form.rowwise() + (prompt.zero * filters.zero - window_fill * filters.log_volume);
  }

  Slice* slice;
  // Of the whole window so far, which shows the frequency best.
  float window_fill = 0;
  Autocorrelation prompt;
  // Of the present part.
  float fill = 0;
  Autocorrelation pairs;  // of the fills: how many products each lag has
  std::array<Autocorrelation, hal::kPilotTaps> taps;
};

Table probabilities(const Table& logs) {
  constexpr float kNegligibleLog = -30;
  const Table odds = (logs - logs.maxCoeff()).max(kNegligibleLog).exp();
  return odds / odds.sum();
}

// Weighs each lag by the mean of the models' filters, turned to their offsets.
void sum_lags(const Pilot& pilot, const Filters& filters, const Table& shares) {
  const Models& known = models();
  const ModelLags cos = known.cos.transpose().lazyProduct(shares.matrix());
  const ModelLags sin = known.sin.transpose().lazyProduct(shares.matrix());
  const float zero = (shares.colwise().sum() * filters.zero).sum();
  const Lags real = (cos * filters.lags).rowwise().sum() / zero;
  const Lags imag = (sin * filters.lags).rowwise().sum() / zero;
  const Lags matched =
      real * (cos * known.correlation).rowwise().sum() + imag * (sin * known.correlation).rowwise().sum();
  const Lags squared = real.square() + imag.square();
  const auto over_pairs = [&](const Lags& lags) {
    return pilot.pairs.zero + 2 * (lags * pilot.pairs.real).sum();
  };
  // The sum's mean for a signal of power 1, and its variance without one.
  const float signal = over_pairs(matched);
  const float noise = over_pairs(squared);
  Slice& slice = *pilot.slice;
  for (int k = 0; k < hal::kPilotTaps; ++k) {
    const Autocorrelation& tap = pilot.taps[k];
    slice.taps[hal::kFirstPilotTap + k] =
        (tap.zero - pilot.fill + 2 * (real * tap.real + imag * tap.imag).sum()) / signal;
  }
  slice.looks = signal * signal / noise;
  // The signal's product with the noise passes through the weights twice, where the signal passes once. For
  // a Gaussian spectrum that makes the gain this much more than the looks for each block.
  slice.gain = std::sqrt(4.0F / 3) * slice.looks / pilot.pairs.zero;
}

}  // namespace

void PilotIntegrator::integrate(std::span<const BlockSeries> tracks, Grid& grid) {
  std::vector<Pilot> pilots;
  pilots.reserve(grid.slices.size());
  for (Slice& slice : grid.slices) {
    if (gnss::signal_of(slice.id).has_pilot())
      pilots.emplace_back(*std::ranges::find(tracks, slice.id, &BlockSeries::id), slice);
  }
  if (pilots.empty()) return;

  if (tracks.front().part_from == 0) remembered_ = latest_;
  std::vector<double> levels;
  levels.reserve(pilots.size());
  for (const Pilot& pilot : pilots) levels.push_back(pilot.slice->level);
  const Filters filters(static_cast<float>(median(levels)));
  const ModelOdds prior = kModelMemory * remembered_ + (1 - kModelMemory) / kModels;
  Table all = models().prior.replicate<1, kModels>().rowwise() + prior.log();
  std::vector<Table> said;
  said.reserve(pilots.size());
  for (const Pilot& pilot : pilots) all += said.emplace_back(pilot.log_likelihood(filters));
  for (std::size_t p = 0; p < pilots.size(); ++p) sum_lags(pilots[p], filters, probabilities(all - said[p]));
  const Table shares = probabilities(all);
  latest_ = shares.colwise().sum();
  offset_hz_ = (shares.rowwise().sum() * models().offsets_hz).sum();
}

}  // namespace canopy::device
