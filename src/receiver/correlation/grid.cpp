#include "correlation/grid.h"

#include <utility>

#include "base/statistics.h"
#include "correlation/sky.h"

namespace canopy::device {
namespace {

constexpr unsigned kFormat = 2;
// The lowest level of a cell, in standard deviations below the noise floor.
constexpr double kFloorSigmas = 2.6;
// In the first byte, between the format and the lock state.
constexpr unsigned kNeedsSignalBit = 4;
constexpr unsigned kGapBit = 8;
constexpr double kLooksStep = 0.25;

// A positive number in a few bits, with a constant ratio between neighbouring codes.
struct LogScale {
  double least;
  double codes_per_octave;
  int bits;

  double position(double value) const {
    return std::min(std::log2(std::max(value, least) / least) * codes_per_octave, (1 << bits) - 1.0);
  }
  unsigned nearest(double value) const { return static_cast<unsigned>(std::round(position(value))); }
  unsigned at_least(double value) const { return static_cast<unsigned>(std::ceil(position(value))); }
  double value(unsigned code) const { return least * std::exp2(code / codes_per_octave); }
};

// The same scale as a table, for those that every slice of every peer needs.
template <const LogScale& Scale>
float value_of(unsigned code) {
  static const auto table = [] {
    std::array<float, 1U << static_cast<unsigned>(Scale.bits)> values{};
    for (unsigned c = 0; c < values.size(); ++c) values[c] = static_cast<float>(Scale.value(c));
    return values;
  }();
  return table[code];
}

constexpr LogScale kStepScale{0.04, 4, 6};
constexpr LogScale kLevelScale{0.02, 3, 6};
// A grid's pilots share their looks, which are given over the grid's, and their gain.
constexpr LogScale kLooksScale{1, 4, 4};
constexpr LogScale kGainScale{1, 3.4, 4};
constexpr LogScale kPilotStepScale{0.012, 2, 5};
constexpr LogScale kPilotLevelScale{0.01, 6, 7};
constexpr LogScale kPilotRatioScale{0.157, 1.5, 3};  // of a pilot's level to their median
// A pilot's turn is noisier than its taps, so it has wider steps.
constexpr float kPilotTurnSteps = 2;
constexpr float kLeastPilotTurnStep = 0.06F;

constexpr unsigned kCellBits = 4;
constexpr int kTopCell = (1 << kCellBits) - 1;
constexpr float kMiddleCell = kTopCell / 2.0F;
// The real part of a turn is mostly positive.
constexpr float kZeroRealCell = 5;
constexpr std::size_t kGpsSliceBytes = 7;
constexpr std::size_t kPilotSliceBytes = 4;
static_assert(kStepScale.bits + kLevelScale.bits + kCellBits * (hal::kTaps + 2) == 8 * kGpsSliceBytes);
static_assert(kPilotStepScale.bits + kPilotRatioScale.bits + kCellBits * (hal::kPilotTaps + 1) ==
              8 * kPilotSliceBytes);

// Fields of a few bits, lowest first, in up to 8 bytes.
class Word {
 public:
  Word() = default;
  Word(ByteReader& in, std::size_t bytes) {
    for (std::size_t i = 0; i < bytes; ++i) bits_ |= std::uint64_t{in.get<std::uint8_t>()} << (8 * i);
  }
  explicit Word(std::uint64_t bits, std::size_t bytes) : bits_(bits), count_(8 * bytes) {}

  void put(unsigned value, unsigned bits) {
    bits_ |= std::uint64_t{value} << count_;
    count_ += bits;
  }
  void put_cell(double steps) { put(std::min<unsigned>(saturate<std::uint8_t>(steps), kTopCell), kCellBits); }
  void write(ByteWriter& out) const {
    for (unsigned at = 0; at < count_; at += 8) out.put(static_cast<std::uint8_t>(bits_ >> at));
  }

  unsigned take(unsigned bits) {
    const auto field = static_cast<unsigned>(bits_ & ((1U << bits) - 1));
    bits_ >>= bits;
    return field;
  }
  float take_cell() { return static_cast<float>(take(kCellBits)); }
  std::uint64_t all() const { return bits_; }

 private:
  std::uint64_t bits_ = 0;
  unsigned count_ = 0;
};

bool is_pilot(const Slice& slice) { return gnss::signal_of(slice.id).has_pilot(); }

float lowest_cell(double looks) { return static_cast<float>(-kFloorSigmas / std::sqrt(looks)); }

// How far a slice was integrated past single blocks.
struct Coherence {
  std::uint8_t code = 0;

