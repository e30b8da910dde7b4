// The time error within a data bit, as the edges of the GPS bits show it.
#pragma once

#include <complex>
#include <cstdint>

namespace canopy::device {

class BitEdge {
 public:
  BitEdge() = default;
  // As in TimeVote, pooled.
  explicit BitEdge(std::complex<double> evidence) : evidence_(evidence) {}

  std::complex<double> evidence() const { return evidence_; }
  // Whether it is sharp enough to move the clock by.
  bool is_read() const;
  // The whole milliseconds that bring the clock onto the edge, unless noise explains its distance.
  std::int64_t move_ms() const;
  // The error nearest to `error_ms` that the edge allows.
  std::int64_t sharpened(int error_ms) const;
  // How far the time can be off, given that it is off by at most `limit_s`.
  double narrowed(double limit_s) const;
  // The clock has been advanced.
  void shift(std::int64_t ms);

 private:
  double error_ms() const;
  double sigma_ms() const;

  std::complex<double> evidence_;
};

}  // namespace canopy::device
