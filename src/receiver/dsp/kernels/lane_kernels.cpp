#include "dsp/kernels/lane_kernels.h"

#include <cstring>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "dsp/kernels/lane_kernels.cpp"
#include <hwy/foreach_target.h>
// Must follow foreach_target.h.
#include "dsp/kernels/integer-inl.h"

HWY_BEFORE_NAMESPACE();
namespace canopy::dsp::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)

// Only unsigned bytes can be averaged, so filters work on values with 128 added. Sums wrap around.
using Bytes = hn::Repartition<std::uint8_t, Shorts>;
using ByteVector = hn::Vec<Bytes>;
constexpr int kWidth = hn::MaxLanes(Bytes());
constexpr int kBlock = 16;
constexpr std::uint8_t kMiddle = 128;

HWY_INLINE ByteVector load(const LaneBytes& bytes, int lane) {
  return hn::BitCast(Bytes(), hn::Load(Chars(), &bytes[lane]));
}

HWY_INLINE void store(ByteVector values, LaneBytes& bytes, int lane) {
  hn::Store(hn::BitCast(Chars(), values), Chars(), &bytes[lane]);
}

HWY_INLINE ByteVector all(int value) { return hn::Set(Bytes(), static_cast<std::uint8_t>(value)); }

// Adds the products of bytes, as dot_bytes() takes them, to some lanes of `sum`.
template <bool Quads>
HWY_INLINE void add_byte_products(ByteVector a, ByteVector b, hn::Vec<Ints>& sum) {
  const Shorts d;
  if constexpr (Quads) {
    ByteSum<Quads> running;
    running.lanes = hn::BitCast(d, sum);
    running.add(hn::BitCast(d, a), hn::BitCast(d, b));
    sum = running.wide();
  } else {
#if HWY_ARCH_ARM_A64 && HWY_TARGET == HWY_NEON
    const int8x16_t x = vreinterpretq_s8_u8(a.raw);
    const int8x16_t y = vreinterpretq_s8_u8(b.raw);
    sum.raw = vpadalq_s16(sum.raw, vmlal_high_s8(vmull_s8(vget_low_s8(x), vget_low_s8(y)), x, y));
#else
    sum = hn::Add(sum, widened(dot_bytes(hn::BitCast(d, a), hn::BitCast(d, b))));
#endif
  }
}

// Left to itself, the compiler turns a chain of these into a tree that does not fit the registers.
HWY_INLINE void subtract_where(hn::Mask<Bytes> mask, ByteVector value, ByteVector& sum) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  auto lanes = sum.raw;
  asm("vpsubb {%2, %0, %0%{%1%}|%0%{%1%}, %0, %2}" : "+v"(lanes) : "Yk"(mask.raw), "vm"(value.raw));
#elif HWY_ARCH_X86 && HWY_TARGET <= HWY_SSSE3
  auto lanes = hn::Sub(sum, hn::IfThenElseZero(mask, value)).raw;
  asm("" : "+x"(lanes));
#elif HWY_ARCH_ARM_A64 && HWY_TARGET == HWY_NEON
  auto lanes = vmlaq_u8(sum.raw, mask.raw, value.raw);  // a mask is -1
  asm("" : "+w"(lanes));
#else
  const auto lanes = hn::Sub(sum, hn::IfThenElseZero(mask, value));
#endif
  sum = ByteVector{lanes};
}

// Block b of the result is the 16 bytes at from(first + b).
template <typename Tag, typename From>
HWY_INLINE hn::Vec<Tag> load_blocks(Tag d, const From& from, int first = 0) {
  if constexpr (hn::MaxLanes(Tag()) == kBlock) {
    return hn::LoadU(d, reinterpret_cast<const std::uint8_t*>(from(first)));
  } else {
    const hn::Half<Tag> half;
    return hn::Combine(d, load_blocks(half, from, first + hn::MaxLanes(half) / kBlock),
                       load_blocks(half, from, first));
  }
}

