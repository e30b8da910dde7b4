#include "acquisition/score_kernels.h"

#include <algorithm>
#include <cmath>
#include <vector>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "acquisition/score_kernels.cpp"
#include <hwy/foreach_target.h>
// Must follow foreach_target.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace canopy::device::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)
namespace hn = hwy::HWY_NAMESPACE;

constexpr int kLags = hal::kSamplesPerMs;
constexpr int kLagsPerStretch = kCellsPerStretch / 2;
using Floats = hn::CappedTag<float, kLagsPerStretch>;
using Octets = hn::CappedTag<std::uint8_t, kCellsPerVector>;
constexpr int kFloatLanes = hn::MaxLanes(Floats());
constexpr int kOctetLanes = hn::MaxLanes(Octets());

// No true cell is helped by a lower score, and compressed_score() of a profile's peak gives no higher one.
constexpr float kLeastScore = -1.5;
constexpr float kMostScore = 7.5;

// Three straight lines follow compressed_score() to within a step of the bytes.
HWY_INLINE auto quantised(hn::Vec<Floats> sigmas, float steps_per_score) {
  const Floats d;
  const auto bent = hn::Min(hn::MulAdd(sigmas, hn::Set(d, 0.35F), hn::Set(d, 2.95F)),
                            hn::MulAdd(sigmas, hn::Set(d, 0.07F), hn::Set(d, 5.2F)));
  const auto score = hn::Clamp(hn::Min(sigmas, bent), hn::Set(d, kLeastScore), hn::Set(d, kMostScore));
  return hn::NearestInt(hn::Mul(hn::Sub(score, hn::Set(d, kLeastScore)), hn::Set(d, steps_per_score)));
}

void score_profile(const hal::LagProfile& profile, float between, int most, ByteScores& scores) {
  const Floats d;
  const hn::Rebind<std::uint16_t, Floats> pairs;
  const hn::Repartition<std::uint8_t, decltype(pairs)> octets;
  auto sum = hn::Zero(d);
  for (int k = 0; k < kLags; k += kFloatLanes) sum = hn::Add(sum, hn::LoadU(d, &profile[k]));
  scores.mean = hn::GetLane(hn::SumOfLanes(d, sum)) / kLags;

  std::array<float, kLags + 1> centred;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  sum = hn::Zero(d);
  for (int k = 0; k < kLags; k += kFloatLanes) {
    const auto value = hn::Sub(hn::LoadU(d, &profile[k]), hn::Set(d, scores.mean));
    hn::StoreU(value, d, &centred[k]);
    sum = hn::MulAdd(value, value, sum);
  }
  centred[kLags] = centred[0];
  scores.per_sigma = 1 / std::sqrt(hn::GetLane(hn::SumOfLanes(d, sum)) / kLags + 1e-12F);

  const float steps_per_score = static_cast<float>(most) / (kMostScore - kLeastScore);
  for (int stretch = 0; stretch < kStretches; ++stretch) {
    auto highest = hn::Set(d, kLeastScore);
    for (int k = stretch * kLagsPerStretch; k < (stretch + 1) * kLagsPerStretch; k += kFloatLanes) {
      const auto here = hn::LoadU(d, &centred[k]);
      const auto on = hn::Mul(here, hn::Set(d, scores.per_sigma));
      const auto off =
          hn::Mul(hn::Add(here, hn::LoadU(d, &centred[k + 1])), hn::Set(d, scores.per_sigma * between));
      highest = hn::Max(highest, hn::Max(on, off));
      const auto both =
          hn::Or(quantised(on, steps_per_score), hn::ShiftLeft<8>(quantised(off, steps_per_score)));
      hn::StoreU(hn::BitCast(octets, hn::DemoteTo(pairs, both)), octets, &scores.cells[std::size_t{2} * k]);
    }
    scores.highest_sigmas[stretch] = hn::GetLane(hn::MaxOfLanes(d, highest));
  }
  std::copy_n(scores.cells.begin(), kClockCells, scores.cells.begin() + kClockCells);
}

// The stretches of the rows that `Vectors` vectors of clocks need stay in the first cache for all places.
template <int Vectors>
HWY_INLINE void highest_sums_from(std::span<const std::uint8_t* const> rows,
                                  std::span<const std::uint16_t> offsets, std::size_t from,
                                  std::uint8_t* highest) {
  const Octets d;
  hn::Vec<Octets> best[Vectors];
  for (auto& each : best) each = hn::Zero(d);
  for (std::size_t place = 0; place < offsets.size(); place += rows.size()) {
    hn::Vec<Octets> sums[Vectors];
#pragma GCC unroll 8
    for (auto& each : sums) each = hn::Zero(d);
    for (std::size_t s = 0; s < rows.size(); ++s) {
      const std::uint8_t* row = rows[s] + from + offsets[place + s];
      // Left alone, GCC gives every load an index and copies every sum, which triples the loop's operations.
      asm("" : "+r"(row));
#pragma GCC unroll 8
      for (std::ptrdiff_t v = 0; v < Vectors; ++v) {
        sums[v] = hn::Add(sums[v], hn::LoadU(d, row + v * kOctetLanes));
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX2
        auto sum = sums[v].raw;
        asm("" : "+v"(sum));
        sums[v].raw = sum;
#endif
      }
    }
#pragma GCC unroll 8
    for (int v = 0; v < Vectors; ++v) best[v] = hn::Max(best[v], sums[v]);
  }
  for (std::ptrdiff_t v = 0; v < Vectors; ++v) hn::StoreU(best[v], d, highest + from + v * kOctetLanes);
}

