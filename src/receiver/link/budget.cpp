#include "link/budget.h"

#include <cmath>

#include "hal/network.h"

namespace canopy::link {
namespace {

// The figures below are for a budget of 300 kbit/s.
constexpr double kReferenceBytesS = 37500;
// For what this device cannot see coming: others' ranging requests and greetings. They vary like a Poisson
// count, so this scales with the root of the budget.
constexpr double kMarginBytesS = 1120;
constexpr double kUpkeepBytesS = 300;
constexpr double kProbesPerSecond = 4;

// Short enough to leave out the last second's messages, despite jitter.
constexpr LocalNs kSameSecondNs = 750 * kNsPerMs;

constexpr double kMaxKbitS = 1e5;
// The most of the budget that ranging takes.
constexpr double kRangingShare = 0.12;

}  // namespace

void Budget::set(double kbit_s, int wanted_bytes_s) {
  const double bytes_s = kbit_s > 0 ? std::min(kbit_s, kMaxKbitS) * 125 : 0;
  const double scale = bytes_s / kReferenceBytesS;
  // A device answers about as many exchanges as it asks for.
  constexpr double kRangingCost = 2.0 * hal::kRangingBytes;
  const double margin = kMarginBytesS * std::sqrt(scale);
  // Where not every neighbour fits, an exchange displaces peers, also by lengthening every report. Fewer
  // peers need fewer exchanges, but each then has fewer partners among them, so their rate follows the root
  // of the budget.
  const double spare = (bytes_s - margin - wanted_bytes_s) / kRangingCost;
  const double rangings = std::min(std::max(spare, hal::kRangingsPerSecond * std::sqrt(scale)),
                                   bytes_s * kRangingShare / kRangingCost);
  rangings_ = std::clamp(static_cast<int>(rangings), 1, hal::kRangingsPerSecond);
  probes_per_second_ = kProbesPerSecond * std::sqrt(std::min(scale, 1.0));
  const double usable = bytes_s - margin - rangings_ * kRangingCost;
  has_shrunk_ |= bytes_s < bytes_s_;
  bytes_s_ = bytes_s;
  window_bytes_ = static_cast<int>(std::max(usable, 0.0) * kWindowSeconds);
  capacity_ = static_cast<int>(std::max(usable - kUpkeepBytesS * scale, 0.0));
}

int Budget::room(LocalNs now, LocalNs window_start) {
  // What was used and granted under a larger budget is written off. Paying it back would silence the device,
  // which must speak at once to turn peers away and to keep the rest.
  if (has_shrunk_) {
    has_shrunk_ = false;
    shrunk_at_ = now;
    charged_ = {};
  }
  int granted = granted_.sum(now);
  if (now - shrunk_at_ < 2 * kWindowSeconds * kNsPerSecond) granted = std::min(granted, window_bytes_ / 2);
  // Greetings come in bursts that last some seconds. A thin link that spent its whole window on answering
  // the first would have nothing left to pay for the rest, so no second may take more than its share.
  return std::min(window_bytes_ - granted - charged_.since(window_start),
                  window_bytes_ / kWindowSeconds - charged_.since(now - kSameSecondNs));
}

}  // namespace canopy::link
