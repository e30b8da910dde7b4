#include "acquisition/score_kernels.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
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

// Three straight lines follow compressed_score() to within a step of the bytes. The first ends after this.
constexpr float kStraightSigmas = 4.5;
HWY_INLINE hn::Vec<Floats> bent(hn::Vec<Floats> sigmas) {
  const Floats d;
  return hn::Min(hn::Min(sigmas, hn::MulAdd(sigmas, hn::Set(d, 0.35F), hn::Set(d, 2.95F))),
                 hn::Min(hn::MulAdd(sigmas, hn::Set(d, 0.07F), hn::Set(d, 5.2F)), hn::Set(d, kMostScore)));
}

// The result is the lowest byte, and only the highest has other bits. Adding so much leaves none for a
// fraction.
HWY_INLINE auto quantised(hn::Vec<Floats> score, float steps_per_score) {
  const Floats d;
  const auto steps = hn::Mul(hn::Sub(score, hn::Set(d, kLeastScore)), hn::Set(d, steps_per_score));
  return hn::BitCast(hn::RebindToSigned<Floats>(), hn::Add(hn::Max(steps, hn::Zero(d)), hn::Set(d, 0x1p23F)));
}

void complete_cells(ByteScores& scores) {
  const Octets d;
  std::copy_n(scores.cells.begin(), kClockCells, scores.cells.begin() + kClockCells);
  static_assert(kCellsPerGroup == 4);
  constexpr std::size_t kGroups = kClockCells / kCellsPerGroup;
  for (std::size_t group = 0; group < kGroups; group += kOctetLanes) {
    std::uint8_t highest[kCellsPerGroup * kOctetLanes];
    for (std::size_t at = 0; at < sizeof highest; at += kOctetLanes) {
      const auto from = [&](std::size_t next) HWY_ATTR {
        return hn::LoadU(d, &scores.cells[kCellsPerGroup * group + at + next]);
      };
      hn::StoreU(hn::Max(hn::Max(from(0), from(1)), hn::Max(from(2), from(3))), d, &highest[at]);
    }
    hn::Vec<Octets> rows[kCellsPerGroup];
    hn::LoadInterleaved4(d, highest, rows[0], rows[1], rows[2], rows[3]);
    for (std::size_t row = 0; row < kCellsPerGroup; ++row) {
      hn::StoreU(rows[row], d, &scores.groups[row][group]);
      hn::StoreU(rows[row], d, &scores.groups[row][kGroups + group]);
    }
  }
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
  const float per_sigma = scores.per_sigma =
      1 / std::sqrt(hn::GetLane(hn::SumOfLanes(d, sum)) / kLags + 1e-12F);

  const float steps_per_score = static_cast<float>(most) / (kMostScore - kLeastScore);
  for (int stretch = 0; stretch < kStretches; ++stretch) {
    constexpr int kVectors = kLagsPerStretch / kFloatLanes;
    hn::Vec<Floats> on[kVectors];
    hn::Vec<Floats> off[kVectors];
    auto highest = hn::Set(d, kLeastScore);
    for (int v = 0, k = stretch * kLagsPerStretch; v < kVectors; ++v, k += kFloatLanes) {
      const auto here = hn::LoadU(d, &centred[k]);
      on[v] = hn::Mul(here, hn::Set(d, per_sigma));
      off[v] = hn::Mul(hn::Add(here, hn::LoadU(d, &centred[k + 1])), hn::Set(d, per_sigma * between));
      highest = hn::Max(highest, hn::Max(on[v], off[v]));
    }
    const float highest_sigmas = scores.highest_sigmas[stretch] = hn::GetLane(hn::MaxOfLanes(d, highest));
    for (int v = 0, k = stretch * kLagsPerStretch; v < kVectors; ++v, k += kFloatLanes) {
      if (highest_sigmas > kStraightSigmas) {
        on[v] = bent(on[v]);
        off[v] = bent(off[v]);
      }
      const auto both =
          hn::OrAnd(hn::ShiftLeft<8>(quantised(off[v], steps_per_score)), quantised(on[v], steps_per_score),
                    hn::Set(hn::RebindToSigned<Floats>(), 0xFF));
      hn::StoreU(hn::BitCast(octets, hn::DemoteTo(pairs, both)), octets, &scores.cells[std::size_t{2} * k]);
    }
  }
  HWY_NAMESPACE::complete_cells(scores);
}

