#include "dsp/lane_block.h"

namespace canopy::dsp {
namespace {

constexpr int kLaneSamples = kFrame / kLanes;
constexpr double kFrameS = 1e-3;
// Holding a carrier still for a whole lane loses 0.03 dB at this frequency. Holding it for each run loses a
// quarter as much, and takes a fifth more time.
constexpr double kFastHz = 3000;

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

void LaneBlock::begin(const hal::Replica& replica, const LaneCode& code, const LaneFilter& filter,
                      hal::Band band, int shift_khz, hal::BlockGrid& grid) {
  const gnss::Modulation modulation = gnss::signal_of(replica.system).modulation;
  code_ = &code;
  shape_ = &LaneShape::of(modulation, band);
  frame_ = &filter.output(modulation);
  grid_ = &grid;
  const std::int64_t lane = first_lane(replica);
  edge_ = static_cast<int>(lane & (kLanes - 1));
  ms_ = quarter_ = 0;

  const double start_ms = static_cast<double>((lane - edge_) * kLaneSamples - replica.first_sample) / kFrame;
  const double tiered_chips = code.periods() * code.primary_chips();
  slip_chips_ = replica.doppler_hz * (gnss::kChipsPerMs / gnss::kCarrierHz);
  // Three periods on, so that the phase stays positive.
  const double chips = replica.code_phase_chips;
  first_chips_ = (std::abs(chips) < tiered_chips ? chips : std::fmod(chips, tiered_chips)) +
                 3 * tiered_chips + start_ms * (gnss::kChipsPerMs + slip_chips_);
  const double cycles = replica.carrier_cycles + replica.doppler_hz * start_ms * kFrameS;
  first_cycles_ = cycles - std::floor(cycles);
  carrier_hz_ = replica.doppler_hz - shift_khz / kFrameS;
  phase_step_ = to_phase(carrier_hz_ * kFrameS);
  run_turn_ =
      std::abs(carrier_hz_) > kFastHz ? to_phase(carrier_hz_ * (kRunChips / 2.0 / gnss::kChipRateHz)) : 0;
  fill_carrier(carrier_hz_, replica_.carrier);
}

void LaneBlock::enter_period(int period) {
  period_ = period < code_->periods() ? period : 0;
  is_negated_ = code_->is_negated(period_);
  flips_ = is_negated_ != code_->is_negated(period_ + 1 < code_->periods() ? period_ + 1 : 0);
}

// Finds the chip of the code whose middle lies at the lattice's middle, for one of the first rows.
void LaneBlock::begin_quarter() {
  const Lattice lattice = shape_->lattice;
  const double middle_ms = ms_ + hal::kMsPerQuarter / 2.0 + static_cast<double>(edge_) / kLanes;
  const double middle_rows = (lattice.taps - 1) / 2.0;
  // The code's phase, less half a chip, at the middle of a lattice that starts half a row before row 0.
  const double earliest = first_chips_ + ms_ * gnss::kChipsPerMs + middle_ms * slip_chips_ - 0.5 +
                          shape_->first_chips + (middle_rows - 0.5) * shape_->row_chips;
  const int chip = static_cast<int>(earliest) + 1;
  const double rows = (chip - earliest) / shape_->row_chips;
  replica_.first_row = std::min(static_cast<int>(rows), lattice.phases - 1);
  offset_ = rows - 0.5 - replica_.first_row;
  chip_ = chip % code_->primary_chips();
  enter_period(chip / code_->primary_chips() % code_->periods());

  const double centre_chips = shape_->first_chips + (replica_.first_row + middle_rows) * shape_->row_chips +
                              (kLanes * kLaneChips - 1) / 2.0;
  phase_ = to_phase(first_cycles_ + carrier_hz_ * (ms_ * kFrameS + centre_chips * (1 / gnss::kChipRateHz)) +
                    0.5 / kFramePhases);
}

void LaneBlock::add_lanes(int from, int to) {
  if (frame_->noise.own <= 0) return;
  replica_.code = code_->from(chip_, flips_);
  const std::uint32_t phase = phase_ + (is_negated_ ? to_phase(0.5) : 0);
  replica_.phases = {static_cast<std::uint8_t>((phase - run_turn_) >> 24),
                     static_cast<std::uint8_t>((phase + run_turn_) >> 24)};
  replica_.from = from;
  replica_.to = to;
  despread(shape_->lattice, frame_->rows, replica_, sums_);
  noise_ += static_cast<float>(to - from) * (frame_->noise.own + code_->likeness() * frame_->noise.shared);
  lanes_ += to - from;
  twice_places_ += (to - from) * (2 * kLanes * ms_ + from + to);
}

void LaneBlock::finish_quarter() {
  constexpr double kMostOffset = 0.7;
  if (lanes_ > 0) {
    // A gap moves the middle of the signal, where the code has slipped a little more or less.
    const int twice_middle = kLanes * hal::kMsPerQuarter * (2 * quarter_ + 1) + 2 * edge_;
    if (twice_places_ != lanes_ * twice_middle) {
      const double moved_ms = (static_cast<double>(twice_places_) / lanes_ - twice_middle) / (2 * kLanes);
      offset_ = std::clamp(offset_ - moved_ms * slip_chips_ / shape_->row_chips, -kMostOffset, kMostOffset);
    }
    shape_->fill_quarter(*grid_, quarter_, take_taps(sums_), offset_, carrier_hz_, lanes_, noise_,
                         code_->likeness());
  }
  noise_ = 0;
  lanes_ = twice_places_ = 0;
  ++quarter_;
}

bool LaneBlock::add_frame() {
  if (ms_ == quarter_ * hal::kMsPerQuarter + hal::kMsPerQuarter) {
    add_lanes(0, edge_);
    finish_quarter();
    if (quarter_ == hal::kQuarters) return false;
  }
  const bool begins = ms_ == quarter_ * hal::kMsPerQuarter;
  if (begins) begin_quarter();
  add_lanes(begins ? edge_ : 0, kLanes);
  phase_ += phase_step_;
  if ((chip_ += gnss::kChipsPerMs) >= code_->primary_chips()) {
    chip_ -= code_->primary_chips();
    enter_period(period_ + 1);
  }
  if (++ms_ == quarter_ * hal::kMsPerQuarter + hal::kMsPerQuarter && edge_ == 0) finish_quarter();
  return quarter_ < hal::kQuarters;
}

}  // namespace canopy::dsp
