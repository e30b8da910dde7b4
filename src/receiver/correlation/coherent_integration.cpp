#include "correlation/coherent_integration.h"

#include "base/statistics.h"
#include "correlation/coherent_slice.h"

namespace canopy::device {
namespace {

// Above this level plain blocks keep six sevenths of the information, and echoes err more than noise does.
constexpr float kMostLevel = 6;
// Fewer known bits in a window gain nothing.
constexpr float kLeastKnownBlocks = 4;
// People stop and start every few seconds.
constexpr float kFadingMemory = 0.8F;
// The logs of the prior odds that a satellite is hidden, and that its predicted bits are wrong. Either way
// its blocks speak against no path by more than this.
constexpr float kLogHidden = -2;
constexpr float kLogWrongBits = -3;
// The same for all satellites at once. A wrong time or a stale file makes all bits wrong, and a wrong
// velocity leaves the carriers no common path.
constexpr float kLogAllWrong = -3;
// Page's test for a satellite's predicted bits. One window of a strong signal passes the limit. Even a stale
// record predicts two words of each subframe, so trust comes back more slowly than it goes.
constexpr float kDoubtLimit = 2.5F;
constexpr float kMostDoubt = 9;
constexpr float kMostRelief = 1;
constexpr float kDoubtSlack = 0.2F;
// A satellite through a window counts as one of this many times the usual level, or its own fading would
// decide the path for all.
constexpr float kMostLevelRatio = 3;

// A satellite that takes part, and what its blocks say.
struct Witness {
  Carrier carrier;
  Slice* slice;
  bool is_pilot;
  PathTable paths = PathTable::Zero();  // the log-likelihood of each
  float plain = 0;                      // that of blocks with unknown bits

  float known_fill() const { return (carrier.signs.abs() * carrier.fills).sum(); }
};

float median_level(const Grid& grid, bool of_pilots) {
  std::vector<float> levels;
  levels.reserve(grid.slices.size());
  for (const Slice& slice : grid.slices) {
    if (gnss::signal_of(slice.id).has_pilot() == of_pilots) levels.push_back(slice.level);
  }
  return static_cast<float>(median(levels));
}

// Adds the pilots, or the GPS satellites, that gain from coherent integration.
Expectation gather(std::span<const BlockSeries> tracks, Grid& grid, bool pilots,
                   std::vector<Witness>& witnesses) {
  const float level = median_level(grid, pilots);
  if (!(level > 0 && level < kMostLevel)) return {};
  float most_known = 0;
  for (Slice& slice : grid.slices) {
    if (gnss::signal_of(slice.id).has_pilot() != pilots) continue;
    const Witness& witness = witnesses.emplace_back(
        Witness{Carrier(*std::ranges::find(tracks, slice.id, &BlockSeries::id)), &slice, pilots});
    most_known = std::max(most_known, witness.known_fill());
    if (witness.known_fill() < kLeastKnownBlocks) witnesses.pop_back();
  }
  return most_known < kLeastKnownBlocks ? Expectation{}
                                        : Expectation(level, static_cast<int>(std::lround(most_known)));
}

// The block about which a ramp does not change the mean frequency.
float middle_of(std::span<const Witness> witnesses) {
  ByBlock weights = ByBlock::Zero();
  for (const Witness& witness : witnesses) weights += witness.carrier.signs.abs() * witness.carrier.fills;
  return (weights * ByBlock::LinSpaced(0, kMostBlocks - 1)).sum() / weights.sum();
}

void hear(Witness& witness, const PathSearch& search, const Expectation& expected) {
  const Carrier& carrier = witness.carrier;
  Phasors prompts = carrier.tap(hal::kPromptTap);
  const float fill = witness.known_fill();
  const float energy = ((prompts.re.square() + prompts.im.square()) * carrier.signs.abs()).sum();
  const float counted = std::min(energy, fill * (1 + kMostLevelRatio * expected.level) + 2 * std::sqrt(fill));
  const ByBlock wipes = carrier.signs * (counted < energy ? std::sqrt(counted / energy) : 1);
  prompts.re *= wipes;
  prompts.im *= wipes;
  witness.plain = std::max(
      counted * expected.level / (1 + expected.level) - fill * std::log1p(expected.level), kLogHidden);
  const float least = witness.is_pilot ? kLogHidden : std::max(witness.plain + kLogWrongBits, kLogHidden);
  witness.paths = search.log_likelihoods(prompts, carrier.count, fill, expected).max(least);
}

}  // namespace

bool CoherentIntegrator::Memory::trusts_bits(int prn) const {
  return std::max(doubts.at(prn), common_doubt) < kDoubtLimit;
}

void CoherentIntegrator::integrate(std::span<const BlockSeries> tracks, Grid& grid) {
  if (tracks.front().part_from == 0) remembered_ = latest_;
  offset_hz_ = 0;
  std::vector<Witness> witnesses;
  witnesses.reserve(grid.slices.size());
  const Expectation of_gps = gather(tracks, grid, false, witnesses);
  const Expectation of_pilots = gather(tracks, grid, true, witnesses);
  if (witnesses.empty()) return;

  const auto is_trusted = [&](const Witness& witness) {
    return witness.is_pilot || remembered_.trusts_bits(witness.slice->id.prn);
  };
  const float middle = middle_of(witnesses);
  const PathSearch search(middle);
  PathTable by_pilots =
      path_prior(kFadingMemory * remembered_.fadings + (1 - kFadingMemory) / static_cast<float>(kFadings));
  PathTable by_gps = PathTable::Zero();
  float gps_plain = 0;
  float pilots_plain = 0;
  for (Witness& witness : witnesses) {
    hear(witness, search, witness.is_pilot ? of_pilots : of_gps);
    if (!is_trusted(witness)) continue;
    (witness.is_pilot ? by_pilots : by_gps) += witness.paths;
    (witness.is_pilot ? pilots_plain : gps_plain) += witness.plain;
  }
  const PathTable all = by_pilots + by_gps;
  const PathBelief by_all(all);
  const float without_path = kLogAllWrong + gps_plain + pilots_plain;
  const float without_bits =
      std::max(kLogAllWrong + gps_plain + PathBelief(by_pilots).log_evidence(), without_path);

  float common_relief = 0;
  for (const Witness& witness : witnesses) {
    const bool trusted = is_trusted(witness);
    const PathBelief other(trusted ? PathTable(all - witness.paths) : PathTable(all + witness.paths));
    if (!witness.is_pilot) {
      const float added = (by_all.log_evidence() - other.log_evidence()) * (trusted ? 1.0F : -1.0F);
      const float relief = std::min(added - witness.plain + kDoubtSlack, kMostRelief);
      const int prn = witness.slice->id.prn;
      latest_.doubts[prn] = std::clamp(remembered_.doubts[prn] - relief, 0.0F, kMostDoubt);
      common_relief += added - witness.plain;
    }
    if (!trusted || other.log_evidence() + witness.plain < (witness.is_pilot ? without_path : without_bits))
      continue;
    integrate_slice(witness.carrier, other, middle, witness.is_pilot ? of_pilots : of_gps, *witness.slice);
  }
  latest_.common_doubt = std::clamp(remembered_.common_doubt - common_relief, 0.0F, kMostDoubt);
  latest_.fadings = by_all.fadings();
  offset_hz_ = by_all.offset_hz();
}

}  // namespace canopy::device
