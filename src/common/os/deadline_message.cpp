#include "os/deadline_message.h"

#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "base/types.h"

namespace canopy::os {
namespace {

// The message that this thread is sending, if any.
thread_local iovec* volatile guarded = nullptr;

void expire(int /*signal*/) {
  if (iovec* text = guarded) text->iov_len = 0;
}

}  // namespace

DeadlineMessage::DeadlineMessage(std::string_view text, std::int64_t deadline_ns)
    : text_{const_cast<char*>(text.data()), text.size()} {
  struct sigaction action {};
  action.sa_handler = expire;
  action.sa_flags = SA_RESTART;
  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = SIGRTMIN;
  event._sigev_un._tid = ::gettid();
  if (::sigaction(SIGRTMIN, &action, nullptr) != 0 || ::timer_create(CLOCK_BOOTTIME, &event, &timer_) != 0) {
    fail("cannot create a timer");
  }
  guarded = &text_;
  const std::int64_t at_ns = std::max<std::int64_t>(deadline_ns, 1);
  const itimerspec once{{}, {at_ns / kNsPerSecond, at_ns % kNsPerSecond}};
  if (::timer_settime(timer_, TIMER_ABSTIME, &once, nullptr) != 0 || boottime_ns() > deadline_ns)
    text_.iov_len = 0;
}

DeadlineMessage::~DeadlineMessage() {
  ::timer_delete(timer_);
  guarded = nullptr;
}

ssize_t DeadlineMessage::send(const Descriptor& socket, SocketAddress* to) {
  if (text_.iov_len == 0) return 0;  // spares a datagram's reader an empty one
  msghdr header{};
  if (to != nullptr) {
    header.msg_name = to->get();
    header.msg_namelen = to->size();
  }
  header.msg_iov = &text_;
  header.msg_iovlen = 1;
  return ::sendmsg(socket.get(), &header, MSG_NOSIGNAL);
}

}  // namespace canopy::os
