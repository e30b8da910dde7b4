#include "link/discovery.h"

#include "link/roster.h"

namespace canopy::link {
namespace {

// A dozen beacons a second: a newcomer to a station of 60 knows all in about five.
constexpr int kBeaconBytesS = 1250;
constexpr int kMostOfCapacity = 10;  // as a divisor
// Waits are drawn from half a period to one and a half, so this allows for two lost beacons.
constexpr int kPeriodsRemembered = 5;
// First beacons come on top of load(), out of the budget's margin.
constexpr double kNewcomersShare = 0.8;
// In periods. With it, the number that have spoken triples in a link's delay.
constexpr double kLongestFirstWait = 1.7;
constexpr double kLargestCrowd = 600;
// In so many periods of the smallest crowd, the half of it that is still unknown sends ten beacons.
constexpr int kFindingPeriods = 2;
constexpr LocalNs kTransitNs = 700 * kNsPerMs;
// Of the beacons, on a witness's lossiest link.
constexpr double kLeastHeardShare = 0.4;
// A link that takes longer is too thin for witnesses.
constexpr LocalNs kLongestFindingNs = 10 * kNsPerSecond;
// A running device ticks more often than this.
constexpr LocalNs kLongestStepNs = kNsPerSecond;

}  // namespace

int Discovery::load(int capacity) { return std::min(kBeaconBytesS, capacity / kMostOfCapacity); }

void Discovery::hear(DeviceId id, LocalNs now) {
  if (heard_at_.size() >= Roster::kMaxListed && !heard_at_.contains(id)) return;
  if (!heard_at_.insert_or_assign(id, now).second) return;
  changed_ = true;
  found_at_.push_back(now);
  hear_news(now);
}

// A crowd of any size sends beacons at one rate, and the unknown send their share of them. The last of
// them may wait a period and a half.
std::size_t Discovery::yet_to_find(LocalNs now) const {
  if (found_at_.empty())
    return 2 * (now - news_at_.value_or(now)) < 3 * period_ && heard_at_.size() >= kCrowd ? 1 : 0;
  const auto listed = static_cast<double>(heard_at_.size());
  const auto news = static_cast<double>(found_at_.size());
  const double least_heard = kLeastHeardShare * beacons_per_s_ * static_cast<double>(finding_ns_) * 1e-9;
  const double from_known = std::min(least_heard, listed) - news;
  constexpr double kAnyNumber = Roster::kMaxListed * kNeighboursPerWrong;
  return static_cast<std::size_t>(from_known > 0 ? std::min(listed * news / from_known, kAnyNumber)
                                                 : kAnyNumber);
}

bool Discovery::is_news(DeviceId id, LocalNs now) const {
  const auto known = heard_at_.find(id);
  return known == heard_at_.end() || now - known->second > std::max(period_ / 2, kLeaseNs / 2);
}

bool Discovery::tick(LocalNs now, int beacon_bytes, int capacity) {
  const auto period_among = [&](std::size_t neighbours) {
    const auto devices = static_cast<LocalNs>(neighbours + 1);
    return std::max(kNsPerSecond, devices * beacon_bytes * kNsPerSecond / std::max(load(capacity), 1));
  };
  period_ = period_among(heard_at_.size());
  finding_ns_ = std::min(kFindingPeriods * period_among(kCrowd) + kTransitNs, kLongestFindingNs);
  beacons_per_s_ = static_cast<double>(load(capacity)) / beacon_bytes;
  while (!found_at_.empty() && now - found_at_.front() > finding_ns_) found_at_.pop_front();
  if (!news_at_) hear_news(now);
  // Devices that are paused together would otherwise all be due when they wake. One that has forgotten its
  // crowd meanwhile has lost the period too, and starts as a newcomer does.
  const LocalNs paused = now - std::exchange(ticked_at_, now).value_or(now);
  if (waiting_since_ && paused > kLongestStepNs) *waiting_since_ += paused;
  if (paused > kPeriodsRemembered * period_ && heard_at_.size() >= kCrowd) {
    waiting_since_.reset();
    has_spoken_ = false;
    newcomers_ = 0;
  }
  if (now - tidied_at_ >= kNsPerSecond) {
    tidied_at_ = now;
    const LocalNs oldest = now - kPeriodsRemembered * period_;
    changed_ |= std::erase_if(heard_at_, [&](const auto& entry) { return entry.second < oldest; }) > 0;
  }
  const auto draw = [&] { return std::uniform_real_distribution<double>()(random_); };
  if (!waiting_since_) {
    waiting_since_ = now;
    // Few draw a short first wait, so that a crowd that starts at once is heard before most of it has spoken.
    wait_ = kLongestFirstWait * std::log1p(draw() * kLargestCrowd) / std::log1p(kLargestCrowd);
  }
  // The wait stretches as devices are heard. A newcomer waits only for other newcomers.
  const double period_s =
      has_spoken_
          ? static_cast<double>(period_) * 1e-9
          : std::max(1.0, newcomers_ * beacon_bytes / (kNewcomersShare * std::max(load(capacity), 1)));
  if (static_cast<double>(now - *waiting_since_) * 1e-9 < wait_ * period_s) return false;
  has_spoken_ = true;
  waiting_since_ = now;
  wait_ = 0.5 + draw();
  return true;
}

std::vector<DeviceId> Discovery::found() const {
  std::vector<DeviceId> ids;
  ids.reserve(heard_at_.size());
  for (const auto& [id, at] : heard_at_) ids.push_back(id);
  return ids;
}

}  // namespace canopy::link
