#include "daemon/ports/status_port.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sched.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <thread>

namespace canopy::daemon {
namespace {

constexpr std::size_t kMaxMessageBytes = 8192;
constexpr int kPatienceMs = 3000;
constexpr std::string_view kEndOfHeaders = "\r\n\r\n";

// Appends what has arrived. False if the connection has ended, or the message is too long.
bool receive(const os::Descriptor& socket, std::string& message) {
  std::array<char, 4096> chunk;
  const ssize_t size = ::recv(socket.get(), chunk.data(), chunk.size(), 0);
  if (size <= 0) return size < 0 && errno == EAGAIN;
  message.append(chunk.data(), size);
  return message.size() <= kMaxMessageBytes;
}

std::string response(std::string_view code, std::string_view type, std::string_view body) {
  return fmt::format("HTTP/1.1 {}\r\nContent-Type: {}\r\nContent-Length: {}\r\nConnection: close\r\n\r\n{}",
                     code, type, body.size(), body);
}

// A socket inside the folder would outlive a killed daemon, and trouble programs that copy the folder. So it
// is an abstract one, which only its own network namespace can reach.
os::Endpoint status_endpoint(const std::filesystem::path& folder) {
  struct stat identity {};
  if (::stat(folder.c_str(), &identity) != 0) os::fail("cannot open the folder " + folder.string());
  return os::Endpoint(fmt::format("@canopy-status-{}-{}", identity.st_dev, identity.st_ino));
}

// Zero if the process is out of sight.
off_t network_of(const std::filesystem::path& process) {
  struct stat identity {};
  return ::stat((process / "ns/net").c_str(), &identity) == 0 ? static_cast<off_t>(identity.st_ino) : 0;
}

os::Descriptor open_to_read(const std::filesystem::path& path) {
  return os::Descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
}

struct flock lock_of(short type, off_t start, off_t length) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = start, .l_len = length, .l_pid = 0};
}

os::Descriptor connect_inside(off_t network, const os::Endpoint& endpoint) {
  os::Descriptor socket;
  std::error_code ignored;
  for (const std::filesystem::path& process : std::filesystem::directory_iterator("/proc", ignored)) {
    if (network_of(process) != network) continue;
    // Only this thread enters the namespace.
    std::thread([&] {
      if (::setns(open_to_read(process / "ns/net").get(), CLONE_NEWNET) == 0)
        socket = os::connect_stream(endpoint);
    }).join();
    if (socket) break;
  }
  return socket;
}

os::Descriptor connect_to_holder(const std::filesystem::path& folder) {
  const os::Endpoint endpoint = status_endpoint(folder);
  if (os::Descriptor socket = os::connect_stream(endpoint)) return socket;
  // Asking takes no lock, so it cannot get in the way of a daemon that is starting.
  struct flock signpost = lock_of(F_WRLCK, 0, 0);
  if (::fcntl(open_to_read(folder).get(), F_OFD_GETLK, &signpost) != 0) {
    throw InputError("no canopyd is running on the folder " + folder.string() +
                     " in this network namespace. Only a user who may read the folder can look in others");
  }
  if (signpost.l_type == F_UNLCK) throw InputError("no canopyd is running on the folder " + folder.string());
  if (signpost.l_start == network_of("/proc/thread-self")) return os::connect_stream(endpoint);
  if (os::Descriptor socket = connect_inside(signpost.l_start, endpoint)) return socket;
  throw InputError("a canopyd is running on the folder " + folder.string() +
                   ", in another network namespace. Ask inside that one, or as root on the host");
}

}  // namespace

StatusPort::StatusPort(const std::filesystem::path& folder, Poller& poller, std::function<Status()> status)
    : StatusPort(status_endpoint(folder), poller, std::move(status)) {
  signpost_ = open_to_read(folder);
  const struct flock lock = lock_of(F_RDLCK, network_of("/proc/thread-self"), 1);
  ::fcntl(signpost_.get(), F_OFD_SETLK, &lock);
}

StatusPort::StatusPort(const os::Endpoint& endpoint, Poller& poller, std::function<Status()> status)
    : listener_(os::listen_stream(endpoint)), poller_(poller), status_(std::move(status)) {
  if (os::Endpoint::is_path(endpoint.text()) && ::chmod(endpoint.text().c_str(), 0666) != 0)
    os::fail("cannot open " + endpoint.text() + " to all users");
  poller_.watch(listener_.get(), [this] { accept(); });
}

void StatusPort::accept() {
  os::Descriptor socket = os::accept_stream(listener_);
  if (!socket) return;
  if (visits_.size() == kMaxVisits) {
    const std::string busy = response("503 Service Unavailable", "text/plain", "Too many connections\n");
    ::send(visits_.front().socket.get(), busy.data(), busy.size(), MSG_NOSIGNAL);
    poller_.forget(visits_.front().socket.get());
    visits_.pop_front();
  }
  poller_.watch(socket.get(), [this, fd = socket.get()] { read(fd); });
  visits_.push_back({std::move(socket), ""});
}

void StatusPort::read(int fd) {
  const auto visit = std::ranges::find_if(visits_, [&](const Visit& v) { return v.socket.get() == fd; });
  if (receive(visit->socket, visit->request)) {
    if (visit->request.find(kEndOfHeaders) == std::string::npos) return;
    const std::string text = answer(visit->request);
    ::send(fd, text.data(), text.size(), MSG_NOSIGNAL);
  }
  poller_.forget(fd);
  visits_.erase(visit);
}

std::string StatusPort::answer(std::string_view request) const {
  constexpr std::string_view kMethod = "GET ";
  const std::string_view target = request.starts_with(kMethod) ? request.substr(kMethod.size()) : "";
  const std::string_view path = target.substr(0, target.find_first_of(" ?"));
  if (path == "/metrics") {
    return response("200 OK", "text/plain; version=0.0.4; charset=utf-8", status_metrics(status_()));
  }
  if (path == "/status") return response("200 OK", "application/json", status_json(status_()));
  return response("404 Not Found", "text/plain", "Try GET /metrics or GET /status\n");
}

std::string fetch_status(const std::filesystem::path& folder) {
  const os::Descriptor socket = connect_to_holder(folder);
  constexpr std::string_view kRequest = "GET /status HTTP/1.0\r\n\r\n";
  ::send(socket.get(), kRequest.data(), kRequest.size(), MSG_NOSIGNAL);
  std::string text;
  pollfd readable{socket.get(), POLLIN, 0};
  while (::poll(&readable, 1, kPatienceMs) > 0 && receive(socket, text)) {
  }
  const std::size_t headers = text.find(kEndOfHeaders);
  if (headers == std::string::npos || !text.ends_with("}\n")) {
    throw InputError("the canopyd on " + folder.string() + " does not answer: it is paused or overloaded");
  }
  return text.substr(headers + kEndOfHeaders.size());
}

}  // namespace canopy::daemon
