#include "relative_nav/measurements/report.h"

#include <algorithm>
#include <limits>

#include "base/bits.h"

namespace canopy::relative_nav {
namespace {

// A report is: its time in ms, the foreign flag, the velocity, the height, and two lists of rangings, the
// first with clock offsets and the second without. Ids in one venue are often close, and exchanges are evenly
// spaced. So a list gives its ids above the lowest, and its ages by how their gaps differ from the usual
// one.
constexpr unsigned kCountBits = 4;
constexpr unsigned kIdWidthBits = 6;
constexpr unsigned kOffsetBits = 32;
constexpr unsigned kAgeOrder = 8;
constexpr unsigned kGapOrder = 7;
constexpr unsigned kGapErrorOrder = 1;
constexpr LocalNs kLatestMs = LocalNs{1} << 40;

constexpr SteppedField kVelocity{.step = 0.04, .order = 4, .most = 300};
constexpr SteppedField kHeight{.step = 0.2, .order = 9, .most = 13'000};

// Ranges are coded by their logarithm. A step is 0.2 m plus 0.2% of the range, and a good radio's noise is
// five times that.
constexpr double kRangeKneeM = 76;
constexpr double kRangeStep = 0.002;
constexpr unsigned kRangeOrder = 9;

std::uint32_t range_code(double range_m) {
  return saturate<std::uint16_t>(std::log1p((range_m - kShortestRangeM) / kRangeKneeM) / kRangeStep);
}
double range_of(std::uint64_t code) {
  return kShortestRangeM + kRangeKneeM * std::expm1(static_cast<double>(code) * kRangeStep);
}

std::int64_t age_ms(const Ranging& ranging, std::int64_t at_ms) {
  return at_ms - (ranging.at + kNsPerMs / 2) / kNsPerMs;
}

void put_rangings(BitWriter& out, std::span<Ranging> rangings, std::int64_t at_ms) {
  out.put(rangings.size(), kCountBits);
  if (rangings.empty()) return;
  std::ranges::sort(rangings, {}, [&](const Ranging& ranging) { return age_ms(ranging, at_ms); });
  const auto [lowest, highest] = std::ranges::minmax(rangings, {}, &Ranging::peer);
  const auto id_bits = static_cast<unsigned>(std::bit_width(highest.peer - lowest.peer));
  out.put_sized(lowest.peer);
  out.put(id_bits, kIdWidthBits);
  std::vector<std::int64_t> gaps_ms;
  for (std::size_t i = 1; i < rangings.size(); ++i)
    gaps_ms.push_back(age_ms(rangings[i], at_ms) - age_ms(rangings[i - 1], at_ms));
  std::vector<std::int64_t> sorted_ms = gaps_ms;
  std::ranges::sort(sorted_ms);
  const std::int64_t usual_ms = gaps_ms.empty() ? 0 : sorted_ms[sorted_ms.size() / 2];
  out.put_golomb(age_ms(rangings.front(), at_ms), kAgeOrder);
  if (!gaps_ms.empty()) out.put_golomb(usual_ms, kGapOrder);
  for (std::size_t i = 0; i < rangings.size(); ++i) {
    if (i > 0) out.put_signed(gaps_ms[i - 1] - usual_ms, kGapErrorOrder);
    out.put(rangings[i].peer - lowest.peer, id_bits);
    out.put_golomb(range_code(rangings[i].range_m), kRangeOrder);
    if (const auto offset_ns = rangings[i].offset_ns) out.put(*offset_ns, kOffsetBits);
  }
}

// Appends them to the report's, oldest first.
void get_rangings(BitReader& in, bool are_timed, Report& report) {
  const auto count = static_cast<std::ptrdiff_t>(in.get(kCountBits));
  if (count == 0) return;
  const std::uint64_t lowest = in.get_sized();
  const auto id_bits = static_cast<unsigned>(in.get(kIdWidthBits));
  if (id_bits > std::numeric_limits<DeviceId>::digits) return in.fail();
  std::uint64_t age = in.get_golomb(kAgeOrder);
  const std::uint64_t usual_ms = count > 1 ? in.get_golomb(kGapOrder) : 0;
  for (std::ptrdiff_t i = 0; i < count; ++i) {
    if (i > 0) age += usual_ms + static_cast<std::uint64_t>(in.get_signed(kGapErrorOrder));
    if (age > kMaxReportedAgeNs / kNsPerMs) return in.fail();
    Ranging& ranging = report.rangings.emplace_back();
    ranging.at = report.at - static_cast<LocalNs>(age) * kNsPerMs;
    const std::uint64_t peer = lowest + in.get(id_bits);
    if (peer > std::numeric_limits<DeviceId>::max()) return in.fail();
    ranging.peer = static_cast<DeviceId>(peer);
    ranging.range_m = std::min(range_of(in.get_golomb(kRangeOrder)), kLongestRangeM);
    if (are_timed) ranging.offset_ns = in.get(kOffsetBits);
  }
  std::reverse(report.rangings.end() - count, report.rangings.end());
}

}  // namespace

std::int64_t clock_offset_ns(const hal::RangingResult& result) {
  const std::int64_t out_ns = result.peer_received - result.sent;
  const std::int64_t twice_ns = out_ns + (result.peer_replied - result.received);
  // Halves go to the even side, so that rounding adds no bias.
  return (twice_ns + (twice_ns >> 1 & 1)) >> 1;
}

std::optional<Ranging> to_ranging(const hal::RangingResult& result) {
  for (const LocalNs stamp : {result.sent, result.peer_received, result.peer_replied, result.received}) {
    if (stamp < 0 || stamp >= kLatestMs * kNsPerMs) return std::nullopt;
    if (result.distance_m) break;
  }
  const auto is_possible = [&](double range_m) {
    return result.peer != 0 && range_m >= kShortestRangeM && range_m <= kLongestRangeM;
  };
  if (result.distance_m) {
    // Many radios give 0 for an exchange that failed, or -1 in their unit. Noise makes other negative values.
    constexpr std::array kFailedM{0.0, -1.0, -0.01, -0.001};
    if (std::ranges::count(kFailedM, *result.distance_m) > 0 || !is_possible(*result.distance_m))
      return std::nullopt;
    return Ranging{result.peer, result.sent, std::nullopt, *result.distance_m};
  }
  const LocalNs round_ns = result.received - result.sent;
  const LocalNs flight_ns = round_ns - (result.peer_replied - result.peer_received);
  const double range_m = static_cast<double>(flight_ns) * 1e-9 * kLightSpeed / 2;
  if (round_ns <= 0 || !is_possible(range_m)) return std::nullopt;
  return Ranging{result.peer, result.sent + round_ns / 2, static_cast<std::uint32_t>(clock_offset_ns(result)),
                 range_m};
}

Bytes pack(const Report& report) {
  Bytes bytes;
  BitWriter out(bytes);
  const std::int64_t at_ms = report.at / kNsPerMs;
  out.put_sized(at_ms & (kLatestMs - 1));
  out.put_flag(report.foreign_timestamps);
  for (const double axis : report.velocity_m_s) kVelocity.put(out, axis);
  out.put_flag(report.height_m.has_value());
  if (report.height_m) kHeight.put(out, *report.height_m);
  std::vector<Ranging> kept;
  std::ranges::copy_if(std::span(report.rangings).last(std::min(report.rangings.size(), kMaxReportRangings)),
                       std::back_inserter(kept), [&](const Ranging& ranging) {
                         const std::int64_t age = age_ms(ranging, at_ms);
                         return age >= 0 && age * kNsPerMs <= kMaxReportedAgeNs;
                       });
  const auto untimed =
      std::partition(kept.begin(), kept.end(), [](const Ranging& r) { return r.offset_ns.has_value(); });
  put_rangings(out, {kept.begin(), untimed}, at_ms);
  put_rangings(out, {untimed, kept.end()}, at_ms);
  return bytes;
}

std::optional<Report> unpack(ByteView bytes) {
  BitReader in(bytes);
  const std::uint64_t at_ms = in.get_sized();
  if (at_ms >= kLatestMs) return std::nullopt;
  Report report;
  report.at = static_cast<LocalNs>(at_ms) * kNsPerMs;
  report.foreign_timestamps = in.get_flag();
  for (double& axis : report.velocity_m_s) axis = kVelocity.get(in);
  if (in.get_flag()) report.height_m = kHeight.get(in);
  report.rangings.reserve(kMaxReportRangings);
  get_rangings(in, true, report);
  get_rangings(in, false, report);
  if (!in.is_done() || report.rangings.size() > kMaxReportRangings) return std::nullopt;
  return report;
}

Bytes shortened(ByteView packed, std::size_t bytes) {
  constexpr std::size_t kLeastRangings = 3;
  Bytes shorter(packed.begin(), packed.end());
  std::optional<Report> report = unpack(packed);
  while (report && report->rangings.size() > kLeastRangings && shorter.size() + bytes > packed.size()) {
    report->rangings.erase(std::ranges::min_element(report->rangings, {}, &Ranging::at));
    shorter = pack(*report);
  }
  return shorter;
}

Bytes without_clocks(ByteView packed) {
  std::optional<Report> report = unpack(packed);
  if (!report) return {};
  for (Ranging& ranging : report->rangings) ranging.offset_ns.reset();
  return pack(*report);
}

}  // namespace canopy::relative_nav
