#include "timing/word_sync.h"

#include <bit>
#include <set>

#include "gnss/parity.h"
#include "timing/bit_sync.h"
#include "timing/time_belief.h"

namespace canopy::device {
namespace {

constexpr int kBitMs = kWordMs / gnss::kLnavWordBits;
// A word is checked with the last two bits of the one before it.
constexpr int kCheckedBits = gnss::kLnavWordBits + 2;
// A change of bit is read only from sums with this much power, and within 60 degrees of a whole or half turn.
constexpr float kLeastPower = 4;
constexpr float kLeastCosine = 0.5F;
// The share of words that fail where they truly start, because a bit was misread.
constexpr double kMisreadShare = 0.05;
constexpr int kLeastRefuting = 5;

// The words that were checked at one start. Satellites often send the same word, and those pass or fail
// together, so only different words are evidence for one start over another.
struct Start {
  std::set<std::uint32_t> passed;
  std::set<std::uint32_t> failed;
  int passes = 0;
  int failures = 0;
};
using Starts = std::array<Start, gnss::kLnavWordBits>;  // by the reference's number of the bit, within a word

// The log-likelihood ratio of the words at a start, if it is the true one and if the true one is `shift` bits
// away.
double evidence(const Start& start, int shift) {
  const double chance = gnss::lnav_chance_of_parity(shift);
  return static_cast<double>(start.passed.size()) * std::log((1 - kMisreadShare) / chance) +
         static_cast<double>(start.failed.size()) * std::log(kMisreadShare / (1 - chance));
}

// Whether the words favour this start over every other with certainty. The others share the risk.
bool is_certain(const Starts& starts, int bit) {
  const double least = kCertainEvidence + std::log(gnss::kLnavWordBits - 1);
  for (int shift = 1; shift < gnss::kLnavWordBits; ++shift) {
    const Start& other = starts[(bit + shift) % gnss::kLnavWordBits];
    if (evidence(starts[bit], shift) - evidence(other, shift) < least) return false;
  }
  return true;
}

void check_words(const BlockSeries& track, Epoch epoch, int quarter, Starts& starts) {
  std::uint32_t bits = 0;  // up to a common sign, which parity ignores
  int run = 0;
  std::complex<float> before;
  double power = 0;
  for (const Block& block : track.blocks) power += std::norm(block.taps[hal::kPromptTap]) - block.fill;
  power /= static_cast<double>(track.blocks.size());
  if (!(power > kLeastPower)) return;
  const std::complex<float> turn = bit_turn(track, power);
  for (std::size_t b = 0; b + 1 < track.blocks.size(); ++b) {
    const std::complex<float> sum = staggered_sums(track.blocks[b], track.blocks[b + 1])[quarter];
    const std::complex<float> product = std::conj(before * turn) * sum;
    before = sum;
    const bool clear = std::abs(product.real()) > std::max(kLeastPower, kLeastCosine * std::abs(product));
    run = clear ? run + 1 : 1;
    bits = bits << 1U | ((bits & 1U) ^ (product.real() < 0 ? 1U : 0U));
    if (run < kCheckedBits) continue;
    Start& next = starts[(epoch * gnss::kBitsPerSecond + track.blocks[b].bit + 1) % gnss::kLnavWordBits];
    const bool passes = gnss::lnav_parity_holds(bits);
    ++(passes ? next.passes : next.failures);
    (passes ? next.passed : next.failed).insert((bits & 1U) != 0 ? ~bits : bits);
  }
}

}  // namespace

WordSync find_words(std::span<const BlockSeries> tracks, Epoch epoch, double edge_ms) {
  const auto edge_quarters = static_cast<int>(std::lround(-edge_ms / hal::kMsPerQuarter));
  const int quarter = (edge_quarters + hal::kQuarters) % hal::kQuarters;
  Starts starts;
  for (const BlockSeries& track : tracks) {
    if (track.id.system == gnss::System::kGps) check_words(track, epoch, quarter, starts);
  }
  WordSync sync;
  for (int bit = 0; bit < gnss::kLnavWordBits; ++bit) {
    const Start& start = starts[bit];
    const auto error_ms =
        static_cast<int>(std::remainder(-bit * kBitMs - quarter * hal::kMsPerQuarter, kWordMs));
    if (is_certain(starts, bit)) sync.error_ms = error_ms;
    if (error_ms == -edge_quarters * hal::kMsPerQuarter)
      sync.refutes = start.failures >= kLeastRefuting && start.failures > start.passes;
  }
  return sync;
}

}  // namespace canopy::device
