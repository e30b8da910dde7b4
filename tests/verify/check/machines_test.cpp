// A run over many machines, checked from their summaries.

#include <gmock/gmock.h>

#include <random>

#include "check/promises.h"
#include "check/verdict.h"
#include "support/made_run.h"
#include "support/scratch.h"

namespace canopy::check {
namespace {

using ::testing::ElementsAre;
using ::testing::Key;
using testing::kStart;
using testing::MadeRun;

class Machines : public ::testing::Test {
 protected:
  Machines() { run.add_venue("hall", 1, 9); }

  Summary through_file(const MadeRun& share) const {
    write_summary(share.summary(), file);
    return read_summary(file);
  }
  std::vector<Summary> summaries() const {
    return {through_file(run.share(0, 3)), through_file(run.share(1, 3)), through_file(run.share(2, 3))};
  }

  // One machine of a thousand. Each of its devices is in another cluster, and loses `loss` of the grids.
  static MadeRun metro_machine(int seconds, double loss) {
    MadeRun machine = MadeRun(seconds).share(0, 1000);
    std::mt19937 random(5);
    for (DeviceId k = 0; k < 50; ++k) {
      const DeviceId first = 1 + 1000 * k;
      machine.add_device(first, fmt::format("station.{}", k), MadeRun::ids(first, 45),
                         [&](DeviceId, int) { return !std::bernoulli_distribution(loss)(random); });
    }
    return machine;
  }

