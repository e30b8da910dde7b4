#include "relative_nav/measurements/report.h"

#include <algorithm>

#include "base/bytes.h"

namespace canopy::relative_nav {
namespace {

// Header: time in ms (5 bytes), velocity (2 + 2), height (2), flags (1).
// Each ranging: tag (2), age in ms (11 bits) and range (13 bits), then the clock offset (4) if it has one.
// Those that have one come first, and the flags' low bits count them.
constexpr std::size_t kHeaderBytes = 12;
constexpr std::size_t kRangingBytes = 5;
constexpr std::size_t kOffsetBytes = 4;
constexpr std::uint8_t kForeignFlag = 0x80;
constexpr int kAgeBits = 11;

constexpr double kVelocityStepMS = 0.01;
constexpr double kHeightStepM = 0.2;
constexpr double kLowestM = -1000;
constexpr std::uint16_t kNoHeight = 0;

// Ranges are coded by their logarithm, so that the step stays under a tenth of the noise, from 0.1 m at no
// distance to 30 m at 60 km.
constexpr double kRangeKneeM = 128;
constexpr double kRangeStep = 1.0 / 1300;

double range_code(double range_m) {
  return std::log1p((range_m - kShortestRangeM) / kRangeKneeM) / kRangeStep;
}
double range_of(std::uint32_t code) {
  return kShortestRangeM + kRangeKneeM * (std::exp(code * kRangeStep) - 1);
}

void put_low_bytes(ByteWriter& writer, std::uint64_t value, int count) {
  for (int i = 0; i < count; ++i) writer.put(static_cast<std::uint8_t>(value >> 8 * i));
}

std::uint64_t get_low_bytes(ByteReader& reader, int count) {
  std::uint64_t value = 0;
  for (int i = 0; i < count; ++i) value |= std::uint64_t{reader.get<std::uint8_t>()} << 8 * i;
  return value;
}

}  // namespace

std::int64_t clock_offset_ns(const hal::RangingResult& result) {
  const std::int64_t out_ns = result.peer_received - result.sent;
  const std::int64_t twice_ns = out_ns + (result.peer_replied - result.received);
  // Halves go to the even side, so that rounding adds no bias.
  return (twice_ns + (twice_ns >> 1 & 1)) >> 1;
}

std::optional<Ranging> to_ranging(const hal::RangingResult& result) {
  constexpr LocalNs kLatest = (LocalNs{1} << 40) * kNsPerMs;
  for (const LocalNs stamp : {result.sent, result.peer_received, result.peer_replied, result.received}) {
    if (stamp < 0 || stamp >= kLatest) return std::nullopt;
    if (result.distance_m) break;
  }
  const auto is_possible = [&](double range_m) {
    return result.peer != 0 && range_m >= kShortestRangeM && range_m <= kLongestRangeM;
  };
  if (result.distance_m) {
    if (!is_possible(*result.distance_m)) return std::nullopt;
    return Ranging{tag_of(result.peer), result.sent, std::nullopt, *result.distance_m};
  }
  const LocalNs round_ns = result.received - result.sent;
  const LocalNs flight_ns = round_ns - (result.peer_replied - result.peer_received);
  const double range_m = static_cast<double>(flight_ns) * 1e-9 * kLightSpeed / 2;
  if (round_ns < 0 || !is_possible(range_m)) return std::nullopt;
  return Ranging{tag_of(result.peer), result.sent + round_ns / 2,
                 static_cast<std::uint32_t>(clock_offset_ns(result)), range_m};
}

Bytes pack(const Report& report) {
  Bytes bytes;
  bytes.reserve(kHeaderBytes + kMaxReportRangings * (kRangingBytes + kOffsetBytes));
  ByteWriter writer(bytes);
  const std::int64_t at_ms = report.at / kNsPerMs;
  put_low_bytes(writer, at_ms, 5);
  writer.put(saturate<std::int16_t>(report.velocity_m_s.x() / kVelocityStepMS));
  writer.put(saturate<std::int16_t>(report.velocity_m_s.y() / kVelocityStepMS));
  writer.put(report.height_m ? saturate<std::uint16_t>((*report.height_m - kLowestM) / kHeightStepM)
                             : kNoHeight);
  const auto age_ms = [&](const Ranging& ranging) { return at_ms - (ranging.at + kNsPerMs / 2) / kNsPerMs; };
  std::vector<Ranging> kept;
  std::ranges::copy_if(std::span(report.rangings).last(std::min(report.rangings.size(), kMaxReportRangings)),
                       std::back_inserter(kept), [&](const Ranging& ranging) {
                         return age_ms(ranging) >= 0 && age_ms(ranging) * kNsPerMs <= kMaxReportedAgeNs;
                       });
  const auto untimed = std::stable_partition(kept.begin(), kept.end(),
                                             [](const Ranging& r) { return r.offset_ns.has_value(); });
  writer.put(
      static_cast<std::uint8_t>((untimed - kept.begin()) | (report.foreign_timestamps ? kForeignFlag : 0)));
  for (const Ranging& ranging : kept) {
    writer.put(ranging.peer);
    put_low_bytes(writer, std::llround(range_code(ranging.range_m)) << kAgeBits | age_ms(ranging), 3);
    if (ranging.offset_ns) writer.put(*ranging.offset_ns);
  }
  return bytes;
}

std::optional<Report> unpack(ByteView bytes) {
  if (bytes.size() < kHeaderBytes) return std::nullopt;
  const std::size_t timed = bytes[kHeaderBytes - 1] & ~kForeignFlag;
  const std::size_t fixed_bytes = kHeaderBytes + timed * kOffsetBytes;
  if (bytes.size() < fixed_bytes || (bytes.size() - fixed_bytes) % kRangingBytes != 0) return std::nullopt;
  const std::size_t count = (bytes.size() - fixed_bytes) / kRangingBytes;
  if (count > kMaxReportRangings || count < timed) return std::nullopt;

  ByteReader reader(bytes);
  Report report;
  report.at = static_cast<LocalNs>(get_low_bytes(reader, 5)) * kNsPerMs;
  report.velocity_m_s.x() = reader.get<std::int16_t>() * kVelocityStepMS;
  report.velocity_m_s.y() = reader.get<std::int16_t>() * kVelocityStepMS;
  if (const auto height = reader.get<std::uint16_t>(); height != kNoHeight) {
    report.height_m = kLowestM + height * kHeightStepM;
  }
  report.foreign_timestamps = (reader.get<std::uint8_t>() & kForeignFlag) != 0;
  for (std::size_t i = 0; i < count; ++i) {
    Ranging& ranging = report.rangings.emplace_back();
    ranging.peer = reader.get<Tag>();
    const auto packed = static_cast<std::uint32_t>(get_low_bytes(reader, 3));
    ranging.at = report.at - (packed & ((1 << kAgeBits) - 1)) * kNsPerMs;
    ranging.range_m = range_of(packed >> kAgeBits);
    if (i < timed) ranging.offset_ns = reader.get<std::uint32_t>();
  }
  return report;
}

}  // namespace canopy::relative_nav
