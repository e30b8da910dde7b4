// Every cell of a slice is rounded to whole steps by itself. The step follows from the slice's noise and
// level, so it is not sent. Each cell is then predicted from those before it, and the miss is sent in a Rice
// code. The prediction is in integers and loses nothing: a poor one costs bits, and cannot move a peak.
#include "correlation/slice_codec.h"

#include "base/statistics.h"

namespace canopy::device {
namespace {

// A step, in deviations of a cell's noise beside the peak. Rounding adds a twelfth of its square to the
// variance. GPS's noise is much the same from tap to tap and its rounding is not, so rounding costs it less.
constexpr double kIntegratedStepSigmas = 0.6;
constexpr double kGpsStepSigmas = 0.7;
// Beside pilots, plain GPS blocks hold a fifth of the information or less.
constexpr double kGpsStepSigmasBesidePilots = 1.0;
// A strong peak is this many steps high. Echoes then move it far more than rounding does.
constexpr double kStrongSteps = 16;
// A slice whose peak would be higher than the first, or needlessly lower than the second, states its own
// step.
constexpr double kMostSteps = 40;
constexpr double kLeastStrongSteps = 7;
constexpr int kMostOwnStep = 40;  // in half octaves, either way
constexpr int kMostLevelCode = 40;
// A pilot's turn is noisier than its taps, so it has wider steps.
constexpr double kPilotTurnSteps = 2;
constexpr double kPilotTurnStepSigmas = 0.7;
// A miss of more steps than this is sent in a Golomb code, whose length grows only with its logarithm.
constexpr int kEscape = 12;
// These limits keep what a forger can state within the arithmetic of the sums.
constexpr int kMostCell = 48;
constexpr double kLeastLevel = 0.01;
constexpr double kMostLevel = 4e4;
constexpr double kFloorSigmas = 4;  // how far a cell can lie below the noise floor

// A positive number in a few bits, with a constant ratio between neighbouring codes.
struct LogScale {
  double least;
  double codes_per_octave;
  unsigned bits;

  int nearest(double value) const {
    return std::min(saturate<std::int16_t>(std::log2(std::max(value, least) / least) * codes_per_octave) + 0,
                    (1 << bits) - 1);
  }
  double value(int code) const { return least * std::exp2(code / codes_per_octave); }
};

constexpr LogScale kLevelScale{kLeastLevel, 6, 7};
// An integrated slice's looks, over the grid's, and its gain.
constexpr LogScale kLooksScale{0.5, 4, 5};
constexpr LogScale kGainScale{1, 5, 5};
// The same in formats 4 and 5.
constexpr LogScale kShortLooksScale{1, 4, 4};
constexpr LogScale kShortGainScale{1, 3.4, 4};
// A slice whose noise is further than this ratio from its family's states its own.
constexpr double kMostNoiseRatio = 1.4;

// A cell is predicted from two earlier ones, with weights in sixteenths. They were fitted to simulated grids
// from 7 to 42 dB-Hz, and hardly change over that range.
struct Prediction {
  int cell;
  std::array<int, 2> from;
  std::array<int, 2> weights;
  unsigned order;  // of the Rice code
};
// After the taps come the two parts of the turn, and last the level, which is known beforehand.
constexpr int kReal = hal::kTaps;
constexpr int kImaginary = hal::kTaps + 1;
constexpr int kLevel = hal::kTaps + 2;
using Cells = std::array<int, kLevel + 1>;

static_assert(hal::kTaps == 9 && hal::kPromptTap == 4 && hal::kFirstPilotTap == 2);
constexpr std::array<Prediction, 11> kGpsPredictions = {{{4, {kLevel, kLevel}, {16, 0}, 2},
                                                         {3, {4, 4}, {12, 0}, 0},
                                                         {5, {4, 3}, {17, -7}, 0},
                                                         {2, {3, 4}, {15, -6}, 0},
                                                         {6, {5, 4}, {15, -6}, 0},
                                                         {1, {2, 3}, {12, -4}, 0},
                                                         {7, {6, 5}, {12, -4}, 0},
                                                         {0, {1, 2}, {11, -3}, 0},
                                                         {8, {7, 6}, {11, -3}, 0},
                                                         {kReal, {4, 4}, {8, 0}, 0},
                                                         {kImaginary, {4, 4}, {0, 0}, 0}}};
constexpr std::array<Prediction, 6> kPilotPredictions = {{{4, {kLevel, kLevel}, {16, 0}, 2},
                                                          {3, {4, 4}, {4, 0}, 1},
                                                          {5, {4, 3}, {6, -6}, 1},
                                                          {2, {5, 5}, {4, 0}, 1},
                                                          {6, {3, 3}, {4, 0}, 1},
                                                          {kImaginary, {4, 4}, {0, 0}, 0}}};

// A slice's level is sent as a number of these steps from the median.
constexpr double kGpsLevelOctaves = 0.5;
constexpr double kPilotLevelOctaves = 2.0 / 3;

auto level_ratios(double octaves) {
  std::array<double, 2 * kMostLevelCode + 1> ratios{};
  for (int code = -kMostLevelCode; code <= kMostLevelCode; ++code)
    ratios[code + kMostLevelCode] = std::exp2(code * octaves);
  return ratios;
}

// As in Slice.
struct Noise {
  double looks = 0;
  double gain = 1;