  MadeRun run;
  testing::Scratch scratch;
  std::filesystem::path file = scratch / "summary.json.gz";
};

TEST_F(Machines, GiveTheFiguresOfTheWholeRun) {
  run.info.events = {{"pause", 40, 3, "", {2, 3}}};
  for (int second = 40; second < 45; ++second) run.devices[2].withhold(second);
  run.devices[4].set_error(50, 20);
  nlohmann::json merged = figures(conclude(summaries()));
  nlohmann::json whole = figures(conclude(run.summary()));
  EXPECT_EQ(merged["grids_verified"], 3 * whole["grids_verified"].get<int>());
  EXPECT_NEAR(merged["calibration"][9]["mean_confidence"], 0.95, 1e-9);
  for (nlohmann::json* found : {&merged, &whole}) {
    for (const char* key : {"machines", "grids_verified", "link_kbit_s"}) found->erase(key);
    (*found)["calibration"][9].erase("mean_confidence");
  }
  EXPECT_EQ(nlohmann::json::diff(merged, whole), nlohmann::json::array());
}

TEST_F(Machines, AMissingOneIsNamedAndFailsTheCheck) {
  std::vector<Summary> two = summaries();
  two.erase(two.begin() + 1);
  const Verdict verdict = conclude(two);
  EXPECT_FALSE(verdict.passed());
  EXPECT_THAT(verdict.missing_machines, ElementsAre("1 (node1)"));
  EXPECT_THAT(describe(verdict), ::testing::HasSubstr("node1"));
  EXPECT_EQ(verdict.tally.breaches(), 0);
  EXPECT_EQ(verdict.tally.grids_unverifiable, 2 * 3 * 60);
}

TEST_F(Machines, AGridUsedOnOneAndLostFromTheLogOnAnother) {
  run.info.audit = false;
  run.devices[1].log.erase(run.devices[1].log.begin() + 40);
  for (const DeviceId neighbour : {1, 4, 7}) run.devices[neighbour].withhold(40);
  for (auto& [id, device] : run.devices) device.audit.clear();
  for (const Summary& machine : summaries()) EXPECT_EQ(machine.tally.breaches(), 0);
  EXPECT_THAT(conclude(summaries()).tally.broken, ElementsAre(Key(promise::kLogged)));
}

TEST_F(Machines, AGridThatArrivedOtherThanLogged) {
  for (const DeviceId receiver : {2, 5, 8}) {
    for (AuditRecord& record : run.devices[receiver].audit) {
      if (record.grid == GridName{1, kStart + 40, "a"}) ++record.hash;
    }
  }
  EXPECT_THAT(conclude(summaries()).tally.broken, ElementsAre(Key(promise::kSameContent)));
}

TEST_F(Machines, OneThatLostPowerOwesNoLinesButStillOwesItsLog) {
  MadeRun cut = run.share(1, 3);
  cut.info.down = {{kStart + 40, kStart + 50}};
  for (auto& [id, device] : cut.devices) {
    device.truth.erase(device.truth.begin() + 40, device.truth.begin() + 50);
    device.outputs.erase(device.outputs.begin() + 40, device.outputs.begin() + 52);
  }
  std::vector<Summary> all = summaries();
  all[1] = through_file(cut);
  const Verdict verdict = conclude(all);
  EXPECT_TRUE(verdict.passed()) << describe(verdict);
  EXPECT_THAT(verdict.rejoined_machines, ElementsAre("1 (node1)"));
  EXPECT_EQ(verdict.events.at(0).event.kind, "power_loss");

  cut.devices[1].log.erase(cut.devices[1].log.begin() + 40);
  all[1] = through_file(cut);
  EXPECT_THAT(conclude(all).tally.broken, ElementsAre(Key(promise::kLogged)));
}

TEST_F(Machines, OneThatIsNamedAsEmptiedOwesItsLogOnlyFromItsReturn) {
  MadeRun emptied = run.share(1, 3);
  emptied.info.down = {{kStart, kStart + 40}};
  for (auto& [id, device] : emptied.devices) {
    device.truth.erase(device.truth.begin(), device.truth.begin() + 40);
    device.outputs.erase(device.outputs.begin(), device.outputs.begin() + 40);
    device.log.erase(device.log.begin(), device.log.begin() + 40);
    std::erase_if(device.audit, [](const AuditRecord& record) { return record.grid.epoch < kStart + 40; });
  }
  const FailedMachines failed{.hindered = {}, .emptied = {1}};
  std::vector<Summary> all = summaries();
  EXPECT_THROW(conclude(all, {}, failed), InputError);
  all[1] = through_file(emptied);
  EXPECT_THAT(conclude(all).tally.broken, ElementsAre(Key(promise::kLogged)));
  const Verdict verdict = conclude(all, {}, failed);
  EXPECT_TRUE(verdict.passed()) << describe(verdict);
  EXPECT_EQ(verdict.tally.grids_unverifiable, 2 * 3 * 40);
  EXPECT_THAT(verdict.unchecked(), ElementsAre("240 grids could not be traced to a log."));
  EXPECT_TRUE(verdict.events.empty());

  emptied.devices[1].log.erase(emptied.devices[1].log.begin());
  all[1] = through_file(emptied);
  EXPECT_THAT(conclude(all, {}, failed).tally.broken, ElementsAre(Key(promise::kLogged)));
}

TEST_F(Machines, OneThatWasEmptiedExcusesTheGridsOfItsOwnDevicesAlone) {
  // The others use device 1's grids. It has left before its machine comes back, or was never on any.
  MadeRun emptied = run.share(1, 3);
  const Epoch end = emptied.devices[1].truth.back().epoch + 1;
  emptied.info.down = {{kStart, end}};
  emptied.devices.erase(1);
  const auto broken = [&] {
    std::vector<Summary> all = summaries();
    all[1] = through_file(emptied);
    return conclude(all, {}, {.hindered = {}, .emptied = {1}}).tally.broken;
  };
  EXPECT_THAT(broken(), ElementsAre(Key(promise::kLogged)));
  emptied.info.stays = {{.device = 1, .first_s = 0, .end_s = end - kStart}};
  EXPECT_THAT(broken(), ::testing::IsEmpty());
}

TEST_F(Machines, GiveFiguresOutsideFaultsAndOfThoseThatDidNotFail) {
  run.add_venue("crowd", 11, 12);
  for (DeviceId id = 11; id < 23; ++id) {
    for (TruthLine& truth : run.devices[id].truth) truth.cluster = kLeastCrowd;
  }
  // Device 12 leaves a tunnel before the fault, and device 13 during it.
  for (const auto& [id, back_s, wait_s] : {std::tuple{12, 35, 2}, {13, 45, 4}}) {
    for (int second = back_s - 3; second < back_s; ++second) run.devices[id].truth[second].signal = false;
    for (int second = back_s - 3; second < back_s + wait_s - 1; ++second) run.devices[id].withhold(second);
  }
  run.devices[1].withhold(55);
  run.devices[1].outputs[55].status = hal::Status::kMissed;
  const std::vector<EventInfo> faults{{"fault", 40, 10, "", {}}};
  const Verdict verdict = conclude(summaries(), faults, {.hindered = {1}, .emptied = {}});
  const nlohmann::json found = figures(verdict)["under_faults"];
  EXPECT_EQ(found["outside"]["all"]["rate"], (21 * 20 - 5.0) / (21 * 20 - 3));
  EXPECT_EQ(found["outside"]["in_crowds"]["rate"], (12 * 20 - 4.0) / (12 * 20 - 3));
  EXPECT_EQ(found["during"]["by_venue"]["crowd"]["rate"], (12 * 10 - 6.0) / (12 * 10 - 3));
  EXPECT_EQ(found["outside"]["wait_after_tunnel_s"]["max"], 2);
  EXPECT_EQ(found["during"]["wait_after_tunnel_s"]["max"], 4);
  EXPECT_THAT(describe(verdict), ::testing::HasSubstr("The 2 machines that did not fail missed 0.00%"));
  EXPECT_EQ(figures(conclude(summaries(), faults))["under_faults"]["missed_share"], 1.0 / (21 * 30));
  EXPECT_THROW(conclude(summaries(), faults, {.hindered = {3}, .emptied = {}}), InputError);
}

TEST_F(Machines, OfOtherRunsOrGivenTwiceAreRefused) {
  std::vector<Summary> all = summaries();
  all[2].run.seed = 2;
  EXPECT_THROW(conclude(all), InputError);
  all[2] = all[1];
  EXPECT_THROW(conclude(all), InputError);
}

TEST_F(Machines, OfAnEarlierRunOfTheSameScenarioOrAnotherWarmUpAreRefused) {
  run.info.run_id = "today";
  std::vector<Summary> all = summaries();
  EXPECT_TRUE(conclude(all).passed());
  all[2].span.from_s = 0;
  write_summary(all[2], file);
  all[2] = read_summary(file);
  EXPECT_THROW(conclude(all), InputError);
  run.info.run_id = "yesterday";
  all[2] = summaries()[2];
  EXPECT_THROW(conclude(all), InputError);
}

TEST_F(Machines, OfOneRunMayHaveItsScenarioUnderOtherFileNames) {
  std::vector<Summary> all = summaries();
  all[2].run.name = "copy";
  EXPECT_THROW(conclude(all), InputError);
  for (Summary& summary : all) summary.run.run_id = "today";
  EXPECT_TRUE(conclude(all).passed());
}

TEST_F(Machines, OneThatDiedForGoodFailsTheCheckEvenIfItsRecordsAreThere) {
  std::vector<Summary> all = summaries();
  MadeRun dead = run.share(1, 3);
  dead.info.complete = false;
  all[1] = through_file(dead);
  EXPECT_THAT(conclude(all).missing_machines, ElementsAre("1 (node1)"));
  dead.info.logs_lag = true;
  all[1] = through_file(dead);
  EXPECT_TRUE(conclude(all).passed());
  // Its last summary was made while it ran, long before the others finished.
  for (auto& [id, device] : dead.devices) device.truth.resize(8);
  all[1] = through_file(dead);
  EXPECT_THAT(conclude(all).missing_machines, ElementsAre("1 (node1)"));
}

TEST_F(Machines, OneOnWhichADaemonCrashedIsNamed) {
  std::vector<Summary> all = summaries();
  MadeRun crashing = run.share(1, 3);
  crashing.info.crashes = 2;
  all[1] = through_file(crashing);
  EXPECT_THAT(conclude(all).crashing_machines, ElementsAre("1 (node1)"));
}

TEST_F(Machines, ADeviceMayHaveEnteredSinceTheSummaryOfOneThatStillRuns) {
  std::vector<Summary> all = summaries();
  MadeRun early = run.share(1, 3);
  early.devices.erase(4);
  all[1] = through_file(early);
  EXPECT_THAT(conclude(all).tally.broken, ElementsAre(Key(promise::kLogged)));
  early.info.complete = false;
  early.info.logs_lag = true;
  all[1] = through_file(early);
  EXPECT_TRUE(conclude(all).passed());
}

TEST_F(Machines, AMetroMachinesSummaryHoldsAllItsEvidence) {
  const Summary summary = through_file(metro_machine(150, 0.03));
  std::cout << std::filesystem::file_size(file) << " bytes\n";
  EXPECT_LE(std::filesystem::file_size(file), 50'000);
  EXPECT_EQ(summary.used.size(), 50 * 44);
  EXPECT_EQ(summary.tally.grids_unverifiable, 0);
}

TEST_F(Machines, TooMuchEvidenceIsSampledAndTheRestCounted) {
  const MadeRun machine = metro_machine(150, 0.5);
  const Summary full = machine.summary();
  const Summary summary = through_file(machine);
  EXPECT_LE(std::filesystem::file_size(file), 50'000);
  EXPECT_GT(summary.used.size(), 0);
  EXPECT_GT(summary.tally.grids_unverifiable, 0);
  EXPECT_EQ(conclude(summary).tally.grids_unverifiable, conclude(full).tally.grids_unverifiable);
  write_summary(full, file, SIZE_MAX);
  EXPECT_EQ(read_summary(file).used.size(), full.used.size());
}

}  // namespace
}  // namespace canopy::check
