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
// What one start of a subframe must show to confirm the time, or to refute it.
constexpr double kLatestMargin = 12;
// No one device's evidence may outvote the rest.
constexpr double kMostMargin = 40;
constexpr double kMostEdgeWeight = 300;
// Without evidence, peers still drift to one common guess.
constexpr double kHeadCountMargin = 0.1;
// The evidence of whole bits survives a correction of the edge up to this.
constexpr std::int64_t kLeastMoveMs = 3;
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

bool follows_subframe(Epoch epoch) { return epoch % kSubframeS == 1; }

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
  const bool reads_bits = edge_settled() && std::abs(common_offset_hz(tracks).value_or(0)) < kMostBitOffsetHz;
  for (const Slice& slice : grid.slices) {
    if (gnss::signal_of(slice.id).has_pilot()) continue;
    const Track& track = *std::ranges::find(tracks, slice.id, &Track::id);
    const double level = std::max<double>(slice.level, 0.5 * slice.taps[hal::kPromptTap]);
    observe_edges(track, level);
    if (reads_bits) observe_frame(track, level, grid.reference.epoch);
  }
  if (!reads_bits) return;
  Scores gained;
  std::ranges::transform(frame_, before, gained.begin(), std::minus{});
  // A step of the oscillator can hide within the assistance's limit, and old evidence would outweigh the new.
  if (gained[kReachBits] < -kRefutingEvidence && before[kReachBits] > -kRefutingEvidence)
    restart_frame(gained);
  ++frame_epochs_;
  if (grid.reference.epoch % kSubframeS == 0) {
    frame_checked_ = true;
    latest_ = gained;
    latest_at_ = grid.reference.epoch;
  }
}

void Timing::restart_frame(const Scores& scores) {
  frame_ = scores;
  frame_epochs_ = 0;
  frame_certain_ = false;
  doubt();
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

TimeVote Timing::vote(const TimeRange& range, Epoch epoch) const {
  const bool latest = follows_subframe(epoch);
  if (latest && latest_at_ != epoch - 1) return {edge_, 0, 0, false};
  const Scores& scores = latest ? latest_ : frame_;
  const Best best = best_within(scores, range, 0);
  // To be the least bad of all places proves nothing: the bits must also fit better than random ones would.
  const double fit = std::max(scores[best.index + kReachBits], 0.0);
  const bool checked = frame_checked_ && best.index == 0 && fit > 0;
  // Before each place has had its turn at the known bits, one that a few other bits happen to fit would win.
  if (!checked && !latest && frame_epochs_ < kSubframeS) return {edge_, 0, 0, false};
  const double margin = checked || latest ? std::min(best.margin, fit) : best.margin;
  return {edge_, best.index, std::min(margin, kMostMargin), checked};
}

std::int64_t Timing::decide(std::span<const PeerTime> peers, const TimeRange& range, Epoch epoch) {
  std::vector<PeerTime> votes(peers.begin(), peers.end());
  votes.push_back({vote(range, epoch), 0});
  const double edge_ms = pool_edges(votes);
  const std::int64_t edge_shift =
      std::abs(edge_ms) > std::max(0.6, edge_sigma_ms_) ? std::llround(edge_ms) : 0;
  if (std::abs(edge_shift) > kLeastMoveMs) {
    restart_frame({});
    latest_at_ = 0;
  }
  const std::int64_t ms =
      edge_shift + pool_frames(votes, range, edge_ms, epoch) * static_cast<std::int64_t>(kMsPerBit);
  if (std::abs(ms) > kLeastMoveMs) {
    frame_checked_ = false;
    latest_at_ = 0;
    doubt();
  }
  shift(ms);
  return ms;
}

// The error within the bit, or zero while that is unknown.
double Timing::pool_edges(std::span<const PeerTime> votes) {
  std::complex<double> edge;
  for (const PeerTime& peer : votes) {
    const double weight = std::min(std::abs(peer.vote.edge), kMostEdgeWeight);
    edge += std::polar(weight, std::arg(peer.vote.edge) + static_cast<double>(peer.ahead_ms) * kRadPerMs);
  }
  edge_sigma_ms_ = 1 / (kRadPerMs * std::sqrt(std::abs(edge) + 1e-9));
  return edge_sigma_ms_ < 3 ? std::arg(edge) / kRadPerMs : 0;
}

// The whole bits to add.
int Timing::pool_frames(std::span<const PeerTime> votes, const TimeRange& range, double edge_ms,
                        Epoch epoch) {
  const bool latest = follows_subframe(epoch);
  // All devices see the same data bits, so a few that match a wrong place by chance convince them all alike.
  // Only votes that have been checked against a whole start of a subframe add up to certainty.
  Scores scores{};
  Scores checked{};
  for (const PeerTime& peer : votes) {
    const std::int64_t bits =
        std::llround((static_cast<double>(peer.ahead_ms) - edge_ms) / kMsPerBit) + peer.vote.frame_bits;
    if (std::abs(bits) > kReachBits) continue;
    const double margin = std::min(peer.vote.frame_margin, kMostMargin);
    scores[bits + kReachBits] += margin + (latest ? 0 : kHeadCountMargin);
    if (peer.vote.checked) checked[bits + kReachBits] += margin;
  }
  const Best best = best_within(scores, range, edge_ms);
  const int place = best.index + kReachBits;
  const bool seen = latest && latest_at_ == epoch - 1;
  if (latest) {
    if (!edge_settled() || best.margin < kLatestMargin || (seen && latest_[place] < -kRefutingEvidence))
      return 0;
    if (best.index != 0) restart_frame(seen ? latest_ : Scores{});
    if (best.index == 0 && seen && checked[place] >= kLatestMargin) confirmed_at_ = epoch;
  } else if (frame_certain_ && is_confirmed()) {
    return 0;
  }
  const bool certain = edge_settled() && frame_[place] > -kRefutingEvidence &&
                       std::min(best.margin, checked[place]) >= kCertainMargin;
  // Certainty lasts until as strong a case is made against it.
  if (frame_certain_ && !certain) return 0;
  frame_certain_ = certain;
  return best.index;
}

void Timing::expire(Epoch epoch) {
  if (confirmed_at_ && epoch > *confirmed_at_ + kConfirmedForS) doubt();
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
  return std::min((1 + 6 * edge_sigma_ms_) * 1e-3, gnss::kBitS / 2);
}

}  // namespace canopy::device
