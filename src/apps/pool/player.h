// One receiver's recording, played through the device's core with no real clock.
#pragma once

#include <deque>

#include "device/device.h"
#include "pool/pool.h"
#include "pool/recorded_hardware.h"
#include "pool/recorded_samples.h"
#include "pool/results.h"
#include "pool/signal_places.h"
#include "snapshot/if_check.h"
#include "store/reader.h"
#include "store/simulated_log.h"

namespace canopy::pool {

struct Datagram {
  DeviceId to = 0;  // or a group
  Bytes bytes;
  bool is_multicast = false;
};

// Throws InputError. `why` may name options of the command line.
[[noreturn]] void refuse_format(const Receiver& receiver, std::string_view why);

// Players share one timeline, in GPS time. A recording is placed on it by its stated start, and moved
// whenever the device's own time shows that to be wrong. That changes only when it meets its peers: the
// device sees an unbroken count of samples. A player touches no other, so each may advance on a thread of its
// own.
class Player final : private hal::Network, private hal::OutputSink {
 public:
  // Throws InputError.
  Player(const Trial& trial, const Receiver& receiver, const Options& options,
         std::unique_ptr<simulation::Keeper> keeper, const recording::Warn& warn);

  DeviceId id() const { return receiver_.id; }
  // Of the first sample, on the timeline.
  gnss::GpsTime start() const { return start_; }
  bool is_playing(gnss::GpsTime time) const { return time - start_ >= 0 && !finished(); }
  bool finished() const;
  bool has_named_an_epoch() const { return first_epoch_.has_value(); }
  std::optional<hal::Reason> why_no_fix() const { return results_.why_no_fix(); }
  std::vector<hal::GridRecord> logged_grids() const { return store::read_log(disk_).grids; }
  // Of each fix so far.
  std::span<const SignalHeight> heights() const { return heights_; }
  void advance(gnss::GpsTime until);

  void set_neighbours(std::vector<DeviceId> neighbours) { hardware_.set_neighbours(std::move(neighbours)); }
  std::vector<Datagram> take_sent() { return std::exchange(sent_, {}); }
  bool hears(const Datagram& datagram) const;
  void deliver(Bytes datagram);

  // The whole epochs that it has played.
  EpochSpan epochs() const;
  // Writes the rest of its part of the folder.
  void close(int receivers);

 private:
  void send(DeviceId to, ByteView datagram) override;
  void flush() override {}
  ByteView receive() override;
  hal::LinkOffer offer() override;
  void send_to_group(hal::GroupId group, ByteView datagram) override;
  void set_groups(std::span<const hal::GroupId> groups) override {
    groups_.assign(groups.begin(), groups.end());
  }
  void emit(const hal::Output& output, LocalNs due) override;
  void keep_alignment(Epoch epoch, ByteView alignment) override { keeper_->keep_alignment(epoch, alignment); }

  gnss::GpsTime time_of(LocalNs local) const { return start_ + static_cast<double>(local) / kNsPerSecond; }
  LocalNs step();
  void count_on_link(std::size_t datagram_bytes);

  const gnss::NavigationData& navigation_;
  const Receiver& receiver_;
  gnss::GpsTime start_;
  std::optional<Epoch> first_epoch_;  // once the device has named one
  LocalNs next_step_ = 0;
  RecordedSamples samples_;
  RecordedHardware hardware_;
  snapshot::IfCheckingCorrelator correlator_;
  store::SimulatedDisk disk_;
  store::SimulatedLog log_;
  std::unique_ptr<simulation::Keeper> keeper_;
  Results results_;
  std::vector<SignalHeight> heights_;
  std::vector<Datagram> sent_;
  std::vector<hal::GroupId> groups_;
  std::deque<Bytes> arrived_;
  Bytes received_;
  device::Device device_;
};

}  // namespace canopy::pool
