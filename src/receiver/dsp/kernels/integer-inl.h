// Products of vectors of small integers. Highway includes this once for each instruction set.
#if defined(CANOPY_DSP_INTEGER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CANOPY_DSP_INTEGER_INL_H
#undef CANOPY_DSP_INTEGER_INL_H
#else
#define CANOPY_DSP_INTEGER_INL_H
#endif

#include <hwy/highway.h>
#include <sys/auxv.h>

#include "base/dot_bytes-inl.h"
#include "dsp/kernels/buffers.h"
#include "hal/samples.h"

HWY_BEFORE_NAMESPACE();
namespace canopy::dsp::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)
namespace hn = hwy::HWY_NAMESPACE;
using canopy::HWY_NAMESPACE::dot_bytes;

using Shorts = hn::CappedTag<std::int16_t, kChunk>;
using Chars = hn::Repartition<std::int8_t, Shorts>;
using Ints = hn::Repartition<std::int32_t, Shorts>;
inline constexpr int kShorts = hn::MaxLanes(Shorts());

// x86 multiplies unsigned bytes by signed ones, so there a sample has this added first.
inline constexpr int kSampleBias = HWY_ARCH_X86 && HWY_TARGET <= HWY_SSSE3 ? 128 : 0;

HWY_INLINE hn::Vec<Shorts> byte_pairs(int low, int high) {
  return hn::Set(Shorts(), static_cast<std::int16_t>(high * 256 + (low & 255)));
}

// Adds a * b, lane by lane, to some lane of `sum`.
HWY_INLINE void add_products(hn::Vec<Shorts> a, hn::Vec<Shorts> b, hn::Vec<Ints>& sum) {
#if HWY_TARGET == HWY_AVX3_DL
  // Highway 1.0 does not enable the intrinsics of VNNI. Without the copy, an array of sums stays in memory.
  auto lanes = sum.raw;
  asm("vpdpwssd {%2, %1, %0|%0, %1, %2}" : "+v"(lanes) : "v"(a.raw), "v"(b.raw));
  sum.raw = lanes;
#else
  auto rest = hn::Zero(Ints());
  sum = hn::ReorderWidenMulAccumulate(Ints(), a, b, sum, rest);
  sum = hn::Add(sum, rest);
#endif
}

// Has the same sum as `values`.
HWY_INLINE hn::Vec<Ints> widened(hn::Vec<Shorts> values) {
  auto sum = hn::Zero(Ints());
  add_products(values, hn::Set(Shorts(), 1), sum);
  return sum;
}

// Keeps a value in a register. Left alone, the compiler repeats an unaligned load for each use, and each
// straddles two cache lines.
HWY_INLINE hn::Vec<Shorts> pinned(hn::Vec<Shorts> value) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX2
  asm("" : "+v"(value.raw));
#endif
  return value;
}

HWY_INLINE hn::Vec<Shorts> load_once(const std::int16_t* from) { return pinned(hn::LoadU(Shorts(), from)); }

// Calls `kernel` with std::true_type if the processor adds up the products of four bytes in one instruction,
// as VNNI and ARM's dot product do. Highway 1.0 has neither operation, and no target for the second.
template <typename Kernel>
HWY_INLINE void with_quads(const Kernel& kernel) {
#if HWY_ARCH_ARM_A64 && HWY_TARGET == HWY_NEON
  static const bool has_quads = (::getauxval(AT_HWCAP) & HWCAP_ASIMDDP) != 0;
  if (has_quads) return kernel(std::true_type());
#endif
  kernel(std::bool_constant<HWY_TARGET == HWY_AVX3_DL>());
}

// A running sum of products of bytes, as dot_bytes() takes them. Its lanes may have no more than 16 bits.
template <bool Quads>
struct ByteSum {
  HWY_INLINE ByteSum() : lanes(hn::Zero(Shorts())) {}

  HWY_INLINE void add(hn::Vec<Shorts> a, hn::Vec<Shorts> b) {
#if HWY_TARGET == HWY_AVX3_DL || HWY_TARGET == HWY_NEON
    if constexpr (Quads) {
      auto sum = lanes.raw;  // a copy, as in add_products()
#if HWY_TARGET == HWY_AVX3_DL
      asm("vpdpbusd {%2, %1, %0|%0, %1, %2}" : "+v"(sum) : "v"(a.raw), "v"(b.raw));
#else
      asm(".arch armv8.2-a+dotprod\nsdot %0.4s, %1.16b, %2.16b" : "+w"(sum) : "w"(a.raw), "w"(b.raw));
#endif
      lanes.raw = sum;
      return;
    }
#endif
    lanes = pinned(hn::Add(lanes, dot_bytes(a, b)));
  }
  HWY_INLINE hn::Vec<Ints> wide() const { return Quads ? hn::BitCast(Ints(), lanes) : widened(lanes); }

  hn::Vec<Shorts> lanes;
};

