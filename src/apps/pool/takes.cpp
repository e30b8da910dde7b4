#include "pool/takes.h"

#include <fmt/core.h>

#include <map>

#include "os/file.h"
#include "recording/sigmf.h"
#include "standalone/live_facts.h"
#include "toml_text/parse.h"

namespace canopy::pool {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMaxConfigBytes = 1 << 16;

toml::table read_config(const fs::path& file) {
  return toml_text::parse(os::read_file(file, kMaxConfigBytes), file.string());
}

// The config files that have a live device's metadata beside them, in order.
std::vector<fs::path> find_takes(const fs::path& folder) {
  std::vector<fs::path> found;
  std::error_code error;
  for (const fs::path& file :
       fs::recursive_directory_iterator(folder, fs::directory_options::skip_permission_denied, error)) {
    const fs::path metadata = recording::sigmf_sibling(file, "meta");
    if (file.extension() == ".toml" && fs::exists(metadata, error) && standalone::read_live_facts(metadata))
      found.push_back(file);
  }
  std::ranges::sort(found);
  return found;
}

}  // namespace

toml::table trial_of_takes(const fs::path& folder, const recording::Warn& warn) {
  std::map<std::int64_t, std::multimap<std::uintmax_t, fs::path, std::greater<>>> by_id;
  for (const fs::path& file : find_takes(folder)) {
    std::error_code absent;
    const std::uintmax_t bytes = fs::file_size(recording::sigmf_sibling(file, "data"), absent);
    if (absent) {
      warn(fmt::format("{} has no samples, as a guest's has none, so it is left out", file.string()));
    } else {
      by_id[read_config(file)["id"].value_or<std::int64_t>(0)].emplace(bytes, file);
    }
  }
  if (by_id.empty())
    throw InputError(folder.string() + " holds no recording of samples from `canopyd --record`");
  toml::array receivers;
  for (const auto& [id, takes] : by_id) {
    const fs::path& longest = takes.begin()->second;
    if (takes.size() > 1)
      warn(fmt::format("receiver {} has {} recordings, and only the longest is played: {}", id, takes.size(),
                       longest.string()));
    receivers.push_back(toml::table{{"recording", fs::absolute(longest).string()}});
  }
  return toml::table{{"receiver", std::move(receivers)}};
}

void fill_from_takes(toml::table& trial, const fs::path& folder) {
  toml::array* const receivers = trial["receiver"].as_array();
  if (receivers == nullptr || !receivers->is_array_of_tables()) return;
  for (toml::node& entry : *receivers) {
    toml::table& receiver = *entry.as_table();
    const std::optional<std::string> name = receiver["recording"].value_exact<std::string>();
    if (!name) continue;
    const fs::path file = fs::absolute(folder / *name);
    receiver.erase("recording");
    for (const auto& [key, value] : read_config(file)) {
      if (key == "guest") throw InputError(file.string() + " is a guest's, which has no samples to pool");
      toml::table& table =
          key == "navigation" || key == "galileo_codes" || key == "systems" ? trial : receiver;
      if (key == "samples" || key == "sensors" || key == "navigation" || key == "galileo_codes") {
        table.insert(key.str(), (file.parent_path() / value.value_or<std::string>("")).string());
      } else {
        value.visit([&, text = key.str()](const auto& typed) { table.insert(text, typed); });
      }
    }
  }
}

}  // namespace canopy::pool
