// Prints where a running device is, once a second: `where [ENDPOINT]`.
#include <client/client.h>

#include <cmath>
#include <cstdio>

namespace {

void print(const canopy::hal::Output& output) {
  const canopy::hal::Fix& fix = output.fix;
  if (output.status == canopy::hal::Status::kFix) {
    std::printf("%.6f %.6f, within %.0f m\n", fix.position.lat_deg, fix.position.lon_deg,
                std::ceil(fix.bound_h_m));
  } else {
    std::printf("no position: %s\n", output.reason.c_str());
  }
  std::fflush(stdout);
}

}  // namespace

int main(int argc, char** argv) try {
  canopy::client::Client client;
  client.add(canopy::client::kAnyDevice, argc > 1 ? argv[1] : canopy::client::kDefaultEndpoint, print);
  while (true) client.poll(1000);
} catch (const std::exception& error) {
  std::fprintf(stderr, "where: %s\n", error.what());
  return 1;
}
