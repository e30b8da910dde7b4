#include "fusion/gate.h"

#include <fmt/core.h>

#include "studies.h"

namespace canopy::limit {
namespace {

constexpr std::size_t kMisalignedOneIn = 10;

bool is_misaligned(const device::Contribution& contribution) {
  return contribution.id.device % kMisalignedOneIn == 0;
}

// All are put too far the same way, which is the worst case, and all claim to be right.
std::vector<device::Contribution> misalign(const View& view, double error_m) {
  std::vector<device::Contribution> contributions = view.contributions;
  for (std::size_t i = 0; i < contributions.size(); ++i) {
    if (!is_misaligned(contributions[i])) continue;
    device::Alignment alignment = contributions[i].alignment;
    alignment.position_m.x() += error_m;
    contributions[i] = device::shift_grid(contributions[i].id, *view.grids[i], alignment, view.sky);
  }
  return contributions;
}

struct Outcome {
  double deflection = 0;  // summed over satellites and fixes
  Score score;

  void add(const View& view, const device::Joint& joint) {
    for (const device::JointImage& image : joint.images) deflection += image.deflection;
    score.add(solve(view, joint));
  }
};

struct Case {
  double error_m = 0;
  Outcome ungated{};
  Outcome gated{};
  check::Rate caught{};

  void add(const View& view) {
    const std::vector<device::Contribution> contributions = misalign(view, error_m);
    const std::vector<const device::Contribution*> all = pointers_to(contributions);
    const device::Gated passed = device::gate(all, view.sky);
    ungated.add(view, device::join(all, view.sky.size()));
    gated.add(view, passed.joint);
    for (const device::Contribution* each : all) {
      if (is_misaligned(*each)) caught.add(std::ranges::find(passed.kept, each) == passed.kept.end());
    }
  }
};

}  // namespace

void print_gate(const Effort& effort) {
  fmt::print(
      "A tenth of the peers misaligned. Peak loss in dB of signal to noise, and median error in metres\n");
  fmt::print("{:>7}{:>8}{:>10}{:>15}{:>15}{:>8}\n", "dB-Hz", "devices", "off by m", "no gate", "gate",
             "caught");
  for (const double cn0_dbhz : {17.5, 12.5}) {
    for (const int devices : {10, 20, 60, 200}) {
      std::array cases{Case{0}, Case{50}, Case{150}};
      visit_views(effort, {devices, cn0_dbhz}, {.quantisation = true}, [&](const View& view) {
        for (Case& each : cases) each.add(view);
      });
      const auto cell = [&](const Outcome& outcome) {
        return fmt::format("{:.2f} {:6.1f}",
                           10 * std::log10(cases[0].ungated.deflection / outcome.deflection),
                           outcome.score.median_m());
      };
      for (const Case& each : cases) {
        fmt::print("{:7}{:8}{:10}{:>15}{:>15}{:7.0f}%\n", cn0_dbhz, devices, each.error_m, cell(each.ungated),
                   cell(each.gated), 100 * each.caught.value());
      }
      std::fflush(stdout);
    }
  }
}

}  // namespace canopy::limit
