#include "daemon/ports/last_words.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

namespace canopy::daemon {

void LastWords::arm() {
  interfaces_.renew();
  const os::UdpAddress present = interfaces_.present(reader_);
  if (std::exchange(reader_, present) != present) disarm();
  if (sender_ != 0 && ::waitpid(sender_, nullptr, WNOHANG) == 0) return;
  sender_ = 0;
  // The pipe comes first, so that the socket is not descriptor 0 in a process that has closed it.
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return;
  const os::Descriptor far_end(ends[0]);
  pipe_ = os::Descriptor(ends[1]);
  const os::SocketAddress to(reader_);
  const os::Descriptor socket(::socket(to.get()->sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const int on = 1;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_BROADCAST, &on, sizeof on);
  if (::connect(socket.get(), to.get(), to.size()) != 0) return;

  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, far_end.get(), STDIN_FILENO);
  ::posix_spawn_file_actions_adddup2(&actions, socket.get(), STDOUT_FILENO);
  const std::array<const char*, 6> words{"sh", "-c",          R"(read _; printf %s "$1")",
                                         "sh", text_.c_str(), nullptr};
  const std::array<char*, 1> environment{};
  if (::posix_spawn(&sender_, "/bin/sh", &actions, nullptr, const_cast<char* const*>(words.data()),
                    environment.data()) != 0)
    sender_ = 0;
  ::posix_spawn_file_actions_destroy(&actions);
}

void LastWords::disarm() {
  if (sender_ == 0) return;
  ::kill(sender_, SIGKILL);
  ::waitpid(std::exchange(sender_, 0), nullptr, 0);
}

}  // namespace canopy::daemon