  bool is_near(const Noise& other) const {
    const auto near = [](double a, double b) { return a < kMostNoiseRatio * b && b < kMostNoiseRatio * a; };
    return near(looks, other.looks) && near(gain / looks, other.gain / other.looks);
  }
};

// What the slices of GPS, or those of the pilots, have in common.
struct Family {
  bool is_pilot = false;
  double grid_looks = 0;
  double step_sigmas = 0;
  unsigned coarseness = 0;
  Noise noise{grid_looks};
  double median_level = 0;

  std::span<const Prediction> predictions() const {
    return is_pilot ? std::span<const Prediction>(kPilotPredictions) : kGpsPredictions;
  }
  void integrate(const Noise& common) {
    noise = common;
    step_sigmas = kIntegratedStepSigmas;
  }
  double level_octaves() const { return is_pilot ? kPilotLevelOctaves : kGpsLevelOctaves; }
  double level(int code) const {
    static const auto of_gps = level_ratios(kGpsLevelOctaves);
    static const auto of_pilots = level_ratios(kPilotLevelOctaves);
    return std::clamp(median_level * (is_pilot ? of_pilots : of_gps)[code + kMostLevelCode], kLeastLevel,
                      kMostLevel);
  }
  // `own` is the slice's own correction, in half octaves.
  double step(const Noise& its, double level, int own) const {
    const double usual = std::sqrt(square(step_sigmas) * (1 + its.gain * level / 2) / its.looks +
                                   square(level / kStrongSteps));
    const int half_octaves = own + static_cast<int>(coarseness);
    return half_octaves == 0 ? usual
                             : std::min(usual * std::exp2(half_octaves / 2.0), kMostLevel / kStrongSteps);
  }
  // Of each part of the turn, before rounding.
  double turn_variance(double level) const {
    return is_pilot ? 0.5 * (1 + 2 * level) / (grid_looks * square(kPilotTurnGain))
                    : 0.5 * (1 + level) / grid_looks;
  }
  // GPS's turn is always that of plain blocks.
  double turn_step(double level, int own, double of_taps) const {
    if (!is_pilot) return std::max(step({grid_looks}, level, std::min(own, 0)), of_taps);
    return std::max(kPilotTurnSteps * of_taps / kPilotTurnGain,
                    std::min(kPilotTurnStepSigmas * std::sqrt(turn_variance(level)), of_taps));
  }
};

bool is_pilot(const Slice& slice) { return gnss::signal_of(slice.id).has_pilot(); }

int predict(const Prediction& prediction, const Cells& cells) {
  return (prediction.weights[0] * cells[prediction.from[0]] +
          prediction.weights[1] * cells[prediction.from[1]] + 8) >>
         4;
}

int to_steps(double value, double step) {
  const double steps = std::clamp<double>(value / step, -kMostCell, kMostCell);
  return std::isnan(steps) ? 0 : static_cast<int>(std::lrint(steps));
}

void put_small(BitWriter& out, int value, unsigned order) {
  const int limit = kEscape << order;
  const int capped = std::clamp(value, -limit, limit);
  out.put_rice(capped, order);
  if (std::abs(capped) == limit) out.put_golomb(std::abs(value) - limit, order + 2);
}

[[gnu::always_inline]] inline int get_small(BitReader& in, unsigned order) {
  const int capped = in.get_rice(order);
  if (std::abs(capped) != kEscape << order) return capped;
  const auto more = static_cast<int>(std::min<std::uint64_t>(in.get_golomb(order + 2), 4UL * kMostCell));
  return capped < 0 ? capped - more : capped + more;
}

// The level comes from earlier epochs, so a signal that has just risen or fallen may need another step.
int own_step(const Family& family, const Slice& slice, const Noise& noise, double level) {
  const double peak = family.is_pilot
                          ? slice.taps.segment<hal::kPilotTaps>(hal::kFirstPilotTap).cwiseAbs().maxCoeff()
                          : slice.taps.cwiseAbs().maxCoeff();
  const double usual = family.step(noise, level, -static_cast<int>(family.coarseness));
  const double fitting = family.step(noise, peak, -static_cast<int>(family.coarseness));
  const bool is_too_coarse = peak < kLeastStrongSteps * usual && fitting < usual / 2;
  if (peak <= kMostSteps * usual && !is_too_coarse) return 0;
  return std::clamp<int>(saturate<std::int16_t>(2 * std::log2(fitting / usual)), -kMostOwnStep, kMostOwnStep);
}

// Returns the noise as its reader will have it.
Noise put_noise(BitWriter& out, const Noise& noise, double grid_looks) {
  const int looks_code = kLooksScale.nearest(noise.looks / grid_looks);
  const double looks = grid_looks * kLooksScale.value(looks_code);
  // A strong peak's noise goes with the ratio of the two, so that is rounded only once.
  const int gain_code = kGainScale.nearest(noise.gain * looks / noise.looks);
  out.put(looks_code, kLooksScale.bits);
  out.put(gain_code, kGainScale.bits);
  return {looks, kGainScale.value(gain_code)};
}

Noise get_noise(BitReader& in, double grid_looks, const LogScale& of_looks = kLooksScale,
                const LogScale& of_gain = kGainScale) {
  const double looks = grid_looks * of_looks.value(static_cast<int>(in.get(of_looks.bits)));
  return {looks, of_gain.value(static_cast<int>(in.get(of_gain.bits)))};
}

Noise noise_of(const Slice& slice, double grid_looks) {
  return slice.gain > 1 ? Noise{slice.looks, slice.gain} : Noise{grid_looks};
}

// The mean variances of the slices whose noise is near the median's.
Noise common_noise(std::span<const Slice> slices, double grid_looks) {
  std::vector<Noise> all;
  all.reserve(slices.size());
  for (const Slice& slice : slices) all.push_back(noise_of(slice, grid_looks));
  const auto middle = all.begin() + std::ssize(all) / 2;
  std::ranges::nth_element(all, middle, {}, &Noise::looks);
  double count = 0;
  double variance = 0;
  double beside = 0;
  for (const Noise& noise : all) {
    if (!noise.is_near(*middle)) continue;
    ++count;
    variance += 1 / noise.looks;
    beside += noise.gain / noise.looks;
  }
  return {count / variance, beside / variance};
}

// What a slice states beside its cells.
struct Heading {
  int level_code;
  int own_step;
  bool has_own_noise;
};

void write_family(BitWriter& out, Family family, std::span<const Slice> slices) {
  const bool is_integrated = std::ranges::any_of(slices, [](const Slice& slice) { return slice.gain > 1; });
  out.put_flag(is_integrated);
  if (is_integrated)
    family.integrate(put_noise(out, common_noise(slices, family.grid_looks), family.grid_looks));
  std::vector<double> levels;
  levels.reserve(slices.size());
  for (const Slice& slice : slices) levels.push_back(slice.level);
  const int median_code = kLevelScale.nearest(median(levels));
  family.median_level = kLevelScale.value(median_code);
  std::vector<Heading> headings;
  headings.reserve(slices.size());
  for (const Slice& slice : slices) {
    const double octaves = std::log2(std::max<double>(slice.level, kLevelScale.least) / family.median_level);
    const int level_code = std::clamp<int>(saturate<std::int8_t>(octaves / family.level_octaves()),
                                           -kMostLevelCode, kMostLevelCode);
    const Noise noise = noise_of(slice, family.grid_looks);
    const bool is_usual = noise.is_near(family.noise);
    headings.push_back({level_code,
                        own_step(family, slice, is_usual ? family.noise : noise, family.level(level_code)),
                        !is_usual});
  }
  const bool has_own_steps = std::ranges::any_of(headings, &Heading::own_step);
  const bool has_own_noises = std::ranges::any_of(headings, &Heading::has_own_noise);
  if (is_integrated) out.put_flag(has_own_noises);
  out.put(median_code, kLevelScale.bits);
  out.put_flag(has_own_steps);
  for (std::size_t s = 0; s < slices.size(); ++s) {
    const auto [level_code, own, has_own_noise] = headings[s];
    put_small(out, level_code, 0);
    if (has_own_steps) out.put_signed(own, 0);
    if (has_own_noises) out.put_flag(has_own_noise);
    const Noise noise = has_own_noise
                            ? put_noise(out, noise_of(slices[s], family.grid_looks), family.grid_looks)
                            : family.noise;
    const double level = family.level(level_code);
    const double step = family.step(noise, level, own);
    const double turn_step = family.turn_step(level, own, step);
    Cells cells{};
    for (int tap = 0; tap < hal::kTaps; ++tap) cells[tap] = to_steps(slices[s].taps[tap], step);
    cells[kReal] = to_steps(slices[s].turn.real(), turn_step);
    cells[kImaginary] = to_steps(slices[s].turn.imag(), turn_step);
    cells[kLevel] = std::min(to_steps(level, step), static_cast<int>(kStrongSteps));
    for (const Prediction& prediction : family.predictions())
      put_small(out, cells[prediction.cell] - predict(prediction, cells), prediction.order);
  }
}

// The loop is unrolled for each table, and the reader is copied, so that the cells and its place stay in
// registers.
template <const auto& Predictions>
void read_cells(BitReader& reader, Cells& cells) {
  BitReader in = reader;
#pragma GCC unroll 11
  for (const Prediction& prediction : Predictions) {
    const int cell = predict(prediction, cells) + get_small(in, prediction.order);
    cells[prediction.cell] = std::clamp(cell, -kMostCell, kMostCell);
  }
  reader = in;
}

void read_family(BitReader& in, Family family, std::span<Slice> slices, bool short_sums) {
  bool has_own_noises = false;
  if (short_sums) {
    if (family.is_pilot) family.noise = get_noise(in, family.grid_looks, kShortLooksScale, kShortGainScale);
  } else if (in.get_flag()) {
    family.integrate(get_noise(in, family.grid_looks));
    has_own_noises = in.get_flag();
  }
  family.median_level = kLevelScale.value(static_cast<int>(in.get(kLevelScale.bits)));
  const bool has_own_steps = in.get_flag();
  for (Slice& slice : slices) {
    const double level = family.level(std::clamp(get_small(in, 0), -kMostLevelCode, kMostLevelCode));
    const auto own =
        has_own_steps ? std::clamp<std::int64_t>(in.get_signed(0), -kMostOwnStep, kMostOwnStep) : 0;
    const Noise noise = has_own_noises && in.get_flag() ? get_noise(in, family.grid_looks) : family.noise;
    const double floor = -kFloorSigmas / std::sqrt(noise.looks);
    const double step = family.step(noise, level, static_cast<int>(own));
    Cells cells{};
    cells[kLevel] = std::min(to_steps(level, step), static_cast<int>(kStrongSteps));
    family.is_pilot ? read_cells<kPilotPredictions>(in, cells) : read_cells<kGpsPredictions>(in, cells);
    const double turn_step = family.turn_step(level, static_cast<int>(own), step);
    for (int tap = 0; tap < hal::kTaps; ++tap)
      slice.taps[tap] = static_cast<float>(std::max(cells[tap] * step, floor));
    slice.turn = {
        family.is_pilot ? slice.taps[hal::kPromptTap] / 2 : static_cast<float>(cells[kReal] * turn_step),
        static_cast<float>(cells[kImaginary] * turn_step)};
    slice.level = static_cast<float>(level);
    slice.step = static_cast<float>(step);
    slice.looks = static_cast<float>(noise.looks);
    slice.gain = static_cast<float>(noise.gain);
    slice.turn_variance = static_cast<float>(family.turn_variance(level) + square(turn_step) / 12);
  }
}

Family gps_family(double looks, bool has_pilots, unsigned coarseness) {
  return {false, looks, has_pilots ? kGpsStepSigmasBesidePilots : kGpsStepSigmas, coarseness};
}

Family pilot_family(double looks, unsigned coarseness) {
  return {true, looks, kIntegratedStepSigmas, coarseness};
}

}  // namespace

void write_slices(BitWriter& out, const Grid& grid, double looks, unsigned coarseness) {
  const auto first_pilot = std::ranges::find_if(grid.slices, is_pilot);
  const std::span<const Slice> gps(grid.slices.begin(), first_pilot);
  const std::span<const Slice> pilots(first_pilot, grid.slices.end());
  out.put_golomb(coarseness, 0);
  if (!gps.empty()) write_family(out, gps_family(looks, !pilots.empty(), coarseness), gps);
  if (pilots.empty()) return;
  out.put(static_cast<unsigned>(grid.band), 1);
  write_family(out, pilot_family(looks, coarseness), pilots);
}

void read_slices(BitReader& in, Grid& grid, bool short_sums) {
  const auto first_pilot = std::ranges::find_if(grid.slices, is_pilot);
  const std::span<Slice> gps(grid.slices.begin(), first_pilot);
  const std::span<Slice> pilots(first_pilot, grid.slices.end());
  const auto coarseness = static_cast<unsigned>(std::min<std::uint64_t>(in.get_golomb(0), kMostCoarseness));
  if (!gps.empty()) read_family(in, gps_family(grid.looks, !pilots.empty(), coarseness), gps, short_sums);
  if (pilots.empty()) return;
  grid.band = static_cast<hal::Band>(in.get(1));
  read_family(in, pilot_family(grid.looks, coarseness), pilots, short_sums);
}

}  // namespace canopy::device
