#include "dsp/sample_correlator.h"

#include <algorithm>

#include "dsp/code_scanner.h"
#include "dsp/conditioning/decimator.h"
#include "dsp/conditioning/jammer_filter.h"
#include "dsp/conditioning/resampler.h"
#include "dsp/gps_correlator.h"
#include "dsp/lane_correlator.h"
#include "dsp/pilot_correlator.h"

namespace canopy::dsp {
namespace {

bool has_pilot(const hal::Replica& replica) { return gnss::signal_of(replica.system).has_pilot(); }

std::unique_ptr<Resampler> resampler_if_needed(hal::SampleSource& source, hal::Band band) {
  return source.samples_per_frame() == hal::samples_per_ms(band) ? nullptr
                                                                 : std::make_unique<Resampler>(source, band);
}

}  // namespace

struct SampleCorrelator::Stages {
  Stages(hal::SampleSource& source, const gnss::CodeBook& codes)
      : front_end(source),
        capabilities{codes.systems(), hal::nearest_band(source.samples_per_frame() * 1000.0)},
        resampler(resampler_if_needed(source, capabilities.band)),
        clean(resampler ? *resampler : source),
        fold_frames(clean, hal::kViewedFrames),
        scan_frames(clean, 2),
        folds(narrow(fold_frames)),
        scanner(narrow(scan_frames)),
        pilots(clean, capabilities.band, codes),
        lanes(clean, capabilities.band, codes) {}

  hal::SampleSource& narrow(Decimator& decimator) {
    return capabilities.band == hal::Band::kWide ? static_cast<hal::SampleSource&>(decimator) : clean;
  }

  void correlate(std::span<const hal::Replica> replicas, std::span<hal::BlockGrid> grids) {
    folds.forget_frames();
    for (const std::size_t r : lanes.correlate(replicas, grids)) grids[r] = folds.correlate(replicas[r]);
  }

  void validate(std::span<const hal::Replica> replicas) const {
    for (const hal::Replica& replica : replicas) {
      if (!hal::is_well_formed(replica) || !capabilities.systems.contains(replica.system)) {
        throw std::invalid_argument("a replica has no such satellite, phase or Doppler");
      }
    }
  }

  void validate_pilots(std::span<const hal::Replica> pilots_only) const {
    validate(pilots_only);
    if (!std::ranges::all_of(pilots_only, has_pilot))
      throw std::invalid_argument("only a pilot can be shifted");
  }

  hal::SampleSource& front_end;
  hal::Capabilities capabilities;
  std::unique_ptr<Resampler> resampler;
  JammerFilter clean;
  Decimator fold_frames;
  Decimator scan_frames;  // the scanner keeps its own copy of each pair
  GpsCorrelator folds;
  CodeScanner scanner;
  PilotCorrelator pilots;
  LaneCorrelator lanes;
};

SampleCorrelator::SampleCorrelator(hal::SampleSource& source, const gnss::CodeBook& codes)
    : stages_(std::make_unique<Stages>(source, codes)) {}

SampleCorrelator::~SampleCorrelator() = default;

hal::Capabilities SampleCorrelator::capabilities() const { return stages_->capabilities; }

std::int64_t SampleCorrelator::end_sample() {
  stages_->scanner.forget_spectra();
  return stages_->clean.end_frame() * kFrame;
}

// A few frames are kept at each end, for the resampler's filter and a pilot's block that is moved back.
void SampleCorrelator::allow_sleep(const hal::SleepPlan& samples) {
  constexpr int kKeptFrames = 3;
  hal::SleepPlan frames = samples;
  for (auto& [first, end] : frames.intervals) {
    first = first / kFrame + 1 + kKeptFrames;
    end = end / kFrame - kKeptFrames;
  }
  stages_->front_end.allow_sleep(frames);
}

void SampleCorrelator::correlate(std::span<const hal::Replica> replicas, std::span<hal::BlockGrid> grids) {
  if (grids.size() < replicas.size()) throw std::invalid_argument("there are more replicas than grids");
  stages_->validate(replicas);
  stages_->correlate(replicas, grids);
}

void SampleCorrelator::correlate_shifts(std::span<const hal::Replica> pilots, int shifts,
                                        std::span<std::complex<float>> prompts, std::span<float> fills) {
  if (shifts < 0 || prompts.size() < pilots.size() * shifts || fills.size() < pilots.size()) {
    throw std::invalid_argument("there are more replicas and shifts than prompts");
  }
  stages_->validate_pilots(pilots);
  stages_->pilots.correlate_shifts(pilots, shifts, prompts, fills);
}

void SampleCorrelator::scan(std::span<const hal::Replica> replicas, hal::LagProfile& sum) {
  stages_->validate(replicas);
  if (std::ranges::any_of(replicas, has_pilot))
    throw std::invalid_argument("a pilot is scanned with scan_shifts");
  stages_->scanner.scan(replicas, sum);
}

void SampleCorrelator::scan_shifts(std::span<const hal::Replica> pilots, std::span<hal::LagProfile> sums) {
  stages_->validate_pilots(pilots);
  stages_->pilots.scan_shifts(pilots, sums);
}

}  // namespace canopy::dsp
