// Whole runs with real processes. They assert what holds on any machine, however loaded: promises, not rates.
#include <fcntl.h>
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "realtime/child.h"
#include "realtime/clock.h"
#include "run/folder.h"
#include "support/program.h"

namespace canopy::realtime {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;
using ::testing::HasSubstr;
using testing::Outcome;
using testing::read_text;
using testing::run_canopy;

constexpr std::string_view kVenue = "venue = [{devices = 4, cn0_dbhz = [35, 40], churn_per_min = 0}]\n";

bool eventually(const std::function<bool()>& holds) {
  for (int tries = 0; tries < 2400 && !holds(); ++tries)
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  return holds();
}

class RealRun : public ::testing::Test {
 protected:
  std::string scenario(const std::string& rest) const {
    return scratch.write("s.toml", std::string(kVenue) + rest);
  }

  std::unique_ptr<Child> launch(std::vector<std::string> words) const {
    words.insert(words.begin(), CANOPY_BIN_DIR "/canopy");
    const os::Descriptor log(
        open((scratch / "log").c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
    return std::make_unique<Child>(std::move(words), std::vector<std::string>(), log);
  }

  static std::string ending_of(Child& child) {
    std::optional<Ending> ending;
    eventually([&] { return ending || (ending = child.ended()); });
    return ending.value_or(Ending{"still running"}).how;
  }

  // Those that work in this test's folder.
  std::vector<pid_t> daemons() const {
    std::vector<pid_t> found;
    for (const fs::directory_entry& entry : fs::directory_iterator("/proc")) {
      const std::string words = read_text(entry.path() / "cmdline");
      if (words.find("--frontend") != std::string::npos && words.find(scratch.path()) != std::string::npos) {
        found.push_back(std::stoi(entry.path().filename()));
      }
    }
    return found;
  }

  // Two shares on this machine, at a loopback address that is this process's alone. Their ports are below
  // those that the kernel hands out, so no other socket takes one while a share is down.
  std::vector<std::vector<std::string>> two_shares(const std::string& file) const {
    const pid_t pid = getpid();
    const std::string ip = fmt::format("127.{}.{}.{}", 128 + (pid >> 16), pid >> 8 & 0xFF, pid & 0xFF);
    const std::string hosts = fmt::format("{0}:14720,{0}:14721", ip);
    const std::string start = std::to_string(unix_now_s() + 3);
    std::vector<std::vector<std::string>> shares;
    for (const std::string index : {"0", "1"}) {
      shares.push_back({"run", file, "--audit", "--out", scratch / index, "--hosts", hosts, "--host-index",
                        index, "--start-at", start});
    }
    return shares;
  }

  json manifest(const char* folder) const { return json::parse(read_text(scratch / folder / "run.json")); }
  std::string log() const { return read_text(scratch / "log"); }

  testing::Scratch scratch;
};

TEST_F(RealRun, KeepsThePromisesThroughKillsPausesAndDiskFaults) {
  const Outcome outcome = run_canopy({"run", scenario(R"(
duration_s = 20
event = [
  {kind = "kill", at_s = 6, for_s = 2, share = 0.25, disk = "torn"},
  {kind = "kill", at_s = 7, for_s = 1, share = 0.25, disk = "old", clock_step_s = -15},
  {kind = "kill", at_s = 9, for_s = 1, share = 0.25, disk = "empty"},
  {kind = "pause", at_s = 11, for_s = 2, share = 0.25},
  {kind = "disk", at_s = 12, for_s = 2, share = 0.5, full = true},
  {kind = "disk", at_s = 13, for_s = 3, share = 0.5, sync_ms = 400},
])"),
                                      "--audit", "--out", scratch / "run"});
  ASSERT_EQ(outcome.status, 0) << outcome.out << outcome.err;
  EXPECT_THAT(daemons(), ::testing::IsEmpty());
  const json run = manifest("run");
  const auto outputs_of = [&](int event) {
    return read_text(
        scratch / fmt::format("run/outputs/{}.jsonl", run["events"][event]["devices"][0].get<std::string>()));
  };
  EXPECT_THAT(outputs_of(0), HasSubstr("the device is down"));
  EXPECT_THAT(outputs_of(3), HasSubstr("paused"));
  EXPECT_TRUE(fs::exists(scratch / "run/archive" / run["events"][2]["devices"][0].get<std::string>() / "0"));
  EXPECT_GT(run["cpu"]["canopyd_s"], 0);
}

TEST_F(RealRun, HandsItsDaemonsTheStatementsOfASurveyedReceiver) {
  const Outcome outcome =
      run_canopy({"run", scenario("duration_s = 16\nbulletin = {reach = 1, all_clear = true}"), "--signal",
                  "correlator", "--audit", "--out", scratch / "run"});
  ASSERT_EQ(outcome.status, 0) << outcome.out << outcome.err;
  EXPECT_THAT(read_text(scratch / "run/audit/1.claims.jsonl"), HasSubstr("ionosphere_error_m"));
}

TEST_F(RealRun, ErasesEveryFileOfItsOwnAndNoneOfTheUsers) {
  const std::string file = scenario(R"(
duration_s = 5
event = [{kind = "kill", at_s = 2, for_s = 1, share = 0.5, disk = "old"},
         {kind = "kill", at_s = 3.5, for_s = 0.5, disk = "empty"}])");
  const fs::path folder = scratch / "run";
  ASSERT_EQ(run_canopy({"run", file, "--virtual", "--signal", "correlator", "--out", folder}).status, 0);
  const fs::path notes = folder / "devices/1/plots/notes.txt";
  run::append_to_file(notes, "keep");
  const Outcome outcome = run_canopy({"run", file, "--signal", "correlator", "--audit", "--out", folder});
  ASSERT_EQ(outcome.status, 0) << outcome.out << outcome.err;
  // A file that the runner does not know for a device's would be left to the next run's device.
  run::Folder(folder).clear();
  std::vector<fs::path> left;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(folder)) {
    if (!entry.is_directory()) left.push_back(entry.path());
  }
  EXPECT_THAT(left, ::testing::UnorderedElementsAre(folder / "run.json", notes));
}

TEST_F(RealRun, ServesCorrelationsInPlaceOfSamples) {
  const Outcome outcome =
      run_canopy({"run", scenario("duration_s = 12"), "--signal", "correlator", "--out", scratch / "run"});
  ASSERT_EQ(outcome.status, 0) << outcome.out << outcome.err;
  EXPECT_THAT(run_canopy({"log", scratch / "run/devices/1"}).out, HasSubstr(R"("grid")"));
}

TEST_F(RealRun, CtrlCStopsEveryProcessAndLeavesAFolderThatChecks) {
  const auto run = launch({"run", scenario("duration_s = 600"), "--out", scratch / "run"});
  ASSERT_TRUE(eventually([&] { return fs::exists(scratch / "run/truth/1.jsonl"); })) << log();
  EXPECT_TRUE(eventually([&] { return daemons().size() == 4; }));
  run->signal(SIGINT);
  EXPECT_EQ(ending_of(*run), "exit code 130");
  EXPECT_THAT(daemons(), ::testing::IsEmpty());
  EXPECT_EQ(run_canopy({"check", scratch / "run"}).status, 0);
}

TEST_F(RealRun, ACrashOfTheRunnerTakesEvenPausedDaemonsAlong) {
  const auto run = launch({"run", scenario(R"(duration_s = 600
event = [{kind = "pause", at_s = 0.5, for_s = 500, share = 0.5}])"),
                           "--out", scratch / "run"});
  ASSERT_TRUE(eventually([&] { return fs::exists(scratch / "run/truth/1.jsonl") && daemons().size() == 4; }));
  run->kill();
  EXPECT_TRUE(eventually([&] { return daemons().empty(); }));
}

TEST_F(RealRun, ADaemonThatDiesByItselfFailsTheRun) {
  const auto run = launch({"run", scenario("duration_s = 8"), "--out", scratch / "run"});
  ASSERT_TRUE(eventually([&] { return daemons().size() == 4; }));
  kill(daemons().front(), SIGKILL);
  EXPECT_EQ(ending_of(*run), "exit code 3");
  EXPECT_THAT(log(), HasSubstr("ended by itself, with signal 9"));
  // It is no witness from then on.
  const json silences = manifest("run")["silences"];
  EXPECT_TRUE(std::ranges::any_of(silences, [](const json& one) {
    return one["devices"].size() == 1 && one["to_s"] >= 8;
  })) << silences;
  EXPECT_THAT(run_canopy({"check", scratch / "run"}).out, HasSubstr("a daemon ended by itself"));
}

TEST_F(RealRun, MachinesExchangeDatagramsAndOneComesBackAfterDying) {
  const auto shares = two_shares(scenario("duration_s = 20"));
  const auto first = launch(shares[0]);
  auto second = launch(shares[1]);
  ASSERT_TRUE(
      eventually([&] { return std::ranges::count(read_text(scratch / "1/truth/2.jsonl"), '\n') >= 7; }));
  second->kill();
  std::ofstream(scratch / "1/outputs/2.jsonl", std::ios::app) << R"({"device":"2","epo)";
  ASSERT_TRUE(eventually([&] { return daemons().size() <= 2; }));
  second = launch(shares[1]);
  ASSERT_EQ(ending_of(*first), "exit code 0") << log();
  ASSERT_EQ(ending_of(*second), "exit code 0") << log();
  EXPECT_GT(manifest("0")["machine"]["datagrams_received"], 0);
  EXPECT_FALSE(manifest("1")["down"].empty());

