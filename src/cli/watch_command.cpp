#include <fmt/core.h>

#include "cli/commands.h"
#include "client/client.h"
#include "client/json.h"
#include "os/descriptor.h"

namespace canopy::cli {
namespace {

struct Request {
  std::string endpoint = client::kDefaultEndpoint;
  std::uint64_t epochs = std::numeric_limits<std::uint64_t>::max();
};

void watch(const Request& request) {
  std::uint64_t printed = 0;
  client::Client client;
  client.add(client::kAnyDevice, request.endpoint, [&](const hal::Output& output) {
    if (printed++ >= request.epochs) return;
    std::string line;
    client::append_json(line, output);
    if (std::fputs(line.c_str(), stdout) < 0 || std::fflush(stdout) != 0)
      os::fail("cannot write the outputs");
  });
  const std::int64_t patience_ends_ns = os::monotonic_ns() + 3 * kNsPerSecond;
  while (printed == 0 && os::monotonic_ns() < patience_ends_ns) client.poll(200);
  if (printed == 0)
    fmt::print(stderr, "canopy: waiting for outputs from a canopyd at {}\n", request.endpoint);
  while (printed < request.epochs) client.poll(1000);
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
