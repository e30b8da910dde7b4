#include "snapshot/if_check.h"

#include <Eigen/Core>
#include <cstring>
#include <map>
#include <utility>

#include "dsp/frame_ring.h"
#include "dsp/kernels/float_kernels.h"
#include "snapshot/twins.h"

namespace canopy::snapshot {
namespace {

// A test costs about as much as one epoch, so it runs only while the replicas meet some signal, and ever more
// seldom.
constexpr int kLookBlocks = 100;
constexpr double kLookSigmas = 2;
constexpr int kTestBlocks = 600;
constexpr int kWaitFactor = 3;
constexpr int kLongestWaitLooks = 20'000;
// Lost samples can fail one test, but a wrong IF lasts. So one of the next must fail too, and they come at
// once. A weak signal fails only some.
constexpr int kRetests = 8;
// They also look this many chips beside the taps. The skirt of a strong peak there ripples, and looks like
// twins.
constexpr std::array kBesideChips{-4, -2, 2, 4};
constexpr float kLeastOverSkirt = 4;
constexpr std::string_view kShiftHint =
    "the satellites are far stronger 1.023 MHz from where the format puts L1: check --if";

// The shift raises a misplaced signal 10 times, or about 3 times if a filter has cut half of it away.
constexpr float kLeastGain = 2;
constexpr float kLeastSigmas = 6;
constexpr float kMostNullShare = 0.25F;
constexpr int kTapsInChip = 4;
constexpr float kLeastFill = 0.9F;
constexpr int kLeastBlocks = 10;
constexpr int kLeastSatellites = 4;

using Powers = Eigen::Array<float, hal::kTaps, 1>;

// The noise of a full block gives 1.
Powers powers_of(const hal::BlockGrid& grid) {
  using Cells = Eigen::Array<std::complex<float>, hal::kTaps, hal::kQuarters>;
  return Eigen::Map<const Cells>(grid.cells[0].data()).rowwise().sum().abs2() / hal::kQuarters;
}

// A jammer raises all taps alike.
float peak_of(const Powers& powers) { return powers.maxCoeff() - powers.minCoeff(); }

// A frame holds whole turns of the shift, so every frame is turned alike.
class ShiftedSamples final : public hal::SampleSource {
 public:
  ShiftedSamples(hal::SampleSource& source, int chip_rates)
      : source_(source),
        turns_((source.samples_per_frame() + dsp::kFrame - 1) / dsp::kFrame),
        ring_(hal::kViewedFrames, turns_.size() * dsp::kFrame) {
    const double step_cycles =
        static_cast<double>(chip_rates) * gnss::kChipsPerMs / source.samples_per_frame();
    for (std::size_t k = 0; k < turns_.size(); ++k)
      dsp::fill_phasors(step_cycles * static_cast<double>(k * dsp::kFrame), step_cycles, turns_[k]);
  }

  int samples_per_frame() const override { return source_.samples_per_frame(); }
  std::int64_t end_frame() override { return source_.end_frame(); }
  std::span<const hal::Sample> frame(std::int64_t index) override {
    const std::span<const hal::Sample> in = source_.frame(index);
    if (in.empty()) return {};
    if (const auto held = ring_.find(index); !held.empty()) return held.first(in.size());
    const std::span<hal::Sample> out = ring_.claim(index);
    std::memcpy(out.data(), in.data(), in.size_bytes());
    std::ranges::fill(out.subspan(in.size()), hal::Sample{});
    for (std::size_t k = 0; k < turns_.size(); ++k) {
      const auto piece = out.subspan(k * dsp::kFrame).first<dsp::kFrame>();
      dsp::to_floats(piece, work_);
      dsp::multiply(work_, turns_[k]);
      dsp::to_samples(work_, 1, piece);
    }
    return out.first(in.size());
  }

 private:
  dsp::FloatFrame work_;
  hal::SampleSource& source_;
  std::vector<dsp::FloatFrame> turns_;  // for each piece of a frame
  dsp::FrameRing ring_;
};

// One satellite's powers over the blocks of a test.
struct Sums {
  Powers plain = Powers::Zero();
  std::array<Powers, 2> shifted{Powers::Zero(), Powers::Zero()};
  Eigen::Array<float, hal::kTaps, kBesideChips.size()> beside = decltype(beside)::Zero();
  int blocks = 0;

  bool is_a_skirt() const {
    return beside.maxCoeff() - plain.minCoeff() >
           std::max(kLeastOverSkirt * peak_of(plain), least_peak(plain));
  }

  float least_peak(const Powers& powers) const {
    const auto count = static_cast<float>(blocks);
    return kLeastSigmas * std::max(powers.minCoeff(), count) / std::sqrt(count);
  }

  // A sound signal that lies beyond the taps can reach further into them when it is shifted.
  bool gains_by_shift() const {
    return std::ranges::any_of(shifted, [&](const Powers& powers) {
      Eigen::Index tap = 0;
      powers.maxCoeff(&tap);
      return tap > 0 && tap < hal::kTaps - 1 &&
             peak_of(powers) > std::max(kLeastGain * peak_of(plain), least_peak(powers));
    });
  }