// One place's sums, from this element of the rows on.
template <typename Tag, int Vectors>
HWY_INLINE void sum_rows(Tag d, std::span<const std::uint8_t* const> rows, const std::uint16_t* offsets,
                         std::size_t from, hn::Vec<Tag> (&sums)[Vectors]) {
#pragma GCC unroll 8
  for (auto& each : sums) each = hn::Zero(d);
  for (std::size_t s = 0; s < rows.size(); ++s) {
    const std::uint8_t* row = rows[s] + from + offsets[s];
    // Left alone, GCC gives every load an index and copies every sum, which triples the loop's operations.
    asm("" : "+r"(row));
#pragma GCC unroll 8
    for (std::size_t v = 0; v < Vectors; ++v) {
      sums[v] = hn::Add(sums[v], hn::LoadU(d, row + v * hn::MaxLanes(d)));
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX2
      auto sum = sums[v].raw;
      asm("" : "+v"(sum));
      sums[v].raw = sum;
#endif
    }
  }
}

void highest_sums(std::span<const std::uint8_t* const> rows, std::span<const std::uint16_t> offsets,
                  std::span<std::uint8_t> highest) {
  const Octets d;
  constexpr std::size_t kVectors = kCellsPerVector / kOctetLanes;
  std::ranges::fill(highest, 0);
  for (std::size_t from = 0; from < highest.size(); from += kCellsPerVector) {
    for (std::size_t place = 0; place < offsets.size(); place += rows.size()) {
      hn::Vec<Octets> sums[kVectors];
      sum_rows(d, rows, &offsets[place], from, sums);
      for (std::size_t v = 0; v < kVectors; ++v) {
        std::uint8_t* const best = &highest[from + v * kOctetLanes];
        hn::StoreU(hn::Max(hn::LoadU(d, best), sums[v]), d, best);
      }
    }
  }
}

class BestSumSearch {
 public:
  HWY_INLINE BestSumSearch(std::span<const ByteScores* const> scores, std::span<const std::uint16_t> offsets,
                           int clocks, int least)
      : offsets_(offsets), clocks_(clocks), least_(std::max(least, 0)) {
    constexpr int kRowSize = std::tuple_size_v<decltype(ByteScores::groups)::value_type>;
    cell_rows_.reserve(scores.size());
    group_rows_.reserve(scores.size());
    for (const ByteScores* const each : scores) {
      cell_rows_.push_back(each->cells.data());
      group_rows_.push_back(reinterpret_cast<const std::uint8_t*>(&each->groups));
    }
    group_offsets_.resize(offsets.size());
    for (std::size_t k = 0; k < offsets.size(); ++k)
      group_offsets_[k] =
          static_cast<std::uint16_t>(offsets[k] % kCellsPerGroup * kRowSize + offsets[k] / kCellsPerGroup);
  }

  // Takes as many runs of `Vectors` vectors as the clocks fill, and returns the next group. The stretches of
  // the rows that a run needs stay in the first cache for all places.
  template <int Vectors, typename Tag>
  HWY_INLINE int search(Tag d, int group) {
    constexpr int kLanes = hn::MaxLanes(Tag());
    const int groups = whole_vectors(clocks_) / kCellsPerGroup;
    for (; group + Vectors * kLanes <= groups; group += Vectors * kLanes) {
      for (std::size_t first = 0; first < offsets_.size(); first += group_rows_.size()) {
        hn::Vec<Tag> sums[Vectors];
        sum_rows(d, group_rows_, &group_offsets_[first], group, sums);
        if (HWY_LIKELY(!may_win(d, sums, group))) continue;
#pragma GCC unroll 8
        for (int v = 0; v < Vectors; ++v) open_groups(d, sums[v], first, group + v * kLanes);
      }
    }
    return group;
  }

  const BestSum& best() const { return best_; }

 private:
  // From the best's own clock on, an equal sum cannot win. All sums are equal when samples were lost.
  template <typename Tag>
  HWY_INLINE hn::Mask<Tag> winners(Tag d, hn::Vec<Tag> sums, int first_group) const {
    const bool must_exceed = best_.sum >= 0 && kCellsPerGroup * first_group >= best_.clock;
    const auto least = static_cast<std::uint8_t>(std::min(least_ + (must_exceed ? 1 : 0), UINT8_MAX));
    return hn::Eq(hn::Max(sums, hn::Set(d, least)), sums);
  }

