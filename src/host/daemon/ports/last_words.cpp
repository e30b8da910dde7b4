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
  const os::SocketAddress to(interfaces_.present(reader_));
  const os::Descriptor connected(::socket(to.get()->sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const int on = 1;
  ::setsockopt(connected.get(), SOL_SOCKET, SO_BROADCAST, &on, sizeof on);
  if (::connect(connected.get(), to.get(), to.size()) != 0) return;
  // The sender's socket is tied to the address and the interface that it was connected from.
  os::UdpAddress source = os::bound_address(connected);
  source.port = 0;
  if (std::exchange(source_, source) != source) disarm();
  if (sender_ != 0 && ::waitpid(sender_, nullptr, WNOHANG) == 0) return;
  sender_ = 0;
  // In a process that has closed its standard descriptors, the socket may be one of them.
  const os::Descriptor socket(::fcntl(connected.get(), F_DUPFD_CLOEXEC, STDERR_FILENO + 1));
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return;
  const os::Descriptor far_end(ends[0]);
  pipe_ = os::Descriptor(ends[1]);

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
