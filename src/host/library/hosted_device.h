// The daemon's device, on a thread inside another program.
#pragma once

#include <future>
#include <shared_mutex>
#include <thread>

#include "daemon/host.h"
#include "library/mailbox.h"
#include "os/bell.h"
#include "standalone/sensor_line.h"

namespace canopy::library {

// Any thread may make any call. Each throws InputError for bad input, or what the device has failed with.
class HostedDevice final : private daemon::Supervisor {
 public:
  // Returns once the device runs.
  explicit HostedDevice(std::span<const char* const> options);
  ~HostedDevice() override { pause(); }

  // A pause stops the device as SIGTERM stops the daemon, and resume() starts it anew. A paused app then
  // holds no thread, socket or lock, and the device comes back by the path that every restart tests.
  void pause();
  void resume();
  void reload();

  // False if the device is paused.
  bool push_samples(ByteView bytes);
  // A line of --sensors, which is dated `boottime_ns` unless it names its own boot.
  bool push_reading(std::int64_t boottime_ns, std::string_view json);
  Mailbox& mailbox() { return mailbox_; }
  // Nothing if the device is paused.
  std::optional<std::string> status();

 private:
  int fd() const override { return orders_.fd(); }
  Order take_order() override;
  void on_start(standalone::FrontEnd* front_end) override;
  void on_stop() override;
  void take_lines(std::string_view lines) override { mailbox_.add_lines(lines); }

  void run();
  void stop();
  bool is_running() const;

  daemon::Options options_;
  std::string boot_id_;
  Mailbox mailbox_;
  os::Bell orders_;
  std::atomic<bool> must_stop_ = false;

  std::mutex thread_mutex_;  // for starting and stopping
  std::thread thread_;
  std::optional<std::promise<void>> started_;  // until the device has started, or failed to

  std::shared_mutex front_end_mutex_;
  standalone::FrontEnd* front_end_ = nullptr;
  std::exception_ptr failure_;
  std::mutex samples_mutex_;
  // A caller may give these only on a change, so each start gets the latest.
  std::mutex kept_mutex_;
  std::optional<standalone::SensorLine> list_;
  std::optional<standalone::SensorLine> position_;
};

}  // namespace canopy::library
