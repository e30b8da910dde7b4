// Reads the outputs of any number of devices on this machine, on one thread, across their restarts.
#pragma once

#include <memory>
#include <string>

#include "client/calendar.h"
#include "client/geoid.h"
#include "client/sequencer.h"

namespace canopy::client {

inline constexpr const char* kDefaultEndpoint = "127.0.0.1:4710";

// Not thread-safe. Of its Client, a handler may call only arrival_ns() and due().
class Client {
 public:
  Client();
  ~Client();

  // `endpoint` is canopyd's --listen. It need not be up yet. `handler` gets exactly one output an epoch.
  void add(DeviceId device, const std::string& endpoint, Handler handler);
  // See Sequencer::expect. The time is CLOCK_MONOTONIC.
  void expect(DeviceId device, Epoch epoch, std::int64_t due_monotonic_ns);
  void remove(DeviceId device);
  // Optional, before poll(). `handler` is told once a second of a daemon that runs but cannot name its epochs
  // yet.
  using StartingHandler = std::function<void(DeviceId, hal::Reason why_no_fix)>;
  void on_starting(StartingHandler handler);

  // Waits at most `timeout_ms`, or without limit if that is negative, for something to do, and does it.
  // Handlers run inside this call. Throws InputError, once, if a daemon does not admit this user. The
  // client can go on after that, and keeps trying.
  void poll(int timeout_ms);
  // Inside a handler: the instant that was held against the deadline (CLOCK_MONOTONIC).
  std::int64_t arrival_ns() const;
  // Inside the handler of a fix: its deadline (CLOCK_BOOTTIME).
  Due due() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace canopy::client
