#include "dsp/kernels/lane_kernels.h"
#include "kernel_case.h"

namespace canopy::synthetic {
namespace {

using dsp::kLaneChips;
using dsp::kLanes;
using dsp::kRunChips;
using dsp::LaneRows;
using dsp::Lattice;

std::complex<double> at(const dsp::LaneRow& row, int lane) {
  return std::complex<double>(row[0][lane], row[1][lane]);
}

std::complex<double> half_total(const LaneRows& rows, int run, int start, int lane) {
  const auto part = [&](int k) {
    return static_cast<std::uint8_t>(rows.half_totals[run][start][k][lane]) - 128.0;
  };
  return {part(0), part(1)};
}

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
    const std::vector<double> taps = is_gps_
                                         ? std::vector{9 / 64.0, 14 / 64.0, 18 / 64.0, 14 / 64.0, 9 / 64.0}
                                         : std::vector{0.5, 0.0, -0.5};
    return values(lattice().rows() * kLanes, [&](int n) {
      const int lane = n % kLanes;
      const int first = 64 * lane + lane / 16 - 4 + n / kLanes * (is_gps_ ? 2 : 1);
      std::complex<double> sum;
      for (int k = 0; k < std::ssize(taps); ++k) {
        for (int j = 0; j < 3; ++j)
          sum += taps[k] * dsp::kSlideWeights[lane / 2 % 8][j] / 16 * synthetic::at(frame_, first + k + j);
      }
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
  std::uint32_t negated_ = static_cast<std::uint32_t>(random_());
};

// The totals and the lags, against the rows that came with them.
class RowTotals final : public FilterLanes {
 public:
  explicit RowTotals(bool is_gps) : FilterLanes(is_gps) { run(); }
  Values result() const override {
    return each([&](int run, int start, int lane) { return half_total(rows(), run, start, lane); });
  }
  Values plain() const override {
    return each([&](int run, int start, int lane) {
      std::complex<double> sum;
      for (int chip = run * kRunChips; chip < (run + 1) * kRunChips; ++chip)
        sum += at(rows().values[start + chip * lattice().phases], lane);
      return sum / 2.0;
    });
  }

 private:
  template <typename Total>
  Values each(const Total& total) const {
    return values(dsp::kRuns * lattice().starts() * kLanes, [&](int n) {
      return total(n % dsp::kRuns, n / dsp::kRuns / kLanes, n / dsp::kRuns % kLanes);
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
  void run() override { dsp::transpose_chips(chips_, 0x9E3779B9, rows_); }
  Values result() const override {
    return values(kCount, [&](int n) {
      return at(rows_.values[n / kLanes], n % kLanes) * (rows_.half_turns[n % kLanes] != 0 ? -1.0 : 1.0);
    });
  }
  Values plain() const override {
    return values(kCount, [&](int n) {
      const dsp::ChipFrame::Phase& phase = chips_.phases[n / kLanes % dsp::kChipPhases];
      const int chip =
          dsp::ChipFrame::kMargin + kLaneChips * (n % kLanes) + n / kLanes / dsp::kChipPhases - 1;
      return std::complex<double>(phase.re[chip], phase.im[chip]);
    });
  }

 private:
  static constexpr int kCount = dsp::kPilotLattice.rows() * kLanes;
  dsp::ChipFrame chips_;
  LaneRows rows_;
};

class Despread : public FilterLanes {
 public:
  Despread(bool is_gps, int from, int to, std::uint8_t turn) : FilterLanes(is_gps) {
    FilterLanes::run();
    for (std::uint8_t& chips : code_) chips = static_cast<std::uint8_t>(random_());
    for (std::int8_t& phase : replica_.carrier)
      phase = static_cast<std::int8_t>(random_() % dsp::kLanePhases);
    replica_.code = {&code_[1], &code_[1 + kLanes]};
    replica_.first_row = lattice().phases - 1;
    replica_.phases = {253, static_cast<std::uint8_t>(253 + turn)};
    replica_.from = from;
    replica_.to = to;
  }
  void run() override {
    dsp::despread_for(lattice(), replica_.phases[0] != replica_.phases[1])(rows(), replica_, sums_);
  }
  // Each cell is one tap, as it is.
  Values result() const override {
    std::array<dsp::CellWeights, 2> weights;
    for (int tap = 0; tap < lattice().taps; ++tap) weights[0].of[tap][tap] = 1;
    return first_cells(lattice().taps, {.weights = weights.data(), .fill = 1, .noise = 1});
  }
  Values plain() const override {
    return values(lattice().taps, [&](int tap) {
      const int start = replica_.first_row + tap;
      std::complex<double> sum;
      for (int n = replica_.from * dsp::kRuns; n < replica_.to * dsp::kRuns; ++n) {
        const int lane = n / dsp::kRuns;
        const int run = n % dsp::kRuns;
        std::complex<double> half = half_total(rows(), run, start, lane);
        for (int chip = 0; chip < kRunChips; ++chip) {
          if ((replica_.code[run][lane] >> chip & 1) != 0)
            half -= at(rows().values[start + (run * kRunChips + chip) * lattice().phases], lane);
        }
        const double rad =
            2 * kPi *
            (static_cast<double>(replica_.phases[run]) / dsp::kFramePhases +
             static_cast<double>(replica_.carrier[lane] + rows().half_turns[lane]) / dsp::kLanePhases);
        sum += half * std::complex(std::round(dsp::kLaneCarrierScale * std::cos(rad)),
                                   -std::round(dsp::kLaneCarrierScale * std::sin(rad)));
      }
      return sum;
    });
  }

 protected:
  Values first_cells(int count, const dsp::LaneQuarter& quarter) const {
    dsp::LaneSums sums = sums_;
    std::array<std::complex<float>, hal::kTaps> cells;
    dsp::take_cells(lattice(), sums, quarter, cells);
    return {cells.begin(), cells.begin() + count};
  }

 private:
  dsp::LaneReplica replica_;
  dsp::LaneSums sums_;
  std::array<std::uint8_t, 1 + 2 * kLanes> code_{};
};

class TakeCells final : public Despread {
 public:
  explicit TakeCells(bool is_gps) : Despread(is_gps, 0, kLanes, 0) {
    for (dsp::CellWeights& weights : weights_) {
      for (auto& tap : weights.of)
        std::generate_n(tap.begin(), hal::kTaps, [&] { return static_cast<float>(normal()); });
    }
  }
  Values result() const override { return first_cells(hal::kTaps, quarter_); }
  Values plain() const override {
    const Values taps = Despread::plain();
    return values(hal::kTaps, [&](int cell) {
      std::complex<double> sum;
      for (int k = 0; k < lattice().taps; ++k) {
        const double weight =
            std::lerp(weights_[0].of[k][cell], weights_[1].of[k][cell], quarter_.towards_next);
        sum += weight * taps[k] * std::complex(1.0, -quarter_.row_rad * (k - (lattice().taps - 1) / 2.0));
      }
      return sum * std::sqrt(double{quarter_.fill} / quarter_.noise);
    });
  }

 private:
  std::array<dsp::CellWeights, 2> weights_;
  dsp::LaneQuarter quarter_{
      .weights = weights_.data(), .towards_next = 0.3F, .row_rad = 0.02F, .fill = 0.8F, .noise = 1e7};
};

}  // namespace

// The rows have an RMS of 10, their totals one of 15, and the filters round several times.
std::vector<Kernel> lane_kernels() {
  return {kernel<FilterLanes>("filter_lanes_pilots", 0.2, false),
          kernel<FilterLanes>("filter_lanes_gps", 0.3, true),
          kernel<RowTotals>("row_totals_pilots", 0.15, false),
          kernel<RowTotals>("row_totals_gps", 0.15, true),
          kernel<RowLags>("row_lags_pilots", 0.3, false),
          kernel<RowLags>("row_lags_gps", 0.3, true),
          kernel<TransposeChips>("transpose_chips", 0),
          kernel<Despread>("despread_pilot", 0, false, 0, kLanes, 0),
          kernel<Despread>("despread_fast_pilot", 0, false, 0, kLanes, 9),
          kernel<Despread>("despread_gps", 0, true, 0, kLanes, 0),
          kernel<Despread>("despread_gps_before_edge", 0, true, 0, 37, 0),
          kernel<Despread>("despread_fast_gps_after_edge", 0, true, 37, kLanes, 9),
          kernel<TakeCells>("despread_pilot_to_cells", 1e-5, false),
          kernel<TakeCells>("despread_gps_to_cells", 1e-5, true)};
}

}  // namespace canopy::synthetic
