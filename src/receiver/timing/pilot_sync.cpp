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
    Channel& channel = channels_.emplace_back();
    channel.system = satellite.id.system;
    for (BitBlock block : bit_blocks(satellite, reference, 0, to_s)) {
      double& chips = block.replica.code_phase_chips;
      chips = std::fmod(chips + (period_ms - reach_ms % period_ms) * gnss::kChipsPerMs,
                        period_ms * gnss::kChipsPerMs);
      channel.replicas.push_back(block.replica);
    }
    const int shifts = std::min(2 * reach_ms + 1, period_ms);
    channel.last.fill(Prompts::Zero(shifts));
    channel.sums.setZero(shifts);
    channel.variances.setZero(shifts);
  }
}

void PilotSearch::advance(hal::Correlator& correlator) {
  static_assert(kLags == std::tuple_size_v<decltype(Channel::last)>);
  const std::int64_t last_start = correlator.end_sample() - hal::kSamplesPerBlock;
  // One call for each system lets the correlator filter the samples once. All pilots' blocks start together.
  for (auto first = channels_.begin(); first != channels_.end();) {
    const auto last =
        std::find_if(first, channels_.end(), [&](const Channel& c) { return c.system != first->system; });
    const std::span<Channel> channels(first, last);
    first = last;
    std::vector<hal::Replica> replicas(channels.size());
    std::vector<float> fills(channels.size());
    Eigen::ArrayXXcf prompts(channels.front().sums.size(), channels.size());
    for (std::size_t& b = channels.front().done;
         b < channels.front().replicas.size() && channels.front().replicas[b].first_sample <= last_start;
         ++b) {
      std::ranges::transform(channels, replicas.begin(),
                             [&](const Channel& channel) { return channel.replicas.at(b); });
      correlator.correlate_shifts(replicas, static_cast<int>(prompts.rows()),
                                  {prompts.data(), static_cast<std::size_t>(prompts.size())}, fills);
      for (Eigen::Index c = 0; c < prompts.cols(); ++c) channels[c].add(prompts.col(c), fills[c]);
    }
  }
}

// Neighbouring blocks share a chip of the secondary code. At a wrong time that gives their product a mean of
// up to a sixth of a block's power, which would add up to certainty in a strong signal, so it is taken off.
// Galileo's products cancel over its short code.
void PilotSearch::Channel::add(const Eigen::Ref<const Prompts>& prompts, float fill) {
  const float share = pins_time(system) ? static_cast<float>(kChanceShare) : 0;
  const Eigen::ArrayXf products =
      ((last[0] + last[1]).conjugate() * prompts).real() - share * (last[0].abs2() - last_fill);
  last_fill = fill;
  sums += products;
  variances += products.square();
  last[1].swap(last[0]);
  last[0] = prompts;
}

PilotEvidence PilotSearch::finish() const {
  PilotEvidence evidence;
  for (const Channel& channel : channels_) {
    for (int shift = 0; shift <= 2 * reach_ms_; ++shift) {
      const Eigen::Index at = shift % channel.sums.size();
      evidence.add(channel.system, shift - reach_ms_, channel.sums[at], channel.variances[at]);
    }
  }
  return evidence;
}

}  // namespace canopy::device
