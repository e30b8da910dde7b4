#include "timing/subframe_count.h"

#include <utility>

namespace canopy::device {
namespace {

constexpr std::int64_t kSubframeS = kSubframeMs / 1000;
constexpr std::int64_t kSubframesPerWeek = gnss::kSecondsPerWeek / kSubframeS;
constexpr std::size_t kMostSubframes = 16;
// Any one change may be all that tells two subframes apart, and four strong satellites should be enough.
constexpr double kMostChangeEvidence = 3;

// Where IS-GPS-200 puts the bits, in the subframe.
constexpr int kFirstOfWeek = 30;
constexpr int kLastOfWeek = 46;
constexpr int kLastOfNumber = 51;
constexpr int kNumberChanges = 2;
constexpr int kChanges = std::tuple_size_v<CountEvidence>;
// A word is sent with the sign of the bit before it, so the change into its first bit is known too.
static_assert(kChanges == kLastOfWeek - kFirstOfWeek + 1 + kNumberChanges);
constexpr double kLeastFlightS = 0.06;
constexpr double kMostFlightS = 0.09;

// The bit that follows a change of CountEvidence.
constexpr int bit_after(int change) {
  return change < kNumberChanges ? kLastOfNumber - change : kLastOfWeek + kNumberChanges - change;
}

// A subframe's count as CountEvidence has it: a set bit for each change.
unsigned changes_of(std::int64_t subframe) {
  const auto of_week = static_cast<unsigned>((subframe + 1) % kSubframesPerWeek);
  const auto number = static_cast<unsigned>(subframe % 5 + 1);
  return (of_week ^ of_week >> 1U) << kNumberChanges | ((number ^ number >> 1U) & 3U);
}

// The log-likelihood of each pattern of half the changes, against that of no change.
constexpr unsigned kHalf = (kChanges + 1) / 2;
std::array<float, 1U << kHalf> likelihoods(std::span<const double> evidence) {
  std::array<float, 1U << kHalf> table{};
  for (unsigned change = 0; change < evidence.size(); ++change) {
    for (unsigned rest = 0; rest < 1U << change; ++rest)
      table[1U << change | rest] = table[rest] - static_cast<float>(2 * evidence[change]);
  }
  return table;
}

}  // namespace

Window count_window(const Reference& reference, const Sky& sky) {
  Sky gps = sky;
  std::erase_if(gps, [](const Satellite& satellite) { return satellite.id.system != gnss::System::kGps; });
  constexpr double kReachS = kTimeReachMs * 1e-3;
  const double to_s = (kLastOfNumber + 3) * gnss::kBitS + kMostFlightS + kReachS;
  return {reference, gps, (kFirstOfWeek - 2) * gnss::kBitS + kLeastFlightS - kReachS, to_s, to_s};
}

CountReading::CountReading(std::span<const BlockSeries> tracks, const Grid& grid, std::int64_t ahead_ms)
    : changes_(read_changes(tracks, grid, kMostChangeEvidence)), ahead_ms_(ahead_ms) {}

CountEvidence CountReading::at(int error_ms) const {
  CountEvidence evidence{};
  if (!TimeScores::reaches((error_ms + ahead_ms_) / 2)) return evidence;
  const auto quarters =
      static_cast<int>(std::lround(static_cast<double>(error_ms + ahead_ms_) / hal::kMsPerQuarter));
  const int start = (hal::kQuarters - quarters % hal::kQuarters) % hal::kQuarters;
  for (int change = 0; change < kChanges; ++change) {
    const auto found = changes_.find(bit_after(change) - (quarters + start) / hal::kQuarters);
    if (found != changes_.end()) evidence[change] = found->second[start].if_same;
  }
  return evidence;
}

void SubframeCount::add(Epoch epoch, const CountEvidence& evidence) {
  if (evidence == CountEvidence{}) return;
  if (subframes_.size() == kMostSubframes) subframes_.pop_front();
  subframes_.emplace_back((epoch / kSubframeS % kSubframesPerWeek + kSubframesPerWeek), evidence);
}

SubframeCount::Best SubframeCount::best() const {
  if (subframes_.empty()) return {};
  std::vector<float> scores(kSubframesPerWeek);
  for (const auto& [subframe, evidence] : subframes_) {
    const auto low = likelihoods(std::span(evidence).first(kHalf));
    const auto high = likelihoods(std::span(evidence).subspan(kHalf));
    for (std::int64_t error = 0; error < kSubframesPerWeek; ++error) {
      const unsigned changes = changes_of(subframe + error);
      scores[error] += low[changes % low.size()] + high[changes >> kHalf];
    }
  }
  const float of_clock = scores.front();
  const auto highest = std::ranges::max_element(scores);
  const std::int64_t error = highest - scores.begin();
  const float most = std::exchange(*highest, std::numeric_limits<float>::lowest());
  return {2 * error > kSubframesPerWeek ? error - kSubframesPerWeek : error, most - std::ranges::max(scores),
          most - of_clock};
}

}  // namespace canopy::device
