#include "dsp/pilot_correlator.h"

#include <utility>

#include "dsp/chip_filter.h"
#include "dsp/kernels/float_kernels.h"
#include "dsp/pilot_scan.h"
#include "dsp/tap_interpolator.h"

namespace canopy::dsp {
namespace {

using Complex = std::complex<float>;

constexpr gnss::Modulation kModulation = gnss::Modulation::kBoc11;
constexpr double kFrameS = 1e-3;
// Between calls, carriers are kept until there are more than this: two for each satellite of a full sky.
constexpr std::size_t kMostCarriers = 64;
// A block reaches into this many primary periods more than its length, as it starts within one, is shifted by
// most of another, and ends in a third. Galileo's period is the shortest.
constexpr int kSparePeriods = 3;
constexpr int kMostPeriods =
    hal::kMsPerBlock / gnss::signal_of(gnss::System::kGalileo).code_period_ms() + kSparePeriods;
constexpr std::size_t kLongestPeriodMs = gnss::signal_of(gnss::System::kBeidou).code_period_ms();

// Two quarter chips give the prompt between them.
const TapInterpolator<2, 1>& interpolator(hal::Band band) {
  const auto make = [](hal::Band of) {
    return TapInterpolator<2, 1>(quarter_chip_geometry(kModulation, of, hal::kPilotTapChips));
  };
  static const std::array both = {make(hal::Band::kNarrow), make(hal::Band::kWide)};
  return both[band == hal::Band::kWide ? 1 : 0];
}

}  // namespace

// One replica's work. Its code runs at the nominal rate within a quarter, and is right at the quarter's
// middle.
struct PilotCorrelator::Block {
  std::size_t index = 0;  // of the replica
  std::int64_t first_frame = 0;
  const ChipCode* code = nullptr;
  const ShiftCarrier* carrier = nullptr;
  double first_chips = 0;  // the code phase as the first frame starts
  double slip_chips = 0;   // in a millisecond
  double carrier_hz = 0;
  std::complex<double> unturn;  // undoes the carrier's phase at quarter chip 0 of the present frame
  std::complex<double> unturn_step;

  ChipPlace place;  // in the present frame

  // Over the frames that were delivered.
  float noise = 0;
  int frames = 0;

  // For each shift within a primary period, the prompt's part in each period from the first, without its
  // sign.
  std::vector<std::array<Complex, kMostPeriods>> by_period;
  int first_period = 0;

  std::size_t period_ms() const { return code->primary_chips() / gnss::kChipsPerMs; }

  void apply_signs(std::span<Complex> prompts, float scale) const {
    const std::size_t periods = hal::kMsPerBlock / period_ms() + kSparePeriods;
    std::vector<float> signs(prompts.size() / period_ms() + periods);
    for (std::size_t k = 0; k < signs.size(); ++k)
      signs[k] = scale * code->sign(first_period + static_cast<int>(k));
    for (std::size_t first = 0; first < by_period.size(); ++first) {
      for (std::size_t shift = first, ahead = 0; shift < prompts.size(); shift += period_ms(), ++ahead) {
        Complex sum;
        for (std::size_t k = 0; k < periods; ++k) sum += signs[ahead + k] * by_period[first][k];
        prompts[shift] = sum;
      }
    }
  }

