#include "correlation/coherent_integration.h"

#include "base/statistics.h"
#include "correlation/coherent_slice.h"

namespace canopy::device {
namespace {

// Above this level plain blocks keep six sevenths of the information, and echoes err more than noise does.
constexpr float kMostLevel = 6;
// A device whose pool has signal to spare takes a short window. If its pilots are also above this level,
// about 15 dB-Hz in all, the ramp and GPS's bits add little, and leaving both out halves the work.
constexpr float kStrongPilotLevel = 0.35F;
constexpr std::size_t kShortWindowBlocks = 36;
// Fewer known bits in a window gain little.
constexpr float kLeastKnownBlocks = 6;
// People stop and start every few seconds.
constexpr float kFadingMemory = 0.8F;
// The logs of the prior odds that a satellite is hidden, and that its predicted bits are wrong. Either way
// its blocks speak against no path by more than this.
constexpr float kLogHidden = -2;
constexpr float kLogWrongBits = -3;
// A satellite contradicts a path if plain blocks explain it better by these log odds.
constexpr float kContradiction = 2;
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
struct Channel {
  Carrier carrier;
  Slice* slice;
  bool is_pilot;
  bool is_trusted = true;               // its bits are not known to be wrong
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
Expectation gather(std::span<const BlockSeries> tracks, Grid& grid, bool pilots, float level,
                   std::vector<Channel>& channels) {
  if (!(level > 0 && level < kMostLevel)) return {};
  float most_known = 0;
  for (Slice& slice : grid.slices) {
    if (gnss::signal_of(slice.id).has_pilot() != pilots) continue;
    const Channel& channel = channels.emplace_back(
        Channel{Carrier(*std::ranges::find(tracks, slice.id, &BlockSeries::id)), &slice, pilots});
    most_known = std::max(most_known, channel.known_fill());
    if (channel.known_fill() < kLeastKnownBlocks) channels.pop_back();
  }
  return most_known < kLeastKnownBlocks ? Expectation{}
                                        : Expectation(level, static_cast<int>(std::lround(most_known)));
}

// The block about which a ramp does not change the mean frequency.
float middle_of(std::span<const Channel> channels) {
  ByBlock weights = ByBlock::Zero();
  for (const Channel& channel : channels) weights += channel.carrier.signs.abs() * channel.carrier.fills;
  return (weights * ByBlock::LinSpaced(0, kMostBlocks - 1)).sum() / weights.sum();
}

void weigh_paths(Channel& channel, const PathSearch& search, const Expectation& expected) {
  const Carrier& carrier = channel.carrier;
  Phasors prompts = carrier.tap(hal::kPromptTap);
  const float fill = channel.known_fill();
  const float energy = ((prompts.re.square() + prompts.im.square()) * carrier.signs.abs()).sum();
  const float counted = std::min(energy, fill * (1 + kMostLevelRatio * expected.level) + 2 * std::sqrt(fill));
  const ByBlock wipes = carrier.signs * (counted < energy ? std::sqrt(counted / energy) : 1);
  prompts.re *= wipes;
  prompts.im *= wipes;
  channel.plain = std::max(
      counted * expected.level / (1 + expected.level) - fill * std::log1p(expected.level), kLogHidden);
  const float least = channel.is_pilot ? kLogHidden : std::max(channel.plain + kLogWrongBits, kLogHidden);
  channel.paths = search.log_likelihoods(prompts, carrier.count, fill, expected).max(least);
}

// A wrong time makes all bits wrong, and a wrong velocity leaves the carriers no common path. A satellite
// whose fellows show either would lose its power too.
bool is_contradicted(const PathBelief& belief, std::span<const Channel> channels, const Channel& left_out) {
  int others = 0;
  int against = 0;
  for (const Channel& channel : channels) {
    if (&channel == &left_out || !channel.is_trusted) continue;
    ++others;
    against += channel.plain > channel.paths(belief.likeliest()) + kContradiction ? 1 : 0;
  }
  return 4 * against > others;
}

}  // namespace

bool CoherentIntegrator::Memory::trusts_bits(int prn) const {
  return std::max(doubts.at(prn), common_doubt) < kDoubtLimit;
}

void CoherentIntegrator::integrate(std::span<const BlockSeries> tracks, Grid& grid) {
  if (tracks.front().part_from == 0) remembered_ = latest_;
  offset_hz_ = 0;
  std::vector<Channel> channels;
  channels.reserve(grid.slices.size());
  const float pilot_level = median_level(grid, true);
  const bool is_strong = pilot_level > kStrongPilotLevel && tracks.front().blocks.size() < kShortWindowBlocks;
  const Expectation of_gps =
      is_strong ? Expectation{} : gather(tracks, grid, false, median_level(grid, false), channels);
  const Expectation of_pilots = gather(tracks, grid, true, pilot_level, channels);
  if (channels.empty()) return;

  const float middle = middle_of(channels);
  const PathSearch search(middle, !is_strong);
  PathTable all =
      path_prior(kFadingMemory * remembered_.fadings + (1 - kFadingMemory) / static_cast<float>(kFadings));
  for (Channel& channel : channels) {
    weigh_paths(channel, search, channel.is_pilot ? of_pilots : of_gps);
    channel.is_trusted = channel.is_pilot || remembered_.trusts_bits(channel.slice->id.prn);
    if (channel.is_trusted) all += channel.paths;
  }
  const PathBelief by_all(all);

  float common_relief = 0;
  // `evidence` is what the satellite's blocks add to the others', with its bits wiped off.
  const auto judge_bits = [&](const Channel& channel, float evidence) {
    const int prn = channel.slice->id.prn;
    const float relief = std::min(evidence - channel.plain + kDoubtSlack, kMostRelief);
    latest_.doubts[prn] = std::clamp(remembered_.doubts[prn] - relief, 0.0F, kMostDoubt);
    common_relief += evidence - channel.plain;
  };
  for (const Channel& channel : channels) {
    if (!channel.is_trusted) {
      judge_bits(channel, PathBelief(all + channel.paths).log_evidence() - by_all.log_evidence());
      continue;
    }
    const PathBelief by_others(all - channel.paths);
    if (!channel.is_pilot) judge_bits(channel, by_all.log_evidence() - by_others.log_evidence());
    if (!is_contradicted(by_others, channels, channel))
      integrate_slice(channel.carrier, by_others, middle, channel.is_pilot ? of_pilots : of_gps,
                      *channel.slice);
  }
  latest_.common_doubt = std::clamp(remembered_.common_doubt - common_relief, 0.0F, kMostDoubt);
  latest_.fadings = by_all.fadings();
  offset_hz_ = by_all.offset_hz();
}

}  // namespace canopy::device
