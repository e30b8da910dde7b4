#include "integrity/threats.h"

#include <algorithm>

namespace canopy::integrity {
namespace {

// Each rung holds the count that a sample passes with at most this chance. The rungs share the risk equally.
constexpr std::array kRungTails{3e-2, 1e-3, 2e-5, kSampleRisk};
constexpr double kLikelyTail = 2e-5;

struct Quantile {
  std::size_t count;
  double tail;  // the chance of more
};

// The least count that is passed with at most this risk: the upper tail of the hypergeometric distribution,
// summed from its end.
Quantile quantile(std::size_t neighbours, std::size_t drawn, std::size_t wrong, double risk) {
  const auto real = [](std::size_t count) { return static_cast<double>(count); };
  std::size_t count = std::min(wrong, drawn);
  long double chance = 1;  // of exactly `count`, which in a large draw is too small for a double
  for (std::size_t i = 0; i < count; ++i) chance *= real(std::max(wrong, drawn) - i) / real(neighbours - i);
  long double tail = 0;
  for (; count > 0 && tail + chance <= risk; --count) {
    tail += chance;
    chance *= real(count) * real(neighbours - wrong - drawn + count) /
              (real(wrong - count + 1) * real(drawn - count + 1));
  }
  return {count, static_cast<double>(tail)};
}

// A rung with the same count as the last is the same hypothesis, which then has both shares of the risk.
void append(std::vector<WrongPeers::Rung>& rungs, const WrongPeers::Rung& rung) {
  if (!rungs.empty() && rungs.back().count == rung.count) {
    rungs.back().share += rung.share;
  } else {
    rungs.push_back(rung);
  }
}

}  // namespace

std::size_t WrongPeers::likely() const {
  std::size_t count = 0;
  for (const Rung& rung : rungs) count = rung.chance > kLikelyTail ? rung.count : count;
  return count;
}

WrongPeers WrongPeers::plus(std::size_t extra, std::size_t limit) const {
  WrongPeers sum{std::vector<WrongPeers::Rung>()};
  for (const Rung& rung : rungs)
    append(sum.rungs, {std::min(rung.count + extra, limit), rung.chance, rung.share});
  return sum;
}

WrongPeers most_wrong_peers(std::size_t neighbours, std::size_t drawn, std::size_t may_be_wrong,
                            double risk_share) {
  neighbours = std::max(neighbours, drawn);
  const std::size_t among_all = std::clamp(may_be_wrong, fifth_of(neighbours), neighbours);
  WrongPeers wrong{std::vector<WrongPeers::Rung>()};
  double chance = 1;
  for (const double tail : kRungTails) {
    const Quantile rung = quantile(neighbours, drawn, among_all, risk_share * tail);
    append(wrong.rungs, {rung.count, chance, 1.0 / kRungTails.size()});
    chance = rung.tail;
  }
  return wrong;
}

}  // namespace canopy::integrity
