#include "link/pips.h"

#include <sodium.h>

#include <cmath>

#include "link/call_record.h"
#include "link/envelope.h"

namespace canopy::link {
namespace {

// After a long step, so many pips are made up for.
constexpr int kMostOverdue = 3;
// Three newcomers send this many in the second that their beacons take.
constexpr std::size_t kMostStrangers = 8;
constexpr double kArrivalsS = 0.2;

// A witness has been in reach for this long.
constexpr double kWitnessS = 4;
// A pip leaves in its sender's next step.
constexpr double kStepS = 0.15;
// A witness of a window's first instant came this long before its end. The rest is for samples that come
// late, by which the listener's clock lags.
constexpr double kQuietS = kWitnessS + 1 + 0.5;

}  // namespace

Pip make_pip(const Secret& alias_key, DeviceId from, std::uint32_t second) {
  // A group's alias hashes 16 bytes under the same key, so neither input can be the other.
  const auto input = std::bit_cast<std::array<std::uint8_t, 8>>(std::array{from, second});
  std::array<std::uint8_t, crypto_shorthash_BYTES> hash;
  crypto_shorthash(hash.data(), input.data(), input.size(), alias_key.data());
  return {first_byte(DatagramType::kBeacon), hash[0], hash[1]};
}

bool is_pip(ByteView datagram) {
  return datagram.size() == std::tuple_size_v<Pip> && type_of(datagram) == DatagramType::kBeacon;
}

std::optional<hal::GroupId> Pipper::take_due(LocalNs now) {
  const LocalNs period_ns = to_ns(kPipPeriodS);
  const LocalNs due_at = std::max(due_at_.value_or(now), now - (kMostOverdue - 1) * period_ns);
  if (now < due_at) return std::nullopt;
  due_at_ = due_at + period_ns;
  return hal::pip_group(sent_++ % hal::kPipGroups);
}

void PipWatch::listen(std::size_t groups, LocalNs now) {
  for (std::size_t group = groups_; group < groups; ++group) joined_at_.at(group) = now;
  groups_ = groups;
}

void PipWatch::note_gap(LocalNs now) { joined_at_.fill(now); }

void PipWatch::hear_stranger(IsFrom is_from, LocalNs now) {
  stranger_at_ = now;
  arrivals_.add(now, 1);
  if (!is_swamped()) strangers_.push_back({now, std::move(is_from)});
}

void PipWatch::explain(DeviceId id) {
  if (!is_swamped()) std::erase_if(strangers_, [id](const Stranger& each) { return each.is_from(id); });
}

std::vector<LocalNs> PipWatch::strangers() const {
  std::vector<LocalNs> times(strangers_.size());
  std::ranges::transform(strangers_, times.begin(), &Stranger::at);
  return times;
}

bool PipWatch::is_swamped() const { return strangers_.size() > kMostStrangers; }

double PipWatch::arrivals(LocalNs now) const {
  const double each = kArrivalsS * kPipsPerSecondInGroup * static_cast<double>(groups_);
  return groups_ == 0 ? 0 : arrivals_.since(now - to_ns(kArrivalsS)) / each;
}

void PipWatch::forget(LocalNs before) {
  while (!strangers_.empty() && strangers_.front().at < before) strangers_.pop_front();
}

// Any news ends the evidence, so it rests on no choice of when to start counting.
double PipWatch::silence(LocalNs window_end, LocalNs read_at, LocalNs news_at) const {
  const LocalNs quiet_from = window_end - to_ns(kQuietS);
  if (std::max(news_at, stranger_at_) > quiet_from) return 0;
  const auto groups = static_cast<std::size_t>(std::ranges::count_if(
      std::span(joined_at_).first(groups_), [&](LocalNs joined_at) { return joined_at <= quiet_from; }));
  // Only what has left a witness's longest delay ago has surely come.
  const double heard_s = kWitnessS + std::min(to_s(read_at - kTransitNs - window_end), 0.0) - kStepS;
  const auto sent = static_cast<std::size_t>(std::max(heard_s, 0.0) / kPipPeriodS);
  const std::size_t pips = sent * groups / hal::kPipGroups;
  return -std::log(kMostPipLoss) * static_cast<double>(pips);
}

}  // namespace canopy::link