// In each block, byte k of vector n becomes byte n of vector k.
HWY_INLINE void transpose(ByteVector (&rows)[kBlock]) {
#pragma GCC unroll 4
  for (int round = 0; round < 4; ++round) {
    ByteVector mixed[kBlock];
#pragma GCC unroll 8
    for (int k = 0; k < kBlock / 2; ++k) {
      mixed[2 * k] = hn::InterleaveLower(Bytes(), rows[k], rows[k + kBlock / 2]);
      mixed[2 * k + 1] = hn::InterleaveUpper(Bytes(), rows[k], rows[k + kBlock / 2]);
    }
#pragma GCC unroll 16
    for (int k = 0; k < kBlock; ++k) rows[k] = mixed[k];
  }
}

// A total may wrap around, but not before it is halved. So only four rows are added at a time, which leaves
// room for a carrier that has the same phase in all of them. The halves round up, and the later steps down.
template <Lattice Of>
HWY_INLINE void add_up_rows(LaneRows& rows) {
  constexpr int kStarts = Of.starts();
  for (int lane = 0; lane < kLanes; lane += kWidth) {
    for (int part = 0; part < 2; ++part) {
      const auto row = [&](int r) { return load(rows.values[r][part], lane); };
#pragma GCC unroll 4
      for (int phase = 0; phase < Of.phases; ++phase) {
        ByteVector fours[4] = {all(kMiddle), all(kMiddle), all(kMiddle), all(kMiddle)};
#pragma GCC unroll 16
        for (int chip = 0; chip < kLaneChips; ++chip)
          fours[chip / 4] = hn::Add(fours[chip / 4], row(chip * Of.phases + phase));
        auto half = hn::Add(hn::AverageRound(fours[0], fours[1]), hn::AverageRound(fours[2], fours[3]));
        store(half, rows.half_totals[phase][part], lane);
#pragma GCC unroll 4
        for (int start = phase + Of.phases; start < kStarts; start += Of.phases) {
          const auto change = hn::Sub(row(start + (kLaneChips - 1) * Of.phases), row(start - Of.phases));
          const auto halved = hn::AverageRound(hn::Xor(change, all(kMiddle)), all(kMiddle - 1));
          half = hn::Add(half, hn::Xor(halved, all(kMiddle)));
          store(half, rows.half_totals[start][part], lane);
        }
      }
    }
  }
}

// The power is that of one row in each chip, at each phase in turn, so that no pulse is missed and a strong
// signal's share does not depend on where its chips lie. The colour comes from differences of fewer rows.
template <Lattice Of, bool Quads>
HWY_INLINE void measure_rows(LaneRows& rows) {
  constexpr int kColourRows = 4;
  hn::Vec<Ints> squares[LaneRows::kLags];
  for (auto& sum : squares) sum = hn::Zero(Ints());
  const auto add_square = [](ByteVector value, hn::Vec<Ints>& sum) {
    const auto size = hn::BitCast(Bytes(), hn::Abs(hn::BitCast(Chars(), value)));
    add_byte_products<Quads>(size, size, sum);
  };
  for (int lane = 0; lane < kLanes; lane += kWidth) {
    for (int part = 0; part < 2; ++part) {
      const auto row = [&](int r) { return load(rows.values[r][part], lane); };
#pragma GCC unroll 16
      for (int chip = 0; chip < kLaneChips; ++chip) {
        // The size of -128 does not fit a byte.
        const auto value = hn::Max(hn::BitCast(Chars(), row(chip * Of.phases + chip % Of.phases)),
                                   hn::Set(Chars(), -127));
        add_square(hn::BitCast(Bytes(), value), squares[0]);
        if (chip % (kLaneChips / kColourRows) != 0) continue;
        const int first = chip * Of.phases + chip / kColourRows % Of.phases;
#pragma GCC unroll 4
        for (int lag = 1; lag < LaneRows::kLags; ++lag)
          add_square(hn::Sub(row(first + lag), row(first)), squares[lag]);
      }
    }
  }
  static_assert(LaneRows::kLags == 5);
  std::array<std::int32_t, 4> differences{};
  store_totals(squares[1], squares[2], squares[3], squares[4], differences.data());
  rows.lags[0] = static_cast<float>(hn::GetLane(hn::SumOfLanes(Ints(), squares[0]))) / (kLanes * kLaneChips);
  for (int lag = 1; lag < LaneRows::kLags; ++lag)
    rows.lags[lag] = rows.lags[0] - static_cast<float>(differences[lag - 1]) / (2 * kLanes * kColourRows);
}