void highest_sums(std::span<const std::uint8_t* const> rows, std::span<const std::uint16_t> offsets,
                  std::span<std::uint8_t> highest) {
  constexpr std::size_t kVectors = 8;
  std::size_t from = 0;
  for (; from + kVectors * kOctetLanes <= highest.size(); from += kVectors * kOctetLanes)
    highest_sums_from<kVectors>(rows, offsets, from, highest.data());
  for (; from < highest.size(); from += kOctetLanes)
    highest_sums_from<1>(rows, offsets, from, highest.data());
}

// Four rounds of interleaving transpose a square of 16.
void transpose_cells(const std::uint8_t* in, std::uint8_t* out) {
  constexpr std::ptrdiff_t kSide = 16;
  const hn::FixedTag<std::uint8_t, kSide> d;
  for (std::ptrdiff_t row = 0; row < kCellsPerVector; row += kSide) {
    for (std::ptrdiff_t column = 0; column < kCellsPerVector; column += kSide) {
      hn::Vec<decltype(d)> square[kSide];
#pragma GCC unroll 16
      for (std::ptrdiff_t k = 0; k < kSide; ++k)
        square[k] = hn::LoadU(d, in + (row + k) * kCellsPerVector + column);
#pragma GCC unroll 4
      for (int round = 0; round < 4; ++round) {
        hn::Vec<decltype(d)> before[kSide];
#pragma GCC unroll 16
        for (std::ptrdiff_t k = 0; k < kSide; ++k) before[k] = square[k];
#pragma GCC unroll 8
        for (std::ptrdiff_t k = 0; k < kSide / 2; ++k) {
          square[2 * k] = hn::InterleaveLower(d, before[k], before[k + kSide / 2]);
          square[2 * k + 1] = hn::InterleaveUpper(d, before[k], before[k + kSide / 2]);
        }
      }
#pragma GCC unroll 16
      for (std::ptrdiff_t k = 0; k < kSide; ++k)
        hn::StoreU(square[k], d, out + (column + k) * kCellsPerVector + row);
    }
  }
}

// A load that straddles two cache lines costs twice as much, and nearly every shift of the scores makes one.
// So here a *line* holds every 64th cell, and a shift by a cell is a step to the next line.
void highest_sums_by_lines(std::span<const std::uint8_t* const> rows, std::span<const std::uint16_t> offsets,
                           int reach, std::span<std::uint8_t> highest) {
  static_assert(kClockCells == kCellsPerVector * kCellsPerVector);
  struct alignas(kCellsPerVector) Line {
    Line() {}  // NOLINT(modernize-use-equals-default,cppcoreguidelines-pro-type-member-init): all are written
    std::array<std::uint8_t, kCellsPerVector> cells;
  };
  const std::size_t count = kCellsPerVector + 2 * reach;
  std::vector<Line> lines(rows.size() * count);
  std::vector<const std::uint8_t*> firsts(rows.size());
  std::array<std::uint8_t, kClockCells> square{};
  for (std::size_t s = 0; s < rows.size(); ++s) {
    firsts[s] = lines[s * count].cells.data();
    // The last square may overlap the one before it.
    for (std::size_t done = 0; done < count; done += kCellsPerVector) {
      const std::size_t first = std::min(done, count - kCellsPerVector);
      transpose_cells(rows[s] + ((first - reach) & (kClockCells - 1)), lines[s * count + first].cells.data());
    }
  }
  std::vector<std::uint16_t> steps(offsets.size());
  for (std::size_t k = 0; k < offsets.size(); ++k)
    steps[k] = static_cast<std::uint16_t>(((offsets[k] + reach) & (kClockCells - 1)) * kCellsPerVector);
  highest_sums(firsts, steps, square);
  transpose_cells(square.data(), highest.data());
}

void keep_highest(const hal::LagProfile& power, float label, hal::LagProfile& highest,
                  hal::LagProfile& labels) {
  const Floats d;
  for (int k = 0; k < kLags; k += kFloatLanes) {
    const auto now = hn::LoadU(d, &power[k]);
    const auto before = hn::LoadU(d, &highest[k]);
    hn::StoreU(hn::IfThenElse(hn::Gt(now, before), hn::Set(d, label), hn::LoadU(d, &labels[k])), d,
               &labels[k]);
    hn::StoreU(hn::Max(now, before), d, &highest[k]);
  }
}

}  // namespace canopy::device::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace canopy::device {

HWY_EXPORT(score_profile);
HWY_EXPORT(highest_sums);
HWY_EXPORT(highest_sums_by_lines);
HWY_EXPORT(keep_highest);

void score_profile(const hal::LagProfile& profile, float between, int most, ByteScores& scores) {
  HWY_DYNAMIC_DISPATCH(score_profile)(profile, between, most, scores);
}

void highest_sums(std::span<const std::uint8_t* const> rows, std::span<const std::uint16_t> offsets,
                  std::span<std::uint8_t> highest) {
  // Fewer places do not pay for the lines, and a longer reach would overflow their offsets.
  constexpr std::size_t kLeastPlaces = 100;
  constexpr int kMostReach = UINT16_MAX / kCellsPerVector / 2;
  int reach = kMostReach + 1;
  if (highest.size() == kClockCells && offsets.size() >= kLeastPlaces * rows.size()) {
    reach = 0;
    for (const int offset : offsets) reach = std::max(reach, std::min(offset, kClockCells - offset));
  }
  if (reach <= kMostReach) return HWY_DYNAMIC_DISPATCH(highest_sums_by_lines)(rows, offsets, reach, highest);
  HWY_DYNAMIC_DISPATCH(highest_sums)(rows, offsets, highest);
}

void keep_highest(const hal::LagProfile& power, float label, hal::LagProfile& highest,
                  hal::LagProfile& labels) {
  HWY_DYNAMIC_DISPATCH(keep_highest)(power, label, highest, labels);
}

}  // namespace canopy::device
#endif
