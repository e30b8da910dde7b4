#include "daemon/ports/status_port.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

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

}  // namespace

StatusPort::StatusPort(const os::Endpoint& endpoint, Poller& poller, std::function<Status()> status)
    : listener_(os::listen_stream(endpoint)), poller_(poller), status_(std::move(status)) {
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

os::Endpoint status_endpoint(const std::filesystem::path& folder) {
  struct stat identity {};
  if (::stat(folder.c_str(), &identity) != 0) os::fail("cannot open the folder " + folder.string());
  return os::Endpoint(fmt::format("@canopy-status-{}-{}", identity.st_dev, identity.st_ino));
}

std::string fetch_status(const std::filesystem::path& folder) {
  const os::Descriptor socket = os::connect_stream(status_endpoint(folder));
  if (!socket) throw InputError("no canopyd is running on the folder " + folder.string());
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
