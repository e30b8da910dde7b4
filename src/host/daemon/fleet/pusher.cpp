#include "daemon/fleet/pusher.h"

#include <sodium.h>

#include "daemon/fleet/remote_write.h"
#include "link/identity/keys.h"
#include "os/descriptor.h"

namespace canopy::daemon {
namespace {

std::int64_t present_s() { return os::boottime_ns() / kNsPerSecond; }

// So that devices which start together do not push together, and none is known by its rhythm.
std::chrono::milliseconds around(double period_s) {
  const auto period_ms = static_cast<std::uint32_t>(1000 * period_s);
  return std::chrono::milliseconds(period_ms / 2 + ::randombytes_uniform(period_ms));
}

}  // namespace

Pusher::~Pusher() {
  if (!thread_.valid()) return;
  {
    const std::scoped_lock lock(mutex_);
    is_closing_ = true;
  }
  closing_.notify_one();
  thread_.wait_for(std::chrono::seconds(1));
  abort_.request_stop();
  thread_.wait();
}

bool Pusher::is_due() const { return !settings_.url.empty() && present_s() != counted_s_; }

void Pusher::count(const Status& status, const std::function<std::string_view()>& place) {
  counted_s_ = present_s();
  const std::string_view named = settings_.venue;
  const std::string_view venue = named == kVenueFromBulletin ? place() : named.empty() ? kNoVenue : named;
  {
    const std::scoped_lock lock(mutex_);
    tally_.add(status, venue, counted_s_);
  }
  if (!thread_.valid()) thread_ = std::async(std::launch::async, [this] { run(); });
}

void Pusher::run() {
  link::start_sodium();
  Outbox outbox(settings_.url);
  bool is_failing = false;
  for (bool is_last = false; !is_last;) {
    std::unique_lock lock(mutex_);
    is_last = closing_.wait_for(lock, around(settings_.period_s), [this] { return is_closing_; });
    Report report = tally_.take();
    lock.unlock();
    outbox.add(std::move(report), present_s());
    try {
      outbox.send(present_s(), abort_.get_token());
      if (std::exchange(is_failing, false)) warn_("--push-url takes reports again");
    } catch (const InputError& error) {
      if (abort_.stop_requested()) return;
      if (!std::exchange(is_failing, true)) warn_(std::string("--push-url took no report: ") + error.what());
    }
  }
}

}  // namespace canopy::daemon