  // An IF that is further off leaves only a sidelobe in the band, which no shift makes stronger. Its twins
  // have a null between them, where an echo or a jump by a chip would leave most of the power.
  bool has_twins() const {
    const Powers powers = plain - plain.minCoeff();
    for (int tap = 0; tap + kTapsInChip < hal::kTaps; ++tap) {
      const float lower = std::min(powers[tap], powers[tap + kTapsInChip]);
      if (lower > std::max(powers.maxCoeff() / 2, least_peak(plain)) &&
          powers[tap + kTapsInChip / 2] < kMostNullShare * lower)
        return true;
    }
    return false;
  }
};

}  // namespace

class IfCheckingCorrelator::Test {
 public:
  Test(hal::SampleSource& source, bool looks_beside) : shifts_{Shift{source, 1}, Shift{source, -1}} {
    if (looks_beside) beside_.emplace(source);
  }

  // The block waits for finish_blocks(), so that all share one pass through the samples.
  void add(const hal::Replica& replica, const hal::BlockGrid& plain) {
    Sums& sums = satellites_[replica.prn];
    sums.plain += powers_of(plain);
    waiting_.push_back(replica);
    ++sums.blocks;
    ++blocks_;
  }
  void finish_blocks() {
    std::vector<hal::BlockGrid> grids(waiting_.size());
    for (std::size_t s = 0; s < shifts_.size(); ++s) {
      shifts_[s].correlator.end_sample();
      shifts_[s].correlator.correlate(waiting_, grids);
      for (std::size_t k = 0; k < grids.size(); ++k)
        satellites_[waiting_[k].prn].shifted[s] += powers_of(grids[k]);
    }
    for (std::size_t b = 0; beside_ && b < kBesideChips.size(); ++b) {
      std::vector<hal::Replica> moved = waiting_;
      for (hal::Replica& replica : moved) replica.code_phase_chips += kBesideChips[b];
      beside_->end_sample();
      beside_->correlate(moved, grids);
      for (std::size_t k = 0; k < grids.size(); ++k)
        satellites_[moved[k].prn].beside.col(static_cast<Eigen::Index>(b)) += powers_of(grids[k]);
    }
    waiting_.clear();
  }
  bool is_done() const { return blocks_ >= kTestBlocks; }
  bool shows(bool (Sums::*sign)() const) const {
    return std::ranges::count_if(satellites_, [&](const auto& entry) {
             return entry.second.blocks >= kLeastBlocks && (entry.second.*sign)() &&
                    !entry.second.is_a_skirt();
           }) >= kLeastSatellites;
  }

 private:
  struct Shift {
    Shift(hal::SampleSource& source, int chip_rates) : samples(source, chip_rates) {}

    ShiftedSamples samples;
    dsp::SampleCorrelator correlator{samples};
  };

  std::array<Shift, 2> shifts_;
  std::optional<dsp::SampleCorrelator> beside_;
  std::vector<hal::Replica> waiting_;
  std::map<int, Sums> satellites_;
  int blocks_ = 0;
};

IfCheckingCorrelator::IfCheckingCorrelator(hal::SampleSource& source, const gnss::CodeBook& codes)
    : SampleCorrelator(source, codes), source_(source) {}

IfCheckingCorrelator::~IfCheckingCorrelator() = default;

void IfCheckingCorrelator::correlate(std::span<const hal::Replica> replicas,
                                     std::span<hal::BlockGrid> grids) {
  SampleCorrelator::correlate(replicas, grids);
  for (std::size_t k = 0; k < replicas.size(); ++k) {
    if (replicas[k].system != gnss::System::kGps || std::ranges::min(grids[k].fill) < kLeastFill) continue;
    if (!test_) {
      watch(grids[k]);
    } else if (!test_->is_done()) {
      test_->add(replicas[k], grids[k]);
    }
  }
  if (!test_) return;
  test_->finish_blocks();
  const bool gains = test_->shows(&Sums::gains_by_shift);
  const bool fails = gains || test_->shows(&Sums::has_twins);
  if (fails && retests_ > 0) throw InputError(std::string(gains ? kShiftHint : kTwinsHint));
  if (!fails && !test_->is_done()) return;
  retests_ = fails ? kRetests : std::max(retests_ - 1, 0);
  test_ = retests_ > 0 ? std::make_unique<Test>(source_, true) : nullptr;
}

void IfCheckingCorrelator::watch(const hal::BlockGrid& grid) {
  prompt_power_ += powers_of(grid)[hal::kPromptTap] - 1;
  if (++blocks_ < kLookBlocks) return;
  const bool has_signal =
      std::exchange(prompt_power_, 0) > kLookSigmas * std::sqrt(std::exchange(blocks_, 0));
  if (!has_signal || looks_to_wait_-- > 0) return;
  test_ = std::make_unique<Test>(source_, false);
  looks_to_wait_ = next_wait_;
  next_wait_ = std::min(next_wait_ * kWaitFactor, kLongestWaitLooks);
}

}  // namespace canopy::snapshot
