// A correlator outside canopyd, reached over a Unix datagram socket, in place of samples.
#pragma once

#include "hal/correlator.h"
#include "hal/hardware.h"
#include "os/socket.h"

namespace canopy::frontend {

// The hardware's end. One for each device, kept across its restarts.
class CorrelatorServer {
 public:
  CorrelatorServer();

  // For canopyd's --correlator.
  const std::string& endpoint() const { return endpoint_; }
  // Readable when a call waits. canopyd blocks on each call, so answer promptly.
  int fd() const { return socket_.get(); }
  // Answers the calls that wait, without blocking.
  void serve(hal::Correlator& correlator);

 private:
  os::Descriptor socket_;
  std::string endpoint_;
};

// canopyd's end. Signal is available up to the oscillator's reading. An unanswered call counts as lost
// signal.
class RemoteCorrelator final : public hal::Correlator {
 public:
  RemoteCorrelator(const os::Endpoint& server, hal::Hardware& clock);

  // GPS alone until the server has answered.
  hal::Capabilities capabilities() const override;
  std::int64_t end_sample() override;
  void allow_sleep(const hal::SleepPlan& samples) override;
  void correlate(std::span<const hal::Replica> replicas, std::span<hal::BlockGrid> grids) override;
  void correlate_shifts(std::span<const hal::Replica> pilots, int shifts,
                        std::span<std::complex<float>> prompts, std::span<float> fills) override;
  void scan(std::span<const hal::Replica> replicas, hal::LagProfile& sum) override;
  void scan_shifts(std::span<const hal::Replica> pilots, std::span<hal::LagProfile> sums) override;

  // Whether the last call had an answer.
  bool is_answering() const { return is_answering_; }
  // Whether the server has closed. A new one has another endpoint.
  bool is_gone() const { return is_gone_; }

 private:
  bool send(std::uint32_t kind, std::span<const std::byte> body, int shifts = 0) const;
  bool call(std::uint32_t kind, std::span<const hal::Replica> replicas, std::span<std::byte> answer,
            int shifts = 0) const;

  os::Descriptor socket_;
  hal::Hardware& clock_;
  mutable std::uint32_t sequence_ = 0;
  mutable std::optional<hal::Capabilities> capabilities_;
  mutable bool is_answering_ = true;
  mutable bool is_gone_ = false;
};

}  // namespace canopy::frontend