  static Coherence of(double looks_ratio, double gain) {
    return {static_cast<std::uint8_t>(kLooksScale.nearest(looks_ratio) | kGainScale.nearest(gain) << 4U)};
  }
  float looks(double grid_looks) const {
    return static_cast<float>(grid_looks * value_of<kLooksScale>(code & 15U));
  }
  float gain() const { return value_of<kGainScale>(code >> 4U); }
};

// A byte of lengths, then each system's mask without its empty upper bytes. GPS's always has four.
void write_satellites(ByteWriter& out, const gnss::SatelliteSet& satellites) {
  out.put(static_cast<std::uint32_t>(satellites.mask(gnss::System::kGps)));
  const auto others = std::span(gnss::kSystems).subspan(1);
  const auto bytes = [&](gnss::System system) { return (std::bit_width(satellites.mask(system)) + 7) / 8; };
  Word lengths;
  for (const gnss::System system : others) lengths.put(bytes(system), 4);
  lengths.write(out);
  for (const gnss::System system : others) Word(satellites.mask(system), bytes(system)).write(out);
}

std::optional<gnss::SatelliteSet> read_satellites(ByteReader& in) {
  gnss::SatelliteSet satellites;
  satellites.insert_mask(gnss::System::kGps, in.get<std::uint32_t>());
  const std::size_t gps = satellites.size();
  Word lengths(in, gnss::kSystems.size() / 2);
  for (const gnss::System system : std::span(gnss::kSystems).subspan(1)) {
    const unsigned bytes = lengths.take(4);
    if (bytes > sizeof(std::uint64_t)) return std::nullopt;
    const std::uint64_t mask = Word(in, bytes).all();
    if (std::cmp_greater(std::bit_width(mask), gnss::signal_of(system).max_prn)) return std::nullopt;
    satellites.insert_mask(system, mask);
  }
  if (gps > kMaxGpsSatellites || satellites.size() - gps > kMaxPilots) return std::nullopt;
  return satellites;
}

void write_gps_slice(ByteWriter& out, const Slice& slice, double lowest) {
  const unsigned step_code = kStepScale.at_least((slice.taps.maxCoeff() - lowest) / kTopCell);
  const double step = kStepScale.value(step_code);
  Word word;
  word.put(step_code, kStepScale.bits);
  word.put(kLevelScale.nearest(slice.level), kLevelScale.bits);
  for (const float tap : slice.taps) word.put_cell((tap - lowest) / step);
  word.put_cell(slice.turn.real() / step + kZeroRealCell);
  word.put_cell(slice.turn.imag() / step + kMiddleCell);
  word.write(out);
}

void read_gps_slice(ByteReader& in, double blocks, Slice& slice) {
  Word word(in, kGpsSliceBytes);
  slice.looks = static_cast<float>(blocks);
  slice.step = value_of<kStepScale>(word.take(kStepScale.bits));
  slice.level = value_of<kLevelScale>(word.take(kLevelScale.bits));
  const float lowest = lowest_cell(slice.looks);
  for (float& tap : slice.taps) tap = lowest + word.take_cell() * slice.step;
  const float real = (word.take_cell() - kZeroRealCell) * slice.step;
  slice.turn = {real, (word.take_cell() - kMiddleCell) * slice.step};
  slice.turn_variance = static_cast<float>(0.5 * (1 + slice.level) / blocks + square(slice.step) / 12);
}

float pilot_turn_step(float step) { return std::max(kPilotTurnSteps * step, kLeastPilotTurnStep); }

void write_pilots(ByteWriter& out, std::span<const Slice> pilots, hal::Band band, double grid_looks) {
  std::vector<double> levels;
  const auto count = static_cast<double>(pilots.size());
  double variance = 0;
  double gain = 0;
  for (const Slice& slice : pilots) {
    levels.push_back(slice.level);
    variance += 1 / (slice.looks * count);
    gain += slice.gain / count;
  }
  const Coherence coherence = Coherence::of(1 / (variance * grid_looks), gain);
  const unsigned level_code = kPilotLevelScale.nearest(median(levels));
  out.put(coherence.code);
  out.put(static_cast<std::uint8_t>(level_code << 1U | static_cast<unsigned>(band)));
  const float lowest = lowest_cell(coherence.looks(grid_looks));
  for (const Slice& slice : pilots) {
    const unsigned step_code = kPilotStepScale.at_least((slice.taps.maxCoeff() - lowest) / kTopCell);
    const float step = value_of<kPilotStepScale>(step_code);
    Word word;
    word.put(step_code, kPilotStepScale.bits);
    word.put(kPilotRatioScale.nearest(slice.level / kPilotLevelScale.value(level_code)),
             kPilotRatioScale.bits);
    for (const float tap : slice.taps.segment<hal::kPilotTaps>(hal::kFirstPilotTap))
      word.put_cell((tap - lowest) / step);
    word.put_cell(kPilotTurnGain * slice.turn.imag() / pilot_turn_step(step) + kMiddleCell);
    word.write(out);
  }
}

hal::Band read_pilots(ByteReader& in, double grid_looks, std::span<Slice> pilots) {
  const Coherence coherence{in.get<std::uint8_t>()};
  const unsigned head = in.get<std::uint8_t>();
  const float looks = coherence.looks(grid_looks);
  const float lowest = lowest_cell(looks);
  for (Slice& slice : pilots) {
    Word word(in, kPilotSliceBytes);
    slice.looks = looks;
    slice.gain = coherence.gain();
    slice.step = value_of<kPilotStepScale>(word.take(kPilotStepScale.bits));
    slice.level =
        value_of<kPilotLevelScale>(head >> 1U) * value_of<kPilotRatioScale>(word.take(kPilotRatioScale.bits));
    for (float& tap : slice.taps.segment<hal::kPilotTaps>(hal::kFirstPilotTap))
      tap = lowest + word.take_cell() * slice.step;
    const float turn_step = pilot_turn_step(slice.step);
    slice.turn = {slice.taps[hal::kPromptTap] / 2,
                  (word.take_cell() - kMiddleCell) * turn_step / kPilotTurnGain};
    slice.turn_variance = static_cast<float>(
        (0.5 * (1 + 2 * slice.level) / grid_looks + square(turn_step) / 12) / square(kPilotTurnGain));
  }
  return static_cast<hal::Band>(head & 1U);
}

}  // namespace

gnss::SatelliteSet satellites_in(const Grid& grid) {
  gnss::SatelliteSet satellites;
  for (const Slice& slice : grid.slices) satellites.insert(slice.id);
  return satellites;
}

Bytes encode_grid(const Grid& grid) {
  const auto first_pilot = std::ranges::find_if(grid.slices, is_pilot);
  const std::span<const Slice> gps(grid.slices.begin(), first_pilot);
  Bytes bytes;
  ByteWriter out(bytes);
  out.put(static_cast<std::uint8_t>(kFormat << 4U | (grid.has_gap ? kGapBit : 0) |
                                    (grid.needs_signal ? kNeedsSignalBit : 0) |
                                    static_cast<unsigned>(grid.lock_state)));
  write_reference(out, grid.reference);
  write_time_vote(out, grid.time);
  const auto looks_code = std::max<std::uint8_t>(1, saturate<std::uint8_t>(grid.looks / kLooksStep));
  const double looks = looks_code * kLooksStep;
  out.put(looks_code);
  out.put(saturate<std::uint8_t>(grid.to_s / gnss::kBitS));
  write_satellites(out, satellites_in(grid));
  for (const Slice& slice : gps) write_gps_slice(out, slice, lowest_cell(looks));
  if (first_pilot != grid.slices.end()) write_pilots(out, {first_pilot, grid.slices.end()}, grid.band, looks);
  return bytes;
}

std::optional<Grid> decode_grid(ByteView payload, Epoch epoch) {
  ByteReader in(payload);
  const unsigned head = in.get<std::uint8_t>();
  if (head >> 4U != kFormat || (head & 3U) > static_cast<unsigned>(LockState::kConfirmed))
    return std::nullopt;
  Grid grid;
  grid.lock_state = static_cast<LockState>(head & 3U);
  grid.has_gap = (head & kGapBit) != 0;
  grid.needs_signal = (head & kNeedsSignalBit) != 0;
  grid.reference = read_reference(in, epoch);
  grid.time = read_time_vote(in);
  grid.looks = in.get<std::uint8_t>() * kLooksStep;
  grid.to_s = in.get<std::uint8_t>() * gnss::kBitS;
  if (!(grid.to_s > grid.from_s() && grid.to_s <= 1)) return std::nullopt;
  const std::optional<gnss::SatelliteSet> satellites = read_satellites(in);
  if (!satellites || !is_valid(grid.reference) || grid.looks == 0) return std::nullopt;
  grid.slices.reserve(satellites->size());
  for (const gnss::SatelliteId id : satellites->ids()) grid.slices.emplace_back().id = id;
  const auto first_pilot = std::ranges::find_if(grid.slices, is_pilot);
  for (Slice& slice : std::span(grid.slices.begin(), first_pilot)) read_gps_slice(in, grid.looks, slice);
  if (first_pilot != grid.slices.end())
    grid.band = read_pilots(in, grid.looks, {first_pilot, grid.slices.end()});
  if (!in.ok() || in.remaining() != 0) return std::nullopt;
  return grid;
}

}  // namespace canopy::device
