#include "dsp/lane_filter.h"

#include <utility>

#include "dsp/chip_filter.h"
#include "dsp/kernels/integer_kernels.h"
#include "dsp/kernels/scan_kernels.h"

namespace canopy::dsp {
namespace {

// The RMS of I or Q in the rows.
struct Levels {
  float least;
  float best;
  float most;
};
// White noise at hal::kSampleRms gives 7.5. At the least, rounding loses 0.05 dB more. At the most, half of a
// lane's sum overflows at six times its RMS.
constexpr Levels kUsual{4.5, 7.5, 10.5};
// Half of a lane's sum is at most 17 times the RMS, for a pilot alone that lies wholly in I or in Q.
constexpr Levels kQuiet{4, 5, 6};
// A frame that is clipped, or under a step of the converter, misleads the first guess of its gain.
constexpr int kMostTries = 3;
constexpr float kMostGain = 64;
// The mixer's phasors are a little short of one, so that rounding cannot overflow them.
constexpr float kTurnSize = 0.99F;
// Samples whose own level is this near the best are taken as they are again, once a burst is over.
constexpr float kNearBest = 0.15F;

// The averages in the filters and in the lanes' totals round up. With a random sign in each lane that is a
// little noise. Otherwise it would be a carrier at the centre of the band, which any replica near 0 Hz would
// see.
std::uint32_t random_lanes(std::int64_t frame) {
  const std::uint64_t bits = static_cast<std::uint64_t>(frame + 1) * 0x9E3779B97F4A7C15;
  return static_cast<std::uint32_t>((bits ^ bits >> 31) * 0xBF58476D1CE4E5B9 >> 32);
}

}  // namespace

std::span<const hal::Sample> LaneFilter::mixed(std::span<const hal::Sample> samples) {
  const int shift_khz = tuning_.shift_khz;
  if (shift_khz == 0 && gain_ == 1) return samples;
  if (!mixer_) mixer_ = std::make_unique<Mixer>();
  const bool is_tuned = std::exchange(mixer_->shift_khz, shift_khz) == shift_khz;
  const double step_cycles = -shift_khz / static_cast<double>(samples.size());
  for (std::size_t at = 0; at < samples.size(); at += kFrame) {
    Planes<std::int16_t>& unturn = mixer_->unturn[at / kFrame];
    if (!is_tuned) {
      FloatFrame phasors;
      fill_phasors(static_cast<double>(at) * step_cycles, step_cycles, phasors);
      to_fractions(phasors, kTurnSize, unturn);
    }
    mix_samples(samples.subspan(at).first<kFrame>(), unturn, gain_ / kTurnSize,
                std::span(mixer_->samples).subspan(at).first<kFrame>());
  }
  return std::span(mixer_->samples).first(samples.size());
}

float LaneFilter::make_rows(std::int64_t index, std::span<const hal::Sample> samples, LaneRows* pilots,
                            LaneRows* gps, std::span<const hal::Sample> upcoming) {
  if (band_ == hal::Band::kWide) {
    filter_lanes(samples.first<kWideFrame>(), random_lanes(index), pilots, gps, upcoming);
  } else {
    if (!chips_) chips_ = std::make_unique<ChipFrame>();
    filter_chips(samples, chip_taps(gnss::Modulation::kBoc11, band_), *chips_, upcoming);
    transpose_chips(*chips_, random_lanes(index), pilots_.rows);
  }
  const auto power = [](const LaneRows* rows) { return rows != nullptr ? rows->lags[0] : 0; };
  return std::sqrt(std::max(power(pilots), power(gps)) / 2);
}

void LaneFilter::begin_pass(Tuning tuning) {
  tuning_ = tuning;
  gain_ = tuning.is_quiet ? kQuiet.best / kUsual.best : 1;
}

void LaneFilter::filter(std::int64_t index, bool for_pilots, bool for_gps, bool reads_on) {
  pilots_.noise = gps_.noise = {};
  const std::span<const hal::Sample> frame = source_.frame(index);
  if (std::ssize(frame) != hal::samples_per_ms(band_)) return;
  const std::span<const hal::Sample> upcoming = reads_on ? source_.frame(index + 1) : frame;
  const Levels levels = tuning_.is_quiet ? kQuiet : kUsual;
  for (int tries = 1;; ++tries) {
    const float rms = make_rows(index, mixed(frame), for_pilots ? &pilots_.rows : nullptr,
                                for_gps ? &gps_.rows : nullptr, upcoming);
    const bool needs_none = gain_ != 1 && std::abs(rms / gain_ / levels.best - 1) < kNearBest;
    if ((rms >= levels.least && rms <= levels.most && !needs_none) || tries == kMostTries) break;
    gain_ = needs_none ? 1 : std::clamp(gain_ * levels.best / std::max(rms, 0.5F), 1 / kMostGain, kMostGain);
  }
  if (for_pilots) pilots_.noise = LaneShape::of(gnss::Modulation::kBoc11, band_).noise_of(pilots_.rows);
  if (for_gps) gps_.noise = LaneShape::of(gnss::Modulation::kBpsk, band_).noise_of(gps_.rows);
}

}  // namespace canopy::dsp
