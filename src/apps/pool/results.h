// One receiver's outputs and truth lines, as a run's folder holds them.
#pragma once

#include "pool/trial.h"
#include "simulation/keeper.h"

namespace canopy::pool {

struct EpochSpan {
  Epoch first = 0;
  Epoch end = 0;
};

class Results {
 public:
  Results(const Trial& trial, const Receiver& receiver, run::Records& records)
      : venue_(trial.name), receiver_(receiver), records_(records) {}

  // Like a client, it writes `missed` for every epoch from `first` on that the device has passed over.
  void add(const hal::Output& output, double latency_ms, Epoch first);
  // `second` counts from the recording's start.
  void count_link_bytes(std::int64_t second, std::size_t bytes) { link_bytes_[second] += bytes; }
  // The commonest reason, if no epoch had a fix.
  std::optional<hal::Reason> why_no_fix() const;
  // The truth lines wait for this, since only now is it known which epochs the recording spans.
  void finish(EpochSpan epochs, int receivers);

 private:
  void miss_until(Epoch first, Epoch end, hal::Reason reason);
  records::Place place_at(Epoch epoch) const;

  std::string venue_;
  const Receiver& receiver_;
  run::Records& records_;
  std::optional<Epoch> next_;
  std::map<Epoch, gnss::Geodetic> fixes_;
  std::map<hal::Reason, int> reasons_;
  std::map<std::int64_t, std::size_t> link_bytes_;
};

}  // namespace canopy::pool
