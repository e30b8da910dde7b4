#include "dsp/kernels/lane_kernels.h"

#include <algorithm>
#include <cstring>

#include "dsp/normalise.h"

// With sanitizers the unrolled loops take over seven minutes to compile, so their test rolls them up.
#ifdef CANOPY_ROLLED_LANES
#define CANOPY_UNROLL(count)
#else
#define CANOPY_UNROLL(count) HWY_PRAGMA(GCC unroll count)
#endif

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

constexpr bool kHasFewRegisters = HWY_ARCH_X86 && HWY_TARGET > HWY_AVX3;

// Hides where a pointer comes from, so that the compiler neither remembers what it points to nor works out
// addresses ahead.
template <typename Value>
HWY_INLINE Value* opaque(Value* pointer) {
  asm volatile("" : "+r"(pointer));
  return pointer;
}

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
  CANOPY_UNROLL(4)
  for (int round = 0; round < 4; ++round) {
    ByteVector mixed[kBlock];
    CANOPY_UNROLL(8)
    for (int k = 0; k < kBlock / 2; ++k) {
      mixed[2 * k] = hn::InterleaveLower(Bytes(), rows[k], rows[k + kBlock / 2]);
      mixed[2 * k + 1] = hn::InterleaveUpper(Bytes(), rows[k], rows[k + kBlock / 2]);
    }
    CANOPY_UNROLL(16)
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
      CANOPY_UNROLL(4)
      for (int phase = 0; phase < Of.phases; ++phase) {
        const auto row = [&](int chip) { return load(rows.values[chip * Of.phases + phase][part], lane); };
        ByteVector fours[2 * kRuns] = {all(kMiddle), all(kMiddle), all(kMiddle), all(kMiddle)};
        CANOPY_UNROLL(16)
        for (int chip = 0; chip < kLaneChips; ++chip) fours[chip / 4] = hn::Add(fours[chip / 4], row(chip));
        ByteVector halves[kRuns] = {hn::AverageRound(fours[0], fours[1]),
                                    hn::AverageRound(fours[2], fours[3])};
        CANOPY_UNROLL(4)
        for (int start = phase; start < kStarts; start += Of.phases) {
          CANOPY_UNROLL(2)
          for (int run = 0; run < kRuns; ++run) {
            if (const int gone = run * kRunChips + start / Of.phases - 1; start > phase) {
              const auto change = hn::Xor(hn::Sub(row(gone + kRunChips), row(gone)), all(kMiddle));
              halves[run] =
                  hn::Add(halves[run], hn::Xor(hn::AverageRound(change, all(kMiddle - 1)), all(kMiddle)));
            }
            store(halves[run], rows.half_totals[run][start][part], lane);
          }
          store(hn::Xor(hn::Add(halves[0], halves[1]), all(kMiddle)), rows.half_totals[kRuns][start][part],
                lane);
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
      CANOPY_UNROLL(16)
      for (int chip = 0; chip < kLaneChips; ++chip) {
        // The size of -128 does not fit a byte.
        const auto value =
            hn::Max(hn::BitCast(Chars(), row(chip * Of.phases + chip % Of.phases)), hn::Set(Chars(), -127));
        add_square(hn::BitCast(Bytes(), value), squares[0]);
        if (chip % (kLaneChips / kColourRows) != 0) continue;
        const int first = chip * Of.phases + chip / kColourRows % Of.phases;
        CANOPY_UNROLL(4)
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

constexpr int kLaneSamples = kWideFrame / kLanes;
constexpr int kEarlySamples = 4;
constexpr int kBlockSamples = kBlock / sizeof(hal::Sample);
constexpr int kVectorSamples = kWidth / sizeof(hal::Sample);
// Of each lane, with those that it shares with the next.
constexpr int kUsedSamples = 80;
constexpr int kPairSamples =
    (kLaneSamples + kUsedSamples + kVectorSamples - 1) / kVectorSamples * kVectorSamples;
constexpr int kPairs = kLanes / 2;
constexpr int kSlides = kSlideWeights.size();

// The samples of two lanes after the slide's filter, with 128 added. Negated ones are complemented, which
// leaves them 1 too low.
struct alignas(64) Pair {
  std::uint8_t bytes[kPairSamples * sizeof(hal::Sample)];
};

// A chain of four averages gives its five inputs these sixteenths. This says which sample each one is.
constexpr std::array<int, 5> inputs_of(std::array<int, 3> weights) {
  std::array<int, 5> inputs{};
  for (int k = 0; k < 5; ++k) {
    inputs[k] = static_cast<int>(std::ranges::max_element(weights) - weights.begin());
    weights[inputs[k]] -= std::max(8 >> k, 1);
  }
  return weights == std::array<int, 3>{} ? inputs : throw std::logic_error("no chain has these weights");
}

template <int Slide>
HWY_INLINE void slide_pair(const hal::Sample* from, bool is_negated, Pair& pair) {
  constexpr std::array<int, 5> kInputs = inputs_of(kSlideWeights[Slide]);
  // The average of a sample and itself is left out.
  constexpr int kMixedInputs = kInputs[3] != kInputs[4]   ? 4
                               : kInputs[2] != kInputs[4] ? 3
                               : kInputs[1] != kInputs[4] ? 2
                                                          : 1;
  const auto flip = all(is_negated ? kMiddle - 1 : kMiddle);
  CANOPY_UNROLL(6)
  for (int n = 0; n < kPairSamples; n += kVectorSamples) {
    ByteVector samples[3];
    for (int k = 0; k < 3; ++k)
      samples[k] = hn::Xor(hn::LoadU(Bytes(), reinterpret_cast<const std::uint8_t*>(from + n + k)), flip);
    auto mean = samples[kInputs[4]];
    CANOPY_UNROLL(4)
    for (int k = kMixedInputs - 1; k >= 0; --k) mean = hn::AverageRound(mean, samples[kInputs[k]]);
    hn::Store(mean, Bytes(), &pair.bytes[n * sizeof(hal::Sample)]);
  }
}

// The first and the last pair reach out of the frame, so they are read from copies.
template <int... Slide>
HWY_INLINE void slide_pairs(const hal::Sample* frame, std::uint32_t negated, Pair (&pairs)[kPairs],
                            std::integer_sequence<int, Slide...> /*slides*/) {
  constexpr auto kStart = [](int pair) { return 2 * kLaneSamples * pair + pair / kSlides - kEarlySamples; };
  std::array<hal::Sample, kPairSamples + 2> first{};
  std::array<hal::Sample, kPairSamples + 2> last{};
  std::copy_n(frame, first.size() - kEarlySamples, &first[kEarlySamples]);
  std::copy(frame + kStart(kPairs - 1), frame + kWideFrame, last.begin());
  const auto from = [&](int pair) {
    return pair == 0 ? first.data() : pair == kPairs - 1 ? last.data() : frame + kStart(pair);
  };
  for (int pair = 0; pair < kPairs; pair += kSlides)
    (slide_pair<Slide>(from(pair + Slide), (negated >> (pair + Slide) & 1) != 0, pairs[pair + Slide]), ...);
}

// The filters for some lanes, which take their samples eight at a time, I and Q in turn.
class RowFilters {
 public:
  HWY_INLINE RowFilters() {
    for (ByteVector& sample : samples_) sample = all(kMiddle);
    for (ByteVector& chip : chips_) chip = all(kMiddle);
  }

  // The last two samples of the block before stay in front of the new ones.
  HWY_INLINE void take(const ByteVector (&block)[kBlock]) {
    CANOPY_UNROLL(20)
    for (int k = 0; k < kKept + kBlock; ++k)
      samples_[k] = k < kKept ? samples_[kBlock + k] : block[k - kKept];
  }

  HWY_INLINE void for_pilots(int first_sample, int lane, LaneRows& rows) const {
    CANOPY_UNROLL(16)
    for (int k = 0; k < kBlock; ++k) {
      const int row = first_sample + k / 2 - 2;
      if (k < kKept ? first_sample == 0 : k >= kBlock - kKept && row >= kPilotLattice.rows()) continue;
      const auto difference = hn::AverageRound(samples_[k], hn::Not(samples_[k + kKept]));
      store(hn::Xor(difference, all(kMiddle)), rows.values[row][k % 2], lane);
    }
  }

  // The averages round up, by 1.3 in all. Plain lanes give 1 of that back, as negated lanes already have.
  HWY_INLINE void for_gps(int first_sample, int lane, ByteVector negated, LaneRows& rows) {
    const auto middle = hn::Add(all(kMiddle + 1), negated);
    CANOPY_UNROLL(16)
    for (int k = 0; k < kBlock; ++k) {
      const auto chip = hn::AverageRound(samples_[k], samples_[k + kKept]);
      const auto earlier = chips_[k % kKept];
      chips_[k % kKept] = chip;
      if (k / 2 % 2 != 0 || (k < kBlock / 2 && first_sample == 0)) continue;
      const auto outer = hn::AverageRound(earlier, chip);
      const auto inner = chips_[2 + k % 2];
      auto eighth = outer;
      for (int halving = 0; halving < 3; ++halving) eighth = hn::AverageRound(eighth, inner);
      store(hn::Sub(hn::AverageRound(outer, eighth), middle),
            rows.values[first_sample / 2 + k / 4 - 2][k % 2], lane);
    }
  }

 private:
  static constexpr int kKept = 4;
  ByteVector samples_[kKept + kBlock];
  ByteVector chips_[kKept];  // the last two means of a chip
};

// All bits are set in the lanes of the pairs that are negated.
HWY_INLINE ByteVector negated_from(int lane, std::uint32_t negated_pairs) {
  std::array<std::uint8_t, 2 * sizeof negated_pairs> bits{};
  for (std::size_t k = 0; k < sizeof negated_pairs; ++k)
    bits[k] = static_cast<std::uint8_t>(negated_pairs >> lane / 2 >> 8 * k);
  return hn::BitCast(Bytes(), hn::VecFromMask(Shorts(), hn::LoadMaskBits(Shorts(), bits.data())));
}

void filter_lanes(const hal::Sample* frame, std::uint32_t negated_pairs, LaneRows* pilots, LaneRows* gps,
                  const hal::Sample* upcoming) {
  // In a ring, the frame after the upcoming one starts here. Its first sample is read before its turn, to see
  // whether it is silent.
  __builtin_prefetch(upcoming + kWideFrame, 0, 2);
  Pair pairs[kPairs];
  slide_pairs(frame, negated_pairs, pairs, std::make_integer_sequence<int, kSlides>());
  for (int lane = 0; lane < kLanes; lane += kWidth) {
    const auto negated = negated_from(lane, negated_pairs);
    RowFilters filters;
    for (int n = 0; n < (gps != nullptr ? kUsedSamples : kUsedSamples - kBlockSamples); n += kBlockSamples) {
      ByteVector rows[kBlock];
      CANOPY_UNROLL(16)
      for (int k = 0; k < kBlock; ++k) {
        rows[k] = load_blocks(Bytes(), [&](int block) {
          return &pairs[lane / 2 + (kBlock * block + k) / 2]
                      .bytes[(k % 2 * kLaneSamples + n) * sizeof(hal::Sample)];
        });
      }
      if (n < kLaneSamples) {
        constexpr int kLineSamples = 64 / sizeof(hal::Sample);
        CANOPY_UNROLL(16)
        for (int at = 0; at < kWidth * kBlockSamples; at += kLineSamples)
          __builtin_prefetch(upcoming + lane * kLaneSamples + n * kWidth + at, 0, 2);
      }
      transpose(rows);
      filters.take(rows);
      if (pilots != nullptr && n <= kLaneSamples) filters.for_pilots(n, lane, *pilots);
      if (gps != nullptr) filters.for_gps(n, lane, negated, *gps);
    }
    for (LaneRows* const rows : {pilots, gps}) {
      if (rows != nullptr) store(hn::And(negated, all(kLanePhases / 2)), rows->half_turns, lane);
    }
  }
  if (pilots != nullptr) summarise<kPilotLattice>(*pilots);
  if (gps != nullptr) summarise<kGpsLattice>(*gps);
}

void transpose_chips(const ChipFrame& frame, std::uint32_t negated_pairs, LaneRows& pilots) {
  for (int phase = 0; phase < kChipPhases; ++phase) {
    for (int part = 0; part < 2; ++part) {
      const ChipFrame::Plane& chips = part == 0 ? frame.phases[phase].re : frame.phases[phase].im;
      for (int lane = 0; lane < kLanes; lane += kWidth) {
        ByteVector rows[kBlock];
        CANOPY_UNROLL(16)
        for (int k = 0; k < kBlock; ++k) {
          rows[k] = load_blocks(Bytes(), [&](int block) {
            return &chips[ChipFrame::kMargin + kLaneChips * (lane + kBlock * block + k)];
          });
        }
        transpose(rows);
        CANOPY_UNROLL(16)
        for (int k = 0; k < kBlock; ++k)
          store(rows[k], pilots.values[kChipPhases * (k + 1) + phase][part], lane);
      }
      // The chip before a lane is the last of the lane before.
      LaneBytes& before = pilots.values[phase][part];
      before[0] = 0;
      std::memcpy(&before[1], pilots.values[kChipPhases * kLaneChips + phase][part].data(), kLanes - 1);
    }
  }
  for (int lane = 0; lane < kLanes; lane += kWidth) {
    const auto negated = negated_from(lane, negated_pairs);
    for (LaneRow& row : pilots.values) {
      for (LaneBytes& part : row) store(hn::Sub(hn::Xor(load(part, lane), negated), negated), part, lane);
    }
    store(hn::And(negated, all(kLanePhases / 2)), pilots.half_turns, lane);
  }
  summarise<kPilotLattice>(pilots);
}

// Element [p % Fine][p / Fine + k] is the cosine of frame phase p plus k steps of Fine, for k under Steps.
template <int Fine, int Steps>
struct CosineTable {
  CosineTable() {
    for (int fine = 0; fine < Fine; ++fine) {
      for (int k = 0; k < kFramePhases / Fine + Steps; ++k) {
        const double rad = 2 * kPi * (fine + Fine * k) / kFramePhases;
        values[fine][k] = static_cast<std::uint8_t>(std::lround(kLaneCarrierScale * std::cos(rad)));
      }
    }
  }
  const std::uint8_t* from(unsigned phase) const {
    return &values[phase % Fine][phase % kFramePhases / Fine];
  }

  std::uint8_t values[Fine][kFramePhases / Fine + Steps]{};
};

#if HWY_TARGET == HWY_AVX3_DL
// One instruction looks up a whole cycle of lane phases. Highway 1.0 lacks it.
using Cosines = CosineTable<kFramePhases / kLanePhases, kLanePhases>;

// The carrier of some lanes, at any phase of the frame. It is zero in the lanes that do not count.
class LaneCarrier {
 public:
  HWY_INLINE LaneCarrier(const LaneRows& rows, const LaneReplica& replica, int lane)
      : phases_(hn::Xor(load(replica.carrier, lane), load(rows.half_turns, lane))),
        counted_(_bzhi_u64(~std::uint64_t{0} << replica.from, replica.to)) {}

  HWY_INLINE ByteVector cosine(const Cosines& cosines, unsigned phase) const {
    __m512i lanes;
    asm("vpermb {%2, %1, %0%{%3%}%{z%}|%0%{%3%}%{z%}, %1, %2}"
        : "=v"(lanes)
        : "v"(phases_.raw), "v"(hn::LoadU(Bytes(), cosines.from(phase)).raw), "Yk"(counted_));
    return {lanes};
  }

 private:
  ByteVector phases_;
  __mmask64 counted_;
};
#else
// A table of 16 bytes holds every second lane phase of half a cycle.
using Cosines = CosineTable<kFramePhases / (2 * kBlock), kBlock>;

HWY_INLINE ByteVector half_cycle_from(const Cosines& cosines, unsigned phase) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX2
  return hn::LoadDup128(Bytes(), cosines.from(phase));
#else
  return hn::LoadU(Bytes(), cosines.from(phase));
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

class LaneCarrier {
 public:
  HWY_INLINE LaneCarrier(const LaneRows& rows, const LaneReplica& replica, int lane) {
    const Bytes d;
    const auto phases = hn::Xor(load(replica.carrier, lane), load(rows.half_turns, lane));
    const auto halved = hn::BitCast(d, hn::ShiftRight<1>(hn::BitCast(Shorts(), phases)));
    index_ = hn::Or(hn::And(halved, all(kBlock - 1)), hn::LoadU(d, skipped_lanes(replica) + lane));
    is_odd_ = hn::TestBit(phases, all(1));
    sign_ = hn::VecFromMask(d, hn::TestBit(phases, all(kLanePhases / 2)));
  }

  HWY_INLINE ByteVector cosine(const Cosines& cosines, unsigned phase) const {
    const auto even = hn::TableLookupBytesOr0(half_cycle_from(cosines, phase), index_);
    const auto odd =
        hn::TableLookupBytesOr0(half_cycle_from(cosines, phase + kFramePhases / kLanePhases), index_);
    return hn::Sub(hn::Xor(hn::IfThenElse(is_odd_, odd, even), sign_), sign_);
  }

 private:
  ByteVector index_;
  ByteVector sign_;
  hn::Mask<Bytes> is_odd_;
};
#endif

// A run's chips, from the last to the first.
class Chips {
 public:
  HWY_INLINE explicit Chips(const std::uint8_t* bits) : bits_(hn::LoadU(Bytes(), bits)) {}

  // Without a test of bits, doubling them is as quick, and needs no register for each chip's bit.
  HWY_INLINE hn::Mask<Bytes> is_negative(int chip) {
    if constexpr (!kHasFewRegisters) return hn::TestBit(bits_, all(1 << chip));
    if (chip < kRunChips - 1) bits_ = hn::Add(bits_, bits_);
    return hn::RebindMask(Bytes(), hn::Lt(hn::BitCast(Chars(), bits_), hn::Zero(Chars())));
  }

 private:
  ByteVector bits_;
};

// Half of a correlation is half of the total, less the values at the negative chips.
template <Lattice Of, int Runs>
HWY_INLINE void sum_runs(const LaneRows& rows, const LaneReplica& replica, int first_run, int lane,
                         ByteVector (&taps)[2 * Of.taps]) {
  const auto row_at = [](const std::int8_t* first, int k) HWY_ATTR {
    return hn::BitCast(Bytes(), hn::Load(Chars(), first + std::ptrdiff_t{k} * kLanes));
  };
  const std::int8_t* const totals =
      opaque(&rows.half_totals[Runs == kRuns ? kRuns : first_run][replica.first_row][0][lane]);
  CANOPY_UNROLL(12)
  for (int k = 0; k < 2 * Of.taps; ++k) taps[k] = hn::Xor(row_at(totals, k), all(kMiddle - kSampleBias));
  const std::int8_t* values = &rows.values[replica.first_row + first_run * kRunChips * Of.phases][0][lane];
  CANOPY_UNROLL(2)
  for (int run = 0; run < Runs; ++run) {
    Chips chips(replica.code[first_run + run] + lane);
    CANOPY_UNROLL(8)
    for (int chip = kRunChips - 1; chip >= 0; --chip) {
      const auto is_negative = chips.is_negative(chip);
      // Otherwise the rows that the next chip reads again are kept, on the stack.
      if constexpr (kHasFewRegisters) values = opaque(values);
      CANOPY_UNROLL(12)
      for (int k = 0; k < 2 * Of.taps; ++k)
        subtract_where(is_negative, row_at(values, 2 * (run * kRunChips + chip) * Of.phases + k), taps[k]);
    }
  }
}

template <int Taps, bool Quads>
HWY_INLINE void add_unturned(const ByteVector (&taps)[2 * Taps], ByteVector cos, ByteVector sin,
                             LaneSums& sums) {
  const auto minus_sin = hn::Sub(hn::Zero(Bytes()), sin);
  CANOPY_UNROLL(6)
  for (int k = 0; k < Taps; ++k) {
    auto re = hn::Load(Ints(), sums.of[k][0]);
    auto im = hn::Load(Ints(), sums.of[k][1]);
    add_byte_products<Quads>(taps[2 * k], cos, re);
    add_byte_products<Quads>(taps[2 * k + 1], cos, im);
    add_byte_products<Quads>(taps[2 * k + 1], sin, re);
    add_byte_products<Quads>(taps[2 * k], minus_sin, im);
    hn::Store(re, Ints(), sums.of[k][0]);
    hn::Store(im, Ints(), sums.of[k][1]);
  }
  for (int part = 0; part < 2 && kSampleBias != 0; ++part) {
    auto bias = hn::Load(Ints(), sums.of[kMostLatticeTaps][part]);
    add_byte_products<Quads>(all(kSampleBias), part == 0 ? cos : sin, bias);
    hn::Store(bias, Ints(), sums.of[kMostLatticeTaps][part]);
  }
}

// The carrier comes off once in so many runs.
template <Lattice Of, int Runs, bool Quads>
HWY_NOINLINE void despread_lanes(const LaneRows& rows, const LaneReplica& replica, LaneSums& sums) {
  static const Cosines cosines;
  for (int lane = kWidth == kLanes ? 0 : replica.from / kWidth * kWidth; lane < replica.to; lane += kWidth) {
    CANOPY_UNROLL(1)
    for (int run = 0; run < kRuns; run += Runs) {
      ByteVector taps[2 * Of.taps];
      sum_runs<Of, Runs>(rows, replica, run, lane, taps);
      const LaneCarrier carrier(rows, replica, lane);
      const unsigned phase = replica.phases[run];
      add_unturned<Of.taps, Quads>(taps, carrier.cosine(cosines, phase),
                                   carrier.cosine(cosines, phase - kFramePhases / 4), sums);
    }
    if (kWidth == kLanes) break;
  }
}

void choose_despread(Lattice lattice, bool is_fast, Despread& chosen) {
  with_quads([&]<bool Quads>(std::bool_constant<Quads>) {
    if (lattice.phases == kGpsLattice.phases) {
      chosen = is_fast ? despread_lanes<kGpsLattice, 1, Quads> : despread_lanes<kGpsLattice, kRuns, Quads>;
    } else {
      chosen =
          is_fast ? despread_lanes<kPilotLattice, 1, Quads> : despread_lanes<kPilotLattice, kRuns, Quads>;
    }
  });
}

// I and Q of each tap in turn, less the carrier's turn from the middle tap, to first order.
template <int Taps>
HWY_INLINE void take_taps(LaneSums& sums, float row_rad, float* out) {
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
  CANOPY_UNROLL(3)
  for (int k = 0; k < Taps; k += 2) {
    const auto re = hn::Sub(take(k, 0), re_bias);
    const auto im = hn::Sub(take(k, 1), im_bias);
    const auto totals =
        hn::ConvertTo(four, k + 1 < Taps ? four_totals(Ints(), re, im, hn::Sub(take(k + 1, 0), re_bias),
                                                       hn::Sub(take(k + 1, 1), im_bias))
                                         : four_totals(Ints(), re, im, re, im));
    const float rows = static_cast<float>(k) - (Taps - 1) / 2.0F;
    const float turns[] = {rows, -rows, rows + 1, -rows - 1};
    const auto rad = hn::Mul(hn::LoadU(four, turns), hn::Set(four, row_rad));
    hn::StoreU(hn::MulAdd(hn::Reverse2(four, totals), rad, totals), four, out + 2 * k);
  }
}

template <int Taps>
HWY_INLINE float fill_cells(LaneSums& sums, const LaneQuarter& quarter, float* cells) {
  const hn::CappedTag<float, 16> d;
  constexpr int kFloats = hn::MaxLanes(d);
  constexpr int kVectors = (hal::kTaps + kFloats - 1) / kFloats;
  float taps[2 * kMostLatticeTaps];
  take_taps<Taps>(sums, quarter.row_rad, taps);
  // A load spreads a value over a vector for nothing, where a register would need a shuffle.
  asm("" : "+m"(taps));
  hn::Vec<decltype(d)> re[kVectors];
  hn::Vec<decltype(d)> im[kVectors];
  auto highest = hn::Zero(d);
  CANOPY_UNROLL(3)
  for (int v = 0; v < kVectors; ++v) {
    re[v] = im[v] = hn::Zero(d);
    CANOPY_UNROLL(6)
    for (int k = 0; k < Taps; ++k) {
      const auto first = hn::Load(d, &quarter.weights[0].of[k][v * kFloats]);
      const auto next = hn::Load(d, &quarter.weights[1].of[k][v * kFloats]);
      const auto weights = hn::MulAdd(hn::Sub(next, first), hn::Set(d, quarter.towards_next), first);
      re[v] = hn::MulAdd(weights, hn::Set(d, taps[2 * k]), re[v]);
      im[v] = hn::MulAdd(weights, hn::Set(d, taps[2 * k + 1]), im[v]);
    }
    highest = hn::Max(highest, hn::MulAdd(re[v], re[v], hn::Mul(im[v], im[v])));
  }
  // Without a peak, the scale need not wait for the cells.
  float peak = 0;
  float noise = quarter.noise;
  if (HWY_UNLIKELY(!hn::AllFalse(d, hn::Gt(highest, hn::Set(d, kNoisePeak * noise))))) {
    peak = hn::GetLane(hn::MaxOfLanes(d, highest));
    noise = noise_without_peak(noise, peak, quarter.peak_share);
  }
  const float gain = quarter.fill / noise;
  const auto scale = hn::Set(d, std::sqrt(gain));
  float both[2 * kVectors * kFloats];
  CANOPY_UNROLL(3)
  for (int v = 0; v < kVectors; ++v)
    hn::StoreInterleaved2(hn::Mul(re[v], scale), hn::Mul(im[v], scale), d, &both[2 * v * kFloats]);
  std::memcpy(cells, both, sizeof(float) * 2 * hal::kTaps);
  return peak * gain;
}

void take_cells(Lattice lattice, LaneSums& sums, const LaneQuarter& quarter, float* cells, float& peak) {
  peak = lattice.taps == kGpsLattice.taps ? fill_cells<kGpsLattice.taps>(sums, quarter, cells)
                                          : fill_cells<kPilotLattice.taps>(sums, quarter, cells);
}

}  // namespace canopy::dsp::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace canopy::dsp {

HWY_EXPORT(filter_lanes);
HWY_EXPORT(transpose_chips);
HWY_EXPORT(choose_despread);
HWY_EXPORT(take_cells);

void filter_lanes(std::span<const hal::Sample, kWideFrame> frame, std::uint32_t negated, LaneRows* pilots,
                  LaneRows* gps, std::span<const hal::Sample> upcoming) {
  HWY_DYNAMIC_DISPATCH(filter_lanes)
  (frame.data(), negated, pilots, gps, upcoming.size() == frame.size() ? upcoming.data() : frame.data());
}

void transpose_chips(const ChipFrame& frame, std::uint32_t negated, LaneRows& pilots) {
  HWY_DYNAMIC_DISPATCH(transpose_chips)(frame, negated, pilots);
}

Despread despread_for(Lattice lattice, bool is_fast) {
  Despread chosen = nullptr;
  HWY_DYNAMIC_DISPATCH(choose_despread)(lattice, is_fast, chosen);
  return chosen;
}

float take_cells(Lattice lattice, LaneSums& sums, const LaneQuarter& quarter,
                 std::span<std::complex<float>, hal::kTaps> cells) {
  float peak = 0;
  HWY_DYNAMIC_DISPATCH(take_cells)(lattice, sums, quarter, reinterpret_cast<float*>(cells.data()), peak);
  return peak;
}

}  // namespace canopy::dsp
#endif
