#include "generator/correlator/simulated_correlator.h"

#include <algorithm>
#include <bit>

#include "generator/correlator/correlator_noise.h"
#include "generator/correlator/scan_energy.h"
#include "hal/samples.h"

namespace canopy::generator {
namespace {

constexpr int kSamplesPerQuarter = hal::kSamplesPerMs * hal::kMsPerQuarter;
constexpr int kSamplesPerSlot = hal::kSamplesPerMs * kMsPerSlot;
constexpr int kHeldMs = 400;
// Rounding to whole numbers, over the power that gain control holds.
constexpr double kQuantisationShare = 1 / (12 * square(hal::kSampleRms));
// A peak above this, in a quarter's noise, is no noise.
constexpr float kClearPeak = 16;
// The share of a GPS peak's power that its satellite adds to the measured noise.
constexpr float kPeakShareOfNoise = 0.8F / gnss::kCodeChips;

// Long codes leave nothing that repeats in another's correlation, so they count as noise. What one GPS code
// leaves in another does repeat, and is a Term.
float gain_of(const Slot& slot, int sample_rate_hz, const PeakShape& replica) {
  double noise = 1 + kQuantisationShare * power_over_noise(slot, sample_rate_hz);
  for (const Arrival& arrival : slot.arrivals) {
    const gnss::Signal& signal = gnss::signal_of(arrival.id);
    if (!signal.has_pilot() && &replica == &PeakShape::of_gps()) continue;
    noise +=
        arrival.power_hz * (signal.data_share + signal.pilot_share) * replica.separation_s(signal.modulation);
  }
  return static_cast<float>(1 / std::sqrt(noise));
}

// What dsp::SampleCorrelator keeps of a weak signal's amplitude in the wide band. Its filters and its
// rounding lose 0.07 dB. It also holds the carrier still for 16 chips, or for 8 if that is fast, and it moves
// one that is far out to near zero.
float kept_by_lanes(const hal::Replica& replica) {
  constexpr float kFilters = 0.992F;
  constexpr double kFastHz = 3000;
  constexpr double kMostHz = 10000;
  const double hz = std::abs(replica.doppler_hz) > kMostHz ? kFastHz : std::abs(replica.doppler_hz);
  return kFilters * sinc(hz * (hz > kFastHz ? 8 : 16) * (1 / gnss::kChipRateHz));
}

float fill_of(const Quarter& quarter) {
  if (quarter.lost == 0) return 1;
  const std::uint32_t first = quarter.lost & 1;
  const std::uint32_t last = quarter.lost >> hal::kMsPerQuarter;
  const double lost_ms =
      std::popcount(quarter.lost) - first * quarter.first_ms - last * (1 - quarter.first_ms);
  return static_cast<float>(1 - lost_ms / hal::kMsPerQuarter);
}

float fill_of(const Block& block) {
  float fill = 0;
  for (const Quarter& quarter : block) fill += quarter.fill / hal::kQuarters;
  return fill;
}

bool is_pilot(const hal::Replica& replica) { return gnss::signal_of(replica.system).has_pilot(); }

// The correlator divides by the noise that it measures, of which strong satellites and jammers are parts. It
// takes the share of a clear peak out again.
void normalise(std::span<const Term> terms, hal::BlockGrid& grid) {
  std::array<float, hal::kQuarters> excess{};
  for (const Term& term : terms) {
    const float share = floor_share(term);
    for (int q = 0; q < hal::kQuarters; ++q) excess[q] += share * std::norm(term.gain[q]);
  }
  for (int q = 0; q < hal::kQuarters; ++q) {
    if (excess[q] == 0) continue;
    float peak = 0;
    for (const Complex& cell : grid.cells[q]) peak = std::max(peak, std::norm(cell));
    excess[q] = std::max(0.0F, excess[q] - kPeakShareOfNoise * std::max(0.0F, peak - kClearPeak));
    const float scale = std::sqrt(grid.fill[q] / (grid.fill[q] + excess[q]));
    for (Complex& cell : grid.cells[q]) cell *= scale;
  }
}

}  // namespace

SimulatedCorrelator::SimulatedCorrelator(const world::World& world, DeviceId device, double same_noise_hz)
    : channel_(world, device),
      capabilities_{world.scenario().systems, hal::nearest_band(channel_.sample_rate_hz())},
      pilot_shape_(PeakShape::of_pilot(capabilities_.band)),
      noise_(world.key("correlator noise").with(device)),
      same_noise_hz_(same_noise_hz) {}

const SimulatedCorrelator::HeldSlot& SimulatedCorrelator::slot(std::int64_t index) {
  HeldSlot& held = slots_[static_cast<std::size_t>(index) % slots_.size()];
  if (held.index != index) {
    channel_.describe(index, held.slot);
    held.gps_gain = gain_of(held.slot, channel_.sample_rate_hz(), PeakShape::of_gps());
    held.pilot_gain = gain_of(held.slot, channel_.sample_rate_hz(), pilot_shape_);
    held.index = index;
  }
  return held;
}

void SimulatedCorrelator::validate(const hal::Replica& replica) const {
  constexpr double kMostChips = 1e9;  // past every tiered period
  if (!hal::is_well_formed(replica) || !capabilities_.systems.contains(replica.system) ||
      std::abs(replica.code_phase_chips) > kMostChips) {
    throw std::invalid_argument("a replica has no such satellite, phase or Doppler");
  }
}

PilotResponse& SimulatedCorrelator::pilot(const hal::Replica& replica) {
  return pilots_
      .try_emplace({replica.id(), replica.channel}, channel_.codes(), replica.id(), replica.channel,
                   pilot_shape_)
      .first->second;
}

Block SimulatedCorrelator::block_of(const hal::Replica& replica) {
  validate(replica);
  const std::int64_t first_sample = replica.first_sample;
  // A block that starts before the oscillator did counts as lost.
  const std::int64_t start = std::max<std::int64_t>(first_sample, 0);
  const std::int64_t first_slot = start / kSamplesPerSlot;
  const std::array<const HeldSlot*, 2> held{&slot(first_slot), &slot(first_slot + 1)};

  // Bit k is for the kth millisecond from the start of the first slot.
  const auto frames_before = [&](std::int64_t frame) {
    return (std::uint64_t{1} << std::clamp<std::int64_t>(frame - first_slot * kMsPerSlot, 0,
                                                         2 * kMsPerSlot)) -
           1;
  };
  const std::int64_t end_frame = first_sample < 0 ? 0 : end_sample_ / hal::kSamplesPerMs;
  const std::uint64_t lost = held[0]->slot.dropped_ms |
                             std::uint64_t{held[1]->slot.dropped_ms} << kMsPerSlot |
                             frames_before(end_frame - kHeldMs) | ~frames_before(end_frame);

  Block block;
  auto at = static_cast<int>(start % kSamplesPerSlot);
  for (Quarter& quarter : block) {
    const int which = (at + kSamplesPerQuarter / 2) / kSamplesPerSlot;
    const int frames = hal::kMsPerQuarter + (at % hal::kSamplesPerMs != 0 ? 1 : 0);
    quarter.slot = &held[which]->slot;
    quarter.gain = is_pilot(replica) ? held[which]->pilot_gain : held[which]->gps_gain;
    quarter.start_s = (at - which * kSamplesPerSlot) * (1 / hal::kSampleRateHz);
    quarter.first_ms = static_cast<double>(at % hal::kSamplesPerMs) / hal::kSamplesPerMs;
    quarter.lost = static_cast<std::uint32_t>(lost >> (at / hal::kSamplesPerMs)) & ((1U << frames) - 1);
    quarter.fill = fill_of(quarter);
    at += kSamplesPerQuarter;
  }
  return block;
}

world::Key SimulatedCorrelator::noise_key(const hal::Replica& replica) const {
  const world::Key key =
      noise_.with(replica.first_sample / hal::kSamplesPerMs * gnss::kPrnsPerSystem + replica.prn)
          .with(static_cast<std::int64_t>(replica.doppler_hz / same_noise_hz_));
  if (!is_pilot(replica)) return key;
  // Another millisecond of a long code is another code.
  const world::Key code =
      key.with(replica.id()).with(static_cast<std::int64_t>(replica.code_phase_chips / gnss::kChipsPerMs));
  return replica.channel == hal::Channel::kPageSync ? code.with("data") : code;
}

void SimulatedCorrelator::correlate(std::span<const hal::Replica> replicas, std::span<hal::BlockGrid> grids) {
  if (grids.size() < replicas.size()) throw std::invalid_argument("there are more replicas than grids");
  const bool is_wide = capabilities().band == hal::Band::kWide;
  for (std::size_t k = 0; k < replicas.size(); ++k) {
    Block block = block_of(replicas[k]);
    const float kept = is_wide ? kept_by_lanes(replicas[k]) : 1;
    for (Quarter& quarter : block) quarter.kept = kept;
    if (is_pilot(replicas[k])) {
      draw_grid_noise(noise_key(replicas[k]), pilot_shape_, block, grids[k]);
      pilot(replicas[k]).add_to_grid(replicas[k], block, grids[k]);
      continue;
    }
    draw_grid_noise(noise_key(replicas[k]), PeakShape::of_gps(), block, grids[k]);
    find_terms(replicas[k], block, terms_);
    for (const Term& term : terms_) add_to_grid(term, grids[k]);
    normalise(terms_, grids[k]);
  }
}

void SimulatedCorrelator::correlate_shifts(std::span<const hal::Replica> pilots, int shifts,
                                           std::span<std::complex<float>> prompts, std::span<float> fills) {
  if (shifts < 0 || prompts.size() < pilots.size() * shifts || fills.size() < pilots.size() ||
      !std::ranges::all_of(pilots, is_pilot)) {
    throw std::invalid_argument("shifts are for pilots, and each needs room for its result");
  }
  for (std::size_t k = 0; k < pilots.size(); ++k) {
    const Block block = block_of(pilots[k]);
    fills[k] = fill_of(block);
    pilot(pilots[k]).draw_shifts(pilots[k], block, noise_key(pilots[k]).with("shifts"),
                                 prompts.subspan(k * shifts, shifts));
  }
}

void SimulatedCorrelator::scan_shifts(std::span<const hal::Replica> pilots, std::span<hal::LagProfile> sums) {
  if (!std::ranges::all_of(pilots, is_pilot)) throw std::invalid_argument("shifts are for pilots");
  std::vector<hal::LagProfile> energies(sums.size());
  world::Key key = noise_.with("scan shifts");
  int blocks = 0;
  float total_fill = 0;
  for (const hal::Replica& replica : pilots) {
    const Block block = block_of(replica);
    if (fill_of(block) == 0) continue;
    ++blocks;
    total_fill += fill_of(block);
    key = key.with(noise_key(replica).bits());
    pilot(replica).add_scan_energy(replica, block, energies);
  }
  for (std::size_t k = 0; k < sums.size() && blocks > 0; ++k) {
    // Each lag is the mean of two powers.
    add_noisy_power(key.with(k), energies[k], 2 * blocks, total_fill / static_cast<float>(2 * blocks),
                    sums[k]);
    for (float& power : sums[k]) power -= total_fill;
  }
}

void SimulatedCorrelator::scan(std::span<const hal::Replica> replicas, hal::LagProfile& sum) {
  ScanEnergy signal;
  world::Key key = noise_.with("scan");
  int blocks = 0;
  float total_fill = 0;
  float noise = 0;
  for (const hal::Replica& replica : replicas) {
    const Block block = block_of(replica);
    if (is_pilot(replica)) throw std::invalid_argument("only GPS replicas are scanned");
    const float fill = fill_of(block);
    if (fill == 0) continue;
    ++blocks;
    total_fill += fill;
    key = key.with(noise_key(replica).bits());
    find_terms(replica, block, terms_);
    noise += signal.add(terms_, fill);
  }
  if (blocks == 0) return;
  add_noisy_power(key, signal.finish(), blocks, noise / static_cast<float>(blocks), sum);
  for (float& power : sum) power -= total_fill;
}

}  // namespace canopy::generator
