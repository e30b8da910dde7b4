#include "correlation/main_peaks.h"

namespace canopy::device {
namespace {

constexpr int kMiddle = std::tuple_size_v<WideTaps> / 2;
// One block in so many is looked at, which tells the peaks apart from about 28 dB-Hz, and costs two fifths of
// the window's correlations.
constexpr std::size_t kStride = 5;
// Without echoes a side peak has about 0.6 of the main one's amplitude. Echoes come late, so they can lift
// the late side peak over the main one, but hardly the early one. Under the envelope's echoes these shares
// pass 94% of main peaks, and a peak that is 110 m off in one false lock of 1,600.
constexpr double kMostEarlierShare = 0.7;
constexpr double kMostLaterShare = 0.9;
// The log-likelihood ratio against two equal peaks.
constexpr double kLeastEvidence = 4;
// The looks speak for the window only if it is not much stronger than they are. A burst may fall between
// them.
constexpr double kMostUnseenRatio = 2;

bool outshines(double power, double other, double most_share, double looks) {
  const double amplitude = std::sqrt(std::max(power, 0.0));
  const double lesser = std::sqrt(std::max(other, 0.0));
  // A weak block's power has a variance of 1 + 2 p, where the amplitude alone would give it 2 p.
  const double squaring_loss = 1 + 1 / std::max(power, 1e-9);
  return lesser < most_share * amplitude &&
         looks * square(amplitude - lesser) / 2 > kLeastEvidence * squaring_loss;
}

hal::Replica beside(hal::Replica replica, int side) {
  const gnss::Signal& signal = gnss::signal_of(replica.system);
  replica.code_phase_chips += side * hal::kPilotTaps * hal::kPilotTapChips;
  return hal::shifted(replica, signal.tiered_period_ms());
}

void add_power(const hal::BlockGrid& grid, std::span<float> power) {
  for (int k = 0; k < hal::kPilotTaps; ++k) {
    std::complex<float> sum;
    float fill = 0;
    for (int q = 0; q < hal::kQuarters; ++q) {
      sum += grid.cells[q][hal::kFirstPilotTap + k];
      fill += grid.fill[q];
    }
    power[k] += (std::norm(sum) - fill) / hal::kQuarters;
  }
}

}  // namespace

WideTaps wide_power(hal::Correlator& correlator, std::span<const hal::Replica> blocks) {
  std::vector<hal::Replica> replicas;
  for (const hal::Replica& block : blocks)
    replicas.insert(replicas.end(), {beside(block, -1), block, beside(block, 1)});
  std::vector<hal::BlockGrid> grids(replicas.size());
  correlator.correlate(replicas, grids);
  WideTaps power{};
  for (std::size_t g = 0; g < grids.size(); ++g)
    add_power(grids[g], std::span(power).subspan(g % 3 * hal::kPilotTaps));
  return power;
}

double peak_advance_m(const WideTaps& power) {
  const auto peak = std::max_element(power.begin() + 1, power.end() - 1) - power.begin();
  const double bend = 2 * power[peak] - power[peak - 1] - power[peak + 1];
  const double between =
      bend > 0 ? std::clamp((power[peak + 1] - power[peak - 1]) / (2 * bend), -1.0, 1.0) : 0;
  return (static_cast<double>(peak - kMiddle) + between) * hal::kPilotTapChips * gnss::kChipM;
}

PeakKind peak_kind(const WideTaps& power, double looks) {
  const auto peak = std::ranges::max_element(power) - power.begin();
  float earlier = 0;
  float later = 0;
  for (int k = 0; k < std::ssize(power); ++k) {
    if (k > peak + 1) earlier = std::max(earlier, power[k]);
    if (k < peak - 1) later = std::max(later, power[k]);
  }
  if (std::abs(peak - kMiddle) <= 1 && outshines(power[peak], earlier, kMostEarlierShare, looks) &&
      outshines(power[peak], later, kMostLaterShare, looks))
    return PeakKind::kMain;
  const float inside = std::ranges::max(std::span(power).subspan(kMiddle - 1, 3));
  return outshines(power[peak], inside, kMostLaterShare, looks) ? PeakKind::kOutshone : PeakKind::kUnclear;
}

MainPeaks::MainPeaks(const Reference& reference, const Sky& sky, double from_s, double to_s) {
  if (sky.has(gnss::System::kGps)) return;
  for (std::size_t track = 0; track < sky.size(); ++track) {
    const std::vector<BitBlock> blocks = bit_blocks(sky[track], reference, from_s, to_s);
    for (std::size_t b = kStride / 2; b < blocks.size(); b += kStride) looks_.push_back({track, blocks[b]});
  }
  std::ranges::stable_sort(looks_, {}, [](const Look& look) { return look.block.replica.first_sample; });
}

void MainPeaks::advance(hal::Correlator& correlator) {
  if (done_ == looks_.size()) return;
  const std::int64_t last_start = correlator.end_sample() - hal::kSamplesPerBlock;
  std::vector<hal::Replica> replicas;
  for (const Look& look : std::span(looks_).subspan(done_)) {
    if (look.block.replica.first_sample > last_start) break;
    replicas.insert(replicas.end(), {beside(look.block.replica, -1), beside(look.block.replica, 1)});
  }
  std::vector<hal::BlockGrid> grids(replicas.size());
  if (!replicas.empty()) correlator.correlate(replicas, grids);
  for (std::size_t g = 0; g < grids.size(); g += 2) {
    const std::span power(looks_[done_++].power);
    add_power(grids[g], power.first(hal::kPilotTaps));
    add_power(grids[g + 1], power.last(hal::kPilotTaps));
  }
}

PeakKind MainPeaks::kind_of(std::span<const BlockSeries> tracks, std::size_t track) const {
  const std::vector<Block>& blocks = tracks[track].blocks;
  const auto power_of = [](const Block& block, int k) {
    return std::norm(block.taps[hal::kFirstPilotTap + k]) - block.fill;
  };
  WideTaps power{};
  float looks = 0;
  float seen = 0;
  for (const Look& look : std::span(looks_).first(done_)) {
    const auto b = static_cast<std::size_t>(look.block.bit);
    if (look.track != track || b >= blocks.size() || blocks[b].fill == 0) continue;
    std::ranges::transform(power, look.power, power.begin(), std::plus{});
    for (int k = 0; k < hal::kPilotTaps; ++k) {
      power[hal::kPilotTaps + k] += power_of(blocks[b], k);
      seen += power_of(blocks[b], k);
    }
    looks += blocks[b].fill * blocks[b].fill;
  }
  float whole = 0;
  for (const Block& block : blocks) {
    for (int k = 0; k < hal::kPilotTaps; ++k) whole += power_of(block, k) / static_cast<float>(blocks.size());
  }
  if (!(looks > 0 && whole <= kMostUnseenRatio * seen / looks)) return PeakKind::kUnclear;
  for (float& tap : power) tap /= looks;
  return peak_kind(power, looks);
}

void MainPeaks::mark(std::span<const BlockSeries> tracks, Grid& grid) const {
  for (std::size_t track = 0; track < tracks.size() && done_ > 0; ++track) {
    const auto slice = std::ranges::find(grid.slices, tracks[track].id, &Slice::id);
    if (slice != grid.slices.end()) slice->holds_main_peak = kind_of(tracks, track) == PeakKind::kMain;
  }
}

bool MainPeaks::is_false_lock(std::span<const BlockSeries> tracks) const {
  int outshone = 0;
  for (std::size_t track = 0; track < tracks.size() && done_ > 0; ++track)
    outshone += kind_of(tracks, track) == PeakKind::kOutshone ? 1 : 0;
  return 2 * outshone > std::ssize(tracks);
}

}  // namespace canopy::device
