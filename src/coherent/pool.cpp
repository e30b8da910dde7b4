// A peer's carrier phase is unknown, so it is summed as products of its own prompts, in which the phase
// cancels. At first its frequency is unknown too, and only near bits count. Those bits then reveal each
// peer's frequency and manner, and the sum is made again over the whole sheet.
#include "coherent/pool.h"

namespace canopy::coherent {
namespace {

constexpr int kPasses = 5;
constexpr int kEarlySweeps = 4;
constexpr int kLastSweeps = 32;
// Levels are uncertain, and each pass hears echoes of the last one's noise. Believing the evidence in full
// would make slices claim more than they hold.
constexpr float kLastTrust = 0.8F;

// The number of bits that a kernel adds up coherently.
float span_of(const Kernel& kernel) {
  return 2 * ((kernel.real().square() + kernel.imag().square()) * Lags::LinSpaced(1, 1.0F / kBits)).sum() - 1;
}

void add_row(const Row& row, const Kernel& kernel, Pairs& evidence) {
  const Parts parts(row.prompts);
  const Kernel weights = kernel * (2 * row.level / (1 + row.level * span_of(kernel)));
  for (int d = 1; d < kBits; ++d) {
    evidence.col(d) += weights[d].real() * parts.real_product(d) + weights[d].imag() * parts.imag_product(d);
  }
}

std::map<int, Pairs> sum_sheets(std::span<const Sheet> sheets, std::span<const int> prns,
                                const PooledBits& pooled) {
  std::map<int, Pairs> evidence;
  for (const Sheet& sheet : sheets) {
    const Carrier carrier = align_carrier(sheet, pooled);
    for (std::size_t r = 0; r < sheet.rows.size(); ++r) {
      const Row& row = sheet.rows[r];
      if (std::ranges::find(prns, row.prn) == prns.end()) continue;
      add_row(row, carrier.kernels[r], evidence.try_emplace(row.prn, Pairs::Zero()).first->second);
    }
  }
  return evidence;
}

}  // namespace

PooledBits pool_bits(std::span<const Sheet> sheets, std::span<const int> prns) {
  PooledBits pooled;
  for (int pass = 1; pass <= kPasses; ++pass) {
    for (const auto& [prn, pairs] : sum_sheets(sheets, prns, pooled)) {
      pooled.insert_or_assign(prn, Bits(pass < kPasses ? expected_products(pairs, kEarlySweeps)
                                                       : expected_products(kLastTrust * pairs, kLastSweeps)));
    }
  }
  return pooled;
}

}  // namespace canopy::coherent
