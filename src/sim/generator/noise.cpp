#include "generator/noise.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "generator/noise.cpp"
#include <hwy/foreach_target.h>
// This must come after foreach_target.h.
#include <hwy/contrib/math/math-inl.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace canopy::generator::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)
namespace hn = hwy::HWY_NAMESPACE;

constexpr std::size_t kStreams = kNoiseChunkBytes / sizeof(std::uint64_t);
constexpr std::size_t kFloats = kNoiseChunkBytes / sizeof(float);

void random_bits(world::Key key, void* out, std::size_t words) {
  const hn::CappedTag<std::uint64_t, kStreams> d;
  std::array<std::uint64_t, 2 * kStreams> seeds{};
  for (std::size_t k = 0; k < seeds.size(); ++k) seeds[k] = key.with(k).bits();
  for (std::size_t stream = 0; stream < kStreams; stream += hn::Lanes(d)) {
    auto older = hn::LoadU(d, seeds.data() + stream);
    auto newer = hn::LoadU(d, seeds.data() + kStreams + stream);
    for (std::size_t at = stream; at < words; at += kStreams) {
      hn::StoreU(hn::Add(older, newer), d, static_cast<std::uint64_t*>(out) + at);
      const auto mixed = hn::Xor(older, hn::ShiftLeft<23>(older));
      older = newer;
      newer = hn::Xor(hn::Xor(mixed, newer), hn::Xor(hn::ShiftRight<18>(mixed), hn::ShiftRight<5>(newer)));
    }
  }
}

// Turns random bits into normal values in place, by the Box-Muller transform.
void bits_to_normal(float* values, std::size_t count) {
  const hn::CappedTag<float, kFloats> d;
  const hn::RebindToSigned<decltype(d)> di;
  for (std::size_t chunk = 0; chunk < count; chunk += 2 * kFloats) {
    for (std::size_t lane = 0; lane < kFloats; lane += hn::Lanes(d)) {
      float* first = values + chunk + lane;
      float* second = first + kFloats;
      const auto radius_bits = hn::BitCast(di, hn::LoadU(d, first));
      const auto uniform =
          hn::ConvertTo(d, hn::Or(hn::And(radius_bits, hn::Set(di, INT32_MAX)), hn::Set(di, 1)));
      const auto log = hn::Log(d, hn::Mul(uniform, hn::Set(d, 0x1p-31F)));
      const auto radius = hn::Sqrt(hn::Abs(hn::Add(log, log)));
      const auto angle = hn::Mul(hn::ConvertTo(d, hn::BitCast(di, hn::LoadU(d, second))),
                                 hn::Set(d, static_cast<float>(kPi * 0x1p-31)));
      hn::StoreU(hn::Mul(radius, hn::Cos(d, angle)), d, first);
      hn::StoreU(hn::Mul(radius, hn::Sin(d, angle)), d, second);
    }
  }
}

}  // namespace canopy::generator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace canopy::generator {

HWY_EXPORT(random_bits);
HWY_EXPORT(bits_to_normal);

void fill_random_bits(world::Key key, std::span<std::uint64_t> out) {
  if (out.size_bytes() % kNoiseChunkBytes != 0)
    throw std::invalid_argument("random bits come in whole chunks");
  HWY_DYNAMIC_DISPATCH(random_bits)(key, out.data(), out.size());
}

void fill_normal(world::Key key, std::span<float> out) {
  if (out.size_bytes() % (2 * kNoiseChunkBytes) != 0)
    throw std::invalid_argument("normals come in whole chunks");
  HWY_DYNAMIC_DISPATCH(random_bits)(key, out.data(), out.size() / 2);
  HWY_DYNAMIC_DISPATCH(bits_to_normal)(out.data(), out.size());
}

}  // namespace canopy::generator
#endif
