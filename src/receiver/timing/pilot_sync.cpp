#include "timing/pilot_sync.h"

#include "acquisition/collective_detector.h"

namespace canopy::device {
namespace {

// Each block is multiplied with this many before it. Two take in every pair of Galileo's five blocks, whose
// products then cancel at any wrong time, and 40 ms still bears a walker's echoes and 4 Hz of error.
constexpr std::size_t kLags = 2;

// At a wrong time that is a whole number of primary codes off, the blocks hold the pilot with signs that are
// random, but the same on every device. Pooling does not average their products away, so each device takes
// off the most that they could add: a share of what the blocks' power would give, which covers many weak
// satellites, and some deviations of the products of those whose power is clear.
constexpr double kChanceShare = 0.2;
constexpr double kChanceSigmas = 5;
constexpr double kClearPowerSigmas = 2.5;

// One satellite's sums.
struct Products {
  std::array<std::complex<double>, kLags> sums{};
  std::array<double, kLags> squares{};  // of the products' sizes
  double pairs = 0;
  double power = 0;  // of a block, above the noise
  double looks = 0;
};

Products multiply(const BlockSeries& track) {
  Products products;
  for (std::size_t b = 0; b < track.blocks.size(); ++b) {
    const Block& block = track.blocks[b];
    products.power += std::norm(block.taps[hal::kPromptTap]) - block.fill;
    products.looks += block.fill;
    for (std::size_t lag = 1; lag <= std::min(kLags, b); ++lag) {
      const Block& earlier = track.blocks[b - lag];
      const std::complex<double> product =
          std::conj(earlier.taps[hal::kPromptTap]) * block.taps[hal::kPromptTap];
      products.sums[lag - 1] += product;
      products.squares[lag - 1] += std::norm(product);
      products.pairs += earlier.fill * block.fill;
    }
  }
  products.power /= std::max(products.looks, 1.0);
  return products;
}

// The most sensitive test, while the frequency is right.
double in_phase_sigmas(std::span<const Products> satellites) {
  double sum = 0;
  double variance = 0;
  double chance_variance = 0;
  for (const Products& each : satellites) {
    const double clear = std::max(each.power - kClearPowerSigmas / std::sqrt(each.looks), 0.0);
    sum += ((each.sums[0] + each.sums[1]).real() - kChanceShare * each.pairs * each.power) / (1 + clear);
    variance += each.pairs / 2 + square(kChanceShare * each.pairs) / each.looks;
    chance_variance += each.pairs * square(clear / (1 + clear));
  }
  return (sum - kChanceSigmas * std::sqrt(chance_variance)) / std::sqrt(variance);
}

// A test that holds as a train pulls away, and each satellite's frequency goes its own way. Random signs give
// each sum the power of its terms together, and no one satellite can decide.
double any_phase_sigmas(std::span<const Products> satellites) {
  constexpr double kMostPower = 10;
  double sum = 0;
  for (const Products& each : satellites) {
    for (std::size_t lag = 0; lag < kLags; ++lag)
      sum += std::min(std::norm(each.sums[lag]) / (each.squares[lag] + 1e-9), kMostPower) - 1;
  }
  const auto terms = static_cast<double>(kLags * satellites.size());
  return gaussian_sigmas(sum / std::sqrt(terms), terms) - kChanceSigmas;
}

}  // namespace

double pilot_sigmas(std::span<const BlockSeries> tracks, gnss::System system) {
  std::vector<Products> satellites;
  for (const BlockSeries& track : tracks) {
    if (track.id.system != system) continue;
    if (const Products products = multiply(track); products.pairs >= 1) satellites.push_back(products);
  }
  if (satellites.empty()) return 0;
  const double in_phase = in_phase_sigmas(satellites);
  // Galileo's wrong times repeat in every satellite and every 100 ms, which the second test takes for a
  // pilot.
  if (!pins_time(system)) return in_phase;
  return std::max(in_phase, any_phase_sigmas(satellites));
}

void PilotEvidence::Sums::add(const Sums& newer, float memory) {
  if (newer.sums.empty()) return;
  sums.scale(memory);
  variances.scale(memory * memory);
  for (int ms = -kTimeReachMs; ms <= kTimeReachMs; ++ms) {
    sums.add(ms, newer.sums.at(ms));
    variances.add(ms, newer.variances.at(ms));
  }
}

double PilotEvidence::Sums::log_likelihood(int error_ms) const {
  const double variance = variances.at(error_ms);
  return variance > 0 ? square(std::max(sums.at(error_ms), 0.0)) / (2 * variance) : 0;
}

void PilotEvidence::add(gnss::System system, int error_ms, double sum, double variance) {
  for (Sums* each : {&all_, &pinning_}) {
    if (each == &pinning_ && !pins_time(system)) continue;
    each->sums.add(error_ms, sum);
    each->variances.add(error_ms, variance);
  }
}

void PilotEvidence::add(const PilotEvidence& newer, float memory) {
  all_.add(newer.all_, memory);
  pinning_.add(newer.pinning_, memory);
}

void PilotEvidence::shift(std::int64_t ms) {
  for (Sums* each : {&all_, &pinning_}) {
    each->sums.shift(ms);
    each->variances.shift(ms);
  }
}

PilotSearch::PilotSearch(const Reference& reference, const Sky& sky, int reach_ms, double to_s)
    : reach_ms_(reach_ms) {
  for (const Satellite& satellite : sky) {
    const gnss::Signal& signal = gnss::signal_of(satellite.id);
    if (!signal.has_pilot()) continue;
    const int period_ms = signal.tiered_period_ms();
    const int shifts = std::min(2 * reach_ms + 1, period_ms);
    if (systems_.empty() || systems_.back().system != satellite.id.system) {
      Pilots& pilots = systems_.emplace_back();
      pilots.system = satellite.id.system;
      pilots.sums.setZero(shifts, Eigen::NoChange);
      pilots.products.setZero(shifts, Eigen::NoChange);
    }
    Channel& channel = systems_.back().channels.emplace_back();
    for (BitBlock block : bit_blocks(satellite, reference, 0, to_s)) {
      double& chips = block.replica.code_phase_chips;
      chips = std::fmod(chips + (period_ms - reach_ms % period_ms) * gnss::kChipsPerMs,
                        period_ms * gnss::kChipsPerMs);
      channel.replicas.push_back(block.replica);
    }
    channel.last.fill(Prompts::Zero(shifts));
  }
}

// One call for each system lets the correlator filter the samples once. All pilots' blocks start together.
void PilotSearch::advance(hal::Correlator& correlator) {
  const std::int64_t last_start = correlator.end_sample() - hal::kSamplesPerBlock;
  for (Pilots& pilots : systems_) {
    std::vector<Channel>& channels = pilots.channels;
    std::vector<hal::Replica> replicas(channels.size());
    std::vector<float> fills(channels.size());
    Eigen::ArrayXXcf prompts(pilots.sums.rows(), channels.size());
    for (std::size_t& b = pilots.done;
         b < channels.front().replicas.size() && channels.front().replicas[b].first_sample <= last_start;
         ++b) {
      std::ranges::transform(channels, replicas.begin(),
                             [&](const Channel& channel) { return channel.replicas.at(b); });
      correlator.correlate_shifts(replicas, static_cast<int>(prompts.rows()),
                                  {prompts.data(), static_cast<std::size_t>(prompts.size())}, fills);
      for (Eigen::Index c = 0; c < prompts.cols(); ++c) pilots.add(channels[c], prompts.col(c), fills[c]);
    }
  }
}

// The terms are both parts of the block's product with each of the two before it, and an allowance.
// Neighbouring blocks share a chip of the secondary code. At a wrong time that gives their product a mean of
// up to a sixth of a block's power, which would add up to certainty in a strong signal, so it is taken off.
// Galileo's products cancel over its short code.
void PilotSearch::Pilots::add(Channel& channel, const Eigen::Ref<const Prompts>& prompts, float fill) {
  auto& last = channel.last;
  static_assert(kLags == std::tuple_size_v<decltype(Channel::last)> && kTerms == 2 * kLags + 1);
  const float share = pins_time(system) ? static_cast<float>(kChanceShare) : 0;
  const Prompts near = last[0].conjugate() * prompts;
  const Prompts far = last[1].conjugate() * prompts;
  decltype(sums) terms(sums.rows(), kTerms);
  terms << near.real(), near.imag(), far.real(), far.imag(), share * (channel.last_fill - last[0].abs2());
  sums += terms;
  for (int i = 0, pair = 0; i < kTerms; ++i) {
    for (int j = i; j < kTerms; ++j) products.col(pair++) += terms.col(i) * terms.col(j);
  }
  channel.last_fill = fill;
  last[1].swap(last[0]);
  last[0] = prompts;
}

std::pair<Eigen::ArrayXf, Eigen::ArrayXf> PilotSearch::Pilots::sums_and_variances(double offset_hz) const {
  const std::complex<float> turn = std::polar(1.0F, static_cast<float>(2 * kPi * offset_hz * gnss::kBitS));
  const Eigen::Matrix<float, kTerms, 1> weights(turn.real(), turn.imag(), (turn * turn).real(),
                                                (turn * turn).imag(), 1);
  Eigen::Matrix<float, decltype(products)::ColsAtCompileTime, 1> pair_weights;
  for (int i = 0, pair = 0; i < kTerms; ++i) {
    for (int j = i; j < kTerms; ++j) pair_weights[pair++] = (i == j ? 1.0F : 2.0F) * weights[i] * weights[j];
  }
  return {sums.matrix() * weights, products.matrix() * pair_weights};
}

// A new find's carrier may be half a guess off, which turns its pilots' products. Only the systems that do
// not pin the time choose the frequency. The others' products then keep their random signs at every wrong
// time, so the choice adds nothing to the risk of taking one.
std::optional<double> PilotSearch::shown_offset_hz() const {
  // The products repeat every 50 Hz.
  constexpr double kStepHz = 2.5;
  constexpr int kSteps = 9;
  // Noise passes this at some time and frequency in one epoch of 100, and only wastes that epoch's evidence.
  constexpr float kLeastLogLikelihood = 9;
  std::optional<double> shown_hz;
  float most = kLeastLogLikelihood;
  for (const Pilots& pilots : systems_) {
    for (int step = -kSteps; step <= kSteps && !pins_time(pilots.system); ++step) {
      const auto [sums, variances] = pilots.sums_and_variances(step * kStepHz);
      const float peak = (sums.max(0).square() / (2 * variances.max(1))).maxCoeff();
      if (peak > most) std::tie(most, shown_hz) = std::pair(peak, step * kStepHz);
    }
  }
  return shown_hz;
}

PilotEvidence PilotSearch::finish() const {
  const std::optional<double> shown_hz = shown_offset_hz();
  PilotEvidence evidence;
  evidence.is_at_own_frequency = shown_hz.has_value();
  for (const Pilots& pilots : systems_) {
    const auto [sums, variances] = pilots.sums_and_variances(shown_hz.value_or(0));
    for (int shift = 0; shift <= 2 * reach_ms_; ++shift)
      evidence.add(pilots.system, shift - reach_ms_, sums[shift % sums.size()],
                   variances[shift % sums.size()]);
  }
  return evidence;
}

}  // namespace canopy::device
