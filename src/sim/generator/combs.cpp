#include "generator/combs.h"

#include <algorithm>
#include <cmath>
#include <cstring>

namespace canopy::generator {
namespace {

// Beyond any Doppler shift that a receiver searches.
constexpr double kLeastAliasDistanceHz = 30e3;
// A band-limited code has no trace of the chip rate's higher multiples.
constexpr int kChipRateMultiples = 4;

// Samples are transposed in squares of this side.
constexpr int kSide = 8;
using Row = std::uint16_t __attribute__((vector_size(kSide * sizeof(hal::Sample))));
using Square = std::array<Row, kSide>;

int divide_up(int count, int size) { return (count + size - 1) / size; }

int combs_for(int samples_per_frame) {
  // Primes that divide no code's period in milliseconds.
  for (const int combs : {23, 19, 17, 13, 11, 7, 3}) {
    if (keeps_aliases_clear(samples_per_frame, combs, kLeastAliasDistanceHz)) return combs;
  }
  return 1;
}

// Three of these transpose a square.
Square shuffled(const Square& rows) {
  Square result;
  for (int k = 0; k < kSide / 2; ++k) {
    result[2 * k] = __builtin_shufflevector(rows[k], rows[k + kSide / 2], 0, 8, 1, 9, 2, 10, 3, 11);
    result[2 * k + 1] = __builtin_shufflevector(rows[k], rows[k + kSide / 2], 4, 12, 5, 13, 6, 14, 7, 15);
  }
  return result;
}

}  // namespace

bool keeps_aliases_clear(int samples_per_frame, int stride, double clear_hz) {
  const double spacing_hz = 1000.0 * samples_per_frame / stride;
  for (int multiple = 1; multiple <= kChipRateMultiples; ++multiple) {
    const double alias = std::round(multiple * gnss::kChipRateHz / spacing_hz);
    if (alias < stride && std::abs(alias * spacing_hz - multiple * gnss::kChipRateHz) < clear_hz)
      return false;
  }
  return samples_per_frame % stride != 0;
}

Combs::Combs(int samples_per_frame)
    : count_(combs_for(samples_per_frame)),
      comb_samples_(divide_up(samples_per_frame * kBurstFrames, count_ * kChunkSamples) * kChunkSamples) {
  for (int comb = 0; comb < count_; ++comb) {
    for (int done = 0; done < comb_samples_; done += kMaxChunksInRun * kChunkSamples) {
      runs_.push_back({comb + done * count_,
                       std::min(kMaxChunksInRun, (comb_samples_ - done) / kChunkSamples),
                       comb * comb_samples_ + done});
    }
  }
}

std::size_t Combs::room() const { return divide_up(count_, kSide) * kSide * comb_samples_; }

// The last square of a row has spare combs. It goes first, so that what it spills is written over.
void Combs::interleave(std::span<const hal::Sample> by_comb, std::span<hal::Sample> by_time) const {
  const std::ptrdiff_t count = count_;
  const std::ptrdiff_t length = comb_samples_;
  for (std::ptrdiff_t comb = (count - 1) / kSide * kSide; comb >= 0; comb -= kSide) {
    for (std::ptrdiff_t at = 0; at < length; at += kSide) {
      Square square;
      for (int k = 0; k < kSide; ++k)
        std::memcpy(&square[k], &by_comb[(comb + k) * length + at], sizeof(Row));
      square = shuffled(shuffled(shuffled(square)));
      for (int k = 0; k < kSide; ++k)
        std::memcpy(static_cast<void*>(&by_time[(at + k) * count + comb]), &square[k], sizeof(Row));
    }
  }
}

}  // namespace canopy::generator
