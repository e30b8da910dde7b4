#include "world/hardware/oscillator.h"

#include <algorithm>

namespace canopy::world {
namespace {

constexpr double kMeanRampS = 60;
// A compensated crystal keeps within 0.5 ppm of its mean at any temperature, so two days differ by up to
// twice that.
constexpr Interval kTemperaturePpm{-0.5, 0.5};

// Flicker frequency noise has phase wander in proportion to the time scale. It is built as a sum of
// quadratic B-splines with random knots, each level three times slower and larger than the last.
constexpr int kNoiseLevels = 8;
constexpr double kFinestKnotS = 0.1;
constexpr double kLevelRatio = 3;
// The Allan deviation at 1 s of that sum, when each knot's deviation is its level's spacing.
constexpr double kUnitAllanDeviation = 1.12;

// The sum of four 16-bit fields: near enough to normal, at unit variance, with no logarithm.
double knot_value(Key level, std::int64_t index) {
  const std::uint64_t bits = level.with(index).bits();
  const std::uint64_t sum = (bits & 0xffff) + (bits >> 16 & 0xffff) + (bits >> 32 & 0xffff) + (bits >> 48);
  return (static_cast<double>(sum) - 2 * 65535.0) * (std::numbers::sqrt3 / 65536);
}

struct Noise {
  double phase_s = 0;
  double frequency = 0;
};

Noise flicker(Key key, double time_s) {
  Noise noise;
  double spacing_s = kFinestKnotS;
  for (int index = 0; index < kNoiseLevels; ++index, spacing_s *= kLevelRatio) {
    const Key level = key.with(index);
    const double position = time_s / spacing_s + level.uniform();
    const double whole = std::floor(position);
    const double x = position - whole;
    const auto knot = static_cast<std::int64_t>(whole);
    const double before = knot_value(level, knot);
    const double middle = knot_value(level, knot + 1);
    const double after = knot_value(level, knot + 2);
    const double slope = middle - before;
    const double bend = after - 2 * middle + before;
    noise.phase_s += spacing_s * ((before + middle) / 2 + x * (slope + x * bend / 2));
    noise.frequency += slope + x * bend;
  }
  constexpr double kScale = kAllanDeviation / kUnitAllanDeviation;
  return {noise.phase_s * kScale, noise.frequency * kScale};
}

}  // namespace

double Oscillator::Piece::bias_at(double time_s) const {
  const double dt = time_s - from_s;
  return bias_s + dt * (frequency + dt * ramp_per_s / 2);
}

double Oscillator::Piece::frequency_at(double time_s) const {
  return frequency + (time_s - from_s) * ramp_per_s;
}

Oscillator::Oscillator(Key key, const ClockSettings& settings, double from_s, double to_s,
                       std::vector<ClockJump> jumps, std::optional<Key> other_day)
    : noise_(other_day.value_or(key).with("noise")),
      carrier_offset_hz_(key.with("tuner").uniform(settings.carrier_offset_hz)) {
  Random random(key.with("ramps"));
  origin_ns_ = static_cast<LocalNs>(random.uniform(1e6, 1e9)) * kNsPerMs;
  double first_bias_s = random.uniform(0, 1e-3);
  double first_frequency = 1e-6 * random.next().uniform(settings.offset_ppm);
  if (other_day) {
    random = Random(*other_day);
    origin_ns_ = static_cast<LocalNs>(random.uniform(1e6, 1e9)) * kNsPerMs;
    first_bias_s = random.uniform(0, 1e-3);
    first_frequency -= 1e-6 * random.next().uniform(kTemperaturePpm);
    first_frequency += 1e-6 * random.next().uniform(kTemperaturePpm);
  }
  // The first piece ends before any jump, so that it also serves for all earlier times.
  pieces_.push_back({from_s - 1, first_bias_s, first_frequency, 0});
  const auto start_piece = [this](double at_s) -> Piece& {
    const Piece last = pieces_.back();
    return pieces_.emplace_back(Piece{at_s, last.bias_at(at_s), last.frequency_at(at_s), last.ramp_per_s});
  };

  std::ranges::stable_sort(jumps, {}, &ClockJump::at_s);
  auto jump = jumps.begin();
  for (double ramp_from_s = from_s; ramp_from_s <= to_s;) {
    start_piece(ramp_from_s).ramp_per_s = 1e-9 * random.next().uniform(settings.ramp_ppb_s);
    ramp_from_s += random.exponential(kMeanRampS);
    for (; jump != jumps.end() && jump->at_s < ramp_from_s; ++jump) {
      Piece& piece = start_piece(jump->at_s);
      piece.bias_s += jump->phase_s;
      piece.frequency += jump->frequency;
    }
  }
  for (std::size_t k = 1; k < pieces_.size(); ++k) {
    most_ahead_s_ = std::max(most_ahead_s_, pieces_[k - 1].bias_at(pieces_[k].from_s));
  }
}

std::size_t Oscillator::piece_at(double time_s) const {
  const auto after = std::ranges::upper_bound(pieces_.begin() + 1, pieces_.end(), time_s, {}, &Piece::from_s);
  return static_cast<std::size_t>(after - pieces_.begin()) - 1;
}

double Oscillator::bias_s(double time_s) const {
  return pieces_[piece_at(time_s)].bias_at(time_s) + flicker(noise_, time_s).phase_s;
}

double Oscillator::frequency_error(double time_s) const {
  return pieces_[piece_at(time_s)].frequency_at(time_s) + flicker(noise_, time_s).frequency;
}

LocalNs Oscillator::local_ns(double time_s) const {
  return origin_ns_ + std::llround((time_s + bias_s(time_s)) * 1e9);
}

double Oscillator::true_s(LocalNs local, double extra_ns) const {
  const double reading_s = (static_cast<double>(local - origin_ns_) + extra_ns) * 1e-9;
  // The noise changes by under 1e-13 s across the error of a guess that ignores it.
  const double smooth_s = reading_s - flicker(noise_, solve(reading_s)).phase_s;
  return solve(smooth_s);
}

double Oscillator::solve(double reading_s) const {
  // No piece that ends this long before the reading can hold it.
  std::size_t index = piece_at(reading_s - most_ahead_s_);
  for (; index + 1 < pieces_.size(); ++index) {
    const double end_s = pieces_[index + 1].from_s;
    if (reading_s < end_s + pieces_[index].bias_at(end_s)) break;
  }
  const Piece& piece = pieces_[index];
  // The root of a quadratic, in the form that stays exact as the ramp goes to zero.
  const double elapsed_s = reading_s - piece.from_s - piece.bias_s;
  if (index > 0 && elapsed_s < 0) return piece.from_s;
  const double rate = 1 + piece.frequency;
  return piece.from_s + 2 * elapsed_s / (rate + std::sqrt(square(rate) + 2 * piece.ramp_per_s * elapsed_s));
}

}  // namespace canopy::world
