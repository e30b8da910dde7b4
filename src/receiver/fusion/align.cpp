#include "fusion/align.h"

#include "base/statistics.h"
#include "correlation/cross_correlation.h"

namespace canopy::device {
namespace {

// Past this, or the readable reach along the code axis, too little of the peak is left in the slice.
constexpr double kMostShiftHz = 32;

// A leak is the same at every device and does not average out, so a slice may hold no more than this.
constexpr double kMostLeakShare = 0.1;

// This device's oscillator reading when the peer's read `peer_local`.
LocalNs own_local(LocalNs peer_local, const relative_nav::Relative& relative, LocalNs instant) {
  const double since_ns = static_cast<double>(peer_local - relative.clock_offset_ns - instant);
  return instant + std::llround(since_ns / (1 + relative.clock_rate));
}

struct Leaker {
  gnss::SatelliteId id;
  double power;
  double doppler_hz;
};

// The sender has cancelled the leaks among GPS satellites.
double leaked_power(std::span<const Leaker> leakers, gnss::SatelliteId id, double doppler_hz) {
  const gnss::Signal& signal = gnss::signal_of(id);
  double sum = 0;
  for (const Leaker& leaker : leakers) {
    if (leaker.id == id || leaker.id.system != id.system) continue;
    sum += leaker.power * leaked_share(signal, leaker.doppler_hz - doppler_hz);
  }
  return signal.has_pilot() ? sum : kUncancelledShare * sum;
}

// A carrier correlates equally at every code phase, where a satellite leaves at least one end of the slice
// empty.
bool has_raised_floor(const Slice& slice, double noise_sigma) {
  return !gnss::signal_of(slice.id).has_pilot() && slice.taps.minCoeff() > 3 * noise_sigma + slice.step;
}

}  // namespace

Alignment align(const Reference& own, const Reference& peer, const relative_nav::Relative& relative,
                LocalNs instant, const Vec2& carried_m_s) {
  Alignment alignment;
  alignment.position_m = relative.offset_m - own.offset_to(peer);
  alignment.velocity_m_s = relative.velocity_m_s + carried_m_s - peer.velocity_m_s;
  alignment.clock_known = relative.clock_known;
  alignment.sigma_m = std::hypot(0.7 * relative.offset_sigma_m,
                                 relative.clock_known ? relative.clock_sigma_m : kSteeredClockM);
  if (!relative.clock_known) return alignment;
  alignment.late_s = own.since_middle_s(own_local(peer.middle, relative, instant));
  alignment.clock_m = split_time(alignment.late_s).rest_m;
  alignment.clock_rate = (1 + own.clock_rate) * (1 + relative.clock_rate) - 1 - peer.clock_rate;
  return alignment;
}

Reference inherit(const Reference& peer, const relative_nav::Relative& relative, LocalNs instant,
                  Epoch epoch) {
  Reference own = peer.moved(-relative.offset_m);
  own.middle = own_local(peer.middle, relative, instant);
  own.clock_rate = (1 + peer.clock_rate) / (1 + relative.clock_rate) - 1;
  return own.for_epoch(epoch);
}

double present_level(const Slice& slice, const Grid& grid) {
  const double peak = slice.taps.maxCoeff();
  return peak > 2.5 * slice.level + 5 / std::sqrt(grid.looks) ? peak : slice.level;
}

double peak_power(const Grid& grid) {
  std::array<float, kMaxSatellites> peaks{};
  for (std::size_t i = 0; i < grid.slices.size(); ++i) peaks[i] = grid.slices[i].taps.maxCoeff();
  return typical_satellite(std::span(peaks).first(grid.slices.size()));
}

Contribution shift_grid(const hal::GridId& id, const Grid& grid, const Alignment& alignment, const Sky& sky) {
  Contribution result{id, alignment, grid.looks, peak_power(grid), {}};
  result.from_s = grid.from_s();
  result.to_s = grid.to_s;
  result.trend = grid.trend;
  result.has_lock = grid.lock_state == LockState::kConfirmed;
  result.record_offsets_m = grid.record_offsets_m;
  // The alignment holds at the reference's instant, and the peer drifts from its reference until its
  // signal's.
  const double later_s = result.mean_s() - kMiddleS;
  const Vec3 position_m =
      alignment.position_m + later_s * Vec3(alignment.velocity_m_s.x(), alignment.velocity_m_s.y(), 0);
  const double clock_m = alignment.clock_m - later_s * kLightSpeed * alignment.clock_rate;
  const double noise_sigma = 1 / std::sqrt(grid.looks);

  std::array<const Slice*, kMaxSatellites> slices{};
  std::vector<Leaker> leakers;
  auto found = grid.slices.begin();
  for (std::size_t s = 0; s < sky.size(); ++s) {
    while (found != grid.slices.end() && found->id < sky[s].id) ++found;
    if (found == grid.slices.end() || found->id != sky[s].id) continue;
    slices[s] = &*found;
    if (const double power = found->taps.maxCoeff(); power > kLeastLeakingPower) {
      leakers.push_back({sky[s].id, power, expected_doppler_hz(sky[s], grid.reference)});
    }
  }

  for (std::size_t s = 0; s < sky.size(); ++s) {
    if (slices[s] == nullptr) continue;
    const Slice& slice = *slices[s];
    const Satellite& satellite = sky[s];
    const double apart_m =
        clock_m + satellite.direction.dot(position_m) - satellite.rate_m_s * alignment.late_s;
    const double shift_m = apart_m + grid.record_offset_m(slice);
    const double shift_hz =
        (satellite.direction.head<2>().dot(alignment.velocity_m_s) - kLightSpeed * alignment.clock_rate) /
        gnss::kWavelengthM;
    // A peer that looks this far away shows that its place or this device's is wrong, and with it that one's
    // clock. Without ranging to tie the two clocks, each satellite would be read on one of them.
    if (!alignment.clock_known && std::abs(apart_m) > gps_shape().readable_reach_m()) {
      result.slices = {};
      break;
    }
    const Shape& shape = shape_of(slice.id.system, grid.band);
    if (!(std::abs(shift_m) <= shape.readable_reach_m() && std::abs(shift_hz) <= kMostShiftHz)) continue;
    if (has_raised_floor(slice, noise_sigma)) continue;

    const double peak = slice.taps.maxCoeff();
    const double level = present_level(slice, grid);
    if (!leakers.empty() &&
        leaked_power(leakers, satellite.id, expected_doppler_hz(satellite, grid.reference)) >
            kMostLeakShare * std::min(level, std::max(peak, noise_sigma))) {
      continue;
    }
    const auto unturn = std::polar(1.0F, static_cast<float>(-2 * kPi * shift_hz * kHalfBlockS));
    result.slices[s] = {true,
                        shape.shifted(slice.taps, shift_m),
                        slice.turn * unturn,
                        static_cast<float>(level),
                        slice.step,
                        static_cast<float>(shift_m),
                        slice.looks,
                        slice.gain,
                        slice.turn_variance,
                        &shape};
    if (slice.holds_main_peak) {
      int tap = 0;
      slice.taps.maxCoeff(&tap);
      result.slices[s].main_peak_m =
          static_cast<float>((tap - hal::kPromptTap) * hal::kPilotTapChips * gnss::kChipM - shift_m);
    }
  }
  return result;
}

}  // namespace canopy::device
