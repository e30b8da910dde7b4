#include "correlation/window.h"

#include "base/statistics.h"

namespace canopy::device {
namespace {

// Four quarters of unit noise add up to a block of unit noise.
constexpr float kQuarterScale = 0.5F;
constexpr std::size_t kLeastBurstSatellites = 5;
constexpr double kMainLobeHz = 48;
// Each pass finds the caches cold. With a block and one more step of the device, this stays within the 0.3 s
// that a correlator holds. Passes near a part's end do not wait, so that little is left when the part is due.
constexpr std::int64_t kLeastPassSamples = 140 * hal::kSamplesPerMs;
constexpr std::size_t kLookoutBlocks = 3;
// Noise passes this at some lag in one lookout of 10,000.
constexpr float kLookoutNoise = 6.5;
constexpr float kOutshoneRatio = 8;
constexpr std::size_t kMostOutshone = 4;

Block integrate(int bit, const hal::BlockGrid& grid) {
  Block block{bit};
  // The standard lets an array of complex numbers be read as one of their parts.
  using Parts = Eigen::Array<float, 2 * hal::kTaps, 1>;
  const auto quarter = [&](int q) {
    return Parts::Map(reinterpret_cast<const float*>(grid.cells[q].data()));
  };
  static_assert(hal::kQuarters == 4);
  Parts::Map(reinterpret_cast<float*>(block.taps.data())) =
      (quarter(0) + quarter(1) + quarter(2) + quarter(3)) * kQuarterScale;
  for (int q = 0; q < hal::kQuarters; ++q) block.quarters[q] = grid.cells[q][hal::kPromptTap] * kQuarterScale;
  block.fill = (grid.fill[0] + grid.fill[1] + grid.fill[2] + grid.fill[3]) / hal::kQuarters;
  return block;
}

// With no data bits between them, whole blocks measure the Doppler four times as well as their halves.
std::complex<float> pilot_turn(const BlockSeries& track) {
  std::complex<float> sum;
  float pairs = 0;
  for (std::size_t b = std::max<std::size_t>(track.part_from, 1); b < track.blocks.size(); ++b) {
    sum += std::conj(track.blocks[b - 1].taps[hal::kPromptTap]) * track.blocks[b].taps[hal::kPromptTap];
    pairs += track.blocks[b - 1].fill * track.blocks[b].fill;
  }
  return std::complex(sum.real() / 2, sum.imag() / kPilotTurnGain) / std::max(pairs, 1.0F);
}

// Only the imaginary part of a pilot's turn is sent, so it reads at most 7 Hz, and has the wrong sign beyond
// 25 Hz. Without GPS nothing would correct that, and a velocity would run away. So a pilot whose quarters
// clearly show a larger offset sends the part that gives that offset, up to about 20 Hz.
std::complex<float> unwrapped_turn(const Slice& slice, const BlockSeries& track) {
  constexpr double kLinearHz = 8;
  constexpr double kMostHz = 23;
  const double hz = std::clamp(common_offset_hz({&track, 1}).value_or(0), -kMostHz, kMostHz);
  if (std::abs(hz) < kLinearHz) return slice.turn;
  return slice.taps[hal::kPromptTap] / 2 *
         std::complex(1.0F, static_cast<float>(std::tan(2 * kPi * hz * kHalfBlockS)));
}

// Until the time is known, a bit may change inside a block. That shrinks the product of the halves, or
// reverses it, which reads as 50 Hz. Only one of the quarters' three products has the change, so they give
// the phase then.
std::complex<float> unstraddled_turn(const Slice& slice, const QuarterTurn& quarters) {
  constexpr double kLeastSigmas = 8;
  if (!(std::norm(quarters.sum) > square(kLeastSigmas) * quarters.noise_variance)) return slice.turn;
  const auto phase = std::polar(1.0F, static_cast<float>(2 * std::arg(quarters.sum)));
  const float size = slice.taps[hal::kPromptTap] / 2;
  return size > 0 && (slice.turn * std::conj(phase)).real() < size / 2 ? size * phase : slice.turn;
}

std::optional<double> offset_hz(const QuarterTurn& turn) {
  constexpr double kLeastSigmas = 4.5;
  if (!(std::norm(turn.sum) > square(kLeastSigmas) * turn.variance)) return std::nullopt;
  return std::arg(turn.sum) / (2 * kPi * hal::kMsPerQuarter * 1e-3);
}

}  // namespace

hal::Interval samples_in(const Reference& reference, double from_s, double to_s) {
  return {hal::sample_at_or_before(reference.local_at(from_s)),
          hal::sample_at_or_before(reference.local_at(to_s))};
}

Window::Window(const Reference& reference, const Sky& sky, double from_s, double first_part_s, double to_s)
    : reference_(reference), last_start_(last_start_at(first_part_s)) {
  const auto first_lookout = static_cast<std::size_t>((first_part_s - from_s) / gnss::kBitS / 2);
  std::vector<std::vector<BitBlock>> by_track;
  by_track.reserve(sky.size());
  tracks_.reserve(sky.size());
  lookouts_.reserve(sky.size());
  for (const Satellite& satellite : sky) {
    const std::vector<BitBlock>& blocks =
        by_track.emplace_back(bit_blocks(satellite, reference, from_s, to_s));
    tracks_.push_back({satellite.id, {}});
    tracks_.back().bits = satellite.bits;
    tracks_.back().blocks.reserve(blocks.size());
    std::vector<hal::Replica>& lookout = lookouts_.emplace_back();
    if (gnss::signal_of(satellite.id).has_pilot()) continue;
    for (std::size_t b = first_lookout; b < blocks.size() && lookout.size() < kLookoutBlocks; ++b)
      lookout.push_back(blocks[b].replica);
  }
  schedule(by_track);
}

// All tracks have the same period, so taking turns in the order of their starts puts the blocks in order of
// time, unless two satellites' bit edges cross within the window.
void Window::schedule(std::span<const std::vector<BitBlock>> by_track) {
  std::vector<std::size_t> turns;
  std::size_t rounds = 0;
  for (std::size_t t = 0; t < by_track.size(); ++t) {
    if (!by_track[t].empty()) turns.push_back(t);
    rounds = std::max(rounds, by_track[t].size());
  }
  std::ranges::sort(turns, {},
                    [&](std::size_t t) { return std::pair(by_track[t].front().replica.first_sample, t); });
  pending_.reserve(rounds * turns.size());
  for (std::size_t b = 0; b < rounds; ++b) {
    for (const std::size_t t : turns) {
      if (b < by_track[t].size()) pending_.push_back({t, by_track[t][b]});
    }
  }
  const auto start = [](const Pending& pending) { return pending.block.replica.first_sample; };
  if (!std::ranges::is_sorted(pending_, {}, start)) std::ranges::stable_sort(pending_, {}, start);
}

// A GPS block starts up to a sample after its bit's edge.
std::int64_t Window::last_start_at(double to_s) const {
  return hal::sample_at_or_before(reference_.local_at(to_s)) + 1 - hal::kSamplesPerBlock;
}

void Window::begin_part() {
  for (BlockSeries& track : tracks_) track.part_from = track.part_ends.emplace_back(track.blocks.size());
}

void Window::extend_part(double to_s) {
  for (; done_ < pending_.size() && pending_[done_].block.replica.first_sample <= last_start_; ++done_)
    tracks_[pending_[done_].track].blocks.push_back({pending_[done_].block.bit});
  last_start_ = last_start_at(to_s);
}

// A C/A code has sidelobes 24 dB down at a quarter of its lags, and pooling lifts them as it does a signal.
// But a peak that is strong enough to have such sidelobes shows in a few blocks, wherever it is.
void Window::look_elsewhere(hal::Correlator& correlator, std::int64_t last_start) {
  constexpr int kOwnLags = hal::kPromptTap / 2;
  for (std::size_t t = 0; t < tracks_.size(); ++t) {
    if (lookouts_[t].empty() || lookouts_[t].back().first_sample > last_start) continue;
    hal::LagProfile profile{};
    correlator.scan(lookouts_[t], profile);
    const float highest =
        Eigen::Map<Eigen::ArrayXf>(&profile[kOwnLags + 1], hal::kSamplesPerMs - 2 * kOwnLags - 1).maxCoeff() /
        kLookoutBlocks;
    tracks_[t].elsewhere = highest > kLookoutNoise ? highest : 0;
    lookouts_[t].clear();
  }
}

void Window::advance(hal::Correlator& correlator, bool may_wait) {
  const std::int64_t last_start = std::min(correlator.end_sample() - hal::kSamplesPerBlock, last_start_);
  if (may_wait && done_ < pending_.size() && last_start < last_start_ - kLeastPassSamples &&
      last_start < pending_[done_].block.replica.first_sample + kLeastPassSamples)
    return;
  look_elsewhere(correlator, last_start);
  std::size_t end = done_;
  while (end < pending_.size() && pending_[end].block.replica.first_sample <= last_start) ++end;
  std::vector<hal::Replica> replicas;
  replicas.reserve(end - done_);
  for (std::size_t p = done_; p < end; ++p) replicas.push_back(pending_[p].block.replica);
  for (BlockSeries& track : tracks_) {
    if (gnss::signal_of(track.id).has_pilot()) track.band = correlator.capabilities().band;
  }
  if (replicas.empty()) return;
  std::vector<hal::BlockGrid> grids(replicas.size());
  correlator.correlate(replicas, grids);
  canceller_.cancel(correlator, replicas, grids);
  for (auto grid = grids.begin(); done_ < end; ++done_) {
    const auto& [track, block] = pending_[done_];
    tracks_[track].blocks.push_back(integrate(block.bit, *grid++));
  }
}

void Window::blank_bursts() {
  constexpr double kBurstRatio = 2.5;
  std::size_t length = tracks_.empty() ? 0 : tracks_.front().blocks.size();
  for (const BlockSeries& track : tracks_) length = std::min(length, track.blocks.size());
  std::vector<double> powers(length);  // of each block's typical satellite, or zero where samples were lost
  std::vector<double> across;
  for (std::size_t b = 0; b < length; ++b) {
    across.clear();
    for (const BlockSeries& track : tracks_) {
      if (gnss::signal_of(track.id).has_pilot()) continue;
      const Block& block = track.blocks[b];
      float power = 0;
      for (const std::complex<float>& tap : block.taps) power += std::norm(tap);
      if (block.fill > 0.5F) across.push_back(power / block.fill);
    }
    if (across.size() >= kLeastBurstSatellites) powers[b] = typical_satellite(across);
  }
  across.clear();
  std::ranges::copy_if(powers, std::back_inserter(across), [](double power) { return power > 0; });
  const double limit = kBurstRatio * median(across);
  for (std::size_t b = 0; b < length; ++b) {
    if (!(powers[b] > limit)) continue;
    // The satellites' blocks are staggered, and some have one more at the end.
    for (BlockSeries& track : tracks_) {
      const std::size_t end = b + 1 == length ? track.blocks.size() : b + 2;
      for (std::size_t k = std::max<std::size_t>(b, 1) - 1; k < end; ++k) {
        track.blocks[k] = {track.blocks[k].bit};
      }
    }
  }
}

Taps mean_power(std::span<const Block> blocks) {
  Taps sum = Taps::Zero();
  float looks = 0;
  for (const Block& block : blocks) {
    for (int k = 0; k < hal::kTaps; ++k) sum[k] += std::norm(block.taps[k]) - block.fill;
    looks += block.fill * block.fill;
  }
  return sum / std::max(looks, 1.0F);
}

Grid slice_tracks(const Reference& reference, std::span<const BlockSeries> tracks) {
  Grid grid;
  grid.reference = reference;
  std::size_t outshone = 0;
  for (const BlockSeries& track : tracks) {
    Slice slice;
    slice.id = track.id;
    float looks = 0;
    for (const Block& block : track.part()) {
      slice.turn +=
          2.0F * std::conj(block.quarters[0] + block.quarters[1]) * (block.quarters[2] + block.quarters[3]);
      looks += block.fill * block.fill;
    }
    // On a Doppler sidelobe the power is still there, but the halves' phase reads a whole turn wrong.
    const QuarterTurn quarters = quarter_turn({&track, 1});
    if (looks < 1 || std::abs(offset_hz(quarters).value_or(0)) > kMainLobeHz) continue;
    slice.taps = mean_power(track.part());
    if (track.elsewhere > 0 && track.elsewhere > kOutshoneRatio * slice.taps.maxCoeff()) {
      ++outshone;
      continue;
    }
    slice.turn /= looks;
    if (gnss::signal_of(track.id).has_pilot()) {
      slice.turn = pilot_turn(track);
      if (tracks.front().id.system != gnss::System::kGps) slice.turn = unwrapped_turn(slice, track);
      grid.band = track.band;
    } else {
      slice.turn = unstraddled_turn(slice, quarters);
    }
    slice.looks = looks;
    grid.looks += looks;
    grid.slices.push_back(slice);
  }
  // The reference has missed a strong signal, and the other slices hold only its cross-correlation.
  if (outshone >= kMostOutshone) grid.slices.clear();
  if (!grid.slices.empty()) grid.looks /= static_cast<double>(grid.slices.size());
  return grid;
}

QuarterTurn quarter_turn(std::span<const BlockSeries> tracks) {
  QuarterTurn turn;
  for (const BlockSeries& track : tracks) {
    float re = 0;
    float im = 0;
    float squares = 0;
    float powers = 0;
    for (const Block& block : track.blocks) {
      for (int q = 1; q < hal::kQuarters; ++q) {
        const std::complex<float> earlier = block.quarters[q - 1];
        const std::complex<float> later = block.quarters[q];
        re += earlier.real() * later.real() + earlier.imag() * later.imag();
        im += earlier.real() * later.imag() - earlier.imag() * later.real();
        squares += std::norm(earlier) * std::norm(later);
        powers += std::norm(later);
      }
    }
    turn.sum += std::complex<double>(re, im);
    turn.variance += squares / 2;
    turn.noise_variance += powers / hal::kQuarters;
  }
  return turn;
}

std::optional<double> common_offset_hz(std::span<const BlockSeries> tracks) {
  return offset_hz(quarter_turn(tracks));
}

}  // namespace canopy::device
