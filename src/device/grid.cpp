#include "device/grid.h"

#include "device/sky.h"

namespace canopy::device {
namespace {

constexpr std::uint8_t kFormat = 1;
constexpr int kCellLevels = 16;
constexpr int kCells = hal::kTaps + 2;
// The lowest level of a cell, in standard deviations below the noise floor.
constexpr double kFloorSigmas = 2.6;
constexpr double kLooksStep = 0.25;

// A positive number in a few bits, with a constant ratio between neighbouring codes.
struct LogScale {
  double least;
  double codes_per_octave;
  int codes;

  double position(double value) const {
    return std::min(std::log2(std::max(value, least) / least) * codes_per_octave, codes - 1.0);
  }
  unsigned nearest(double value) const { return static_cast<unsigned>(std::round(position(value))); }
  unsigned at_least(double value) const { return static_cast<unsigned>(std::ceil(position(value))); }
  double value(unsigned code) const { return least * std::exp2(code / codes_per_octave); }
};

constexpr LogScale kStepScale{0.04, 4, 64};
constexpr LogScale kLevelScale{0.02, 3, 64};
constexpr LogScale kEdgeScale{0.01, 12, 256};
constexpr LogScale kMarginScale{0.05, 24, 256};

// A slice is 7 bytes: 6 bits of step, 6 of level and 4 for each cell.
constexpr std::size_t kSliceBytes = 7;
static_assert(12 + 4 * kCells == 8 * kSliceBytes);

// A coherent grid has a byte more for each slice: 4 bits each of its looks over the grid's, and of its gain.
constexpr unsigned kCoherentFlag = 8;
constexpr LogScale kLooksScale{1, 4, 16};
constexpr LogScale kGainScale{1, 3.4, 16};

double lowest_cell(double looks) { return -kFloorSigmas / std::sqrt(looks); }

std::uint8_t coherence_code(const Slice& slice, double grid_looks) {
  return kLooksScale.nearest(slice.looks / grid_looks) | kGainScale.nearest(slice.gain) << 4U;
}

double slice_looks(unsigned code, double grid_looks) { return grid_looks * kLooksScale.value(code & 15U); }

void write_slice(ByteWriter& out, const Slice& slice, double lowest) {
  const unsigned step_code = kStepScale.at_least((slice.taps.maxCoeff() - lowest) / (kCellLevels - 1));
  const double step = kStepScale.value(step_code);
  std::uint64_t bits = step_code | kLevelScale.nearest(slice.level) << 6U;
  unsigned at = 12;
  const auto put_cell = [&](double steps) {
    bits |= std::uint64_t{std::min<std::uint8_t>(saturate<std::uint8_t>(steps), kCellLevels - 1)} << at;
    at += 4;
  };
  for (const float tap : slice.taps) put_cell((tap - lowest) / step);
  put_cell(slice.turn.real() / step + 5);
  put_cell(slice.turn.imag() / step + 7.5);
  for (std::size_t i = 0; i < kSliceBytes; ++i) out.put(static_cast<std::uint8_t>(bits >> (8 * i)));
}

Slice read_slice(ByteReader& in, int prn, float lowest) {
  std::uint64_t bits = 0;
  for (std::size_t i = 0; i < kSliceBytes; ++i) bits |= std::uint64_t{in.get<std::uint8_t>()} << (8 * i);
  const auto take = [&](unsigned count) {
    const auto field = static_cast<unsigned>(bits & ((1U << count) - 1));
    bits >>= count;
    return field;
  };
  Slice slice;
  slice.prn = prn;
  slice.step = static_cast<float>(kStepScale.value(take(6)));
  slice.level = static_cast<float>(kLevelScale.value(take(6)));
  for (float& tap : slice.taps) tap = lowest + static_cast<float>(take(4)) * slice.step;
  const float real = (static_cast<float>(take(4)) - 5) * slice.step;
  slice.turn = {real, (static_cast<float>(take(4)) - 7.5F) * slice.step};
  return slice;
}

}  // namespace

std::uint32_t satellite_mask(const Grid& grid) {
  std::uint32_t mask = 0;
  for (const Slice& slice : grid.slices) mask |= 1U << static_cast<unsigned>(slice.prn - 1);
  return mask;
}

Bytes encode_grid(const Grid& grid) {
  Bytes bytes;
  ByteWriter out(bytes);
  const bool coherent = std::ranges::any_of(grid.slices, [](const Slice& slice) { return slice.gain > 1; });
  out.put(static_cast<std::uint8_t>(kFormat << 4U | (coherent ? kCoherentFlag : 0) |
                                    (grid.time.checked ? 4U : 0U) | static_cast<unsigned>(grid.standing)));
  write_reference(out, grid.reference);
  out.put(saturate<std::int8_t>(std::arg(grid.time.edge) / kPi * 127));
  out.put(static_cast<std::uint8_t>(kEdgeScale.nearest(std::abs(grid.time.edge))));
  out.put(saturate<std::int8_t>(grid.time.frame_bits));
  out.put(static_cast<std::uint8_t>(kMarginScale.nearest(grid.time.frame_margin)));
  const auto looks_code = std::max<std::uint8_t>(1, saturate<std::uint8_t>(grid.looks / kLooksStep));
  out.put(looks_code);
  out.put(satellite_mask(grid));
  for (const Slice& slice : grid.slices) {
    const std::uint8_t code = coherent ? coherence_code(slice, looks_code * kLooksStep) : 0;
    if (coherent) out.put(code);
    write_slice(out, slice, lowest_cell(slice_looks(code, looks_code * kLooksStep)));
  }
  return bytes;
}

std::optional<Grid> decode_grid(ByteView payload, Epoch epoch) {
  ByteReader in(payload);
  const unsigned head = in.get<std::uint8_t>();
  if (head >> 4U != kFormat || (head & 3U) > static_cast<unsigned>(Standing::kConfirmed)) return std::nullopt;
  Grid grid;
  grid.standing = static_cast<Standing>(head & 3U);
  grid.time.checked = (head & 4U) != 0;
  const bool coherent = (head & kCoherentFlag) != 0;
  grid.reference = read_reference(in, epoch);
  const double edge_phase = in.get<std::int8_t>() * kPi / 127;
  grid.time.edge = std::polar(kEdgeScale.value(in.get<std::uint8_t>()), edge_phase);
  grid.time.frame_bits = int{in.get<std::int8_t>()};
  grid.time.frame_margin = kMarginScale.value(in.get<std::uint8_t>());
  grid.looks = in.get<std::uint8_t>() * kLooksStep;
  const auto mask = in.get<std::uint32_t>();
  const auto count = static_cast<std::size_t>(std::popcount(mask));
  if (!in.ok() || !is_valid(grid.reference) || grid.looks == 0 || count > kMaxSatellites ||
      in.remaining() != count * (kSliceBytes + (coherent ? 1 : 0))) {
    return std::nullopt;
  }
  grid.slices.reserve(count);
  for (int prn = 1; prn <= gnss::kMaxPrn; ++prn) {
    if ((mask >> static_cast<unsigned>(prn - 1) & 1U) == 0) continue;
    const unsigned code = coherent ? in.get<std::uint8_t>() : 0;
    const double looks = slice_looks(code, grid.looks);
    Slice& slice = grid.slices.emplace_back(read_slice(in, prn, static_cast<float>(lowest_cell(looks))));
    slice.looks = static_cast<float>(looks);
    slice.gain = static_cast<float>(kGainScale.value(code >> 4U));
  }
  return grid;
}

}  // namespace canopy::device
