// What cards and the ledger cost a link, beside a member list. Real links with real cryptography run on the
// tests' mock network, in a network that has revoked 10,000 ids. journal/system/enrolment.md has the results.
//
// Usage: riders_bench listed|riders beacons|groups|unicast CROWD NEWCOMERS [SEED]
#include <cstdio>
#include <ctime>
#include <numeric>
#include <string>

#include "enrolled_network.h"

namespace canopy::link::testing {
namespace {

constexpr int kSettlingS = 14;
constexpr int kQuietS = 4;
constexpr int kLongestWaitS = 10;
// Enough for a narrow bound.
constexpr int kFirstPeers = 20;

struct Newcomer {
  DeviceId id;
  double started_s;
};

// Until the end of the first second in which it has had so many grids.
double mean_wait_s(MockCluster& cluster, std::span<const Newcomer> newcomers, int grids) {
  double sum_s = 0;
  for (const auto& [id, started_s] : newcomers) {
    auto second = static_cast<std::int64_t>(started_s);
    while (second < cluster.second() && std::ssize(cluster.node(id).grids[second]) < grids) ++second;
    sum_s += static_cast<double>(second + 1) - started_s;
  }
  return sum_s / static_cast<double>(newcomers.size());
}

void measure(bool has_riders, const std::string& link, int crowd, int count, std::uint64_t seed) {
  MockCluster cluster(seed);
  cluster.offer = {.multicast = link != "unicast", .needs_discovery = link == "beacons"};
  std::vector<DeviceId> revoked(10'000);
  std::iota(revoked.begin(), revoked.end(), 500'000);
  EnrolledNetwork network(cluster);
  network.revoke(revoked);
  Membership membership = membership_of(crowd + count);
  membership.revoked = revoked;
  const MemberList list(sign_member_list(membership, {&kKey, 1}));
  if (!has_riders) cluster.keyring_of = [&](DeviceId id) { return list.keyring(std::array{device_key(id)}); };

  cluster.add(crowd);
  network.run(kSettlingS);
  const std::clock_t began = std::clock();
  network.run(kQuietS);
  const double cpu_ms = 1e3 * static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC / crowd / kQuietS;
  double bytes_s = 0;
  for (MockCluster::Node* node : cluster.running()) {
    for (int second = kSettlingS; second < kSettlingS + kQuietS; ++second)
      bytes_s += static_cast<double>(node->load_bytes[second]) / crowd / kQuietS;
  }
  const int usual = cluster.grid_counts().at(crowd / 2);

  // Each takes the place of one that leaves. A large crowd takes them faster.
  const double gap_s = crowd < 500 ? 2.3 : 0.3;
  std::vector<Newcomer> newcomers;
  for (int k = 0; k < count; ++k) {
    newcomers.push_back({cluster.add(1).front()->id, kSettlingS + kQuietS + k * gap_s});
    cluster.node(k + 1).link.reset();
    cluster.node(k + 1).present = false;
    network.run(gap_s);
  }
  network.run(kLongestWaitS);
  std::printf(
      "%s %s %d: %d peers, %.1f kbit/s, %.2f ms a second, wait %.2f s for %d peers and %.2f s for 80%%",
      has_riders ? "riders" : "listed", link.c_str(), crowd, usual, bytes_s / 125, cpu_ms,
      mean_wait_s(cluster, newcomers, kFirstPeers), kFirstPeers,
      mean_wait_s(cluster, newcomers, usual * 4 / 5));
  std::printf(", peak load %.3f at the start and %.3f later", cluster.peak_load(),
              cluster.peak_load(kSettlingS));
  if (has_riders) {
    const std::int64_t from_second = cluster.second();
    network.give(newcomers.back().id, network.revoke({400'000}));
    int ticks = 0;
    for (; network.up_to_date() < cluster.running().size() && ticks < 300; ++ticks) network.run(0.1);
    network.run(5);
    std::printf(", a revocation reaches all in %.1f s at a peak load of %.3f", ticks / 10.0,
                cluster.peak_load(from_second));
  }
  std::printf("\n");
}

}  // namespace
}  // namespace canopy::link::testing

int main(int argc, char** argv) try {
  const std::vector<std::string> words(argv + 1, argv + argc);
  canopy::link::testing::measure(words.at(0) == "riders", words.at(1), std::stoi(words.at(2)),
                                 std::stoi(words.at(3)), words.size() > 4 ? std::stoull(words[4]) : 1);
} catch (const std::exception&) {
  std::fputs("usage: riders_bench listed|riders beacons|groups|unicast CROWD NEWCOMERS [SEED]\n", stderr);
  return 2;
}
