#include "snapshot/slip.h"

#include <fmt/core.h>

#include <algorithm>

#include "acquisition/doppler_search.h"
#include "snapshot/twins.h"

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

struct Part {
  std::vector<std::optional<Measurement>> peaks;
  bool has_twins = false;
};

Part search_part(Snapshot samples, std::span<const Measurement> tested, bool may_have_twins,
                 Searcher& searcher) {
  searcher.open(samples);
  Part part;
  std::vector<Measurement> found;
  for (const Measurement& one : tested) {
    const std::optional<Measurement> peak =
        searcher.search(one.signal.id, one.signal.doppler_hz, 0, kFalseAlarm);
    part.peaks.push_back(peak);
    if (peak) found.push_back(*peak);
  }
  part.has_twins = may_have_twins && have_twins(found, searcher);
  return part;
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
  const bool has_twins = have_twins(found, searcher);
  keep_tested(found);
  const int part_ms = std::max(snapshot.ms() / 3, std::min(snapshot.ms() / 2, kLeastMs));
  const int apart_ms = snapshot.ms() - part_ms;
  const Part firsts = search_part({snapshot, 0, part_ms}, found, has_twins, searcher);
  const Part lasts = search_part({snapshot, apart_ms, part_ms}, found, has_twins, searcher);
  searcher.open(snapshot);
  // Each end may have found another twin, which looks like a jump. A loss of samples would spare one end.
  if (firsts.has_twins && lasts.has_twins) return std::nullopt;

  std::vector<Jump> jumps;
  for (std::size_t s = 0; s < found.size(); ++s) {
    const std::optional<Measurement>& first = firsts.peaks[s];
    const std::optional<Measurement>& last = lasts.peaks[s];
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

std::string describe_slip(double slip_m) {
  return fmt::format("the front end lost samples inside this snapshot: the code jumps by {:.0f} m",
                     std::abs(slip_m));
}

}  // namespace canopy::snapshot
