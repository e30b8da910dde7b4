#include "generator/response.h"

#include <algorithm>
#include <optional>

#include "generator/peak_shape.h"

namespace canopy::generator {
namespace {

constexpr double kLineHz = 1 / gnss::kCodePeriodS;
// A satellite below 26 dB-Hz leaks at most 2 dB-Hz into another code, and typically -4 dB-Hz.
constexpr double kLeakFloorHz = 400;
// The correlator cancels a carrier in the samples once it can see it, which is from about this C/N0.
constexpr double kCancelledToneHz = 1200;
// The mean power that a code of unit power leaves in another's correlation, through the sampled band.
constexpr float kMeanLeak = 0.72F / gnss::kCodeChips;
// A bit edge this near a quarter's end changes it by under 0.4%.
constexpr double kEdgeSlackS = 1e-5;

// A stretch of a quarter with no gap and no bit edge, in seconds from the quarter's start.
struct Stretch {
  double middle_s;
  double length_s;
  float sign;
};

class Stretches {
 public:
  // `arrival` is null for a signal without data.
  Stretches(const Quarter& quarter, const Arrival* arrival) {
    if (arrival != nullptr) {
      const double chips = arrival->chips_at(quarter.start_s + kEdgeSlackS);
      const int bit = Arrival::bit_index(chips);
      edge_s_ = kEdgeSlackS + (bit * kChipsPerBit - chips) * (1 / gnss::kChipRateHz);
      before_ = arrival->bits[bit];
      after_ = edge_s_ < kQuarterS - kEdgeSlackS ? arrival->bits[bit + 1] : before_;
    }
    if (quarter.lost == 0) {
      add(0, kQuarterS);
      return;
    }
    for (int frame = 0; frame <= hal::kMsPerQuarter; ++frame) {
      const double from_s = (frame - quarter.first_ms) * 1e-3;
      if ((quarter.lost >> frame & 1) == 0) add(std::max(0.0, from_s), std::min(kQuarterS, from_s + 1e-3));
    }
  }

  // The quarter's correlation with a wave that is given relative to the replica, from the quarter's start.
  Complex integrate(const Wave& wave) const {
    Complex sum = 0;
    for (const Stretch& stretch : std::span(stretches_.data(), count_)) {
      const auto weight = static_cast<float>(stretch.length_s * wave.amplitude);
      sum += weight * stretch.sign * sinc(wave.frequency_hz * stretch.length_s) *
             phasor(wave.cycles + wave.frequency_hz * stretch.middle_s);
    }
    return sum;
  }

 private:
  void add(double from_s, double to_s) {
    const double split_s = before_ == after_ ? to_s : std::min(std::max(edge_s_, from_s), to_s);
    if (split_s > from_s) stretches_[count_++] = {(from_s + split_s) / 2, split_s - from_s, before_};
    if (to_s > split_s) stretches_[count_++] = {(split_s + to_s) / 2, to_s - split_s, after_};
  }

  double edge_s_ = kQuarterS;
  float before_ = 1;
  float after_ = 1;
  std::array<Stretch, hal::kMsPerQuarter + 2> stretches_;
  std::size_t count_ = 0;
};

double replica_chips(const hal::Replica& replica, double time_s) {
  return replica.code_phase_chips +
         time_s * gnss::kChipRateHz * (1 + replica.doppler_hz * (1 / gnss::kCarrierHz));
}

// A wave of quarter q's slot as the replica sees it, scaled so that its integral is in the grid's units.
Wave relative(const Wave& wave, const hal::Replica& replica, const Block& block, int q) {
  return {wave.amplitude * block[q].gain * (1 / std::sqrt(kQuarterS)),
          wave.cycles + wave.frequency_hz * block[q].start_s - replica.carrier_cycles -
              replica.doppler_hz * q * kQuarterS,
          wave.frequency_hz - replica.doppler_hz};
}

// The wave that is left after a line of a code's spectrum, which is at `chips` at the quarter's start.
Wave without_line(Wave wave, int line, double chips, double chip_rate_hz) {
  wave.cycles -= line * chips / gnss::kCodeChips;
  wave.frequency_hz -= line * chip_rate_hz / gnss::kCodeChips;
  return wave;
}

// A quarter near the block's middle in which the satellite arrives.
std::optional<int> lit_quarter(const Block& block, std::size_t which) {
  for (const int q : {1, 3, 0}) {
    if (block[q].slot->arrivals[which].power_hz > 0) return q;
  }
  return std::nullopt;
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
  term.leak = code_leak(seen.prn, replica.prn, line);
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
    if (square(jammer.amplitude) > kCancelledToneHz) continue;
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
    const Taps shape = peak_taps(positive - chip);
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
    if (first[which].prn == replica.prn) add_peaks(replica, block, which, terms);
    if (std::max(first[which].power_hz, last[which].power_hz) > kLeakFloorHz)
      add_leak(replica, block, which, terms);
  }
  for (int q = 0; q < hal::kQuarters; ++q) {
    if (!block[q].slot->jammers.empty()) add_tones(replica, block, q, terms);
  }
}

void add_to_grid(const Term& term, hal::BlockGrid& grid) {
  if (term.kind == Term::Kind::kPeak) {
    const Taps shape = peak_taps(term.lag_chips);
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
