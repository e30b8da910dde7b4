#include "integrity/draws.h"

#include <algorithm>

#include "hal/ring.h"

namespace canopy::integrity {
namespace {

// The draw that gives the lowest count is used, so the draws share the risk. The link's own is nearly always
// the best.
constexpr double kOtherDrawsShare = 0.005;
// A draw of so many can hold more wrong neighbours than a link has peers.
constexpr std::size_t kLargestDraw = 700;

}  // namespace

Draws::Draws(const link::Sample& sample, std::size_t listed, std::size_t formerly_wrong)
    : self_(sample.self),
      drawn_(sample.drawn),
      hidden_(sample.hidden_in_draw.value_or(sample.yet_to_find)),
      distance_(sample.drawn_distance),
      counted_for_s_(sample.counted_for_s),
      others_(sample.other_draws),
      crowd_(listed + sample.yet_to_find),
      wrong_(std::max(fifth_of(crowd_), formerly_wrong)),
      // The margin on the crowd's size must not thin out the wrong of a former crowd.
      wrong_of_crowd_(formerly_wrong * crowd_ / std::max<std::size_t>({listed, sample.likely_crowd, 1})) {}

void Draws::claim(hal::Claims& claims) const {
  if (!counted_for_s_) return;
  const auto state = [&](std::string_view kind, std::size_t most,
                         std::vector<DeviceId> besides) -> hal::Limit& {
    hal::Limit& limit = claims.limit(kind, hal::Quantity::kHiddenNeighbours, static_cast<double>(most));
    limit.peers = std::move(besides);
    limit.for_s = *counted_for_s_;
    return limit;
  };
  state("crowd", crowd_, {});
  state("hidden", hidden_, drawn_).ring_distance = distance_;
}

WrongPeers Draws::wrong_among(std::span<const DeviceId> pool) const {
  const std::size_t limit = std::min(pool.size(), wrong_);
  const double left_by_counts = counted_for_s_ ? 1 - link::kCountRisk / kSampleRisk : 1;
  const auto by_draw = [&](std::size_t size, std::size_t beyond, double risk_share) {
    if (size > kLargestDraw) return WrongPeers::exactly(limit);
    return most_wrong_peers(crowd_, size, wrong_of_crowd_, left_by_counts * risk_share).plus(beyond, limit);
  };
  WrongPeers least = by_draw(
      drawn_.size() + hidden_,
      std::ranges::count_if(pool, [&](DeviceId id) { return !std::ranges::binary_search(drawn_, id); }),
      1 - kOtherDrawsShare * static_cast<double>(others_.size()));
  const auto cost = [](const WrongPeers& wrong) { return wrong.rungs.front().count + wrong.most(); };
  for (const link::Draw& draw : others_) {
    const std::size_t beyond = std::ranges::count_if(
        pool, [&](DeviceId id) { return hal::ring_distance(self_, id) > draw.distance; });
    if (beyond + fifth_of(draw.most) >= least.most()) continue;
    WrongPeers wrong = by_draw(draw.most, beyond, kOtherDrawsShare);
    if (cost(wrong) < cost(least)) least = std::move(wrong);
  }
  return least;
}

}  // namespace canopy::integrity
