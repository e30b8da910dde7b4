#include "snapshot/snapshot.h"

#include <algorithm>

#include "dsp/chip_filter.h"
#include "dsp/conditioning/decimator.h"
#include "dsp/conditioning/jammer_filter.h"

namespace canopy::snapshot {
namespace {

bool is_zero(hal::Sample sample) { return sample.i == 0 && sample.q == 0; }

template <typename T>
std::vector<T> part_of(const std::vector<T>& whole, int from, int count) {
  return whole.empty() ? whole : std::vector<T>(whole.begin() + from, whole.begin() + from + count);
}

std::vector<dsp::ChipFrame> filter_chips(HeldFrames& frames, gnss::Modulation modulation, hal::Band band) {
  std::vector<dsp::ChipFrame> chips(frames.ms());
  for (int index = 0; index < frames.ms(); ++index)
    dsp::filter_chips(frames.frame(index), dsp::chip_taps(modulation, band), chips[index]);
  return chips;
}

}  // namespace

double Signal::code_phase_at(double sample) const {
  const int period = gnss::signal_of(id).code_chips;
  const double chips = code_phase_chips + sample * hal::kLagChips * (1 + doppler_hz / gnss::kCarrierHz);
  const double wrapped = chips - period * std::floor(chips / period);
  return wrapped < period ? wrapped : 0;
}

void Signal::advance(double metres) {
  code_phase_chips += metres / gnss::kChipM;
  code_phase_chips = code_phase_at(0);
}

hal::Replica Signal::replica(std::int64_t first_sample) const {
  return {id.prn, first_sample, code_phase_at(static_cast<double>(first_sample)), doppler_hz, 0, id.system};
}

HeldFrames HeldFrames::read(recording::Reader& reader, int most_ms) {
  HeldFrames frames(reader.samples_per_frame());
  std::vector<hal::Sample> next(reader.samples_per_frame());
  while (frames.ms() < most_ms && reader.read_frame(next))
    frames.samples.insert(frames.samples.end(), next.begin(), next.end());
  return frames;
}

HeldFrames HeldFrames::copy(hal::SampleSource& source, int ms, std::int64_t first_frame) {
  HeldFrames held(source.samples_per_frame());
  held.samples.resize(static_cast<std::size_t>(ms) * held.samples_per_frame_);
  source.end_frame();
  for (int index = 0; index < ms; ++index)
    std::ranges::copy(source.frame(first_frame + index), &held.samples[index * held.samples_per_frame_]);
  return held;
}

HeldFrames HeldFrames::part(int from_ms, int ms) const {
  HeldFrames held(samples_per_frame_);
  held.samples = part_of(samples, from_ms * samples_per_frame_, ms * samples_per_frame_);
  return held;
}

std::span<const hal::Sample> HeldFrames::frame(std::int64_t index) {
  if (index < 0 || index >= ms()) return {};
  return std::span(samples).subspan(index * samples_per_frame_, samples_per_frame_);
}

Snapshot::Snapshot(recording::Reader& reader, int most_ms)
    : Snapshot(HeldFrames::read(reader, most_ms), reader.format()) {}

Snapshot::Snapshot(HeldFrames frames, const recording::Format& format)
    : format_(format),
      band_(hal::nearest_band(frames.samples_per_frame() * 1000.0)),
      frames_(std::move(frames)),
      narrow_(hal::kSamplesPerMs) {
  if (ms() == 0) return;
  // A strong carrier is best fitted and subtracted, because its skirts are wide.
  dsp::JammerFilter filter(frames_);
  frames_ = HeldFrames::copy(filter, ms());
  HeldFrames uncut = frames_;
  const Excision excision = excise_lines(frames_.samples);
  noise_ = excision.noise;
  if (excision.found_lines) {
    uncut_chips_ = filter_chips(uncut, gnss::Modulation::kBpsk, band_);
    // A lost frame stays lost.
    const int size = frames_.samples_per_frame();
    for (int index = 0; index < ms(); ++index) {
      if (std::ranges::all_of(uncut.frame(index), is_zero))
        std::fill_n(&frames_.samples[index * size], size, hal::Sample());
    }
  }
  dsp::Decimator decimator(frames_, 1);
  narrow_ = band_ == hal::Band::kWide ? HeldFrames::copy(decimator, ms()) : frames_;
  chips_ = {filter_chips(frames_, gnss::Modulation::kBpsk, band_),
            filter_chips(frames_, gnss::Modulation::kBoc11, band_)};
}

Snapshot::Snapshot(const Snapshot& whole, int from_ms, int ms)
    : format_(whole.format_),
      band_(whole.band_),
      frames_(whole.frames_.part(from_ms, ms)),
      narrow_(whole.narrow_.part(from_ms, ms)),
      noise_(whole.noise_),
      chips_{part_of(whole.chips_[0], from_ms, ms), part_of(whole.chips_[1], from_ms, ms)},
      uncut_chips_(part_of(whole.uncut_chips_, from_ms, ms)) {}

bool Snapshot::is_silent() const { return std::ranges::all_of(frames_.samples, is_zero); }

std::span<const dsp::ChipFrame> Snapshot::chips(gnss::Modulation modulation) const {
  return chips_[static_cast<std::size_t>(modulation)];
}

double Snapshot::noise_gain(double doppler_hz, double coherent_s) const {
  if (!format_.is_mirrored()) return 1;
  const double from_image_hz = 2 * std::abs(std::abs(doppler_hz) - format_.mirror_hz());
  return 1 + 1 / std::max(1.0, kPi * from_image_hz * coherent_s);
}

double Snapshot::sharpness(gnss::Modulation modulation) const {
  double moment = 0;
  double power = 0;
  for (std::size_t part = 0; part < noise_.size(); ++part) {
    const double cycles_per_chip =
        2 * dsp::band_edge(band_) * std::remainder((static_cast<double>(part) + 0.5) / noise_.size(), 1.0);
    const double share = noise_[part] * square(dsp::chip_spectrum(modulation, cycles_per_chip));
    moment += share * square(2 * kPi * cycles_per_chip / gnss::kChipM);
    power += share;
  }
  return moment / power;
}

}  // namespace canopy::snapshot
