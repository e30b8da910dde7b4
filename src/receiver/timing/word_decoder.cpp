#include "timing/word_decoder.h"

#include "base/statistics.h"

namespace canopy::device {
namespace {

// How much of a carrier is left after each further 20 ms, with a walker's echoes and 2 Hz of error.
constexpr std::array kCoherence{0.85, 0.7, 0.55, 0.4};
// A burst in one block decides nothing.
constexpr double kMostProduct = 2;
// Parity covers the last two bits of the word before.
constexpr int kEarlierBits = 2;
constexpr std::size_t kBeam = 128;
constexpr double kLeastChance = 0.9;
// Sums that give the best word a greater lead are scaled down, so that a changed word soon replaces it.
constexpr float kMostLead = 12;

struct Guess {
  std::uint32_t sent = 0;  // the latest bit is the lowest
  float score = 0;
};

}  // namespace

void WordDecoder::add(std::span<const Block> blocks, int first_bit, double level) {
  for (int b = 0; b < std::ssize(blocks); ++b) {
    const int bit = blocks[b].bit - first_bit;
    if (bit < 0 || bit >= gnss::kLnavWordBits) continue;
    for (int lag = 1; lag <= std::min({kLags, b, bit + kEarlierBits}); ++lag) {
      const float product =
          (std::conj(blocks[b - lag].taps[hal::kPromptTap]) * blocks[b].taps[hal::kPromptTap]).real();
      sums_(lag - 1, bit) += static_cast<float>(std::clamp(
          2 * kCoherence[lag - 1] * level / (1 + 3 * level) * product, -kMostProduct, kMostProduct));
    }
  }
}

// A beam search. The signal does not show the word's polarity, so the bit before it is taken to be zero.
void WordDecoder::decode(std::uint32_t given, std::uint32_t given_mask) {
  // For each bit, what it scores as a zero after each pattern of earlier bits. A one scores the opposite.
  constexpr int kPatterns = 1 << kLags;
  static const auto kSigns =
      Eigen::Matrix<float, kPatterns, kLags>::NullaryExpr([](Eigen::Index earlier, Eigen::Index lag) {
        return (earlier >> lag & 1) == 0 ? 1.0F : -1.0F;
      }).eval();
  const Eigen::Matrix<float, kPatterns, gnss::kLnavWordBits> scores = kSigns.lazyProduct(sums_.matrix());
  const auto extend = [&](Guess guess, int bit, std::uint32_t value) {
    return Guess{guess.sent << 1U | value, guess.score + scores((guess.sent ^ -value) % kPatterns, bit)};
  };
  std::vector<Guess> beam{{0b00}, {0b10}};
  beam.reserve(2 * kBeam);
  for (int bit = 0; bit < gnss::kLnavDataBits; ++bit) {
    const int place = gnss::kLnavDataBits - 1 - bit;
    const bool is_given = (given_mask >> place & 1U) != 0;
    for (std::size_t k = 0, size = beam.size(); k < size; ++k) {
      if (!is_given) beam.push_back(extend(beam[k], bit, 1));
      beam[k] = extend(beam[k], bit, is_given ? given >> place & 1U : 0);
    }
    if (beam.size() <= kBeam) continue;
    select_rank(std::span(beam), kBeam, [](const Guess& guess) { return -guess.score; });
    beam.resize(kBeam);
  }
  constexpr std::uint32_t kDataMask = (1U << gnss::kLnavDataBits) - 1;
  for (Guess& guess : beam) {
    const std::uint32_t word = gnss::lnav_word(guess.sent & kDataMask, guess.sent >> gnss::kLnavDataBits);
    for (int bit = gnss::kLnavDataBits; bit < gnss::kLnavWordBits; ++bit)
      guess = extend(guess, bit, word >> (gnss::kLnavWordBits - 1 - bit) & 1U);
  }
  std::ranges::partial_sort(beam, beam.begin() + 2, std::greater{}, &Guess::score);
  double odds = 0;
  for (const Guess& guess : beam) odds += std::exp(guess.score - beam[0].score);
  data_.reset();
  if (kLeastChance * odds < 1) data_ = beam[0].sent >> gnss::kLnavParityMasks.size() & kDataMask;
  sums_ *= kMostLead / std::max(beam[0].score - beam[1].score, kMostLead);
}

}  // namespace canopy::device
