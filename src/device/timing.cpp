#include "device/timing.h"

namespace canopy::device {
namespace {

constexpr double kMsPerBit = gnss::kBitS * 1e3;
constexpr double kRadPerMs = 2 * kPi / kMsPerBit;
constexpr Epoch kSubframeS = gnss::kBitsPerSubframe / gnss::kBitsPerSecond;
constexpr double kEdgeMemory = 0.97;
constexpr double kFrameMemory = 0.995;
// A log-likelihood ratio of 25 is odds of 1e-11, which leaves room for an imperfect model.
constexpr double kCertainMargin = 25;
// No one device's evidence may outvote the rest.
constexpr double kMostMargin = 40;
constexpr double kMostEdgeWeight = 300;
// Without evidence, peers still drift to one common guess.
constexpr double kHeadCountMargin = 0.1;
constexpr double kMostBitOffsetHz = 9;
constexpr double kMostBitEvidence = 2;
constexpr double kRefutingEvidence = 8;

// The value of a subframe's bit where the standard fixes it, up to the sign of its word; otherwise -1.
int fixed_bit(std::int64_t subframe, int index) {
  constexpr unsigned kPreamble = 0b10001011;
  constexpr std::int64_t kSubframesPerWeek = gnss::kSecondsPerWeek / kSubframeS;
  if (index < 8) return static_cast<int>(kPreamble >> (7 - index) & 1U);
  if (index >= 30 && index < 47)
    return static_cast<int>((subframe + 1) % kSubframesPerWeek >> (46 - index) & 1);
  if (index >= 49 && index < 52) return static_cast<int>((subframe % 5 + 1) >> (51 - index) & 1);
  if (index == 58 || index == 59 || index >= 298) return 0;
  return -1;
}

struct Best {
  int index = 0;
  double margin = 0;
};

// The highest score for an error within the range, given the error `edge_ms` within the bit.
Best best_within(std::span<const double> scores, const TimeRange& range, double edge_ms) {
  constexpr double kSlackMs = 4;
  Best best;
  double top = -1e30;
  double second = -1e30;
  for (int bits = -Timing::kReachBits; bits <= Timing::kReachBits; ++bits) {
    const double error_ms = edge_ms + bits * kMsPerBit;
    if (error_ms < range.least_s * 1e3 - kSlackMs || error_ms > range.most_s * 1e3 + kSlackMs) continue;
    const double score = scores[bits + Timing::kReachBits] - 1e-6 * std::abs(bits);
    second = std::max(second, std::min(top, score));
    if (score > top) {
      top = score;
      best.index = bits;
    }
  }
  best.margin = second > -1e30 ? top - second : 0;
  return best;
}

}  // namespace

int known_bit_change(std::int64_t bit) {
  const auto value = [](std::int64_t number) {
    return fixed_bit(number / gnss::kBitsPerSubframe, static_cast<int>(number % gnss::kBitsPerSubframe));
  };
  if (bit < 1) return 0;
  const int before = value(bit - 1);
  const int now = value(bit);
  if (before < 0 || now < 0) return 0;
  return before == now ? 1 : -1;
}

void Timing::observe(std::span<const Track> tracks, const Grid& grid) {
  edge_ *= kEdgeMemory;
  for (double& score : frame_) score *= kFrameMemory;
  const auto before = frame_;
  // From 12.5 Hz on, a bit that stays looks like one that changes, and the true place would be ruled out.
  const bool reads_bits = edge_settled_ && std::abs(common_offset_hz(tracks).value_or(0)) < kMostBitOffsetHz;
  for (const Slice& slice : grid.slices) {
    const Track& track = *std::ranges::find(tracks, slice.prn, &Track::prn);
    const double level = std::max<double>(slice.level, 0.5 * slice.taps[hal::kPromptTap]);
    observe_edges(track, level);
    if (reads_bits) observe_frame(track, level, grid.reference.epoch);
  }
  if (!reads_bits) return;
  // A step of the oscillator can hide within the assistance's limit, and old evidence would outweigh the new.
  if (frame_[kReachBits] < before[kReachBits] - kRefutingEvidence &&
      before[kReachBits] > -kRefutingEvidence) {
    std::ranges::transform(frame_, before, frame_.begin(), std::minus{});
    frame_epochs_ = 0;
    frame_certain_ = false;
  }
  ++frame_epochs_;
  if (grid.reference.epoch % kSubframeS == 0) {
    frame_checked_ = true;
    checked_at_ = grid.reference.epoch;
  }
}

// A 20 ms sum that starts off the edge loses power whenever the bit changes. The first harmonic of the power
// over four starts points at the edge.
void Timing::observe_edges(const Track& track, double level) {
  std::array<double, hal::kQuarters> power{};
  for (std::size_t b = 1; b < track.blocks.size(); ++b) {
    const Block& block = track.blocks[b - 1];
    const Block& next = track.blocks[b];
    if (block.fill < 1 || next.fill < 1) continue;
    std::complex<float> sum = block.taps[hal::kPromptTap];
    for (int q = 0; q < hal::kQuarters; ++q) {
      power[q] += std::norm(sum);
      sum += next.quarters[q] - block.quarters[q];
    }
  }
  edge_ += std::complex<double>(power[0] - power[2], power[3] - power[1]) * level / (3 * square(1 + level));
}

void Timing::observe_frame(const Track& track, double level, Epoch epoch) {
  if (track.blocks.size() < 2) return;
  const std::int64_t first = epoch * gnss::kBitsPerSecond + track.blocks.front().bit - kReachBits;
  std::vector<int> known(track.blocks.size() + 2 * kReachBits);
  for (std::size_t i = 0; i < known.size(); ++i)
    known[i] = known_bit_change(first + static_cast<std::int64_t>(i));
  if (std::ranges::all_of(known, [](int change) { return change == 0; })) return;
  for (std::size_t b = 1; b < track.blocks.size(); ++b) {
    const double product =
        (std::conj(track.blocks[b - 1].taps[hal::kPromptTap]) * track.blocks[b].taps[hal::kPromptTap]).real();
    const double evidence =
        std::clamp(1.5 * level / (1 + 2 * level) * product, -kMostBitEvidence, kMostBitEvidence);
    const double if_unknown = std::log(std::cosh(evidence));
    for (std::size_t h = 0; h < frame_.size(); ++h) {
      if (known[b + h] != 0) frame_[h] += known[b + h] * evidence - if_unknown;
    }
  }
}

TimeVote Timing::vote(const TimeRange& range) const {
  const Best best = best_within(frame_, range, 0);
  // To be the least bad of all places proves nothing: the bits must also fit better than random ones would.
  const bool checked = frame_checked_ && best.index == 0 && frame_[kReachBits] > 0;
  // Before each place has had its turn at the known bits, one that a few other bits happen to fit would win.
  if (!checked && frame_epochs_ < kSubframeS) return {edge_, 0, 0, false};
  const double margin = checked ? std::min(best.margin, frame_[kReachBits]) : best.margin;
  return {edge_, best.index, std::min(margin, kMostMargin), checked};
}

std::int64_t Timing::decide(std::span<const PeerTime> peers, const TimeRange& range) {
  std::vector<PeerTime> votes(peers.begin(), peers.end());
  votes.push_back({vote(range), 0});

  std::complex<double> edge;
  for (const PeerTime& peer : votes) {
    const double weight = std::min(std::abs(peer.vote.edge), kMostEdgeWeight);
    edge += std::polar(weight, std::arg(peer.vote.edge) + static_cast<double>(peer.ahead_ms) * kRadPerMs);
  }
  const double sigma_ms = 1 / (kRadPerMs * std::sqrt(std::abs(edge) + 1e-9));
  const double edge_ms = sigma_ms < 3 ? std::arg(edge) / kRadPerMs : 0;
  const std::int64_t edge_shift = std::abs(edge_ms) > std::max(0.6, sigma_ms) ? std::llround(edge_ms) : 0;
  edge_settled_ = sigma_ms < 1.2;
  edge_limit_s_ = (1 + 6 * sigma_ms) * 1e-3;

  // All devices see the same data bits, so a few that match a wrong place by chance convince them all alike.
  // Only votes that have been checked against a whole start of a subframe add up to certainty.
  std::array<double, 2 * kReachBits + 1> scores{};
  std::array<double, 2 * kReachBits + 1> checked{};
  for (const PeerTime& peer : votes) {
    const std::int64_t bits =
        std::llround((static_cast<double>(peer.ahead_ms) - edge_ms) / kMsPerBit) + peer.vote.frame_bits;
    if (std::abs(bits) > kReachBits) continue;
    scores[bits + kReachBits] += std::min(peer.vote.frame_margin, kMostMargin) + kHeadCountMargin;
    if (peer.vote.checked) checked[bits + kReachBits] += std::min(peer.vote.frame_margin, kMostMargin);
  }
  const Best best = best_within(scores, range, edge_ms);
  const bool certain = edge_settled_ && frame_[best.index + kReachBits] > -kRefutingEvidence &&
                       std::min(best.margin, checked[best.index + kReachBits]) >= kCertainMargin;
  // Certainty lasts until as strong a case is made against it, or the edge turns out to be elsewhere.
  if (std::abs(edge_shift) > 3) frame_certain_ = false;
  const int bits = frame_certain_ && !certain ? 0 : best.index;
  frame_certain_ = frame_certain_ || certain;

  const std::int64_t ms = edge_shift + bits * static_cast<std::int64_t>(kMsPerBit);
  if (std::abs(edge_shift) > 3) {
    frame_.fill(0);
    frame_epochs_ = 0;
  }
  if (std::abs(ms) > 3) frame_checked_ = false;
  shift(ms);
  return ms;
}

void Timing::expire(Epoch epoch) {
  if (epoch > checked_at_ + kSubframeS + 1) frame_checked_ = false;
}

void Timing::shift(std::int64_t ms) {
  edge_ *= std::polar(1.0, -static_cast<double>(ms) * kRadPerMs);
  const std::int64_t bits = std::llround(static_cast<double>(ms) / kMsPerBit);
  if (bits == 0) return;
  const auto before = frame_;
  for (std::int64_t h = 0; h < std::ssize(frame_); ++h) {
    frame_[h] = h + bits >= 0 && h + bits < std::ssize(frame_) ? before[h + bits] : 0;
  }
}

std::optional<double> Timing::certain_within_s() const {
  if (!frame_certain_) return std::nullopt;
  return std::min(edge_limit_s_, gnss::kBitS / 2);
}

}  // namespace canopy::device
