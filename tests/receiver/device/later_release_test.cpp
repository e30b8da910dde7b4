// Whole devices, half of which run a later release.
#include "support/later_release.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "check/verdict.h"
#include "run/keys.h"
#include "sweep/checked_run.h"

namespace canopy::device {
namespace {

class LaterRelease : public ::testing::TestWithParam<bool> {};

TEST_P(LaterRelease, HalfOfTheDevicesSendUnknownSectionsAndAllPool) {
  constexpr DeviceId kDevices = 6;
  const world::World world(world::parse_scenario(
      fmt::format("duration_s = 36\nlink = {{multicast = {}, loss = 0}}\n"
                  "venue = [{{devices = {}, radius_m = 30, cn0_dbhz = [28, 30], churn_per_min = 0}}]",
                  GetParam(), kDevices)));
  std::map<DeviceId, link::Sealer> later;
  for (DeviceId id = 2; id <= kDevices; id += 2)
    later.try_emplace(id, id, link::shared_keyring(run::network_key(world), id));
  int rewritten = 0;
  run::Options options{.signal = run::Signal::kCorrelator, .audit = true};
  const check::Tally plain = check::conclude(sweep::simulate_and_check(world, options)).tally;
  options.rewrite_datagram = [&](DeviceId from, DeviceId to, ByteView datagram) {
    if (!later.contains(from)) return Bytes(datagram.begin(), datagram.end());
    ++rewritten;
    return testing::with_unknown_sections(later.at(from), to, datagram);
  };
  const check::Verdict verdict = check::conclude(sweep::simulate_and_check(world, options));
  EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
  EXPECT_GT(rewritten, 90);
  const check::Rate& pooled = verdict.tally.pooled;
  EXPECT_GE(pooled.of, 4 * kDevices);
  // A few grids come late in either run.
  EXPECT_GT(verdict.tally.peers_sum, (kDevices - 1.5) * static_cast<double>(pooled.of));
  EXPECT_EQ(verdict.tally.peers_sum, plain.peers_sum);
  EXPECT_EQ(verdict.tally.fixes, plain.fixes);
}

INSTANTIATE_TEST_SUITE_P(UnicastAndMulticast, LaterRelease, ::testing::Bool());

}  // namespace
}  // namespace canopy::device
