#include "correlation/grid.h"

#include "correlation/sky.h"
#include "correlation/slice_codec.h"

namespace canopy::device {
namespace {

constexpr unsigned kFormat = 6;
// In this earlier format only pilots are integrated, and over fewer blocks.
constexpr unsigned kFormatOfShortSums = 5;
// Logs from before release 0.3.0 hold this format, which has the vote on the time and the requests too.
constexpr unsigned kFormatWithRemarks = 4;
constexpr unsigned kFormatBits = 4;
constexpr unsigned kLockStateBits = 2;
constexpr double kLooksStep = 0.25;
constexpr unsigned kLooksBits = 8;
constexpr unsigned kBlocksBits = 6;
// A trend goes in steps of one deviation, and zero has a code, so that a pool adds up no bias.
constexpr unsigned kTrendBits = 3;
constexpr double kMostTrend = 3;
// About one number in three is in view, and the orders of the codes suit that.
constexpr unsigned kCountOrder = 4;
constexpr unsigned kFirstPrnOrder = 3;
constexpr unsigned kPrnGapOrder = 1;

// For each system, the number of its satellites and the gaps between their PRNs.
void write_ids(BitWriter& out, std::span<const Slice> slices) {
  for (const gnss::System system : gnss::kSystems) {
    const auto system_of = [](const Slice& slice) { return slice.id.system; };
    const std::span<const Slice> of_system(std::ranges::lower_bound(slices, system, {}, system_of),
                                           std::ranges::upper_bound(slices, system, {}, system_of));
    out.put_golomb(of_system.size(), kCountOrder);
    int previous = 0;
    for (const Slice& slice : of_system) {
      const int gap = slice.id.prn - previous - 1;
      if (previous == 0) {
        out.put_golomb(gap, kFirstPrnOrder);
      } else {
        out.put_rice(unzigzag(gap), kPrnGapOrder);
      }
      previous = slice.id.prn;
    }
  }
}

// Slices that have only their ids. Fails the reader if there are too many, or one is no satellite's.
std::vector<Slice> read_ids(BitReader& in) {
  std::vector<Slice> slices;
  slices.reserve(kMaxSatellites);
  std::size_t pilots = 0;
  for (const gnss::System system : gnss::kSystems) {
    const gnss::Signal& signal = gnss::signal_of(system);
    const std::uint64_t count = in.get_golomb(kCountOrder);
    if (count > (signal.has_pilot() ? kMaxPilots - pilots : kMaxGpsSatellites)) in.fail();
    if (!in.ok()) break;
    pilots += signal.has_pilot() ? count : 0;
    for (std::uint64_t i = 0, prn = 0; i < count; ++i) {
      const std::uint64_t gap = i == 0 ? in.get_golomb(kFirstPrnOrder) : zigzag(in.get_rice(kPrnGapOrder));
      if (gap >= signal.max_prn - prn) {
        in.fail();
        break;
      }
      prn += gap + 1;
      slices.emplace_back().id = {system, static_cast<int>(prn)};
    }
  }
  return slices;
}

void write_basis(BitWriter& out, const Grid& grid) {
  out.put(grid.basis.digest, Basis::kDigestBits);
  out.put_flag(grid.basis.has_predictions);
  if (!grid.basis.has_predictions) return;
  for (const Slice& slice : grid.slices) out.put(slice.prediction, Basis::kPredictionBits);
}

void read_basis(BitReader& in, Grid& grid, bool has_remarks) {
  grid.basis.digest = static_cast<std::uint16_t>(in.get(Basis::kDigestBits));
  grid.basis.has_predictions = in.get_flag();
  if (!grid.basis.has_predictions) return;
  if (has_remarks) in.skip(1);
  for (Slice& slice : grid.slices)
    slice.prediction = static_cast<std::uint32_t>(in.get(Basis::kPredictionBits));
}

Bytes encode(const Grid& grid, unsigned coarseness) {
  Bytes bytes;
  BitWriter out(bytes);
  out.put(static_cast<unsigned>(grid.lock_state), kLockStateBits);
  const bool marks_peaks = std::ranges::any_of(grid.slices, &Slice::holds_main_peak);
  out.put_flag(marks_peaks);
  out.put_flag(grid.gap_s > 0);
  out.put(kFormat, kFormatBits);
  write_reference(out, grid.reference);
  const auto looks_code = std::max<std::uint8_t>(1, saturate<std::uint8_t>(grid.looks / kLooksStep));
  out.put(looks_code, kLooksBits);
  out.put(saturate<std::uint8_t>(grid.to_s / gnss::kBitS), kBlocksBits);
  if (grid.gap_s > 0) out.put(saturate<std::uint8_t>(grid.gap_s / gnss::kBitS), kBlocksBits);
  for (const double sigmas : grid.trend)
    out.put(saturate<std::uint8_t>(std::min(sigmas, kMostTrend) + kMostTrend), kTrendBits);
  write_ids(out, grid.slices);
  if (marks_peaks) {
    for (const Slice& slice : grid.slices) out.put_flag(slice.holds_main_peak);
  }
  write_basis(out, grid);
  write_slices(out, grid, looks_code * kLooksStep, coarseness);
  return bytes;
}

}  // namespace

gnss::SatelliteSet satellites_in(const Grid& grid) {
  gnss::SatelliteSet satellites;
  for (const Slice& slice : grid.slices) satellites.insert(slice.id);
  return satellites;
}

Bytes encode_grid(const Grid& grid) {
  const std::size_t predictions = grid.basis.has_predictions ? grid.slices.size() : 0;
  const std::size_t most_bytes =
      std::min(kMostGridBytes + predictions * Basis::kPredictionBits / 8, kLongestGridBytes);
  Bytes bytes = encode(grid, 0);
  for (unsigned coarseness = 1; bytes.size() > most_bytes && coarseness <= kMostCoarseness; ++coarseness)
    bytes = encode(grid, coarseness);
  if (bytes.size() <= kLongestGridBytes) return bytes;
  for (Grid fewer = grid; bytes.size() > kLongestGridBytes; bytes = encode(fewer, kMostCoarseness))
    fewer.slices.pop_back();
  return bytes;
}

std::optional<Grid> decode_grid(ByteView payload, Epoch epoch) {
  BitReader in(payload);
  Grid grid;
  grid.lock_state = static_cast<LockState>(in.get(kLockStateBits));
  const bool marks_peaks = in.get_flag();
  const bool has_gap = in.get_flag();
  const std::uint64_t format = in.get(kFormatBits);
  const bool has_remarks = format == kFormatWithRemarks;
  if ((format != kFormat && format != kFormatOfShortSums && !has_remarks) ||
      grid.lock_state > LockState::kConfirmed)
    return std::nullopt;
  if (has_remarks && in.get_flag()) in.skip(kBlocksBits);
  grid.reference = read_reference(in, epoch);
  if (has_remarks) read_time_vote(in);
  grid.looks = static_cast<double>(in.get(kLooksBits)) * kLooksStep;
  grid.to_s = static_cast<double>(in.get(kBlocksBits)) * gnss::kBitS;
  if (has_gap)
    grid.gap_s = format == kFormat ? static_cast<double>(in.get(kBlocksBits)) * gnss::kBitS : kGapS;
  for (double& sigmas : grid.trend) sigmas = static_cast<double>(in.get(kTrendBits)) - kMostTrend;
  grid.slices = read_ids(in);
  if (marks_peaks && !has_remarks) {
    for (Slice& slice : grid.slices) slice.holds_main_peak = in.get_flag();
  }
  read_basis(in, grid, has_remarks);
  if (!in.ok() || !is_valid(grid.reference) || grid.looks == 0) return std::nullopt;
  if (grid.to_s <= grid.from_s() || grid.to_s > 1) return std::nullopt;
  read_slices(in, grid, format != kFormat);
  return in.is_done() ? std::optional(std::move(grid)) : std::nullopt;
}

}  // namespace canopy::device