template <Lattice Of>
HWY_INLINE void summarise(LaneRows& rows) {
  add_up_rows<Of>(rows);
  with_quads([&]<bool Quads>(std::bool_constant<Quads>) { measure_rows<Of, Quads>(rows); });
}

// 1023 chips last 4096 samples, so every two lanes start an eighth of a sample later. Whole samples come from
// where a block of lanes is loaded, and this moves each two lanes of a block by their eighths.
HWY_INLINE ByteVector slide(ByteVector row, ByteVector next) {
  const auto odd_ones_moved = [&](auto d) {
    return hn::BitCast(Bytes(), hn::OddEven(hn::BitCast(d, next), hn::BitCast(d, row)));
  };
  const auto eighth = hn::AverageRound(row, odd_ones_moved(hn::Repartition<std::uint16_t, Bytes>()));
  const auto quarter = hn::AverageRound(eighth, odd_ones_moved(hn::Repartition<std::uint32_t, Bytes>()));
  return hn::AverageRound(quarter, odd_ones_moved(hn::Repartition<std::uint64_t, Bytes>()));
}

constexpr int kLaneSamples = kWideFrame / kLanes;
constexpr int kEarlySamples = 4;
constexpr int kBlockSamples = kBlock / sizeof(hal::Sample);
constexpr int kLoadedSamples = 80;
constexpr int lane_start(int lane) { return kLaneSamples * lane + lane / kBlock - kEarlySamples; }

// Element n is the mean of samples n - 2 and n - 1 of each lane, with the lane's slide.
using PairRows = ByteVector[kLoadedSamples][2];

// The first and the last lane reach out of the frame, so they are read from copies.
struct LaneEnds {
  explicit LaneEnds(const hal::Sample* frame) {
    std::copy_n(frame, kLoadedSamples - kEarlySamples, &first[kEarlySamples]);
    std::copy(frame + lane_start(kLanes - 1), frame + kWideFrame, last.begin());
  }
  std::array<hal::Sample, kLoadedSamples> first{};
  std::array<hal::Sample, kLoadedSamples> last{};
};

// Negated lanes are complemented, which leaves them 1 too low.
HWY_INLINE void pair_samples(const hal::Sample* frame, const LaneEnds& ends, int lane, ByteVector negated,
                             int samples, const hal::Sample* upcoming, PairRows& pairs) {
  const auto flip = hn::Xor(negated, all(kMiddle));
  const hal::Sample* const start = frame + lane_start(lane + 1);
  const hal::Sample* const first = lane == 0 ? ends.first.data() : start - kLaneSamples;
  const hal::Sample* const last =
      lane + kWidth == kLanes ? ends.last.data() : frame + lane_start(lane + kWidth - 1);
  ByteVector sample[2] = {flip, flip};
  ByteVector pair[2] = {flip, flip};
  for (int n = 0; n < samples; n += kBlockSamples) {
    ByteVector rows[kBlock];
#pragma GCC unroll 16
    for (int k = 0; k < kBlock; ++k) {
      rows[k] = load_blocks(Bytes(), [&](int block) {
        const int own = kBlock * block + k;
        return n + (own == 0 ? first : own == kWidth - 1 ? last : start + (lane_start(own) - lane_start(1)));
      });
    }
    if (n < kLaneSamples) {
      constexpr int kLineSamples = 64 / sizeof(hal::Sample);
#pragma GCC unroll 16
      for (int at = 0; at < kWidth * kBlockSamples; at += kLineSamples)
        __builtin_prefetch(upcoming + lane * kLaneSamples + n * kWidth + at, 0, 2);
    }
    transpose(rows);
#pragma GCC unroll 16
    for (int k = 0; k < kBlock; ++k) {
      const auto next_sample = hn::Xor(rows[k], flip);
      const auto next_pair = hn::AverageRound(sample[k % 2], next_sample);
      pairs[n + k / 2][k % 2] = slide(pair[k % 2], next_pair);
      sample[k % 2] = next_sample;
      pair[k % 2] = next_pair;
    }
  }
}

