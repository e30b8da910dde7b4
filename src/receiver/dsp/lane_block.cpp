#include "dsp/lane_block.h"

namespace canopy::dsp {
namespace {

constexpr int kLaneSamples = kFrame / kLanes;
constexpr double kFrameS = 1e-3;
// Holding a carrier still for a whole lane loses 0.03 dB at this frequency. Holding it for each run loses a
// quarter as much, and takes a fifth more time.
constexpr double kFastHz = 3000;
// A quarter has this power at 53 dB-Hz. At the highest level of noise, lanes start to overflow at 54.
constexpr float kLoudPower = 1000;
// A quarter with a gap shows less of its signal. Below this fill, noise alone would seem loud.
constexpr float kLeastLoudFill = 0.2F;

std::uint32_t to_phase(double cycles) {
  return static_cast<std::uint32_t>(static_cast<std::int64_t>(cycles * 0x1p32));
}

// The phases are about the frame's middle, so that their rounding turns the sum neither way.
void fill_carrier(double carrier_hz, LaneBytes& phases) {
  constexpr int kCycle = 1 << 16;
  constexpr int kStep = kCycle / kLanePhases;
  const auto half_lane =
      static_cast<std::int16_t>(carrier_hz * (kCycle * kLaneChips / 2.0 / gnss::kChipRateHz));
  for (std::int16_t lane = 0; lane < kLanes; ++lane) {
    const auto phase = static_cast<std::uint16_t>((2 * lane + 1 - kLanes) * half_lane + kStep / 2);
    phases[lane] = static_cast<std::int8_t>(phase / kStep);
  }
}

}  // namespace

std::int64_t LaneBlock::first_lane(const hal::Replica& replica) {
  if (replica.system != gnss::System::kGps) return (replica.first_sample & -kFrame) / kLaneSamples;
  return ((replica.first_sample + kLaneSamples / 2) & -kLaneSamples) / kLaneSamples;
}

inline void LaneBlock::find_chips() {
  replica_.code = code_.from(chip_, ((negations_ ^ negations_ >> 1) & 2) != 0);
}

void LaneBlock::begin(const hal::Replica& replica, const LaneCode& code, const LaneFilter& filter,
                      hal::Band band, int shift_khz, hal::BlockGrid& grid) {
  const gnss::Modulation modulation = gnss::signal_of(replica.system).modulation;
  code_ = code.view();
  shape_ = &LaneShape::of(modulation, band);
  frame_ = &filter.output(modulation);
  grid_ = &grid;
  const std::int64_t lane = first_lane(replica);
  edge_ = static_cast<int>(lane & (kLanes - 1));
  ms_ = quarter_ = 0;
  is_loud_ = false;

  const double start_ms = static_cast<double>((lane - edge_) * kLaneSamples - replica.first_sample) / kFrame;
  const double middle_ms = hal::kMsPerQuarter / 2.0 + static_cast<double>(edge_) / kLanes;
  const double middle_rows = (shape_->lattice.taps - 1) / 2.0;
  const double tiered_chips = code.periods() * code_.primary_chips();
  slip_chips_ = replica.doppler_hz * (gnss::kChipsPerMs / gnss::kCarrierHz);
  // The code's phase, less half a chip, at the middle of a lattice that starts half a row before row 0. It is
  // three periods on, so that it stays positive.
  const double chips = replica.code_phase_chips;
  const double earliest = (std::abs(chips) < tiered_chips ? chips : std::fmod(chips, tiered_chips)) +
                          3 * tiered_chips + start_ms * (gnss::kChipsPerMs + slip_chips_) +
                          middle_ms * slip_chips_ - 0.5 + shape_->first_chips +
                          (middle_rows - 0.5) * shape_->row_chips;
  const int chip = static_cast<int>(earliest) + 1;
  lead_chips_ = chip - earliest;
  chip_ = chip % code_.primary_chips();
  negations_ = code.negations_from((chip / code_.primary_chips() - 1) % code.periods());

  carrier_hz_ = replica.doppler_hz - shift_khz / kFrameS;
  const double chip_cycles = carrier_hz_ * (1 / gnss::kChipRateHz);
  const double cycles = replica.carrier_cycles + replica.doppler_hz * start_ms * kFrameS;
  const double centre_chips =
      shape_->first_chips + middle_rows * shape_->row_chips + (kLanes * kLaneChips - 1) / 2.0;
  phase_ = to_phase(cycles - std::floor(cycles) + chip_cycles * centre_chips + 0.5 / kFramePhases);
  frame_turn_ = to_phase(carrier_hz_ * kFrameS);
  row_turn_ = to_phase(chip_cycles * shape_->row_chips);
  const bool is_fast = std::abs(carrier_hz_) > kFastHz;
  run_turn_ = is_fast ? to_phase(chip_cycles * (kRunChips / 2.0)) : 0;
  despread_ = despread_for(shape_->lattice, is_fast);
  replica_.first_row = 0;
  find_chips();
  fill_carrier(carrier_hz_, replica_.carrier);
}

// Follows the code's slip, so that the middle of the present chip lies at the middle of a lattice that starts
// with one of the first rows.
inline void LaneBlock::begin_quarter() {
  for (; lead_chips_ <= 0; ++lead_chips_) {
    if (++chip_ == code_.primary_chips()) {
      chip_ = 0;
      negations_ >>= 1;
    }
    find_chips();
  }
  for (; lead_chips_ > 1; --lead_chips_) {
    if (--chip_ < 0) {
      chip_ += code_.primary_chips();
      negations_ <<= 1;
    }
    find_chips();
  }
  const double rows = lead_chips_ * shape_->chip_rows;
  const int first_row = std::min(static_cast<int>(rows), shape_->lattice.phases - 1);
  phase_ += static_cast<std::uint32_t>(first_row - replica_.first_row) * row_turn_;
  replica_.first_row = first_row;
  offset_ = rows - 0.5 - first_row;
}

inline void LaneBlock::add_lanes(int from, int to) {
  const auto [own, shared] = frame_->noise;
  if (own <= 0) return;
  noise_ += static_cast<float>(to - from) * (own + code_.likeness() * shared);
  lanes_ += to - from;
  twice_places_ += (to - from) * (2 * kLanes * ms_ + from + to);
  const std::uint32_t phase = phase_ + ((negations_ & 2) << 30);  // half a cycle negates
  replica_.phases = {static_cast<std::uint8_t>((phase - run_turn_) >> 24),
                     static_cast<std::uint8_t>((phase + run_turn_) >> 24)};
  replica_.from = from;
  replica_.to = to;
  despread_(frame_->rows, replica_, sums_);
}

void LaneBlock::finish_quarter() {
  constexpr double kMostOffset = 0.7;
  if (lanes_ > 0) {
    // A gap moves the middle of the signal, where the code has slipped a little more or less.
    const int twice_middle = kLanes * hal::kMsPerQuarter + 2 * edge_;
    if (twice_places_ != lanes_ * twice_middle) {
      const double moved_ms = (static_cast<double>(twice_places_) / lanes_ - twice_middle) / (2 * kLanes);
      offset_ = std::clamp(offset_ - moved_ms * slip_chips_ * shape_->chip_rows, -kMostOffset, kMostOffset);
    }
    const LaneQuarter quarter = shape_->quarter(offset_, carrier_hz_, lanes_, noise_, code_.likeness());
    grid_->fill[quarter_] = quarter.fill;
    // An overflowing lane still leaves a large sum, but not always in the tap that has the peak.
    const float peak = take_cells(shape_->lattice, sums_, quarter, grid_->cells[quarter_]);
    is_loud_ = is_loud_ || peak > kLoudPower * square(std::max(quarter.fill, kLeastLoudFill));
  } else {
    grid_->fill[quarter_] = 0;
    grid_->cells[quarter_] = {};
  }
  lead_chips_ -= hal::kMsPerQuarter * slip_chips_;
  noise_ = 0;
  ms_ = lanes_ = twice_places_ = 0;
  ++quarter_;
}

bool LaneBlock::add_frame() {
  if (ms_ == hal::kMsPerQuarter) {
    add_lanes(0, edge_);
    finish_quarter();
    if (quarter_ == hal::kQuarters) return false;
  }
  if (ms_ == 0) {
    begin_quarter();
    add_lanes(edge_, kLanes);
  } else {
    add_lanes(0, kLanes);
  }
  phase_ += frame_turn_;
  // Without a branch, which the satellites' periods would make hard to predict.
  const int wraps = chip_ + gnss::kChipsPerMs >= code_.primary_chips() ? 1 : 0;
  chip_ += gnss::kChipsPerMs - wraps * code_.primary_chips();
  negations_ >>= wraps;
  find_chips();
  if (++ms_ == hal::kMsPerQuarter && edge_ == 0) finish_quarter();
  return quarter_ < hal::kQuarters;
}

}  // namespace canopy::dsp
