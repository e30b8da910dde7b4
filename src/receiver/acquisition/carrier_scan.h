// Measures the signal's power at every offset of the carrier, where its code phase is already known.
#pragma once

#include <optional>

#include "acquisition/replica_queue.h"
#include "correlation/sky.h"

namespace canopy::device {

// The offsets from `least_hz` to `most_hz`, as Reference::carrier_offset_hz counts them.
struct OffsetRange {
  double least_hz = 0;
  double most_hz = 0;

  bool operator==(const OffsetRange&) const = default;
};

// Each satellite of the sky's first system, which is GPS if it has any, is correlated at coarse frequencies.
// The products of a block's quarters then give its power at any frequency between them, and add up over
// blocks and epochs.
class CarrierSpectrum {
 public:
  CarrierSpectrum(const Sky& sky, const OffsetRange& range);

  std::size_t satellites() const { return channels_.size(); }
  std::size_t frequencies() const;
  double frequency_hz(std::size_t index) const;

  void add(std::size_t satellite, std::size_t frequency, const hal::BlockGrid& block);
  // Takes in the satellites that both have. A spectrum of another range adds nothing.
  void add(const CarrierSpectrum& earlier);
  // The offset at which the satellites' power is highest, if noise does not explain it.
  std::optional<double> peak_hz() const;

 private:
  // Element k sums the products of quarters that are k apart. The noise's mean is taken off the first.
  using Products = Eigen::Array<std::complex<float>, hal::kQuarters, 1>;
  struct Channel {
    gnss::SatelliteId id;
    std::vector<Products> products;  // for each coarse frequency
    double looks = 0;
  };

  OffsetRange range_;
  std::vector<Channel> channels_;
};

// One epoch's spectrum.
class CarrierScan {
 public:
  // Takes the signal from `from_s` to `to_s` of the reference's window.
  CarrierScan(const Reference& reference, const Sky& sky, const OffsetRange& range, double from_s,
              double to_s);

  // Correlates the blocks whose samples have arrived.
  void advance(hal::Correlator& correlator);
  const CarrierSpectrum& spectrum() const { return spectrum_; }

 private:
  CarrierSpectrum spectrum_;
  std::vector<ReplicaQueue> lanes_;  // for each satellite, each block at each coarse frequency
};

}  // namespace canopy::device