HWY_INLINE void filter_pilots(const PairRows& pairs, int lane, LaneRows& rows) {
  constexpr int kRows = kPilotLattice.rows();
#pragma GCC unroll 4
  for (int r = 0; r < kRows; ++r) {
    for (int part = 0; part < 2; ++part) {
      const auto difference = hn::AverageRound(pairs[r + 2][part], hn::Not(pairs[r + 4][part]));
      store(hn::Xor(difference, all(kMiddle)), rows.values[r][part], lane);
    }
  }
}

// The averages round up, by 1.4 in all. Plain lanes give 1 of that back, as negated lanes already have.
HWY_INLINE void filter_gps(const PairRows& pairs, int lane, ByteVector negated, LaneRows& rows) {
  constexpr int kRows = kGpsLattice.rows();
  const auto middle = hn::Add(all(kMiddle + 1), negated);
  for (int part = 0; part < 2; ++part) {
    const auto chip = [&](int n) { return hn::AverageRound(pairs[n + 2][part], pairs[n + 4][part]); };
    auto early = chip(0);
#pragma GCC unroll 4
    for (int r = 0; r < kRows; ++r) {
      const auto inner = chip(2 * r + 1);
      const auto late = chip(2 * r + 2);
      const auto outer = hn::AverageRound(early, late);
      const auto smooth = hn::AverageRound(outer, hn::AverageRound(inner, hn::AverageRound(inner, outer)));
      store(hn::Sub(smooth, middle), rows.values[r][part], lane);
      early = late;
    }
  }
}

void filter_lanes(const hal::Sample* frame, std::uint64_t negated_lanes, LaneRows* pilots, LaneRows* gps,
                  const hal::Sample* upcoming) {
  const LaneEnds ends(frame);
  std::array<std::uint8_t, 2 * sizeof negated_lanes> bits{};
  for (std::size_t k = 0; k < sizeof negated_lanes; ++k)
    bits[k] = static_cast<std::uint8_t>(negated_lanes >> 8 * k);
  const int samples = gps != nullptr ? kLoadedSamples : kLoadedSamples - kBlockSamples;
  for (int lane = 0; lane < kLanes; lane += kWidth) {
    const auto negated = hn::VecFromMask(Bytes(), hn::LoadMaskBits(Bytes(), &bits[lane / 8]));
    PairRows pairs;
    pair_samples(frame, ends, lane, negated, samples, upcoming, pairs);
    if (pilots != nullptr) filter_pilots(pairs, lane, *pilots);
    if (gps != nullptr) filter_gps(pairs, lane, negated, *gps);
    for (LaneRows* const rows : {pilots, gps}) {
      if (rows != nullptr) store(hn::And(negated, all(kLanePhases / 2)), rows->half_turns, lane);
    }
  }
  if (pilots != nullptr) summarise<kPilotLattice>(*pilots);
  if (gps != nullptr) summarise<kGpsLattice>(*gps);
}

void transpose_chips(const ChipFrame& frame, LaneRows& pilots) {
  for (int phase = 0; phase < kChipPhases; ++phase) {
    for (int part = 0; part < 2; ++part) {
      const ChipFrame::Plane& chips = part == 0 ? frame.phases[phase].re : frame.phases[phase].im;
      for (int lane = 0; lane < kLanes; lane += kWidth) {
        ByteVector rows[kBlock];
#pragma GCC unroll 16
        for (int k = 0; k < kBlock; ++k) {
          rows[k] = load_blocks(Bytes(), [&](int block) {
            return &chips[ChipFrame::kMargin + kLaneChips * (lane + kBlock * block + k)];
          });
        }
        transpose(rows);
#pragma GCC unroll 16
        for (int k = 0; k < kBlock; ++k) store(rows[k], pilots.values[kChipPhases * (k + 1) + phase][part], lane);
      }
      // The chip before a lane is the last of the lane before.
      LaneBytes& before = pilots.values[phase][part];
      before[0] = 0;
      std::memcpy(&before[1], pilots.values[kChipPhases * kLaneChips + phase][part].data(), kLanes - 1);
    }
  }
  pilots.half_turns = {};
  summarise<kPilotLattice>(pilots);
}

