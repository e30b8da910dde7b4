// One simulated device: the real core, with its process, disk, radio and client on simulated time.
#pragma once

#include <deque>
#include <map>

#include "client/sequencer.h"
#include "device/device.h"
#include "frontend/time_keeper.h"
#include "hal/call_guard.h"
#include "run/bulletins.h"
#include "run/keys.h"
#include "run/plan.h"
#include "run/radio.h"
#include "simulation/counted_correlator.h"
#include "simulation/keeper.h"
#include "simulation/shared_machine.h"
#include "simulation/signal.h"
#include "store/simulated_log.h"
#include "world/truth.h"

namespace canopy::simulation {

// It touches no other handset, so each may advance on a thread of its own.
class Handset final : private hal::Hardware, private hal::Network, private hal::OutputSink {
 public:
  Handset(const world::World& world, DeviceId id, const run::Options& options,
          const link::MemberList& members, std::unique_ptr<Keeper> keeper);

  DeviceId id() const { return id_; }
  // When it next has something to do. Infinite once it has left.
  double next_s() const { return next_s_; }
  // Does all that falls before `until_s`. It must have been handed every datagram that arrives before then.
  void advance(double until_s);
  // Does only what falls at next_s().
  void advance_once();
  // Before it enters: its steps wait for that machine's cores. The machine must outlive it.
  void run_on(SharedMachine& machine) { machine_ = &machine; }
  SharedMachine* machine() const { return machine_; }
  // Since when its next step has wanted a core.
  double queued_s() const { return process_ ? process_->step_s : 0; }
  // What a daemon's second thread does for a process that is busy, at a time up to which all have advanced.
  void watch_call(double time_s);
  // Before it enters: its disk holds what this one does.
  void start_from(const store::SimulatedDisk& disk) { disk_.restore(disk); }
  // Before it enters: the operator hands it these, which must outlive it.
  void subscribe(const run::Bulletins& bulletins) { bulletins_ = &bulletins; }
  // For a run that stops early.
  void close() { keeper_->close(disk_); }

  // What it has sent since the caller last emptied this.
  std::vector<run::Transmission>& outbox() { return outbox_; }
  std::optional<run::Transmission> accept(run::Transmission transmission) {
    return radio_.accept(std::move(transmission));
  }
  void overhear(const run::Transmission& transmission) { radio_.overhear(transmission); }

 private:
  struct Process {
    Process(Handset& handset, const device::Settings& settings);

    std::unique_ptr<Signal> signal;
    CountedCorrelator correlator;
    store::SimulatedLog log;
    device::Device core;
    std::deque<run::Arrival> socket;
    double socket_s = 0;  // up to which the socket has been filled
    hal::CallGuard call;
    bool paused = false;
    double step_s = 0;
    double core_free_s = 0;               // its step waits until then
    std::optional<std::int64_t> edition;  // of the last bulletin that it was handed
    std::uint64_t kept_edition = 0;       // of its shelf, when that was last written to the disk
  };

  LocalNs now() override;
  std::optional<std::int64_t> host_now_ns() override;
  std::optional<std::int64_t> computed_ns() override;
  hal::Readings poll() override;
  void request_ranging(DeviceId peer, hal::RangingToken token) override;
  void send(DeviceId to, ByteView datagram) override;
  void flush() override {}
  ByteView receive() override;
  double unread_s() override { return now_s_ - received_.at_s; }
  hal::LinkOffer offer() override { return radio_.offer(now_s_); }
  void send_to_group(hal::GroupId group, ByteView datagram) override;
  void set_groups(std::span<const hal::GroupId> groups) override;
  void limit_call(const hal::CallLimit& limit) override;
  std::optional<hal::CallLapse> call_lapse() override { return process_->call.lapse(now_s_); }
  void emit(const hal::Output& output, LocalNs due) override;
  void keep_alignment(Epoch epoch, ByteView alignment) override { keeper_->keep_alignment(epoch, alignment); }

  double find_next_s() const;
  void read_oscillator();
  void deliver_arrivals(double until_s);
  void act(const run::Action& action);
  void start();
  void damage(int event);
  void set_disk();
  void step_if_core_is_free(Process& process);
  void step(Process& process);
  void show_time(Process& process);
  void catch_up();
  double next_stop_s() const;
  void advance_log(Process& process);
  void write_truth(double until_s);
  void audit(records::AuditRecord::Kind kind, DeviceId from, DeviceId to, ByteView datagram, double time_s);

  const world::World& world_;
  const world::Device& truth_;
  const DeviceId id_;
  const run::Options options_;
  const link::Keyring keyring_;
  link::Sealer auditor_;
  const run::Bulletins* bulletins_ = nullptr;
  Bytes bulletin_heads_;  // which a daemon keeps with its keys, outside its data folder
  std::unique_ptr<Keeper> keeper_;
  const std::vector<run::Action> plan_;
  std::size_t next_action_ = 0;
  world::SecondSpan truth_due_;

  double now_s_ = 0;
  double next_s_ = 0;
  double audited_s_ = 0;  // audit records must not go back in time
  // During a step under `slow_cpu`, or on a shared machine.
  struct SlowStep {
    double factor;
    std::int64_t counted_ns;  // the thread's count of work, as far as simulated time has passed for it
  };
  std::optional<SlowStep> slow_step_;
  std::optional<double> cpu_factor_;
  SharedMachine* machine_ = nullptr;
  frontend::ClockReading reading_{};
  frontend::TimeKeeper clock_;              // of the process
  std::int64_t wall_clock_at_zero_ns_ = 0;  // likewise
  run::Radio radio_;
  std::vector<run::Transmission> outbox_;
  run::Arrival received_{};
  double computed_s_ = 0;  // the simulated time that its steps have taken
  store::SimulatedDisk disk_;
  std::map<int, store::SimulatedDisk> snapshots_;  // by event
  client::Sequencer client_;
  int starts_ = 0;
  std::unique_ptr<Process> process_;
};

}  // namespace canopy::simulation
