#include <fmt/core.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "cli/commands.h"
#include "client/client.h"
#include "client/json.h"
#include "os/backlog.h"
#include "os/descriptor.h"

namespace canopy::cli {
namespace {

struct Request {
  std::string endpoint = client::kDefaultEndpoint;
  std::uint64_t epochs = std::numeric_limits<std::uint64_t>::max();
};

// Standard output, whose reader may stall.
class Printer {
 public:
  // Other writers may share the pipe, and write at the same instants, so this looks between the lines too.
  bool is_caught_up() {
    if (unread_fixes_ > 0 && !has_unread_text()) unread_fixes_ = 0;
    return unread_fixes_ == 0;
  }

  void print(const hal::Output& output, const client::Due& due) {
    std::string line;
    if (output.status != hal::Status::kFix) {
      client::append_json(line, output);
    } else if (is_caught_up() || unread_fixes_ < kMostUnreadFixes) {
      ++unread_fixes_;
      client::append_json(line, output, {}, due.earliest_ns - os::suspended_ns(), due.earliest_ns,
                          due.doubt_ns);
    } else {
      hal::Output late = hal::missed(output.device, output.epoch, hal::Reason::kLate);
      late.unlisted_leap_seconds = output.unlisted_leap_seconds;
      client::append_json(line, late);
    }
    // In one write, so that no other writer's text gets into it while the pipe has room.
    if (std::fputs(line.c_str(), stdout) < 0) os::fail("cannot write the outputs");
  }

 private:
  static constexpr int kMostUnreadFixes = 2;

  bool has_unread_text() const {
    struct stat file {};
    if (::fstat(out_.get(), &file) != 0) return false;
    if (S_ISSOCK(file.st_mode)) return os::has_unread_bytes(out_);
    int bytes = 0;
    return S_ISFIFO(file.st_mode) && ::ioctl(out_.get(), FIONREAD, &bytes) == 0 && bytes > 0;
  }

  os::Descriptor out_{::dup(STDOUT_FILENO)};
  int unread_fixes_ = 0;
};

void watch(const Request& request) {
  std::ignore = std::setvbuf(stdout, nullptr, _IONBF, 0);
  Printer printer;
  std::uint64_t printed = 0;
  client::Client client;
  client.add(client::kAnyDevice, request.endpoint, [&](const hal::Output& output) {
    if (printed++ < request.epochs) printer.print(output, client.due());
  });
  hal::Reason starting = hal::Reason::kNone;
  client.on_starting([&](DeviceId device, hal::Reason why) {
    if (printed == 0 && std::exchange(starting, why) != why)
      fmt::print(stderr, "canopy: device {} is starting: {}\n", device, hal::reason_sentence(why));
  });
  const std::int64_t patience_ends_ns = os::monotonic_ns() + 3 * kNsPerSecond;
  while (printed == 0 && os::monotonic_ns() < patience_ends_ns) client.poll(200);
  if (printed == 0 && starting == hal::Reason::kNone)
    fmt::print(stderr, "canopy: waiting for outputs from a canopyd at {}\n", request.endpoint);
  while (printed < request.epochs) client.poll(printer.is_caught_up() ? 1000 : 50);
}

}  // namespace

void add_watch_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("watch", "Print a running device's outputs as JSON Lines");
  const auto request = std::make_shared<Request>();
  command->add_option("ENDPOINT", request->endpoint, "The daemon's --listen")->capture_default_str();
  command->add_option("--epochs", request->epochs, "Stop after this many lines")->check(CLI::PositiveNumber);
  command->callback([request] { watch(*request); });
}

}  // namespace canopy::cli
