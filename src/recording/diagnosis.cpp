#include "recording/diagnosis.h"

#include <algorithm>
#include <cmath>
#include <numeric>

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
         std::ranges::count_if(values, sane) > std::ssize(values) / 2;
}

}  // namespace

std::optional<SampleType> likelier_type(const SampleType& declared, ByteView bytes) {
  constexpr std::size_t kLeastBytes = 256;
  if (bytes.size() < kLeastBytes) return std::nullopt;
  std::vector<float> values;
  const auto cost = [&](const SampleType& type) {
    decode(type, bytes, values);
    if (type.coding == SampleType::Coding::kFloat) return are_floats(values) ? -kNoPattern : kNoPattern;
    // Packed samples cannot be told from noise, but bytes with room to spare are not packed.
    return type.bits < 8 ? kNoPattern - 1 : integer_cost(values, type.bits);
  };
  double least = cost(declared) - kMargin;
  std::optional<SampleType> best;
  for (const char* name : {"cf32_le", "ci8", "cu8", "ci16_le", "ci16_be", "cu16_le"}) {
    SampleType type = parse_sample_type(name);
    type.complex = declared.complex;
    if (const double bits = cost(type); bits < least) {
      least = bits;
      best = type;
    }
  }
  return best;
}

}  // namespace canopy::recording
