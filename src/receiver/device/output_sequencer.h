// Hands on one output for each epoch, in order, and never a late one.
#pragma once

#include "device/device.h"
#include "device/epoch_guard.h"

namespace canopy::device {

class OutputSequencer {
 public:
  OutputSequencer(DeviceId self, const EpochGuard& guard, hal::OutputSink& sink)
      : self_(self), guard_(guard), sink_(sink) {}

  // Drops an epoch that has had its output, and reports skipped and late ones as missed. True if `output`
  // went out as it is.
  bool emit(hal::Output output, LocalNs now, LocalNs due);
  // The device cannot place an epoch's deadline, so the CPU is not to blame for the gap that follows.
  void withhold() { why_skipped_ = hal::Reason::kSilent; }

  bool has_sent() const { return last_.has_value(); }
  // After a fix, clients give the next epoch up a second after that fix's deadline.
  std::optional<LocalNs> awaited_by(Epoch epoch) const;
  void count_into(Health& health) const;

 private:
  void send(hal::Output output, LocalNs due);

  DeviceId self_;
  const EpochGuard& guard_;
  hal::OutputSink& sink_;
  std::optional<Epoch> last_;
  std::optional<LocalNs> fix_due_;  // if the last output was a fix
  hal::Reason why_skipped_ = hal::Reason::kLate;
  Health counts_;
};

}  // namespace canopy::device
