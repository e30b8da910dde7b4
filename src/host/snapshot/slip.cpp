#include "snapshot/slip.h"

#include <algorithm>

#include "acquisition/doppler_search.h"

namespace canopy::snapshot {
namespace {

// A pilot's search costs many times what GPS's does, so pilots serve only to make up the smaller number.
constexpr std::size_t kMostTested = 6;
constexpr std::size_t kLeastTested = 3;
// One satellite can find a false peak, so a slip needs two that agree, and the search can be lenient.
constexpr std::size_t kLeastAgreeing = 2;
constexpr double kFalseAlarm = 1e-2;
constexpr double kSigmas = 3.5;
// The peaks of two stretches differ by this much through echoes and the filters, whatever their strength.
constexpr double kFloorM = 8;

struct Jump {
  double metres;
  double variance_m2;
};

bool is_pilot(const Measurement& one) { return gnss::signal_of(one.signal.id).has_pilot(); }

void keep_tested(std::vector<Measurement>& found) {
  std::ranges::sort(found, {},
                    [](const Measurement& one) { return std::pair(is_pilot(one), -one.deflection); });
  const std::size_t gps = found.size() - std::ranges::count_if(found, is_pilot);
  found.resize(std::min(found.size(), std::clamp(gps, kLeastTested, kMostTested)));
}

std::vector<std::optional<Measurement>> search_part(Snapshot part, std::span<const Measurement> tested,
                                                    Searcher& searcher) {
  searcher.open(part);
  std::vector<std::optional<Measurement>> peaks;
  for (const Measurement& one : tested)
    peaks.push_back(searcher.search(one.signal.id, one.signal.doppler_hz, 0, kFalseAlarm));
  return peaks;
}

// The mean of the jumps that agree with `centre`, if there are enough of them.
std::optional<Jump> consensus(std::span<const Jump> jumps, const Jump& centre) {
  std::size_t count = 0;
  double sum = 0;
  double weights = 0;
  for (const Jump& jump : jumps) {
    if (square(jump.metres - centre.metres) > square(kSigmas) * (jump.variance_m2 + centre.variance_m2))
      continue;
    ++count;
    sum += jump.metres / jump.variance_m2;
    weights += 1 / jump.variance_m2;
  }
  return count >= kLeastAgreeing ? std::optional(Jump{sum / weights, 1 / weights}) : std::nullopt;
}

}  // namespace

std::optional<double> find_slip_m(Snapshot& snapshot, std::vector<Measurement> found, Searcher& searcher) {
  keep_tested(found);
  const int part_ms = std::max(snapshot.ms() / 3, std::min(snapshot.ms() / 2, kLeastMs));
  const int apart_ms = snapshot.ms() - part_ms;
  const auto firsts = search_part({snapshot, 0, part_ms}, found, searcher);
  const auto lasts = search_part({snapshot, apart_ms, part_ms}, found, searcher);
  searcher.open(snapshot);

  std::vector<Jump> jumps;
  for (std::size_t s = 0; s < found.size(); ++s) {
    const std::optional<Measurement>& first = firsts[s];
    const std::optional<Measurement>& last = lasts[s];
    if (!first || !last) continue;
    const double chips =
        last->signal.code_phase_chips - first->signal.code_phase_at(apart_ms * hal::kSamplesPerMs);
    jumps.push_back({std::remainder(chips, gnss::kChipsPerMs) * gnss::kChipM,
                     first->code_m2 + last->code_m2 + 2 * found[s].grid_m2 + square(kFloorM)});
  }
  // A tuner's offset makes the code run away from the carrier, alike for all satellites.
  const double drift_m = device::kMostCarrierOffsetHz * gnss::kWavelengthM * apart_ms * 1e-3;
  for (const Jump& jump : jumps) {
    const std::optional<Jump> common = consensus(jumps, jump);
    if (common && std::abs(common->metres) > drift_m + kSigmas * std::sqrt(common->variance_m2))
      return common->metres;
  }
  return std::nullopt;
}

}  // namespace canopy::snapshot
