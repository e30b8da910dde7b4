#include "dsp/kernels/lane_kernels.h"
#include "kernel_case.h"

namespace canopy::synthetic {
namespace {

using dsp::kLaneChips;
using dsp::kLanes;
using dsp::LaneRows;
using dsp::Lattice;

std::complex<double> at(const dsp::LaneRow& row, int lane) { return std::complex<double>(row[0][lane], row[1][lane]); }

// Its rows come from white noise, with some lanes negated.
class FilterLanes : public KernelCase {
 public:
  explicit FilterLanes(bool is_gps) : is_gps_(is_gps) {}

  void run() override {
    dsp::filter_lanes(std::span(frame_).first<dsp::kWideFrame>(), negated_, &pilots_, &gps_);
  }
  Values result() const override {
    return values(lattice().rows() * kLanes, [&](int n) {
      return at(rows().values[n / kLanes], n % kLanes) * (rows().half_turns[n % kLanes] != 0 ? -1.0 : 1.0);
    });
  }
  Values plain() const override {
    const std::vector<double> taps = is_gps_ ? std::vector{5 / 64.0, 11 / 64.0, 0.25, 0.25, 11 / 64.0, 5 / 64.0}
                                             : std::vector{0.25, 0.25, -0.25, -0.25};
    return values(lattice().rows() * kLanes, [&](int n) {
      const int lane = n % kLanes;
      const int first = 64 * lane + lane / 16 - 4 + n / kLanes * (is_gps_ ? 2 : 1);
      const double slide = (lane / 2 % 8) * 0.125;
      std::complex<double> sum;
      for (int k = 0; k < std::ssize(taps); ++k)
        sum += taps[k] * ((1 - slide) * synthetic::at(frame_, first + k) + slide * synthetic::at(frame_, first + k + 1));
      return sum;
    });
  }

 protected:
  Lattice lattice() const { return is_gps_ ? dsp::kGpsLattice : dsp::kPilotLattice; }
  const LaneRows& rows() const { return is_gps_ ? gps_ : pilots_; }

 private:
  LaneRows pilots_;
  LaneRows gps_;
  bool is_gps_;
  std::vector<hal::Sample> frame_ = samples(dsp::kWideFrame);
  std::uint64_t negated_ = random_();
};

// The totals and the lags, against the rows that came with them.
class RowTotals final : public FilterLanes {
 public:
  explicit RowTotals(bool is_gps) : FilterLanes(is_gps) { run(); }
  Values result() const override {
    return values(lattice().starts() * kLanes, [&](int n) { return at(rows().half_totals[n / kLanes], n % kLanes); });
  }
  Values plain() const override {
    return values(lattice().starts() * kLanes, [&](int n) {
      std::complex<double> sum;
      for (int chip = 0; chip < kLaneChips; ++chip)
        sum += at(rows().values[n / kLanes + chip * lattice().phases], n % kLanes);
      return sum / 2.0;
    });
  }
};

class RowLags final : public FilterLanes {
 public:
  explicit RowLags(bool is_gps) : FilterLanes(is_gps) { run(); }
  Values result() const override { return {rows().lags.begin(), rows().lags.end()}; }
  Values plain() const override {
    const int count = kLaneChips * lattice().phases * kLanes;
    return values(LaneRows::kLags, [&](int lag) {
      double sum = 0;
      for (int n = 0; n < count; ++n) {
        sum += std::real(at(rows().values[n / kLanes], n % kLanes) *
                         std::conj(at(rows().values[n / kLanes + lag], n % kLanes)));
      }
      return sum / count;
    });
  }
};

class TransposeChips final : public KernelCase {
 public:
  TransposeChips() {
    for (dsp::ChipFrame::Phase& phase : chips_.phases) {
      for (int n = dsp::ChipFrame::kMargin; n < std::ssize(phase.re); ++n) {
        phase.re[n] = byte(8);
        phase.im[n] = byte(8);
      }
    }
  }
  void run() override { dsp::transpose_chips(chips_, rows_); }
  Values result() const override {
    return values(kCount, [&](int n) { return at(rows_.values[n / kLanes], n % kLanes); });
  }
  Values plain() const override {
    return values(kCount, [&](int n) {
      const dsp::ChipFrame::Phase& phase = chips_.phases[n / kLanes % dsp::kChipPhases];
      const int chip = dsp::ChipFrame::kMargin + kLaneChips * (n % kLanes) + n / kLanes / dsp::kChipPhases - 1;
      return std::complex<double>(phase.re[chip], phase.im[chip]);
    });
  }

