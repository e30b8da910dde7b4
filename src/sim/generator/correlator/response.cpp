#include "generator/correlator/response.h"

#include <algorithm>
#include <optional>

#include "generator/correlator/peak_shape.h"

namespace canopy::generator {
namespace {

constexpr double kLineHz = 1 / gnss::kCodePeriodS;
// The correlator cancels a carrier in the samples once it can see it, which is from about this C/N0.
constexpr double kCancelledToneHz = 1200;
// The mean power that a code of unit power leaves in another's correlation, through the sampled band.
constexpr float kMeanLeak = 0.72F / gnss::kCodeChips;

// The wave that is left after a line of a code's spectrum, which is at `chips` at the quarter's start.
Wave without_line(Wave wave, int line, double chips, double chip_rate_hz) {
  wave.cycles -= line * chips / gnss::kCodeChips;
  wave.frequency_hz -= line * chip_rate_hz / gnss::kCodeChips;
  return wave;
}

// How far the replica is ahead of the direct path in the middle of the block, as judged from quarter q.
double direct_lag(const hal::Replica& replica, const Block& block, int q, const Arrival& arrival) {
  const double middle_s = block[q].start_s + (2 - q) * kQuarterS;
  return wrap_lag(replica_chips(replica, 2 * kQuarterS) - arrival.chips_at(middle_s));
}

void add_peaks(const hal::Replica& replica, const Block& block, std::size_t which, std::vector<Term>& terms) {
  const std::optional<int> lit = lit_quarter(block, which);
  if (!lit) return;
  const Arrival& seen = block[*lit].slot->arrivals[which];
  const double lag_chips = direct_lag(replica, block, *lit, seen);
  const std::size_t first = terms.size();
  for (const Ray& ray : seen.rays) terms.emplace_back().lag_chips = lag_chips + ray.delay_chips;
  for (int q = 0; q < hal::kQuarters; ++q) {
    const Arrival& arrival = block[q].slot->arrivals[which];
    const Stretches stretches(block[q], &arrival);
    for (int ray = 0; ray < kRays; ++ray) {
      terms[first + ray].gain[q] =
          stretches.integrate(relative(arrival.rays[ray].carrier, replica, block, q));
    }
  }
}

// The echoes count as having the direct path's delay.
void add_leak(const hal::Replica& replica, const Block& block, std::size_t which, std::vector<Term>& terms) {
  const std::optional<int> lit = lit_quarter(block, which);
  if (!lit) return;
  const Arrival& seen = block[*lit].slot->arrivals[which];
  const double offset_hz = seen.rays[0].carrier.frequency_hz - replica.doppler_hz;
  const auto line = static_cast<int>(std::lround(offset_hz / kLineHz));
  if (seen.power_hz * square(sinc((offset_hz - line * kLineHz) * kQuarterS)) < kLeakFloorHz) return;

  Term& term = terms.emplace_back();
  term.kind = Term::Kind::kLeak;
  term.lag_chips = direct_lag(replica, block, *lit, seen) + seen.rays[0].delay_chips;
  term.leak = code_leak(seen.id.prn, replica.prn, line);
  for (int q = 0; q < hal::kQuarters; ++q) {
    const Arrival& arrival = block[q].slot->arrivals[which];
    const Stretches stretches(block[q], &arrival);
    const double chips = arrival.chips_at(block[q].start_s) - arrival.rays[0].delay_chips;
    for (const Ray& ray : arrival.rays) {
      term.gain[q] += stretches.integrate(
          without_line(relative(ray.carrier, replica, block, q), line, chips, arrival.chip_rate_hz));
    }
  }
}

void add_tones(const hal::Replica& replica, const Block& block, int q, std::vector<Term>& terms) {
  const Stretches stretches(block[q], nullptr);
  const double chips = replica_chips(replica, q * kQuarterS);
  const double chip_rate_hz = replica_chips(replica, 1) - replica.code_phase_chips;
  for (const Wave& jammer : block[q].slot->jammers) {
    if (square(jammer.amplitude) > kCancelledToneHz || std::abs(jammer.frequency_hz) > hal::kSampleRateHz / 2)
      continue;
    const Wave wave = relative(jammer, replica, block, q);
    // The other lines of the code are at least 500 Hz away, where a quarter lets under 2% through.
    const auto line = static_cast<int>(std::lround(wave.frequency_hz / kLineHz));
    auto term = std::ranges::find_if(
        terms, [&](const Term& each) { return each.kind == Term::Kind::kTone && each.line == -line; });
    if (term == terms.end()) {
      term = terms.emplace(term);
      term->kind = Term::Kind::kTone;
      term->line = -line;
      term->line_value = code_line(replica.prn, -line);
    }
    term->gain[q] += stretches.integrate(without_line(wave, line, chips, chip_rate_hz));
  }
}

std::array<Complex, hal::kTaps> leak_taps(const Term& term) {
  constexpr double kReachChips = kLeakReachChips + hal::kPromptTap * hal::kTapChips;
  const double positive = term.lag_chips + 2 * gnss::kCodeChips;
  Taps re = Taps::Zero();
  Taps im = Taps::Zero();
  for (auto chip = static_cast<int>(positive - kReachChips) + 1; chip < positive + kReachChips; ++chip) {
    const Complex value = (*term.leak)[chip % gnss::kCodeChips];
    const Taps shape = PeakShape::of_gps().taps(positive - chip);
    re += value.real() * shape;
    im += value.imag() * shape;
  }
  std::array<Complex, hal::kTaps> taps;
  for (int tap = 0; tap < hal::kTaps; ++tap) taps[tap] = {re[tap], im[tap]};
  return taps;
}

std::array<Complex, hal::kTaps> tone_taps(const Term& term) {
  std::array<Complex, hal::kTaps> taps;
  for (int tap = 0; tap < hal::kTaps; ++tap) {
    taps[tap] =
        term.line_value * phasor(term.line * (tap - hal::kPromptTap) * (hal::kTapChips / gnss::kCodeChips));
  }
  return taps;
}

}  // namespace

void find_terms(const hal::Replica& replica, const Block& block, std::vector<Term>& terms) {
  terms.clear();
  const std::vector<Arrival>& first = block.front().slot->arrivals;
  const std::vector<Arrival>& last = block.back().slot->arrivals;
  for (std::size_t which = 0; which < first.size(); ++which) {
    if (first[which].id.system != gnss::System::kGps) continue;
    if (first[which].id == replica.id()) add_peaks(replica, block, which, terms);
    if (std::max(first[which].power_hz, last[which].power_hz) > kLeakFloorHz)
      add_leak(replica, block, which, terms);
  }
  for (int q = 0; q < hal::kQuarters; ++q) {
    if (!block[q].slot->jammers.empty()) add_tones(replica, block, q, terms);
  }
}

void add_to_grid(const Term& term, hal::BlockGrid& grid) {
  if (term.kind == Term::Kind::kPeak) {
    const Taps shape = PeakShape::of_gps().taps(term.lag_chips);
    for (int q = 0; q < hal::kQuarters; ++q) {
      const Complex gain = term.gain[q];
      for (int tap = 0; tap < hal::kTaps; ++tap) grid.cells[q][tap] += gain * shape[tap];
    }
    return;
  }
  const auto profile = term.kind == Term::Kind::kLeak ? leak_taps(term) : tone_taps(term);
  for (int q = 0; q < hal::kQuarters; ++q) {
    for (int tap = 0; tap < hal::kTaps; ++tap) grid.cells[q][tap] += multiply(term.gain[q], profile[tap]);
  }
}

float floor_share(const Term& term) {
  if (term.kind == Term::Kind::kPeak) return 0;
  if (term.kind == Term::Kind::kLeak) return kMeanLeak;
  return square(sinc(term.line * (1.0 / gnss::kCodeChips))) / gnss::kCodeChips;
}

double wrap_lag(double chips) {
  const double periods = chips * (1.0 / gnss::kCodeChips);
  return chips - gnss::kCodeChips *
                     static_cast<double>(static_cast<std::int64_t>(periods + std::copysign(0.5, periods)));
}

}  // namespace canopy::generator
