#include "recording/diagnosis.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

namespace canopy::recording {
namespace {

// In bits for each byte. Bytes that follow no pattern take 8.
constexpr double kNoPattern = 8;
constexpr double kMargin = 0.6;
// The entropy of a Gaussian is the logarithm of this many standard deviations.
constexpr double kGaussianWidth = 4.13;

// What it would take to store the values as Gaussian noise, in steps as coarse as they allow.
double integer_cost(std::span<const float> values, int bits) {
  const double mean = std::accumulate(values.begin(), values.end(), 0.0) / static_cast<double>(values.size());
  double sum = 0;
  std::int64_t step = 0;
  for (const float value : values) {
    sum += square(value - mean);
    step = std::gcd(step, static_cast<std::int64_t>(value) - static_cast<std::int64_t>(values.front()));
  }
  if (step == 0) return 0;
  const double sigma = std::sqrt(sum / static_cast<double>(values.size()));
  // A mean far from zero is as unlikely as noise of that size.
  const double spread = std::max(sigma, std::abs(mean)) / static_cast<double>(step);
  return std::min(std::log2(kGaussianWidth * spread) * 8 / bits, kNoPattern);
}

// Other bytes, read as floats, scatter over dozens of orders of magnitude.
bool are_floats(std::span<const float> values) {
  const auto sane = [](float value) { return std::abs(value) < kLargestValue && std::abs(value) > 1e-12F; };
  return std::ranges::all_of(values, [&](float value) { return value == 0 || sane(value); }) &&
         std::ranges::any_of(values, sane);
}

}  // namespace

ByteView without_padding(ByteView bytes) {
  constexpr std::size_t kLargestSample = 16;
  const auto is_zero = [](ByteView some) { return std::ranges::count(some, 0) == std::ssize(some); };
  bytes = bytes.first(bytes.size() / kLargestSample * kLargestSample);
  while (!bytes.empty() && is_zero(bytes.first(kLargestSample))) bytes = bytes.subspan(kLargestSample);
  while (!bytes.empty() && is_zero(bytes.last(kLargestSample)))
    bytes = bytes.first(bytes.size() - kLargestSample);
  return bytes;
}

double clipped_share(const SampleType& type, ByteView bytes) {
  // Noise that is clipped this often has lost 0.1 dB.
  constexpr double kLeastShare = 0.1;
  // A front end with one or two bits may well use the ends of the range.
  constexpr std::size_t kLeastLevels = 16;
  if (type.coding == SampleType::Coding::kFloat || type.bits < 8) return 0;
  std::vector<float> values;
  decode(type, bytes, values);
  const float top = std::ldexp(1.0F, type.bits - 1) - 1;
  // The high bytes of small, wider values are at the ends too, but only in their own places.
  std::array<double, 4> shares{};
  double beside = 0;
  for (std::size_t n = 0; n < values.size(); ++n) {
    const float size = std::abs(values[n]);
    if (size >= top) shares[n % 4] += 4 / static_cast<double>(values.size());
    if (size == top - 1) beside += 1 / static_cast<double>(values.size());
  }
  const double share = std::reduce(shares.begin(), shares.end()) / 4;
  if (std::ranges::min(shares) < std::max(kLeastShare, 0.7 * share) || share < 10 * beside) return 0;
  return std::set(values.begin(), values.end()).size() >= kLeastLevels ? share : 0;
}

std::optional<SampleType> likelier_type(const SampleType& declared, ByteView bytes) {
  if (bytes.size() < kLeastDiagnosedBytes) return std::nullopt;
  std::vector<float> values;
  const auto cost = [&](const SampleType& type) {
    decode(type, bytes, values);
    if (type.coding == SampleType::Coding::kFloat) return are_floats(values) ? -kNoPattern : kNoPattern;
    // Packed samples cannot be told from noise, but bytes with room to spare are not packed.
    if (type.bits < 4) return kNoPattern - 1;
    return std::min(integer_cost(values, type.bits), type.bits < 8 ? kNoPattern - 1 : kNoPattern);
  };
  double least = cost(declared) - kMargin;
  // Unsigned values that fill only the low bits lie far off the middle, but are the same signal as signed
  // ones.
  const std::vector<float> as_declared = values;
  const auto is_same_signal = [&] {
    const float offset = values.front() - as_declared.front();
    return std::ranges::equal(values, as_declared,
                              [&](float one, float other) { return one - other == offset; });
  };
  std::optional<SampleType> best;
  for (const char* name : {"cf32_le", "ci8", "cu8", "ci16_le", "ci16_be", "cu16_le"}) {
    SampleType type = parse_sample_type(name);
    type.complex = declared.complex;
    if (const double bits = cost(type); bits < least) {
      if (is_same_signal()) return std::nullopt;
      least = bits;
      best = type;
    }
  }
  return best;
}

}  // namespace canopy::recording
