// A peer's carrier phase is unknown, so it is summed as products of its own prompts, in which the phase
// cancels. At first its frequency is unknown too, and only near bits count. Those bits then reveal each
// peer's frequency and manner, and the sum is made again over the whole sheet.
#include "coherent/pool.h"

namespace canopy::coherent {
namespace {

constexpr int kPasses = 5;
constexpr int kEarlySweeps = 8;
constexpr int kLastSweeps = 32;
// Levels are uncertain, and each peer's frequency is fitted to bits that its own prompts helped to choose.
constexpr float kTrust = 0.85F;

void add_row(const Row& row, const Kernel& kernel, float span, Pairs& evidence) {
  const Parts parts(row.prompts);
  const float weight = kTrust * 2 * row.level / (1 + row.level * span);
  for (int d = 1; d < kBits; ++d) {
    evidence.col(d) +=
        weight * kernel[d].real() * parts.real_product(d) + weight * kernel[d].imag() * parts.imag_product(d);
  }
}

// The number of bits that a kernel adds up coherently.
float span_of(const Kernel& kernel) {
  return 2 * (kernel.abs2() * Lags::LinSpaced(1, 1.0F / kBits)).sum() - 1;
}

Kernel align(const Sheet& sheet, const PooledBits& pooled) {
  CarrierEvidence evidence;
  for (const Row& row : sheet.rows) {
    if (const auto bits = pooled.find(row.prn); bits != pooled.end()) evidence += {row, bits->second};
  }
  return evidence.belief(sheet.sigma_hz).kernel;
}

}  // namespace

PooledBits pool_bits(std::span<const Sheet> sheets, std::span<const int> prns) {
  PooledBits pooled;
  for (int pass = 0; pass < kPasses; ++pass) {
    std::map<int, Pairs> evidence;
    for (const Sheet& sheet : sheets) {
      const Kernel kernel = align(sheet, pooled);
      const float span = span_of(kernel);
      for (const Row& row : sheet.rows) {
        if (std::ranges::find(prns, row.prn) == prns.end()) continue;
        add_row(row, kernel, span, evidence.try_emplace(row.prn, Pairs::Zero()).first->second);
      }
    }
    for (const auto& [prn, pairs] : evidence) {
      pooled.insert_or_assign(
          prn, Bits(expected_products(pairs, pass + 1 < kPasses ? kEarlySweeps : kLastSweeps)));
    }
  }
  return pooled;
}

}  // namespace canopy::coherent
