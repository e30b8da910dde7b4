#include "daemon/ports/arrival_stamp.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <cstring>
#include <ctime>

#include "base/types.h"

namespace canopy::daemon {
namespace {

std::int64_t to_ns(const timespec& time) { return time.tv_sec * kNsPerSecond + time.tv_nsec; }

}  // namespace

void ArrivalStamp::attach_to(msghdr& message) {
  message.msg_control = control_.data();
  message.msg_controllen = control_.size();
}

std::int64_t ArrivalStamp::age_ns(const msghdr& message, std::int64_t now_ns) {
  const cmsghdr* const item = CMSG_FIRSTHDR(&message);
  if (item == nullptr || item->cmsg_level != SOL_SOCKET || item->cmsg_type != SCM_TIMESTAMPNS) return 0;
  timespec stamp{};
  std::memcpy(&stamp, CMSG_DATA(item), sizeof stamp);
  return now_ns - to_ns(stamp);
}

// It asks the kernel itself, since a preloaded library may shift the process's wall clock but not the stamps.
std::int64_t ArrivalStamp::now_ns() {
  timespec now{};
  ::syscall(SYS_clock_gettime, CLOCK_REALTIME, &now);
  return to_ns(now);
}

}  // namespace canopy::daemon
