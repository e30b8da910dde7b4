#include "daemon/ports/poller.h"

#include <sys/signalfd.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "base/types.h"

namespace canopy::daemon {

void Poller::watch(int fd, std::function<void()> on_readable) {
  watched_.push_back({fd, POLLIN, 0});
  handlers_.push_back(std::move(on_readable));
}

void Poller::forget(int fd) {
  const auto found = std::ranges::find(watched_, fd, &pollfd::fd);
  if (found == watched_.end()) return;
  handlers_.erase(handlers_.begin() + (found - watched_.begin()));
  watched_.erase(found);
}

void Poller::wait_until(std::int64_t monotonic_ns) {
  const std::int64_t left_ns = std::max<std::int64_t>(monotonic_ns - os::monotonic_ns(), 0);
  const timespec timeout{left_ns / kNsPerSecond, left_ns % kNsPerSecond};
  if (::ppoll(watched_.data(), watched_.size(), &timeout, nullptr) <= 0) return;
  // If a handler shifts the list, a descriptor that is passed over is still readable next time.
  for (std::size_t k = 0; k < watched_.size(); ++k) {
    if (std::exchange(watched_[k].revents, 0) == 0) continue;
    const std::function<void()> handler = handlers_[k];
    handler();
  }
}

Signals::Signals(std::initializer_list<int> numbers) {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int number : numbers) ::sigaddset(&signals, number);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  pending_ = os::Descriptor(::signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC));
  if (!pending_) os::fail("cannot watch for signals");
}

int Signals::take() const {
  signalfd_siginfo signal{};
  return ::read(fd(), &signal, sizeof signal) == sizeof signal ? static_cast<int>(signal.ssi_signo) : 0;
}

}  // namespace canopy::daemon