  void begin_frame(int ms) {
    if (ms > 0) unturn = product(unturn, unturn_step);
    if (ms % hal::kMsPerQuarter == 0) {
      place = ChipPlace::at(
          first_chips + ms * gnss::kChipsPerMs + (ms + hal::kMsPerQuarter / 2.0) * slip_chips, *code);
    } else {
      place.add_frame(*code);
    }
  }
};

PilotCorrelator::PilotCorrelator(hal::SampleSource& source, hal::Band band, gnss::CodeBook book)
    : source_(source), band_(band), book_(std::move(book)) {}

const ChipCode& PilotCorrelator::code_of(const hal::Replica& replica) {
  const gnss::SatelliteId satellite = replica.id();
  const bool is_data = replica.channel == hal::Channel::kPageSync;
  std::unique_ptr<ChipCode>& code = codes_[satellite.index()][is_data ? 1 : 0];
  if (!code) {
    code = std::make_unique<ChipCode>(
        book_.primary(satellite, is_data ? gnss::Component::kData : gnss::Component::kPilot),
        is_data ? gnss::page_sync_code() : book_.secondary(satellite));
  }
  return *code;
}

const ShiftCarrier& PilotCorrelator::carrier_of(const hal::Replica& replica) {
  const long steps = std::lround(replica.doppler_hz / TunedCarrier::kStepHz);
  auto& [last_steps, carrier] = last_carriers_[replica.id().index()];
  if (std::exchange(last_steps, steps) != steps || carrier == nullptr)
    carrier = &carriers_.try_emplace(steps, static_cast<double>(steps) * TunedCarrier::kStepHz).first->second;
  return *carrier;
}

std::vector<PilotCorrelator::Block> PilotCorrelator::begin_blocks(std::span<const hal::Replica> replicas) {
  if (carriers_.size() > kMostCarriers) {
    carriers_.clear();
    last_carriers_ = {};
  }
  std::vector<Block> blocks;
  blocks.reserve(replicas.size());
  for (std::size_t r = 0; r < replicas.size(); ++r) {
    const hal::Replica& replica = replicas[r];
    const gnss::Signal& signal = gnss::signal_of(replica.system);
    Block& block = blocks.emplace_back();
    block.index = r;
    const std::int64_t into_frame = replica.first_sample & (kFrame - 1);
    block.first_frame = (replica.first_sample - into_frame) / kFrame;
    block.code = &code_of(replica);
    block.carrier_hz = replica.doppler_hz;
    block.carrier = &carrier_of(replica);

    const double start_s = static_cast<double>(-into_frame) / hal::kSampleRateHz;
    const double period_chips = signal.tiered_period_ms() * gnss::kChipsPerMs;
    block.slip_chips = gnss::kChipsPerMs * replica.doppler_hz / gnss::kCarrierHz;
    // Two periods on, so that the phase stays positive.
    block.first_chips = std::fmod(replica.code_phase_chips, period_chips) + 2 * period_chips +
                        start_s / kFrameS * (gnss::kChipsPerMs + block.slip_chips);
    const double middle_s = start_s + (TunedCarrier::kMiddle + 0.5 / kChipPhases) / gnss::kChipRateHz;
    block.unturn = phasor(-replica.carrier_cycles - block.carrier_hz * middle_s);
    block.unturn_step = phasor(-block.carrier_hz * kFrameS);
  }
  if (!std::ranges::is_sorted(blocks, {}, &Block::first_frame))
    std::ranges::sort(blocks, {}, &Block::first_frame);
  return blocks;
}

// Calls visit(block, ms, delivered) for each millisecond of each block, with that frame in `filtered_`.
template <typename Visit>
void PilotCorrelator::sweep(std::span<Block> blocks, const Visit& visit) {
  const ChipTaps& taps = chip_taps(kModulation, band_);
  for (std::int64_t frame = std::numeric_limits<std::int64_t>::min(); !blocks.empty(); ++frame) {
    frame = std::max(frame, blocks.front().first_frame);
    const std::span<const hal::Sample> samples = source_.frame(frame);
    const bool arrived = std::ssize(samples) == hal::samples_per_ms(band_);
    const bool goes_on = frame + 1 < blocks.back().first_frame + hal::kMsPerBlock;
    const std::span<const hal::Sample> upcoming =
        goes_on ? source_.frame(frame + 1) : std::span<const hal::Sample>();
    if (arrived) filter_chips(samples, taps, filtered_, upcoming);
    for (Block& block : blocks) {
      if (block.first_frame > frame) break;
      const auto ms = static_cast<int>(frame - block.first_frame);
      block.begin_frame(ms);
      visit(block, ms, arrived && filtered_.energy > 0);
    }
    while (!blocks.empty() && frame - blocks.front().first_frame == hal::kMsPerBlock - 1)
      blocks = blocks.subspan(1);
  }
}

// Shifts that are a primary period apart meet the same chips, and differ only in the secondary code's signs.
void PilotCorrelator::add_shifts(Block& block) const {
  const ChipCode& code = *block.code;
  // A stretch that reaches into the next period is followed by itself with that part negated.
  std::array<const std::int8_t*, 2 * kLongestPeriodMs> stretches{};
  std::size_t count = 0;
  ChipPlace place = block.place;
  for (std::size_t first = 0; first < block.by_period.size(); ++first, place.add_frame(code)) {
    stretches.at(count++) = code.from(place.chip, false);
    if (code.wraps(place.chip)) stretches.at(count++) = code.from(place.chip, true);
  }
  const auto [quarter_chip, offset] = block.place.lattice(2);
  // The interpolator is linear, so each part of this is the weight of one quarter chip.
  const Complex weights = interpolator(band_)({Complex(1, 0), Complex(0, 1)}, offset)[0];
  std::array<Complex, stretches.size()> sums;
  correlate_stretches(filtered_, quarter_chip, {weights.real(), weights.imag()}, *block.carrier,
                      std::span(stretches).first(count), sums);
  const Complex unturn =
      product(unturn_to(quarter_chip + 0.5 + offset, block.carrier_hz), Complex(block.unturn));
  auto sum = sums.begin();
  place = block.place;
  for (auto& parts : block.by_period) {
    const Complex plain = product(*sum++, unturn);
    // The part that lies in the next period.
    const Complex next = code.wraps(place.chip) ? (plain - product(*sum++, unturn)) / 2.0F : 0;
    parts.at(place.period - block.first_period) += plain - next;
    parts.at(place.period - block.first_period + 1) += next;
    place.add_frame(code);
  }
  block.noise += filtered_.energy;
  ++block.frames;
}

void PilotCorrelator::correlate_shifts(std::span<const hal::Replica> pilots, int shifts,
                                       std::span<Complex> prompts, std::span<float> fills) {
  std::vector<Block> blocks = begin_blocks(pilots);
  const auto visit = [&](Block& block, int ms, bool delivered) {
    if (ms == 0) {
      block.first_period = block.place.period;
      block.by_period.resize(std::min<std::size_t>(block.period_ms(), shifts));
    }
    if (delivered) add_shifts(block);
    if (ms < hal::kMsPerBlock - 1) return;
    const float fill = fills[block.index] = static_cast<float>(block.frames) / hal::kMsPerBlock;
    const float scale = block.frames > 0 ? std::sqrt(fill / block.noise) : 0;
    block.apply_signs(prompts.subspan(block.index * shifts, shifts), scale);
  };
  sweep(blocks, visit);
}

void PilotCorrelator::scan_shifts(std::span<const hal::Replica> pilots, std::span<hal::LagProfile> sums) {
  for (const hal::Replica& pilot : pilots) scan_pilot(source_, band_, code_of(pilot), pilot, sums);
}

}  // namespace canopy::dsp
