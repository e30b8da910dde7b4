// push_load URL DEVICES VENUES: sends one period's reports of that many devices, as fast as the server takes
// them, and dated over the last 300 s. Each has 240 good seconds of 300, and a wait.
#include <fmt/core.h>

#include "daemon/fleet/remote_write.h"
#include "standalone/http.h"

int main(int argc, char** argv) try {
  using namespace canopy;
  if (argc != 4) throw InputError("usage: push_load URL DEVICES VENUES");
  const std::int64_t devices = std::stoll(argv[2]);
  const std::int64_t venues = std::max(std::stoll(argv[3]), 1LL);
  daemon::Tally tally;
  daemon::Status status;
  for (int second = 0; second < 300; ++second) {
    if (second == 10) status.last = {.confidence = 0.9};
    if (second == 250) status.health.bound_cause = device::BoundCause::kNoCrowd;
    tally.add(status, "", second);
  }
  const daemon::Counts counts = tally.take().at("");
  standalone::Poster server(argv[1], {"Content-Encoding: snappy", "Expect:"}, {});
  const std::int64_t first_s = std::time(nullptr) - 300;
  std::int64_t refused = 0;
  std::size_t bytes = 0;
  for (std::int64_t k = 0; k < devices; ++k) {
    const std::string body =
        daemon::write_request({{std::to_string(k % venues), counts}}, first_s + 300 * k / devices);
    bytes = body.size();
    refused += server.post(body).status / 100 == 2 ? 0 : 1;
  }
  fmt::print("{} reports of {} samples and {} bytes, {} refused\n", devices, counts.size(), bytes, refused);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
