#include "bulletin/orbits.h"

#include <map>
#include <set>

#include "base/bits.h"
#include "gnss/signal.h"

namespace canopy::bulletin {
namespace {

using gnss::Ephemeris;

struct Term {
  double Ephemeris::*member;
  double step;
  unsigned order;  // of its Golomb code: about the bits of a usual value
};

constexpr double kAngleStep = 0x1p-32 * kPi;
constexpr double kRateStep = 0x1p-44 * kPi;
constexpr auto kTerms = std::to_array<Term>({
    {&Ephemeris::af0, 0x1p-34, 24},
    {&Ephemeris::af1, 0x1p-50, 14},
    {&Ephemeris::af2, 0x1p-66, 0},
    {&Ephemeris::tgd, 0x1p-34, 8},
    {&Ephemeris::sqrt_a, 0x1p-23, 37},
    {&Ephemeris::e, 0x1p-34, 26},
    {&Ephemeris::i0, kAngleStep, 32},
    {&Ephemeris::omega0, kAngleStep, 33},
    {&Ephemeris::omega, kAngleStep, 33},
    {&Ephemeris::m0, kAngleStep, 33},
    {&Ephemeris::delta_n, kRateStep, 16},
    {&Ephemeris::omega_dot, kRateStep, 17},
    {&Ephemeris::idot, kRateStep, 12},
    {&Ephemeris::cuc, 0x1p-31, 14},
    {&Ephemeris::cus, 0x1p-31, 15},
    {&Ephemeris::crc, 0x1p-8, 18},
    {&Ephemeris::crs, 0x1p-8, 15},
    {&Ephemeris::cic, 0x1p-31, 9},
    {&Ephemeris::cis, 0x1p-31, 9},
    {&Ephemeris::a_dot, 0x1p-21, 0},
    {&Ephemeris::delta_n_dot, 0x1p-57 * kPi, 0},
});
constexpr double kCmPerM = 100;
constexpr unsigned kPrnBits = 6;

// A warning needs no orbit, and its file may hold any numbers there.
void put_record(BitWriter& out, const Ephemeris& record) {
  out.put(gnss::index_of(record.system), 3);
  out.put(record.prn, kPrnBits);
  out.put(record.toe.seconds, 32);
  out.put_signed(record.health, 0);
  const double accuracy_m =
      record.accuracy_m <= gnss::kWorstAccuracyM ? record.accuracy_m : gnss::kNoAccuracyPredictionM;
  out.put_golomb(saturate<std::uint32_t>(accuracy_m * kCmPerM), 8);
  if (!gnss::usable(record)) return;
  out.put_signed(record.toc.seconds - record.toe.seconds, 0);
  out.put_signed(record.iode, 8);
  out.put_signed(record.iodc, 8);
  for (const Term& term : kTerms) out.put_signed(std::llround(record.*term.member / term.step), term.order);
}

Ephemeris get_record(BitReader& in) {
  Ephemeris record;
  const std::uint64_t system = in.get(3);
  record.system = gnss::kSystems[system % gnss::kSystems.size()];
  record.prn = static_cast<int>(in.get(kPrnBits));
  if (system >= gnss::kSystems.size() || record.prn < 1 ||
      record.prn > gnss::signal_of(record.system).max_prn)
    in.fail();
  record.toe.seconds = record.toc.seconds = static_cast<std::int64_t>(in.get(32));
  record.health = static_cast<int>(in.get_signed(0));
  record.accuracy_m = static_cast<double>(in.get_golomb(8)) / kCmPerM;
  if (!gnss::usable(record)) return record;
  record.toc.seconds += static_cast<std::int32_t>(in.get_signed(0));
  record.iode = static_cast<int>(in.get_signed(8));
  record.iodc = static_cast<int>(in.get_signed(8));
  for (const Term& term : kTerms)
    record.*term.member = static_cast<double>(in.get_signed(term.order)) * term.step;
  return record;
}

}  // namespace

// Galileo has a record for every ten minutes. One for each hour is as good, so another is taken between the
// hours only for a satellite that would otherwise have none.
gnss::NavigationData choose_orbits(const gnss::NavigationData& file, gnss::GpsTime from, gnss::GpsTime to) {
  constexpr int kStepS = 300;
  constexpr int kHourS = 3600;
  const gnss::NavigationData all = gnss::vetted(file);
  gnss::NavigationData chosen = all;
  chosen.passed_over.clear();
  std::set<std::pair<gnss::SatelliteId, gnss::GpsTime>> warnings;
  // A warning counts for as long as it is valid, also against a device's own records.
  std::erase_if(chosen.ephemerides, [&](const Ephemeris& record) {
    return gnss::usable(record) || from - record.toe > gnss::kEphemerisValidS ||
           record.toe - to > gnss::kEphemerisValidS || !warnings.emplace(record.id(), record.toe).second;
  });
  std::set<const Ephemeris*> taken;
  for (int after_s = 0; after_s < to - from + kStepS; after_s += kStepS) {
    const gnss::GpsTime time = std::min(from + after_s, to);
    for (const Ephemeris* record : gnss::select_ephemerides(all, time)) {
      const bool is_wanted = (after_s % kHourS == 0 && time < to) ||
                             gnss::select_ephemeris(chosen, record->id(), time) == nullptr;
      if (is_wanted && taken.insert(record).second) chosen.ephemerides.push_back(*record);
    }
  }
  return chosen;
}

Bytes encode_orbits(const gnss::NavigationData& orbits) {
  Bytes content;
  BitWriter out(content);
  for (const auto& terms : {orbits.ionosphere.alpha, orbits.ionosphere.beta}) {
    for (const double term : terms) out.put(std::bit_cast<std::uint64_t>(term), 64);
  }
  out.put_signed(orbits.leap_seconds, 6);
  out.put_flag(orbits.next_leap.has_value());
  if (orbits.next_leap) {
    out.put_signed(orbits.next_leap_seconds, 6);
    out.put(orbits.next_leap->seconds, 32);
  }
  out.put(orbits.ephemerides.size(), 24);
  for (const Ephemeris& record : orbits.ephemerides) put_record(out, record);
  return content;
}

std::optional<gnss::NavigationData> decode_orbits(ByteView content) {
  BitReader in(content);
  gnss::NavigationData orbits;
  for (auto* terms : {&orbits.ionosphere.alpha, &orbits.ionosphere.beta}) {
    for (double& term : *terms) term = std::bit_cast<double>(in.get(64));
  }
  orbits.leap_seconds = static_cast<std::int16_t>(in.get_signed(6));
  if (in.get_flag()) {
    orbits.next_leap_seconds = static_cast<std::int16_t>(in.get_signed(6));
    orbits.next_leap = {static_cast<std::int64_t>(in.get(32)), 0};
  }
  for (std::uint64_t left = in.get(24); left > 0 && in.ok(); --left)
    orbits.ephemerides.push_back(get_record(in));
  if (!in.is_done() || !gnss::can_be_sent(orbits.ionosphere)) return std::nullopt;
  return orbits;
}

// The bulletin's records come first, so that vetting keeps them in place of their copies. Devices with and
// without a file of their own then have the same digest, and need not state their predictions.
gnss::NavigationData merge_orbits(const gnss::NavigationData& own, const gnss::NavigationData& bulletins,
                                  gnss::GpsTime issued) {
  gnss::NavigationData merged = bulletins;
  // Yesterday's records would outvote the only record of a satellite that has been moved since.
  std::ranges::copy_if(own.ephemerides, std::back_inserter(merged.ephemerides), [&](const Ephemeris& record) {
    return issued - record.toe <= gnss::kEphemerisValidS;
  });
  if (merged.ionosphere.alpha == gnss::Klobuchar().alpha) merged.ionosphere = own.ionosphere;
  merged.leap_seconds = std::max(merged.leap_seconds, own.leap_seconds);
  if (own.next_leap > merged.next_leap) {
    merged.next_leap = own.next_leap;
    merged.next_leap_seconds = own.next_leap_seconds;
  }
  return merged;
}

}  // namespace canopy::bulletin
