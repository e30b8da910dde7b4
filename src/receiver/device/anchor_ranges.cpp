#include "device/anchor_ranges.h"

#include <algorithm>

#include "integrity/anchor_speed.h"
#include "relative_nav/measurements/report.h"

namespace canopy::device {
namespace {

// The most that a sound anchor's survey and the radios' fixed delays are off, together.
constexpr double kSurveyM = 1;
// An older range leaves a ride over 350 m, and so cannot show the shortest jump that the envelope covers.
constexpr LocalNs kLifeNs = 3500 * kNsPerMs;
constexpr LocalNs kRoundNs = 200 * kNsPerMs;
constexpr std::size_t kMostKept = 64;
// A distance's own time is good to this.
constexpr LocalNs kCoarseNs = 50 * kNsPerMs;

double seconds(LocalNs span_ns) { return static_cast<double>(span_ns) * 1e-9; }

// An exchange lies between its request and its result's arrival, and near any time that the driver states.
// The oscillator's readings lag the samples at the antenna by up to `delay_ns`.
std::optional<std::pair<LocalNs, LocalNs>> span_of(const hal::RangingResult& result, LocalNs now,
                                                   LocalNs delay_ns) {
  const bool is_stated = result.distance_m ? result.sent != 0 : result.sent_is_local;
  const LocalNs error_ns = result.distance_m ? kCoarseNs : hal::kReadingErrorNs;
  const LocalNs arrived_by = now + delay_ns + hal::kReadingErrorNs;
  if (!result.token && !is_stated) return std::nullopt;
  const LocalNs earliest = result.token ? *result.token - hal::kReadingErrorNs : result.sent - error_ns;
  if (earliest > arrived_by) return std::nullopt;
  const LocalNs stated_by = result.sent + error_ns + delay_ns;
  return std::pair(earliest,
                   is_stated && stated_by >= earliest ? std::min(stated_by, arrived_by) : arrived_by);
}

}  // namespace

void AnchorRanges::begin(Epoch epoch, LocalNs fix_at) {
  if (epoch < epoch_) ranges_.clear();
  const LocalNs passed_ns = std::clamp<Epoch>(epoch - epoch_, 0, 2 * kLifeNs / kNsPerSecond) * kNsPerSecond;
  for (Range& range : ranges_) range.counted_fix_at += passed_ns;
  epoch_ = epoch;
  fix_at_ = fix_at;
  std::erase_if(ranges_, [&](const Range& range) {
    return range.earliest > fix_at || std::max(fix_at, range.counted_fix_at) - range.earliest > kLifeNs;
  });
  std::erase_if(clocks_, [&](const auto& clock) {
    return std::ranges::find(ranges_, clock.first, &Range::anchor) == ranges_.end();
  });
}

std::optional<AnchorRanges::Measured> AnchorRanges::add(const hal::RangingResult& result, LocalNs now,
                                                        const hal::Assistance& assistance) {
  const double delay_s = std::min(assistance.sample_delay_s.value_or(INFINITY), hal::kMostSampleDelayS);
  const std::optional<relative_nav::Ranging> ranging = relative_nav::to_ranging(result);
  const auto span = ranging ? span_of(result, now, std::llround(delay_s * 1e9)) : std::nullopt;
  if (!span) return std::nullopt;
  const double clock_m =
      result.distance_m ? 0 : clocks_[result.peer].lengthening_m(result, assistance.frequency_ppm);
  ranges_.insert(std::ranges::upper_bound(ranges_, span->first, std::greater(), &Range::earliest),
                 {result.peer, ranging->range_m + clock_m + kSurveyM, span->first, span->second, fix_at_});
  if (ranges_.size() > kMostKept) ranges_.pop_back();
  return Measured{ranging->range_m, clock_m};
}

AnchorEvidence AnchorRanges::evidence(const ListedAnchors& listed, const Fix& fix) const {
  for (auto first = ranges_.begin(); first != ranges_.end();) {
    const auto end = std::find_if(first, ranges_.end(), [&](const Range& range) {
      return first->earliest - range.earliest > kRoundNs;
    });
    AnchorEvidence evidence = evidence_of({first, end}, listed, fix);
    const auto outvotes_wrong = [&](const integrity::AnchorDisc& disc) {
      return std::ranges::count(evidence.discs, disc.list, &integrity::AnchorDisc::list) > disc.wrong;
    };
    if (std::ranges::any_of(evidence.discs, outvotes_wrong)) return evidence;
    first = end;
  }
  return {};
}

// The discs hold at the round's middle, and the way from there to the fix is added to the level once. Adding
// it to each disc would cost several times as much where their rims cross at a small angle.
AnchorEvidence AnchorRanges::evidence_of(std::span<const Range> round, const ListedAnchors& listed,
                                         const Fix& fix) {
  const Range& sharpest =
      *std::ranges::min_element(round, {}, [](const Range& range) { return range.latest - range.earliest; });
  const LocalNs middle = (sharpest.earliest + sharpest.latest) / 2;
  const bool is_in_window = std::ranges::all_of(round, [&](const Range& range) {
    return range.earliest > std::max(fix.at, range.counted_fix_at) - kNsPerSecond && range.latest <= fix.at;
  });
  const double speed_m_s = is_in_window ? fix.speed_m_s : integrity::AnchorSpeed::kFastestMS;

  std::map<std::pair<int, DeviceId>, integrity::AnchorDisc> discs;
  for (const Range& range : round) {
    const auto anchor = listed.find(range.anchor);
    if (anchor == listed.end()) continue;
    integrity::AnchorDisc& disc =
        discs.try_emplace({anchor->second.list, range.anchor}, anchor->second).first->second;
    const double apart_s = seconds(std::max(middle - range.earliest, range.latest - middle));
    disc.range_m += (range.range_m + speed_m_s * apart_s - disc.range_m) / ++disc.exchanges;
  }
  AnchorEvidence evidence{.age_s = seconds(fix.at - middle)};
  evidence.ride_m =
      speed_m_s *
      (std::max(std::abs(evidence.age_s), seconds(sharpest.counted_fix_at - middle)) + fix.doubt_s);
  for (const auto& [order, disc] : discs) evidence.discs.push_back(disc);
  return evidence;
}

}  // namespace canopy::device
