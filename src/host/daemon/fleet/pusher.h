// Pushes a device's counts from a thread of its own, for which the device never waits.
#pragma once

#include <condition_variable>
#include <future>
#include <mutex>

#include "daemon/fleet/settings.h"
#include "daemon/fleet/tally.h"

namespace canopy::daemon {

class Pusher {
 public:
  Pusher(PushSettings settings, std::function<void(const std::string&)> warn)
      : settings_(std::move(settings)), warn_(std::move(warn)) {}
  // Gives a last push a second, since an app may run for less than a period.
  ~Pusher();

  // Whether this second has yet to be counted.
  bool is_due() const;
  // `place` is called only if the venue comes from the bulletin. The thread starts with the first call.
  void count(const Status& status, const std::function<std::string_view()>& place);

 private:
  void run();

  const PushSettings settings_;
  const std::function<void(const std::string&)> warn_;
  std::int64_t counted_s_ = -1;
  std::mutex mutex_;  // for the next two
  Tally tally_;
  bool is_closing_ = false;
  std::condition_variable closing_;
  std::stop_source abort_;
  std::future<void> thread_;
};

}  // namespace canopy::daemon
