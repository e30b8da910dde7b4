#include "timing/word_sync.h"

#include <bit>
#include <set>

#include "gnss/parity.h"
#include "timing/bit_sync.h"

namespace canopy::device {
namespace {

constexpr int kBitMs = kWordMs / gnss::kLnavWordBits;
// A word is checked with the last two bits of the one before it.
constexpr int kCheckedBits = gnss::kLnavWordBits + 2;
// A change of bit is read only from sums with this much power, and within 60 degrees of a whole or half turn.
constexpr float kLeastPower = 4;
constexpr float kLeastCosine = 0.5F;
// Chance passes one word in 64. Satellites often send the same word, so only different ones count.
constexpr std::size_t kCertainWords = 6;
constexpr int kLeastRefuting = 5;

struct Start {
  std::set<std::uint32_t> passed;
  int passes = 0;
  int failures = 0;
};

void check_words(const BlockSeries& track, Epoch epoch, int quarter,
                 std::span<Start, gnss::kLnavWordBits> starts) {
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
    if (passes) next.passed.insert((bits & 1U) != 0 ? ~bits : bits);
  }
}

}  // namespace

WordSync find_words(std::span<const BlockSeries> tracks, Epoch epoch, double edge_ms) {
  const auto edge_quarters = static_cast<int>(std::lround(-edge_ms / hal::kMsPerQuarter));
  const int quarter = (edge_quarters + hal::kQuarters) % hal::kQuarters;
  std::array<Start, gnss::kLnavWordBits> starts;  // by the reference's number of the bit, within a word
  for (const BlockSeries& track : tracks) {
    if (track.id.system == gnss::System::kGps) check_words(track, epoch, quarter, starts);
  }
  WordSync sync;
  for (int bit = 0; bit < gnss::kLnavWordBits; ++bit) {
    const Start& start = starts[bit];
    const auto error_ms =
        static_cast<int>(std::remainder(-bit * kBitMs - quarter * hal::kMsPerQuarter, kWordMs));
    if (start.passed.size() >= kCertainWords && start.passes > start.failures) sync.error_ms = error_ms;
    if (error_ms == -edge_quarters * hal::kMsPerQuarter)
      sync.refutes = start.failures >= kLeastRefuting && start.failures > start.passes;
  }
  return sync;
}

}  // namespace canopy::device