  const Outcome both = run_canopy({"check", scratch / "0/summary.json.gz", scratch / "1/summary.json.gz"});
  EXPECT_EQ(both.status, 0) << both.out << both.err;
  EXPECT_EQ(run_canopy({"check", scratch / "0/summary.json.gz"}).status, 1);

  // A launcher that repeats the command after the end loses nothing.
  const std::string outputs = read_text(scratch / "0/outputs/1.jsonl");
  EXPECT_EQ(run_canopy(shares[0]).status, 0);
  EXPECT_EQ(read_text(scratch / "0/outputs/1.jsonl"), outputs);
}

TEST_F(RealRun, AMachineThatComesLateStartsItsUsedDevicesEmpty) {
  std::vector<std::string> late = two_shares(scenario("duration_s = 60\ndevice = {used = 1}")).front();
  late.back() = std::to_string(unix_now_s() - 5);
  const auto machine = launch(late);
  ASSERT_TRUE(eventually([&] { return fs::exists(scratch / "0/run.json"); })) << log();
  EXPECT_EQ(manifest("0")["used_devices"], json::array());
}

TEST_F(RealRun, AMachineRecordsTheSilenceOfAPartnerThatIsGone) {
  const auto shares = two_shares(scenario("duration_s = 12"));
  const auto first = launch(shares[0]);
  const auto second = launch(shares[1]);
  ASSERT_TRUE(
      eventually([&] { return std::ranges::count(read_text(scratch / "1/truth/2.jsonl"), '\n') >= 3; }));
  second->kill();
  ASSERT_EQ(ending_of(*first), "exit code 0") << log();
  const auto silences = manifest("0")["silences"];
  ASSERT_FALSE(silences.empty());
  EXPECT_GE(silences.back()["from_s"], 3);
  EXPECT_GE(silences.back()["to_s"], 12);
  EXPECT_EQ(silences.back()["devices"][0], 2);
}

TEST_F(RealRun, SilencesAreWrittenAsTheyComeAndARejoinKeepsThemAndAddsNoneToThePast) {
  const auto shares = two_shares(scenario("duration_s = 600"));
  auto first = launch(shares[0]);
  auto second = launch(shares[1]);
  const auto has_run = [&](const char* truth, int seconds) {
    return eventually([&] { return std::ranges::count(read_text(scratch / truth), '\n') >= seconds; });
  };
  const auto is_silent_from = [&](double from_s) {
    return eventually([&] {
      const json silences = manifest("0")["silences"];
      return std::ranges::any_of(
          silences, [&](const json& one) { return one["from_s"] >= from_s && one["to_s"] >= 600; });
    });
  };
  ASSERT_TRUE(has_run("0/truth/1.jsonl", 3) && has_run("1/truth/2.jsonl", 3));
  second->kill();
  ASSERT_TRUE(is_silent_from(3));
  ASSERT_TRUE(eventually([&] { return daemons().size() == 2; }));
  kill(daemons().front(), SIGKILL);
  ASSERT_TRUE(eventually([&] { return manifest("0")["machine"]["crashes"] == 1; }));
  first->kill();
  ASSERT_TRUE(eventually([&] { return daemons().empty(); }));
  const json before = manifest("0");

  first = launch(shares[0]);
  ASSERT_TRUE(eventually([&] { return manifest("0")["down"] != before["down"]; })) << log();
  const double back_s =
      manifest("0")["down"].back()["to"].get<double>() - before["start_epoch"].get<double>() - 1;
  ASSERT_TRUE(is_silent_from(back_s));
  EXPECT_EQ(manifest("0")["machine"]["crashes"], 1);
  const json after = manifest("0")["silences"];
  ASSERT_GT(after.size(), before["silences"].size());
  for (std::size_t k = 0; k < after.size(); ++k) {
    if (k < before["silences"].size()) {
      EXPECT_EQ(after[k]["from_s"], before["silences"][k]["from_s"]);
      EXPECT_LE(after[k]["to_s"], back_s + 1);
    } else {
      EXPECT_GE(after[k]["from_s"], back_s);
    }
  }
}

TEST_F(RealRun, MachinesCarryMulticastsOverUnicast) {
  const auto shares = two_shares(scenario("duration_s = 16\n[link]\nmulticast = true\nair_mbit_s = 6\n"));
  const auto first = launch(shares[0]);
  const auto second = launch(shares[1]);
  ASSERT_EQ(ending_of(*first), "exit code 0") << log();
  ASSERT_EQ(ending_of(*second), "exit code 0") << log();
  EXPECT_EQ(run_canopy({"check", scratch / "0/summary.json.gz", scratch / "1/summary.json.gz"}).status, 0);
  const std::string audit = read_text(scratch / "0/audit/1.csv");
  EXPECT_THAT(audit, ::testing::AllOf(HasSubstr(",sent,0,"), Not(HasSubstr(",sent,2,"))));
  EXPECT_THAT(read_text(scratch / "0/outputs/1.jsonl"), HasSubstr("\"2/"));
}

TEST_F(RealRun, DevicesWithSparseIdsPoolWithAndWithoutAList) {
  for (const std::string link : {"", "[link]\nmulticast = true\nlisted = false\n"}) {
    const std::filesystem::path out = scratch / (link.empty() ? "listed" : "unlisted");
    ASSERT_EQ(
        run_canopy({"run", scenario("duration_s = 16\nsparse_ids = true\n" + link), "--out", out}).status, 0);
    std::string outputs;
    for (const auto& file : std::filesystem::directory_iterator(out / "outputs"))
      outputs += read_text(file.path());
    EXPECT_THAT(outputs, HasSubstr(R"("mode":"pooled")")) << link;
  }
}

TEST_F(RealRun, StaggeredVenuesKeepThePromisesEachInItsOwnTime) {
  auto shares = two_shares(scratch.write("s.toml", R"(
duration_s = 14
venue = [{devices = 2, copies = 2, spacing_m = 5000, cn0_dbhz = [35, 40], churn_per_min = 0}])"));
  for (auto& share : shares) share.emplace_back("--stagger");
  const auto first = launch(shares[0]);
  const auto second = launch(shares[1]);
  ASSERT_EQ(ending_of(*first), "exit code 0") << log();
  ASSERT_EQ(ending_of(*second), "exit code 0") << log();
  EXPECT_EQ(run_canopy({"check", scratch / "0", scratch / "1"}).status, 0);
  EXPECT_THAT(read_text(scratch / "0/outputs/3.jsonl"), HasSubstr("\"4/"));
  json run = manifest("0");
  EXPECT_EQ(run["lags"], json::parse(R"([{"device": 3, "lag_ns": 250000000}])"));

  // By the run's own clock, the second venue's deadlines are late.
  run.erase("lags");
  scratch.write("0/run.json", run.dump());
  EXPECT_THAT(run_canopy({"check", scratch / "0", scratch / "1"}).out, HasSubstr("ms after the window"));
}

TEST_F(RealRun, AMachineOfAnotherRunIsNamedAndIgnored) {
  auto shares = two_shares(scenario("duration_s = 4"));
  shares[1].insert(shares[1].end(), {"--seed", "2"});
  const auto first = launch(shares[0]);
  const auto second = launch(shares[1]);
  EXPECT_EQ(ending_of(*first), "exit code 0");
  EXPECT_THAT(log(), HasSubstr("is ignored"));
  EXPECT_EQ(manifest("0")["machine"]["datagrams_received"], 0);
}

// The script is the manual's own, with two local shells for the nodes and without its minute of waiting.
TEST_F(RealRun, TheSlurmRecipeDoesNotPassAnEarlierRunForOneThatWasRefused) {
  const std::string manual = read_text(CANOPY_SOURCE_DIR "/docs/simulator.md");
  const std::size_t from = manual.find("#SBATCH");
  scratch.write("recipe", manual.substr(from, manual.find("```", from) - from));
  scratch.write("job", R"(cd "$1"; mkdir -p bundle node0 node1; ln -sfn "$2" bundle/bin; hosts=$3
    scontrol() { tr , '\n' <<<"$hosts"; }
    date() { echo $(($(command date +%s) - 50)); }
    srun() { for n in 0 1; do SLURM_NODEID=$n "$1" "$2" "${3//\/var\/tmp/node$n}" & done; wait; }
    source recipe)");
  const auto job = [&](const std::string& keys) {
    scratch.write("metro.toml", std::string(kVenue) + keys);
    return testing::run_program(
        {"bash", scratch / "job", scratch.path(), CANOPY_BIN_DIR, two_shares("")[0][6]});
  };
  const Outcome sound = job("duration_s = 8");
  ASSERT_EQ(sound.status, 0) << sound.out << sound.err;
  EXPECT_NE(job("duration = 8").status, 0);
}

TEST_F(RealRun, RefusesAShareThatMakesNoSense) {
  const auto refusal = [&](const char* hosts, const char* index, double in_s) {
    const Outcome outcome =
        run_canopy({"run", scenario(""), "--out", scratch / "run", "--hosts", hosts, "--host-index", index,
                    "--start-at", std::to_string(unix_now_s() + in_s)});
    EXPECT_EQ(outcome.status, 2);
    return outcome.err;
  };
  EXPECT_THAT(refusal("127.0.0.1:1,127.0.0.1:2", "2", 10), HasSubstr("numbered from 0"));
  EXPECT_THAT(refusal("127.0.0.1,127.0.0.1", "0", 10), HasSubstr("twice"));
  EXPECT_THAT(refusal("127.0.0.1:1,127.0.0.1:99999", "0", 10), HasSubstr("NAME:PORT"));
  EXPECT_THAT(refusal("127.0.0.1:1,127.0.0.1:2", "0", -500), HasSubstr("s ago"));
  EXPECT_THAT(refusal("127.0.0.1:1,127.0.0.1:2", "0", 1e6), HasSubstr("more than a day"));
}

TEST_F(RealRun, TheBundleRunsFromAnyPathOnItsOwnLibraries) {
  const Outcome made =
      testing::run_program({CANOPY_SOURCE_DIR "/tools/bundle.sh", CANOPY_BIN_DIR "/..", scratch / "made"});
  ASSERT_EQ(made.status, 0) << made.err;
  const fs::path moved = scratch / "moved here";
  fs::rename(scratch / "made", moved);
  EXPECT_TRUE(fs::exists(moved / "scenarios/places/thin-link.toml"));
  EXPECT_THAT(testing::run_program({"ldd", moved / "bin/canopyd"}).out,
              HasSubstr((moved / "bin/../lib/canopy/libsodium").string()));
  const Outcome outcome = testing::run_program(
      {moved / "bin/canopy", "run", scenario("duration_s = 2"), "--out", scratch / "run"});
  EXPECT_EQ(outcome.status, 0) << outcome.err;
}

TEST_F(RealRun, ARejoinKeepsTheLogsFromAnyFolderAndAnySlipInItIsRefused) {
  ASSERT_EQ(run_canopy({"generate", scenario(""), "--out", scratch / "sky", "--seconds", "0.01"}).status, 0);
  const std::string keys = "duration_s = 60\nnavigation = 'sky.rnx'\ngalileo_codes = 'sky.galileo.txt'\n";
  for (const char* home : {"first", "copy", "edited"}) {
    fs::create_directory(scratch / home);
    for (const fs::path& file : {scratch / "sky.rnx", scratch / "sky.galileo.txt", fs::path(scenario(keys))})
      fs::copy(file, scratch / home);
  }
  std::ofstream(scratch / "edited/sky.galileo.txt", std::ios::app) << "# more\n";
  fs::copy(scratch / "first/s.toml", scratch / "first/t.toml");
  const std::vector<std::string> command = two_shares(scratch / "first/s.toml")[1];
  const auto with = [&](std::size_t index, const std::string& word) {
    std::vector<std::string> words = command;
    words[index] = word;
    return words;
  };
  const auto logged = [&] { return run_canopy({"log", scratch / "1/devices/2"}).out; };
  const auto machine = launch(command);
  ASSERT_TRUE(eventually([&] { return !logged().empty(); })) << log();
  machine->kill();
  ASSERT_TRUE(eventually([&] { return daemons().empty(); }));
  const std::string grids = logged();
  const json before = manifest("1");

  const std::vector<std::string> alone(command.begin(), command.begin() + 5);
  const std::pair<std::vector<std::string>, const char*> slips[] = {
      {with(1, scratch / "edited/s.toml"), "scenario/galileo_codes was"},
      {with(1, scratch / "first/t.toml"), "name of the scenario was"},
      {with(2, "--quiet"), "options/audit was true and is now false"},
      {with(6, command[6] + ",127.0.0.1:14722"), "--hosts/2 was absent"},
      {with(8, "0"), "--host-index was 1 and is now 0"},
      {with(10, std::to_string(unix_now_s() + 2)), "--start-at was"},
      {alone, "unfinished run"},
      {{"run", command[1], "--virtual", "--out", command[4]}, "unfinished run"}};
  for (const auto& [words, cause] : slips) {
    ASSERT_THAT(run_canopy(words).err, HasSubstr(cause));
    EXPECT_EQ(manifest("1"), before);
    EXPECT_EQ(logged(), grids);
  }

  const auto rejoined = launch(with(1, scratch / "copy/s.toml"));
  ASSERT_TRUE(eventually([&] { return manifest("1") != before; })) << log();
  EXPECT_EQ(manifest("1")["machine"]["run"], before["machine"]["run"]);
  EXPECT_THAT(logged(), ::testing::StartsWith(grids));
}

TEST_F(RealRun, ARunThatTheMachineCannotDoSparesTheEarlierOne) {
  const std::string file = scenario("duration_s = 2");
  ASSERT_EQ(run_canopy({"run", file, "--virtual", "--signal", "correlator", "--out", scratch / "run"}).status,
            0);
  const Outcome refused =
      testing::run_program({"prlimit", "--nofile=100", std::string(CANOPY_BIN_DIR) + "/canopy", "run", file,
                            "--out", scratch / "run"});
  EXPECT_THAT(refused.err, HasSubstr("open files"));
  EXPECT_TRUE(fs::exists(scratch / "run/truth/1.jsonl"));
}

}  // namespace
}  // namespace canopy::realtime
