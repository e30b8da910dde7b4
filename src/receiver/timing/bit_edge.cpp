#include "timing/bit_edge.h"

#include "timing/bit_sync.h"

namespace canopy::device {
namespace {

constexpr double kMostSigmaMs = 3;
constexpr double kLeastMoveMs = 0.6;
// Noise passes this many deviations with a chance of 2e-9.
constexpr double kLimitSigmas = 6;
// A wrong fifth of the peers turns the pooled edge by up to 0.8 ms, and four starts within a bit read it to
// 0.4 ms.
constexpr double kBiasMs = 1.2;

}  // namespace

double BitEdge::error_ms() const { return std::arg(evidence_) / kEdgeRadPerMs; }
double BitEdge::sigma_ms() const { return 1 / (kEdgeRadPerMs * std::sqrt(std::abs(evidence_) + 1e-9)); }
bool BitEdge::is_read() const { return sigma_ms() <= kMostSigmaMs; }

std::int64_t BitEdge::move_ms() const {
  return std::abs(error_ms()) > std::max(kLeastMoveMs, sigma_ms()) ? std::llround(error_ms()) : 0;
}

std::int64_t BitEdge::sharpened(int error_ms) const {
  if (!is_read()) return error_ms;
  const double off_ms = std::remainder(this->error_ms() - error_ms, hal::kMsPerBlock);
  return error_ms + std::clamp<std::int64_t>(std::llround(off_ms), -hal::kMsPerQuarter, hal::kMsPerQuarter);
}

double BitEdge::narrowed(double limit_s) const {
  const double by_edge_s = 1e-3 * (std::abs(error_ms()) + kLimitSigmas * sigma_ms() + kBiasMs);
  // The edge fits the next bit as well, so the limit must rule that out.
  return limit_s + by_edge_s < gnss::kBitS ? std::min(limit_s, by_edge_s) : limit_s;
}

void BitEdge::shift(std::int64_t ms) {
  evidence_ *= std::polar(1.0, -static_cast<double>(ms) * kEdgeRadPerMs);
}

}  // namespace canopy::device
