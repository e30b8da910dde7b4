#include "acquisition/cooperative_search.h"

#include <algorithm>
#include <complex>

#include "fusion/align.h"

namespace canopy::device {
namespace {

constexpr std::uint8_t kFormat = 1;
constexpr Epoch kMemoryEpochs = 20;
constexpr std::size_t kMostVotes = 50'000;
constexpr float kPeriodM = kLightSpeed * gnss::kCodePeriodS;

// Votes for the same signal lie within these of its truth, mostly.
constexpr float kNearClockM = 130;
constexpr float kNearHz = 26;
constexpr float kNearPlaceM = 210;
// Among 1e5 cells, chance gives such a tally in one count of 200.
constexpr double kLogChance = -17;
constexpr std::size_t kCellsTried = 6;

// The log of the chance that a Poisson count with this mean is at least `count`, slightly overstated.
double log_tail(double count, double mean) {
  if (count <= mean + 1) return 0;
  return count * std::log(mean / count) + count - mean - std::log(2 * kPi * count) / 2 -
         std::log1p(-mean / (count + 1));
}

float around(float clock_m) { return clock_m - kPeriodM * std::rint(clock_m / kPeriodM); }

template <typename Vote>
bool near_in_place(const Vote& a, const Vote& b) {
  return std::abs(a.oscillator_hz - b.oscillator_hz) <= kNearHz &&
         square(a.east_m - b.east_m) + square(a.north_m - b.north_m) <= square(kNearPlaceM);
}

template <typename Vote>
bool near_in_clock(const Vote& a, const Vote& b) {
  return std::abs(around(a.clock_m - b.clock_m)) <= kNearClockM;
}

}  // namespace

Bytes encode_shortlist(const Shortlist& shortlist) {
  Bytes bytes{kFormat};
  ByteWriter out(bytes);
  out.put(static_cast<std::uint32_t>(shortlist.centre.epoch));
  BitWriter bits(bytes);
  write_reference(bits, shortlist.centre);
  for (const Shortlist::List& list :
       std::span(shortlist.lists).first(std::min(shortlist.lists.size(), Shortlist::kMostLists))) {
    out.put(static_cast<std::int16_t>(list.guess.oscillator_hz));
    out.put(static_cast<std::int8_t>(list.guess.edge_ms));
    for (const Candidate& c : list.candidates)
      out.put(static_cast<std::uint16_t>(c.point * kClockCells + c.clock_cell));
  }
  return bytes;
}

std::optional<Shortlist> decode_shortlist(ByteView payload) {
  ByteReader in(payload);
  if (in.get<std::uint8_t>() != kFormat) return std::nullopt;
  const Epoch epoch = in.get<std::uint32_t>();
  BitReader bits(in.get_bytes(in.remaining()));
  Shortlist shortlist{read_reference(bits, epoch), {}};
  if (!bits.ok()) return std::nullopt;
  in = ByteReader(bits.rest());
  while (in.remaining() > 0 && shortlist.lists.size() < Shortlist::kMostLists) {
    Shortlist::List& list = shortlist.lists.emplace_back();
    list.guess.oscillator_hz = in.get<std::int16_t>();
    list.guess.edge_ms = int{in.get<std::int8_t>()};
    for (std::size_t i = 0; i < Shortlist::kCandidates; ++i) {
      const int packed = in.get<std::uint16_t>();
      if (packed / kClockCells >= kLatticePoints) return std::nullopt;
      list.candidates.push_back({packed % kClockCells, packed / kClockCells});
    }
  }
  if (!in.ok() || in.remaining() != 0 || !is_valid(shortlist.centre)) return std::nullopt;
  return shortlist;
}

struct CooperativeSearch::Tally {
  Vote mean;
  double log_chance;
};

void CooperativeSearch::begin(const Reference& free) {
  while (!votes_.empty() && votes_.front().cast <= free.epoch - kMemoryEpochs) votes_.pop_front();
  // An oscillator that is faster than assumed makes GPS time fall behind.
  const auto metres_per_hz =
      static_cast<float>(static_cast<double>(free.epoch - free_.epoch) * gnss::kWavelengthM);
  for (Vote& vote : votes_) vote.clock_m = around(vote.clock_m - vote.oscillator_hz * metres_per_hz);
  free_ = free;
}

void CooperativeSearch::add(const Shortlist& shortlist, const relative_nav::Relative& relative,
                            LocalNs instant) {
  constexpr Epoch kMostAgeEpochs = 8;
  if (std::abs(shortlist.centre.epoch - free_.epoch) > kMostAgeEpochs) return;
  for (const Shortlist::List& list : shortlist.lists) {
    const Reference guessed =
        inherit(corrected(shortlist.centre, list.guess, {}), relative, instant, free_.epoch);
    const Vec3 place_m = free_.offset_to(guessed);
    const double ahead_s = -free_.since_middle_s(guessed.middle);
    for (const Candidate& candidate : list.candidates) {
      if (votes_.size() == kMostVotes) votes_.pop_front();
      const Vec2 point_m = place_m.head<2>() + lattice_point(candidate.point);
      const double clock_m = split_time(ahead_s).rest_m + clock_of_cell_m(candidate.clock_cell);
      votes_.push_back({free_.epoch, static_cast<float>(point_m.x()), static_cast<float>(point_m.y()),
                        around(static_cast<float>(clock_m)),
                        static_cast<float>((guessed.clock_rate - free_.clock_rate) * gnss::kCarrierHz),
                        static_cast<float>(std::remainder(ahead_s / gnss::kBitS, 1) * 2 * kPi)});
    }
  }
}

// The mean of the votes in each of the fullest cells of a coarse histogram over clock and frequency.
std::vector<CooperativeSearch::Vote> CooperativeSearch::crowded_cells() const {
  constexpr int kClockBins = 2048;
  constexpr int kHzBins = 32;
  const auto bin = [](const Vote& vote) {
    return std::pair(static_cast<int>(std::lrint(vote.clock_m / kPeriodM * kClockBins) & (kClockBins - 1)),
                     static_cast<int>(std::lrint(vote.oscillator_hz / kNearHz) & (kHzBins - 1)));
  };
  // Each vote counts in the four overlapping cells, two bins by two, that hold it.
  Eigen::Array<std::uint16_t, Eigen::Dynamic, Eigen::Dynamic> counts(kClockBins, kHzBins);
  counts.setZero();
  for (const Vote& vote : votes_) {
    const auto [clock, hz] = bin(vote);
    for (int i = 0; i < 4; ++i) ++counts((clock + i % 2) % kClockBins, (hz + i / 2) % kHzBins);
  }
  const Eigen::ArrayXf means = counts.cast<float>().colwise().mean().transpose();
  std::vector<std::pair<float, const Vote*>> surprises;
  for (const Vote& vote : votes_) {
    const auto [clock, hz] = bin(vote);
    surprises.emplace_back((counts(clock, hz) - means[hz]) / std::sqrt(means[hz] + 1), &vote);
  }
  const auto keep = static_cast<std::ptrdiff_t>(std::min<std::size_t>(surprises.size(), 20 * kCellsTried));
  std::ranges::partial_sort(surprises, surprises.begin() + keep, std::greater{},
                            &std::pair<float, const Vote*>::first);
  std::vector<Vote> cells;
  for (const auto& [surprise, vote] : std::span(surprises).first(keep)) {
    if (cells.size() == kCellsTried) break;
    if (std::ranges::none_of(
            cells, [&, v = vote](const Vote& c) { return near_in_clock(c, *v) && near_in_place(c, *v); })) {
      cells.push_back(*vote);
    }
  }
  return cells;
}

CooperativeSearch::Tally CooperativeSearch::tally_around(const Vote& centre) const {
  double placed = 0;
  double count = 0;
  Eigen::Vector4f sum = Eigen::Vector4f::Zero();
  std::complex<float> edge;
  for (const Vote& vote : votes_) {
    if (!near_in_place(vote, centre)) continue;
    ++placed;
    if (!near_in_clock(vote, centre)) continue;
    ++count;
    sum +=
        Eigen::Vector4f(vote.east_m, vote.north_m, around(vote.clock_m - centre.clock_m), vote.oscillator_hz);
    edge += std::polar(1.0F, vote.edge_rad);
  }
  if (count == 0) return {centre, 0};
  sum /= static_cast<float>(count);
  return {{centre.cast, sum[0], sum[1], around(centre.clock_m + sum[2]), sum[3], std::arg(edge)},
          log_tail(count, placed * 2 * kNearClockM / kPeriodM)};
}

std::optional<Reference> CooperativeSearch::winner() {
  if (votes_.empty()) return std::nullopt;
  std::optional<Tally> best;
  for (const Vote& seed : crowded_cells()) {
    const Tally tally = tally_around(tally_around(seed).mean);
    if (tally.log_chance < (best ? best->log_chance : kLogChance)) best = tally;
  }
  if (!best) return std::nullopt;
  const Vote& mean = best->mean;
  std::erase_if(votes_, [&](const Vote& vote) { return near_in_clock(vote, mean); });
  const Guess guess{static_cast<int>(std::lround(mean.oscillator_hz)),
                    static_cast<int>(std::lround(mean.edge_rad / (2 * kPi) * gnss::kBitS * 1e3))};
  return corrected(free_, guess, {{mean.east_m, mean.north_m}, mean.clock_m});
}

}  // namespace canopy::device