  template <typename Tag, int Vectors>
  HWY_INLINE bool may_win(Tag d, const hn::Vec<Tag> (&sums)[Vectors], int first_group) const {
    auto highest = sums[0];
#pragma GCC unroll 8
    for (int v = 1; v < Vectors; ++v) highest = hn::Max(highest, sums[v]);
    return !hn::AllFalse(d, winners(d, highest, first_group));
  }

  // Scores that swing from cell to cell leave most groups open. Their cells are then tried in vectors first.
  template <typename Tag>
  HWY_INLINE void open_groups(Tag d, hn::Vec<Tag> sums, std::size_t first_offset, int first_group) {
    std::uint64_t bits = 0;
    hn::StoreMaskBits(d, winners(d, sums, first_group), reinterpret_cast<std::uint8_t*>(&bits));
    if (std::popcount(bits) > 2) {
      hn::Vec<Tag> cells[kCellsPerGroup];
      sum_rows(d, cell_rows_, &offsets_[first_offset], std::size_t{kCellsPerGroup} * first_group, cells);
      if (!may_win(d, cells, first_group)) return;
    }
    for (; bits != 0; bits &= bits - 1) add_up_cells(first_offset, first_group + std::countr_zero(bits));
  }

  // No sum exceeds a byte, so a word adds a whole group.
  HWY_NOINLINE void add_up_cells(std::size_t first_offset, int group) {
    std::uint32_t word = 0;
    for (std::size_t s = 0; s < cell_rows_.size(); ++s) {
      std::uint32_t cells = 0;
      std::memcpy(&cells, &cell_rows_[s][offsets_[first_offset + s] + kCellsPerGroup * group], sizeof cells);
      word += cells;
    }
    int clock = kCellsPerGroup * group;
    for (const int sum : std::bit_cast<std::array<std::uint8_t, kCellsPerGroup>>(word)) {
      if (clock < clocks_ && sum >= least_ && (sum > best_.sum || clock < best_.clock)) {
        best_ = {sum, clock, static_cast<int>(first_offset / cell_rows_.size())};
        least_ = sum;
      }
      ++clock;
    }
  }

  std::span<const std::uint16_t> offsets_;
  int clocks_;
  int least_;
  std::vector<const std::uint8_t*> cell_rows_;
  std::vector<const std::uint8_t*> group_rows_;
  std::vector<std::uint16_t> group_offsets_;
  BestSum best_;
};

void best_sum(std::span<const ByteScores* const> scores, std::span<const std::uint16_t> offsets, int clocks,
              int least, BestSum& best) {
  BestSumSearch search(scores, offsets, clocks, least);
  search.search<1>(hn::FixedTag<std::uint8_t, kCellsPerVector / kCellsPerGroup>(),
                   search.search<8>(Octets(), 0));
  best = search.best();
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
HWY_EXPORT(complete_cells);
HWY_EXPORT(best_sum);
HWY_EXPORT(keep_highest);

void score_profile(const hal::LagProfile& profile, float between, int most, ByteScores& scores) {
  HWY_DYNAMIC_DISPATCH(score_profile)(profile, between, most, scores);
}

void highest_sums(std::span<const std::uint8_t* const> rows, std::span<const std::uint16_t> offsets,
                  std::span<std::uint8_t> highest) {
  HWY_DYNAMIC_DISPATCH(highest_sums)(rows, offsets, highest);
}

void complete_cells(ByteScores& scores) { HWY_DYNAMIC_DISPATCH(complete_cells)(scores); }

BestSum best_sum(std::span<const ByteScores* const> scores, std::span<const std::uint16_t> offsets,
                 int clocks, int least) {
  BestSum best;
  HWY_DYNAMIC_DISPATCH(best_sum)(scores, offsets, clocks, least, best);
  return best;
}

void keep_highest(const hal::LagProfile& power, float label, hal::LagProfile& highest,
                  hal::LagProfile& labels) {
  HWY_DYNAMIC_DISPATCH(keep_highest)(power, label, highest, labels);
}

}  // namespace canopy::device
#endif
