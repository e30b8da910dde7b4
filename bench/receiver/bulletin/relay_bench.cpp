// How soon a bulletin reaches a crowd over each kind of link, and what it costs afterwards.
// Usage: relay_bench [SEEDS [PART OF A CASE'S NAME]]
#include <fmt/core.h>

#include "support/relay_crowd.h"

namespace canopy {
namespace {

struct Case {
  std::string name;
  int devices;
  std::string link;
  std::string event{};
};

void measure(const Case& each, int seeds) {
  constexpr double kSettledS = 50;
  constexpr double kEndS = 60;
  const bool has_train = each.event.find("crowd") != std::string::npos;
  std::vector<double> waits_s;
  double kbit_s = 0;
  double bytes = 0;
  double messages = 0;
  for (int seed = 1; seed <= seeds; ++seed) {
    testing::RelayCrowd crowd(fmt::format(
        "seed = {}\nduration_s = {}\ndevice.ephemerides = 0.1\nbulletin.reach = 0.1\nlink = {{{}}}\n"
        "[[venue]]\ndevices = {}\nchurn_per_min = 0\n{}",
        seed, kEndS, each.link, each.devices, each.event));
    crowd.run_until(kSettledS);
    bytes -= crowd.mean(&link::LinkCounters::parcel_bytes);
    messages -= crowd.mean(&link::LinkCounters::accepted);
    crowd.run_until(kEndS);
    bytes += crowd.mean(&link::LinkCounters::parcel_bytes);
    messages += crowd.mean(&link::LinkCounters::accepted);
    std::ranges::copy(crowd.waits_s(has_train ? 1 : 0), std::back_inserter(waits_s));
    kbit_s = std::max(kbit_s, crowd.most_kbit_s());
  }
  std::ranges::sort(waits_s);
  const double seconds = seeds * (kEndS - kSettledS);
  fmt::print("{:<28}{:>7.1f}{:>7.1f}{:>7.1f}{:>9.1f}{:>9.0f}{:>7.1f}\n", each.name,
             waits_s[waits_s.size() / 2], waits_s[waits_s.size() * 9 / 10], waits_s.back(), kbit_s,
             bytes / seconds, messages / seconds);
}

std::vector<Case> cases() {
  const std::string beacons = "multicast = true, listed = false";
  const std::string train = "[[event]]\nkind = 'crowd'\nat_s = 25\nfor_s = 99\ndevices = 20";
  std::vector<Case> all{{"list", 40, ""},
                        {"list, 100 kbit/s", 40, "kbit_s = 100"},
                        {"list, 30 kbit/s", 40, "kbit_s = 30"},
                        {"list, 30% loss", 40, "loss = 0.3"},
                        {"list, 60% loss", 40, "loss = 0.6"},
                        {"list, 700 ms", 40, "delay_ms = 700"},
                        {"list, shared air", 40, "air_mbit_s = 6"},
                        {"list, 120 devices", 120, ""},
                        {"list, a train joins 100", 100, "", train},
                        {"multicast", 40, beacons},
                        {"multicast, 100 kbit/s", 40, beacons + ", kbit_s = 100"},
                        {"multicast, 30 kbit/s", 40, beacons + ", kbit_s = 30"},
                        {"multicast, shared air", 40, beacons + ", air_mbit_s = 6"}};
  for (const std::string way : {"withheld", "damaged", "forged", "replayed"}) {
    all.push_back(
        {"list, a fifth " + way, 40, "",
         "[[event]]\nkind = 'forge'\nat_s = 0\nfor_s = 99\nshare = 0.2\ngrids = 'honest'\nbulletins = '" +
             way + "'"});
  }
  return all;
}

}  // namespace
}  // namespace canopy

int main(int argc, char** argv) try {
  for (const canopy::Case& each : canopy::cases()) {
    if (argc < 3 || each.name.find(argv[2]) != std::string::npos)
      canopy::measure(each, argc > 1 ? std::stoi(argv[1]) : 4);
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