 private:
  static constexpr int kCount = dsp::kPilotLattice.rows() * kLanes;
  dsp::ChipFrame chips_;
  LaneRows rows_;
};

class Despread final : public FilterLanes {
 public:
  Despread(bool is_gps, int from, int to) : FilterLanes(is_gps) {
    FilterLanes::run();
    for (std::uint8_t& chips : code_) chips = static_cast<std::uint8_t>(random_());
    for (std::int8_t& phase : replica_.carrier) phase = static_cast<std::int8_t>(random_() % dsp::kLanePhases);
    replica_.code = {&code_[1], &code_[1 + kLanes]};
    replica_.first_row = lattice().phases - 1;
    replica_.phase = 203;
    replica_.from = from;
    replica_.to = to;
  }
  void run() override { dsp::despread(lattice(), rows(), replica_, sums_); }
  Values result() const override {
    dsp::LaneSums sums = sums_;
    const dsp::LatticeTaps taps = dsp::take_taps(sums);
    return {taps.begin(), taps.begin() + lattice().taps};
  }
  Values plain() const override {
    return values(lattice().taps, [&](int tap) {
      const int start = replica_.first_row + tap;
      std::complex<double> sum;
      for (int lane = replica_.from; lane < replica_.to; ++lane) {
        std::complex<double> half = at(rows().half_totals[start], lane);
        for (int chip = 0; chip < kLaneChips; ++chip) {
          if ((replica_.code[chip / 8][lane] >> chip % 8 & 1) != 0)
            half -= at(rows().values[start + chip * lattice().phases], lane);
        }
        const double rad = 2 * kPi * (static_cast<double>(replica_.phase) / dsp::kFramePhases +
                                      static_cast<double>(replica_.carrier[lane] + rows().half_turns[lane]) / dsp::kLanePhases);
        sum += half * std::complex(std::round(dsp::kLaneCarrierScale * std::cos(rad)),
                                   -std::round(dsp::kLaneCarrierScale * std::sin(rad)));
      }
      return sum;
    });
  }

 private:
  dsp::LaneReplica replica_;
  dsp::LaneSums sums_;
  std::array<std::uint8_t, 1 + 2 * kLanes> code_{};
};

}  // namespace

// The rows have an RMS of 10, their totals one of 20, and the filters round several times.
std::vector<Kernel> lane_kernels() {
  return {kernel<FilterLanes>("filter_lanes_pilots", 0.2, false),
          kernel<FilterLanes>("filter_lanes_gps", 0.3, true),
          kernel<RowTotals>("row_totals_pilots", 0.1, false),
          kernel<RowTotals>("row_totals_gps", 0.1, true),
          kernel<RowLags>("row_lags_pilots", 0.3, false),
          kernel<RowLags>("row_lags_gps", 0.3, true),
          kernel<TransposeChips>("transpose_chips", 0),
          kernel<Despread>("despread_pilot", 0, false, 0, kLanes),
          kernel<Despread>("despread_gps", 0, true, 0, kLanes),
          kernel<Despread>("despread_gps_before_edge", 0, true, 0, 37),
          kernel<Despread>("despread_gps_after_edge", 0, true, 37, kLanes)};
}

}  // namespace canopy::synthetic
