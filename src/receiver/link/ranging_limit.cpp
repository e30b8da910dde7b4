#include "link/ranging_limit.h"

#include "hal/network.h"
#include "link/wire.h"

namespace canopy::link {
namespace {

constexpr std::uint32_t kStatedEveryS = 3;
// It outlasts the loss of most messages.
constexpr LocalNs kRememberedNs = 30 * kNsPerSecond;
// A device asks half of its peers at twice their share, and the other half ask it. The margin of a budget
// pays for twice its exchanges.
constexpr int kSharesAllowed = 2;

bool is_much_thinner(int rangings, int others) { return 3 * rangings < 2 * others; }

}  // namespace

std::optional<std::uint8_t> RangingLimit::statement(int rangings, std::uint32_t second) {
  if (!is_much_thinner(rangings, hal::kRangingsPerSecond) || second % kStatedEveryS != 0) return std::nullopt;
  return static_cast<std::uint8_t>(rangings);
}

void RangingLimit::hear(int rangings, LocalNs now) {
  rangings_ = rangings;
  stated_at_ = now;
}

// A burst may have two requests at once.
void RangingLimit::note_request(int share, int own_rangings, LocalNs now) {
  if (now - stated_at_ > kRememberedNs || !is_much_thinner(rangings_, own_rangings)) return;
  const LocalNs period_ns = kNsPerSecond * kRangingSteps / (kSharesAllowed * std::max(share, 1));
  rests_until_ = std::max(paid_until_, now);
  paid_until_ = rests_until_ + period_ns;
}

}  // namespace canopy::link
