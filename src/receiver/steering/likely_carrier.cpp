#include "steering/likely_carrier.h"

#include "base/state_parts.h"
#include "base/statistics.h"
#include "relative_nav/measurements/report.h"
#include "timing/timestamp_check.h"

namespace canopy::device {
namespace {

// The error of a rate that a faint signal or a few exchanges have measured.
constexpr double kMeasuredHz = 100;
// The radio that stamps the ranging may have a crystal of its own, so a recent fix is the better guide.
constexpr double kRecentHz = 2 * kMeasuredHz;
// However long ago the fix was, a compensated crystal is seldom further off than 0.5 ppm. Its temperature
// moves it by that much, and it ages by about 1 ppm in a year.
constexpr double kSettledHz = 0.5e-6 * gnss::kCarrierHz;

// Stamps that are good to 2 m give a rate to 15 Hz in this time.
constexpr LocalNs kLeastSpanNs = 900 * kNsPerMs;
constexpr LocalNs kPairLastsNs = 20 * kNsPerSecond;
// Their median passes over a step of either count.
constexpr std::size_t kRates = 3;

// The state ends in the place and then the carrier, each followed by its tag. As floats the tags are not
// numbers, and the monitor's state ends in none.
constexpr std::uint32_t kCarrierTag = 0xFFC0'0001;
constexpr std::size_t kCarrierBytes = sizeof(Epoch) + 2 * sizeof(float);
constexpr std::uint32_t kPlaceTag = 0xFFC0'0002;
constexpr std::size_t kPlaceBytes = 5 * sizeof(float);

}  // namespace

void LikelyCarrier::note_exchanges(std::span<const hal::RangingResult> results, LocalNs now) {
  if (results.empty()) return;
  has_bare_distances_ = results.back().distance_m.has_value();
  erase_if(pairs_, [&](const auto& each) { return std::abs(now - each.second.heard_at) > kPairLastsNs; });
  for (const hal::RangingResult& result : results) {
    if (result.distance_m || !relative_nav::to_ranging(result)) continue;
    const auto [entry, is_new] = pairs_.try_emplace(result.peer);
    Pair& pair = entry->second;
    const LocalNs span_ns = result.sent - pair.at;
    if (!is_new && std::abs(span_ns) < kLeastSpanNs) continue;
    const std::int64_t offset_ns = relative_nav::clock_offset_ns(result);
    if (!is_new) {
      pair.rates.push_back((static_cast<double>(offset_ns) - static_cast<double>(pair.offset_ns)) /
                           static_cast<double>(span_ns));
    }
    if (pair.rates.size() > kRates) pair.rates.pop_front();
    pair.heard_at = now;
    pair.at = result.sent;
    pair.offset_ns = offset_ns;
  }
}

std::optional<double> LikelyCarrier::rate_by_peers(const hal::Assistance& assistance,
                                                   std::span<const NamedGrid* const> grids) const {
  std::vector<double> own_rates;
  for (const NamedGrid* named : grids) {
    const auto pair = pairs_.find(named->id.device);
    if (named->grid.lock_state != LockState::kConfirmed || pair == pairs_.end() || pair->second.rates.empty())
      continue;
    std::vector<double> rates(pair->second.rates.begin(), pair->second.rates.end());
    const double rate = (1 + named->grid.reference.clock_rate) / (1 + median(rates)) - 1;
    if (is_oscillators_rate(rate, assistance)) own_rates.push_back(rate);
  }
  return own_rates.empty() ? std::nullopt : std::optional(median(own_rates));
}

std::optional<CarrierBand> LikelyCarrier::band(Epoch epoch, const hal::Assistance& assistance,
                                               std::span<const NamedGrid* const> grids) const {
  std::optional<CarrierBand> band;
  if (proven_ && is_oscillators_rate(proven_->clock_rate, assistance) &&
      std::abs(proven_->carrier_offset_hz) <= assistance.tuner_limit_hz + kMeasuredHz) {
    const double age_s = std::abs(static_cast<double>(epoch) - static_cast<double>(proven_->epoch));
    band = {proven_->clock_rate, proven_->carrier_offset_hz,
            std::min(kMeasuredHz + kUsualRampHzPerS * age_s, kSettledHz)};
    if (band->limit_hz <= kRecentHz) return band;
  }
  const std::optional<double> rate = rate_by_peers(assistance, grids);
  return rate ? CarrierBand{*rate, band ? band->carrier_offset_hz : 0, kMeasuredHz} : band;
}

void LikelyCarrier::append_to(Bytes& state) const {
  if (!proven_) return;
  ByteWriter out(state);
  for (const double m : proven_->ecef) out.put(static_cast<float>(m));
  for (const double m_s : proven_->velocity_m_s) out.put(static_cast<float>(m_s));
  out.put(kPlaceTag);
  out.put(proven_->epoch);
  out.put(static_cast<float>(proven_->clock_rate));
  out.put(static_cast<float>(proven_->carrier_offset_hz));
  out.put(kCarrierTag);
}

ByteView LikelyCarrier::restore(ByteView state) {
  std::optional<ByteReader> carrier = take_last(state, kCarrierBytes, kCarrierTag);
  if (!carrier) return state;
  Reference& proven = proven_.emplace();
  proven.epoch = carrier->get<Epoch>();
  proven.clock_rate = carrier->get<float>();
  proven.carrier_offset_hz = carrier->get<float>();
  if (std::optional<ByteReader> place = take_last(state, kPlaceBytes, kPlaceTag)) {
    for (double& m : proven.ecef) m = place->get<float>();
    for (double& m_s : proven.velocity_m_s) m_s = place->get<float>();
  }
  return state;
}

}  // namespace canopy::device
