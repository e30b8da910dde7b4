#include "dsp/sample_correlator.h"

#include <algorithm>

#include "dsp/code_scanner.h"
#include "dsp/conditioning/decimator.h"
#include "dsp/conditioning/jammer_filter.h"
#include "dsp/conditioning/resampler.h"
#include "dsp/gps_correlator.h"
#include "dsp/pilot_correlator.h"

namespace canopy::dsp {
namespace {

// A block touches no more. Blocks come in order of time, so a ring of this size serves them, and stays in the
// cache.
constexpr int kBlockFrames = hal::kMsPerBlock + 1;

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
        block_frames(clean, kBlockFrames),
        scan_frames(clean),
        gps_blocks(narrow(block_frames)),
        gps_scans(narrow(scan_frames)),
        scanner(narrow(scan_frames)),
        pilots(clean, capabilities.band, codes) {}

  hal::SampleSource& narrow(Decimator& decimator) {
    return capabilities.band == hal::Band::kWide ? static_cast<hal::SampleSource&>(decimator) : clean;
  }

  // One pass through the frames, so that each comes from far memory only once.
  void correlate(std::span<const hal::Replica> replicas, std::span<hal::BlockGrid> grids) {
    std::vector<const hal::Replica*> gps;
    gps.reserve(replicas.size());
    for (const hal::Replica& replica : replicas) {
      if (!has_pilot(replica)) gps.push_back(&replica);
    }
    if (!std::ranges::is_sorted(gps, {}, &hal::Replica::first_sample))
      std::ranges::sort(gps, {}, &hal::Replica::first_sample);
    // A search asks for one satellite after another over the same frames, and only the long ring spares it
    // filtering them again for each.
    const auto is_of_first = [&](const hal::Replica& replica) { return replica.id() == replicas[0].id(); };
    const bool is_search = gps.size() == replicas.size() && std::ranges::all_of(replicas, is_of_first);
    GpsCorrelator& correlator = is_search ? gps_scans : gps_blocks;
    correlator.forget_frames();
    auto next = gps.begin();
    const auto correlate_gps_until = [&](std::int64_t last_start) {
      for (; next != gps.end() && (*next)->first_sample <= last_start; ++next)
        grids[*next - replicas.data()] = correlator.correlate(**next);
    };
    pilots.correlate(replicas, grids, [&](std::int64_t frame) {
      const std::int64_t end_sample = (frame + 1) * kFrame;
      correlate_gps_until(end_sample - hal::kSamplesPerBlock);
      if (next != gps.end() && (*next)->first_sample < end_sample) narrow(block_frames).frame(frame);
    });
    correlate_gps_until(std::numeric_limits<std::int64_t>::max());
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
  Decimator block_frames;
  Decimator scan_frames;
  GpsCorrelator gps_blocks;
  GpsCorrelator gps_scans;
  CodeScanner scanner;
  PilotCorrelator pilots;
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
