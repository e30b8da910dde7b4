#include "library/hosted_device.h"

#include <fmt/core.h>

#include <csignal>

#include "daemon/ports/status_port.h"
#include "standalone/front_end.h"

namespace canopy::library {
namespace {

// A thread inherits its maker's mask. With every signal blocked, the device's threads take none that is meant
// for the program, and a write to a closed pipe or past a limit on size only fails.
class BlockedSignals {
 public:
  BlockedSignals() {
    sigset_t all;
    ::sigfillset(&all);
    for (const int fault : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGSYS, SIGTRAP}) ::sigdelset(&all, fault);
    ::pthread_sigmask(SIG_BLOCK, &all, &before_);
  }
  BlockedSignals(const BlockedSignals&) = delete;
  BlockedSignals& operator=(const BlockedSignals&) = delete;
  ~BlockedSignals() { ::pthread_sigmask(SIG_SETMASK, &before_, nullptr); }

 private:
  sigset_t before_{};
};

}  // namespace

HostedDevice::HostedDevice(std::span<const char* const> options)
    : options_(daemon::parse_library_options(options)),
      boot_id_(standalone::Boot::present().id),
      mailbox_(options_.id) {
  if (options_.standalone)
    options_.standalone->take_request = [this](const frontend::RangingRequest& request) {
      mailbox_.add(request);
    };
  resume();
}

void HostedDevice::run() {
  std::exception_ptr failure;
  try {
    daemon::run_device(options_, *this);
  } catch (...) {
    failure = std::current_exception();
  }
  {
    const std::unique_lock lock(front_end_mutex_);
    failure_ = failure;
  }
  mailbox_.note_stop(failure);
  if (started_) std::exchange(started_, {})->set_exception(failure);
}

void HostedDevice::on_start(standalone::FrontEnd* front_end) {
  {
    const std::unique_lock lock(front_end_mutex_);
    front_end_ = front_end;
    failure_ = nullptr;
    if (list_) front_end->push(*list_);
    if (position_) front_end->push(*position_);
  }
  mailbox_.note_start();
  if (auto started = std::exchange(started_, {})) started->set_value();
}

void HostedDevice::on_stop() {
  const std::unique_lock lock(front_end_mutex_);
  front_end_ = nullptr;
}

daemon::Supervisor::Order HostedDevice::take_order() {
  orders_.silence();
  return must_stop_ ? Order::kStop : Order::kReload;
}

void HostedDevice::stop() {
  if (!thread_.joinable()) return;
  must_stop_ = true;
  orders_.ring();
  thread_.join();
}

void HostedDevice::pause() {
  const std::lock_guard lock(thread_mutex_);
  stop();
}

void HostedDevice::resume() {
  const std::lock_guard lock(thread_mutex_);
  if (const std::shared_lock reading(front_end_mutex_); front_end_ != nullptr) return;
  stop();
  must_stop_ = false;
  orders_.silence();
  std::future<void> started = started_.emplace().get_future();
  {
    const BlockedSignals blocked;
    thread_ = std::thread([this] { run(); });
  }
  try {
    started.get();
  } catch (...) {
    stop();
    throw;
  }
}

void HostedDevice::reload() { orders_.ring(); }

// Call it with `front_end_mutex_` held.
bool HostedDevice::is_running() const {
  if (failure_) std::rethrow_exception(failure_);
  return front_end_ != nullptr;
}

bool HostedDevice::push_samples(ByteView bytes) {
  const std::lock_guard one_at_a_time(samples_mutex_);
  const std::shared_lock lock(front_end_mutex_);
  if (!is_running()) return false;
  front_end_->push(bytes);
  return true;
}

bool HostedDevice::push_reading(std::int64_t boottime_ns, std::string_view json) {
  const std::size_t start = json.find_first_not_of(" \t\r\n");
  if (start == std::string_view::npos || json[start] != '{' || json.size() > standalone::kMaxSensorLineBytes)
    throw InputError("a reading must be one JSON object, of at most 256 KiB");
  standalone::SensorLine line =
      standalone::parse_sensor_line(json.find("\"boot_id\"") != std::string_view::npos
                                        ? std::string(json)
                                        : fmt::format(R"({{"boot_id":"{}","boottime_ns":{},{})", boot_id_,
                                                      boottime_ns, json.substr(start + 1)));
  if (line.boot_id != boot_id_) throw InputError("`boot_id` is not this machine's, " + boot_id_);
  const std::shared_lock lock(front_end_mutex_);
  if (line.is_list() || line.is_position()) {
    const std::lock_guard keeping(kept_mutex_);
    (line.is_list() ? list_ : position_) = line;
  }
  if (!is_running()) return false;
  front_end_->push(std::move(line));
  return true;
}

std::optional<std::string> HostedDevice::status() {
  const std::lock_guard stays_up(thread_mutex_);
  if (const std::shared_lock lock(front_end_mutex_); !is_running()) return std::nullopt;
  return daemon::fetch_status(options_.data);
}

}  // namespace canopy::library