// Element [p % 8][p / 8 + k] is the cosine of frame phase p plus lane phase k.
struct Cosines {
  static constexpr int kFine = kFramePhases / kLanePhases;
  Cosines() {
    for (int fine = 0; fine < kFine; ++fine) {
      for (int k = 0; k < kLanePhases + kBlock; ++k) {
        const double rad = 2 * kPi * (fine + kFine * k) / kFramePhases;
        values[fine][k] = static_cast<std::uint8_t>(std::lround(kLaneCarrierScale * std::cos(rad)));
      }
    }
  }
  std::uint8_t values[kFine][kLanePhases + kBlock]{};
};

HWY_INLINE ByteVector half_cycle_from(const Cosines& cosines, std::uint8_t phase) {
  const std::uint8_t* const from = &cosines.values[phase % Cosines::kFine][phase / Cosines::kFine];
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX2
  return hn::LoadDup128(Bytes(), from);
#else
  return hn::LoadU(Bytes(), from);
#endif
}

// As indices, these bytes look up zero in the lanes that do not count.
HWY_INLINE const std::uint8_t* skipped_lanes(const LaneReplica& replica) {
  alignas(kLanes) static constexpr auto kWindow = [] {
    std::array<std::uint8_t, 3 * kLanes> window{};
    for (int k = 0; k < kLanes; ++k) window[k] = window[2 * kLanes + k] = 0x80;
    return window;
  }();
  return &kWindow[replica.from > 0 ? kLanes - replica.from : 2 * kLanes - replica.to];
}

template <Lattice Of, bool Quads>
HWY_INLINE void despread_lanes(const LaneRows& rows, const LaneReplica& replica, LaneSums& sums) {
  static const Cosines cosines;
  const Bytes d;
  const LaneRow* const values = &rows.values[replica.first_row];
  for (int lane = kWidth == kLanes ? 0 : replica.from / kWidth * kWidth; lane < replica.to; lane += kWidth) {
    // Half of a correlation is half of the total, less the values at the negative chips.
    ByteVector taps[Of.taps][2];
#pragma GCC unroll 12
    for (int k = 0; k < 2 * Of.taps; ++k) {
      taps[k / 2][k % 2] =
          hn::Xor(load(rows.half_totals[replica.first_row + k / 2][k % 2], lane), all(kSampleBias));
    }
#pragma GCC unroll 16
    for (int chip = 0; chip < kLaneChips; ++chip) {
      const auto is_negative = hn::TestBit(hn::LoadU(d, replica.code[chip / 8] + lane), all(1 << chip % 8));
#pragma GCC unroll 12
      for (int k = 0; k < 2 * Of.taps; ++k)
        subtract_where(is_negative, load(values[chip * Of.phases + k / 2][k % 2], lane), taps[k / 2][k % 2]);
    }

    const auto phases = hn::Xor(load(replica.carrier, lane), load(rows.half_turns, lane));
    const auto index = hn::Or(hn::And(phases, all(kBlock - 1)), hn::LoadU(d, skipped_lanes(replica) + lane));
    const auto sign = hn::VecFromMask(d, hn::TestBit(phases, all(kBlock)));
    const auto wave = [&](int phase) {
      const auto half = hn::TableLookupBytesOr0(half_cycle_from(cosines, static_cast<std::uint8_t>(phase)), index);
      return hn::Sub(hn::Xor(half, sign), sign);
    };
    const auto cos = wave(replica.phase);
    const auto sin = wave(replica.phase - kFramePhases / 4);
    const auto minus_sin = hn::Sub(hn::Zero(d), sin);
#pragma GCC unroll 6
    for (int k = 0; k < Of.taps; ++k) {
      auto re = hn::Load(Ints(), sums.of[k][0]);
      auto im = hn::Load(Ints(), sums.of[k][1]);
      add_byte_products<Quads>(taps[k][0], cos, re);
      add_byte_products<Quads>(taps[k][1], cos, im);
      add_byte_products<Quads>(taps[k][1], sin, re);
      add_byte_products<Quads>(taps[k][0], minus_sin, im);
      hn::Store(re, Ints(), sums.of[k][0]);
      hn::Store(im, Ints(), sums.of[k][1]);
    }
    for (int part = 0; part < 2 && kSampleBias != 0; ++part) {
      auto bias = hn::Load(Ints(), sums.of[kMostLatticeTaps][part]);
      add_byte_products<Quads>(all(kSampleBias), part == 0 ? cos : sin, bias);
      hn::Store(bias, Ints(), sums.of[kMostLatticeTaps][part]);
    }
    if (kWidth == kLanes) break;
  }
}