// A running sum of dot_bytes() that keeps its lanes apart. It must end within 16 bits.
template <bool Quads>
struct LaneSum {
  HWY_INLINE LaneSum() = default;
  HWY_INLINE explicit LaneSum(int start) {
    low.lanes = high.lanes = Quads ? hn::BitCast(Shorts(), hn::Set(Ints(), start))
                                   : hn::Set(Shorts(), static_cast<std::int16_t>(start));
  }

  // Puts two vectors in the order that add_arranged() takes.
  static HWY_INLINE void arrange(hn::Vec<Shorts>& a, hn::Vec<Shorts>& b) {
    if constexpr (Quads) {
      const auto lower = hn::InterleaveLower(Shorts(), a, b);
      b = hn::InterleaveUpper(Shorts(), a, b);
      a = lower;
    }
  }

  HWY_INLINE void add_arranged(hn::Vec<Shorts> a, hn::Vec<Shorts> b, const FourWeights& weights) {
    const auto spread = [](std::int32_t bytes) { return hn::BitCast(Shorts(), hn::Set(Ints(), bytes)); };
    low.add(a, spread(Quads ? weights.all : weights.first_twice));
    (Quads ? high : low).add(b, spread(Quads ? weights.all : weights.last_twice));
  }

  // The first two weights are for each pair of `a`, and the others for those of `b`.
  HWY_INLINE void add(hn::Vec<Shorts> a, hn::Vec<Shorts> b, const FourWeights& weights) {
    arrange(a, b);
    add_arranged(a, b, weights);
  }

  HWY_INLINE hn::Vec<Shorts> value() const {
#if HWY_TARGET == HWY_AVX3_DL
    if constexpr (Quads) return {_mm512_packs_epi32(low.lanes.raw, high.lanes.raw)};
#endif
    return Quads ? hn::ConcatEven(Shorts(), high.lanes, low.lanes) : low.lanes;
  }

  ByteSum<Quads> low;
  ByteSum<Quads> high;
};

HWY_INLINE hn::Vec<Shorts> load_bytes(const std::int8_t* from) {
  return hn::BitCast(Shorts(), hn::LoadU(Chars(), from));
}

HWY_INLINE hn::Vec<Shorts> load_biased(const hal::Sample* from) {
  return hn::Xor(load_bytes(reinterpret_cast<const std::int8_t*>(from)),
                 byte_pairs(-kSampleBias, -kSampleBias));
}

// In each block of 16 bytes, that block's lanes of `low` and then of `high`, clipped to bytes.
HWY_INLINE hn::Vec<Chars> narrowed_blocks(hn::Vec<Shorts> low, hn::Vec<Shorts> high) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  return {_mm512_packs_epi16(low.raw, high.raw)};
#elif HWY_ARCH_X86 && HWY_TARGET == HWY_AVX2
  return {_mm256_packs_epi16(low.raw, high.raw)};
#else
  static_assert(kShorts == 8);
  const hn::Half<Chars> half;
  return hn::Combine(Chars(), hn::DemoteTo(half, high), hn::DemoteTo(half, low));
#endif
}

// All lanes of `low` and then all of `high`, clipped to bytes.
HWY_INLINE hn::Vec<Chars> narrowed(hn::Vec<Shorts> low, hn::Vec<Shorts> high) {
  const hn::Repartition<std::int64_t, Shorts> eights;
  alignas(64) static constexpr auto kOrder = [] {
    std::array<std::int64_t, kShorts / 4> order{};
    for (int k = 0; k < kShorts / 4; ++k) order[k / 2 + k % 2 * kShorts / 8] = k;
    return order;
  }();
  const auto blocks = hn::BitCast(eights, narrowed_blocks(low, high));
  return hn::BitCast(Chars(), hn::TableLookupLanes(blocks, hn::SetTableIndices(eights, kOrder.data())));
}

// Adds the halves of a vector together until four lanes are left.
template <typename Tag>
HWY_INLINE hn::Vec<hn::FixedTag<std::int32_t, 4>> add_to_four(Tag /*lanes*/, hn::Vec<Tag> values) {
  if constexpr (hn::MaxLanes(Tag()) == 4) {
    return values;
  } else {
    const hn::Half<Tag> half;
    return add_to_four(half, hn::Add(hn::LowerHalf(half, values), hn::UpperHalf(half, values)));
  }
}

// The sums of four vectors' lanes, for about the cost of one.
template <typename Tag>
HWY_INLINE auto four_totals(Tag lanes, hn::Vec<Tag> a, hn::Vec<Tag> b, hn::Vec<Tag> c, hn::Vec<Tag> d) {
  const auto merge = [&](hn::Vec<Tag> x, hn::Vec<Tag> y) {
    return hn::Add(hn::InterleaveLower(lanes, x, y), hn::InterleaveUpper(lanes, x, y));
  };
  return add_to_four(lanes, merge(merge(a, c), merge(b, d)));
}

HWY_INLINE void store_totals(hn::Vec<Ints> a, hn::Vec<Ints> b, hn::Vec<Ints> c, hn::Vec<Ints> d,
                             std::int32_t* out) {
  hn::StoreU(four_totals(Ints(), a, b, c, d), hn::FixedTag<std::int32_t, 4>(), out);
}

}  // namespace canopy::dsp::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
