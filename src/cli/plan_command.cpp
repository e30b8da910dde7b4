#include <fmt/format.h>
#include <unistd.h>

#include <chrono>

#include "cli/commands.h"
#include "os/file.h"
#include "plan/anchor_need.h"
#include "plan/page.h"
#include "plan/tables.h"
#include "run/folder.h"
#include "sweep/workers.h"

namespace canopy::cli {
namespace {

struct Arguments {
  plan::Request request;
  std::string signal = "samples";
  std::optional<int> jobs;
  std::optional<int> print_sky;
  std::filesystem::path out;
  bool no_solo = false;
  // Gains only a little CPU, and loses weak signal. Turn it on to see what long integration gives. See
  // journal/signal/whole-window.md.
  bool noncoherent = false;
  bool json = false;
  bool quiet = false;
};

// A terminal gets one line that is rewritten; a file gets a line for each tenth.
void show_progress(std::size_t done, std::size_t total, double elapsed_s) {
  constexpr std::size_t kWidth = 30;
  const bool terminal = isatty(STDERR_FILENO) != 0;
  if (!terminal && (done == 0 || 10 * done / total == 10 * (done - 1) / total)) return;
  const std::string left =
      done == 0 || done == total
          ? ""
          : fmt::format(", about {:.0f} s left",
                        elapsed_s * static_cast<double>(total - done) / static_cast<double>(done));
  fmt::print(stderr, "{}[{:<{}}] {} of {} skies{}{}", terminal ? "\r\033[K" : "",
             std::string(kWidth * done / total, '#'), kWidth, done, total, left,
             terminal && done < total ? "" : "\n");
}

void run_plan(Arguments& arguments) {
  plan::Request& request = arguments.request;
  if (arguments.print_sky) {
    fmt::print("{}", to_toml(plan::scenario_of(request, *arguments.print_sky)));
    return;
  }
  request.options.signal = arguments.signal == "samples" ? run::Signal::kSamples : run::Signal::kCorrelator;
  request.options.coherent = !arguments.noncoherent;
  request.solo = !arguments.no_solo;
  request.jobs = arguments.jobs.value_or(request.real_time ? 1 : sweep::usable_cores());
  if (!arguments.out.empty()) {
    run::make_folder(arguments.out);
    os::require_replaceable(arguments.out / "plan.json", "\"coherent\":", "an earlier plan");
    os::require_replaceable(arguments.out / "plan.html", "<title>Canopy site plan", "an earlier plan");
  }

  const auto start = std::chrono::steady_clock::now();
  const auto run = request.anchors_for ? plan::run_with_more_anchors : plan::run_plan;
  const std::vector<plan::Case> cases = run(request, [&](std::size_t done, std::size_t total) {
    const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start;
    if (!arguments.quiet) show_progress(done, total, elapsed.count());
  });
  fmt::print("{}", arguments.json ? format_json(request, cases) : describe(request, cases));
  if (!arguments.out.empty()) {
    os::replace_file(arguments.out / "plan.json", format_json(request, cases));
    os::replace_file(arguments.out / "plan.html", format_page(request, cases));
    if (!arguments.json) fmt::print("The plots are in {}\n", (arguments.out / "plan.html").string());
  }
  if (!passed(cases)) throw CLI::RuntimeError(1);
}

}  // namespace

void add_plan_command(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  plan::Request& request = arguments->request;
  CLI::App* command =
      app.add_subcommand("plan", "Run scenarios over many skies, beside --solo, while varying any key");
  const CLI::Range sky_numbers(1, 1'000'000'000);
  command->add_option("scenarios", request.scenarios, "The scenarios' TOML files")->required();
  command
      ->add_option("--set", request.sets,
                   "Try each value of a key, as in venue.devices=5,10,20; may be repeated")
      ->allow_extra_args(false)
      ->type_name("KEY=VALUE,...");
  command->add_option("--skies", request.skies, "How many skies, each with its own seed, date, hour and city")
      ->check(CLI::Range(1, 10'000))
      ->capture_default_str();
  command->add_option("--first-sky", request.first_sky, "The first sky's number, which is its seed")
      ->check(sky_numbers)
      ->capture_default_str();
  command
      ->add_option_function<double>(
          "--anchors-for", [&request](double percent) { request.anchors_for = percent / 100; },
          "Find the fewest anchors that give each venue this good-fix rate")
      ->check(CLI::Range(1.0, 100.0))
      ->type_name("PERCENT");
  add_span_options(*command, request.span);
  command->add_flag("--keep-origin", request.keep_origin, "Stay at the scenario's own place on Earth");
  command->add_option("--signal", arguments->signal, "IQ samples, or correlator outputs drawn directly")
      ->check(CLI::IsMember({"samples", "correlator"}))
      ->capture_default_str();
  command->add_flag("--no-solo", arguments->no_solo, "Leave out the runs without peer links");
  command->add_flag("--noncoherent", arguments->noncoherent, "Devices never integrate past 20 ms");
  command->add_flag("--real-time", request.real_time, "Real processes, sockets and logs");
  command->add_option("--out", arguments->out, "A folder for plan.html, with the plots, and plan.json");
  command->add_flag("--json", arguments->json, "Print JSON in place of the tables");
  command->add_option("--print", arguments->print_sky, "Print this sky's scenario as TOML; run nothing")
      ->check(sky_numbers);
  command
      ->add_option("-j,--jobs", arguments->jobs,
                   "Skies at once; default: one for each core, or 1 in real time")
      ->check(CLI::Range(1, 512));
  command->add_flag("-q,--quiet", arguments->quiet, "Show no progress");
  command->callback([arguments] { run_plan(*arguments); });
}

}  // namespace canopy::cli