void despread_pilot(const LaneRows& rows, const LaneReplica& replica, LaneSums& sums) {
  with_quads([&]<bool Quads>(std::bool_constant<Quads>) { despread_lanes<kPilotLattice, Quads>(rows, replica, sums); });
}

void despread_gps(const LaneRows& rows, const LaneReplica& replica, LaneSums& sums) {
  with_quads([&]<bool Quads>(std::bool_constant<Quads>) { despread_lanes<kGpsLattice, Quads>(rows, replica, sums); });
}

void take_taps(LaneSums& sums, float* out) {
  const hn::FixedTag<float, 4> four;
  const auto take = [&](int tap, int part) {
    const auto sum = hn::Load(Ints(), sums.of[tap][part]);
    hn::Store(hn::Zero(Ints()), Ints(), sums.of[tap][part]);
    return sum;
  };
  const auto cos = take(kMostLatticeTaps, 0);
  const auto sin = take(kMostLatticeTaps, 1);
  const auto re_bias = hn::Add(cos, sin);
  const auto im_bias = hn::Sub(cos, sin);
  for (int k = 0; k < kMostLatticeTaps; k += 2) {
    const auto totals = four_totals(Ints(), hn::Sub(take(k, 0), re_bias), hn::Sub(take(k, 1), im_bias),
                                    hn::Sub(take(k + 1, 0), re_bias), hn::Sub(take(k + 1, 1), im_bias));
    hn::StoreU(hn::ConvertTo(four, totals), four, out + 2 * k);
  }
}

}  // namespace canopy::dsp::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace canopy::dsp {

HWY_EXPORT(filter_lanes);
HWY_EXPORT(transpose_chips);
HWY_EXPORT(despread_pilot);
HWY_EXPORT(despread_gps);
HWY_EXPORT(take_taps);

void filter_lanes(std::span<const hal::Sample, kWideFrame> frame, std::uint64_t negated, LaneRows* pilots,
                  LaneRows* gps, std::span<const hal::Sample> upcoming) {
  HWY_DYNAMIC_DISPATCH(filter_lanes)
  (frame.data(), negated, pilots, gps, upcoming.size() == frame.size() ? upcoming.data() : frame.data());
}

void transpose_chips(const ChipFrame& frame, LaneRows& pilots) {
  HWY_DYNAMIC_DISPATCH(transpose_chips)(frame, pilots);
}

void despread(Lattice lattice, const LaneRows& rows, const LaneReplica& replica, LaneSums& sums) {
  if (lattice.phases == kGpsLattice.phases) return HWY_DYNAMIC_DISPATCH(despread_gps)(rows, replica, sums);
  HWY_DYNAMIC_DISPATCH(despread_pilot)(rows, replica, sums);
}

LatticeTaps take_taps(LaneSums& sums) {
  LatticeTaps taps;
  HWY_DYNAMIC_DISPATCH(take_taps)(sums, reinterpret_cast<float*>(taps.data()));
  return taps;
}

}  // namespace canopy::dsp
#endif
